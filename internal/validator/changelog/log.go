package changelog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const entryRowBytes = 128

// Content stores the bytes of a stream's chunks. Its methods are called concurrently, for one whole chunk each, and do not retain it.
type Content interface {
	// ReadChunk fills data from offset on. Bytes that were never written give store.ErrDamaged, or any value.
	ReadChunk(offset uint64, data []byte) error
	WriteChunk(offset uint64, data []byte) error
	Sync() error
	// Close syncs nothing.
	Close() error
}

// Log is a stored stream. A chunk has the same bytes and offset whoever writes it, so the ledger and a
// download may write in any order, and more than once. It is safe for concurrent use.
type Log struct {
	network protocol.Network
	content Content
	chunks  store.Table
}

// Open returns the stream whose table of entries is the file at path, which it creates if there is none. Reads report
// missing content as store.ErrDamaged.
func Open(fileSystem vfs.FS, path string, network protocol.Network, content Content) (*Log, error) {
	file, err := openOrCreate(fileSystem, path)
	if err != nil {
		return nil, err
	}
	if err := fileSystem.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Log{network: network, content: content, chunks: store.Table{File: file, Name: path, RowBytes: entryRowBytes}}, nil
}

func openOrCreate(fileSystem vfs.FS, path string) (vfs.File, error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fileSystem.Create(path)
	}
	return file, err
}

// Close closes the table of entries and the content without syncing them.
func (l *Log) Close() error { return errors.Join(l.chunks.File.Close(), l.content.Close()) }

// WriteChunk stores entry and its data. They are durable after the next Sync.
func (l *Log) WriteChunk(entry *Entry, data []byte) error {
	if err := l.content.WriteChunk(entry.Start.ByteCount, data); err != nil {
		return fmt.Errorf("write chunk %d of %s: %w", entry.Start.ChunkCount, l.chunks.Name, err)
	}
	row := make([]byte, entryRowBytes)
	codec.Append(row[:0], entry)
	return l.chunks.Write(entry.Start.ChunkCount, row)
}

// Sync makes every completed WriteChunk durable.
func (l *Log) Sync() error {
	if err := l.content.Sync(); err != nil {
		return err
	}
	return l.chunks.File.Sync()
}

// ReadEntries returns the entries of the chunks from first to before end, or store.ErrDamaged.
func (l *Log) ReadEntries(first, end uint64) ([]Entry, error) {
	rows := make([]byte, (end-first)*entryRowBytes)
	if err := l.chunks.Read(first, rows); err != nil {
		return nil, err
	}
	entries := make([]Entry, end-first)
	for index := range entries {
		entries[index].Code(codec.NewDecoder(rows[index*entryRowBytes:]))
	}
	return entries, nil
}

// ReadEntry is ReadEntries for the chunk with index.
func (l *Log) ReadEntry(index uint64) (*Entry, error) {
	entries, err := l.ReadEntries(index, index+1)
	if err != nil {
		return nil, err
	}
	return &entries[0], nil
}

// ReadData returns the content of the chunk of entry, or store.ErrDamaged.
func (l *Log) ReadData(entry *Entry) ([]byte, error) {
	data := make([]byte, min(entry.Length, MaxChunkBytes))
	if err := l.content.ReadChunk(entry.Start.ByteCount, data); err != nil {
		return nil, fmt.Errorf("chunk %d of %s: %w", entry.Start.ChunkCount, l.chunks.Name, err)
	}
	if err := entry.CheckData(l.network, data); err != nil {
		return nil, fmt.Errorf("%w: chunk %d of %s: %w", store.ErrDamaged, entry.Start.ChunkCount, l.chunks.Name, err)
	}
	return data, nil
}

// ReadBytes fills data from offset on, and checks no digest. The stream is in Segments, and its chunks but the last have MaxChunkBytes.
func (l *Log) ReadBytes(offset uint64, data []byte) (err error) {
	for len(data) > 0 && err == nil {
		length := min(uint64(len(data)), MaxChunkBytes-offset%MaxChunkBytes)
		err = l.content.ReadChunk(offset, data[:length])
		offset, data = offset+length, data[length:]
	}
	return err
}

// ReadChunks returns the content of the chunks from first to before end, or store.ErrDamaged. It refuses a range of
// more than MaxRangeChunks or MaxChunkBytes before it reads any content.
func (l *Log) ReadChunks(first, end uint64) (data []byte, err error) {
	if end <= first || end-first > MaxRangeChunks {
		return nil, fmt.Errorf("range from chunk %d to before %d, expected 1 to %d chunks", first, end, MaxRangeChunks)
	}
	entries, err := l.ReadEntries(first, end)
	if err != nil {
		return nil, err
	}
	if byteCount := countBytes(entries); byteCount > MaxChunkBytes {
		return nil, fmt.Errorf("range of %d bytes, expected at most %d", byteCount, MaxChunkBytes)
	}
	for index := range entries {
		chunk, err := l.ReadData(&entries[index])
		if err != nil || len(entries) == 1 {
			return chunk, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

func countBytes(entries []Entry) (byteCount int) {
	for index := range entries {
		byteCount += int(entries[index].Length)
	}
	return byteCount
}

// CountChunks returns how many chunks end at or below height, given that the count is from low to high.
func (l *Log) CountChunks(height, low, high uint64) (uint64, error) {
	for low < high {
		middle := low + (high-low)/2
		entry, err := l.ReadEntry(middle)
		if err != nil {
			return 0, err
		}
		if entry.Height <= height {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// ListChunks describes the last MaxListedChunks of the chunks from first to before end, which exceeds first.
func (l *Log) ListChunks(first, end uint64) (*Listing, error) {
	entries, err := l.ReadEntries(end-min(end-first, MaxListedChunks), end)
	if err != nil {
		return nil, err
	}
	listing := &Listing{Start: entries[0].Start, Chunks: make([]Chunk, len(entries))}
	for index := range entries {
		listing.Chunks[index] = entries[index].Chunk
	}
	return listing, nil
}
