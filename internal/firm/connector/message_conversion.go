package connector

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/instant"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/queues"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// hasUniqueKey reports whether the key of a transaction with references is unique in the firm by the standard.
func hasUniqueKey(references *iso20022.References) bool {
	if references.GetKind() == iso20022.KindReturn {
		return references.TransactionID != ""
	}
	return references.UETR != ""
}

// describeOrigin differs between distinct transactions that may share a key without a fault of their senders: those of
// two agents, and the returns of two payments. It is empty for a transaction with a unique key.
func describeOrigin(transaction *iso20022.Transaction) string {
	switch original := &transaction.Original; {
	case hasUniqueKey(&transaction.References):
		return ""
	case transaction.Kind() == iso20022.KindReturn:
		return fmt.Sprintf("%.35q", []string{original.MessageID, original.InstructionID, original.TransactionID, original.ClearingReference})
	}
	return strings.ReplaceAll(transaction.GetSender().Agent.String()+" for "+transaction.GetDebtorAgent().String(), "XXX", "")
}

// newCollisionReason refuses a transaction that cannot get a transfer ID of its own: an earlier release may have paid it
// with the shared one.
func newCollisionReason(kind iso20022.Kind) *iso20022.Reason {
	if kind == iso20022.KindReturn {
		return iso20022.NewReason(iso20022.ReasonMissingElement, "another return has the same MsgId, OrgnlUETR and OrgnlEndToEndId; give each return a RtrId")
	}
	return iso20022.NewReason(iso20022.ReasonMissingElement, "another payment of this message, or of another agent of this firm, has the same identification; give each payment a UETR")
}

// checkIdentification refuses a transaction whose key could not tell a retry from another payment.
func checkIdentification(message *iso20022.Message, references *iso20022.References) *iso20022.Reason {
	isReturn := message.Kind == iso20022.KindReturn
	switch keyName := map[bool]string{false: "UETR", true: "RtrId"}[isReturn]; {
	case !isReturn && references.UETR != "":
	case iso20022.IsPlaceholder(references.TransactionID),
		!isReturn && cmp.Or(references.TransactionID, references.GetMessageID(), references.InstructionID, references.GetEndToEndID()) == "":
		return iso20022.NewReason(iso20022.ReasonMissingElement, "only a placeholder identifies the transaction; give it a %s of its own", keyName)
	case references.TransactionID == "" && message.MayHaveNewMessageID():
		return iso20022.NewTemporaryReason(iso20022.ReasonMissingElement,
			"a possible duplicate without a %s may have been paid under another MsgId; send the first message again as it was", keyName)
	}
	return nil
}

// completeInstruction makes in the payment of a credit transfer or a return, or returns why it cannot.
func (c *Connector) completeInstruction(ctx context.Context, call *call, in *instruction, message *iso20022.Message, transaction *iso20022.Transaction) (reason *iso20022.Reason) {
	if reason = cmp.Or(transaction.Check(), checkIdentification(message, &transaction.References)); reason != nil {
		return reason
	}
	if in.transfer.Currency, in.transfer.Amount, reason = amounts.ParseSettlement(transaction); reason != nil {
		return reason
	}
	var err error
	if in.plaintext, err = customerdata.EncodeMessage(transaction.ExtractDocument()); err != nil {
		reason = iso20022.NewReason(iso20022.ReasonInvalidFormat, "%v", err)
		reason.IsTemporary = !customerdata.IsTooLargeInEveryForm(transaction)
		return reason
	}
	if reason = c.applyPeriod(ctx, in, transaction); reason != nil {
		return reason
	}
	if transaction.Kind() == iso20022.KindReturn {
		return c.identifyOriginal(ctx, call.token, in, transaction)
	}
	if reason = c.resolveAccounts(in, transaction); reason != nil {
		return reason
	}
	return c.applyMessageTerms(ctx, in, transaction, call.queueTerms)
}

// applyPeriod sets the deadline of in, or returns why it cannot be signed now.
func (c *Connector) applyPeriod(ctx context.Context, in *instruction, transaction *iso20022.Transaction) *iso20022.Reason {
	start, end, reason := transaction.GetPeriod()
	if reason != nil || start.Element == "" && end.Element == "" {
		return reason
	}
	head, err := c.head.Read(ctx)
	if err != nil {
		return finality.NewOutageReason("%v", err)
	}
	switch now := head.GetTime(); {
	case end.Element != "" && !now.Before(end.Time):
	case !head.HasReached(start.Time):
		return iso20022.NewTemporaryReason(iso20022.ReasonInvalidDate, "%s begins at %s, and the connector holds no payment; send the message again then",
			start.Element, start.Time.UTC().Format(time.RFC3339))
	case end.Element == "":
		return nil
	default:
		in.deadline, in.isDeadlineDistant = protocol.Time(end.Time.UnixMilli()), end.Time.After(now.Add(c.config.Client.Expiry))
		return nil
	}
	// No connector's transaction expires after the deadline. The lookup that precedes each refusal reads this block or a later one.
	status, err := c.ledger.GetStatus(ctx)
	reason = iso20022.NewReason(iso20022.ReasonDeadlinePassed, "%s was %s", end.Element, end.Time.UTC().Format(time.RFC3339))
	reason.IsTemporary = err != nil || int64(status.LedgerTime) <= end.Time.UnixMilli()
	return reason
}

func (c *Connector) checkSender(account protocol.AccountID) *iso20022.Reason {
	if account.Firm() != c.firm {
		return iso20022.NewTemporaryReason(iso20022.ReasonForbidden, "the sender has account %s, but this is the connector of firm %d", account, c.firm)
	}
	return nil
}

func (c *Connector) resolveAccounts(in *instruction, transaction *iso20022.Transaction) (reason *iso20022.Reason) {
	table, transfer := c.routingTable.Load(), &in.transfer
	if transfer.Debit, reason = table.ResolveAccount(transaction.GetSender(), transfer.Currency, iso20022.ReasonInvalidDebtorBank); reason != nil {
		return reason
	}
	if reason = c.checkSender(transfer.Debit); reason != nil {
		return reason
	}
	in.hasDebit = true
	if transfer.Credit, reason = table.ResolveAccount(transaction.GetReceiver(), transfer.Currency, iso20022.ReasonInvalidCreditorBank); reason != nil {
		return reason
	}
	if transfer.Credit == transfer.Debit {
		return iso20022.NewTemporaryReason(iso20022.ReasonForbidden, "the sender and the receiver both have account %s", transfer.Debit)
	}
	return nil
}

// applyMessageTerms makes the plain payment of a credit transfer a reservation or queueable, or returns why it cannot be signed now.
func (c *Connector) applyMessageTerms(ctx context.Context, in *instruction, transaction *iso20022.Transaction, terms queues.Terms) (reason *iso20022.Reason) {
	var isAnswered bool
	var err error
	if transaction.IsInstant() {
		if isAnswered, err = c.keyring.AnswersInstantPayments(ctx, in.transfer.Credit.Firm()); err != nil {
			return finality.NewOutageReason("read whether the payee answers instant payments: %v", err)
		}
	}
	if !isAnswered && terms.QueueUntil == 0 {
		return nil
	}
	head, err := c.head.Read(ctx)
	switch {
	case err != nil:
		return finality.NewOutageReason("%v", err)
	case isAnswered:
		in.maxReserveUntil = cmp.Or(in.deadline, math.MaxInt64)
		in.transfer, reason = instant.Reserve(in.transfer, in.maxReserveUntil, head.GetTime(), head.RoundInterval)
	default:
		reason = terms.ApplyToMessage(&in.transfer, transaction, in.deadline, head.GetTime(), head.RoundInterval)
	}
	in.deadline, in.isDeadlineDistant = 0, false // The transfer has it, so the transaction's expiry need not.
	return reason
}
