package catchup

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SyncerConfig connects a Syncer to the local ledger. VerifyBlock and ApplyBlock are called one at a
// time, in height order; their errors are ignored if GetHeight has meanwhile reached the block. The other
// functions are called concurrently.
type SyncerConfig struct {
	Network protocol.Network
	Fetcher *Fetcher
	// GetHeight returns the height of the last applied block, without blocking.
	GetHeight func() uint64
	// GetStoredHeight returns the height that is advertised to peers. It exceeds GetHeight while a gap
	// is being repaired. The default is GetHeight.
	GetStoredHeight func() uint64
	// ReadBlock and ReadBatch serve peers from the certified history. Their arguments come from peers
	// unchecked, because a validator that is repairing a gap can serve blocks above its height.
	ReadBlock func(height uint64) (*protocol.CertifiedBlock, error)
	ReadBatch func(height uint64, hash protocol.Hash) ([]byte, error)
	// ReadLocalBatch returns the encoding of a batch that this validator already holds, or nil. LoadLocalBatch returns it parsed.
	ReadLocalBatch func(hash protocol.Hash) []byte
	LoadLocalBatch func(hash protocol.Hash) *protocol.Batch
	// VerifyBlock checks the header and certificate of the block after the last applied one.
	VerifyBlock func(block *protocol.CertifiedBlock) error
	// ApplyBlock applies a verified block, given all its batches in manifest order.
	ApplyBlock func(ctx context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch) error
	// PrepareChild runs during the ApplyBlock of parent, and may do part of the next VerifyBlock and ApplyBlock. child is
	// unverified, and batches are some of those in its manifest.
	PrepareChild func(parent *protocol.Header, child *protocol.CertifiedBlock, batches []*protocol.Batch)
	// Logger is optional.
	Logger *slog.Logger
}

// Syncer connects the block pipeline of a Fetcher's Core to the ledger. It is safe for concurrent use.
type Syncer struct {
	*Downloader
	config SyncerConfig
	// blockActions holds the one outstanding VerifyBlock or ApplyBlock.
	blockActions chan Action
	// storedHeight caches GetStoredHeight, which may wait for a commit.
	storedHeight atomic.Uint64
}

// NewSyncer starts serving the certified history through config.Fetcher.
func NewSyncer(config SyncerConfig) *Syncer {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.GetStoredHeight == nil {
		config.GetStoredHeight = config.GetHeight
	}
	s := &Syncer{Downloader: NewDownloader(config.Network, config.Fetcher), config: config, blockActions: make(chan Action, 1)}
	s.storedHeight.Store(config.GetStoredHeight())
	config.Fetcher.Serve(KindCertifiedBlock, s.serveBlock)
	config.Fetcher.Serve(KindCertifiedBatch, s.serveBatch)
	config.Fetcher.mutex.Lock()
	defer config.Fetcher.mutex.Unlock()
	config.Fetcher.syncer = s
	return s
}

// RaiseTarget records that a verified quorum proves the block at height. The Syncer does not stop
// asking until it is applied. hints are peers that probably hold it.
func (s *Syncer) RaiseTarget(height uint64, hints ...protocol.ValidatorID) {
	s.config.Fetcher.handleEvent(TargetRaised{height, slices.Clone(hints)})
}

// AddHint records that peer claims to hold the block at height. A claim causes a bounded number of
// requests, and never moves the target.
func (s *Syncer) AddHint(height uint64, peer protocol.ValidatorID) {
	s.config.Fetcher.handleEvent(HeightClaimed{height, peer})
}

// GetTarget returns the highest height that RaiseTarget or a verified block has proved.
func (s *Syncer) GetTarget() uint64 {
	s.config.Fetcher.mutex.Lock()
	defer s.config.Fetcher.mutex.Unlock()
	return s.config.Fetcher.core.GetTarget()
}

// Run catches up whenever the validator is behind. It returns nil when ctx ends, or else the first
// error of ApplyBlock. No VerifyBlock or ApplyBlock runs after it returns.
func (s *Syncer) Run(ctx context.Context) error {
	fetcher := s.config.Fetcher
	fetcher.handleEvent(SyncStarted{})
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-fetcher.closed:
			return ErrClosed
		case action := <-s.blockActions:
			if err := s.performBlockAction(ctx, action); err != nil && ctx.Err() == nil {
				return err
			}
		}
	}
	return nil
}

func (s *Syncer) performBlockAction(ctx context.Context, action Action) error {
	config := &s.config
	switch action := action.(type) {
	case VerifyBlock:
		height, err := action.Block.Header.Height, config.VerifyBlock(action.Block)
		if err != nil && config.GetHeight() < height {
			config.Logger.Warn("peer served an invalid block", "validator", action.Source, "height", height, "error", err)
		}
		config.Fetcher.handleEvent(BlockVerified{IsValid: err == nil})
	case ApplyBlock:
		var preparation sync.WaitGroup
		if action.Child != nil {
			preparation.Go(func() { config.PrepareChild(&action.Block.Header, action.Child, action.ChildBatches) })
		}
		height, err := action.Block.Header.Height, config.ApplyBlock(ctx, action.Block, action.Batches)
		preparation.Wait()
		if err != nil && config.GetHeight() < height {
			return fmt.Errorf("apply block %d: %w", height, err)
		}
		s.storedHeight.Store(config.GetStoredHeight())
		config.Fetcher.handleEvent(BlockApplied{})
	}
	return nil
}
