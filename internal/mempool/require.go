package mempool

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/catchup"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	requireParallelism = 32
	// A pin ends after pinHeights blocks, which covers a proposal on a parent that is only prepared, or
	// after pinLifetime. The ledger itself retains the batches of a block that this validator prepared.
	pinHeights  = 2
	pinLifetime = 30 * time.Second
)

// pin keeps a proposal's batch from being evicted or refused.
type pin struct {
	height uint64
	time   time.Time
}

// batchWait is shared by the goroutines that wait for one missing batch.
type batchWait struct {
	arrived     chan struct{}
	fetchToken  chan struct{} // has one element while a Require fetches the batch
	waiterCount int
}

func (p *Pool) pinBatches(manifest protocol.Manifest, now time.Time) {
	for _, hash := range manifest {
		p.pins[hash] = pin{p.height, now}
	}
}

func (p *Pool) expirePins(now time.Time) {
	maps.DeleteFunc(p.pins, func(_ protocol.Hash, pinned pin) bool {
		return p.height >= pinned.height+pinHeights || now.Sub(pinned.time) > pinLifetime
	})
}

func (p *Pool) signalArrival(hash protocol.Hash) {
	if wait := p.waits[hash]; wait != nil {
		close(wait.arrived)
		delete(p.waits, hash)
	}
}

// watchBatch registers a waiter for hash, which must call release.
func (p *Pool) watchBatch(hash protocol.Hash) (wait *batchWait, release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wait = p.waits[hash]; wait == nil {
		wait = &batchWait{arrived: make(chan struct{}), fetchToken: make(chan struct{}, 1)}
		p.waits[hash] = wait
	}
	wait.waiterCount++
	return wait, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if wait.waiterCount--; wait.waiterCount == 0 && p.waits[hash] == wait {
			delete(p.waits, hash)
		}
	}
}

// Require returns once the ledger holds every batch of manifest, with valid signatures. It pulls the
// missing ones whatever the quotas, first from hints, and keeps them all for at least the next block
// or 30 s. It returns ErrInvalidBatch if no valid block has manifest, and otherwise fails only if ctx
// ends, the Pool closes or the ledger cannot write.
func (p *Pool) Require(ctx context.Context, manifest protocol.Manifest, hints []protocol.ValidatorID) error {
	p.evictionMutex.RLock()
	p.mutex.Lock()
	p.pinBatches(manifest, time.Now())
	p.mutex.Unlock()
	p.evictionMutex.RUnlock()

	missing := make(chan protocol.Hash, len(manifest))
	for _, hash := range manifest {
		if !p.config.Ledger.HasBatch(hash) {
			missing <- hash
		}
	}
	close(missing)
	if len(missing) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.ctx, func() { cancel(ErrClosed) })()
	var workers sync.WaitGroup
	var fetchedBytes, obtainedCount atomic.Int64
	missingCount, startTime := len(missing), time.Now()
	for range min(missingCount, requireParallelism) {
		workers.Go(func() {
			for hash := range missing {
				byteCount, err := p.obtainBatch(ctx, hash, hints)
				if fetchedBytes.Add(int64(byteCount)) > protocol.MaxBlockBytes {
					err = fmt.Errorf("%w: the manifest's batches exceed %d bytes", ErrInvalidBatch, protocol.MaxBlockBytes)
				}
				if err != nil {
					cancel(err)
					return
				}
				obtainedCount.Add(1)
			}
		})
	}
	workers.Wait()
	p.config.Logger.Debug("waited for a manifest's batches", "batches", len(manifest), "missing", missingCount,
		"obtained", obtainedCount.Load(), "fetched_bytes", fetchedBytes.Load(), "duration", time.Since(startTime), "hints", hints)
	if obtainedCount.Load() < int64(missingCount) {
		return context.Cause(ctx)
	}
	// A long download can outlast the first pins.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pinBatches(manifest, time.Now())
	return nil
}

// obtainBatch returns the number of bytes that it fetched.
func (p *Pool) obtainBatch(ctx context.Context, hash protocol.Hash, hints []protocol.ValidatorID) (int, error) {
	wait, release := p.watchBatch(hash)
	defer release()
	// A proposal takes one hop and a batch two, so the last shards are often still on their way.
	isAssembling := p.broadcaster.IsAssembling(hash)
	if p.config.Ledger.HasBatch(hash) {
		return 0, nil
	}
	if isAssembling {
		p.mutex.Lock()
		grace := time.NewTimer(p.network.Spread/2 + busyTickInterval)
		p.mutex.Unlock()
		defer grace.Stop()
		select {
		case <-grace.C:
		case <-wait.arrived:
			return 0, nil
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
	select {
	case wait.fetchToken <- struct{}{}:
		defer func() { <-wait.fetchToken }()
	case <-wait.arrived:
		return 0, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	encoded, err := p.fetchBatch(ctx, hash, wait, catchup.Request{Hints: hints})
	if encoded == nil {
		return 0, err
	}
	from := origin{route: routeProposal}
	if len(hints) > 0 {
		from.validator = hints[0]
	}
	return len(encoded), p.receiveBatch(encoded, from)
}

// fetchBatch returns nil and no error if the batch arrives by another route first.
func (p *Pool) fetchBatch(ctx context.Context, hash protocol.Hash, wait *batchWait, request catchup.Request) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-wait.arrived:
			cancel()
		case <-ctx.Done():
		}
	}()
	request.Kind, request.Key, request.MaxBytes = catchup.KindBatch, hash[:], protocol.MaxBatchBytes
	request.Verify = func(data []byte) error {
		if actual := protocol.HashBatch(p.config.Network, data); actual != hash {
			return fmt.Errorf("batch has hash %s, expected %s", actual, hash)
		}
		return nil
	}
	encoded, err := p.config.Fetcher.Fetch(ctx, request)
	select {
	case <-wait.arrived:
		return nil, nil
	default:
	}
	if err != nil {
		return nil, fmt.Errorf("fetch batch %s: %w", hash, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.FetchedBatches++
	return encoded, nil
}

func (p *Pool) serveBatch(key []byte) []byte {
	if len(key) != len(protocol.Hash{}) || p.isDroppingRelay() {
		return nil
	}
	encoded, err := p.config.Ledger.GetBatch(protocol.Hash(key))
	if err != nil {
		return nil
	}
	return encoded
}
