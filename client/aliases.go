package client

import (
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The types of the API, which package wire documents.
type (
	Account           = wire.Account
	AccountBalances   = wire.AccountBalances
	AccountPage       = wire.AccountPage
	AgentTotals       = wire.AgentTotals
	BeaconStatus      = wire.BeaconStatus
	Block             = wire.Block
	BlockPage         = wire.BlockPage
	Checkpoint        = wire.Checkpoint
	Code              = wire.Code
	Cursor            = wire.Cursor
	Diagnosis         = wire.Diagnosis
	EpochSnapshot     = wire.EpochSnapshot
	Evidence          = wire.Evidence
	EvidenceList      = wire.EvidenceList
	FeedPage          = wire.FeedPage
	Flow              = wire.Flow
	Fork              = wire.Fork
	Funding           = wire.Funding
	HandoffPage       = wire.HandoffPage
	Health            = wire.Health
	LookupHead        = wire.LookupHead
	LookupRequest     = wire.LookupRequest
	LookupResponse    = wire.LookupResponse
	Movement          = wire.Movement
	NetPosition       = wire.NetPosition
	Outcome           = wire.Outcome
	OutcomeProof      = wire.OutcomeProof
	PendingActivation = wire.PendingActivation
	PendingChange     = wire.PendingChange
	Problem           = wire.Problem
	ProposalPage      = wire.ProposalPage
	ProposalRecord    = wire.ProposalRecord
	ProvenEntry       = wire.ProvenEntry
	Registry          = wire.Registry
	RegistryFirm      = wire.RegistryFirm
	RegistryValidator = wire.RegistryValidator
	RejectionPage     = wire.RejectionPage
	ReleaseGroup      = wire.ReleaseGroup
	Report            = wire.Report
	ReportSummary     = wire.ReportSummary
	Resource          = wire.Resource
	ReturnedAmount    = wire.ReturnedAmount
	Round             = wire.Round
	RoundPage         = wire.RoundPage
	Statement         = wire.Statement
	StatementSummary  = wire.StatementSummary
	Status            = wire.Status
	SubmitRequest     = wire.SubmitRequest
	SubmitResponse    = wire.SubmitResponse
	Total             = wire.Total
	TransferRecord    = wire.TransferRecord
	TransferStatus    = wire.TransferStatus
	UnreachableFirm   = wire.UnreachableFirm
	UnreadyFirm       = wire.UnreadyFirm
	Versions          = wire.Versions
)

// The constants of the API, which package wire documents.
const (
	CodeArchived             = wire.CodeArchived
	CodeBehindMinHeight      = wire.CodeBehindMinHeight
	CodeBodyTooLarge         = wire.CodeBodyTooLarge
	CodeCatchingUp           = wire.CodeCatchingUp
	CodeCurrencyMismatch     = wire.CodeCurrencyMismatch
	CodeCutoffNotReached     = wire.CodeCutoffNotReached
	CodeForbidden            = wire.CodeForbidden
	CodeGroupConflict        = wire.CodeGroupConflict
	CodeIDConflict           = wire.CodeIDConflict
	CodeInvalidAmount        = wire.CodeInvalidAmount
	CodeInvalidCurrency      = wire.CodeInvalidCurrency
	CodeInvalidRequest       = wire.CodeInvalidRequest
	CodeInvalidSignature     = wire.CodeInvalidSignature
	CodeMalformedJSON        = wire.CodeMalformedJSON
	CodeMalformedTransaction = wire.CodeMalformedTransaction
	CodeMethodNotAllowed     = wire.CodeMethodNotAllowed
	CodeNotFound             = wire.CodeNotFound
	CodeOtherTransferRefused = wire.CodeOtherTransferRefused
	CodeOverloaded           = wire.CodeOverloaded
	CodeRateLimited          = wire.CodeRateLimited
	CodeSameAccount          = wire.CodeSameAccount
	CodeTransactionTooLarge  = wire.CodeTransactionTooLarge
	CodeUnauthenticated      = wire.CodeUnauthenticated
	CodeUnauthorizedAccount  = wire.CodeUnauthorizedAccount
	CodeUnauthorizedKey      = wire.CodeUnauthorizedKey
	CodeUnavailable          = wire.CodeUnavailable
	CodeUnknownCreditAccount = wire.CodeUnknownCreditAccount
	CodeUnknownCursor        = wire.CodeUnknownCursor
	CodeUnknownDebitAccount  = wire.CodeUnknownDebitAccount
	CodeUnknownRoute         = wire.CodeUnknownRoute
	CodeUnsupportedVersion   = wire.CodeUnsupportedVersion
	CodeWrongNetwork         = wire.CodeWrongNetwork
	EventCheckpoint          = wire.EventCheckpoint
	EventMovement            = wire.EventMovement
	EventProblem             = wire.EventProblem
	HeaderNetwork            = wire.HeaderNetwork
	HeaderStale              = wire.HeaderStale
	HeaderToHeight           = wire.HeaderToHeight
	MaxLookupIDs             = wire.MaxLookupIDs
	MaxSearchIDs             = wire.MaxSearchIDs
	MaxPageLength            = wire.MaxPageLength
	MaxRequestBytes          = wire.MaxRequestBytes
	MaxRequestTransactions   = wire.MaxRequestTransactions
	MaxRequestTransfers      = wire.MaxRequestTransfers
	MaxWaitMillis            = wire.MaxWaitMillis
	MediaTypeCSV             = wire.MediaTypeCSV
	MediaTypeEvents          = wire.MediaTypeEvents
	MediaTypeExport          = wire.MediaTypeExport
	MediaTypeJSON            = wire.MediaTypeJSON
	MediaTypeNDJSON          = wire.MediaTypeNDJSON
	MediaTypeProblem         = wire.MediaTypeProblem
	PreferAcknowledgment     = wire.PreferAcknowledgment
	PreferAllValid           = wire.PreferAllValid
	PreferCertification      = wire.PreferCertification
	PreferProofs             = wire.PreferProofs
	PreferRecent             = wire.PreferRecent
	PreferResults            = wire.PreferResults
	ResourceAccountRanges    = wire.ResourceAccountRanges
	ResourceAgentLimit       = wire.ResourceAgentLimit
	ResourceSocketBuffer     = wire.ResourceSocketBuffer
	ResourceAllowance        = wire.ResourceAllowance
	ResourceCertificate      = wire.ResourceCertificate
	ResourceDescriptors      = wire.ResourceDescriptors
	ResourceDisk             = wire.ResourceDisk
	ResourceFirmIDs          = wire.ResourceFirmIDs
	ResourceFirmKeys         = wire.ResourceFirmKeys
	ResourceInodes           = wire.ResourceInodes
	ResourceValidatorIDs     = wire.ResourceValidatorIDs
	StatusExpired            = wire.StatusExpired
	StatusPending            = wire.StatusPending
	StatusRefused            = wire.StatusRefused
	StatusRejected           = wire.StatusRejected
	StatusSettled            = wire.StatusSettled
)

// GetCode is wire.GetCode.
func GetCode(err error) Code { return wire.GetCode(err) }

// ClassifyTransactionError is wire.ClassifyTransactionError.
func ClassifyTransactionError(err error) Code { return wire.ClassifyTransactionError(err) }

// GetResultStatus is wire.GetResultStatus.
func GetResultStatus(result protocol.Result) TransferStatus { return wire.GetResultStatus(result) }
