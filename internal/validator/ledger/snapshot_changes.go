package ledger

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ListSnapshotChanges returns the changes from the snapshot of genesis to that of epoch, in which a block is applied.
// It reads one block row for each. Its errors are those of GetBlock.
func (l *Ledger) ListSnapshotChanges(epoch uint64) ([]*protocol.SnapshotChange, error) {
	var changes []*protocol.SnapshotChange
	for epoch >= protocol.ChangeDelayEpochs {
		row, err := l.index.ReadBlockRow(l.genesis.Parameters.GetLastHeight(epoch - protocol.ChangeDelayEpochs))
		if err != nil {
			return nil, err
		}
		if row.NextSnapshotEpoch == 0 {
			break
		}
		epoch = row.NextSnapshotEpoch - 1
		change, err := l.loadSnapshotChange(epoch)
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
func (l *Ledger) loadSnapshotChange(epoch uint64) (*protocol.SnapshotChange, error) {
	if cached, exists := l.snapshotChanges.Load(epoch); exists {
		return cached.(*protocol.SnapshotChange), nil
	}
	block, err := l.GetBlock(l.genesis.Parameters.GetLastHeight(epoch))
	if err != nil {
		return nil, err
	}
	var snapshots [2]*protocol.Snapshot
	for offset := range snapshots {
		if snapshots[offset], err = l.GetSnapshot(epoch + uint64(offset)); err != nil {
			return nil, err
		}
	}
	change := new(protocol.NewSnapshotChange(&protocol.CertifiedHeader{Header: block.Header, Certificate: block.Certificate}, snapshots[0], snapshots[1]))
	l.snapshotChanges.Store(epoch, change)
	return change, nil
}
