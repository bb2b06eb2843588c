package execution

import (
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Plain transfers and the steps of pending ones execute in four steps: planEntry, claimPosition, applyPlans and fillEntries. The
// first and the last use all cores. The other two are serial, and overlap. See journal/decisions/ledger-throughput.md.

// entryPlan is the state of an entry between those steps.
type entryPlan struct {
	movement
	key protocol.TransferKey
	// The other fields are valid only with isPlanned. isCandidate excludes a transfer that is expired, is not authorized,
	// or has a position in an earlier block.
	isPlanned, isCandidate, hasPosition bool
	// hasCurrency reports that a post, void or cancellation has the currency of its debit account.
	hasCurrency        bool
	step               *pendingStep // nil for a plain transfer
	rowIndex, position uint32
}

// scratch is the memory that an execution needs only while it runs.
type scratch struct {
	plans        []entryPlan
	leaves       []protocol.Hash
	changeBuffer []byte
}

// takeScratch reuses the memory of the previous execution, unless that is too small or far too large.
func (e *Executor) takeScratch(entryCount int) *scratch {
	s := e.spareScratch.Swap(nil)
	if s == nil || cap(s.plans) < entryCount || cap(s.plans) > 2*max(entryCount, backgroundEntries) {
		capacity := entryCount * 9 / 8
		s = &scratch{make([]entryPlan, capacity), make([]protocol.Hash, capacity), make([]byte, 0, capacity*2*balanceChangeBytes)}
	}
	s.plans, s.leaves = s.plans[:entryCount], s.leaves[:0]
	return s
}

// plannedBatch is a proposed batch, with the state of its entries after the parent block.
type plannedBatch struct {
	states []EntryState
	plans  []entryPlan
}

// countBatchesPerTask returns the number of batches that together have about ChunkEntries entries.
func (x *blockRun) countBatchesPerTask() int {
	return max(1, ChunkEntries*len(x.proposed)/max(x.proposedEntryCount, 1))
}

// planBatches has most of an execution's memory reads, and all of its file reads, so it uses all cores.
func (x *blockRun) planBatches() ([]plannedBatch, error) {
	batches, plans := make([]plannedBatch, len(x.proposed)), x.plans
	for index, batch := range x.proposed {
		batches[index].plans, plans = plans[:len(batch.Entries)], plans[len(batch.Entries):]
	}
	return batches, parallel.RunChunks(len(batches), x.countBatchesPerTask(), func(start, end int) error {
		for index := start; index < end; index++ {
			batch, planned := x.proposed[index], &batches[index]
			stored, later, err := x.state.ReadEntries(batch)
			if err != nil {
				return err
			}
			later = slices.Concat(x.ancestors, later)
			planned.states = later.applyTo(batch, stored)
			batch.warmTransfers()
			for entryIndex := range batch.Entries {
				planned.plans[entryIndex] = x.planEntry(&batch.Entries[entryIndex], &planned.states[entryIndex])
			}
			if x.rules.AllowsReservations {
				if err := x.readPendingState(batch, planned, later); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// planEntry changes nothing. Its result holds until an operation changes the registry.
func (x *blockRun) planEntry(entry *Entry, stored *EntryState) entryPlan {
	transfer := entry.GetTransfer()
	switch {
	case transfer == nil || transfer.Kind != protocol.TransferPlain && !transfer.Kind.NeedsReservations():
		return entryPlan{}
	case stored.IsDuplicate || !entry.isEligible(x.Registry, x.Timestamp):
		return entryPlan{isPlanned: true, key: entry.GetKey()}
	}
	return entryPlan{
		isPlanned: true, isCandidate: true, key: entry.GetKey(), movement: x.planMovement(transfer, stored),
		hasCurrency: transfer.Kind.IsSignedEnding() && x.hasAccountCurrency(transfer),
	}
}

// updatePlan repeats planEntry after a change of the registry, and keeps what readPendingState has added.
func (x *blockRun) updatePlan(plan *entryPlan, entry *Entry, stored *EntryState) {
	step, reserved := plan.step, plan.reserved
	*plan = x.planEntry(entry, stored)
	plan.step, plan.reserved = step, reserved
}

// claimPosition gives a planned transfer its position, and reserves its row, outcome and leaf. It depends on no account's balance.
func (x *blockRun) claimPosition(entry *Entry, plan *entryPlan, keyHash uint64) {
	meter := x.obtainAllowanceMeter(registry.AllowanceKey{Firm: plan.key.Firm})
	if !plan.isCandidate || (meter != nil && meter.isExhausted) || !x.claimKey(keyHash, plan.key) {
		return
	}
	if meter != nil {
		meter.chargeEntry(entry)
	}
	plan.hasPosition = true
	plan.rowIndex, plan.position = x.reserveEntry()
}

// planRange is consecutive entries of one batch.
type planRange struct {
	plans         []entryPlan
	accountHashes []uint64
}

// backgroundEntries take long enough to apply that starting a goroutine for them pays.
const backgroundEntries = 8 * ChunkEntries

// movementQueue applies the movements of claimed transfers in order, on at most one other goroutine at a time.
type movementQueue struct {
	writer     *balanceWriter
	ranges     []planRange
	entryCount int
	running    sync.WaitGroup
}

func (q *movementQueue) enqueueRange(claimed planRange) {
	q.ranges, q.entryCount = append(q.ranges, claimed), q.entryCount+len(claimed.plans)
	if q.entryCount >= backgroundEntries {
		writer, ranges := q.writer, q.ranges
		q.ranges, q.entryCount = nil, 0
		q.running.Wait()
		q.running.Go(func() { writer.applyPlans(ranges) })
	}
}

// drainQueue precedes any other use of the writer that depends on an account's balance.
func (q *movementQueue) drainQueue() {
	q.running.Wait()
	q.writer.applyPlans(q.ranges)
	q.ranges, q.entryCount = q.ranges[:0], 0
}

// fillEntries writes what claimPosition reserved, on all cores.
func (x *blockRun) fillEntries(batches []plannedBatch) {
	_ = parallel.RunChunks(len(batches), x.countBatchesPerTask(), func(start, end int) error {
		for batchIndex := start; batchIndex < end; batchIndex++ {
			for index := range batches[batchIndex].plans {
				if plan := &batches[batchIndex].plans[index]; plan.hasPosition {
					entry, row := &x.proposed[batchIndex].Entries[index], &x.Rows[plan.rowIndex]
					*row = newEntryRow(uint16(batchIndex), entry, plan.key, plan.position)
					plan.fillRow(row)
					kind := KindTransfer
					if plan.step != nil {
						kind = plan.step.fillPendingRow(row, plan.result)
					}
					x.finishEntry(entry, int(plan.rowIndex), kind, plan.result)
				}
			}
		}
		return nil
	})
}
