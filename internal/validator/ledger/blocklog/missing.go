package blocklog

import (
	"errors"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// maxRequestedBlocks bounds the missing blocks that reads have moved to the front of the download.
const maxRequestedBlocks = 8

// HeightRange is the heights from First to Last. The zero value is empty.
type HeightRange struct {
	First, Last uint64
}

// Code implements codec.Message.
func (r *HeightRange) Code(c *codec.Coder) {
	codec.Uint64(c, &r.First)
	codec.Uint64(c, &r.Last)
}

// MissingBlocks tracks the applied blocks that the log lacks. Their rows have address 0.
type MissingBlocks struct {
	readBlockRows func(firstHeight, lastHeight uint64) ([]index.BlockRow, error)

	mutex     sync.Mutex
	heights   HeightRange // includes all of them
	requested []uint64
}

// AddHeight adds a block that is above all earlier ones.
func (m *MissingBlocks) AddHeight(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.heights.Last = height; m.heights.First == 0 {
		m.heights.First = height
	}
}

// RemoveUpTo forgets the blocks up to height.
func (m *MissingBlocks) RemoveUpTo(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.heights.First = max(m.heights.First, height+1); m.heights.First > m.heights.Last {
		m.heights = HeightRange{}
	}
}

// RequestBlock returns err. If that is a *MissingBlockError, TakeHeights next returns its height first.
func (m *MissingBlocks) RequestBlock(err error) error {
	if missing, isMissing := errors.AsType[*MissingBlockError](err); isMissing {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if len(m.requested) < maxRequestedBlocks && !slices.Contains(m.requested, missing.Height) {
			m.requested = append(m.requested, missing.Height)
		}
	}
	return err
}

// GetRange returns a range that includes every missing block.
func (m *MissingBlocks) GetRange() HeightRange {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.heights
}

// TakeHeights returns the heights to restore next: those that reads have needed since the last
// call, and the highest count others. It narrows GetRange, and is for one caller.
func (m *MissingBlocks) TakeHeights(count int) ([]uint64, error) {
	var highest []uint64
	heights := m.GetRange()
	for end := heights.Last; end >= max(heights.First, 1) && len(highest) < count; {
		start := end - min(end-heights.First+1, index.ScanBlockRows)
		rows, err := m.readBlockRows(start+1, end)
		if err != nil {
			return nil, err
		}
		for index := len(rows) - 1; index >= 0 && len(highest) < count; index-- {
			if rows[index].Address == 0 {
				highest = append(highest, start+uint64(index)+1)
			}
		}
		end = start
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	requested := slices.DeleteFunc(m.requested, func(height uint64) bool { return slices.Contains(highest, height) })
	if m.requested = nil; len(highest) == 0 {
		m.heights = HeightRange{}
		return nil, nil
	}
	m.heights.Last = highest[0]
	return append(requested, highest...), nil
}
