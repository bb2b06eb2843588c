package wire

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Code identifies the cause of a Problem or of a refused Outcome.
type Code string

// Codes. docs/api.md describes each.
const (
	CodeMalformedJSON    Code = "malformed_json"
	CodeInvalidRequest   Code = "invalid_request"
	CodeBodyTooLarge     Code = "body_too_large"
	CodeUnknownRoute     Code = "unknown_route"
	CodeMethodNotAllowed Code = "method_not_allowed"
	CodeUnauthenticated  Code = "unauthenticated"
	CodeForbidden        Code = "forbidden"
	CodeNotFound         Code = "not_found"
	CodeUnknownCursor    Code = "unknown_cursor"

	CodeMalformedTransaction Code = "malformed_transaction"
	CodeUnsupportedVersion   Code = "unsupported_version"
	CodeTransactionTooLarge  Code = "transaction_too_large"
	CodeWrongNetwork         Code = "wrong_network"
	CodeInvalidSignature     Code = "invalid_signature"
	CodeInvalidAmount        Code = "invalid_amount"
	CodeInvalidCurrency      Code = "invalid_currency"
	CodeSameAccount          Code = "same_account"
	CodeUnauthorizedAccount  Code = "unauthorized_account"
	CodeIDConflict           Code = "id_conflict"
	CodeGroupConflict        Code = "group_conflict"

	CodeUnauthorizedKey      Code = "unauthorized_key"
	CodeUnknownDebitAccount  Code = "unknown_debit_account"
	CodeUnknownCreditAccount Code = "unknown_credit_account"
	CodeCurrencyMismatch     Code = "currency_mismatch"
	CodeOtherTransferRefused Code = "other_transfer_refused"

	// CodeArchived answers only a read with PreferRecent.
	CodeArchived Code = "archived"

	CodeRateLimited      Code = "rate_limited"
	CodeOverloaded       Code = "overloaded"
	CodeCatchingUp       Code = "catching_up"
	CodeBehindMinHeight  Code = "behind_min_height"
	CodeCutoffNotReached Code = "cutoff_not_reached"
	CodeUnavailable      Code = "unavailable"
)

// HTTPStatus returns the status of a Problem with this code.
func (c Code) HTTPStatus() int {
	switch c {
	case CodeMalformedJSON, CodeInvalidRequest, CodeMalformedTransaction, CodeUnsupportedVersion:
		return http.StatusBadRequest
	case CodeUnauthenticated:
		return http.StatusUnauthorized
	case CodeForbidden, CodeUnauthorizedKey, CodeUnauthorizedAccount:
		return http.StatusForbidden
	case CodeUnknownRoute, CodeNotFound:
		return http.StatusNotFound
	case CodeMethodNotAllowed:
		return http.StatusMethodNotAllowed
	case CodeIDConflict, CodeGroupConflict:
		return http.StatusConflict
	case CodeBodyTooLarge, CodeTransactionTooLarge:
		return http.StatusRequestEntityTooLarge
	case CodeRateLimited:
		return http.StatusTooManyRequests
	case CodeOverloaded, CodeCatchingUp, CodeBehindMinHeight, CodeCutoffNotReached, CodeUnavailable:
		return http.StatusServiceUnavailable
	default:
		return http.StatusUnprocessableEntity
	}
}

// IsRetryable reports whether the same request can succeed later, or at another validator.
func (c Code) IsRetryable() bool {
	status := c.HTTPStatus()
	return status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable
}

// Problem is an RFC 9457 error response.
type Problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	Detail string `json:"detail"`
	Code   Code   `json:"code"`
	// RetryAfterSeconds repeats the Retry-After header of a retryable problem.
	RetryAfterSeconds int `json:"retry_after_s,omitzero"`
	// RetryAfterMillis is that delay before rounding, if the validator has an estimate.
	RetryAfterMillis int64 `json:"retry_after_ms,omitzero"`
	// Height and LedgerTime name the block at which CodeNotFound holds.
	Height     uint64        `json:"height,omitzero"`
	LedgerTime protocol.Time `json:"ledger_time_ms,omitzero"`
	// StaleMillis is as in Status, for CodeNotFound.
	StaleMillis int64 `json:"stale_ms,omitzero"`
	// Results is set when every transfer of a submission was refused. Code is that of the first.
	Results []Outcome `json:"results,omitempty"`
}

func (p *Problem) Error() string { return fmt.Sprintf("%s: %s", p.Code, p.Detail) }

// GetCode returns the code of the Problem in err's chain, or "" if there is none.
func GetCode(err error) Code {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return problem.Code
	}
	return ""
}

// ClassifyTransactionError returns the code for an error of protocol.ParseTransaction or Transfer.Validate.
func ClassifyTransactionError(err error) Code {
	_, isVersionError := errors.AsType[*codec.VersionError](err)
	_, isLimitError := errors.AsType[*codec.LimitError](err)
	switch {
	case isVersionError:
		return CodeUnsupportedVersion
	case isLimitError:
		return CodeTransactionTooLarge
	case errors.Is(err, protocol.ErrWrongNetwork):
		return CodeWrongNetwork
	case errors.Is(err, protocol.ErrInvalidAmount):
		return CodeInvalidAmount
	case errors.Is(err, protocol.ErrInvalidCurrency):
		return CodeInvalidCurrency
	case errors.Is(err, protocol.ErrSameAccount):
		return CodeSameAccount
	default:
		return CodeMalformedTransaction
	}
}
