package catchup

import (
	"context"
	"log/slog"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SyncerConfig connects a Syncer to the local ledger.
type SyncerConfig struct {
	Network protocol.Network
	Fetcher *Fetcher
	// GetHeight returns the height of the last applied block.
	GetHeight func() uint64
	// ReadBlock and ReadBatch serve peers from the certified history.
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

// Syncer downloads certified blocks and applies them in order.
type Syncer struct{}

func NewSyncer(config SyncerConfig) *Syncer                                { return &Syncer{} }
func (s *Syncer) Run(ctx context.Context) error                            { return nil }
func (s *Syncer) RaiseTarget(height uint64, hints ...protocol.ValidatorID) {}
func (s *Syncer) AddHint(height uint64, peer protocol.ValidatorID)         {}
func (s *Syncer) GetTarget() uint64                                        { return 0 }
func (s *Syncer) FetchBlock(ctx context.Context, height uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error) {
	return nil, ErrUnavailable
}
func (s *Syncer) FetchBatch(ctx context.Context, height uint64, hash protocol.Hash) (*protocol.Batch, error) {
	return nil, ErrUnavailable
}
