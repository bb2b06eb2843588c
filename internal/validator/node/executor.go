package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// errSuperseded reports work on a block whose height, or whose parent's, another block has taken.
var errSuperseded = errors.New("block is superseded")

// executionRetryInterval separates attempts to execute a block after a stored batch proved damaged.
const executionRetryInterval = 20 * time.Millisecond

// executeBlock executes the manifest at height on parentHash, which is the head or an executed descendant of it.
func (n *node) executeBlock(parentHash protocol.Hash, height uint64, timestamp protocol.Time, period uint32, manifest protocol.Manifest) (*execution.Execution, error) {
	for {
		head := n.ledger.Head()
		var execution *execution.Execution
		parent, err := n.obtainParentExecution(head, parentHash, height)
		if err == nil {
			execution, err = n.ledger.Execute(parent, timestamp, period, manifest)
		}
		// A concurrent commit changes what a nil parent means, so the result would be of another block. That of parent itself does not.
		if currentHash := n.ledger.Head().Hash; currentHash == head.Hash || currentHash == parentHash && err == nil {
			return execution, err
		}
	}
}

// obtainParentExecution returns nil if parentHash is head. It repeats an execution that was evicted, with
// the batches that the ledger holds: a download would reveal the seat of buildBlock.
func (n *node) obtainParentExecution(head *execution.Head, parentHash protocol.Hash, childHeight uint64) (*execution.Execution, error) {
	if head.Hash == parentHash {
		return nil, nil
	}
	parent, isExecuted := n.candidates.findBlock(parentHash)
	if !isExecuted || childHeight <= head.Header.Height+1 {
		return nil, errSuperseded
	}
	if parent.execution != nil {
		return parent.execution, nil
	}
	execution, err := n.executeBlock(parent.parentHash, parent.height, parent.timestamp, parent.period, parent.manifest)
	if err == nil {
		n.candidates.addExecution(parentHash, parent.parentHash, execution)
	}
	return execution, err
}

// buildBlock reveals a proposer seat, so it must cause no packet, log line or metric.
func (n *node) buildBlock(request consensus.BuildBlock) (*protocol.Block, error) {
	if request.Period == 0 && n.pool.HasMissedBatches() {
		return nil, errSuperseded // The next best seat proposes, with no delay.
	}
	block := &protocol.Block{
		Header: protocol.Header{
			Period:        request.Period,
			Proposer:      request.Proposer,
			ProposerProof: request.ProposerProof,
			SeedSignature: request.SeedSignature,
		},
		Manifest: request.LimitManifest(n.batchSource.SelectBatches(request.Ancestors...)),
	}
	height := request.Parent.Header.Height + 1
	block.Manifest = n.ledger.TrimManifest(height, block.Manifest)
	n.ledger.RetainBatches(height, block.Manifest)
	execution, err := n.executeBlock(request.ParentHash, height, request.Timestamp, request.Period, block.Manifest)
	if err != nil {
		return nil, err
	}
	execution.FillHeader(&block.Header)
	if err := verify.FillHeader(n.network, n.parameters, &request.Parent.Header, &block.Header); err != nil {
		return nil, err
	}
	n.candidates.addExecution(block.Header.Hash(n.network), request.ParentHash, execution)
	return block, nil
}

// obtainExecution obtains the batches of block and executes it, unless that has been done. It returns
// once it has a verdict, the block is superseded, or ctx ends.
func (n *node) obtainExecution(ctx context.Context, hash protocol.Hash, block *protocol.Block, holders []protocol.ValidatorID) (*execution.Execution, error) {
	header := &block.Header
	for {
		// The retention precedes the download, so the pool can drop no batch between its arrival and the execution.
		isComplete := n.ledger.RetainBatches(header.Height, block.Manifest)
		if executed, _ := n.candidates.findBlock(hash); executed.execution != nil && isComplete {
			return executed.execution, nil
		}
		startTime := time.Now()
		err := n.pool.Require(ctx, block, holders)
		executionTime := n.metrics.observeTask("obtain_batches", startTime)
		if err != nil {
			return nil, err
		}
		execution, err := n.executeInSlot(ctx, block)
		if err == nil {
			n.metrics.observeTask("execute", executionTime)
			if err := execution.CheckHeader(header); err != nil {
				return nil, err
			}
			n.candidates.addExecution(hash, header.Parent, execution)
			return execution, nil
		}
		if !isMissingBatches(err) {
			return nil, err
		}
		if !sleep(ctx, executionRetryInterval) {
			return nil, ctx.Err()
		}
	}
}

// executeInSlot waits only for other executions, which never wait for the network.
func (n *node) executeInSlot(ctx context.Context, block *protocol.Block) (*execution.Execution, error) {
	select {
	case n.candidates.executionSlots <- struct{}{}:
		defer func() { <-n.candidates.executionSlots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return n.executeBlock(block.Header.Parent, block.Header.Height, block.Header.Timestamp, block.Header.Period, block.Manifest)
}

// validateBlock reports false if it reached no verdict.
func (n *node) validateBlock(ctx context.Context, request consensus.ValidateBlock) (consensus.BlockValidated, bool) {
	arrivalTime := time.Now()
	var executed *execution.Execution
	err := n.sets.checkHeader(&request.Parent.Header, &request.Block.Header)
	if err == nil {
		executed, err = n.obtainExecution(ctx, request.Hash, request.Block, request.Holders)
	}
	switch {
	case err == nil:
		return consensus.BlockValidated{
			Hash:                  request.Hash,
			OmitsOverdueBatch:     n.pool.OmitsOverdueBatch(request.Block, arrivalTime, request.Ancestors...),
			ListsUndecodableBatch: executed.ListsUndecodableBatch,
		}, true
	case verify.GetCause(err) != "" || errors.Is(err, execution.ErrInvalidBlock) || errors.Is(err, dataplane.ErrInvalidBatch):
		n.logger.Warn("proposed block is invalid", "height", request.Block.Header.Height, "proposer", request.Block.Header.Proposer, "error", err)
		return consensus.BlockValidated{Hash: request.Hash, Err: err}, true
	case ctx.Err() == nil && !isSuperseded(err):
		n.logger.Error("block validation failed", "height", request.Block.Header.Height, "error", err)
	}
	return consensus.BlockValidated{}, false
}

func isMissingBatches(err error) bool {
	_, isMissing := errors.AsType[*batchstore.MissingBatchesError](err)
	return isMissing
}

func isSuperseded(err error) bool {
	return errors.Is(err, errSuperseded) || errors.Is(err, execution.ErrStaleExecution)
}

// commitBlock commits the certified child of the head, unless its height is applied already.
func (n *node) commitBlock(ctx context.Context, block *protocol.CertifiedBlock, execution *execution.Execution) error {
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	height := block.Header.Height
	if n.ledger.Head().Header.Height >= height {
		return nil
	}
	startTime := time.Now()
	if err := n.ledger.Commit(block, execution); err != nil {
		return fmt.Errorf("commit block %d: %w", height, err)
	}
	n.metrics.observeTask("commit", startTime)
	n.timeline.RecordBlock(height, n.ledger.GetHeadTime())
	n.options.OnPhase("committed", block.Header.Timestamp)
	n.pool.OnCommit(&block.Block)
	n.candidates.releaseUpTo(height)
	if err := n.updateMembership(); err != nil {
		// The syncer ignores an error for a block that is applied, and the core would never get this block.
		n.tasks.Go(func() error { return err })
		return err
	}
	n.postEvent(ctx, consensus.BlockApplied{Block: block})
	n.logger.Debug("block applied", "height", height, "entries", block.Header.EntryCount, "batches", len(block.Manifest), "period", block.Certificate.CommitPeriod)
	return nil
}

// applyCertifiedBlock applies a block that consensus decided.
func (n *node) applyCertifiedBlock(ctx context.Context, request consensus.ApplyBlock) error {
	height := request.Block.Header.Height
	n.timeline.RecordCertificate(height)
	n.pool.OnCertificate(&request.Block.Block)
	heightContext := n.candidates.getContext(ctx, height)
	execution, err := n.obtainExecution(heightContext, request.Hash, &request.Block.Block, request.Holders)
	if err != nil {
		if heightContext.Err() != nil || n.ledger.Head().Header.Height >= height {
			return nil //nolint:nilerr // The validator is stopping, or catch-up has applied the block.
		}
		return fmt.Errorf("execute certified block %d: %w", height, err)
	}
	return n.commitBlock(ctx, request.Block, execution)
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
