package execution

import (
	"container/heap"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A successor is a transaction with a predecessor. Successors execute after all other transactions of their block: each time the first
// one whose predecessor has a position. Those that take no position do not affect that order, so the pruned block has the same.
// See journal/decisions/predecessors.md.

// batchPart is consecutive entries of a batch: those of one successor, or of transactions without a predecessor.
type batchPart struct {
	start, end  int
	predecessor *protocol.Predecessor
}

// splitBatch returns the parts of batch in order.
func splitBatch(batch *protocol.Batch) (parts []batchPart) {
	end := 0
	for index := range batch.Transactions {
		transaction := &batch.Transactions[index]
		if index == 0 || transaction.Predecessor != nil || parts[len(parts)-1].predecessor != nil {
			parts = append(parts, batchPart{start: end, predecessor: transaction.Predecessor})
		}
		end += transaction.EntryCount()
		parts[len(parts)-1].end = end
	}
	return parts
}

// rowRange is the rows of a block from start to before end.
type rowRange struct{ start, end int }

// successor is a part that awaits its turn.
type successor struct {
	batchIndex, partIndex int
	predecessor           protocol.TransferKey
	// hasEarlierPredecessor reports that predecessor has a position in an earlier block.
	hasEarlierPredecessor bool
}

// successorsPerTask bounds the file reads of one goroutine.
const successorsPerTask = 64

// executeParts executes the proposed batches, and sets x.partRows.
func (x *blockRun) executeParts(batches []plannedBatch) error {
	var successors []successor
	x.partRows = make([][]rowRange, len(batches))
	for batchIndex, batch := range x.proposed {
		x.Keys.WarmSlots(batch.KeyHashes)
		x.partRows[batchIndex] = make([]rowRange, len(batch.parts))
		for partIndex, part := range batch.parts {
			if part.predecessor == nil {
				x.executePart(batches, batchIndex, partIndex)
			} else {
				key := protocol.TransferKey{Firm: batch.Entries[part.start].Transaction.Firm, ID: part.predecessor.ID}
				successors = append(successors, successor{batchIndex: batchIndex, partIndex: partIndex, predecessor: key})
			}
		}
	}
	if len(successors) == 0 {
		return nil
	}
	if err := x.readPredecessors(batches, successors); err != nil {
		return err
	}
	x.executeSuccessors(batches, successors)
	return nil
}

// readPredecessors sets hasEarlierPredecessor, except for a successor that cannot take a position, and so would read a file free of charge.
// No operation is a successor, so the registry is final.
func (x *blockRun) readPredecessors(batches []plannedBatch, successors []successor) error {
	return parallel.RunChunks(len(successors), successorsPerTask, func(start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			next := &successors[index]
			batch, states := x.proposed[next.batchIndex], batches[next.batchIndex].states
			part, hasNewEntry := batch.parts[next.partIndex], false
			for entryIndex := part.start; entryIndex < part.end && !hasNewEntry; entryIndex++ {
				hasNewEntry = !states[entryIndex].IsDuplicate && batch.Entries[entryIndex].isEligible(x.Registry, x.Timestamp)
			}
			hash := x.HashTransferKey(next.predecessor)
			if next.hasEarlierPredecessor = x.ancestors.hasKey(hash, next.predecessor); hasNewEntry && !next.hasEarlierPredecessor {
				next.hasEarlierPredecessor, err = x.state.HasKey(hash, next.predecessor)
			}
		}
		return err
	})
}

func (x *blockRun) executeSuccessors(batches []plannedBatch, successors []successor) {
	// Both have indexes in successors. Ascending ones are a heap.
	var ready indexHeap
	waiting := make(map[protocol.TransferKey][]int)
	for index, next := range successors {
		if _, exists := x.Keys.FindValue(x.HashTransferKey(next.predecessor), next.predecessor); exists || next.hasEarlierPredecessor {
			ready.IntSlice = append(ready.IntSlice, index)
		} else {
			waiting[next.predecessor] = append(waiting[next.predecessor], index)
		}
	}
	for ready.Len() > 0 {
		next := successors[heap.Pop(&ready).(int)]
		x.executePart(batches, next.batchIndex, next.partIndex)
		batch := x.proposed[next.batchIndex]
		part := batch.parts[next.partIndex]
		for entryIndex := part.start; entryIndex < part.end; entryIndex++ {
			key := batch.Entries[entryIndex].GetKey()
			if _, exists := x.Keys.FindValue(batch.KeyHashes[entryIndex], key); exists {
				for _, index := range waiting[key] {
					heap.Push(&ready, index)
				}
				delete(waiting, key)
			}
		}
	}
}

// indexHeap implements heap.Interface.
type indexHeap struct{ sort.IntSlice }

func (h *indexHeap) Push(index any) { h.IntSlice = append(h.IntSlice, index.(int)) }

func (h *indexHeap) Pop() any {
	last := h.IntSlice[h.Len()-1]
	h.IntSlice = slices.Delete(h.IntSlice, h.Len()-1, h.Len())
	return last
}
