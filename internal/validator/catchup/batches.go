package catchup

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The batches that are downloaded ahead take at most bufferedSeconds of the ledger, from minBufferBytes to maxBufferBytes, or
	// bufferedBlockCount recent blocks if that is more. The next block to apply is exempt. Those that siblings delegated take as much again.
	minBufferBytes, maxBufferBytes      = 32 << 20, 96 << 20
	bufferedSeconds, bufferedBlockCount = 8, 2
	// A batch that this validator held already shares its bytes with the mempool, so it counts for its length over localBytesDivisor.
	localBytesDivisor = 2
	// minEntryBytes is the least that an entry counts for, which bounds their number.
	minEntryBytes = 4 << 10
	// A batch that only siblings need is kept for delegationLifetime after their last request.
	delegationLifetime = 5 * time.Second
)

// batchEntry is a certified batch that the pipeline or a sibling needs.
type batchEntry struct {
	key batchKey
	// block is nil unless the pipeline needs the batch.
	block *blockDownload
	// batch is nil until it has been loaded or fetched.
	batch     *protocol.Batch
	fetch     *fetch
	isLoading bool
	// countedBytes is an estimate until the batch arrives.
	countedBytes int

	isDelegated bool
	// waiters have been sent typeDeferral.
	waiters []protocol.ValidatorID
	expiry  Instant
}

type batchTable struct {
	entries map[batchKey]*batchEntry
	loads   map[TaskID]*batchEntry
	// delegatedEntries, oldest first, were created for a sibling. Some have since joined a block.
	delegatedEntries []*batchEntry
	// pipelineBytes counts the entries that have a block, and delegatedBytes the others.
	pipelineBytes, delegatedBytes int
	meanBlockBytes                int
}

func newBatchTable() batchTable {
	return batchTable{entries: make(map[batchKey]*batchEntry), loads: make(map[TaskID]*batchEntry)}
}

func (c *Core) getBufferBytes() int {
	byteCount := min(max(int(bufferedSeconds*c.ledgerRate.getBytesPerSecond()), minBufferBytes), maxBufferBytes)
	// Under heavy jitter a block takes many seconds from its request to its last batch.
	if c.remoteLane.window.hasHeavyJitter() {
		byteCount = maxBufferBytes
	}
	return max(byteCount, bufferedBlockCount*c.meanBlockBytes)
}

func (t *batchTable) setCountedBytes(entry *batchEntry, byteCount int) {
	total := &t.delegatedBytes
	if entry.block != nil {
		total = &t.pipelineBytes
	}
	*total += byteCount - entry.countedBytes
	entry.countedBytes = byteCount
}

// mustWaitForRoom bounds the memory when batches turn out larger than their estimates.
func (c *Core) mustWaitForRoom(entry *batchEntry) bool {
	return entry.block != nil && !entry.block.isVerified && c.pipelineBytes > c.getBufferBytes()*9/8
}

// addEntry returns the entry of key, and starts to obtain its batch if it is new. block may be nil.
func (c *Core) addEntry(key batchKey, block *blockDownload) *batchEntry {
	entry := c.entries[key]
	if entry == nil {
		entry = &batchEntry{key: key, block: block, isLoading: true}
		c.entries[key] = entry
		// A load does not wait for room, and a false manifest can list the largest local batches at every height.
		c.setCountedBytes(entry, max(c.getMeanBytes(KindCertifiedBatch), protocol.MaxBatchBytes/localBytesDivisor))
		task := c.allocateTask()
		c.loads[task] = entry
		c.emitAction(LoadBatch{task, key.hash})
	} else if block != nil {
		byteCount := entry.countedBytes
		c.setCountedBytes(entry, 0)
		entry.block = block
		c.setCountedBytes(entry, byteCount)
		c.fetchEntry(entry)
	}
	return entry
}

func (c *Core) removeEntry(entry *batchEntry) {
	if c.entries[entry.key] == entry {
		delete(c.entries, entry.key)
		c.setCountedBytes(entry, 0)
		c.endFetch(entry.fetch)
		entry.batch, entry.fetch = nil, nil
	}
}

func (c *Core) finishLoad(event ObjectChecked) {
	entry := c.loads[event.Task]
	delete(c.loads, event.Task)
	if entry == nil || c.entries[entry.key] != entry {
		return
	}
	entry.isLoading = false
	if event.IsValid {
		c.storeBatch(entry, event.Batch, len(event.Batch.Encoded)/localBytesDivisor)
	} else {
		c.setCountedBytes(entry, max(c.getMeanBytes(KindCertifiedBatch), minEntryBytes))
		c.isPipelineChanged = true
		c.fetchEntry(entry)
	}
}

// fetchEntry makes sure that a missing batch is being fetched, without limit if its block is verified.
func (c *Core) fetchEntry(entry *batchEntry) {
	if entry.batch != nil || entry.isLoading {
		return
	}
	maxAttempts := unprovenAttempts
	if entry.block != nil && entry.block.isVerified {
		maxAttempts = 0
	}
	if entry.fetch != nil {
		entry.fetch.request.MaxAttempts = maxAttempts
		c.scheduleFetch(entry.fetch)
		return
	}
	entry.fetch = &fetch{request: entry.key.newRequest(), batch: entry, height: entry.key.height}
	entry.fetch.request.MaxAttempts = maxAttempts
	c.startFetch(entry.fetch)
}

func (c *Core) storeBatch(entry *batchEntry, batch *protocol.Batch, countedBytes int) {
	entry.batch, entry.fetch = batch, nil
	c.setCountedBytes(entry, max(countedBytes, minEntryBytes))
	c.notifyWaiters(entry)
	c.isPipelineChanged = true
	if entry.block == nil {
		c.evictDelegatedEntries()
	}
}

// failBatch leaves the entry in place, so that a sibling's next delegation is refused.
func (c *Core) failBatch(entry *batchEntry) {
	entry.fetch = nil
	if entry.block != nil {
		entry.block.isSuspect = true
	}
	c.notifyWaiters(entry)
}

func (c *Core) notifyWaiters(entry *batchEntry) {
	for _, waiter := range entry.waiters {
		c.emitAction(Send{waiter, &Message{messageType: typeAvailable, key: entry.key.encodeKey()}})
	}
	entry.waiters = nil
}

func (t *batchTable) findEntry(key []byte) *batchEntry {
	height, hash, isValid := ParseBatchKey(key)
	if !isValid {
		return nil
	}
	return t.entries[batchKey{height, hash}]
}

func (c *Core) receiveAvailable(from protocol.ValidatorID, message *Message) {
	entry := c.findEntry(message.key)
	if entry != nil && entry.fetch != nil && c.findSibling(from) != nil {
		entry.fetch.retryAt = 0
		c.scheduleFetch(entry.fetch)
	}
}

// deferDelegation reports whether this validator is obtaining the batch that a sibling delegated.
func (c *Core) deferDelegation(from protocol.ValidatorID, request *Message) bool {
	height, hash, isValid := ParseBatchKey(request.key)
	if !isValid || !c.isStarted || c.findSibling(from) == nil || height <= c.config.Host.GetStoredHeight() {
		return false
	}
	entry := c.entries[batchKey{height, hash}]
	if entry == nil {
		if c.evictDelegatedEntries(); c.delegatedBytes >= c.getBufferBytes() {
			return false
		}
		entry = c.addEntry(batchKey{height, hash}, nil)
		c.delegatedEntries, c.isPipelineChanged = append(c.delegatedEntries, entry), true
	}
	entry.isDelegated, entry.expiry = true, c.now+delegationLifetime
	if !entry.isLoading && entry.fetch == nil {
		return false
	}
	if !slices.Contains(entry.waiters, from) {
		entry.waiters = append(entry.waiters, from)
	}
	return true
}

// evictDelegatedEntries removes the oldest held batches while the buffer is full.
func (c *Core) evictDelegatedEntries() {
	for _, entry := range c.delegatedEntries {
		if c.delegatedBytes < c.getBufferBytes() {
			return
		}
		if entry.block == nil && entry.batch != nil {
			c.removeEntry(entry)
		}
	}
}

func (c *Core) expireDelegatedEntries() {
	c.delegatedEntries = slices.DeleteFunc(c.delegatedEntries, func(entry *batchEntry) bool {
		if entry.block == nil && entry.expiry <= c.now {
			c.removeEntry(entry)
		}
		return entry.block != nil || c.entries[entry.key] != entry
	})
}
