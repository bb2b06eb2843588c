package verify_test

import (
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func TestRetiredKeysSignNoReceiptForALaterHeightOrTime(t *testing.T) {
	parameters := protocol.NewParameters("retired")
	parameters.EpochRounds = 4
	genesisKeys := chaintest.NewRegistry(1, []chaintest.Member{{Stake: 10}})
	rotatedKeys := chaintest.NewRegistry(2, []chaintest.Member{{Stake: 10, KeyVersion: 1}})
	// The rotation applies from epoch 2, which starts at height 9.
	genuine := chaintest.NewLedger(parameters, genesisKeys, rotatedKeys).Extend(24, 2000)
	forged := chaintest.NewLedger(parameters, genesisKeys).Extend(24, 2001)
	postdated := chaintest.NewLedger(parameters, genesisKeys).Extend(4, 60_000)

	followed := newChain(t, genuine)
	require.NoError(t, followed.Append(genuine.Records[:18]...))
	trusted, chain := copyThroughJSON(t, followed.BuildCheckpoint()), newChain(t, genuine)
	require.NoError(t, chain.Resume(trusted))
	checkReceipt := func(ledger *chaintest.Ledger, height uint64) error {
		receipt := ledger.BuildReceipt(height, 0)
		require.NoError(t, verify.VerifyReceipt(genuine.GetPublicGenesis(), receipt, verify.TrustRetiredKeys))
		for _, err := range []error{verify.VerifyReceipt(genuine.GetPublicGenesis(), receipt), newChain(t, genuine).VerifyReceipt(receipt)} {
			if !errors.Is(err, verify.ErrCheckpointNeeded) {
				t.Errorf("genesis alone gives error %v for the receipt of block %d, expected no verdict", err, height)
			}
		}
		return chain.VerifyReceipt(receipt)
	}
	for _, height := range []uint64{1, 8, 9, 18, 20, 24} {
		requireCause(t, checkReceipt(genuine, height), "")
		if height > 8 {
			requireCause(t, checkReceipt(forged, height), verify.ErrWrongSnapshot)
		}
	}
	requireCause(t, checkReceipt(postdated, 4), verify.ErrInvalidTimestamp)

	// A state file of release 0.1 covers only the epoch of its head, and later ones.
	trusted.History = verify.SnapshotHistory{}
	require.NoError(t, chain.Resume(trusted))
	requireCause(t, checkReceipt(genuine, 17), "")
	requireCause(t, checkReceipt(forged, 17), verify.ErrWrongSnapshot)
	if err := checkReceipt(genuine, 8); !errors.Is(err, verify.ErrHistoryUnknown) {
		t.Errorf("error is %v, expected %v", err, verify.ErrHistoryUnknown)
	}
}
