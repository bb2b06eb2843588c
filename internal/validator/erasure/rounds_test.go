package erasure_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The first validator's subset has all data shards, which are a valid batch.
func TestRoundsContinueWhileEveryValidatorRejectsItsSubsetOfANonCodeword(t *testing.T) {
	const faultyID, roundCount = 6, 5
	nodetest.RunWithMessenger(t, faultyID+1, faultyID, func(t *testing.T, c *nodetest.Cluster, messenger transport.Messenger) {
		key, firstHeight := c.Secrets.Validators[faultyID].Signing, c.GetStatus(0).Height
		batch := protocol.EncodeBatch([][]byte{c.SignPayment(time.Now().Add(time.Hour), 2, 4000).Encoded})
		dataCount := erasure.CountDataShards(len(batch))
		forged := require.Value(erasure.Encode(c.Network, erasure.Header{
			ID:         erasure.ID{Batcher: faultyID, Sequence: uint64(time.Now().UnixMicro())},
			ShardCount: dataCount + faultyID, HashPrefix: dataplane.GetHashPrefix(protocol.HashBatch(c.Network, batch)),
		}, batch, signature.NewSigner(key)))
		forged.AlterShard(dataCount+2, key)
		for _, id := range c.ListValidators(faultyID) {
			for offset := range dataCount {
				shard := &dataplane.ShardMessage{Kind: dataplane.KindRelayed, Shard: forged.GetShard(int(id) + offset)}
				messenger.Send(transport.Data, id, dataplane.AppendMessage(nil, shard))
			}
		}
		if blockCount, gap := c.MeasureBlockGaps(0, roundCount*nodetest.RoundInterval); blockCount < roundCount-1 || gap > nodetest.RoundInterval*3/2 {
			t.Errorf("%d blocks with a gap of %v, expected one in each round", blockCount, gap)
		}
		for _, id := range c.ListValidators(faultyID) {
			if count := c.ReadMetric(id, `dovetail_mempool_batches_total{event="invalid"}`); count != 1 {
				t.Errorf("validator %d rejected %v batches, expected 1", id, count)
			}
		}
		for height := firstHeight; height <= c.GetStatus(0).Height; height++ {
			if c.GetBlock(0, height).Header.EntryCount != 0 {
				t.Errorf("block %d has the forged batch's transfers", height)
			}
		}
	})
}
