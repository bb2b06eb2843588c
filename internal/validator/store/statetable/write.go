package statetable

import (
	"context"
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	pagesPerWrite = 16
	// A large merge syncs as it goes, so that its dirty pages do not delay the fsyncs of votes.
	pagesPerSync = 4096
)

// runWriter builds a run's tree from its leaves up. It holds one page of each level.
type runWriter struct {
	ctx             context.Context
	target          *run
	levels          []pageBuilder
	chainedChecksum uint32
	// buffer has the last pages, which are not written yet.
	buffer []byte
	err    error
}

type pageBuilder struct {
	rows      []Row
	byteCount int
}

// writeRun fills the empty run target with first and then the rows of readRow, and syncs it.
func writeRun(ctx context.Context, target *run, first Row, readRow Iterator) error {
	w := &runWriter{ctx: ctx, target: target}
	for row, exists := first, true; exists; {
		if w.addRow(0, row); w.err != nil {
			return w.err
		}
		row, exists, w.err = readRow()
	}
	for level := 0; level < len(w.levels)-1; level++ {
		w.finishChild(level)
	}
	w.appendPage(len(w.levels) - 1)
	if w.writeBuffer(); w.err != nil {
		return w.err
	}
	return target.pages.File.Sync()
}

func (w *runWriter) addRow(level int, row Row) {
	if level == len(w.levels) {
		w.levels = append(w.levels, pageBuilder{})
	}
	if w.levels[level].byteCount+row.CountBytes() > maxPageRowBytes {
		w.finishChild(level)
	}
	builder := &w.levels[level]
	builder.rows, builder.byteCount = append(builder.rows, row), builder.byteCount+row.CountBytes()
}

// finishChild appends the page of level, and lists it in its parent.
func (w *runWriter) finishChild(level int) {
	child := Row{Key: w.levels[level].rows[0].Key, Value: binary.AppendUvarint(nil, w.target.PageCount)}
	w.appendPage(level)
	w.addRow(level+1, child)
}

func (w *runWriter) appendPage(level int) {
	builder, start := &w.levels[level], len(w.buffer)
	w.buffer = codec.Append(w.buffer, &page{level: uint8(level), chainedChecksum: w.chainedChecksum, rows: builder.rows})
	w.chainedChecksum = store.ComputeChecksum(w.buffer[start:])
	w.buffer = append(w.buffer, make([]byte, start+pageBytes-len(w.buffer))...)
	*builder = pageBuilder{rows: builder.rows[:0]}
	w.target.PageCount++
	if w.target.PageCount%pagesPerWrite == 0 {
		w.writeBuffer()
	}
	if w.target.PageCount%pagesPerSync == 0 && w.err == nil {
		w.err = w.target.pages.File.Sync()
	}
}

func (w *runWriter) writeBuffer() {
	if w.err == nil {
		w.err = w.ctx.Err()
	}
	if w.err == nil {
		w.err = w.target.pages.Write(w.target.PageCount-uint64(len(w.buffer)/pageBytes), w.buffer)
	}
	w.buffer = w.buffer[:0]
}
