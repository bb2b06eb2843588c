package node

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxExecutionBytes bounds the executions in memory, to about 16 blocks of the peak load.
	maxExecutionBytes = 128 << 20
	// minKeptExecutions are kept whatever their size: a block and its child.
	minKeptExecutions = 2
	// maxRunningExecutions bounds the memory of proposals that all wait for one withheld batch, once it arrives.
	maxRunningExecutions = 2
)

// candidates holds the executed blocks and the running work of the heights above the head.
type candidates struct {
	// executionSlots has an element for each running execution of a peer's block.
	executionSlots chan struct{}

	mutex         sync.Mutex
	appliedHeight uint64
	blocks        map[protocol.Hash]*executedBlock
	// cached has the blocks whose execution is in memory, least recently used first.
	cached        []*executedBlock
	maxCacheBytes int
	contexts      map[uint64]heightContext
}

// executedBlock has what a repetition of its execution needs.
type executedBlock struct {
	parentHash protocol.Hash
	height     uint64
	timestamp  protocol.Time
	period     uint32
	manifest   protocol.Manifest
	execution  *execution.Execution // nil after eviction
	byteCount  int                  // of execution
}

type heightContext struct {
	context.Context
	cancel context.CancelFunc
}

func newCandidates() *candidates {
	return &candidates{
		executionSlots: make(chan struct{}, maxRunningExecutions),
		blocks:         make(map[protocol.Hash]*executedBlock), maxCacheBytes: maxExecutionBytes, contexts: make(map[uint64]heightContext),
	}
}

// getContext returns a context that ends with parent, or when height is applied.
func (c *candidates) getContext(parent context.Context, height uint64) context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, exists := c.contexts[height]
	if !exists {
		entry.Context, entry.cancel = context.WithCancel(parent)
		if height <= c.appliedHeight {
			entry.cancel()
		} else {
			c.contexts[height] = entry
		}
	}
	return entry.Context
}

// findBlock reports false unless this process has executed the block, and its height is above the head.
func (c *candidates) findBlock(hash protocol.Hash) (executedBlock, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	block := c.blocks[hash]
	if block == nil {
		return executedBlock{}, false
	}
	if index := slices.Index(c.cached, block); index >= 0 {
		c.cached = append(slices.Delete(c.cached, index, index+1), block)
	}
	return *block, true
}

// addExecution stores the execution of a child of parentHash, and evicts the least recently used ones.
func (c *candidates) addExecution(hash, parentHash protocol.Hash, execution *execution.Execution) {
	execution.SetBlockHash(hash)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.blocks[hash]; execution.Height <= c.appliedHeight || previous != nil && previous.execution != nil {
		return
	}
	added := &executedBlock{parentHash, execution.Height, execution.Timestamp, execution.Period, execution.ProposedManifest, execution, execution.EstimateBytes()}
	c.blocks[hash], c.cached = added, append(c.cached, added)
	byteCount := 0
	for _, block := range c.cached {
		byteCount += block.byteCount
	}
	for byteCount > c.maxCacheBytes && len(c.cached) > minKeptExecutions {
		byteCount -= c.cached[0].byteCount
		c.cached[0].execution = nil
		c.cached = slices.Delete(c.cached, 0, 1)
	}
}

func (c *candidates) releaseUpTo(height uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appliedHeight = height
	maps.DeleteFunc(c.blocks, func(_ protocol.Hash, block *executedBlock) bool { return block.height <= height })
	c.cached = slices.DeleteFunc(c.cached, func(block *executedBlock) bool { return block.height <= height })
	for contextHeight, entry := range c.contexts {
		if contextHeight <= height {
			entry.cancel()
			delete(c.contexts, contextHeight)
		}
	}
}
