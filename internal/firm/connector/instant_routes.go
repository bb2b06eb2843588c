package connector

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/instant"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/reservations"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *Connector) getInstantPayment(call *call) error {
	if _, err := c.head.Read(call.request.Context()); err != nil {
		return err
	}
	query := pending.Query{List: pending.ListIncomingReservations, Limit: 1, IsSelected: func(transfer *protocol.Transfer) bool {
		return call.token.HasAccount(transfer.Credit) && instant.MayBeInstant(transfer, c.head.GetCached().GetTime())
	}}
	open, page, err := c.readOpenTransfers(call, query, func(read *delivery.Movement) bool { return read.Document != nil })
	if err != nil {
		return err
	}
	if call.writer.Header().Set(HeaderNextCursor, page.Next.String()); len(open) == 0 {
		call.writer.WriteHeader(http.StatusNoContent)
	} else {
		call.writeBody(http.StatusOK, mediaTypeXML, open[0].Document)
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
	if problem := call.token.CheckRight(tokens.RightRead | tokens.RightAnswer); problem != nil {
		return problem
	}
	answers := make([]instantAnswer, len(message.Transactions))
	err := c.finder.ForEachTransaction(call.request.Context(), len(answers), func(ctx context.Context, index int) error {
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
			payments = append(payments, c.payer.followEnding(ctx, answer.in.payment, func(result finality.Outcome) (pending.Start, bool) {
				return answer.start, reservations.IsEndingDue(result.Result)
			}))
		}
	}
	encode := func(outcomes ...finality.Outcome) (int, string, []byte) {
		stopFollowing()
		statuses := make([]iso20022.TransactionStatus, len(answers))
		for index, answer := range answers {
			if statuses[index] = answer.status; answer.in == nil {
				continue
			}
			// Without an ending, the payment is still open, also if the ledger has rejected this answer.
			if finality.ApplyOutcome(&statuses[index], outcomes[0]); outcomes[0].Ending == nil {
				statuses[index].Code, statuses[index].Position = iso20022.StatusPending, ""
			}
			outcomes = outcomes[1:]
		}
		return http.StatusOK, mediaTypeXML, report.EncodeStatuses(newRandomHeader(), statuses)
	}
	if len(answers) == 1 && len(payments) == 1 {
		c.respondAfterOutcome(call, payments[0], wait, func(result finality.Outcome) (int, string, []byte) { return encode(result) })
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
func (c *Connector) convertInstantAnswer(ctx context.Context, caller *tokens.Token, message *iso20022.Message, transaction *iso20022.Transaction, converted *instantAnswer) error {
	status := &converted.status
	*status = transaction.NewStatus()
	if status.Reason = transaction.Check(); status.Reason != nil {
		return nil
	}
	var answer *reservations.Answer
	if answer, status.Reason = instant.ReadAnswer(transaction); status.Reason != nil {
		return nil
	}
	var found *lookup.Payment
	if found, status.Reason = c.finder.FindInstantPayment(ctx, transaction); status.Reason != nil {
		if status.Reason.IsTemporary {
			status.Code = iso20022.StatusPending
		}
		return nil
	}
	if problem := caller.CheckReservation(tokens.RightRead|tokens.RightAnswer, found.Record.Transfer); problem != nil {
		return problem
	}
	if err := c.checkHeaderRecipient(message, found.Key.Firm); err != nil && !message.Envelope.IsCopy {
		return err
	}
	if found.Record.Status != client.StatusReserved || message.Envelope.IsCopy {
		finality.ApplyOutcome(status, found.GetOutcome())
		return nil
	}
	// The payer chose the reservation's terms, so they must not refuse the answers to other payers.
	if in, err := c.convertAnswer(answer, found.Record.Transfer); err != nil {
		status.Reason = iso20022.NewReason(iso20022.ReasonNarrative, "%v", err)
	} else {
		converted.in, converted.start = in, *found.Start
	}
	return nil
}
