package ledger

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// A block that an import finds missing has no batch addresses yet. Its entry rows keep an address with this bit,
	// the batch's index in the segment number, and the distance from the batch's record in the offset.
	relativeAddressBit store.Address = 1 << 63
	addressOffsetBits                = 32
	// maxRequestedBlocks bounds the missing blocks that reads have moved to the front of the download.
	maxRequestedBlocks = 8
	// scannedBlockRows are read at once.
	scannedBlockRows = 2048
)

func getRelativeAddress(batchIndex int) store.Address {
	return relativeAddressBit | store.Address(batchIndex)<<addressOffsetBits
}

func listRelativeAddresses(batchCount uint16) []store.Address {
	addresses := make([]store.Address, batchCount)
	for index := range addresses {
		addresses[index] = getRelativeAddress(index)
	}
	return addresses
}

func isRelative(r execution.ContentRange) bool { return r.Address&relativeAddressBit != 0 }

func splitRelative(r execution.ContentRange) (batchIndex uint64, distance store.Address) {
	return uint64(r.Address &^ relativeAddressBit >> addressOffsetBits), store.Address(uint32(r.Address))
}

// resolveAddress returns the log address of content in this block.
func (r *blockRecord) resolveAddress(content execution.ContentRange) store.Address {
	if !isRelative(content) {
		return content.Address
	}
	batchIndex, distance := splitRelative(content)
	return r.batchAddresses[batchIndex] + distance
}

// locateContent returns the log address of the content of row, or a *MissingBlockError.
func (l *Ledger) locateContent(row *execution.EntryRow) (store.Address, error) {
	if !isRelative(row.Content) {
		return row.Content.Address, nil
	}
	block, err := l.index.ReadBlockRow(row.Height)
	if err != nil {
		return 0, err
	}
	if block.Address == 0 {
		return 0, l.missing.requestBlock(&MissingBlockError{Height: row.Height})
	}
	batchIndex, distance := splitRelative(row.Content)
	addresses, err := l.index.ReadBatchAddresses(block.FirstBatchRow+batchIndex, block.FirstBatchRow+batchIndex+1)
	if err != nil {
		return 0, err
	}
	return addresses[0] + distance, nil
}

// HeightRange is the heights from First to Last. The zero value is empty.
type HeightRange struct {
	First, Last uint64
}

// Code implements codec.Message.
func (r *HeightRange) Code(c *codec.Coder) {
	codec.Uint64(c, &r.First)
	codec.Uint64(c, &r.Last)
}

// missingBlocks tracks the applied blocks that the log lacks. Their rows have address 0.
type missingBlocks struct {
	// restoreMutex is held for reading while the log has records that no block row names yet.
	restoreMutex sync.RWMutex

	mutex     sync.Mutex
	heights   HeightRange // includes all of them
	requested []uint64
}

func (m *missingBlocks) addHeight(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.heights.Last = height; m.heights.First == 0 {
		m.heights.First = height
	}
}

func (m *missingBlocks) removeUpTo(height uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.heights.First = max(m.heights.First, height+1); m.heights.First > m.heights.Last {
		m.heights = HeightRange{}
	}
}

// requestBlock returns err. If that is a *MissingBlockError, ListMissingBlocks next returns its height first.
func (m *missingBlocks) requestBlock(err error) error {
	if missing, isMissing := errors.AsType[*MissingBlockError](err); isMissing {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if len(m.requested) < maxRequestedBlocks && !slices.Contains(m.requested, missing.Height) {
			m.requested = append(m.requested, missing.Height)
		}
	}
	return err
}

// GetMissingRange returns a range that includes every applied block that the log lacks. Only Open widens it.
func (l *Ledger) GetMissingRange() HeightRange {
	l.missing.mutex.Lock()
	defer l.missing.mutex.Unlock()
	return l.missing.heights
}

// TakeMissingBlocks returns the heights that RestoreBlock should get next: those that reads have needed since the last
// call, and the highest count others. It narrows GetMissingRange, and is for one caller.
func (l *Ledger) TakeMissingBlocks(count int) ([]uint64, error) {
	var highest []uint64
	heights := l.GetMissingRange()
	for end := heights.Last; end >= max(heights.First, 1) && len(highest) < count; {
		start := end - min(end-heights.First+1, scannedBlockRows)
		rows, err := l.index.ReadBlockRows(start+1, end)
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
	l.missing.mutex.Lock()
	defer l.missing.mutex.Unlock()
	requested := slices.DeleteFunc(l.missing.requested, func(height uint64) bool { return slices.Contains(highest, height) })
	if l.missing.requested = nil; len(highest) == 0 {
		l.missing.heights = HeightRange{}
		return nil, nil
	}
	l.missing.heights.Last = highest[0]
	return append(requested, highest...), nil
}

// RestoreBlock stores a missing block with its batches, in manifest order. It returns ErrInvalidBlock unless they are the
// applied ones. The caller verifies the certificate, and restores one height at most once at a time.
func (l *Ledger) RestoreBlock(block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
	height := block.Header.Height
	if err := l.checkRepairable(height); err != nil {
		return err
	}
	row, err := l.index.ReadBlockRow(height)
	if err != nil || row.Address != 0 {
		return err
	}
	if err := l.checkReplacement(block, row); err != nil {
		return err
	}
	if !slices.EqualFunc(block.Manifest, batches, func(hash protocol.Hash, batch *protocol.Batch) bool { return hash == batch.Hash }) {
		return fmt.Errorf("%w: the batches are not those of block %d", ErrInvalidBlock, height)
	}
	if err := l.writeRestoredBlock(block, batches, row); err != nil {
		return l.fail(fmt.Errorf("restore block %d: %w", height, err))
	}
	return nil
}

// writeRestoredBlock writes the block's row last, because that makes readers follow the other writes.
func (l *Ledger) writeRestoredBlock(block *protocol.CertifiedBlock, batches []*protocol.Batch, row *index.BlockRow) (err error) {
	l.missing.restoreMutex.RLock()
	defer l.missing.restoreMutex.RUnlock()
	record := &blockRecord{CertifiedBlock: *block, batchAddresses: make([]store.Address, len(batches))}
	for index, batch := range batches {
		if record.batchAddresses[index], err = l.log.Append(getBatchLabel(batch.Hash), batch.Encoded); err != nil {
			return err
		}
	}
	// An import that is repeated after a power loss takes the block's record without reading its batches.
	if err := l.log.Sync(); err != nil {
		return err
	}
	if row.Address, err = l.appendBlockRecord(record); err != nil {
		return err
	}
	if err := l.markSegmentUsed(row.Address); err != nil {
		return err
	}
	if err := l.index.ReplaceBatchAddresses(row.FirstBatchRow, record.batchAddresses); err != nil {
		return err
	}
	return errors.Join(l.index.WriteBlockRow(block.Header.Height, row), l.index.SyncBlockRows())
}

// markSegmentUsed keeps a later process from reusing address, even if its segment is lost.
func (l *Ledger) markSegmentUsed(address store.Address) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if address>>addressOffsetBits <= l.mark.address>>addressOffsetBits {
		return nil
	}
	return l.writeCommitMark(address)
}
