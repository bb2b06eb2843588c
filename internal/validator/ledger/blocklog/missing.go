package blocklog

import (
	"errors"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// maxRequestedBlocks bounds the missing blocks that reads have moved to the front of the download.
	maxRequestedBlocks = 8
	// A failed download is slow, so reads move a block to the front once in a pass, or in requestRetryCalls of TakeHeights.
	requestRetryCalls = 64
)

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

	// Only TakeHeights uses these. takenHeight is the lowest height of the current pass.
	takenHeight, callCount uint64
	takenRequests          []uint64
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

// listHighest returns the highest count missing blocks of heights, in descending order.
func (m *MissingBlocks) listHighest(heights HeightRange, count int) (highest []uint64, _ error) {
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
	return highest, nil
}

// TakeHeights returns the heights to restore next: those that reads have needed since the last call, and count others. It takes the
// others in descending passes, so a block that no peer has holds up no lower one. It narrows GetRange, and is for one caller.
func (m *MissingBlocks) TakeHeights(count int) ([]uint64, error) {
	heights := m.GetRange()
	highest, err := m.listHighest(heights, count)
	if err != nil {
		return nil, err
	}
	next := highest
	if len(highest) > 0 && m.takenHeight > 0 && highest[0] >= m.takenHeight {
		if next, err = m.listHighest(HeightRange{First: heights.First, Last: m.takenHeight - 1}, count); err != nil {
			return nil, err
		}
	}
	if m.callCount++; len(next) == 0 || m.callCount%requestRetryCalls == 0 {
		m.takenRequests = nil
	}
	if len(next) == 0 {
		next = highest
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	requested := slices.DeleteFunc(m.requested, func(height uint64) bool {
		return slices.Contains(next, height) || slices.Contains(m.takenRequests, height)
	})
	if m.requested = nil; len(highest) == 0 {
		m.heights = HeightRange{}
		return nil, nil
	}
	m.heights.Last, m.takenHeight, m.takenRequests = highest[0], next[len(next)-1], append(m.takenRequests, requested...)
	return append(requested, next...), nil
}
