package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A smaller batch is written only when a vote or a block needs it: the file system releases whole
	// pages, so most of its space could not be given back.
	minEagerWriteBytes = 16 << 10
	// maxRecentBatches bounds the certified batches that can be found without their height.
	maxRecentBatches = 2048
)

// batchPool holds the batches that a manifest may list.
type batchPool struct {
	mutex   sync.Mutex
	pending map[protocol.Hash]*preparedBatch
	// retained has the batches of the vote record. deferredDrops are dropped once they leave it.
	retained      map[protocol.Hash]store.Address
	deferredDrops map[protocol.Hash]struct{}

	recent      map[protocol.Hash]recentBatch
	recentOrder []protocol.Hash // oldest first
}

type recentBatch struct {
	height  uint64
	address store.Address
}

func newBatchPool() *batchPool {
	return &batchPool{
		pending:       make(map[protocol.Hash]*preparedBatch),
		retained:      make(map[protocol.Hash]store.Address),
		deferredDrops: make(map[protocol.Hash]struct{}),
		recent:        make(map[protocol.Hash]recentBatch),
	}
}

func (p *batchPool) findBatch(hash protocol.Hash) (*preparedBatch, recentBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pending[hash], p.recent[hash]
}

// keepIfHeld reports whether the pool holds the batch, and cancels a deferred drop. It needs p.mutex.
func (p *batchPool) keepIfHeld(hash protocol.Hash) bool {
	delete(p.deferredDrops, hash)
	return p.pending[hash] != nil || p.recent[hash].address != 0
}

// markCertified moves the batches of a block from pending to recent.
func (p *batchPool) markCertified(record *blockRecord) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, hash := range record.Manifest {
		delete(p.pending, hash)
		delete(p.deferredDrops, hash)
		p.recent[hash] = recentBatch{height: record.Header.Height, address: record.batchAddresses[index]}
		p.recentOrder = append(p.recentOrder, hash)
	}
	for len(p.recentOrder) > maxRecentBatches {
		if hash := p.recentOrder[0]; p.recent[hash].height < record.Header.Height {
			delete(p.recent, hash)
		}
		p.recentOrder = p.recentOrder[1:]
	}
}

// AddBatch hashes the entries of a batch with valid signatures, looks up their IDs and accounts, and starts
// to write it. It is idempotent. The caller bounds the pending batches; Commit removes those of its block.
func (l *Ledger) AddBatch(batch *protocol.Batch) error {
	if err := l.checkWritable(); err != nil {
		return err
	}
	pool := l.batches
	pool.mutex.Lock()
	isHeld := pool.keepIfHeld(batch.Hash)
	pool.mutex.Unlock()
	if isHeld {
		return nil
	}
	prepared := prepareBatch(l.network, batch)
	l.mutex.RLock()
	_, err := l.refreshPrefetch(prepared)
	l.mutex.RUnlock()
	if err != nil {
		return err
	}
	if len(batch.Encoded) >= minEagerWriteBytes {
		if _, err := prepared.appendTo(l.log, false); err != nil {
			return l.fail(fmt.Errorf("store batch %s: %w", batch.Hash, err))
		}
	}
	pool.mutex.Lock()
	if isHeld = pool.keepIfHeld(batch.Hash); !isHeld {
		pool.pending[batch.Hash] = prepared
	}
	pool.mutex.Unlock()
	if isHeld {
		prepared.discardFrom(l.log)
	}
	return nil
}

// DropBatch removes a pending batch and releases its disk space. For a batch that the vote record
// retains, it takes effect when a later record no longer does.
func (l *Ledger) DropBatch(hash protocol.Hash) {
	pool := l.batches
	pool.mutex.Lock()
	batch := pool.pending[hash]
	if _, isRetained := pool.retained[hash]; isRetained && batch != nil {
		pool.deferredDrops[hash], batch = struct{}{}, nil
	} else {
		delete(pool.pending, hash)
	}
	pool.mutex.Unlock()
	if batch != nil {
		batch.discardFrom(l.log)
	}
}

// HasBatch reports whether the batch is pending or recently certified, so that Execute can use it.
func (l *Ledger) HasBatch(hash protocol.Hash) bool {
	pending, recent := l.batches.findBatch(hash)
	return pending != nil || recent.address != 0
}

// GetBatch returns the encoding of a pending or recently certified batch, ErrNotFound or a *DamageError.
func (l *Ledger) GetBatch(hash protocol.Hash) ([]byte, error) {
	pending, recent := l.batches.findBatch(hash)
	switch {
	case pending != nil:
		return pending.Encoded, nil
	case recent.address == 0:
		return nil, fmt.Errorf("batch %s: %w", hash, ErrNotFound)
	}
	return l.readBatchAt(recent.height, hash, recent.address)
}

// ListPendingBatches returns the pending batches. Right after Open they are those that the vote record retains.
func (l *Ledger) ListPendingBatches() []*protocol.Batch {
	l.batches.mutex.Lock()
	defer l.batches.mutex.Unlock()
	var batches []*protocol.Batch
	for _, batch := range l.batches.pending {
		batches = append(batches, batch.Batch)
	}
	return batches
}

// HasNewTransfer reports whether a pending batch has an entry that would take a position in a child of
// the head with the given timestamp.
func (l *Ledger) HasNewTransfer(hash protocol.Hash, timestamp protocol.Time) bool {
	batch, _ := l.batches.findBatch(hash)
	if batch == nil {
		return false
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	prefetched, err := l.refreshPrefetch(batch)
	if err != nil {
		return false
	}
	recent := l.listMemtablesAfter(prefetched.height)
	for index := range batch.entries {
		entry := &batch.entries[index]
		if !prefetched.entries[index].isDuplicate && entry.isEligible(l.head.Registry, timestamp) && !recent.hasKey(entry.getKey()) {
			return true
		}
	}
	return false
}

// parseStoredBatch reads a batch from the log, or returns store.ErrDamaged.
func (l *Ledger) parseStoredBatch(hash protocol.Hash, address store.Address) (*protocol.Batch, error) {
	encoded, err := l.log.Read(address, getBatchLabel(hash))
	if err != nil {
		return nil, err
	}
	batch, err := protocol.ParseBatch(l.network, encoded)
	if err != nil || batch.Hash != hash {
		return nil, fmt.Errorf("%w: the record at %s is not batch %s", store.ErrDamaged, address, hash)
	}
	return batch, nil
}

// loadBatch prepares a batch that is in the log, and that a block record may refer to.
func (l *Ledger) loadBatch(hash protocol.Hash, address store.Address) (*preparedBatch, error) {
	batch, err := l.parseStoredBatch(hash, address)
	if err != nil {
		return nil, err
	}
	prepared := prepareBatch(l.network, batch)
	prepared.address, prepared.isPermanent = address, true
	return prepared, nil
}

func (l *Ledger) collectBatches(manifest protocol.Manifest) ([]*preparedBatch, error) {
	if len(manifest) > protocol.MaxManifestBatches {
		return nil, fmt.Errorf("%w: manifest has %d batches, above the limit of %d", ErrInvalidBlock, len(manifest), protocol.MaxManifestBatches)
	}
	batches := make([]*preparedBatch, len(manifest))
	isListed := make(map[protocol.Hash]bool, len(manifest))
	var missing []protocol.Hash
	byteCount := 0
	for index, hash := range manifest {
		if isListed[hash] {
			return nil, fmt.Errorf("%w: manifest lists batch %s twice", ErrInvalidBlock, hash)
		}
		isListed[hash] = true
		batch, err := l.findOrLoadBatch(hash)
		if err != nil {
			return nil, err
		}
		if batches[index] = batch; batch == nil {
			missing = append(missing, hash)
		} else if byteCount += len(batch.Encoded); byteCount > protocol.MaxBlockBytes {
			return nil, fmt.Errorf("%w: batches exceed the limit of %d bytes", ErrInvalidBlock, protocol.MaxBlockBytes)
		}
	}
	if missing != nil {
		return nil, &MissingBatchesError{Hashes: missing}
	}
	return batches, nil
}

// findOrLoadBatch returns nil if the batch needs AddBatch.
func (l *Ledger) findOrLoadBatch(hash protocol.Hash) (*preparedBatch, error) {
	pending, recent := l.batches.findBatch(hash)
	if pending != nil || recent.address == 0 {
		return pending, nil
	}
	batch, err := l.loadBatch(hash, recent.address)
	if errors.Is(err, store.ErrDamaged) {
		_ = l.reportDamage(Damage{Height: recent.height, Batch: hash}, err)
		return nil, nil
	}
	return batch, err
}

// retainBatches adds the batches of manifests to the retained set, and returns those that are pending.
// A batch that is already retained may be absent, because damage at start-up must not block later votes.
func (p *batchPool) retainBatches(manifests []protocol.Manifest) (map[protocol.Hash]store.Address, []*preparedBatch, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	addresses := make(map[protocol.Hash]store.Address)
	var pending []*preparedBatch
	var missing []protocol.Hash
	for _, hash := range slices.Concat(manifests...) {
		address, wasRetained := p.retained[hash]
		if batch := p.pending[hash]; batch != nil {
			pending = append(pending, batch)
		} else if recent := p.recent[hash]; recent.address != 0 {
			address = recent.address
		} else if !wasRetained {
			missing = append(missing, hash)
		}
		addresses[hash] = address
	}
	if missing != nil {
		return nil, nil, &MissingBatchesError{Hashes: missing}
	}
	maps.Copy(p.retained, addresses)
	return addresses, pending, nil
}

// replaceRetained sets the retained set, and returns the batches whose deferred drop took effect.
func (p *batchPool) replaceRetained(addresses map[protocol.Hash]store.Address) (dropped []*preparedBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.retained = addresses
	for hash := range p.deferredDrops {
		if _, isRetained := addresses[hash]; !isRetained {
			dropped = append(dropped, p.pending[hash])
			delete(p.pending, hash)
			delete(p.deferredDrops, hash)
		}
	}
	return dropped
}
