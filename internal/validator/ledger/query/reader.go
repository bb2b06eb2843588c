// Package query answers reads of the certified history: accounts, entries, feeds, statements, blocks and proofs. It reads the
// blocks up to the floor from history segments, and later ones from the index and the log.
package query

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/accumulator"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Floor says where the blocks are.
type Floor struct {
	// The blocks up to Height belong in history segments. It never decreases.
	Height uint64
	// The segments of Unchecked may be missing, and the log may have their blocks. The index has the rows and postings of
	// Retained, which only shrinks.
	Unchecked, Retained blocklog.HeightSet
}

// Config is fixed for the life of a Reader.
type Config struct {
	// Context ends when the ledger closes, and has the archive.ReadClass of all reads.
	Context     context.Context
	Genesis     *protocol.Genesis
	Network     protocol.Network
	Hasher      *execution.Hasher
	Index       *index.Index
	Blocks      *blocklog.Log
	Accumulator *accumulator.Tree

	// FeedPageTimeout, unless 0, is the time after which a page of a feed, statement or list starts no further reads.
	FeedPageTimeout time.Duration

	GetHead func() *execution.Head
	// GetView returns the head with its view of Index.
	GetView func() (*index.View, *execution.Head)
	// FindBalance looks up an account, and returns the head at which that is exact.
	FindBalance func(protocol.AccountID) (execution.StoredBalance, *execution.Head, error)
	// ReadCounter is FindBalance for a counter.
	ReadCounter func(execution.Counter) (protocol.Amount, *execution.Head, error)
	// FindStateBalance is that of statesync.Store.
	FindStateBalance func(account protocol.AccountID, minRowCount, height uint64) (_ execution.StoredBalance, isKnown bool)
	// ReportDivergence stops the ledger because its index is wrong, and returns the error for the caller.
	ReportDivergence func(cause error) error
	// FindRecentOutcomes returns the outcomes of the block at height if they are in memory, and otherwise nil.
	FindRecentOutcomes func(height uint64) []execution.Outcome

	GetFloor func() Floor
	// ListSegmentStores returns the stores that may have a segment, in the order in which they are read.
	ListSegmentStores func() []*history.History
	// ReadLocalBlock reads a block that is retained or above the floor.
	ReadLocalBlock history.Source
	// FindHandoffCopy returns the block at height if it has a copy outside the log and the segments, and otherwise nil.
	FindHandoffCopy func(height uint64) *protocol.CertifiedBlock
}

// Reader is safe for concurrent use. Values that it returns must not be modified.
type Reader struct {
	*readerState
	// archiveHook is that of WithArchiveHook, or nil.
	archiveHook func() error
}

// readerState is what a Reader shares with the results of its WithArchiveHook.
type readerState struct {
	config Config

	entryTrees      entryTreeCache
	snapshotChanges sync.Map // see loadSnapshotChange
	servedRows      atomic.Pointer[encodedRows]

	// readCount is the number of reads of history segments in progress.
	readCount       atomic.Int64
	slowReadHandler atomic.Pointer[func() func()]
}

// NewReader returns a Reader with empty caches.
func NewReader(config Config) *Reader { return &Reader{readerState: &readerState{config: config}} }

// WithArchiveHook returns a Reader with the caches and limits of q, which calls hook before each read of a history segment. An error
// of hook replaces that read. The calls may be concurrent, and end before the method that causes them returns.
func (q *Reader) WithArchiveHook(hook func() error) *Reader {
	return &Reader{readerState: q.readerState, archiveHook: hook}
}
