package dataplane

import (
	"errors"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// A quorum acknowledges the batches, so their honest sender keeps its rate, while only this validator's link loses their shards.
func TestReceiverBehindAFullLinkPenalizesNoSender(t *testing.T) {
	const sender = 2
	c, prefix := newTestCore(40, 2), uint64(0)
	c.runMaintenance(lossTimeout, false, func() {
		if prefix++; prefix%2 == 0 {
			c.receiveTestShards(sender, prefix, 1)
		}
	})
	var violation error
	if c.limits.wasPenalized(c.findPeer(sender)) {
		violation = errors.New("the sender is penalized for the loss at one receiver")
	}
	require.ExpectFailure(t, "overrun-penalizes-honest-sender", violation)
}

func TestFullBlockListsAFirmAtAFallbackThatAnotherFirmFloods(t *testing.T) {
	const flooder, payer = 1, 2
	c := newTestCore(8, 1)
	c.chain.head.NextLimits.ByteCount = 16 * maxBatchBytes
	for range 20 {
		c.holdContent(c.current[0], maxBatchBytes, Content{Firm: flooder, HasOneFirm: true})
	}
	hash := c.holdContent(c.current[0], 500, Content{Firm: payer, HasOneFirm: true})
	var violation error
	if !slices.Contains(c.SelectBatches(c.now), hash) {
		violation = errors.New("the payer's batch waits behind the flood")
	}
	require.ExpectFailure(t, "flood-delays-a-fallback", violation)
}
