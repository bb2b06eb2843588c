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
