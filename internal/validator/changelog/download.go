package changelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// maxConcurrentRanges bounds the memory of a download to as many MiB.
const maxConcurrentRanges = 48

// Source is the untrusted copies of one stream. Each method passes answers to verify until that accepts one.
type Source interface {
	// FetchListing gets the result of Log.ListChunks, encoded.
	FetchListing(ctx context.Context, first, end uint64, verify func([]byte) error) error
	// FetchChunks gets the result of Log.ReadChunks, which has byteCount bytes.
	FetchChunks(ctx context.Context, first, end uint64, byteCount int, verify func([]byte) error) error
	// GetMaxRangeChunks returns the most chunks that FetchChunks takes, at most MaxRangeChunks.
	GetMaxRangeChunks() int
}

// SourceError reports that a Source delivered no valid answer. It does not wrap its cause, which says nothing of local data.
type SourceError struct{ Cause error }

func (e *SourceError) Error() string { return e.Cause.Error() }

func wrapSourceError(err error) error {
	if err == nil {
		return nil
	}
	return &SourceError{Cause: err}
}

// Download reads chunks in order, and ahead of its caller. It takes each from the log if that has it intact, and else from a
// Source. It checks every entry and chunk against a trusted prefix before it returns or stores it.
type Download struct {
	*Reader
	log    *Log
	source Source
	cancel context.CancelFunc
	tasks  sync.WaitGroup
	ranges chan *chunkRange
	// current has the chunks that were not returned yet.
	current *chunkRange
}

type chunkRange struct {
	entries []Entry
	chunks  [][]byte
	err     error
	done    chan struct{}
}

// StartDownload reads from start to the trusted prefix end. With a nil source it writes nothing, and a chunk that the log
// lacks gives store.ErrDamaged. Otherwise it writes every chunk, because an earlier process may have failed to sync its copy.
func (l *Log) StartDownload(ctx context.Context, source Source, start Writer, end Prefix) *Download {
	d := l.startRanges(ctx, source, start.ChunkCount, end.ChunkCount, end)
	d.Reader = l.NewReader(start, end)
	d.readChunk = func(uint64) (*Entry, []byte, error) { return d.takeChunk() }
	return d
}

// RepairChunks replaces the damaged chunks from first to before endChunk, which the trusted prefix end covers.
func (l *Log) RepairChunks(ctx context.Context, source Source, first, endChunk uint64, end Prefix) error {
	d := l.startRanges(ctx, source, first, endChunk, end)
	defer d.Close()
	for range endChunk - first {
		if _, _, err := d.takeChunk(); err != nil {
			return err
		}
	}
	return l.Sync()
}

func (l *Log) startRanges(ctx context.Context, source Source, first, endChunk uint64, end Prefix) *Download {
	d := &Download{log: l, source: source, ranges: make(chan *chunkRange, maxConcurrentRanges), current: new(chunkRange)}
	ctx, d.cancel = context.WithCancel(ctx)
	d.tasks.Go(func() {
		defer close(d.ranges)
		if err := d.scheduleRanges(ctx, first, endChunk, end); err != nil {
			failed := &chunkRange{err: err, done: make(chan struct{})}
			close(failed.done)
			d.ranges <- failed
		}
	})
	return d
}

// Close stops the download. No write follows it.
func (d *Download) Close() {
	d.cancel()
	for pending := range d.ranges {
		<-pending.done
	}
	d.tasks.Wait()
}

func (d *Download) takeChunk() (*Entry, []byte, error) {
	if len(d.current.entries) == 0 {
		d.current = <-d.ranges
		<-d.current.done
	}
	current := d.current
	if len(current.chunks) == 0 {
		return nil, nil, current.err
	}
	entry, data := &current.entries[0], current.chunks[0]
	current.entries, current.chunks = current.entries[1:], current.chunks[1:]
	return entry, data, nil
}

// scheduleRanges walks the listings backwards, because each proves the prefix before it. It keeps only their ends, and
// then gets each again on the way forwards.
func (d *Download) scheduleRanges(ctx context.Context, first, endChunk uint64, end Prefix) (err error) {
	var listingEnds []Prefix
	var entries []Entry
	for ; end.ChunkCount > first; end = entries[0].Start {
		if entries, err = d.listEntries(ctx, first, end); err != nil {
			return err
		}
		listingEnds = append(listingEnds, end)
	}
	maxRangeChunks := MaxRangeChunks
	if d.source != nil {
		maxRangeChunks = d.source.GetMaxRangeChunks()
	}
	for _, end := range slices.Backward(listingEnds) {
		for first < min(end.ChunkCount, endChunk) {
			if len(entries) == 0 || entries[0].Start.ChunkCount != first {
				if entries, err = d.listFrom(ctx, first, end); err != nil {
					return err
				}
			}
			count, byteCount := 1, entries[0].Length
			for ; count < min(len(entries), maxRangeChunks, int(endChunk-first)) && byteCount+entries[count].Length <= MaxChunkBytes; count++ {
				byteCount += entries[count].Length
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			next := &chunkRange{entries: entries[:count], done: make(chan struct{})}
			d.tasks.Go(func() {
				defer close(next.done)
				next.chunks, next.err = d.loadChunks(ctx, next.entries)
			})
			d.ranges <- next
			first, entries = first+uint64(count), entries[count:]
		}
	}
	return nil
}

// listFrom returns all entries from first to end, which are at most MaxListedChunks.
func (d *Download) listFrom(ctx context.Context, first uint64, end Prefix) (all []Entry, err error) {
	for ; end.ChunkCount > first; end = all[0].Start {
		entries, err := d.listEntries(ctx, first, end)
		if err != nil {
			return nil, err
		}
		all = append(entries, all...)
	}
	return all, nil
}

// listEntries returns some last entries of those from first to end.
func (d *Download) listEntries(ctx context.Context, first uint64, end Prefix) (entries []Entry, err error) {
	verify := func(data []byte) (err error) {
		if entries, err = ParseListing(d.log.network, data, end.Hash(d.log.network)); err != nil {
			return fmt.Errorf("%w: %w", store.ErrDamaged, err)
		}
		entries = entries[max(first, entries[0].Start.ChunkCount)-entries[0].Start.ChunkCount:]
		return nil
	}
	stored, err := d.log.ListChunks(first, end.ChunkCount)
	if err == nil {
		err = verify(codec.Encode(stored))
	}
	if errors.Is(err, store.ErrDamaged) && d.source != nil {
		err = wrapSourceError(d.source.FetchListing(ctx, first, end.ChunkCount, verify))
	}
	return entries, err
}

// loadChunks returns the content of entries. With an error it may return that of the first few.
func (d *Download) loadChunks(ctx context.Context, entries []Entry) (chunks [][]byte, err error) {
	chunks = make([][]byte, len(entries))
	for index := 0; index < len(entries) && err == nil; index++ {
		if chunks[index], err = d.log.ReadData(&entries[index]); err != nil && d.source == nil {
			return chunks[:index], err
		}
	}
	if d.source == nil {
		return chunks, nil
	}
	if first := entries[0].Start.ChunkCount; errors.Is(err, store.ErrDamaged) {
		err = wrapSourceError(d.source.FetchChunks(ctx, first, first+uint64(len(entries)), countBytes(entries), func(data []byte) error {
			return splitChunks(d.log.network, entries, data, chunks)
		}))
	}
	for index := 0; index < len(entries) && err == nil; index++ {
		err = d.log.WriteChunk(&entries[index], chunks[index])
	}
	if err != nil {
		return nil, err
	}
	return chunks, nil
}

// splitChunks sets chunks to the parts of the untrusted data, if those are the content of entries.
func splitChunks(network protocol.Network, entries []Entry, data []byte, chunks [][]byte) error {
	if expected := countBytes(entries); len(data) != expected {
		return fmt.Errorf("range has %d bytes, expected %d", len(data), expected)
	}
	for index := range entries {
		length := entries[index].Length
		chunks[index], data = data[:length:length], data[length:]
		if err := entries[index].CheckData(network, chunks[index]); err != nil {
			return err
		}
	}
	return nil
}
