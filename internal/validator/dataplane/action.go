package dataplane

import (
	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Action is an output of Core.Handle.
type Action interface{ isAction() }

// Send sends Message to one peer on the Data channel.
type Send struct {
	To      protocol.ValidatorID
	Message Message
}

// Multicast sends Message to some peers on the Data channel, in the order of To.
type Multicast struct {
	To      []protocol.ValidatorID
	Message Message
}

// Broadcast sends Message to every peer on the Data channel.
type Broadcast struct{ Message Message }

// QueuedTransaction is a transaction for a batch of this validator.
type QueuedTransaction struct {
	*Transaction
	// IsVerified reports that it was submitted here, with a signature check. Otherwise Forwarder sent it.
	IsVerified bool
	Forwarder  protocol.ValidatorID
}

// BuildBatch asks a worker to drop the transactions that are wrongly signed or can take no position, to
// store the others as a batch, and to encode that. BatchBuilt answers it.
type BuildBatch struct {
	Transactions []QueuedTransaction
	// Header has the ID and Metadata of the codeword, and Parity gives its ShardCount.
	Header erasure.Header
	Parity Parity

	flight     *flight
	byteCount  int
	hasBacklog bool
}

// ValidateBatch asks a worker to check a received batch and store it. BatchValidated answers it.
type ValidateBatch struct {
	// Codeword has enough shards to decode. If it is nil, the batch was fetched, and is Encoded.
	Codeword Codeword
	Encoded  []byte
	// HashPrefix is the claimed one. A batch with another is invalid.
	HashPrefix uint64
	// IsRequired skips the refusal of a batch that is mostly from unregistered keys.
	IsRequired bool

	// Exactly one of assembly and pull is set.
	assembly *assembly
	pull     *pull
	item     fairqueue.Item[*ValidateBatch]
}

// FetchBatch asks catch-up for a batch, first from Holders. BatchFetched answers it.
type FetchBatch BatchRequired

// CancelFetch ends a FetchBatch.
type CancelFetch struct{ Hash protocol.Hash }

// BatchResolved reports that the ledger holds a required batch, or else why it never will.
type BatchResolved struct {
	Hash       protocol.Hash
	ByteCount  int
	EntryCount int
	Err        error
}

// CheckObsolete asks what the ledger has since decided. ObsoleteFound answers it.
type CheckObsolete struct {
	Batches      []protocol.Hash
	Transactions []*Transaction
}

// DropBatch releases a batch in the ledger.
type DropBatch struct{ Hash protocol.Hash }

// ReportInvalidData names a validator that is now ignored for a while.
type ReportInvalidData struct {
	Validator protocol.ValidatorID
	Err       error
}

func (Send) isAction()              {}
func (Multicast) isAction()         {}
func (Broadcast) isAction()         {}
func (*BuildBatch) isAction()       {}
func (*ValidateBatch) isAction()    {}
func (FetchBatch) isAction()        {}
func (CancelFetch) isAction()       {}
func (BatchResolved) isAction()     {}
func (CheckObsolete) isAction()     {}
func (DropBatch) isAction()         {}
func (ReportInvalidData) isAction() {}
