package changelog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	dataName      = "data"
	chunksName    = "chunks"
	certifiedName = "certified"
	entryRowBytes = 128
)

// Log is the directory of a stream. A chunk has the same bytes and offset whoever writes it, so the ledger and a
// download may write in any order, and more than once. It is safe for concurrent use.
type Log struct {
	fileSystem vfs.FS
	directory  string
	network    protocol.Network
	data       vfs.File
	chunks     store.Table

	saveMutex sync.Mutex // serializes SaveCertified
	mutex     sync.Mutex
	certified Checkpoint
}

// Open creates the files that directory lacks. Reads report their missing content as store.ErrDamaged.
func Open(fileSystem vfs.FS, directory string, network protocol.Network) (*Log, error) {
	l := &Log{fileSystem: fileSystem, directory: directory, network: network}
	if err := l.openFiles(); err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

func (l *Log) openFiles() (err error) {
	if l.data, err = l.openFile(dataName); err != nil {
		return err
	}
	l.chunks = store.Table{Name: filepath.Join(l.directory, chunksName), RowBytes: entryRowBytes}
	if l.chunks.File, err = l.openFile(chunksName); err != nil {
		return err
	}
	if err := store.ReadSealedFile(l.fileSystem, filepath.Join(l.directory, certifiedName), &l.certified); err != nil && !errors.Is(err, store.ErrDamaged) {
		return err
	}
	return l.fileSystem.SyncDirectory(l.directory)
}

func (l *Log) openFile(name string) (vfs.File, error) {
	path := filepath.Join(l.directory, name)
	file, err := l.fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l.fileSystem.Create(path)
	}
	return file, err
}

// Close closes the files without syncing them.
func (l *Log) Close() (err error) {
	for _, file := range []vfs.File{l.data, l.chunks.File} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// WriteChunk stores entry and its data. They are durable after the next Sync.
func (l *Log) WriteChunk(entry *Entry, data []byte) error {
	if _, err := l.data.WriteAt(data, int64(entry.Start.ByteCount)); err != nil {
		return fmt.Errorf("write chunk %d in %s: %w", entry.Start.ChunkCount, l.directory, err)
	}
	l.data.StartWriteback(int64(entry.Start.ByteCount), int64(len(data)))
	row := make([]byte, entryRowBytes)
	codec.Append(row[:0], entry)
	return l.chunks.Write(entry.Start.ChunkCount, row)
}

// Sync makes every completed WriteChunk durable.
func (l *Log) Sync() error {
	if err := l.data.Sync(); err != nil {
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

// ReadData returns the content of the chunk of entry, or store.ErrDamaged.
func (l *Log) ReadData(entry *Entry) ([]byte, error) {
	data := make([]byte, min(entry.Length, MaxChunkBytes))
	if count, err := l.data.ReadAt(data, int64(entry.Start.ByteCount)); count < len(data) {
		return nil, fmt.Errorf("chunk %d in %s: %w", entry.Start.ChunkCount, l.directory, store.ClassifyReadError(err))
	}
	if err := entry.CheckData(l.network, data); err != nil {
		return nil, fmt.Errorf("%w: chunk %d in %s: %w", store.ErrDamaged, entry.Start.ChunkCount, l.directory, err)
	}
	return data, nil
}

// ReadChunk returns the content of the chunk with index, or store.ErrDamaged.
func (l *Log) ReadChunk(index uint64) ([]byte, error) {
	entries, err := l.ReadEntries(index, index+1)
	if err != nil {
		return nil, err
	}
	return l.ReadData(&entries[0])
}

// HasDurableChunk reports whether entry and its data are intact, and SaveCertified has covered them.
func (l *Log) HasDurableChunk(entry *Entry) bool {
	index := entry.Start.ChunkCount
	if index >= l.GetCertified().ChunkCount {
		return false
	}
	if stored, err := l.ReadEntries(index, index+1); err != nil || stored[0] != *entry {
		return false
	}
	_, err := l.ReadData(entry)
	return err == nil
}

// CountChunks returns how many of the first chunkCount chunks end at or below height.
func (l *Log) CountChunks(height, chunkCount uint64) (uint64, error) {
	low, high := uint64(0), chunkCount
	for low < high {
		middle := low + (high-low)/2
		entries, err := l.ReadEntries(middle, middle+1)
		if err != nil {
			return 0, err
		}
		if entries[0].Height <= height {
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

// GetCertified returns the highest argument of SaveCertified, also across restarts, or the zero value.
func (l *Log) GetCertified() Checkpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.certified
}

// SaveCertified syncs the log, and records that it holds every chunk of a checkpoint that a header certifies.
func (l *Log) SaveCertified(checkpoint Checkpoint) error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	if err := l.Sync(); err != nil || checkpoint.Height <= l.GetCertified().Height {
		return err
	}
	if err := store.WriteSealedFile(l.fileSystem, filepath.Join(l.directory, certifiedName), &checkpoint); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.certified = checkpoint
	return nil
}
