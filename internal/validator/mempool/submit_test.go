package mempool_test

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestEachRequestOfASenderBecomesOneBatchAtOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		const warmUpCount, requestCount = 5, 10
		for index := range warmUpCount + requestCount {
			request := make([]*protocol.Transaction, 11) // 45 KB
			for offset := range request {
				request[offset] = c.signTransfer(0, time.Hour, 1)
			}
			sentCount := c.pools[0].GetStatistics().SentBatches
			require.NoError(t, errors.Join(c.pools[0].SubmitAll(request)...))
			time.Sleep(10 * time.Millisecond)
			if statistics := c.pools[0].GetStatistics(); index >= warmUpCount && (statistics.SentBatches != sentCount+1 || statistics.QueuedBytes > 0) {
				t.Fatalf("request %d caused %d batches and left %d bytes waiting, expected 1 and 0", index, statistics.SentBatches-sentCount, statistics.QueuedBytes)
			}
			time.Sleep(110 * time.Millisecond)
		}
	})
}
