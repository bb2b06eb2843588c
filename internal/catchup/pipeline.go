package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The number of blocks downloaded at once grows with each applied one, so a false claim costs little.
	minLookahead = 2
	maxLookahead = 128
	// maxBufferedBytes bounds the batches downloaded ahead. The next block to apply is exempt.
	maxBufferedBytes = 32 << 20
	// unprovenAttempts bounds the peers asked for an object that may not exist.
	unprovenAttempts = 8
	// maxInvalidBlocks bounds the invalid blocks fetched for a height that is only claimed.
	maxInvalidBlocks = 8
	// invalidBlockDelay spaces further fetches for a proven height.
	invalidBlockDelay = 200 * time.Millisecond
)

// blockDownload is one height in the pipeline.
type blockDownload struct {
	height uint64
	// ctx ends when the download is discarded.
	ctx    context.Context
	cancel context.CancelFunc
	// block is nil until it arrives from source.
	block      *protocol.CertifiedBlock
	source     protocol.ValidatorID
	isVerified bool
	// isSuspect means that a batch was unavailable, so the manifest may be false.
	isSuspect    bool
	invalidCount int

	batches []*protocol.Batch
	// unrequested holds the manifest indexes that are neither held nor being fetched.
	unrequested                           []int
	missingCount, fetchCount, bufferBytes int
}

// pipeline belongs to the goroutine of Syncer.Run. Blocks and batches are downloaded before their
// certificates can be checked, because a block's snapshot and parent come from the blocks before it.
type pipeline struct {
	syncer  *Syncer
	ctx     context.Context
	tasks   sync.WaitGroup
	results chan func()
	err     error

	// blocks has consecutive heights, from the one after the last applied.
	blocks    []*blockDownload
	lookahead int
	// verifiedSources holds the source of the last valid block, if any.
	verifiedSources []protocol.ValidatorID
	meanBatchBytes  int
	// isApplying is true while VerifyBlock or ApplyBlock runs.
	isApplying, isPolling bool
}

// startTask runs task on a new goroutine, and the function that it returns on the pipeline's.
func (p *pipeline) startTask(task func() (handleResult func())) {
	p.tasks.Go(func() {
		select {
		case p.results <- task():
		case <-p.ctx.Done():
		}
	})
}

func (p *pipeline) scheduleTasks() {
	appliedHeight := p.syncer.config.GetHeight()
	for len(p.blocks) > 0 && p.blocks[0].height <= appliedHeight {
		p.blocks[0].cancel()
		p.blocks = slices.Delete(p.blocks, 0, 1)
	}
	lastHeight := max(p.syncer.GetTarget(), p.syncer.getHighestClaim())
	if lastHeight <= appliedHeight {
		p.lookahead = minLookahead
	}
	for len(p.blocks) < p.lookahead && appliedHeight+uint64(len(p.blocks)) < lastHeight {
		p.blocks = append(p.blocks, p.startBlock(appliedHeight+uint64(len(p.blocks))+1, 0))
	}
	if len(p.blocks) == 0 {
		return
	}
	if head := p.blocks[0]; head.block != nil && !p.isApplying {
		if !head.isVerified {
			p.verifyBlock(head)
		} else if head.missingCount == 0 {
			p.applyBlock(head)
		}
	}
	p.scheduleBatches()
}

func (p *pipeline) scheduleBatches() {
	limit := p.syncer.config.Fetcher.getConcurrencyLimit()
	fetchCount, bufferBytes := 0, 0
	for _, d := range p.blocks {
		fetchCount += d.fetchCount
		bufferBytes += d.bufferBytes
	}
	for _, d := range p.blocks {
		// Until a block has been applied, only a false claim may have started the pipeline.
		isPlausible := d.isVerified || !d.isSuspect && p.lookahead > minLookahead
		for len(d.unrequested) > 0 && isPlausible {
			hasRoom := fetchCount < limit && bufferBytes+fetchCount*p.meanBatchBytes < maxBufferedBytes
			// Later blocks, whose manifests may be false, cannot starve the verified one.
			if !hasRoom && (!d.isVerified || d.fetchCount >= limit/2) {
				return
			}
			p.startBatch(d)
			fetchCount++
		}
	}
}

func (p *pipeline) startBlock(height uint64, invalidCount int) *blockDownload {
	d := &blockDownload{height: height, invalidCount: invalidCount}
	d.ctx, d.cancel = context.WithCancel(p.ctx)
	request := Request{Hints: slices.Concat(p.verifiedSources, p.syncer.listHints(height)), IsUrgent: p.lookahead == minLookahead}
	if height > p.syncer.GetTarget() {
		request.MaxAttempts = unprovenAttempts
	}
	p.startTask(func() func() {
		if invalidCount >= maxInvalidBlocks {
			time.Sleep(invalidBlockDelay)
		}
		block, source, err := p.syncer.fetchBlock(d.ctx, height, request, nil)
		return func() {
			switch {
			case d.ctx.Err() != nil:
			case errors.Is(err, ErrClosed):
				p.err = err
			case err != nil:
				p.syncer.rejectClaims(height, request.Hints)
				p.discardFrom(d)
			default:
				d.block, d.source = block, source
				d.batches, d.missingCount = make([]*protocol.Batch, len(block.Manifest)), len(block.Manifest)
				for index := range block.Manifest {
					d.unrequested = append(d.unrequested, index)
				}
			}
		}
	})
	return d
}

// discardFrom removes first and the blocks after it.
func (p *pipeline) discardFrom(first *blockDownload) {
	p.blocks = slices.DeleteFunc(p.blocks, func(d *blockDownload) bool {
		if d.height >= first.height {
			d.cancel()
		}
		return d.height >= first.height
	})
	p.lookahead = max(len(p.blocks), minLookahead)
}

func (p *pipeline) startBatch(d *blockDownload) {
	index := d.unrequested[0]
	d.unrequested = d.unrequested[1:]
	d.fetchCount++
	hash, maxAttempts := d.block.Manifest[index], unprovenAttempts
	if d.isVerified {
		maxAttempts = 0
	}
	p.startTask(func() func() {
		config := &p.syncer.config
		batch, err := decodeBatch(config.Network, hash, config.GetLocalBatch(hash))
		if err != nil {
			batch, err = p.syncer.fetchBatch(d.ctx, d.height, hash, maxAttempts)
		}
		return func() {
			d.fetchCount--
			switch {
			case errors.Is(err, ErrClosed):
				p.err = err
			case err != nil:
				d.isSuspect, d.unrequested = true, append(d.unrequested, index)
			default:
				d.batches[index] = batch
				d.missingCount--
				d.bufferBytes += len(batch.Encoded)
				p.meanBatchBytes += (len(batch.Encoded) - p.meanBatchBytes) / 8
			}
		}
	})
}

// startCallback runs callback for the first block, and handleResult unless consensus overtook it.
func (p *pipeline) startCallback(d *blockDownload, callback func() error, handleResult func(error)) {
	p.isApplying = true
	p.startTask(func() func() {
		err := callback()
		return func() {
			p.isApplying = false
			if err == nil || d.ctx.Err() == nil && p.syncer.config.GetHeight() < d.height {
				handleResult(err)
			}
		}
	})
}

func (p *pipeline) verifyBlock(d *blockDownload) {
	config := &p.syncer.config
	p.startCallback(d, func() error { return config.VerifyBlock(d.block) }, func(err error) {
		if err == nil {
			d.isVerified, p.verifiedSources = true, []protocol.ValidatorID{d.source}
			p.syncer.RaiseTarget(d.height)
			return
		}
		config.Logger.Warn("peer served an invalid block", "validator", d.source, "height", d.height, "error", err)
		config.Fetcher.penalizePeer(d.source)
		if d.invalidCount >= maxInvalidBlocks && d.height > p.syncer.GetTarget() {
			p.syncer.rejectClaims(d.height, p.syncer.listHints(d.height))
			p.discardFrom(d)
		}
		for index, other := range p.blocks {
			if other.block != nil && other.source == d.source {
				other.cancel()
				p.blocks[index] = p.startBlock(other.height, other.invalidCount+1)
			}
		}
	})
}

func (p *pipeline) applyBlock(d *blockDownload) {
	config := &p.syncer.config
	p.startCallback(d, func() error { return config.ApplyBlock(p.ctx, d.block, d.batches) }, func(err error) {
		if err != nil {
			p.err = fmt.Errorf("apply block %d: %w", d.height, err)
			return
		}
		p.lookahead = min(p.lookahead+2, maxLookahead)
		// Peers have advanced during a download that only a claim started.
		if d.height == p.syncer.getHighestClaim() {
			p.pollHeight()
		}
	})
}

func (p *pipeline) pollHeight() {
	if p.isPolling {
		return
	}
	p.isPolling = true
	p.startTask(func() func() {
		if height, source, err := p.syncer.fetchHigherHeight(p.ctx, p.syncer.config.GetHeight()); err == nil {
			p.syncer.AddHint(height, source)
		}
		return func() { p.isPolling = false }
	})
}
