package changelog

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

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
	start := len(w.Tail) + recordLengthBytes
	w.Tail = codec.Append(binary.BigEndian.AppendUint32(w.Tail, 0), record)
	binary.BigEndian.PutUint32(w.Tail[start-recordLengthBytes:], uint32(len(w.Tail)-start))
	for len(w.Tail) >= MaxChunkBytes || endsCheckpoint && len(w.Tail) > 0 {
		data := w.Tail[:min(len(w.Tail), MaxChunkBytes)]
		entry := Entry{Start: w.Prefix, Chunk: Chunk{
			Height: height, Length: uint32(len(data)), EndsCheckpoint: endsCheckpoint && len(data) == len(w.Tail), Digest: DigestChunk(log.network, data),
		}}
		if err := log.WriteChunk(&entry, data); err != nil {
			return err
		}
		w.Prefix, w.Tail = entry.ComputeEnd(log.network), w.Tail[len(data):]
	}
	return nil
}

// Reader returns the records of a range of chunks.
type Reader struct {
	// Prefix ends with the last chunk that was read.
	Prefix
	log           *Log
	endChunkCount uint64
	skipBytes     int
	buffer        []byte
}

// NewReader returns a reader of the records that follow start, in the first endChunkCount chunks.
func (l *Log) NewReader(start Writer, endChunkCount uint64) *Reader {
	return &Reader{Prefix: start.Prefix, log: l, endChunkCount: endChunkCount, skipBytes: len(start.Tail)}
}

// ReadRecord returns the next record, nil after the last, or store.ErrDamaged.
func (r *Reader) ReadRecord() ([]byte, error) {
	if len(r.buffer) == 0 && r.ChunkCount >= r.endChunkCount {
		return nil, nil
	}
	if err := r.fillBuffer(r.skipBytes + recordLengthBytes); err != nil {
		return nil, err
	}
	start := r.skipBytes + recordLengthBytes
	end := start + int(binary.BigEndian.Uint32(r.buffer[r.skipBytes:]))
	if err := r.fillBuffer(end); err != nil {
		return nil, fmt.Errorf("record of %d bytes: %w", end-start, err)
	}
	record := slices.Clip(r.buffer[start:end])
	r.buffer, r.skipBytes = r.buffer[end:], 0
	return record, nil
}

func (r *Reader) fillBuffer(byteCount int) error {
	for len(r.buffer) < byteCount {
		if r.ChunkCount >= r.endChunkCount {
			return io.ErrUnexpectedEOF
		}
		entries, err := r.log.ReadEntries(r.ChunkCount, r.ChunkCount+1)
		if err != nil {
			return err
		}
		data, err := r.log.ReadData(&entries[0])
		if err != nil {
			return err
		}
		r.Prefix, r.buffer = entries[0].ComputeEnd(r.log.network), append(r.buffer, data...)
	}
	return nil
}
