// Package wire defines the JSON types, codes and limits of a validator's HTTP API, for both its server and its clients.
// Package client has an alias for each.
package wire

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Limits of one request.
const (
	MaxRequestBytes        = 4 << 20 // the body of POST /v1/transactions
	MaxRequestTransactions = 4096
	MaxRequestTransfers    = 16384
	MaxWaitMillis          = 60_000
	MaxPageLength          = 1000 // elements in one page of blocks, handoffs or the feed
)

// Media types and header names.
const (
	MediaTypeJSON    = "application/json"
	MediaTypeProblem = "application/problem+json"
	MediaTypeNDJSON  = "application/x-ndjson"
	MediaTypeEvents  = "text/event-stream"
	MediaTypeCSV     = "text/csv"
	// HeaderNetwork carries the genesis hash in every response.
	HeaderNetwork = "Dovetail-Genesis-Hash"
	// HeaderStale carries the age in milliseconds of the validator's head, only if that may not be current.
	HeaderStale = "Dovetail-Stale-Ms"
	// HeaderToHeight carries a statement's last height.
	HeaderToHeight = "Dovetail-To-Height"
)

// Tokens of the Prefer header of a submission with MediaTypeNDJSON.
const (
	// PreferAcknowledgment asks for an empty line once every transfer is queued or has its outcome.
	PreferAcknowledgment = "acknowledgment"
	// PreferProofs asks for Outcome.Proof.
	PreferProofs = "proofs"
	// PreferResults asks a validator without capacity to read the request anyway, because some of its
	// transfers may have their outcome. It also applies to MediaTypeJSON.
	PreferResults = "results"
	// PreferAllValid asks a validator that would refuse a transfer on its own to refuse its whole transaction, so that
	// a certified rejection does not use up its ID. It also applies to MediaTypeJSON.
	PreferAllValid = "all-valid"
	// PreferCertification leaves accounts and currencies to execution, and overrides PreferAllValid. It also applies to MediaTypeJSON.
	PreferCertification = "certification"
)

// TransferStatus classifies an Outcome.
type TransferStatus string

// Transfer statuses.
const (
	// StatusSettled is final: the transfer has a certified position and took effect.
	StatusSettled TransferStatus = "settled"
	// StatusReserved is final for the reservation's own entry. A later entry with one of the next two, or StatusSettled, ends it.
	StatusReserved TransferStatus = "reserved"
	// StatusVoided is that of the payee's void, and of the ledger's release of a suspended firm's reservation.
	StatusVoided TransferStatus = "voided"
	// StatusTimedOut is that of the ledger's release or discard after a deadline.
	StatusTimedOut TransferStatus = "timed_out"
	// StatusQueued is final for the queued payment's own entry. A later entry with StatusSettled, StatusCancelled or StatusTimedOut ends it.
	StatusQueued TransferStatus = "queued"
	// StatusCancelled is that of the payer's cancellation, and of the ledger's discard of a payment whose key is revoked.
	StatusCancelled TransferStatus = "cancelled"
	// StatusDelivered is final: the message is in the feeds of its sender and its recipient.
	StatusDelivered TransferStatus = "delivered"
	// StatusRejected is final: the transfer has a certified position, and Result says why it had no effect.
	StatusRejected TransferStatus = "rejected"
	// StatusExpired means that the signed transaction will never give the transfer a position.
	StatusExpired TransferStatus = "expired"
	// StatusRefused means that this submission gives the transfer no position; Code says why.
	StatusRefused TransferStatus = "refused"
	// StatusPending means that the outcome is not known yet. It never means saved.
	StatusPending TransferStatus = "pending"
)

// SubmitRequest is the body of POST /v1/transactions.
type SubmitRequest struct {
	// Transactions are values of protocol.Transaction.Encoded. Their JSON form is base64.
	Transactions [][]byte `json:"transactions"`
}

// SubmitResponse has the outcomes of a SubmitRequest, in request order.
type SubmitResponse struct {
	Results []Outcome `json:"results"`
}

// Outcome is what a submission established about one transfer or operation. A transaction that does
// not decode has a single Outcome.
type Outcome struct {
	TransactionIndex int                 `json:"transaction_index"`
	TransferIndex    int                 `json:"transfer_index"`
	Firm             protocol.FirmID     `json:"firm"`
	ID               protocol.TransferID `json:"id"`
	Status           TransferStatus      `json:"status"`
	// Result and Position are set if HasPosition holds.
	Result   protocol.Result   `json:"result,omitzero"`
	Position protocol.Position `json:"position,omitzero"`
	// Code and Detail are set for StatusRefused, and for StatusPending if the validator cannot deliver.
	Code   Code   `json:"code,omitzero"`
	Detail string `json:"detail,omitzero"`
	// IsArchived accompanies CodeUnavailable if the ID has a position, whose entry this validator cannot read now. The transaction's
	// other transfers have their own outcomes, and the validator works otherwise.
	IsArchived bool `json:"archived,omitzero"`
	// RetryAfterMillis is as in Problem.
	RetryAfterMillis int64 `json:"retry_after_ms,omitzero"`
	// Height and LedgerTime name the block at which an outcome without a position was determined.
	Height     uint64        `json:"height,omitzero"`
	LedgerTime protocol.Time `json:"ledger_time_ms,omitzero"`
	// Proof is set for a transfer with a position, if the request had PreferProofs.
	Proof *OutcomeProof `json:"proof,omitzero"`
}

// OutcomeProof has the fields of a protocol.EntryProof that the submitter lacks.
type OutcomeProof struct {
	Salt protocol.Hash   `json:"salt"`
	Path []protocol.Hash `json:"path"`
}

// GetResultStatus returns the status of a transfer that was certified with result.
func GetResultStatus(result protocol.Result) TransferStatus {
	if result.IsRejection() {
		return StatusRejected
	}
	return TransferStatus(result.String())
}

// HasEffect reports whether a transfer with this status has a position and was not rejected.
func (s TransferStatus) HasEffect() bool {
	return s == StatusSettled || s.HasEnding() || s == StatusVoided || s == StatusTimedOut || s == StatusCancelled || s == StatusDelivered
}

// HasEnding reports whether a transfer with this status has started a pending transfer, which exactly one later entry ends.
func (s TransferStatus) HasEnding() bool { return s == StatusReserved || s == StatusQueued }

// Key returns the ledger-wide key of the transfer.
func (o *Outcome) Key() protocol.TransferKey { return protocol.TransferKey{Firm: o.Firm, ID: o.ID} }

// HasPosition reports whether a certified block holds the transfer's final result.
func (o *Outcome) HasPosition() bool { return o.Status.HasEffect() || o.Status == StatusRejected }

// TransferRecord is the response of GET /v1/transfers/{firm}/{id}.
type TransferRecord struct {
	Firm protocol.FirmID     `json:"firm"`
	ID   protocol.TransferID `json:"id"`
	// Status is that of Result, or StatusPending. Client.GetTransfer adds StatusExpired.
	Status   TransferStatus    `json:"status"`
	Result   protocol.Result   `json:"result,omitzero"`
	Position protocol.Position `json:"position,omitzero"`
	// Timestamp is that of the block at Position.
	Timestamp protocol.Time `json:"timestamp_ms,omitzero"`
	// Transfer is nil for an operation, and without a position.
	Transfer *protocol.Transfer `json:"transfer,omitempty"`
	// Height and LedgerTime name a block at which the ID had no position.
	Height     uint64        `json:"height,omitzero"`
	LedgerTime protocol.Time `json:"ledger_time_ms,omitzero"`
}

// Account is the state of an account after the block at Height.
type Account struct {
	ID          protocol.AccountID `json:"id"`
	Currency    protocol.Currency  `json:"currency"`
	Balance     protocol.Amount    `json:"balance"`
	CreditLimit protocol.Amount    `json:"credit_limit"`
	// Reserved is the part of Balance and CreditLimit that open reservations hold.
	Reserved protocol.Amount `json:"reserved,omitzero"`
	IsClosed bool            `json:"closed,omitzero"`
	// IsSuspended reports that the account's firm is suspended or removed, so none of the balance can be paid.
	IsSuspended bool   `json:"suspended,omitzero"`
	Height      uint64 `json:"height"`
	// StaleMillis is as in Status.
	StaleMillis int64 `json:"stale_ms,omitzero"`
}

// GetAvailable returns the balance without the reserved amount. A transfer may take it down to minus the credit limit.
func (a *Account) GetAvailable() protocol.Amount { return a.Balance - a.Reserved }

// Block is the public part of a certified block.
type Block struct {
	Height uint64        `json:"height"`
	Hash   protocol.Hash `json:"hash"`
	protocol.CertifiedHeader
}

// BlockPage is the response of GET /v1/blocks: consecutive blocks, none if from is above the head.
type BlockPage struct {
	Blocks []Block `json:"blocks"`
}

// EpochSnapshot is the response of GET /v1/epochs/{epoch}/snapshot.
type EpochSnapshot struct {
	Epoch    uint64             `json:"epoch"`
	Hash     protocol.Hash      `json:"hash"`
	Snapshot *protocol.Snapshot `json:"snapshot"`
}

// HandoffPage is the response of GET /v1/handoffs: one handoff for each of consecutive complete epochs.
type HandoffPage struct {
	Handoffs []protocol.Handoff `json:"handoffs"`
}

// Registry is the members' view of the consortium after the block at Height.
type Registry struct {
	Height uint64 `json:"height"`
	// GovernanceSequence is the Proposal.Sequence that the next proposal needs.
	GovernanceSequence uint64               `json:"governance_sequence"`
	NextFirm           protocol.FirmID      `json:"next_firm"`
	NextValidator      protocol.ValidatorID `json:"next_validator"`
	Firms              []RegistryFirm       `json:"firms"`
	// Validators and Beacon include changes that are not in effect yet; PendingChanges lists those.
	Validators       []RegistryValidator        `json:"validators"`
	Beacon           protocol.BeaconKey         `json:"beacon"`
	PendingChanges   []PendingChange            `json:"pending_changes,omitempty"`
	SettlementAgents []protocol.SettlementAgent `json:"settlement_agents,omitempty"`
	// Supervisors read every firm's data.
	Supervisors []protocol.Supervisor `json:"supervisors,omitempty"`
	// AgentTotals has the currencies whose settlement agent is the caller's firm, and all of them for the operator.
	AgentTotals map[protocol.Currency]AgentTotals `json:"agent_totals,omitempty"`
	// ProtocolVersion and BlockLimits are those of the next block.
	ProtocolVersion protocol.Version     `json:"protocol_version"`
	BlockLimits     protocol.BlockLimits `json:"block_limits"`
	// FutureBlockLimits include changes that are not in effect yet.
	FutureBlockLimits protocol.BlockLimits `json:"future_block_limits"`
}

// AgentTotals is a settlement agent's use of its daily limit, on the UTC day of the latest block.
type AgentTotals struct {
	Funded   protocol.Amount `json:"funded"`
	Defunded protocol.Amount `json:"defunded"`
}

// RegistryFirm is a current member.
type RegistryFirm struct {
	protocol.Firm
	Stake       uint64 `json:"stake"`
	IsSuspended bool   `json:"suspended"`
	// EncryptionKey is the X25519 key to which connectors encrypt customer data, or zero.
	EncryptionKey protocol.PublicKey `json:"encryption_key,omitzero"`
	// AnswersInstantPayments asks connectors to send instant payments to this firm as reservations.
	AnswersInstantPayments bool `json:"answers_instant_payments,omitzero"`
	// Allowance bounds the firm's transfers. It is zero in protocol version 1.
	Allowance protocol.Allowance `json:"allowance,omitzero"`
}

// RegistryValidator is a validator with its network address.
type RegistryValidator struct {
	protocol.Validator
	Address string `json:"address"`
}

// PendingChange is a certified registry change that takes effect at the start of Epoch.
type PendingChange struct {
	Epoch       uint64              `json:"epoch"`
	FirstHeight uint64              `json:"first_height"`
	Type        protocol.ActionType `json:"type"`
	Description string              `json:"description"`
}

// UnmarshalJSON leaves Type 0 for a name that this release lacks. Such a change must not fail the status and the registry, which payments need.
func (c *PendingChange) UnmarshalJSON(data []byte) error {
	type fields PendingChange
	var decoded struct {
		fields
		Type string `json:"type"`
	}
	err := strictjson.UnmarshalResponse(data, &decoded)
	*c = PendingChange(decoded.fields)
	_ = c.Type.UnmarshalText([]byte(decoded.Type)) // Description has the name.
	return err
}

// Evidence proves that a validator signed two conflicting messages.
type Evidence struct {
	Validator protocol.ValidatorID `json:"validator"`
	Round     uint64               `json:"round"`
	Period    uint32               `json:"period"`
	// Kind names the message type, such as "priority" or "committee_vote".
	Kind string `json:"kind"`
	// Proof is the encoding of both signed messages.
	Proof []byte `json:"proof"`
}

// EvidenceList is the response of GET /v1/evidence.
type EvidenceList struct {
	Evidence []Evidence `json:"evidence"`
}

// MediaTypeExport is the type of a block in the format of a ledger export.
const MediaTypeExport = "application/octet-stream"

// FormatTime returns a ledger time in RFC 3339 form, in UTC.
func FormatTime(timestamp protocol.Time) string {
	return time.UnixMilli(int64(timestamp)).UTC().Format("2006-01-02T15:04:05.000Z")
}
