package load

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

const maxConcurrentUnansweredLookups = 64

// transferSet has one bit for each transfer of the workload.
type transferSet []atomic.Uint64

func newTransferSet(transferCount int) transferSet { return make(transferSet, transferCount/64+1) }

func (s transferSet) add(index uint32) { s[index/64].Or(1 << (index % 64)) }

func (s transferSet) contains(index uint32) bool { return s[index/64].Load()&(1<<(index%64)) != 0 }

// lookUpUnansweredTransfers records, for each of this host's transfers without a final answer, its position or its
// absence at height or later. The checker can then rebuild and replay the blocks up to height.
func (d *Driver) lookUpUnansweredTransfers(ctx context.Context, height uint64) {
	if d.unresolvedCount.Load() == 0 {
		return
	}
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentUnansweredLookups)
	for item := range d.plan.Workload.Items() {
		if item.Kind == workload.KindInvalid || d.plan.GetHostIndex(int(item.Validator)) != d.hostIndex {
			continue
		}
		for offset := range int(item.TransferCount) {
			if d.answered.contains(item.Index+uint32(offset)) || ctx.Err() != nil {
				continue
			}
			lookups.Go(func() error {
				for !isLookupAnswered(d.readTransfer(ctx, d.drawValidator(), item, offset, height)) && history.Sleep(ctx, pollInterval) {
				}
				return nil
			})
		}
	}
	_ = lookups.Wait() // The checker reports each entry that a missing lookup leaves unknown.
}

func isLookupAnswered(status history.Status) bool {
	return status == history.StatusOK || status == history.StatusAbsent
}
