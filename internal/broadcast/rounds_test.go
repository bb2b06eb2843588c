package broadcast_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/broadcast"
	"github.com/dovetail-clearing/dovetail/internal/node"
	"github.com/dovetail-clearing/dovetail/internal/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRoundsContinueWhileEveryValidatorRejectsItsSubsetOfANonCodeword(t *testing.T) {
	// Each honest validator gets one subset. The first has the data shards, which hold a valid batch.
	subsets := [][]int{{0, 1, 2}, {0, 1, 3}, {1, 2, 4}, {0, 4, 5}, {2, 3, 5}, {3, 4, 5}}
	var batcher transport.Messenger
	nodetest.Run(t, 1+len(subsets), func(id protocol.ValidatorID, options *node.Options) {
		if id == 0 {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				batcher = inner
				return inner
			}
		}
	}, func(t *testing.T, c *nodetest.Cluster) {
		const duration = 20 * time.Second
		honest := c.ListValidators(0)
		waitForPayments := c.StartLoad(nodetest.Load{Duration: duration, Validators: honest})
		time.Sleep(time.Second)
		payment := c.SignPayment(time.Now().Add(time.Hour), 1, 3000)
		shards := broadcast.SignNonCodeword(c.Network, c.Secrets.Validators[0].Signing, uint64(time.Now().UnixMicro()), protocol.EncodeBatch([][]byte{payment.Encoded}))
		for index, id := range honest {
			for _, shardIndex := range subsets[index] {
				batcher.Send(transport.Data, id, shards[shardIndex])
			}
		}
		if count, gap := c.MeasureBlockGaps(1, duration); count < uint64(duration/nodetest.RoundInterval)-1 || gap > nodetest.RoundInterval*5/4 {
			t.Errorf("%d blocks in %v with a gap of %v, expected one in each round interval", count, duration, gap)
		}
		nodetest.RequireSettled(t, waitForPayments())
		for _, id := range honest {
			if count := c.ReadMetric(id, `dovetail_mempool_batches_total{event="invalid"}`); count != 1 {
				t.Errorf("validator %d rejected %v batches, expected 1", id, count)
			}
			path := fmt.Sprintf("/v1/transfers/%d/%s", payment.Firm, payment.Transfers[0].ID)
			if err := c.Endpoints[id].Get(t.Context(), path, nil, new(client.TransferRecord)); client.GetCode(err) != client.CodeNotFound {
				t.Errorf("validator %d knows the transfer of the rejected batch: error %v, expected %s", id, err, client.CodeNotFound)
			}
		}
	})
}
