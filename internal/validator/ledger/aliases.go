package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
)

// Types of the packages below, which the methods of Ledger take and return.
type (
	Registry       = registry.Registry
	AllowanceKey   = registry.AllowanceKey
	AllowanceState = execution.AllowanceState
	Allowances     = execution.Allowances
	Execution      = execution.Execution
	Head           = execution.Head
	Outcome        = execution.Outcome
)

// The stages at which a validator enforces allowances before a proposal.
const (
	StageSubmission = execution.StageSubmission
	StageBatching   = execution.StageBatching
)

// GetAllowanceKey returns the bucket that pays for a transaction.
var GetAllowanceKey = registry.GetAllowanceKey

// Errors of Execute and Commit.
var (
	ErrStaleExecution = execution.ErrStaleExecution
	ErrInvalidBlock   = execution.ErrInvalidBlock
)
