package ledger

import (
	"fmt"
	"sort"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetHeadBlock is GetBlock for the head.
func (l *Ledger) GetHeadBlock() (*protocol.CertifiedBlock, error) {
	return l.GetBlock(l.Head().Header.Height)
}

// GetMissingHeight returns the highest block that a checkpoint covers and that is still to be found or fetched, or 0.
func (l *Ledger) GetMissingHeight() uint64 {
	return max(l.GetMissingRange().Last, l.floor.Load().unchecked.Last)
}

// GetLoggedBlock is GetBlock without the history segments, so it never waits for an archive.
func (l *Ledger) GetLoggedBlock(height uint64) (*protocol.CertifiedBlock, error) {
	record, err := l.readBlockRecord(height)
	if err != nil {
		return nil, err
	}
	return &record.CertifiedBlock, nil
}

// FindHandoff returns the first block that ends epoch or a later one, and whose next snapshot differs from its own.
// Its errors are those of GetBlock.
func (l *Ledger) FindHandoff(epoch uint64) (*protocol.CertifiedBlock, error) {
	parameters := &l.genesis.Parameters
	var changeEpoch uint64
	var readErr error
	sort.Search(int(parameters.GetEpoch(l.Head().Header.Height+1)), func(completeEpoch int) bool {
		row, err := l.index.ReadBlockRow(parameters.GetLastHeight(uint64(completeEpoch)))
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
	return l.GetBlock(parameters.GetLastHeight(changeEpoch - 1))
}
