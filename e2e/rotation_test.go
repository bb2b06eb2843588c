package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (n *network) getKeyDirectory(id int) string {
	return keys.GetValidatorDirectory(n.getFirmDirectory(protocol.FirmID(id)), fmt.Sprint(id))
}

func TestAllValidatorKeysRotateWithoutRestartUnderLoad(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	finishLoad := n.startCheckedLoad()
	var height uint64
	for id := range 4 {
		n.run("keys validator --key-dir %s --network devnet --out registration-%d.json", n.getKeyDirectory(id), id)
		height = n.administer(protocol.FirmID(id), "rotate-validator-keys --validator %[1]d --registration registration-%[1]d.json", id).Position.Height
	}
	n.run("keys validator --key-dir %s --network devnet --out foreign.json", n.getKeyDirectory(1))
	n.requireFailure("action_not_permitted", "firm rotate-validator-keys --devnet net --firm 0 --validator 1 --registration foreign.json")
	_, after := n.getBoundarySnapshots(height)
	for id, validator := range after.Validators {
		if registration, err := inputfile.ReadPublicFile(n.getPath("registration-%d.json", id), keys.ParseRegistration); err != nil || validator.Keys != registration.Keys {
			t.Fatalf("validator %d does not have its new keys: %v", id, err)
		}
	}
	n.waitForEpochs(height, 3)

	// A validator that loses its disk and its old key catches up, although every key in genesis is
	// outdated. Without validator 2, every quorum then needs it.
	n.killValidator(3)
	require.NoError(t, os.Remove(fmt.Sprintf("%s/validator-%x.key", n.getKeyDirectory(3), n.genesis.Snapshot.Validators[3].Keys.Signing[:8])))
	require.NoError(t, os.RemoveAll(n.manifest.Validators[3].DataDirectory))
	n.restartValidator(3)
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 2)
	n.stopUsingValidator(2)
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 1)
	finishLoad()
	n.verifyLedger()
	n.auditLedger()
}

func TestRevokedPaymentKeySettlesNothingAfterItsRevocation(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	// A transfer that was pending at the revocation has no outcome until it expires.
	oldKeyLoad := n.startLoad(n.newClient(client.Config{Firm: 2, Signer: n.readSigner(2, protocol.RolePayment), Expiry: 5 * time.Second}), 2, 3, 1)
	n.run("keys generate payment-2.pem")
	n.administer(2, "add-key --role payment --new payment-2.pem")
	newKey, err := keys.ReadSigner(n.getPath("payment-2.pem"))
	require.NoError(t, err)
	newKeyLoad := n.startLoad(n.newClient(client.Config{Firm: 2, Signer: newKey}), 2, 3, 2)
	n.sendTransfer(2, 3)

	revocation := n.administer(2, "revoke-key --role payment --old %s", keys.GetPublicKey(n.readSigner(2, protocol.RolePayment))).Position
	n.requireFailure("unauthorized_key", "transfer send --devnet net --from F2-0 --to F3-0 --currency USD --amount 1")
	n.waitForHeight(revocation.Height+3, n.urls...)
	settled, others := n.finishLoad(oldKeyLoad, 2, 1)
	for _, outcome := range settled {
		if position := outcome.Position; position.Height > revocation.Height || position.Height == revocation.Height && position.Index > revocation.Index {
			t.Fatalf("the revoked key settled a transfer at %v, after its revocation at %v", position, revocation)
		}
	}
	if len(others) == 0 || slices.ContainsFunc(others, func(outcome client.Outcome) bool { return outcome.Status == client.StatusPending }) {
		t.Errorf("expected later transfers of the revoked key, each with a definite outcome, got %+v", others)
	}
	if _, others := n.finishLoad(newKeyLoad, 2, 2); len(others) > 0 {
		t.Errorf("%d transfers of the new key did not settle, such as %+v", len(others), others[0])
	}

	n.requireFailure("last_administration_key", "firm revoke-key --devnet net --firm 2 --role administration --old net/firms/2/administration.pem")
	n.run("keys generate administration-2.pem")
	n.administer(2, "rotate-key --role administration --old net/firms/2/administration.pem --new administration-2.pem")
	n.requireFailure("unauthorized_key", "firm open-accounts --devnet net --firm 2 --first 500 --currency EUR")
	n.run("firm open-accounts --devnet net --firm 2 --first 500 --currency EUR --key administration-2.pem")
}

func (n *network) waitForBeaconStatus(isExpected func(status client.BeaconStatus) bool) {
	n.Helper()
	waitUntil(n, func() error {
		if status := n.getStatus(n.urls[0]); !isExpected(status.Node.Beacon) {
			return fmt.Errorf("beacon status is %+v", status.Node.Beacon)
		}
		return nil
	})
}

func TestInterruptedShareDistributionLeavesOldSharesWorking(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	oldBeacon := &n.genesis.Snapshot.Beacon
	n.run("governance beacon plan --devnet net --out plan.json")
	random := rand.New(rand.NewPCG(1, 2))
	for _, step := range ceremonySteps {
		// Firm 0 completes the step, and the others are killed at random points of it.
		start := time.Now()
		n.run("%s", n.buildBeaconStep(step, n.getFirmDirectory(0)))
		duration := time.Since(start)
		for firm := protocol.FirmID(1); firm < 4; firm++ {
			command := n.buildCommand("%s", n.buildBeaconStep(step, n.getFirmDirectory(firm)))
			require.NoError(t, command.Start())
			time.Sleep(time.Duration(random.Float64() * float64(duration)))
			_, _ = command.Process.Kill(), command.Wait() // The step may have ended already.
		}
		// A restarted validator reads the key directory as the interruption left it.
		n.killValidator(1)
		n.restartValidator(1)
		n.waitForEpochs(n.getStatus(n.urls[0]).Height, 2)
		for firm := range protocol.FirmID(4) {
			n.run("%s", n.buildBeaconStep(step, n.getFirmDirectory(firm)))
		}
	}
	var status ceremonyReport
	if n.runJSON(&status, "governance beacon status --plan plan.json --exchange exchange"); len(status.Findings) > 0 {
		t.Errorf("repeated steps gave findings %v", status.Findings)
	}
	n.waitForBeaconStatus(func(beacon client.BeaconStatus) bool {
		return beacon.Threshold == oldBeacon.Threshold() && beacon.TotalShares == len(oldBeacon.ShareFirms) && beacon.ReachableShares == beacon.TotalShares
	})

	// The last step is interrupted too: the key is installed before any validator has its shares.
	submission := n.prepareProposal("replacement", "--action 'set_beacon_key file=beacon.json'", 0, 1, 2)
	for id := range 4 {
		require.NoError(t, os.Rename(fmt.Sprintf("%s/beacon-%x.key", n.getKeyDirectory(id), status.Result.Hash[:8]), n.getPath("withheld-%d", id)))
		n.killValidator(id)
		n.restartValidator(id)
	}
	n.waitForHeight(1, n.urls...) // A command does not wait for validators that are starting.
	var outcome client.Outcome
	n.runJSON(&outcome, "%s", submission)
	lastHeight := n.genesis.Parameters.GetLastHeight(n.genesis.Parameters.GetEpoch(outcome.Position.Height) + 2)
	n.waitForHeight(lastHeight, n.urls...)
	n.waitForBeaconStatus(func(beacon client.BeaconStatus) bool { return !beacon.HasNextSeed && beacon.ReceivedShares == 0 })
	for firm := range protocol.FirmID(4) {
		n.run("%s", n.buildBeaconStep("finalize", n.getFirmDirectory(firm)))
	}
	n.waitForEpochs(lastHeight, 2)

	n.stopUsingValidator(1)
	n.waitForBeaconStatus(func(beacon client.BeaconStatus) bool {
		return beacon.ReachableShares >= beacon.Threshold && beacon.ReachableShares < beacon.TotalShares
	})
	n.verifyLedger()
}
