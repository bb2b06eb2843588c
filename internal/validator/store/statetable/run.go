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
	// cachedPageCount decoded pages take at most 56 MiB. They hold 100,000 queued payments.
	cachedPageCount = 4096
)

// page is a node of a run's tree. Above level 0, a row has a child's first key and its page number.
type page struct {
	level uint8
	// chainedChecksum covers the earlier pages, so that the end of a file identifies all of it.
	chainedChecksum uint32
	rows            []Row
}

func (p *page) Code(c *codec.Coder) {
	codec.Uint8(c, &p.level)
	codec.Uint32(c, &p.chainedChecksum)
	codec.List(c, "rows", &p.rows, math.MaxUint16, (*Row).Code)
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

func (r *run) readPage(number uint64) (*page, error) {
	data := make([]byte, pageBytes)
	if err := r.pages.Read(number, data); err != nil {
		return nil, err
	}
	decoded, decoder := new(page), codec.NewDecoder(data)
	if decoded.Code(decoder); decoder.Err() != nil || len(decoded.rows) == 0 {
		return nil, fmt.Errorf("%w: page %d of %s has no valid rows", store.ErrDamaged, number, r.pages.Name)
	}
	return decoded, nil
}

// pageReader is run.readPage, or pageCache.readPage.
type pageReader func(source *run, number uint64) (*page, error)

// pageCache is direct-mapped. It keeps the upper levels of the runs, and the leaves that every block reads, in memory.
type pageCache [cachedPageCount]atomic.Pointer[cachedPage]

type cachedPage struct {
	runID, number uint64
	*page
}

func (c *pageCache) readPage(source *run, number uint64) (*page, error) {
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

// findLeaf returns the number of the only leaf that can have key, and its rows from key on.
func (r *run) findLeaf(readPage pageReader, key Key) (number uint64, rows []Row, _ error) {
	for number = r.PageCount - 1; ; {
		node, err := readPage(r, number)
		if err != nil {
			return 0, nil, err
		}
		index, exists := slices.BinarySearchFunc(node.rows, key, compareRowKey)
		if node.level == 0 {
			return number, node.rows[index:], nil
		}
		if !exists {
			index = max(index-1, 0)
		}
		child, length := binary.Uvarint(node.rows[index].Value)
		if length <= 0 || child >= number {
			return 0, nil, fmt.Errorf("%w: page %d of %s has an invalid child", store.ErrDamaged, number, r.pages.Name)
		}
		number = child
	}
}

// iterateRange returns the rows in keys, with tombstones.
func (r *run) iterateRange(readPage pageReader, keys Range) Iterator {
	number, rows, err := r.findLeaf(readPage, keys.Start)
	return func() (Row, bool, error) {
		for len(rows) == 0 && err == nil && number+1 < r.PageCount {
			var node *page
			number++
			node, err = readPage(r, number)
			if err == nil && node.level == 0 {
				rows = node.rows
			}
		}
		if len(rows) == 0 || rows[0].Key.Compare(keys.End) >= 0 {
			return Row{}, false, err
		}
		row := rows[0]
		rows = rows[1:]
		return row, true, nil
	}
}
