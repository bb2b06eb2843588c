// Package ledger executes blocks, stores them durably and serves the certified history.
//
// The log of batches and blocks is the only primary data besides the vote record. Everything else is an
// index that execution derives from it. docs/results.md has the execution rules, and docs/storage.md
// the files.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/accumulator"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/idindex"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// limits are sizes that tests reduce. They do not affect results.
type limits struct {
	// A restart point is written once the blocks since the last one reach one of these. They bound memory and replay.
	flushRows, flushBlocks, flushBytes uint64
	hotIDCount                         uint64
	segmentBytes                       int64
	scrubBytesPerSecond                int // 0 disables the scrub
	feedPageTimeout                    time.Duration
}

// newDefaultLimits is random within a quarter, so that validators do not all write at the same height.
func newDefaultLimits() limits {
	percent := 75 + rand.Uint64N(26)
	return limits{
		flushRows:           (128 << 10) * percent / 100,
		flushBlocks:         128 * percent / 100,
		flushBytes:          256 << 20,
		hotIDCount:          idindex.DefaultHotRecordCount,
		segmentBytes:        store.DefaultSegmentBytes,
		scrubBytesPerSecond: 16 << 20,
		feedPageTimeout:     time.Second,
	}
}

// Ledger is an open data directory. It recovers the state, and executes and commits blocks; its parts do the rest.
// It is safe for concurrent use. Values that it returns must not be modified.
//
// The lock order is restoreMutex, commitMutex, VoteStore.mutex, and then the mutexes inside one other part.
type Ledger struct {
	*lifecycle
	*headTracker
	*query.Reader
	Batches
	Votes    *VoteStore
	Evidence *EvidenceStore
	Repairer *Repairer
	Archiver *Archiver
	// PeerReader serves other validators. It has its own limit of archive reads.
	PeerReader *query.Reader

	genesis     *protocol.Genesis
	network     protocol.Network
	limits      limits
	directory   *dataDirectory
	floor       *floorFile
	log         *store.Log
	blocks      *blocklog.Log
	batches     *batchstore.Store
	index       *index.Index
	indexWriter *indexWriter
	executor    *execution.Executor
	accumulator *accumulator.Tree
	checkpoints *statesync.Store
	allowances  atomic.Pointer[execution.Allowances] // of a recent head
	// unscannedHeight is the head's at Open until scrubLostFiles has ended, and then 0.
	unscannedHeight atomic.Uint64
	// isReplayDeferred does not change after Open.
	isReplayDeferred bool
	closeOnce        sync.Once

	// restoreMutex is held for reading while the log has restored records that no block row names yet.
	restoreMutex sync.RWMutex
	// commitMutex serializes commits, repairs and evidence.
	commitMutex sync.Mutex
	commits     *store.Register
	mark        commitMark
	// markTime is the head's timestamp at the last write of mark. unmarkedAddress is that of the last block after it, or 0.
	markTime        protocol.Time
	unmarkedAddress store.Address
	// highestBatchAddress is the highest address that an applied block refers to.
	highestBatchAddress store.Address
	// orphans is empty once Open has released them. Until then each restart point lists them for the next Open.
	orphans orphanCandidates
}

// Open opens a data directory, and creates one in the empty state if there is none. It migrates an earlier
// storage version, recovers from torn writes and rebuilds a damaged index. It fails with vfs.ErrLocked, ErrWrongGenesis or ErrNewerStorage
// for a directory that this process must not use. logger, which may be nil, gets the progress of a rebuild.
func Open(fileSystem vfs.FS, path string, genesis *protocol.Genesis, logger *slog.Logger) (*Ledger, error) {
	return OpenWithOptions(fileSystem, path, genesis, Options{Logger: logger})
}

// Options are the optional arguments of OpenWithOptions.
type Options struct {
	Logger *slog.Logger
	// Context, unless nil, ends the recovery of a directory that has blocks, which can be a long rebuild. The error is then query.ErrClosed.
	Context context.Context
	// DeferredReplayBlocks, unless 0, is the number of blocks from which a rebuild is better served by a peer's checkpoint.
	// See IsReplayDeferred.
	DeferredReplayBlocks uint64
	// DelaysCompaction adds a random delay before the state of a checkpoint is written.
	DelaysCompaction bool

	// importRemote, unless nil, follows the import of the stored checkpoints.
	importRemote func(*statesync.Store, statesync.Index) error
}

// OpenWithOptions is Open with options.
func OpenWithOptions(fileSystem vfs.FS, path string, genesis *protocol.Genesis, options Options) (*Ledger, error) {
	return openWithLimits(fileSystem, path, genesis, newDefaultLimits(), options)
}

func openWithLimits(fileSystem vfs.FS, path string, genesis *protocol.Genesis, limits limits, options Options) (*Ledger, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	l, err := attemptOpen(fileSystem, path, genesis, limits, options, false)
	// A stored block was certified, so an execution that differs from it shows a wrong index. A rebuild can find further
	// damage, so only a cause that two rebuilds have not removed is fatal.
	for rebuildCounts := make(map[string]int); (errors.Is(err, ErrIndexDamaged) || errors.Is(err, execution.ErrInvalidBlock)) && rebuildCounts[err.Error()] < 2; {
		rebuildCounts[err.Error()]++
		options.Logger.Warn("index is damaged", "error", err)
		l, err = attemptOpen(fileSystem, path, genesis, limits, options, true)
	}
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", path, err)
	}
	if limits.scrubBytesPerSecond > 0 {
		l.startMaintenance()
	}
	return l, nil
}

func attemptOpen(fileSystem vfs.FS, path string, genesis *protocol.Genesis, limits limits, options Options, forcesRebuild bool) (*Ledger, error) {
	directory, err := openDirectory(fileSystem, path, genesis, false)
	if err != nil {
		return nil, err
	}
	l := &Ledger{
		genesis: genesis, network: directory.network, limits: limits, directory: directory,
		executor:  execution.NewExecutor(directory.network, genesis, execution.NewHasher(directory.secret)),
		lifecycle: newLifecycle(directory.writeRebuildMarker),
	}
	l.headTracker = &headTracker{closed: l.background.Done(), headChanged: make(chan struct{})}
	l.floor = &floorFile{lifecycle: l.lifecycle, directory: directory}
	l.indexWriter = &indexWriter{lifecycle: l.lifecycle, directory: directory}
	l.accumulator = accumulator.NewTree(l.network, l.readBlockHashes, fileSystem, filepath.Join(directory.getPath(indexName), accumulatorName))
	if err := l.recoverState(options, forcesRebuild); err != nil {
		if l.background.Err() != nil {
			err = query.ErrClosed
		}
		l.Close()
		return nil, err
	}
	return l, nil
}

// Close waits for writes in progress and releases the directory. It needs no final write, because
// every Open is a crash recovery.
func (l *Ledger) Close() (err error) {
	l.closeOnce.Do(func() {
		l.stopBackground()
		l.commitMutex.Lock()
		defer l.commitMutex.Unlock()
		var votes *store.Register
		if l.Votes != nil {
			l.Votes.mutex.Lock()
			defer l.Votes.mutex.Unlock()
			votes = l.Votes.register
		}
		l.indexWriter.waitForWrite()
		l.backgroundTasks.Wait()
		if l.unmarkedAddress != 0 && l.Err() == nil {
			err = l.writeCommitMark(l.unmarkedAddress)
		}
		if l.batches != nil {
			l.batches.Close()
		}
		if l.index != nil {
			err = errors.Join(err, l.index.Close())
		}
		if l.checkpoints != nil {
			err = errors.Join(err, l.checkpoints.Close())
		}
		if l.log != nil {
			err = errors.Join(err, l.log.Close())
		}
		for _, register := range []*store.Register{votes, l.commits} {
			if register != nil {
				err = errors.Join(err, register.Close())
			}
		}
		err = errors.Join(err, l.directory.lock.Close())
	})
	return err
}

// Genesis returns the argument of Open.
func (l *Ledger) Genesis() *protocol.Genesis { return l.genesis }

// Network returns the genesis hash.
func (l *Ledger) Network() protocol.Network { return l.network }

// GetMissingHeight returns the highest block that a checkpoint covers and that is still to be found or fetched, or 0.
func (l *Ledger) GetMissingHeight() uint64 {
	return max(l.blocks.Missing.GetRange().Last, l.floor.getFloor().unchecked.GetBounds().Last)
}

// GetUnverifiedHeight is GetMissingHeight, but includes damaged blocks, the log until its files have been found, and the floor until
// the archive has been found to be the expected one.
func (l *Ledger) GetUnverifiedHeight() (height uint64) {
	if !l.Archiver.isLocationChecked.Load() {
		height = l.floor.getHeight()
	}
	// The scan lists its damage before it ends, so it is read first.
	return max(height, l.unscannedHeight.Load(), l.blocks.Damaged.GetLastHeight(), l.GetMissingHeight())
}

// Statistics are gauges and counters for metrics. Counters start at Open.
type Statistics struct {
	PendingBatchCount int
	PendingBatchBytes int
	DamagedCount      int
	// ResultCounts counts the entries committed, by result.
	ResultCounts map[protocol.Result]uint64
}

// GetStatistics returns the current gauges and counters.
func (l *Ledger) GetStatistics() Statistics {
	batches := l.batches.GetStatistics()
	return Statistics{
		PendingBatchCount: batches.PendingCount, PendingBatchBytes: batches.PendingBytes,
		DamagedCount: len(l.Repairer.ListDamage()) + l.checkpoints.CountDamagedStreams(), ResultCounts: l.getResultCounts(),
	}
}
