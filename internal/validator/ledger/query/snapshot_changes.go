package query

import (
	"fmt"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ListSnapshotChanges returns the changes from the snapshot of genesis to that of epoch, in which a block is applied.
// It reads one block row for each. Its errors are those of GetBlock.
func (q *Reader) ListSnapshotChanges(epoch uint64) ([]*protocol.SnapshotChange, error) {
	var changes []*protocol.SnapshotChange
	for epoch >= protocol.ChangeDelayEpochs {
		row, err := q.config.Index.ReadBlockRow(q.config.Genesis.Parameters.GetLastHeight(epoch - protocol.ChangeDelayEpochs))
		if err != nil {
			return nil, err
		}
		if row.NextSnapshotEpoch == 0 {
			break
		}
		epoch = row.NextSnapshotEpoch - 1
		change, err := q.loadSnapshotChange(epoch)
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	slices.Reverse(changes)
	return changes, nil
}

// loadSnapshotChange returns the change at the end of epoch. Every later receipt has it, and its block may be archived,
// so it stays in memory.
func (q *Reader) loadSnapshotChange(epoch uint64) (*protocol.SnapshotChange, error) {
	if cached, exists := q.snapshotChanges.Load(epoch); exists {
		return cached.(*protocol.SnapshotChange), nil
	}
	block, err := q.GetBlock(q.config.Genesis.Parameters.GetLastHeight(epoch))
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
	return q.GetBlock(parameters.GetLastHeight(changeEpoch - 1))
}
