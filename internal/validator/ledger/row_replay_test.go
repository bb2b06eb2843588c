package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// rowOutagePeers take a minute for each block from height 5 to 40, and deliver no rows while isRowUnavailable returns true.
type rowOutagePeers struct {
	networkPeers
	isRowUnavailable func(height uint64) bool
}

func (p rowOutagePeers) FetchBlock(ctx context.Context, height uint64) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	if height >= 5 && height <= 40 {
		time.Sleep(time.Minute)
	}
	return p.networkPeers.FetchBlock(ctx, height)
}

func (p rowOutagePeers) FetchRowPart(ctx context.Context, height, partIndex uint64, verify func([]byte) error) error {
	if p.isRowUnavailable(height) {
		return errNoPeer
	}
	return p.networkPeers.FetchRowPart(ctx, height, partIndex, verify)
}

func TestReplayEndsOnceAPeerDeliversTheRows(t *testing.T) {
	t.Parallel()
	for _, failureCount := range []int64{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			h := newLongHistory(t)
			f := h.openSynced(0)
			var requestCount atomic.Int64
			worker := f.newWorker(rowOutagePeers{newNetworkPeers(h.fixture), func(height uint64) bool { return height == 74 && requestCount.Add(1) <= failureCount }})
			defer worker.replay.closeLedger()
			var replayedHeight uint64
			for stepCount := 0; stepCount < 200 && len(f.floor.getFloor().unchecked) > 0; stepCount++ {
				_, _ = worker.runStep(t.Context()) // The failed downloads are expected.
				if time.Sleep(time.Second); worker.replay.ledger != nil {
					replayedHeight = max(replayedHeight, worker.replay.ledger.Head().Header.Height)
				}
			}
			// After the second failure, a replay runs until the next request, which follows its first slow segment.
			if maxHeight := uint64(failureCount-1) * 8; replayedHeight > maxHeight || requestCount.Load() <= failureCount {
				t.Errorf("after %d failures and %d requests, the replay reached height %d, expected at most %d", failureCount, requestCount.Load(), replayedHeight, maxHeight)
			}
			if files := f.disk.ListFiles(testDirectory + "/replay"); len(files) > 0 {
				t.Errorf("after %d failures, the replay has left %v, expected no file", failureCount, files)
			}
			requireHistory(t, f, describeHistory(t, h.fixture), "after the failures")
		})
	}
}
