package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/byzantine"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// runWithFaultyValidator gives test the transport of the last of five validators.
func runWithFaultyValidator(t *testing.T, test func(*testing.T, *nodetest.Cluster, protocol.ValidatorID, transport.Messenger)) {
	t.Parallel()
	const faultyID = 4
	nodetest.RunWithMessenger(t, faultyID+1, faultyID, func(t *testing.T, c *nodetest.Cluster, messenger transport.Messenger) {
		test(t, c, faultyID, messenger)
	})
}

// The flood's batches are valid and have one new transfer each. Its validator is also an elected batcher for
// most of the time, which raises what the others accept from it.
func TestTinyBatchesOfOneValidatorCauseNoRefusalOfOtherFirms(t *testing.T) {
	const batchRate, fillDuration, measuredDuration = 3000, 14 * time.Second, 10 * time.Second
	runWithFaultyValidator(t, func(t *testing.T, c *nodetest.Cluster, faultyID protocol.ValidatorID, messenger transport.Messenger) {
		baseline := measureLatency(t, c, 4*time.Second, c.ListValidators(faultyID))
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() {
			for startTime := time.Now(); time.Since(startTime) < fillDuration+measuredDuration; time.Sleep(10 * time.Millisecond) {
				for range batchRate / 100 {
					batch := protocol.EncodeBatch([][]byte{c.SignPayment(time.Now().Add(time.Hour), 1, 0).Encoded})
					if err := byzantine.BroadcastBatch(messenger, c.Network, faultyID, c.Secrets.Validators[faultyID].Signing, batch); err != nil {
						t.Error(err)
					}
				}
			}
		})
		time.Sleep(fillDuration)
		p99 := nodetest.RequireSettled(t, c.StartLoad(nodetest.Load{Duration: measuredDuration, Validators: c.ListValidators(faultyID), IsRefusalFinal: true})())
		if t.Logf("p99 is %v, and the baseline %v", p99, baseline); p99 > baseline+2*nodetest.RoundInterval {
			t.Error("expected at most two rounds above the baseline")
		}
	})
}
