package catchup

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A peer's height is polled each pollInterval in which the local height did not change.
	pollInterval = 3 * time.Second
	pollAttempts = 3
	// progressInterval is how often downloads are compared with a height that consensus also advances.
	progressInterval = 200 * time.Millisecond
	// claimPenalty is how long a peer's claims are ignored after one led to no block.
	claimPenalty = 10 * time.Second
	maxHints     = 4
)

// SyncerConfig connects a Syncer to the local ledger. VerifyBlock and ApplyBlock are called one at a
// time, in height order; their errors are ignored if GetHeight has meanwhile reached the block. The other
// functions are called concurrently.
type SyncerConfig struct {
	Network protocol.Network
	Fetcher *Fetcher
	// GetHeight returns the height of the last applied block.
	GetHeight func() uint64
	// GetStoredHeight returns the height that is advertised to peers. It exceeds GetHeight while a gap
	// is being repaired. The default is GetHeight.
	GetStoredHeight func() uint64
	// ReadBlock and ReadBatch serve peers from the certified history. Their arguments come from peers
	// unchecked, because a validator that is repairing a gap can serve blocks above its height.
	ReadBlock func(height uint64) (*protocol.CertifiedBlock, error)
	ReadBatch func(height uint64, hash protocol.Hash) ([]byte, error)
	// GetLocalBatch returns an encoded batch that this validator already holds, or nil.
	GetLocalBatch func(hash protocol.Hash) []byte
	// VerifyBlock checks the header and certificate of the block after the last applied one.
	VerifyBlock func(block *protocol.CertifiedBlock) error
	// ApplyBlock applies a verified block, given all its batches in manifest order.
	ApplyBlock func(ctx context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch) error
	// Logger is optional.
	Logger *slog.Logger
}

// claim is a height that a peer reported without proof.
type claim struct {
	height      uint64
	ignoreUntil time.Time
}

// Syncer downloads certified blocks and applies them in order. It is safe for concurrent use.
type Syncer struct {
	config SyncerConfig
	wake   chan struct{}

	mutex       sync.Mutex
	target      uint64
	targetHints []protocol.ValidatorID
	claims      map[protocol.ValidatorID]claim
	// highestClaim caches the maximum over claims.
	highestClaim uint64
}

// NewSyncer starts serving the certified history through config.Fetcher.
func NewSyncer(config SyncerConfig) *Syncer {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.GetStoredHeight == nil {
		config.GetStoredHeight = config.GetHeight
	}
	s := &Syncer{config: config, wake: make(chan struct{}, 1), claims: make(map[protocol.ValidatorID]claim)}
	s.serveHistory()
	return s
}

// RaiseTarget records that a verified quorum proves the block at height. The Syncer does not stop
// asking until it is applied. hints are peers that probably hold it.
func (s *Syncer) RaiseTarget(height uint64, hints ...protocol.ValidatorID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height > s.target {
		s.target, s.targetHints = height, slices.Clone(hints[:min(len(hints), maxHints)])
		signalWake(s.wake)
	}
}

// AddHint records that peer claims to hold the block at height. A claim causes a bounded number of
// requests, and never moves the target.
func (s *Syncer) AddHint(height uint64, peer protocol.ValidatorID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.claims[peer]; height > known.height && !known.ignoreUntil.After(time.Now()) {
		s.claims[peer] = claim{height: height}
		if height > s.highestClaim {
			s.highestClaim = height
			signalWake(s.wake)
		}
	}
}

// GetTarget returns the highest height that RaiseTarget or a verified block has proved.
func (s *Syncer) GetTarget() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.target
}

func (s *Syncer) getHighestClaim() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.highestClaim
}

// listHints returns a few peers that are said to hold the block at height.
func (s *Syncer) listHints(height uint64) (hints []protocol.ValidatorID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height <= s.target {
		hints = slices.Clone(s.targetHints)
	}
	for peer, known := range s.claims {
		if len(hints) >= maxHints {
			break
		}
		if known.height >= height {
			hints = append(hints, peer)
		}
	}
	return hints
}

// rejectClaims lowers every claim below height, because the block at height could not be fetched. Only
// the peers that were asked are penalized, so a false claim cannot silence a true one.
func (s *Syncer) rejectClaims(height uint64, asked []protocol.ValidatorID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.highestClaim = min(s.highestClaim, height-1)
	for peer, known := range s.claims {
		if known.height >= height {
			known.height = height - 1
			if slices.Contains(asked, peer) {
				known.ignoreUntil = time.Now().Add(claimPenalty)
			}
			s.claims[peer] = known
		}
	}
}

// Run catches up whenever the validator is behind. It returns nil when ctx ends, or else the first
// error of ApplyBlock. No VerifyBlock or ApplyBlock runs after it returns.
func (s *Syncer) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	p := &pipeline{syncer: s, ctx: ctx, results: make(chan func()), lookahead: minLookahead, meanBatchBytes: protocol.MaxBatchBytes / 4}
	defer p.tasks.Wait()
	defer cancel()
	pollTicker := time.NewTicker(pollInterval)
	defer pollTicker.Stop()
	progressTimer := time.NewTimer(progressInterval)
	defer progressTimer.Stop()
	polledHeight := s.config.GetHeight()
	for p.err == nil {
		p.scheduleTasks()
		if len(p.blocks) > 0 {
			progressTimer.Reset(progressInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case handleResult := <-p.results:
			handleResult()
		case <-s.wake:
		case <-progressTimer.C:
		case <-pollTicker.C:
			height := s.config.GetHeight()
			if height == polledHeight {
				p.pollHeight()
			}
			polledHeight = height
		}
	}
	return p.err
}
