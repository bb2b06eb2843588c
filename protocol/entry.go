package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Position locates an entry: a transfer or an operation that a certified block gave a result.
type Position struct {
	Height uint64 `json:"height"`
	Index  uint32 `json:"index"`
}

// Result is the final outcome of an entry. Its text form is its name.
type Result uint8

// Results. Only ResultSettled moves money. Values are stored and hashed, so they never change.
const (
	ResultSettled Result = iota + 1
	ResultInsufficientFunds
	ResultUnknownDebitAccount
	ResultUnknownCreditAccount
	ResultCurrencyMismatch
	ResultBalanceOverflow
	ResultFirmSuspended
	ResultMalformedOperation
	ResultActionNotPermitted
	ResultInsufficientApproval
	ResultWrongSequence
	ResultProposalExpired
	ResultUnknownFirm
	ResultUnknownValidator
	ResultUnknownAccount
	ResultUnknownKey
	ResultAccountExists
	ResultDuplicateKey
	ResultInvalidKey
	ResultInvalidPossessionProof
	ResultBeaconBoundViolated
	ResultLastAdministrationKey
	ResultLimitExceeded
	ResultInvalidAction
	ResultAccountNotEmpty
	ResultUnknownOriginal
	ResultReturnExceedsOriginal
	ResultGroupRejected
	ResultAgentLimitExceeded
	ResultReserved
	ResultVoided
	ResultTimedOut
	ResultUnknownReservation
	ResultDeadlinePassed
	ResultDeadlineTooLate
	ResultAmountMismatch
	ResultWrongPreimage
	ResultQueued
	ResultCancelled
	ResultUnknownQueuedPayment
	ResultDelivered
)

var resultNames = []string{
	"settled", "insufficient_funds", "unknown_debit_account", "unknown_credit_account", "currency_mismatch",
	"balance_overflow", "firm_suspended", "malformed_operation", "action_not_permitted", "insufficient_approval",
	"wrong_sequence", "proposal_expired", "unknown_firm", "unknown_validator", "unknown_account", "unknown_key",
	"account_exists", "duplicate_key", "invalid_key", "invalid_possession_proof", "beacon_bound_violated",
	"last_administration_key", "limit_exceeded", "invalid_action", "account_not_empty",
	"unknown_original", "return_exceeds_original", "group_rejected", "agent_limit_exceeded",
	"reserved", "voided", "timed_out", "unknown_reservation", "deadline_passed", "deadline_too_late", "amount_mismatch", "wrong_preimage",
	"queued", "cancelled", "unknown_queued_payment", "delivered",
}

// IsRejection reports whether an entry with this result has changed nothing, except that it has used its ID and an allowance.
func (r Result) IsRejection() bool {
	return r != ResultSettled && !r.IsPending() && r != ResultVoided && r != ResultTimedOut && r != ResultCancelled && r != ResultDelivered
}

// IsPending reports whether an entry with this result has started a pending transfer, which exactly one later entry ends.
func (r Result) IsPending() bool { return r == ResultReserved || r == ResultQueued }

// formatEnum returns the name of an enumeration value; values count from 1.
func formatEnum[T ~uint8](names []string, value T) string {
	if value == 0 || int(value) > len(names) {
		return fmt.Sprintf("unknown_%d", uint8(value))
	}
	return names[value-1]
}

func parseEnum[T ~uint8](kind string, names []string, value *T, text []byte) error {
	index := slices.Index(names, string(text))
	if index < 0 {
		return fmt.Errorf("%s %.40q is not one of %v", kind, text, names)
	}
	*value = T(index + 1)
	return nil
}

func (r Result) String() string { return formatEnum(resultNames, r) }

// MarshalText implements encoding.TextMarshaler.
func (r Result) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Result) UnmarshalText(text []byte) error { return parseEnum("result", resultNames, r, text) }

// HashTransfer returns the content hash of a transfer of firm. It covers the payment fields and not the
// key, expiry or signature, so a re-signed retry has the same hash.
func HashTransfer(network Network, firm FirmID, transfer *Transfer) Hash {
	if transfer.Kind != TransferPlain {
		extended := ExtendedTransfer(*transfer) // a copy, so that a plain transfer does not escape to the heap
		const maxOtherBytes = 128
		buffer := binary.BigEndian.AppendUint16(make([]byte, 0, maxOtherBytes+len(transfer.Reference)), uint16(firm))
		return network.Digest("extended-transfer", codec.Append(buffer, &extended))
	}
	var storage [47]byte
	fields := binary.BigEndian.AppendUint16(storage[:0], uint16(firm))
	fields = append(fields, transfer.ID[:]...)
	fields = binary.BigEndian.AppendUint64(fields, uint64(transfer.Debit))
	fields = binary.BigEndian.AppendUint64(fields, uint64(transfer.Credit))
	fields = append(fields, transfer.Currency[:]...)
	fields = binary.BigEndian.AppendUint64(fields, uint64(transfer.Amount))
	fields = binary.BigEndian.AppendUint16(fields, uint16(len(transfer.Reference)))
	return network.Digest("transfer", fields, transfer.Reference)
}

// HashEntryContent returns the content hash of the transfer at index, or of the operation.
func (t *Transaction) HashEntryContent(network Network, index int) Hash {
	if t.Operation != nil {
		return network.Digest("operation", binary.BigEndian.AppendUint16(nil, uint16(t.Firm)), codec.Encode(t.Operation))
	}
	return HashTransfer(network, t.EntryKey(index).Firm, &t.Transfers[index])
}

// DeriveEntrySalt returns the salt of the entry at index. It derives from the signature, which
// outsiders never see, so the sibling hashes in a receipt cannot be matched against guessed payments.
func (t *Transaction) DeriveEntrySalt(network Network, index int) Hash {
	return network.Digest("salt", t.Signature[:], []byte{byte(index >> 8), byte(index)})
}

// HashEntry returns an entry's leaf in the tree under Header.EntriesRoot.
func HashEntry(network Network, salt, contentHash Hash, result Result) Hash {
	return network.Digest("entry", salt[:], contentHash[:], []byte{byte(result)})
}
