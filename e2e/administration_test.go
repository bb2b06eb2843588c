package e2e

import (
	"regexp"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRegistrationIsRefusedForAnotherValidator(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	address := reserveAddresses(t, 1).Addresses[0]
	n.run("keys validator --key-dir second --network devnet --out second.json")
	n.govern("addition", "--action 'add_validator firm=0 stake=1 address="+address+" file=second.json'", 0, 1, 2)

	const rotate = "firm rotate-validator-keys --devnet net --firm 0 --validator %d --registration %s"
	n.run("keys validator --key-dir %s --network devnet --out first.json", n.getKeyDirectory(0))
	n.requireFailure("first.json is for validator 0, but --validator is 4", rotate, 4, "first.json")
	n.requireFailure("key directory of validator 0", "governance propose --devnet net --out refused.json --action 'add_validator firm=0 stake=1 address=%s file=first.json'", address)

	// The host of validator 4 has lost its keys.
	lostKey := require.Value(inputfile.ReadPublicFile(n.getPath("second.json"), keys.ParseRegistration)).Keys.Signing
	n.run("keys validator --key-dir unnamed --network devnet --out unnamed.json")
	n.requireFailure("--replaces "+lostKey.String(), rotate, 4, "unnamed.json")
	n.run("keys validator --key-dir named --network devnet --replaces %s --out named.json", lostKey)
	id := client.NewTransferID()
	first := n.administer(0, "rotate-validator-keys --validator 4 --registration named.json --id %s", id)
	if repeated := n.administer(0, "rotate-validator-keys --validator 4 --registration named.json --id %s", id); repeated.Position != first.Position {
		t.Errorf("the repeated command gave position %v, expected %v", repeated.Position, first.Position)
	}
}

func TestKeyInAnHSMIsAddedWithItsProof(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.run("keys generate hsm.pem")
	secret := require.Value(keys.ReadSigner(n.getPath("hsm.pem")))
	_, err := n.execute("firm add-key --devnet net --firm 1 --role payment --new %s", keys.GetPublicKey(secret))
	if err == nil {
		t.Fatal("a key was added without its proof")
	}
	var digest protocol.Hash
	require.NoError(t, digest.UnmarshalText([]byte(regexp.MustCompile("[0-9a-f]{64}").FindString(err.Error()))))
	proof := signature.Sign(secret, digest)
	n.administer(1, "add-key --role payment --new %s --proof %x", keys.GetPublicKey(secret), proof[:])
	n.run("transfer send --devnet net --key hsm.pem --from F1-0 --to F2-0 --currency USD --amount 1")
}

func TestMistypedCurrencyIsRefusedAndAccountsCanBeClosed(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.requireFailure("EUT is not in the ISO 4217 list", "firm open-accounts --devnet net --firm 1 --first 500 --currency EUT")
	n.administer(1, "open-accounts --first 500 --count 120 --currency USD")
	n.requireFailure("account_not_empty", "firm close-accounts --devnet net --firm 1 --first 0")
	n.run("firm close-accounts --devnet net --firm 1 --first 500 --count 119")
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 2)
	if output := n.run("account get --devnet net F1-618"); !strings.Contains(output, "(closed)") {
		t.Errorf("the account is not shown as closed:\n%s", output)
	}
	n.requireFailure("unknown_credit_account", "transfer send --devnet net --from F0-0 --to F1-618 --currency USD --amount 1")
	n.run("transfer send --devnet net --from F0-0 --to F1-619 --currency USD --amount 1")
	n.administer(1, "open-accounts --first 700 --currency XAU --unlisted-currency")
}

func TestKeyCommandsWorkUnderProtocolVersion1(t *testing.T) {
	t.Parallel()
	n := restartFirstReleaseNetwork(t)
	n.run("keys generate hsm.pem")
	n.administer(1, "add-key --role payment --new %s", keys.GetPublicKey(require.Value(keys.ReadSigner(n.getPath("hsm.pem")))))
	n.run("keys validator --key-dir %s --network devnet --out rotation.json", n.getKeyDirectory(1))
	n.requireFailure("is for validator 1", "firm rotate-validator-keys --devnet net --firm 2 --validator 2 --registration rotation.json")
	n.administer(1, "rotate-validator-keys --validator 1 --registration rotation.json")
	n.requireFailure("activate version 2", "firm close-accounts --devnet net --firm 1 --first 0")
}
