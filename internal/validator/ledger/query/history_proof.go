package query

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetHistoryProof returns the proof of the block at height against the header at trustedHeight. The error is
// ErrNotFound unless that header is applied, is later, and has a history root.
func (q *Reader) GetHistoryProof(height, trustedHeight uint64) (*protocol.HistoryProof, error) {
	head := q.config.GetHead()
	if height == 0 || height >= trustedHeight || trustedHeight > head.Header.Height {
		return nil, fmt.Errorf("%w: no proof of height %d against height %d, expected 0 < height < checkpoint <= %d", ErrNotFound, height, trustedHeight, head.Header.Height)
	}
	if version := head.Registry.Schedule.GetVersion(q.config.Genesis.Parameters.GetEpoch(trustedHeight)); !version.Rules().CommitsHistory {
		return nil, fmt.Errorf("%w: block %d has protocol version %s, which has no history_root", ErrNotFound, trustedHeight, version)
	}
	path, err := q.config.Accumulator.BuildPath(height, trustedHeight-1)
	if err != nil {
		return nil, err
	}
	return &protocol.HistoryProof{CheckpointHeight: trustedHeight, Path: path}, nil
}
