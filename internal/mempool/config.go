package mempool

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/broadcast"
	"github.com/dovetail-clearing/dovetail/internal/catchup"
	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Errors for use with errors.Is.
var (
	// ErrFirmQuota is a retryable refusal: the transaction's firm is over its share.
	ErrFirmQuota = errors.New("firm is over its quota")
	// ErrOverloaded is a retryable refusal: the validator holds too many uncertified transactions.
	ErrOverloaded = errors.New("validator is overloaded")
	// ErrInvalidBatch reports a manifest that no valid block has, because of the content or total size
	// of its batches.
	ErrInvalidBatch = errors.New("invalid batch")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("mempool is closed")
)

// Messenger is the part of the transport that a Pool uses. The Pool owns the Data channel.
type Messenger interface {
	broadcast.Messenger
	Handle(channel transport.Channel, handler transport.Handler)
}

// Fetcher is the part of catchup.Fetcher that a Pool uses. The Pool serves catchup.KindBatch.
type Fetcher interface {
	Fetch(ctx context.Context, request catchup.Request) ([]byte, error)
	Serve(kind catchup.Kind, serve catchup.ServeFunc)
}

// Ledger is what a Pool needs of the ledger; see WrapLedger.
type Ledger interface {
	AddBatch(batch *protocol.Batch) error
	DropBatch(hash protocol.Hash)
	HasBatch(hash protocol.Hash) bool
	GetBatch(hash protocol.Hash) ([]byte, error)
	HasNewTransfer(hash protocol.Hash, timestamp protocol.Time) bool
	ListPendingBatches() []*protocol.Batch
	// GetHeader returns the header of the head.
	GetHeader() *protocol.Header
	// IsAuthorized reports whether the transaction's key may sign it at the head. It must not block.
	IsAuthorized(transaction *protocol.Transaction) bool
	// HasEntry reports whether key has a position.
	HasEntry(key protocol.TransferKey) bool
}

// WrapLedger adapts a ledger.Ledger to Ledger.
func WrapLedger(l *ledger.Ledger) Ledger { return ledgerAdapter{l} }

type ledgerAdapter struct{ *ledger.Ledger }

func (l ledgerAdapter) GetHeader() *protocol.Header { return &l.Head().Header }

func (l ledgerAdapter) IsAuthorized(transaction *protocol.Transaction) bool {
	return l.Head().Registry.IsAuthorized(transaction)
}

func (l ledgerAdapter) HasEntry(key protocol.TransferKey) bool {
	_, _, err := l.GetEntry(key)
	return err == nil
}

// Hooks make a validator faulty, for tests. Each is optional, is called concurrently for every item,
// and must not call the Pool.
type Hooks struct {
	// DropRelay returns true to relay no shard and serve no shard or batch.
	DropRelay func() bool
	// Censor returns true to drop firm's forwarded transactions, relay no shard of its batchers, and
	// propose no batch with one of its transactions. Transactions submitted here are still batched.
	Censor func(firm protocol.FirmID) bool
}

// Config configures a Pool.
type Config struct {
	Network       protocol.Network
	RoundInterval time.Duration
	Messenger     Messenger
	Fetcher       Fetcher
	Ledger        Ledger
	Hooks         Hooks
	// Logger is optional.
	Logger *slog.Logger
}

// Statistics are gauges, and counters since New.
type Statistics struct {
	// PendingBatchCount and PendingBatchBytes cover the held batches that are in no certified block.
	PendingBatchCount, PendingBatchBytes int
	// PendingSubmissionCount covers the transactions submitted here that are not yet certified.
	PendingSubmissionCount int
	// OldestPendingAge is the age of the oldest held batch or unbatched submission, or 0.
	OldestPendingAge time.Duration

	AcceptedTransactions, RefusedTransactions  uint64
	ForwardedTransactions, RetriedTransactions uint64
	// RefusedBatches were over a quota or from an ignored batcher. InvalidBatches were malformed,
	// wrongly signed or mostly from unregistered keys.
	RefusedBatches, InvalidBatches uint64
	FetchedBatches, EvictedBatches uint64

	Broadcast broadcast.Statistics
}
