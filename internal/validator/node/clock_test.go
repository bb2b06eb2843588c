package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestPaymentsSettleDuringAndAfterJumpOfMostClocks(t *testing.T) {
	t.Parallel()
	var offset atomic.Int64
	nodetest.Run(t, validatorCount, func(id protocol.ValidatorID, options *node.Options) {
		if id > 0 {
			options.WallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		}
	}, func(t *testing.T, c *nodetest.Cluster) {
		for _, jump := range []time.Duration{4 * time.Hour, 0, -10 * time.Second, 0} {
			offset.Store(int64(jump))
			waitForPayments := c.StartLoad(nodetest.Load{Duration: 14 * time.Second, Interval: time.Second, Validators: c.ListValidators(), Lifetimes: []time.Duration{time.Minute}})
			for _, payment := range waitForPayments() {
				if latency := payment.EndTime.Sub(payment.SubmitTime); payment.Status != client.StatusSettled || latency > 2*nodetest.RoundInterval {
					t.Fatalf("a payment ended after %v with %+v while the clocks were off by %v, expected it to settle in two rounds", latency, payment.Outcome, jump)
				}
			}
		}
	})
}
