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
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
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
	}
}

// Ledger is an open data directory. It is safe for concurrent use. Values that it returns must not be modified.
type Ledger struct {
	genesis     *protocol.Genesis
	network     protocol.Network
	limits      limits
	directory   *dataDirectory
	log         *store.Log
	index       *index.Index
	executor    *execution.Executor
	accumulator *accumulator.Tree
	batches     *batchTable
	damage      damageList
	entryTrees  entryTreeCache
	checkpoints *statesync.Store
	missing     missingBlocks
	floor       atomic.Pointer[floor]
	archiver    archiver
	// restartHeight is that of the durable restart point.
	restartHeight atomic.Uint64
	allowances    atomic.Pointer[Allowances] // of a recent head
	// isReplayDeferred does not change after Open.
	isReplayDeferred bool

	snapshotChanges sync.Map // see loadSnapshotChange

	voteMutex      sync.Mutex
	votes          *store.Register
	voteState      VoteState
	durableBatches map[protocol.Hash]store.Address // those of the last saved record

	maxCompactionDelay time.Duration

	// commitMutex serializes commits, repairs and evidence. Its holder may read the fields below mutex without mutex.
	commitMutex sync.Mutex
	commits     *store.Register
	mark        commitMark
	// highestBatchAddress is the highest address that an applied block refers to.
	highestBatchAddress store.Address

	// flushedView is the view that the latest index write started from.
	flushedView *index.View
	logEndRead  chan struct{}

	mutex        sync.RWMutex
	storedHeight uint64
	unapplied    storedBlocks
	resultCounts [256]uint64

	// No holder of headMutex waits for anything. These fields change under commitMutex too.
	headMutex      sync.Mutex
	view           *index.View
	head           *Head
	headTime       time.Time
	headChanged    chan struct{}
	recentOutcomes [2][]Outcome // by distance from the head; nil for blocks not applied by this process

	background      context.Context // ends at Close
	stopBackground  context.CancelFunc
	backgroundTasks sync.WaitGroup
	indexWriter     sync.WaitGroup
	requestRebuild  sync.Once
	closeOnce       sync.Once

	failure     context.Context // its cause is the first fatal error
	markFailure context.CancelCauseFunc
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
	// DeferredReplayBlocks, unless 0, is the number of blocks from which a rebuild is better served by a peer's checkpoint.
	// See IsReplayDeferred.
	DeferredReplayBlocks uint64
	// MaxCompactionDelay bounds the random delay before the state of a checkpoint is written.
	MaxCompactionDelay time.Duration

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
	// A stored block was certified, so an execution that differs from it shows a wrong index. The first rebuild can find
	// that the stored state is damaged too.
	for rebuildCount := 0; rebuildCount < 2 && (errors.Is(err, ErrIndexDamaged) || errors.Is(err, ErrInvalidBlock)); rebuildCount++ {
		options.Logger.Warn("index is damaged", "error", err)
		l, err = attemptOpen(fileSystem, path, genesis, limits, options, true)
	}
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", path, err)
	}
	if height := l.head.Header.Height; limits.scrubBytesPerSecond > 0 {
		l.backgroundTasks.Go(func() { l.runScrub(height) })
		l.backgroundTasks.Go(l.runCheckpointScrub)
		l.backgroundTasks.Go(l.runBalanceScrub)
		l.backgroundTasks.Go(l.runAccumulatorCache)
		checked := l.checkpoints.GetCertified()
		l.backgroundTasks.Go(func() { l.runStateChecks(checked) })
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
		executor:    execution.NewExecutor(directory.network, genesis.Parameters, execution.NewHasher(directory.secret)),
		batches:     newBatchTable(),
		damage:      damageList{objects: make(map[Damage]struct{}), found: make(chan struct{}, 1)},
		headChanged: make(chan struct{}),
	}
	l.accumulator = accumulator.NewTree(l.network, l.readBlockHashes, fileSystem, filepath.Join(directory.getPath(indexName), accumulatorName))
	l.background, l.stopBackground = context.WithCancel(context.Background())
	l.failure, l.markFailure = context.WithCancelCause(context.Background())
	l.maxCompactionDelay = options.MaxCompactionDelay
	if err := l.recoverState(options, forcesRebuild); err != nil {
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
		l.voteMutex.Lock()
		defer l.voteMutex.Unlock()
		l.indexWriter.Wait()
		l.backgroundTasks.Wait()
		for _, held := range l.batches.listBatches() {
			if held.record != nil && !held.isInVoteRecord {
				held.record.discardFrom(l.log)
			}
		}
		if l.index != nil {
			err = l.index.Close()
		}
		if l.checkpoints != nil {
			err = errors.Join(err, l.checkpoints.Close())
		}
		if l.log != nil {
			err = errors.Join(err, l.log.Close())
		}
		for _, register := range []*store.Register{l.votes, l.commits} {
			if register != nil {
				err = errors.Join(err, register.Close())
			}
		}
		err = errors.Join(err, l.directory.lock.Close())
	})
	return err
}

// Failed is closed after a failed write or sync, or damage of the index. Err then returns the cause, every
// later write fails, and the validator must stop.
func (l *Ledger) Failed() <-chan struct{} { return l.failure.Done() }

// Err returns the first fatal error, or nil.
func (l *Ledger) Err() error { return context.Cause(l.failure) }

// fail records err as fatal, unless the ledger is closed, and returns it.
func (l *Ledger) fail(err error) error {
	if l.background.Err() != nil {
		return fmt.Errorf("%w: %w", ErrClosed, err)
	}
	l.markFailure(err)
	return err
}

// sleep reports whether duration passed before Close.
func (l *Ledger) sleep(duration time.Duration) bool {
	select {
	case <-l.background.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (l *Ledger) checkWritable() error {
	if l.background.Err() != nil {
		return ErrClosed
	}
	return l.Err()
}

// Genesis returns the argument of Open.
func (l *Ledger) Genesis() *protocol.Genesis { return l.genesis }

// Network returns the genesis hash.
func (l *Ledger) Network() protocol.Network { return l.network }

// Head returns the latest applied block. Only Commit changes it.
func (l *Ledger) Head() *Head {
	l.headMutex.Lock()
	defer l.headMutex.Unlock()
	return l.head
}

// GetHeadTime returns when the head became visible, which can be long before Commit returns. It is zero if this Ledger has applied no block.
func (l *Ledger) GetHeadTime() time.Time {
	l.headMutex.Lock()
	defer l.headMutex.Unlock()
	return l.headTime
}

// GetStoredHeight returns the highest height that was committed. It exceeds the head's only if damage stopped
// the replay at Open. Ordinary catch-up repairs that, and the head must not be shown until then.
// GetBlock and ReadBatch serve the intact objects up to this height.
func (l *Ledger) GetStoredHeight() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.storedHeight
}

// WaitForHeight returns the head once it has at least height.
func (l *Ledger) WaitForHeight(ctx context.Context, height uint64) (*Head, error) {
	for {
		l.headMutex.Lock()
		head, changed := l.head, l.headChanged
		l.headMutex.Unlock()
		if head.Header.Height >= height {
			return head, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-l.background.Done():
			return nil, ErrClosed
		}
	}
}

// GetStatistics returns the current gauges and counters.
func (l *Ledger) GetStatistics() Statistics {
	statistics := Statistics{DamagedCount: len(l.ListDamage()) + l.checkpoints.CountDamagedStreams(), ResultCounts: make(map[protocol.Result]uint64)}
	for _, batch := range l.ListPendingBatches() {
		statistics.PendingBatchCount++
		statistics.PendingBatchBytes += len(batch.Encoded)
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for result, count := range &l.resultCounts {
		if count > 0 {
			statistics.ResultCounts[protocol.Result(result)] = count
		}
	}
	return statistics
}
