// Package api serves a validator's HTTP API. Package wire defines its JSON types, and openapi.json
// describes its routes.
package api

import (
	"errors"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrFirmQuota, wrapped in an error of Backend, means that one firm is over its quota (status 429).
// Any other error means that the validator as a whole is overloaded (status 503).
var ErrFirmQuota = errors.New("firm is over its quota")

// RetryDelayer is optionally implemented by an error of Backend, or by one that it wraps. Clients are
// told to wait for RetryDelay instead of the default of one second.
type RetryDelayer interface {
	error
	RetryDelay() time.Duration
}

// Freshness says whether a validator's head is the ledger's.
type Freshness struct {
	HeadAge time.Duration
	// IsStalled reports that HeadAge is too high for an advancing ledger. Responses then state it.
	IsStalled bool
	// IsBehind reports that a later block is known to be certified.
	IsBehind bool
	// Err is the reason why the ledger may be advancing without this validator, or nil. The API then
	// accepts no access key, and shows the head only to requests with allow_stale.
	Err error
}

// Backend is the running validator behind the API. Its methods are called concurrently and must not block, except that
// SubmitAll may wait for a validator's acknowledgment.
type Backend interface {
	// CheckCapacity returns the error that SubmitAll would return for a transaction of firm. It
	// reserves nothing. The API calls it before it verifies any signature.
	CheckCapacity(firm protocol.FirmID) error
	// SubmitAll queues transactions whose signatures and keys are checked, and returns an error or nil for each. One
	// with an error is not queued. The retry of pending transfers needs no capacity, within a bound if its bytes differ.
	SubmitAll(transactions []*protocol.Transaction) []error
	// CheckDelivery returns the reason why another validator would get a transaction certified sooner.
	// The API then refuses new submissions and ends the waiting ones, within deliveryCheckInterval.
	// It returns nil while the whole ledger is halted, because clients then have no alternative.
	CheckDelivery() error
	// FindPending reports for each of keys whether the validator holds a transaction for it that is in no certified block.
	FindPending(keys ...protocol.TransferKey) []bool
	// MayShowHead is the read gate: false from the start until the ledger shows every block that this
	// validator may have shown before its restart.
	MayShowHead() bool
	// GetFreshness is called for every request while MayShowHead is true.
	GetFreshness() Freshness
	// Diagnose returns the node's details. The API caches the result briefly.
	Diagnose() wire.Diagnosis
	// ReportVersions returns the protocol version and the releases of the validators.
	ReportVersions() wire.Versions
	// ListEvidence returns the stored proofs of equivocation.
	ListEvidence() ([]wire.Evidence, error)
}
