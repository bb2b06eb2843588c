// Package problems builds the errors that a connector gives its callers.
package problems

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
)

func New(code client.Code, format string, arguments ...any) *client.Problem {
	return &client.Problem{Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// AccessError is a token's lack of access, among errors that otherwise come from a validator.
type AccessError struct{ *client.Problem }

// ConvertLedgerError passes on a validator's problem that is about the caller's request. Any other is about the
// connector, such as its access key, and must not read as the caller's fault.
func ConvertLedgerError(err error) error {
	if denial, isDenial := errors.AsType[*AccessError](err); isDenial {
		return denial.Problem
	}
	callerCodes := []client.Code{client.CodeInvalidRequest, client.CodeNotFound, client.CodeUnknownCursor, client.CodeCutoffNotReached}
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && slices.Contains(callerCodes, problem.Code) {
		return problem
	}
	return fmt.Errorf("read the ledger: %w", err)
}
