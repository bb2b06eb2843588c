package connector

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/instant"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/reservations"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *Connector) getInstantPayment(call *call) error {
	query := pending.Query{List: pending.ListIncomingReservations, Limit: 1, IsSelected: func(transfer *protocol.Transfer) bool {
		return call.token.hasAccount(transfer.Credit) && instant.MayBeInstant(transfer, time.Now())
	}}
	open, page, err := c.readOpenTransfers(call, query, func(read *movement) bool { return read.document != nil })
	if err != nil {
		return err
	}
	if call.writer.Header().Set(HeaderNextCursor, page.Next.String()); len(open) == 0 {
		call.writer.WriteHeader(http.StatusNoContent)
	} else {
		call.writeBody(http.StatusOK, mediaTypeXML, open[0].document)
	}
	return nil
}

// instantAnswer is one transaction of a payee's pacs.002.
type instantAnswer struct {
	status iso20022.TransactionStatus
	// in is nil if status is complete.
	in    *instruction
	start pending.Start
}

// answerInstantPayments posts or voids the reservations that a pacs.002 names, and reports how each has ended.
func (c *Connector) answerInstantPayments(call *call, message *iso20022.Message, report *iso20022.StatusReport, wait time.Duration) error {
	if problem := call.token.checkRight(rightRead | rightAnswer); problem != nil {
		return problem
	}
	answers := make([]instantAnswer, len(message.Transactions))
	err := c.payer.forEachWithTimeout(call.request.Context(), len(answers), func(ctx context.Context, index int) error {
		return c.convertInstantAnswer(ctx, call.token, message, message.Transactions[index], &answers[index])
	})
	if err != nil {
		return err
	}
	instructions := listInstantInstructions(answers)
	var payments []*payment
	if len(instructions) > 0 {
		if payments, err = c.startInstructions(call, instructions); err != nil {
			return err
		}
	}
	ctx, stopFollowing := context.WithCancel(context.Background())
	payments = payments[:0]
	for _, answer := range answers {
		if answer.in != nil {
			payments = append(payments, c.payer.followEnding(ctx, answer.in.payment, func(result outcome) (pending.Start, bool) {
				return answer.start, reservations.IsEndingDue(result.result)
			}))
		}
	}
	encode := func(outcomes ...outcome) (int, string, []byte) {
		stopFollowing()
		statuses := make([]iso20022.TransactionStatus, len(answers))
		for index, answer := range answers {
			if statuses[index] = answer.status; answer.in == nil {
				continue
			}
			// Without an ending, the payment is still open, also if the ledger has rejected this answer.
			if applyOutcome(&statuses[index], outcomes[0]); outcomes[0].ending == nil {
				statuses[index].Code, statuses[index].Position = iso20022.StatusPending, ""
			}
			outcomes = outcomes[1:]
		}
		return http.StatusOK, mediaTypeXML, report.EncodeStatuses(newRandomHeader(), statuses)
	}
	if len(answers) == 1 && len(payments) == 1 {
		c.respondAfterOutcome(call, payments[0], wait, func(result outcome) (int, string, []byte) { return encode(result) })
	} else {
		call.writeBody(encode(call.waitForOutcomes(payments, wait)...))
	}
	return nil
}

// listInstantInstructions returns one instruction for each reservation. Answers that contradict each other send nothing.
func listInstantInstructions(answers []instantAnswer) (instructions []*instruction) {
	firsts, isContradicted := make(map[protocol.TransferKey]*instruction), make(map[protocol.TransferKey]bool)
	for _, answer := range answers {
		if key := answer.start.Key; answer.in != nil {
			firsts[key] = cmp.Or(firsts[key], answer.in)
			isContradicted[key] = isContradicted[key] || firsts[key].transfer.ID != answer.in.transfer.ID
		}
	}
	for index := range answers {
		switch answer := &answers[index]; {
		case answer.in == nil:
		case isContradicted[answer.start.Key]:
			answer.in, answer.status.Reason = nil, iso20022.NewReason(iso20022.ReasonDuplication, "the message both accepts and rejects this payment")
		case answer.in == firsts[answer.start.Key]:
			instructions = append(instructions, answer.in)
		default:
			answer.in = firsts[answer.start.Key]
		}
	}
	return instructions
}

// convertInstantAnswer completes converted. An answer that is at fault gets no code, because RJCT would read as the payment's.
func (c *Connector) convertInstantAnswer(ctx context.Context, caller *token, message *iso20022.Message, transaction *iso20022.Transaction, converted *instantAnswer) (err error) {
	status := &converted.status
	*status = transaction.NewStatus()
	if status.Reason = transaction.Check(); status.Reason != nil {
		return nil
	}
	var answer *reservations.Answer
	if answer, status.Reason = instant.ReadAnswer(transaction); status.Reason != nil {
		return nil
	}
	var found *ledgerPayment
	if found, status.Reason = c.findInstantPayment(ctx, transaction); status.Reason != nil {
		if status.Reason.IsTemporary {
			status.Code = iso20022.StatusPending
		}
		return nil
	}
	if problem := caller.checkReservation(rightRead|rightAnswer, found.record.Transfer); problem != nil {
		return problem
	}
	if found.record.Status != client.StatusReserved || message.Envelope.IsCopy {
		applyOutcome(status, found.getOutcome())
		return nil
	}
	converted.start = *found.start
	converted.in, err = c.convertAnswer(answer, found.record.Transfer)
	return err
}

// findInstantPayment returns the one payment to this firm whose key transaction states. It may have settled without a reservation.
func (c *Connector) findInstantPayment(ctx context.Context, transaction *iso20022.Transaction) (_ *ledgerPayment, _ *iso20022.Reason) {
	payer, isAddressed := c.findCounterparty(transaction)
	s := &search{stated: &transaction.Original, payers: []protocol.FirmID{payer}}
	var matches []*ledgerPayment
	var err error
	if !isAddressed {
		s.payers, err = c.keyring.listFirms(ctx)
	}
	if err == nil {
		keys, derivedID := c.listStatedKeys(ctx, s)
		matches, err = c.readMatches(ctx, s, keys, derivedID)
	}
	matches = filterPayments(matches, func(found *ledgerPayment) bool {
		// Only a payment that the instant route can have delivered is answered, so another firm's does not pass for it.
		isOtherMessage := found.isOfOtherMessage(s.stated) && s.stated.UETR == ""
		return found.description.MessageID != "" && !isOtherMessage && found.record.Transfer.Credit.Firm() == c.firm && (found.start != nil || found.record.Status == client.StatusSettled)
	})
	switch {
	case errors.Is(err, errUnreadableSubject):
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonNarrative, "%v", err)
	case err != nil:
		return nil, newOutageReason("look up the payment: %v", err)
	case len(matches) > 1:
		return nil, iso20022.NewReason(iso20022.ReasonMissingElement, "%v; give the payer as InstdAgt", errAmbiguous)
	case len(matches) == 1:
		return matches[0], nil
	}
	return nil, iso20022.NewTemporaryReason(iso20022.ReasonPaymentNotReceived,
		"up to height %d, no payment to this firm has these references; give its OrgnlUETR, or OrgnlTxId if it has no UETR", c.ledger.MinHeight())
}
