package query

import (
	"fmt"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ListHandoffHeights returns the blocks above startHeight and up to lastHeight after which the snapshot changes, in ascending order.
// It reads one block row for each.
func (q *Reader) ListHandoffHeights(startHeight, lastHeight uint64) (heights []uint64, _ error) {
	parameters := &q.config.Genesis.Parameters
	for epoch := parameters.GetEpoch(lastHeight + 1); epoch >= protocol.ChangeDelayEpochs; {
		row, err := q.config.Index.ReadBlockRow(parameters.GetLastHeight(epoch - protocol.ChangeDelayEpochs))
		if err != nil {
			return nil, err
		}
		if epoch = row.NextSnapshotEpoch - 1; row.NextSnapshotEpoch == 0 || parameters.GetLastHeight(epoch) <= startHeight {
			break
		}
		heights = append(heights, parameters.GetLastHeight(epoch))
	}
	slices.Reverse(heights)
	return heights, nil
}

// readHandoff is GetBlock for a result of ListHandoffHeights.
func (q *Reader) readHandoff(height uint64) (*protocol.CertifiedBlock, error) {
	if block := q.config.FindHandoffCopy(height); block != nil {
		return block, nil
	}
	return q.GetBlock(height)
}

// ListSnapshotChanges returns the changes from the snapshot of genesis to that of epoch, in which a block is applied.
// Its errors are those of GetBlock.
func (q *Reader) ListSnapshotChanges(epoch uint64) (changes []*protocol.SnapshotChange, _ error) {
	parameters := &q.config.Genesis.Parameters
	heights, err := q.ListHandoffHeights(0, parameters.GetFirstHeight(epoch)-1)
	if err != nil {
		return nil, err
	}
	for _, height := range heights {
		change, err := q.loadSnapshotChange(parameters.GetEpoch(height))
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// loadSnapshotChange returns the change at the end of epoch. Every later receipt has it, and its block may be archived,
// so it stays in memory.
func (q *Reader) loadSnapshotChange(epoch uint64) (*protocol.SnapshotChange, error) {
	if cached, exists := q.snapshotChanges.Load(epoch); exists {
		return cached.(*protocol.SnapshotChange), nil
	}
	block, err := q.readHandoff(q.config.Genesis.Parameters.GetLastHeight(epoch))
	if err != nil {
		return nil, err
	}
	var snapshots [2]*protocol.Snapshot
	for offset := range snapshots {
		if snapshots[offset], err = q.GetSnapshot(epoch + uint64(offset)); err != nil {
			return nil, err
		}
	}
	change := new(protocol.NewSnapshotChange(&protocol.CertifiedHeader{Header: block.Header, Certificate: block.Certificate}, snapshots[0], snapshots[1]))
	q.snapshotChanges.Store(epoch, change)
	return change, nil
}

// FindHandoff returns the first block that ends epoch or a later one, and whose next snapshot differs from its own.
// Its errors are those of GetBlock.
func (q *Reader) FindHandoff(epoch uint64) (*protocol.CertifiedBlock, error) {
	parameters := &q.config.Genesis.Parameters
	var changeEpoch uint64
	var readErr error
	sort.Search(int(parameters.GetEpoch(q.config.GetHead().Header.Height+1)), func(completeEpoch int) bool {
		row, err := q.config.Index.ReadBlockRow(parameters.GetLastHeight(uint64(completeEpoch)))
		if err != nil {
			readErr = err
			return true
		}
		if row.NextSnapshotEpoch > epoch {
			changeEpoch = row.NextSnapshotEpoch
		}
		return row.NextSnapshotEpoch > epoch
	})
	if readErr != nil {
		return nil, readErr
	}
	if changeEpoch == 0 {
		return nil, fmt.Errorf("a snapshot change after epoch %d: %w", epoch, ErrNotFound)
	}
	return q.readHandoff(parameters.GetLastHeight(changeEpoch - 1))
}
