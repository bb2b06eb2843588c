package changelog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// recordLengthBytes is the length of the prefix of each record.
const recordLengthBytes = 4

// Writer is the end of a stream. A copy is a snapshot, from which an append repeats the same chunks.
type Writer struct {
	Prefix
	// Tail has the bytes after the last chunk. Its elements are never overwritten.
	Tail []byte
}

// Code implements codec.Message.
func (w *Writer) Code(c *codec.Coder) {
	w.Prefix.Code(c)
	codec.Bytes(c, "tail", &w.Tail, MaxChunkBytes)
}

// AppendRecord adds the record of the block at height, and writes each chunk that it completes to log.
func (w *Writer) AppendRecord(log *Log, height uint64, record codec.Message, endsCheckpoint bool) error {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	// The pool rarely keeps a buffer from one block to the next, and growth by append would copy a long record five times.
	if estimator, hasEstimate := record.(lengthEstimator); hasEstimate {
		*buffer = slices.Grow((*buffer)[:0], estimator.EstimateLength())
	}
	*buffer = codec.Append(binary.BigEndian.AppendUint32((*buffer)[:0], 0), record)
	binary.BigEndian.PutUint32(*buffer, uint32(len(*buffer)-recordLengthBytes))
	return w.AppendBytes(log, height, *buffer, MaxChunkBytes, endsCheckpoint)
}

// lengthEstimator is a record that knows about how long its encoding is.
type lengthEstimator interface{ EstimateLength() int }

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// AppendBytes adds data, which it does not retain. It writes each complete chunk of chunkBytes to log, and with endsCheckpoint also the rest.
func (w *Writer) AppendBytes(log *Log, height uint64, data []byte, chunkBytes int, endsCheckpoint bool) error {
	for len(w.Tail)+len(data) >= chunkBytes || endsCheckpoint && len(w.Tail)+len(data) > 0 {
		chunk := data[:min(len(data), chunkBytes-len(w.Tail))]
		if data = data[len(chunk):]; len(w.Tail) > 0 {
			chunk = append(w.Tail, chunk...)
		}
		entry := Entry{Start: w.Prefix, Chunk: Chunk{
			Height: height, Length: uint32(len(chunk)), EndsCheckpoint: endsCheckpoint && len(data) == 0, Digest: DigestChunk(log.network, chunk),
		}}
		if err := log.WriteChunk(&entry, chunk); err != nil {
			return err
		}
		w.Prefix, w.Tail = entry.ComputeEnd(log.network), nil
	}
	// This spares a busy stream the copies of further growth.
	if len(w.Tail) > 0 && len(w.Tail)+len(data) > chunkBytes/16 {
		w.Tail = slices.Grow(w.Tail, chunkBytes-len(w.Tail))
	}
	w.Tail = append(w.Tail, data...)
	return nil
}

// Reader returns the chunks or the records between two positions of a stream.
type Reader struct {
	// Prefix ends with Last, the last chunk that was read.
	Prefix
	Last      Chunk
	network   protocol.Network
	end       Prefix
	readChunk func(index uint64) (*Entry, []byte, error)
	// skippedTail is the part of the first chunk that precedes the first record.
	skippedTail []byte
	// endTail has the bytes after end that are still to be read.
	endTail []byte
	buffer  []byte
}

// ErrDiverged reports a stream that does not continue the start of a Reader, or does not lead to its end.
var ErrDiverged = fmt.Errorf("%w: the chunks belong to another stream", store.ErrDamaged)

// NewReader returns a reader of the stored chunks from start to end.
func (l *Log) NewReader(start Writer, end Prefix) *Reader {
	return &Reader{Prefix: start.Prefix, network: l.network, end: end, skippedTail: start.Tail, readChunk: func(index uint64) (*Entry, []byte, error) {
		entry, err := l.ReadEntry(index)
		if err != nil {
			return nil, nil, err
		}
		data, err := l.ReadData(entry)
		return entry, data, err
	}}
}

// NewTailReader returns a reader of the records from start to end, including those in the tail of end.
func (l *Log) NewTailReader(start Prefix, end Writer) *Reader {
	reader := l.NewReader(Writer{Prefix: start}, end.Prefix)
	reader.endTail = end.Tail
	return reader
}

// ReadChunk returns the next chunk, or nil after the last.
func (r *Reader) ReadChunk() ([]byte, error) {
	if r.ChunkCount >= r.end.ChunkCount {
		if r.Prefix != r.end {
			return nil, ErrDiverged
		}
		return nil, nil
	}
	entry, data, err := r.readChunk(r.ChunkCount)
	if err != nil {
		return nil, err
	}
	data, hasTail := bytes.CutPrefix(data, r.skippedTail)
	if entry.Start != r.Prefix || !hasTail {
		return nil, ErrDiverged
	}
	r.Prefix, r.Last, r.skippedTail = entry.ComputeEnd(r.network), entry.Chunk, nil
	return data, nil
}

// GetOffset returns the offset in the stream at which the next record starts.
func (r *Reader) GetOffset() uint64 { return r.ByteCount - uint64(len(r.buffer)) }

// ReadRecord decodes the next record into message, which may alias the reader's chunks. It reports false after the last.
func (r *Reader) ReadRecord(message codec.Message) (exists bool, err error) {
	record, err := r.ReadEncodedRecord()
	if record == nil {
		return false, err
	}
	if err := codec.Decode(record, message); err != nil {
		return false, fmt.Errorf("decode the record that ends in chunk %d: %w", r.ChunkCount-1, err)
	}
	return true, nil
}

// ReadEncodedRecord returns the next record, or nil after the last.
func (r *Reader) ReadEncodedRecord() ([]byte, error) {
	header, err := r.readBytes(recordLengthBytes)
	if err != nil || len(header) == 0 {
		return nil, err
	}
	if len(header) < recordLengthBytes {
		return nil, fmt.Errorf("%w: the stream ends after %d bytes of a record's length", store.ErrDamaged, len(header))
	}
	length := int(binary.BigEndian.Uint32(header))
	record, err := r.readBytes(length)
	if err != nil {
		return nil, err
	}
	if len(record) < length {
		return nil, fmt.Errorf("%w: the stream ends after %d bytes of a record of %d", store.ErrDamaged, len(record), length)
	}
	return record, nil
}

// readBytes returns fewer than length bytes only at the end of the stream. It copies them only if they span chunks.
func (r *Reader) readBytes(length int) ([]byte, error) {
	var joined []byte
	for len(joined)+len(r.buffer) < length {
		data, err := r.ReadChunk()
		if err != nil {
			return nil, err
		}
		if data == nil {
			data, r.endTail = r.endTail, nil
		}
		if len(r.buffer) > 0 {
			joined = append(slices.Grow(joined, length-len(joined)), r.buffer...)
		}
		if r.buffer = data; data == nil {
			return joined, nil
		}
	}
	last := slices.Clip(r.buffer[:length-len(joined)])
	if r.buffer = r.buffer[len(last):]; joined == nil {
		return last, nil
	}
	return append(joined, last...), nil
}
