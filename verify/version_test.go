package verify_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// The forgeries are among the published cases, which package chaintest runs.
func TestTrustedHeadsAndReceiptsCrossAnActivation(t *testing.T) {
	upgraded := chaintest.NewUpgradedLedger()
	chain := newChain(t, upgraded)
	for _, record := range upgraded.Records {
		trusted := copyThroughJSON(t, chain.BuildCheckpoint())
		chain = newChain(t, upgraded)
		require.NoError(t, chain.Resume(trusted))
		require.NoError(t, chain.Append(copyThroughJSON(t, record)))
		require.NoError(t, verify.VerifyReceipt(upgraded.GetPublicGenesis(), copyThroughJSON(t, upgraded.BuildReceipt(chain.Height(), 0)), verify.TrustRetiredKeys))
	}
	if version := chain.Head().Version; version != protocol.Version2 {
		t.Errorf("the head has version %s, expected 2", version)
	}
}
