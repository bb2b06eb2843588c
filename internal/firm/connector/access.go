package connector

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newAuthenticationProblem() *client.Problem {
	return problems.New(client.CodeUnauthenticated, "the request needs one header 'Authorization: Bearer SECRET', with a secret of the connector's token file")
}

func newTokenFileProblem() *client.Problem {
	return problems.New(client.CodeUnavailable, "the token file has been unreadable for over %s, so it may have revoked any token", maxTokenFileOutage)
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
		return problems.New(client.CodeUnavailable, "token %s has changed during the request; send it again", c.token.Name)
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

// checkInstruction applies every rule of the token but its daily limits.
func checkInstruction(t *tokens.Token, in *instruction) *client.Problem {
	transfer, needed := &in.transfer, tokens.RightPay
	switch {
	case transfer.Kind.IsAnswer(): // It spends none of the firm's money.
		return t.CheckReservation(tokens.RightAnswer, transfer)
	case transfer.Kind == protocol.TransferMessage: // Package recalls checks the account of its original.
		return t.CheckRight(tokens.RightRecall)
	case transfer.Kind == protocol.TransferCancellation:
		return cmp.Or(t.CheckRight(tokens.RightPay), t.CheckAccount(transfer.Debit))
	case in.original != nil:
		needed = tokens.RightReturn
	case transfer.Kind.NeedsAgent():
		needed = tokens.RightFund
	case in.refusal != nil: // Its kind is not known.
		needed = tokens.RightPay | tokens.RightReturn
	}
	if problem := t.CheckRight(needed); problem != nil || in.refusal != nil {
		return problem
	}
	if problem := t.CheckAccount(tokens.GetControlledAccount(transfer)); problem != nil {
		return problem
	}
	limit, hasLimit := t.PaymentLimits[transfer.Currency]
	_, hasDailyLimit := t.DailyLimits[transfer.Currency]
	switch {
	case (t.PaymentLimits != nil && !hasLimit) || (t.DailyLimits != nil && !hasDailyLimit):
		return problems.New(client.CodeForbidden, "the limits of token %s do not list %s", t.Name, transfer.Currency)
	case hasLimit && transfer.Amount > limit:
		return problems.New(client.CodeForbidden, "the amount is %s %s, but the payment_limit of token %s is %s",
			amounts.Format(transfer.Amount, transfer.Currency), transfer.Currency, t.Name, amounts.Format(limit, transfer.Currency))
	}
	return nil
}

func describeLimitError(t *tokens.Token, cause *auditlog.LimitError) *client.Problem {
	return problems.New(finality.CodeDailyLimitExceeded, "the request needs %s %s, but token %s has used %s of the %s that this connector has of its daily_limit until 00:00 UTC",
		formatTotal(cause.Requested, cause.Currency), cause.Currency, t.Name, formatTotal(cause.Total, cause.Currency), amounts.Format(t.DailyLimits[cause.Currency], cause.Currency))
}

func formatTotal(total client.Total, currency protocol.Currency) string {
	if value := total.Int(); value.IsInt64() {
		return amounts.Format(protocol.Amount(value.Int64()), currency)
	}
	return fmt.Sprintf("%s minor units of", total)
}

// loadTokens applies the valid lines also if it fails, so that a mistake in one line delays no revocation in another.
func (c *Connector) loadTokens() error {
	c.tokenReadStartTime.CompareAndSwap(nil, new(time.Now()))
	data, err := keys.ReadSecretFile(c.config.TokenFile)
	if err != nil {
		return fmt.Errorf("token file: %w", err)
	}
	defer c.tokenReadStartTime.Store(nil)
	table, err := tokens.Settings{HasAuditDirectory: c.config.AuditDirectory != "", ConnectorCount: c.config.ConnectorCount}.Parse(strings.TrimPrefix(string(data), "\ufeff"))
	if c.tokens.Store(&table); err == nil && len(table) == 0 {
		err = errors.New("it has no token")
	}
	if err != nil {
		return fmt.Errorf("token file %s: %w", c.config.TokenFile, err)
	}
	return nil
}

// isTokenFileUnreadable reports whether reads of the token file have failed or blocked for over maxTokenFileOutage.
// The file may then have revoked any token.
func (c *Connector) isTokenFileUnreadable() bool {
	startTime := c.tokenReadStartTime.Load()
	return startTime != nil && time.Since(*startTime) > maxTokenFileOutage
}

// findToken returns nil unless the request has exactly one Authorization header, with a listed secret.
func (c *call) findToken() *tokens.Token {
	values := c.request.Header["Authorization"]
	if len(values) != 1 {
		return nil
	}
	scheme, secret, _ := strings.Cut(values[0], " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	return (*c.connector.tokens.Load())[sha256.Sum256([]byte(strings.TrimSpace(secret)))]
}
