package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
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

	Damage              = blocklog.Damage
	DamageError         = blocklog.DamageError
	HeightRange         = blocklog.HeightRange
	MissingBlockError   = blocklog.MissingBlockError
	MissingBatchesError = batchstore.MissingBatchesError

	Account        = query.Account
	AccountPage    = query.AccountPage
	Cursor         = query.Cursor
	Entry          = query.Entry
	EntryPage      = query.EntryPage
	Movement       = query.Movement
	MovementPage   = query.MovementPage
	Statement      = query.Statement
	StatementQuery = query.StatementQuery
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

// Errors of the packages below, for use with errors.Is.
var (
	ErrNotFound           = blocklog.ErrNotFound
	ErrClosed             = query.ErrClosed
	ErrHistoryUnavailable = query.ErrHistoryUnavailable
	ErrArchived           = query.ErrArchived
)

// IsBlockUnavailable reports whether the error of a read is temporary.
var IsBlockUnavailable = query.IsBlockUnavailable
