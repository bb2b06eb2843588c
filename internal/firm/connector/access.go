package connector

import (
	"cmp"
	"fmt"
	"reflect"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// getControlledAccount returns the account that a token needs in order to cause or see transfer.
func getControlledAccount(transfer *protocol.Transfer) protocol.AccountID {
	if transfer.Kind == protocol.TransferFunding || transfer.Kind.IsAnswer() {
		return transfer.Credit
	}
	if leg := decodeExpiredLeg(transfer); leg != nil {
		return leg.Debit
	}
	return transfer.Debit
}

func newAuthenticationProblem() *client.Problem {
	return newProblem(client.CodeUnauthenticated, "the request needs one header 'Authorization: Bearer SECRET', with a secret of the connector's token file")
}

func newTokenFileProblem() *client.Problem {
	return newProblem(client.CodeUnavailable, "the token file has been unreadable for over %s, so it may have revoked any token", maxTokenFileOutage)
}

// confirmToken fails if the call's token was, or may have been, revoked or changed since admitCall. It must follow each wait that precedes
// a payment, or a read of later data.
func (c *call) confirmToken() error {
	switch current := c.findToken(); {
	case current == nil:
		return newAuthenticationProblem()
	case c.connector.isTokenFileUnreadable():
		return newTokenFileProblem()
	case current != c.token && !reflect.DeepEqual(current, c.token):
		return newProblem(client.CodeUnavailable, "token %s has changed during the request; send it again", c.token.name)
	}
	return nil
}

// authorizedWriter writes a streamed response until the call's token is revoked or changed.
type authorizedWriter struct{ call *call }

func (w authorizedWriter) Write(data []byte) (int, error) {
	if err := w.call.confirmToken(); err != nil {
		return 0, err
	}
	return w.call.writer.Write(data)
}

func (t *token) checkRight(needed rights) *client.Problem {
	if t.rights&needed == 0 {
		return newProblem(client.CodeForbidden, "token %s lacks the right %s", t.name, needed)
	}
	return nil
}

func (t *token) checkAccount(account protocol.AccountID) *client.Problem {
	if !t.hasAccount(account) {
		return newProblem(client.CodeForbidden, "token %s lacks account %s", t.name, account)
	}
	return nil
}

// checkOriginal takes a payment to this firm. Its error does not name the account, which the caller did not state.
func (t *token) checkOriginal(original *protocol.Transfer) *client.Problem {
	if problem := t.checkRight(rightReturn); problem != nil || t.hasAccount(original.Credit) {
		return problem
	}
	return newProblem(client.CodeForbidden, "token %s lacks the account that received the original", t.name)
}

// checkReservation takes a reservation to this firm. Its error does not name the account, which the caller did not state.
func (t *token) checkReservation(needed rights, reservation *protocol.Transfer) *client.Problem {
	if problem := t.checkRight(needed); problem != nil || t.hasAccount(reservation.Credit) {
		return problem
	}
	return newProblem(client.CodeForbidden, "token %s lacks the account that the reservation credits", t.name)
}

// checkInstruction applies every rule of the token but its daily limits.
func (t *token) checkInstruction(in *instruction) *client.Problem {
	transfer, needed := &in.transfer, rightPay
	switch {
	case transfer.Kind.IsAnswer(): // It spends none of the firm's money.
		return t.checkReservation(rightAnswer, transfer)
	case transfer.Kind == protocol.TransferCancellation:
		return cmp.Or(t.checkRight(rightPay), t.checkAccount(transfer.Debit))
	case in.original != nil:
		needed = rightReturn
	case transfer.Kind.NeedsAgent():
		needed = rightFund
	case in.refusal != nil: // Its kind is not known.
		needed = rightPay | rightReturn
	}
	if problem := t.checkRight(needed); problem != nil || in.refusal != nil {
		return problem
	}
	if problem := t.checkAccount(getControlledAccount(transfer)); problem != nil {
		return problem
	}
	limit, hasLimit := t.paymentLimits[transfer.Currency]
	_, hasDailyLimit := t.dailyLimits[transfer.Currency]
	switch {
	case (t.paymentLimits != nil && !hasLimit) || (t.dailyLimits != nil && !hasDailyLimit):
		return newProblem(client.CodeForbidden, "the limits of token %s do not list %s", t.name, transfer.Currency)
	case hasLimit && transfer.Amount > limit:
		return newProblem(client.CodeForbidden, "the amount is %s %s, but the payment_limit of token %s is %s",
			formatAmount(transfer.Amount, transfer.Currency), transfer.Currency, t.name, formatAmount(limit, transfer.Currency))
	}
	return nil
}

func (t *token) describeLimitError(cause *auditlog.LimitError) *client.Problem {
	return newProblem(CodeDailyLimitExceeded, "the request needs %s %s, but token %s has used %s of the %s that this connector has of its daily_limit until 00:00 UTC",
		formatTotal(cause.Requested, cause.Currency), cause.Currency, t.name, formatTotal(cause.Total, cause.Currency), formatAmount(t.dailyLimits[cause.Currency], cause.Currency))
}

func formatTotal(total client.Total, currency protocol.Currency) string {
	if value := total.Int(); value.IsInt64() {
		return formatAmount(protocol.Amount(value.Int64()), currency)
	}
	return fmt.Sprintf("%s minor units of", total)
}
