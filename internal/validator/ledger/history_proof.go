package ledger

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/accumulator"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const accumulatorName = "accumulator"

// readBlockHashes is an accumulator.HashReader.
func (l *Ledger) readBlockHashes(firstHeight, count uint64) ([]protocol.Hash, error) {
	rows, err := l.index.ReadBlockRows(firstHeight, firstHeight-1+count)
	hashes := make([]protocol.Hash, len(rows))
	for index := range rows {
		hashes[index] = rows[index].Hash
	}
	return hashes, err
}

// runAccumulatorCache keeps the cache current in every protocol version, so that neither a start nor an activation
// has to read every block hash.
func (l *Ledger) runAccumulatorCache() {
	for height := uint64(accumulator.ChunkBlocks); ; {
		head, err := l.WaitForHeight(l.background, height)
		if err != nil {
			return
		}
		if err := l.accumulator.SaveCache(head.Header.Height); err != nil {
			_ = l.fail(fmt.Errorf("save the accumulator of block hashes: %w", err))
			return
		}
		height = (head.Header.Height/accumulator.ChunkBlocks + 1) * accumulator.ChunkBlocks
	}
}

// GetHistoryProof returns the proof of the block at height against the header at checkpointHeight. The error is
// ErrNotFound unless that header is applied, is later, and has a history root.
func (l *Ledger) GetHistoryProof(height, checkpointHeight uint64) (*protocol.HistoryProof, error) {
	head := l.Head()
	if height == 0 || height >= checkpointHeight || checkpointHeight > head.Header.Height {
		return nil, fmt.Errorf("%w: no proof of height %d against height %d, expected 0 < height < checkpoint <= %d", ErrNotFound, height, checkpointHeight, head.Header.Height)
	}
	if version := head.Registry.Schedule.GetVersion(l.genesis.Parameters.GetEpoch(checkpointHeight)); !version.Rules().CommitsHistory {
		return nil, fmt.Errorf("%w: block %d has protocol version %s, which has no history_root", ErrNotFound, checkpointHeight, version)
	}
	path, err := l.accumulator.BuildPath(height, checkpointHeight-1)
	if err != nil {
		return nil, err
	}
	return &protocol.HistoryProof{CheckpointHeight: checkpointHeight, Path: path}, nil
}
