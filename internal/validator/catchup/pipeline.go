package catchup

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// Above the target, the number of blocks downloaded at once grows with each applied one, so a false claim costs little.
	minLookahead = 2
	maxLookahead = 128
	// unprovenAttempts bounds the peers asked for an object that may not exist.
	unprovenAttempts = 8
	// maxInvalidBlocks bounds the invalid blocks fetched for a height that is only claimed.
	maxInvalidBlocks = 8
	// invalidBlockDelay spaces further fetches for a proven height.
	invalidBlockDelay = 200 * time.Millisecond
	// progressInterval is how often downloads are compared with a height that consensus also advances.
	progressInterval = 200 * time.Millisecond
)

// blockDownload is one height in the pipeline.
type blockDownload struct {
	height uint64
	fetch  *fetch
	// block is nil until it arrives from source.
	block      *protocol.CertifiedBlock
	source     protocol.ValidatorID
	isVerified bool
	// isSuspect means that a batch was unavailable, so the manifest may be false.
	isSuspect    bool
	invalidCount int
	// entries is a prefix of the manifest. The first heldCount of them have their batch.
	entries   []*batchEntry
	heldCount int
}

// pipeline downloads blocks and batches before their certificates can be checked, because a block's
// snapshot and parent come from the blocks before it.
type pipeline struct {
	isStarted, isPipelineChanged bool
	pipelineDeadline             Instant
	progressDue, pollDue         Instant
	polledHeight                 uint64

	// blocks has consecutive heights, from the one after the last applied.
	blocks    []*blockDownload
	lookahead int
	// excessWait is by how much the latest blocks have waited longer for their batches than ledgerRateFactor allows.
	excessWait time.Duration
	// headSince is when blocks[0] was verified, less excessWait, and remoteActiveAt when another firm was last asked for a batch.
	headSince, remoteActiveAt Instant
	// verifiedSources holds the source of the last valid block, if any.
	verifiedSources []protocol.ValidatorID
	// busyBlock awaits BlockVerified or BlockApplied.
	busyBlock  *blockDownload
	ledgerRate ledgerRateMeter
}

func newPipeline() pipeline {
	return pipeline{lookahead: minLookahead, pipelineDeadline: Never, pollDue: Never}
}

func (c *Core) startPipeline() {
	c.isStarted, c.isPipelineChanged = true, true
	c.pollDue, c.polledHeight = c.now+pollInterval, c.config.Host.GetHeight()
}

func (c *Core) advancePipeline() {
	if !c.isPipelineChanged && c.now < c.pipelineDeadline {
		return
	}
	c.isPipelineChanged = false
	appliedHeight := c.config.Host.GetHeight()
	if c.now >= c.pollDue {
		if appliedHeight == c.polledHeight {
			c.pollHeights()
		}
		c.pollDue, c.polledHeight = c.now+pollInterval, appliedHeight
	}
	if c.isStarted {
		c.startBlocks(appliedHeight)
		c.advanceHead()
		c.startBatches()
	}
	if c.now >= c.progressDue {
		c.progressDue = c.now + progressInterval
		c.expireDelegatedEntries()
		if len(c.blocks) > 0 && c.blocks[0].isVerified {
			c.excludeSlowSiblings(c.blocks[0])
		}
	}
	c.pipelineDeadline = c.pollDue
	if len(c.blocks) > 0 || len(c.delegatedEntries) > 0 {
		c.querySiblings()
		c.pipelineDeadline = min(c.pollDue, c.progressDue)
	}
}

func (c *Core) startBlocks(appliedHeight uint64) {
	if len(c.blocks) == 0 {
		c.remoteActiveAt, c.excessWait = c.now, 0
	}
	for len(c.blocks) > 0 && c.blocks[0].height <= appliedHeight {
		c.releaseBlock(c.blocks[0])
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
	lastHeight := max(c.target, c.highestClaim)
	if lastHeight <= appliedHeight {
		c.lookahead = minLookahead
	}
	lastHeight = min(lastHeight, max(appliedHeight+uint64(c.lookahead), min(appliedHeight+maxLookahead, c.target)))
	for height := appliedHeight + uint64(len(c.blocks)) + 1; height <= lastHeight; height++ {
		c.blocks = append(c.blocks, c.startBlock(height, 0))
	}
}

func (c *Core) startBlock(height uint64, invalidCount int) *blockDownload {
	d := &blockDownload{height: height, invalidCount: invalidCount}
	d.fetch = &fetch{request: newBlockRequest(height), block: d, height: height}
	d.fetch.request.Hints = slices.Concat(c.verifiedSources, c.listHints(height))
	if height > c.target {
		d.fetch.request.MaxAttempts = unprovenAttempts
	}
	if invalidCount >= maxInvalidBlocks {
		d.fetch.retryAt = c.now + invalidBlockDelay
	}
	c.startFetch(d.fetch)
	return d
}

func (c *Core) releaseBlock(d *blockDownload) {
	c.endFetch(d.fetch)
	for _, entry := range d.entries {
		c.removeEntry(entry)
	}
	d.entries = nil
}

func (c *Core) receiveBlock(d *blockDownload, block *protocol.CertifiedBlock, from protocol.ValidatorID) {
	d.block, d.source, c.isPipelineChanged = block, from, true
}

// failBlock rejects the claims of d's height, and removes d and the blocks after it.
func (c *Core) failBlock(d *blockDownload) {
	c.rejectClaims(d.height, d.fetch.request.Hints)
	index := slices.Index(c.blocks, d)
	for _, later := range c.blocks[index:] {
		c.releaseBlock(later)
	}
	c.blocks = slices.Delete(c.blocks, index, len(c.blocks))
	c.lookahead, c.isPipelineChanged = max(len(c.blocks), minLookahead), true
}

// startBatches adds entries in height order, as far as the buffer allows.
func (c *Core) startBatches() {
	for _, d := range c.blocks {
		// Above the target, and until a block has been applied, only a false claim may have started the pipeline.
		isExpected := d.height <= c.target || c.lookahead > minLookahead
		isPlausible := d.isVerified || d.block != nil && isExpected && !d.isSuspect
		for isPlausible && len(d.entries) < len(d.block.Manifest) {
			if !d.isVerified && c.pipelineBytes >= c.getBufferBytes() {
				return
			}
			d.entries = append(d.entries, c.addEntry(batchKey{d.height, d.block.Manifest[len(d.entries)]}, d))
		}
	}
}

// advanceHead verifies or applies the first block.
func (c *Core) advanceHead() {
	if len(c.blocks) == 0 || c.blocks[0].block == nil || c.busyBlock != nil {
		return
	}
	head := c.blocks[0]
	if !head.isVerified {
		c.busyBlock = head
		c.emitAction(VerifyBlock{head.block, head.source})
		return
	}
	for head.heldCount < len(head.entries) && head.entries[head.heldCount].batch != nil {
		head.heldCount++
	}
	if head.heldCount < len(head.block.Manifest) {
		return
	}
	batches, blockBytes := make([]*protocol.Batch, len(head.entries)), 0
	for index, entry := range head.entries {
		batches[index] = entry.batch
		blockBytes += len(entry.batch.Encoded)
	}
	c.busyBlock = head
	c.meanBlockBytes += (blockBytes - c.meanBlockBytes) / 4
	roundDuration := time.Duration(min(head.block.Header.Timestamp-c.ledgerRate.lastTimestamp, protocol.Time(time.Hour.Milliseconds()))) * time.Millisecond
	c.excessWait = min(max(c.now-c.headSince-roundDuration/ledgerRateFactor, 0), maxSiblingWait)
	c.ledgerRate.recordBlock(&head.block.Header, blockBytes)
	action := ApplyBlock{Block: head.block, Batches: batches}
	if len(c.blocks) > 1 {
		action.Child = c.blocks[1].block
		for _, entry := range c.blocks[1].entries {
			if entry.batch != nil {
				action.ChildBatches = append(action.ChildBatches, entry.batch)
			}
		}
	}
	c.emitAction(action)
}

func (c *Core) finishVerification(isValid bool) {
	d := c.busyBlock
	c.busyBlock, c.isPipelineChanged = nil, true
	// A block that consensus overtook fails verification through no fault of its source.
	if !slices.Contains(c.blocks, d) || c.config.Host.GetHeight() >= d.height {
		return
	}
	if !isValid {
		c.rejectBlock(d)
		return
	}
	d.isVerified, c.headSince, c.verifiedSources = true, c.now-c.excessWait, []protocol.ValidatorID{d.source}
	c.raiseTarget(d.height, nil)
	for _, entry := range d.entries {
		c.fetchEntry(entry)
	}
}

// rejectBlock fetches again every block that came from the source of invalid.
func (c *Core) rejectBlock(invalid *blockDownload) {
	c.getSource(invalid.source).avoidUntil = c.now + invalidPenalty
	if invalid.invalidCount >= maxInvalidBlocks && invalid.height > c.target {
		c.failBlock(invalid)
	}
	for index, d := range c.blocks {
		if d.block != nil && d.source == invalid.source {
			c.releaseBlock(d)
			c.blocks[index] = c.startBlock(d.height, d.invalidCount+1)
		}
	}
}

func (c *Core) finishApplication() {
	// Peers have advanced during a download that only a claim started.
	if c.busyBlock.height == c.highestClaim {
		c.pollHeights()
	}
	c.busyBlock, c.isPipelineChanged = nil, true
	c.lookahead = min(c.lookahead+2, maxLookahead)
}
