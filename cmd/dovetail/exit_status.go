package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	exitOutcomeUnknown = 5
	exitAlreadyPaid    = 6
)

// finalRefusalCodes depend only on a transaction's content or on a position, so they hold for every run of a command.
var finalRefusalCodes = []client.Code{
	client.CodeIDConflict, client.CodeGroupConflict, client.CodeInvalidAmount, client.CodeInvalidCurrency, client.CodeSameAccount,
	client.CodeUnauthorizedAccount, client.CodeMalformedTransaction, client.CodeTransactionTooLarge,
}

// sendState is what a command knows about the IDs that it sends or waits for.
type sendState struct {
	// mayHaveEffect is true if another run or firm may have sent an ID, or if this run has seen one take effect.
	mayHaveEffect bool
	// hasFixedExpiry is true if every run signs the same expiry.
	hasFixedExpiry bool
	// advice says how to learn an unknown outcome.
	advice string
}

// classifyError gives err its exit status. If an ID may have an effect, the outcome is unknown unless err proves otherwise.
func (s sendState) classifyError(err error) error {
	_, hasStatus := errors.AsType[*cli.ExitError](err)
	failure, hasOutcome := errors.AsType[*client.OutcomeError](err)
	switch {
	case err == nil, hasStatus:
		return err
	case errors.Is(err, client.ErrOutcomeUnknown):
	case hasOutcome && s.isFinal(&failure.Outcome):
		return &cli.ExitError{Status: exitTransferNotSettled, Err: err}
	case !s.mayHaveEffect, errors.Is(err, client.ErrNotReturnable), errors.Is(err, recall.ErrNotRecallable):
		return err
	case hasOutcome:
		err = fmt.Errorf("%w: in this run, %w", client.ErrOutcomeUnknown, err)
	case errors.Is(err, signers.ErrPINRejected): // a repetition could lock the token
		return fmt.Errorf("%w; correct the PIN first; %s", err, s.advice)
	}
	return &cli.ExitError{Status: exitOutcomeUnknown, Err: fmt.Errorf("%w; %s", err, s.advice)}
}

// isFinal reports whether an outcome without an effect also holds for the submissions of other runs.
func (s sendState) isFinal(outcome *client.Outcome) bool {
	return !s.mayHaveEffect || outcome.HasPosition() || slices.Contains(finalRefusalCodes, outcome.Code) ||
		s.hasFixedExpiry && outcome.Status == client.StatusExpired
}

// printSendingID shows id before it is sent, so that it survives a kill of this process. With --json, it shows only a random one.
func printSendingID(command *cobra.Command, description string, id protocol.TransferID) {
	if !cli.IsJSON(command) {
		fmt.Fprintf(command.ErrOrStderr(), "Sending %s with ID %s\n", description, id)
	} else if !command.Flags().Changed("id") {
		_ = json.NewEncoder(command.ErrOrStderr()).Encode(map[string]any{"sending_id": id})
	}
}
