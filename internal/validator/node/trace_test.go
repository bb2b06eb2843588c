package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// countDelayCauses runs load, which has one validator, and counts the causes in the traces of every step-th payment.
func countDelayCauses(t *testing.T, c *nodetest.Cluster, load nodetest.Load, step int) map[wire.DelayCause]int {
	payments, counts := c.StartLoad(load)(), make(map[wire.DelayCause]int)
	nodetest.RequireSettled(t, payments)
	for index := 0; index < len(payments); index += step {
		payment, trace := payments[index], wire.Trace{}
		require.NoError(t, c.Endpoints[load.Validators[0]].Get(t.Context(), fmt.Sprintf("/v1/transfers/%d/%s/trace", payment.Firm, payment.ID), nil, &trace))
		// The origin of a trace is rounded to a millisecond.
		submitTime, endTime := protocol.Time(payment.SubmitTime.UnixMilli()), protocol.Time(payment.EndTime.UnixMilli())
		if trace.Accepted < submitTime-2 || trace.Batched < trace.Accepted || trace.Certified < trace.Proposed || trace.Applied < trace.Certified ||
			trace.Answered < max(trace.Applied, endTime-2) || trace.Answered > endTime {
			t.Fatalf("the payment from %d to %d has the trace %+v, expected all stages in order", submitTime, endTime, trace)
		}
		for _, delay := range trace.Delays {
			counts[delay.Cause]++
		}
	}
	return counts
}

func TestTraceNamesEachFaultAndNoneOnAHealthyNetwork(t *testing.T) {
	t.Parallel()
	const ingress = 3
	load := nodetest.Load{Duration: 6 * time.Second, Validators: []protocol.ValidatorID{ingress}}
	// Validator ingress must not be the batcher when its forwards are lost.
	nodetest.RunWithFixedSeats(t, 7, func(t *testing.T, c *nodetest.Cluster) {
		if counts := countDelayCauses(t, c, load, 1); len(counts) > 0 {
			t.Errorf("a healthy network has the causes %v, expected none", counts)
		}

		// The votes of validator ingress are not needed, and it keeps receiving blocks.
		c.Links.SetFilter(func(from, _ int, _ []byte) bool { return from != ingress })
		time.AfterFunc(time.Second, func() { c.Isolate() })
		if counts := countDelayCauses(t, c, load, 1); counts[wire.CauseRepeatedForward] == 0 || counts[wire.CauseLostQuorum] > 0 {
			t.Errorf("lost forwards give the causes %v, expected repeated_forward and no lost_quorum", counts)
		}

		c.Isolate(0, 1, 2)
		time.AfterFunc(7*time.Second, func() { c.Isolate() })
		if counts := countDelayCauses(t, c, load, 1); counts[wire.CauseLostQuorum] < 50 {
			t.Errorf("an outage of 7 s gives the causes %v, expected lost_quorum for at least 50 of 61 payments", counts)
		}
	})
}

func TestTraceNamesABacklog(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		c.Links.SetConditions(transporttest.Conditions{Delay: 25 * time.Millisecond, BytesPerSecond: 1_000_000})
		load := nodetest.Load{Duration: time.Second, Interval: 5 * time.Millisecond, Validators: []protocol.ValidatorID{0}, TransferCount: 50, ReferenceBytes: 400}
		if counts := countDelayCauses(t, c, load, 5); counts[wire.CauseBacklog] == 0 || counts[wire.CauseLostQuorum] > 0 {
			t.Errorf("a burst gives the causes %v, expected backlog and no lost_quorum", counts)
		}
	})
}
