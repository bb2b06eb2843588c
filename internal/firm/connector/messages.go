package connector

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newRandomHeader() iso20022.Header {
	return iso20022.Header{MessageID: rand.Text(), CreationTime: time.Now()}
}

// messageFault keeps every transaction of a message from being signed. It is the answer unless one of them is known.
type messageFault struct {
	reason *iso20022.Reason
	// isProblem is set if the fault is one of the XML or the envelope, which a status report does not describe.
	isProblem bool
}

func (c *Connector) findMessageFault(message *iso20022.Message) *messageFault {
	if message.Fault != nil {
		return &messageFault{reason: iso20022.NewReason(iso20022.ReasonInvalidFormat, "%v", message.Fault), isProblem: true}
	}
	if reason := message.Check(); reason != nil {
		return &messageFault{reason: reason}
	}
	if err := c.checkHeaderAgents(message); err != nil {
		return &messageFault{reason: iso20022.NewTemporaryReason(iso20022.ReasonInvalidFormat, "%v", err), isProblem: true}
	}
	return nil
}

// checkHeaderAgents compares the firms of the AppHdr's agents with those of a message that can have an effect. An agent that the routing
// table lacks is the operator of a service, or a provider that sends for a firm.
func (c *Connector) checkHeaderAgents(message *iso20022.Message) error {
	if message.Kind == iso20022.KindStatusRequest || message.Envelope.IsCopy {
		return nil
	}
	table := c.routingTable.Load()
	from, to := message.Envelope.GetAgents()
	if firm, isOther := table.FindOtherFirm(from, c.firm); isOther {
		return fmt.Errorf("the AppHdr has Fr %s of firm %d, but this is the connector of firm %d", from, firm, c.firm)
	}
	firm, isKnown := table.FindFirm(to)
	for _, transaction := range message.Transactions {
		// For any other kind, checkHeaderRecipient follows the search for its subject.
		if !isKnown || !message.Kind.IsPayment() || transaction.Check() != nil {
			continue
		}
		receiver := transaction.GetReceiver().Agent
		if other, isOther := table.FindOtherFirm(receiver, firm); isOther && !to.Matches(receiver) {
			return fmt.Errorf("the AppHdr has To %s of firm %d, but the Document has the receiver %s of firm %d", to, firm, receiver, other)
		}
	}
	return nil
}

// checkHeaderRecipient refuses an answer or a recall for recipient if its AppHdr is addressed to another firm.
func (c *Connector) checkHeaderRecipient(message *iso20022.Message, recipient protocol.FirmID) error {
	_, to := message.Envelope.GetAgents()
	if firm, isOther := c.routingTable.Load().FindOtherFirm(to, recipient); isOther {
		return problems.New(client.CodeInvalidRequest, "the AppHdr has To %s of firm %d, but the Document names a payment with firm %d", to, firm, recipient)
	}
	return nil
}

func (f *messageFault) writeResponse(call *call, report *iso20022.StatusReport) error {
	if f.isProblem {
		return problems.New(client.CodeInvalidRequest, "%s", f.reason.Text)
	}
	call.writeBody(http.StatusOK, mediaTypeXML, report.EncodeRejection(newRandomHeader(), f.reason))
	return nil
}

func (c *Connector) postMessage(call *call) error {
	body, wait, err := call.readSubmission()
	if err != nil {
		return err
	}
	message, err := iso20022.Parse(body)
	if err != nil {
		return problems.New(client.CodeInvalidRequest, "%v", err)
	}
	if problem := call.token.CheckRight(tokens.AnyPaymentRight); problem != nil && message.Kind != iso20022.KindStatusReport && !message.Kind.IsRecall() {
		return problem
	}
	if call.queueTerms.QueueUntil != 0 && (!message.Kind.IsPayment() || message.Kind == iso20022.KindReturn) {
		return problems.New(client.CodeInvalidRequest, "the message is a %s, but only a pacs.008 or a pacs.009 takes queue_until", message.Kind)
	}
	report, fault := iso20022.NewStatusReport(message), c.findMessageFault(message)
	var statuses []iso20022.TransactionStatus
	switch {
	case fault != nil && (!message.Kind.IsPayment() || len(message.Transactions) == 0):
		return fault.writeResponse(call, report)
	case message.Kind == iso20022.KindStatusReport:
		return c.answerInstantPayments(call, message, report, wait)
	case message.Kind.IsRecall():
		return c.sendRecallDocument(call, message, report, wait)
	case message.Kind == iso20022.KindStatusRequest:
		if statuses, err = c.answerStatusRequests(call, message); err != nil {
			return err
		}
	default:
		// Nothing below uses message, so its tree is not kept during the wait.
		submission := c.convertMessage(call, message, fault)
		if fault == nil && len(submission.transactions) == 1 {
			return c.paySingleTransaction(call, submission, report, wait)
		}
		if err := c.paySubmission(call, submission, wait); err != nil {
			return err
		}
		if fault != nil && submission.isEntirelyRefused() {
			return fault.writeResponse(call, report)
		}
		statuses = submission.listStatuses()
	}
	call.writeBody(http.StatusOK, mediaTypeXML, report.EncodeStatuses(newRandomHeader(), statuses))
	return nil
}

// submission is a message of payments without its tree.
type submission struct {
	kind   iso20022.Kind
	isCopy bool
	// hasFault is set if a messageFault keeps every transaction from being signed.
	hasFault     bool
	transactions []submittedTransaction
}

type submittedTransaction struct {
	instruction
	status iso20022.TransactionStatus
	origin string
	// firstID is the transfer ID of the first attempt.
	firstID protocol.TransferID
	// firstIndex is that of the message's first transaction with the same transfer ID.
	firstIndex int
	result     finality.Outcome
}

func (c *Connector) convertMessage(call *call, message *iso20022.Message, fault *messageFault) *submission {
	converted := &submission{kind: message.Kind, isCopy: message.Envelope.IsCopy, hasFault: fault != nil, transactions: make([]submittedTransaction, len(message.Transactions))}
	_ = c.finder.ForEachTransaction(call.request.Context(), len(message.Transactions), func(ctx context.Context, index int) error {
		transaction, submitted := message.Transactions[index], &converted.transactions[index]
		submitted.status, submitted.fingerprint = transaction.NewStatus(), transaction.ComputeDigest()
		submitted.firstID = c.ids.DeriveMessageID(transaction.References)
		submitted.transfer.ID = submitted.firstID
		var reason *iso20022.Reason
		switch {
		case fault != nil:
			reason = fault.reason
		case converted.isCopy:
			reason = finality.NewCopyReason()
		default:
			reason = c.completeInstruction(ctx, call, &submitted.instruction, message, transaction)
		}
		if reason != nil {
			submitted.refusal = finality.ConvertReason(reason)
		}
		if submitted.plaintext != nil {
			submitted.origin, submitted.referenceKeys = describeOrigin(transaction), lookup.ComputeReferenceKeys(&transaction.References)
			c.finder.References.ObserveTransaction(transaction)
		}
		return nil
	})
	firstIndexes := make(map[protocol.TransferID]int)
	for index := range converted.transactions {
		submitted := &converted.transactions[index]
		if _, isRepeated := firstIndexes[submitted.transfer.ID]; !isRepeated {
			firstIndexes[submitted.transfer.ID] = index
		}
		submitted.firstIndex = firstIndexes[submitted.transfer.ID]
		// If the first were paid, the corrected message would pay it again with its new key.
		if first := &converted.transactions[submitted.firstIndex]; submitted.collidesWith(first) {
			reason := newCollisionReason(message.Kind)
			reason.IsTemporary = true // Either can settle in a message without the other.
			first.refusal = finality.ConvertReason(reason)
			submitted.refusal = first.refusal
		}
	}
	return converted
}

// collidesWith reports whether two valid transactions share a key that the standard does not require to differ.
func (t *submittedTransaction) collidesWith(first *submittedTransaction) bool {
	return t != first && t.origin != "" && first.origin != "" && (t.origin != first.origin || t.status.References.TransactionID == "")
}

// paySubmission sets the result of each transaction.
func (c *Connector) paySubmission(call *call, paid *submission, wait time.Duration) error {
	var instructions []*instruction
	var indexes []int
	for index := range paid.transactions {
		if submitted := &paid.transactions[index]; submitted.firstIndex == index || submitted.refusal != nil {
			instructions, indexes = append(instructions, &submitted.instruction), append(indexes, index)
		} else {
			submitted.plaintext = nil
		}
	}
	payments, wait, err := c.startTransactions(call, instructions, wait)
	if err != nil {
		return err
	}
	ctx, stopFollowing := context.WithCancel(context.Background())
	defer stopFollowing()
	for offset, in := range instructions {
		payments[offset] = c.payer.followOwnEnding(ctx, payments[offset], in.transfer.ID)
	}
	for offset, result := range call.waitForOutcomes(payments, wait) {
		paid.transactions[indexes[offset]].result = result
	}
	_ = c.finder.ForEachWithTimeout(call.request.Context(), len(paid.transactions), func(ctx context.Context, index int) error {
		submitted := &paid.transactions[index]
		if submitted.firstIndex != index {
			c.resolveRepetition(ctx, submitted, &paid.transactions[submitted.firstIndex])
		}
		c.explainConflict(ctx, paid.kind, submitted)
		return nil
	})
	c.applyLatestAttempts(call.request.Context(), paid)
	return nil
}

// paySingleTransaction is paySubmission and the response for a message of one transaction, which waits without a goroutine.
func (c *Connector) paySingleTransaction(call *call, paid *submission, report *iso20022.StatusReport, wait time.Duration) error {
	submitted := &paid.transactions[0]
	payments, wait, err := c.startTransactions(call, []*instruction{&submitted.instruction}, wait)
	if err != nil {
		return err
	}
	ctx, stopFollowing := context.WithCancel(context.Background())
	c.respondAfterOutcome(call, c.payer.followOwnEnding(ctx, payments[0], submitted.transfer.ID), wait, func(result finality.Outcome) (int, string, []byte) {
		stopFollowing()
		if submitted.result = result; result.Code == client.CodeIDConflict {
			ctx, cancel := context.WithTimeout(c.payer.lifetime, lookup.ReadTimeout)
			defer cancel()
			c.explainConflict(ctx, paid.kind, submitted)
		}
		c.applyLatestAttempts(c.payer.lifetime, paid)
		return http.StatusOK, mediaTypeXML, report.EncodeStatuses(newRandomHeader(), paid.listStatuses())
	})
	return nil
}

func (c *Connector) explainConflict(ctx context.Context, kind iso20022.Kind, submitted *submittedTransaction) {
	if submitted.result.Code == client.CodeIDConflict && submitted.origin != "" && c.hasOtherOrigin(ctx, submitted) {
		submitted.result = *finality.ConvertReason(newCollisionReason(kind))
	}
}

// resolveRepetition answers a transaction with the transfer ID of an earlier one of its message. The ledger decides
// between different contents, because another connector may hold either.
func (c *Connector) resolveRepetition(ctx context.Context, repeated, first *submittedTransaction) {
	detail := fmt.Sprintf("transaction %d of this message has the same identification", repeated.firstIndex+1)
	switch {
	case repeated.refusal != nil && (repeated.fingerprint != first.fingerprint || repeated.isRefused() && !repeated.isExpiredResubmission()):
	case repeated.fingerprint == first.fingerprint:
		repeated.result = *finality.NewRefusal(client.CodeIDConflict, "%s", detail)
	default:
		var isFound bool
		if repeated.result, isFound = c.payer.readFirstOutcome(ctx, repeated.transfer.ID, repeated.fingerprint); !isFound {
			repeated.result = finality.NewFailure(finality.CodeKeyInUse, "%s", detail)
		} else if start, isOpen := c.payer.findOwnStart(repeated.transfer.ID, repeated.result); isOpen {
			if ended, err := c.finder.ReadEnding(ctx, start); err == nil && ended != nil {
				repeated.result = *ended
			}
		}
	}
}

// hasOtherOrigin reports whether the transfer that has the ID of submitted is known to be no variant of it.
func (c *Connector) hasOtherOrigin(ctx context.Context, submitted *submittedTransaction) bool {
	record, _ := c.finder.LookUpTransfer(ctx, protocol.TransferKey{Firm: c.firm, ID: submitted.transfer.ID})
	if record == nil || record.Transfer == nil {
		return false
	}
	payload, err := c.keyring.ReadContent(ctx, record.Transfer)
	return err == nil && payload.Transaction != nil && describeOrigin(payload.Transaction) != submitted.origin
}

func (t *submittedTransaction) isRefused() bool { return t.refusal != nil && t.result == *t.refusal }

func (s *submission) isEntirelyRefused() bool {
	return !slices.ContainsFunc(s.transactions, func(submitted submittedTransaction) bool { return !submitted.isRefused() })
}

func (s *submission) listStatuses() []iso20022.TransactionStatus {
	statuses := make([]iso20022.TransactionStatus, len(s.transactions))
	for index := range s.transactions {
		submitted := &s.transactions[index]
		statuses[index] = submitted.status
		if finality.ApplyOutcome(&statuses[index], submitted.result); s.isCopy && submitted.isRefused() {
			statuses[index].Code = "" // PDNG would ask for the copy again.
		} else if s.hasFault && submitted.isRefused() {
			statuses[index].Code = iso20022.StatusPending // The transaction can settle in a message without the fault.
		}
	}
	return statuses
}
