package statetable

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A run file is an immutable B+ tree. Each page follows its children, so the leaves are in key order, and the root is last.
const (
	pageBytes = 4096
	// maxPageRowBytes excludes the level, the chained checksum, the row count and the page's own checksum.
	maxPageRowBytes = pageBytes - 1 - 4 - 2 - store.ChecksumBytes
	// cachedPageCount pages take at most 18 MiB. They hold 100,000 queued payments.
	cachedPageCount = 4096
)

// page is a node of a run's tree. Above level 0, a row has a child's first key and its page number.
type page struct {
	level uint8
	// chainedChecksum covers the earlier pages, so that the end of a file identifies all of it.
	chainedChecksum uint32
	rows            []Row
}

func (p *page) Code(c *codec.Coder) { codePage(c, &p.level, &p.chainedChecksum, &p.rows, (*Row).Code) }

func codePage[T any](c *codec.Coder, level *uint8, chainedChecksum *uint32, rows *[]T, codeRow func(*T, *codec.Coder)) {
	codec.Uint8(c, level)
	codec.Uint32(c, chainedChecksum)
	codec.List(c, "rows", rows, math.MaxUint16, codeRow)
}

// storedPage is a page that has been read. Its rows stay encoded, so the garbage collector does not scan a cache of them.
type storedPage struct {
	level      uint8
	data       []byte
	rowOffsets []uint16
}

func (p *storedPage) getRow(offset uint16) Row { return decodeValidRow(p.data[offset:]) }

func (p *storedPage) compareKey(offset uint16, key Key) int {
	return decodeValidKey(p.data[offset:]).Compare(key)
}

// RunInfo describes a run file. The owner of the table stores it.
type RunInfo struct{ ID, PageCount uint64 }

// Code implements codec.Message.
func (i *RunInfo) Code(c *codec.Coder) {
	codec.Uint64(c, &i.ID)
	codec.Uint64(c, &i.PageCount)
}

// run is an open run file.
type run struct {
	RunInfo
	pages store.Table
}

func (r *run) readPage(number uint64) (*storedPage, error) {
	data := make([]byte, pageBytes)
	if err := r.pages.Read(number, data); err != nil {
		return nil, err
	}
	decoded, decoder := &storedPage{data: data}, codec.NewDecoder(data)
	var row Row
	codePage(decoder, &decoded.level, new(uint32), &decoded.rowOffsets, func(offset *uint16, c *codec.Coder) {
		*offset = uint16(pageBytes - c.Remaining())
		row.Code(c)
	})
	if decoder.Err() != nil || len(decoded.rowOffsets) == 0 {
		return nil, fmt.Errorf("%w: page %d of %s has no valid rows", store.ErrDamaged, number, r.pages.Name)
	}
	return decoded, nil
}

// pageReader is run.readPage, or pageCache.readPage.
type pageReader func(source *run, number uint64) (*storedPage, error)

// pageCache is direct-mapped. It keeps the upper levels of the runs, and the leaves that every block reads, in memory.
type pageCache [cachedPageCount]atomic.Pointer[cachedPage]

type cachedPage struct {
	runID, number uint64
	page          *storedPage
}

func (c *pageCache) readPage(source *run, number uint64) (*storedPage, error) {
	const runStride = 389 // a prime, so that the first pages of recent runs have different slots
	slot := &c[(source.ID*runStride+number)%cachedPageCount]
	if cached := slot.Load(); cached != nil && cached.runID == source.ID && cached.number == number {
		return cached.page, nil
	}
	decoded, err := source.readPage(number)
	if err == nil {
		slot.Store(&cachedPage{runID: source.ID, number: number, page: decoded})
	}
	return decoded, err
}

// findLeaf returns the number of the only leaf that can have key, that leaf, and the offsets of its rows from key on.
func (r *run) findLeaf(readPage pageReader, key Key) (number uint64, _ *storedPage, offsets []uint16, _ error) {
	for number = r.PageCount - 1; ; {
		node, err := readPage(r, number)
		if err != nil {
			return 0, nil, nil, err
		}
		index, exists := slices.BinarySearchFunc(node.rowOffsets, key, node.compareKey)
		if node.level == 0 {
			return number, node, node.rowOffsets[index:], nil
		}
		if !exists {
			index = max(index-1, 0)
		}
		child, length := binary.Uvarint(node.getRow(node.rowOffsets[index]).Value)
		if length <= 0 || child >= number {
			return 0, nil, nil, fmt.Errorf("%w: page %d of %s has an invalid child", store.ErrDamaged, number, r.pages.Name)
		}
		number = child
	}
}

// iterateRange returns the rows in keys, with tombstones.
func (r *run) iterateRange(readPage pageReader, keys Range) Iterator {
	number, node, offsets, err := r.findLeaf(readPage, keys.Start)
	return func() (Row, bool, error) {
		for len(offsets) == 0 && err == nil && number+1 < r.PageCount {
			number++
			if node, err = readPage(r, number); err == nil && node.level == 0 {
				offsets = node.rowOffsets
			}
		}
		if len(offsets) == 0 || node.compareKey(offsets[0], keys.End) >= 0 {
			return Row{}, false, err
		}
		row := node.getRow(offsets[0])
		offsets = offsets[1:]
		return row, true, nil
	}
}
