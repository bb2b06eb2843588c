package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// Table is an array of fixed-size rows in a file. The last ChecksumBytes of a row are a checksum that
// also covers the row's index, so a row at the wrong offset is detected.
type Table struct {
	File     vfs.File
	Name     string // for error messages
	Offset   int64  // of row 0
	RowBytes int
}

func computeRowChecksum(index uint64, row []byte) uint32 {
	// The final term keeps a row of zeros from being valid at any index.
	return crc32.Update(uint32(index), castagnoli, row[:len(row)-ChecksumBytes]) | 1<<31
}

// Write fills in the checksums of rows and writes them from index first on.
func (t *Table) Write(first uint64, rows []byte) error {
	for offset := 0; offset < len(rows); offset += t.RowBytes {
		row := rows[offset : offset+t.RowBytes]
		binary.BigEndian.PutUint32(row[len(row)-ChecksumBytes:], computeRowChecksum(first+uint64(offset/t.RowBytes), row))
	}
	if len(rows) == 0 {
		return nil
	}
	if err := WriteAt(t.File, rows, t.Offset+int64(first)*int64(t.RowBytes)); err != nil {
		return fmt.Errorf("write %s: %w", t.Name, err)
	}
	return nil
}

// Read fills rows from index first on, or returns ErrDamaged.
func (t *Table) Read(first uint64, rows []byte) error {
	if err := readFull(t.File, rows, t.Offset+int64(first)*int64(t.RowBytes)); err != nil {
		return fmt.Errorf("%s: %w", t.Name, err)
	}
	for offset, index := 0, first; offset < len(rows); offset, index = offset+t.RowBytes, index+1 {
		row := rows[offset : offset+t.RowBytes]
		if binary.BigEndian.Uint32(row[len(row)-ChecksumBytes:]) != computeRowChecksum(index, row) {
			return fmt.Errorf("%w: row %d of %s fails its checksum", ErrDamaged, index, t.Name)
		}
	}
	return nil
}

// StartRead is a hint that rowCount rows from index first on are read soon.
func (t *Table) StartRead(first, rowCount uint64) {
	t.File.StartRead(t.Offset+int64(first)*int64(t.RowBytes), int64(rowCount)*int64(t.RowBytes))
}

// DiscardRows releases the disk space of the rows before end. Unless the file is a SplitFile, it must have those rows.
func (t *Table) DiscardRows(end uint64) { t.File.Discard(t.Offset, int64(end)*int64(t.RowBytes)) }
