package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// paymentFixture is a network of one validator that runs in the test's process.
type paymentFixture struct {
	t         *testing.T
	directory string
	url       string
	client    *client.Client
	stop      func()
}

// newPaymentFixture returns a network in which firms 0 and 1 have published encryption keys.
func newPaymentFixture(t *testing.T) *paymentFixture {
	f := newFixtureWithoutEncryption(t)
	f.publishEncryptionKey(0, "1.pem")
	f.publishEncryptionKey(1, "1.pem")
	return f
}

func (f *paymentFixture) publishEncryptionKey(firm protocol.FirmID, name string) {
	path := filepath.Join(keys.GetEncryptionDirectory(devnet.GetFirmDirectory(f.directory, firm)), name)
	_, err := keys.CreateEncryptionKey(path)
	f.check(err)
	f.expect(fmt.Sprintf("firm set-encryption-key --firm %d --new %s", firm, path), 0)
}

func newFixtureWithoutEncryption(t *testing.T) *paymentFixture {
	require.SkipInShortMode(t)
	f := &paymentFixture{t: t, directory: t.TempDir()}
	reservation, err := devnet.ReserveAddresses(1)
	f.check(err)
	config := node.Config{
		GenesisFile: devnet.GetGenesisPath(f.directory), KeyDirectory: f.getPath("keys"), DataDirectory: f.getPath("data"),
		PeerAddress: reservation.Addresses[0], APIAddress: reservation.Addresses[0],
	}
	spec := devnet.NewSpec(1)
	spec.Parameters.RoundIntervalMillis, spec.Parameters.EpochRounds, spec.Validators[0].Address = 100, 4, config.PeerAddress
	network, err := devnet.Generate(spec)
	f.check(err)
	f.check(errors.Join(network.WriteGenesis(config.GenesisFile), network.WriteKeyDirectory(config.KeyDirectory, 0),
		network.WriteFirmKeys(devnet.GetFirmDirectory(f.directory, 0), 0), network.WriteFirmKeys(devnet.GetFirmDirectory(f.directory, 1), 1),
		node.Init(config, network.Genesis)))
	reservation.Release()

	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() {
		stopped <- node.Run(ctx, config, node.Options{})
		cancel()
	}()
	f.url = "http://" + config.APIAddress
	f.client, err = client.New(client.Config{URLs: []string{f.url}, MinHeight: 1})
	f.stop = sync.OnceFunc(func() {
		f.client.Close()
		cancel()
		f.check(<-stopped)
	})
	t.Cleanup(f.stop)
	f.check(err)
	_, err = f.client.GetStatus(ctx)
	f.check(err)
	return f
}

func (f *paymentFixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *paymentFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

// execute runs a command line, in which DIR stands for the fixture's directory and SPACE for a space inside an argument.
func (f *paymentFixture) execute(ctx context.Context, commandLine string) (status int, output, errorOutput string) {
	var outputBuffer, errorBuffer bytes.Buffer
	root := newRootCommand()
	root.SetOut(&outputBuffer)
	root.SetErr(&errorBuffer)
	arguments := strings.Fields(commandLine + " --devnet DIR")
	for index := range arguments {
		arguments[index] = strings.NewReplacer("DIR", f.directory, "SPACE", " ").Replace(arguments[index])
	}
	if arguments[0] != "verify" {
		arguments = append(arguments, "--node", f.url)
	}
	root.SetArgs(arguments)
	status = cli.ExecuteContext(ctx, root)
	return status, outputBuffer.String(), errorBuffer.String()
}

// expect requires expectedStatus and each of expectedTexts in either output, and returns standard output.
func (f *paymentFixture) expect(commandLine string, expectedStatus int, expectedTexts ...string) string {
	f.t.Helper()
	status, output, errorOutput := f.execute(f.t.Context(), commandLine)
	isMissing := func(text string) bool { return !strings.Contains(output+errorOutput, text) }
	if status != expectedStatus || slices.ContainsFunc(expectedTexts, isMissing) {
		f.t.Fatalf("%s: exit status %d, expected %d and %q\n%.1000s%.1000s", commandLine, status, expectedStatus, expectedTexts, output, errorOutput)
	}
	return output
}

func (f *paymentFixture) getSpentAmount() protocol.Amount {
	account, err := f.client.GetAccount(f.t.Context(), protocol.NewAccountID(0, 1))
	f.check(err)
	return devnet.InitialBalance - account.Balance
}

func TestPaymentCommands(t *testing.T) {
	require.KeepInShortMode(t)
	f := newPaymentFixture(t)
	const id, send = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa", "transfer send --from F0-1 --to F1-1 --currency USD "
	f.expect(send+"--amount 1250 --dry-run", 0, "12.50 USD")
	first := f.expect(send+"--amount 1250 --reference invoice --json --id "+id, 0, `"status":"settled"`)
	f.expect(send+"--amount-major 12.50 --reference invoice --json --id "+id, 0, first)
	f.expect(send+"--amount 1 --id "+id, exitTransferNotSettled, "id_conflict")
	f.expect(send+"--amount 1 --to F1-999", exitTransferNotSettled, "unknown_credit_account")
	f.expect(send+"--amount 1 --currency EUR", exitTransferNotSettled, "currency_mismatch")
	f.expect(send+"--amount 999999999999", exitTransferNotSettled, "insufficient_funds")
	f.expect(send+"--amount 1 --id=", 1, "--id")
	for amount, cause := range map[string]string{"0": "zero", "-1": "negative", "1.5": "fractional", "9223372036854775808": "overflows", "1,234": "ambiguous"} {
		f.expect(send+"--amount="+amount, 1, "invalid_amount", cause)
	}
	f.expect("account get F0-1", 0, "99998750")
	f.expect("transfer get --firm 0 "+id, 0, "settled", `"invoice"`)
	f.expect("transfer get --firm 1 "+id, 1, "not_found")
	f.expect("transfer receipt --firm 0 --out DIR/receipt.json "+id, 0, "settled")
	f.expect("verify receipt DIR/receipt.json", 0, id)
	f.expect("account statement F1-1", 0, "credit,F1-1,USD", "closing_balance")
	f.expect("account statement F1-1 --json --from-time 2020-01-01", 0, `"closing_balance":"100001250"`)
	f.expect("status", 0, "100.0% reachable")

	var movement client.Movement
	f.check(json.Unmarshal([]byte(f.expect("transfer feed --firm 1 --json", 0, id)), &movement))
	if rest := f.expect("transfer feed --firm 1 --cursor "+movement.Next.String(), 0); rest != "" {
		t.Errorf("the feed after its last movement is %q, expected nothing", rest)
	}
	f.expect("transfer feed --firm 1 --follow --cursor "+(movement.Next+60).String(), 1, string(client.CodeUnknownCursor))
	f.stop()
	f.expect(send+"--amount 1 --timeout 1ns", exitTransferNotSettled, "no validator accepted")
	f.expect(send+"--amount 1250 --timeout 1ns --id "+id, exitOutcomeUnknown, "--id "+id)
}
