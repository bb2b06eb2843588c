package dataplane

import (
	"encoding/binary"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Entry identifies one transfer or operation by keyed hashes, which are private to a validator.
type Entry struct {
	KeyHash uint64
	// Fingerprint covers the whole transaction with its signature. Only a transaction's first entry has one.
	Fingerprint uint64
}

// Transaction is what a Core knows of a transaction. It is immutable.
type Transaction struct {
	Entry
	// FurtherKeyHashes are those of the entries after the first.
	FurtherKeyHashes []uint64
	// OwnerKey is a hash of the first entry's ID that is the same on every validator.
	OwnerKey    uint32
	Firm        protocol.FirmID
	IsOperation bool
	Expiry      protocol.Time
	ByteCount   int
	// Body is nil in the simulator.
	Body *protocol.Transaction
}

// Batch is what a Core knows of a valid batch, whose bytes the ledger holds.
type Batch struct {
	Hash      protocol.Hash
	ByteCount int
	Entries   []Entry
	Content
}

// Content describes the transactions of a batch. The zero value is a mix of several firms' transfers.
type Content struct {
	// Firm has signed all of them if HasOneFirm.
	Firm                          protocol.FirmID
	HasOneFirm, HasOnlyOperations bool
}

// AddTransaction takes the batch's transaction at index, after those before it.
func (c *Content) AddTransaction(index int, firm protocol.FirmID, isOperation bool) {
	c.HasOneFirm, c.HasOnlyOperations = index == 0 || c.HasOneFirm && c.Firm == firm, isOperation && (index == 0 || c.HasOnlyOperations)
	c.Firm = firm
}

// GetHashPrefix returns the short name of a batch in shard headers and acknowledgments.
func GetHashPrefix(hash protocol.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// Event is an input of Core.Handle.
type Event interface{ applyTo(c *Core) }

// Tick reports that Core.GetDeadline has passed.
type Tick struct {
	// LinkRate is the transport's estimate of this validator's link, in bytes a second, or 0.
	LinkRate float64
	// Delay is the time from the deadline to this event.
	Delay time.Duration
}

// ClockRead corrects Config.FirstSequence, which came from a clock that may have been wrong.
type ClockRead struct {
	// Sequence is the present time in microseconds.
	Sequence uint64
}

func (e ClockRead) applyTo(c *Core) { c.clockOrigin = e.Sequence - uint64(c.now.Microseconds()) }

// MessageReceived carries a message of an authenticated peer. The Core retains neither.
type MessageReceived struct {
	From    protocol.ValidatorID
	Message Message
}

// TransactionSubmitted carries a transaction with a valid signature that Core.CheckAdmission accepted. The
// Core retries it until it is certified or can take no position.
type TransactionSubmitted struct {
	Transaction *Transaction
	// HasSuccessor postpones jobs until the next event. A batch that was cut within a request would leave the rest waiting for the next cut.
	HasSuccessor bool
}

// BatchBuilt answers BuildBatch. Batch and Codeword are nil if no transaction remained, or if Err is not.
type BatchBuilt struct {
	Job      *BuildBatch
	Batch    *Batch
	Codeword Codeword
	// Replacements are submissions of Job whose Body is the batch's copy, so that the first copy can be freed.
	Replacements []*Transaction
	// InvalidForwarders sent a transaction with an invalid signature.
	InvalidForwarders []protocol.ValidatorID
	Err               error
}

// BatchValidated answers ValidateBatch. Batch is nil exactly if Err is not.
type BatchValidated struct {
	Job   *ValidateBatch
	Batch *Batch
	// HasNewTransfer reports that an entry of the batch can take a position.
	HasNewTransfer bool
	Err            error
}

// BatchFetched answers FetchBatch, unless CancelFetch came first.
type BatchFetched struct {
	Hash protocol.Hash
	// Encoded is empty if no peer delivered the batch.
	Encoded []byte
}

// ObsoleteFound answers CheckObsolete with the batches that have no new transfer, and the transactions that can take no position.
type ObsoleteFound CheckObsolete

// BatchRequired reports that a proposal or certified block lists a batch that the ledger lacks. It is
// obtained whatever the limits, and BatchResolved follows. Each BatchRequired needs a BatchReleased.
type BatchRequired struct {
	Hash    protocol.Hash
	Holders []protocol.ValidatorID
}

// BatchReleased ends one BatchRequired.
type BatchReleased struct{ Hash protocol.Hash }

// BlockProposed reports a valid new block of period 0 that arrived at ArrivalTime. Manifests has its manifest, and those
// of its ancestors that may not be applied.
type BlockProposed struct {
	ArrivalTime time.Duration
	Manifests   []protocol.Manifest
}

// BlockCertified reports a block that consensus has decided, before its batches are required.
type BlockCertified struct {
	Height   uint64
	Manifest protocol.Manifest
}

// BlockApplied reports each block after the ledger has committed it, in order.
type BlockApplied struct {
	Height    uint64
	Timestamp protocol.Time
	Proposer  protocol.ValidatorID
	Manifest  protocol.Manifest
	// RoundInterval is the scheduled time until the next round.
	RoundInterval time.Duration
	// HasTimedTurns reports that the block's protocol version measures the batcher's turn in time. Otherwise each block starts one.
	HasTimedTurns bool
	// HintBytes is what a broadcast adds to each transaction of its batch, under the block's protocol version.
	HintBytes int
	// NextLimits are those of the following block.
	NextLimits BlockLimits
}

// BlockLimits bound the batches of one manifest.
type BlockLimits struct{ ByteCount, BatchCount, EntryCount int }

// ValidatorsChanged sets the snapshot of the current epoch. A node that is no member only receives.
type ValidatorsChanged struct {
	Snapshot *protocol.Snapshot
	Self     protocol.ValidatorID
	IsMember bool
}

// LagChanged reports how many blocks are proven to be certified above the head.
type LagChanged struct{ BlockCount uint64 }

func (e Tick) applyTo(c *Core)                 { c.handleTick(e) }
func (e *MessageReceived) applyTo(c *Core)     { c.handleMessage(e.From, e.Message) }
func (e TransactionSubmitted) applyTo(c *Core) { c.handleSubmission(e.Transaction) }
func (e BatchBuilt) applyTo(c *Core)           { c.handleBuiltBatch(e) }
func (e BatchValidated) applyTo(c *Core)       { c.handleValidatedBatch(e) }
func (e BatchFetched) applyTo(c *Core)         { c.pulls.recordFetch(e) }
func (e ObsoleteFound) applyTo(c *Core)        { c.finishSweep(e) }
func (e BatchRequired) applyTo(c *Core)        { c.pulls.require(e) }
func (e BatchReleased) applyTo(c *Core)        { c.pulls.release(e.Hash) }
func (e BlockProposed) applyTo(c *Core)        { c.handleProposedBlock(e) }
func (e BlockCertified) applyTo(c *Core)       { c.handleCertifiedBlock(e) }
func (e BlockApplied) applyTo(c *Core)         { c.handleAppliedBlock(e) }
func (e ValidatorsChanged) applyTo(c *Core)    { c.handleValidators(e) }
func (e LagChanged) applyTo(c *Core)           { c.handleLag(e.BlockCount) }
