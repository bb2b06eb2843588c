// Package history defines what a run records, and its compact file format.
package history

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Millis is a time in milliseconds from the start of the warm-up.
type Millis int32

// ToMillis truncates duration.
func ToMillis(duration time.Duration) Millis { return Millis(duration.Milliseconds()) }

// Header starts a history file.
type Header struct {
	FormatVersion int
	Scenario      []byte // JSON
	Topology      plan.Topology
	HostIndex     int
	Network       protocol.Network
	StartTime     time.Time
}

// Status classifies a response, or its absence.
type Status uint8

// Statuses.
const (
	StatusNoAnswer    Status = iota // the connection failed or timed out
	StatusOK                        // for an Answer: the transfer has a position
	StatusPending                   // accepted, and not final within the wait
	StatusAbsent                    // at Height, the transfer has no position or the block does not exist
	StatusExpired                   // at Height
	StatusUnavailable               // the validator is catching up or stopping
	StatusOverloaded
	StatusBadSignature
	StatusRefused      // for any other cause
	StatusWrongContent // the response describes another object than the requested one
	StatusCount
)

var statusNames = [StatusCount]string{"no_answer", "ok", "pending", "absent", "expired", "unavailable", "overloaded", "bad_signature", "refused", "wrong_content"}

func (s Status) String() string { return statusNames[min(s, StatusCount-1)] }

// Exchange holds what every request records.
type Exchange struct {
	Validator  uint16
	Start, End Millis
	Status     Status
	Height     uint32
}

// Answer is the response for one transfer to a submission or a lookup.
type Answer struct {
	Exchange
	Transfer uint32 // see workload.Item.Index
	IsLookup bool
	// IsIntermediate marks a response to the client library, which decides whether it is the outcome.
	// IsLibraryResult marks the outcome that the library then returned; its Validator has no meaning.
	IsIntermediate, IsLibraryResult bool
	// Index and Result belong to StatusOK.
	Index  uint32
	Result protocol.Result
}

// Attempt is one submission of a transfer to a validator.
type Attempt struct {
	Exchange
	Transfer uint32 // see workload.Item.Index
}

// ReadKind is the route of a Read.
type ReadKind uint8

// Read kinds.
const (
	ReadStatus ReadKind = iota
	ReadBlock
	ReadAccount
	ReadOther // any other request of the client library; only its status is recorded
)

// Read is the response to a request for the head, a block or an account.
type Read struct {
	Exchange
	Kind    ReadKind
	Hash    []byte // of the block at Height
	Account protocol.AccountID
	Balance protocol.Amount
}

// Operation is a transaction that the seed does not give, a proposal or one of load.settlements_per_s, and the
// certified outcome of one of its entries. An entry may be recorded several times.
type Operation struct {
	Encoded    []byte
	EntryIndex int
	// LedgerEnding replaces Encoded for an entry that the ledger wrote.
	LedgerEnding *protocol.Transfer
	Position     protocol.Position
	Result       protocol.Result
}

// SignedTransfer has what the checker cannot derive of a transfer that a connector encrypted and signed.
type SignedTransfer struct {
	Transfer          uint32 // see workload.Item.Index
	Bytes             uint16 // its share of the transaction
	Expiry            protocol.Time
	Salt, ContentHash protocol.Hash
}

// Vote is a signed message that its signer sent.
type Vote struct {
	Slot  consensus.Slot
	Block protocol.Hash
}

// Exit is the end of a validator process that no fault caused.
type Exit struct {
	Validator int
	Time      Millis
	Detail    string
}

// Fault is one host's part of a fault occurrence.
type Fault struct {
	Index      int // into scenario.Schedule.Occurrences
	Start, End Millis
	// Proposer is the target of scenario.RoleProposer.
	Proposer []int
	// Freezes are those of scenario.ActionPauseRoles.
	Freezes []Freeze
	Effects map[string]uint64
}

// Freeze is a time in which one validator was paused without a break.
type Freeze struct {
	Validator  int
	Start, End Millis
}

// ListFrozenValidators returns each validator of freezes once, in ascending order.
func ListFrozenValidators(freezes []Freeze) (validators []int) {
	for _, freeze := range freezes {
		validators = append(validators, freeze.Validator)
	}
	slices.Sort(validators)
	return slices.Compact(validators)
}

// Usage is what one host's validators consumed in the measured window.
type Usage struct {
	ValidatorCount   int
	Seconds          float64
	CPUSeconds       float64
	MaxCPUSeconds    float64
	MaxResidentBytes uint64
	WrittenBytes     uint64
	Packets          map[string]uint64
	HostCPUPercent   float64
	LabCPUSeconds    float64
	// MeanResidentBytes has a sample every ResidentSampleInterval of the window.
	MeanResidentBytes []uint64
}

// ResidentSampleInterval is the period of Usage.MeanResidentBytes.
const ResidentSampleInterval = 5 * time.Second

// Chunk is a part of a history. The checker does not depend on the order of chunks or of their elements.
type Chunk struct {
	Answers    []Answer
	Reads      []Read
	Blocks     []Block
	Snapshots  [][]byte // encoded protocol.Snapshot
	Operations []Operation
	Votes      []Vote
	Evidence   []client.Evidence
	Exits      []Exit
	Faults     []Fault
	Usages     []Usage
	Samples    []Sample
	// SignedTransfers may have several elements for one transfer.
	SignedTransfers []SignedTransfer
	// Attempts are those of connectors. They end with the response's header, and have no outcome.
	Attempts []Attempt
	// Metrics holds the validators' counters, summed by series.
	Metrics map[string]float64
	// Failures are reasons why the run did not do all that the scenario asks.
	Failures []string
	// IsComplete marks the end of a host's load and audit.
	IsComplete bool
}

// Block is a certified header as one validator served it.
type Block struct {
	Validator int
	Encoded   []byte // protocol.CertifiedHeader
}
