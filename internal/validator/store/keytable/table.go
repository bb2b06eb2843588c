// Package keytable stores the firm and ID of every row of the ledger, in row order. Its content is the same on
// every validator, and it is the only local copy of an archived transfer's ID.
package keytable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	fileName = "keys"
	// A page is one sector, so a torn write never splits it. It has the IDs, a 12-bit code for each firm, and a checksum.
	pageBytes    = 512
	keysPerPage  = 29
	idBytes      = len(protocol.TransferID{})
	firmsOffset  = keysPerPage * idBytes
	firmCodeBits = 12
	firmCodeMask = 1<<firmCodeBits - 1
	// A code is the firm plus firmCodeOffset, modulo 2^16. That leaves code 0 for a slot that was never written.
	firmCodeOffset = 3
	maxCallPages   = 512
)

// NoKey is the key of a row that no ID finds.
var NoKey = protocol.TransferKey{Firm: math.MaxUint16 - 1}

// Table is safe for concurrent use.
type Table struct {
	// mutex keeps a reader from seeing half of a page's write.
	mutex sync.RWMutex
	pages store.Table
}

// Open creates the table's file if directory lacks it.
func Open(fileSystem vfs.FS, directory string) (*Table, error) {
	path := filepath.Join(directory, fileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = fileSystem.Create(path)
	}
	if err != nil {
		return nil, err
	}
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Table{pages: store.Table{File: store.SplitFile(fileSystem, path, file, store.MaxFileBytes), Name: path, RowBytes: pageBytes}}, nil
}

// locateFirmCode returns the two bytes that hold the firm code of slot, and its shift in them.
func locateFirmCode(page []byte, slot int) (field []byte, shift int) {
	return page[firmsOffset+slot*firmCodeBits/8:], slot * firmCodeBits % 8
}

func putKey(page []byte, slot int, key protocol.TransferKey) {
	copy(page[slot*idBytes:], key.ID[:])
	field, shift := locateFirmCode(page, slot)
	binary.LittleEndian.PutUint16(field, binary.LittleEndian.Uint16(field)&^(firmCodeMask<<shift)|uint16(key.Firm+firmCodeOffset)<<shift)
}

func getKey(page []byte, slot int) (key protocol.TransferKey, isWritten bool) {
	field, shift := locateFirmCode(page, slot)
	code := binary.LittleEndian.Uint16(field) >> shift & firmCodeMask
	return protocol.TransferKey{Firm: protocol.FirmID(code) - firmCodeOffset, ID: protocol.TransferID(page[slot*idBytes:])}, code != 0
}

// countCallRows returns how many of rowCount rows from firstRow on one system call covers, and their page count.
func countCallRows(firstRow uint64, rowCount int) (callRowCount, pageCount int) {
	firstSlot := int(firstRow % keysPerPage)
	callRowCount = min(rowCount, maxCallPages*keysPerPage-firstSlot)
	return callRowCount, (firstSlot + callRowCount + keysPerPage - 1) / keysPerPage
}

// Write stores keys from firstRow on. Ranges may be written in any order, and more than once. They are durable after Sync.
func (t *Table) Write(firstRow uint64, keys []protocol.TransferKey) error {
	for len(keys) > 0 {
		rowCount, pageCount := countCallRows(firstRow, len(keys))
		if err := t.writePages(firstRow, keys[:rowCount], make([]byte, pageCount*pageBytes)); err != nil {
			return err
		}
		firstRow, keys = firstRow+uint64(rowCount), keys[rowCount:]
	}
	return nil
}

func (t *Table) writePages(firstRow uint64, keys []protocol.TransferKey, pages []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	firstPage := firstRow / keysPerPage
	for _, index := range []int{0, len(pages)/pageBytes - 1} {
		// The other slots of a damaged page become unwritten, so reads still report them as damaged.
		page := pages[index*pageBytes:][:pageBytes]
		if err := t.pages.Read(firstPage+uint64(index), page); errors.Is(err, store.ErrDamaged) {
			clear(page)
		} else if err != nil {
			return err
		}
	}
	for index, key := range keys {
		if key.Firm+firmCodeOffset-1 >= firmCodeMask {
			return fmt.Errorf("row %d has firm %d, which %s cannot store", firstRow+uint64(index), key.Firm, t.pages.Name)
		}
		slot := int(firstRow%keysPerPage) + index
		putKey(pages[slot/keysPerPage*pageBytes:], slot%keysPerPage, key)
	}
	return t.pages.Write(firstPage, pages)
}

// Read returns the keys of the rows from firstRow to before endRow. A row that was never written gives store.ErrDamaged.
func (t *Table) Read(firstRow, endRow uint64) ([]protocol.TransferKey, error) {
	keys := make([]protocol.TransferKey, 0, endRow-firstRow)
	_, maxPageCount := countCallRows(firstRow, cap(keys))
	buffer := make([]byte, maxPageCount*pageBytes)
	for firstRow < endRow {
		rowCount, pageCount := countCallRows(firstRow, int(endRow-firstRow))
		pages := buffer[:pageCount*pageBytes]
		if err := t.readPages(firstRow/keysPerPage, pages); err != nil {
			return nil, err
		}
		for index := range rowCount {
			slot := int(firstRow%keysPerPage) + index
			key, isWritten := getKey(pages[slot/keysPerPage*pageBytes:], slot%keysPerPage)
			if !isWritten {
				return nil, fmt.Errorf("%w: %s lacks row %d", store.ErrDamaged, t.pages.Name, firstRow+uint64(index))
			}
			keys = append(keys, key)
		}
		firstRow += uint64(rowCount)
	}
	return keys, nil
}

// readPages locks only to repeat a read that may have overlapped a write, so a slow disk read never delays a commit.
func (t *Table) readPages(firstPage uint64, pages []byte) error {
	if t.pages.Read(firstPage, pages) == nil {
		return nil
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.pages.Read(firstPage, pages)
}

// Sync makes every completed Write durable.
func (t *Table) Sync() error { return t.pages.File.Sync() }

// Close closes the file without syncing it.
func (t *Table) Close() error { return t.pages.File.Close() }
