package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func TestLedgerResumesAfterAllSharesOfAnApprovedBeaconKeyAreLost(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	parameters := &n.genesis.Parameters
	lostHash := n.generateBeaconKey("", 0, 1, 2, 3)
	submission := n.prepareProposal("lost", "--action 'set_beacon_key file=beacon.json'", 0, 1, 2)
	for _, path := range []string{"exchange", "plan.json", "beacon.json"} {
		require.NoError(t, os.RemoveAll(n.getPath("%s", path)))
	}
	for id := range 4 {
		require.NoError(t, os.Remove(filepath.Join(n.getKeyDirectory(id), fmt.Sprintf("beacon-%x.key", lostHash[:8]))))
		n.killValidator(id)
		n.restartValidator(id)
	}
	n.requireFailure("has the shares of firm 3", "governance sign lost.json --out refused.json %s", n.getSignerFlags(3))
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 1)
	var outcome struct{ Position protocol.Position }
	n.runJSON(&outcome, "%s", submission)
	lastHeight := parameters.GetLastHeight(parameters.GetEpoch(outcome.Position.Height) + 2)
	n.waitForHeight(lastHeight, n.urls...)
	n.waitForStatusText(n.urls[0], "lacks its seed from beacon key "+lostHash.String())

	abandon := func(id int) {
		n.run("node abandon-beacon-key --config net/validators/%d/config.json --beacon-key %s", id, lostHash)
	}
	abandon(0)
	abandon(1)
	n.waitForStatusText(n.urls[0], "has abandoned beacon key", "period 0")
	if height := n.getStatus(n.urls[0]).Height; height != lastHeight {
		t.Fatalf("height is %d after 57%% of stake abandoned the key, expected %d", height, lastHeight)
	}
	// Validator 3 never abandons the key, and follows the certified blocks.
	abandon(2)
	n.waitForEpochs(lastHeight, 2)
	fallback := n.sendTransfer(0, 1)

	n.generateBeaconKey("", 0, 1, 2, 3)
	height := n.govern("replacement", "--action 'set_beacon_key file=beacon.json'", 0, 1, 2)
	n.waitForEpochs(height, 3)
	isFallback := func(height uint64) bool {
		return require.Value(n.newReader(n.urls[3]).GetBlock(newContext(t), height)).Header.SeedSignature[0] == 0
	}
	if later := parameters.GetFirstHeight(parameters.GetEpoch(height) + 3); isFallback(lastHeight) || !isFallback(lastHeight+1) || isFallback(later) {
		t.Errorf("expected the fallback seed at height %d, and the beacon's seed at heights %d and %d", lastHeight+1, lastHeight, later)
	}
	// No proposer can compute that seed in advance: it is a signature under the new key, which the shares of no earlier key give.
	laterEpoch, reader := parameters.GetEpoch(height)+3, n.newReader(n.urls[3])
	seed := require.Value(reader.GetBlock(newContext(t), parameters.GetFirstHeight(laterEpoch))).Header.SeedSignature
	accumulator := require.Value(reader.GetBlock(newContext(t), parameters.GetLastHeight(laterEpoch-1))).Header.SeedAccumulator
	for _, keyEpoch := range []uint64{0, laterEpoch - 2, laterEpoch - 1} {
		set := require.Value(verify.NewValidatorSet(n.genesis.Hash(), require.Value(reader.GetSnapshot(newContext(t), keyEpoch)), nil))
		if err := verify.VerifySeed(set, laterEpoch, accumulator, seed); (err == nil) != (keyEpoch == laterEpoch-1) {
			t.Errorf("the seed of epoch %d gives %v under the beacon key of epoch %d, expected only the new key to verify it", laterEpoch, err, keyEpoch)
		}
	}
	n.verifyLedger()
	n.run("transfer receipt --devnet net --firm 0 --out receipt.json %s", fallback.ID)
	n.run("verify receipt --devnet net receipt.json")
}
