// Package api serves a validator's HTTP API. Package client defines its JSON types, and openapi.json
// describes its routes.
package api

import (
	"errors"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrFirmQuota, wrapped in an error of Backend, means that one firm is over its quota (status 429).
// Any other error means that the validator as a whole is overloaded (status 503).
var ErrFirmQuota = errors.New("firm is over its quota")

// Backend is the running validator behind the API. Its methods are called concurrently and must not block.
type Backend interface {
	// CheckCapacity returns the error that Submit would return for a transaction of firm. It
	// reserves nothing. The API calls it before it verifies any signature.
	CheckCapacity(firm protocol.FirmID) error
	// Submit queues a transaction whose signature and key are checked. After an error, this call has
	// queued nothing. A transaction that is already pending is no error.
	Submit(transaction *protocol.Transaction) error
	// IsPending reports whether the validator holds a transaction for key that is in no certified block.
	IsPending(key protocol.TransferKey) bool
	// MayShowHead is the read gate: false from the start until the ledger shows every block that this
	// validator may have shown before its restart.
	MayShowHead() bool
	// Diagnose returns the node's details. The API caches the result briefly.
	Diagnose() client.Diagnosis
	// ListEvidence returns the stored proofs of equivocation.
	ListEvidence() ([]client.Evidence, error)
}
