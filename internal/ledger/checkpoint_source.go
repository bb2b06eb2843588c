package ledger

import (
	"errors"
	"fmt"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/changelog"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetHeadBlock is GetBlock for the head.
func (l *Ledger) GetHeadBlock() (*protocol.CertifiedBlock, error) {
	return l.GetBlock(l.Head().Header.Height)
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

// ListChunks describes the last of the change log's chunks from first to before end that end at or below height.
func (l *Ledger) ListChunks(height, first, end uint64) (*changelog.Listing, error) {
	end, err := l.changes.log.CountChunks(height, min(end, l.GetChangePrefix().ChunkCount))
	if err != nil {
		return nil, err
	}
	if end <= first {
		return nil, fmt.Errorf("chunk %d at or below height %d: %w", first, height, ErrNotFound)
	}
	return l.changes.log.ListChunks(first, end)
}

// ReadChunk returns a chunk of the change log, ErrNotFound or store.ErrDamaged.
func (l *Ledger) ReadChunk(index uint64) ([]byte, error) {
	if index >= l.GetChangePrefix().ChunkCount {
		return nil, fmt.Errorf("chunk %d: %w", index, ErrNotFound)
	}
	data, err := l.changes.log.ReadChunk(index)
	if errors.Is(err, store.ErrDamaged) {
		l.damage.addChunk(index)
	}
	return data, err
}
