package mempool_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestReceiverVerifiesWithTheHintsOfTheSender(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		bodies := []*protocol.Transaction{c.signTransfer(0, time.Hour, 1), c.signTransfer(1, time.Hour, 2), c.signTransfer(0, time.Hour, 1)}
		// The receiver has verified the second already, so the others must keep their own hints.
		require.NoError(t, c.pools[1].Submit(bodies[1]))
		items := require.Value(c.pools[0].ListReceivedItems(c.pools[1], bodies))
		if len(items) != 2 {
			t.Fatalf("the receiver verifies %d signatures, expected 2", len(items))
		}
		for index, item := range items {
			if item.Hint == nil || *item.Hint != signature.ComputeHint(&item.Signature) {
				t.Errorf("signature %d has the hint %x, expected its own", index, item.Hint)
			}
		}
	})
}
