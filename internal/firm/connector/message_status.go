package connector

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxStatusWorkers bounds the transactions of status requests that are answered at the same time. Without a bound, a flood
// would queue for payer.lookups until every request times out.
const maxStatusWorkers = 512

func (c *Connector) answerStatusRequests(call *call, message *iso20022.Message) ([]iso20022.TransactionStatus, error) {
	workerCount := int64(min(len(message.Transactions), maxWorkersPerRequest))
	if !c.statusWorkers.TryAcquire(workerCount) {
		return nil, newProblem(client.CodeOverloaded, "the connector is answering %d other status requests; send it again", maxStatusWorkers)
	}
	defer c.statusWorkers.Release(workerCount)
	statuses, err := c.readStatuses(call, message)
	if err != nil {
		return nil, convertLedgerError(err)
	}
	return statuses, nil
}

func (c *Connector) readStatuses(call *call, message *iso20022.Message) ([]iso20022.TransactionStatus, error) {
	ctx := call.request.Context()
	statuses, answers := make([]iso20022.TransactionStatus, len(message.Transactions)), make([]ownAnswer, len(message.Transactions))
	answerRequest := func(ctx context.Context, index int) (err error) {
		request := message.Transactions[index]
		statuses[index] = request.NewStatus()
		answers[index], err = c.answerStatusRequest(ctx, call, request, &statuses[index])
		return err
	}
	if err := c.payer.forEachWithTimeout(ctx, len(statuses), answerRequest); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(statuses, hasInsufficientFunds) && !slices.Contains(answers, answerResubmitted) {
		return statuses, nil
	}
	confirmErr := c.confirmRejections(ctx)
	return statuses, c.payer.forEachWithTimeout(ctx, len(statuses), func(ctx context.Context, index int) error {
		if !hasInsufficientFunds(statuses[index]) && answers[index] != answerResubmitted {
			return nil
		} else if confirmErr == nil {
			return answerRequest(ctx, index)
		}
		applyOutcome(&statuses[index], newFailure(client.CodeUnavailable, "%v", confirmErr))
		return nil
	})
}

// answerStatusRequest completes status. A request that is at fault gets no code, because RJCT would read as the payment's.
func (c *Connector) answerStatusRequest(ctx context.Context, call *call, request *iso20022.Transaction, status *iso20022.TransactionStatus) (ownAnswer, error) {
	if status.Reason = request.Check(); status.Reason != nil {
		return answerCertain, nil
	}
	// The position of an own payment needs no search of the received ones.
	var candidates *candidateSet
	if !isPosition(request.Original.ClearingReference) {
		candidates = c.readCandidates(ctx, &request.Original)
	}
	own, err := c.applyOwnPayments(ctx, call, request, candidates, status)
	if err == nil && own != answerCertain && own != answerResubmitted {
		c.applyIncomingPayments(ctx, call.token, request, candidates, own, status)
	}
	return own, err
}

// applyIncomingPayments completes a status from the firm's own payments, so that it is final only if exactly one own or
// received payment matches request.
func (c *Connector) applyIncomingPayments(ctx context.Context, caller *token, request *iso20022.Transaction, candidates *candidateSet, own ownAnswer, status *iso20022.TransactionStatus) {
	if own != answerFinalIfUnique && caller.rights&rightRead == 0 {
		return
	}
	matches, err := c.findIncomingMatches(ctx, request, candidates)
	var incoming *ledgerPayment
	if err == nil && own == answerFinalIfUnique {
		err = c.checkNoneIsSubject(matches, &request.Original)
	} else if err == nil {
		incoming, err = c.selectIncomingPayment(caller, request, matches, own)
	}
	switch {
	case incoming != nil:
		applyOutcome(status, incoming.getOutcome())
	case errors.Is(err, errAmbiguous) && own == answerFinalIfUnique:
		*status = request.NewStatus()
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "a payment of this firm and a received one have these references; give OrgnlGrpInf, DbtrAgt or ClrSysRef")
	case err != nil && !errors.Is(err, errAmbiguous):
		applyOutcome(status, newFailure(client.CodeUnavailable, "search the incoming payments: %v", err))
	}
}

// checkNoneIsSubject fails if stated may name one of received, whether or not the caller may see it.
func (c *Connector) checkNoneIsSubject(received []*ledgerPayment, stated *iso20022.Description) error {
	index := slices.IndexFunc(received, func(found *ledgerPayment) bool { return c.mayBeSubject(found, stated) })
	switch {
	case index < 0:
		return nil
	case received[index].isUnreadable && received[index].isOfOtherMessage(stated):
		return errUnreadableSubject
	}
	return errAmbiguous
}

func hasInsufficientFunds(status iso20022.TransactionStatus) bool {
	return status.Reason != nil && status.Reason.Code == iso20022.ReasonInsufficientFunds
}

// ownAnswer says whether a status from the firm's own payments holds if an incoming payment matches too.
type ownAnswer uint8

const (
	answerDoubtful ownAnswer = iota
	// answerOfOtherMessage is from a payment of another message than the request names, or of none.
	answerOfOtherMessage
	// answerWithoutMessage is from a transfer without a message, for which lacksStatedMessage is true.
	answerWithoutMessage
	// answerFinalIfUnique is a final status that holds only if no received payment matches too.
	answerFinalIfUnique
	answerCertain
	// answerResubmitted is answerCertain for a pending resubmission, which the next block normally decides.
	answerResubmitted
)

// applyOwnPayments completes status from the firm's own payments.
func (c *Connector) applyOwnPayments(ctx context.Context, call *call, request *iso20022.Transaction, candidates *candidateSet, status *iso20022.TransactionStatus) (ownAnswer, error) {
	stated := &request.Original
	own := &search{stated: stated, caller: call.token, payers: []protocol.FirmID{c.firm}, candidates: candidates}
	matches, err := c.findPayments(ctx, own)
	switch {
	case errors.Is(err, errAmbiguous) || len(matches) > 1:
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "%v; give OrgnlUETR or ClrSysRef", errAmbiguous)
		if len(matches) > 1 && !matches[0].isOfOtherMessage(stated) {
			return answerCertain, nil
		}
	case errors.Is(err, errIndexIncomplete) || errors.Is(err, errUnreadableSubject):
		applyOutcome(status, newFailure(client.CodeUnavailable, "%v", err))
		// Only the index shows whether an own payment has the generated TxId of a received one.
		if errors.Is(err, errIndexIncomplete) && stated.GetMessageID() == "" && !isPosition(stated.ClearingReference) {
			return answerCertain, nil
		}
	case err != nil:
		return answerDoubtful, err
	case len(matches) == 1 && matches[0].record.Result == protocol.ResultInsufficientFunds && len(matches[0].earlierAttempts) < call.resubmission && !matches[0].isPastDeadline:
		status.Code = iso20022.StatusPending
		status.Reason = iso20022.NewReason(iso20022.ReasonPaymentNotReceived, "resubmission %d was not found up to height %d; send it again for a final status", call.resubmission, c.ledger.MinHeight())
		return answerCertain, nil
	case len(matches) == 1:
		return c.applyOwnPayment(request, matches[0], status), nil
	case own.conflict != nil:
		status.Reason = iso20022.NewReason(iso20022.ReasonDuplication, "a payment with another %s has this identification", own.conflict.findDifference(*stated))
	case stated.UETR == "" && stated.TransactionID == "" && stated.ClearingReference == "":
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "no transaction has these references; give OrgnlUETR, or a TxId or RtrId as OrgnlTxId")
	default:
		// Another connector may hold the transaction, however old its message is.
		status.Code = iso20022.StatusPending
		status.Reason = iso20022.NewReason(iso20022.ReasonPaymentNotReceived, "this firm has sent no such transaction up to height %d; send the original message again for a final status. "+
			"For a received payment, give ClrSysRef, or OrgnlUETR with OrgnlGrpInf", c.ledger.MinHeight())
	}
	return answerDoubtful, nil
}

func (c *Connector) applyOwnPayment(request *iso20022.Transaction, found *ledgerPayment, status *iso20022.TransactionStatus) ownAnswer {
	stated, transfer := &request.Original, found.record.Transfer
	applyOutcome(status, found.getOutcome())
	counterparty, isAddressed := c.findCounterparty(request)
	isToOtherFirm := isAddressed && transfer != nil && transfer.Credit.Firm() != counterparty
	hasPosition := found.hasPosition(stated.ClearingReference)
	switch {
	case hasPosition:
	case found.isUnreadable && (stated.GetMessageID() != "" || c.mayNameReceivedPayment(found, stated)) && !isToOtherFirm:
		// Only the payment's message tells it from a received one that it forwards.
		applyOutcome(status, newFailure(client.CodeUnavailable, "%v", errUnreadableSubject))
		return answerCertain
	case c.lacksStatedMessage(found, stated) && !isToOtherFirm:
		applyOutcome(status, newFailure(CodeKeyInUse, "a transfer of this firm without a message has this identification; for its status, give only OrgnlTxId %s. "+
			"For a received payment, give ClrSysRef, or OrgnlGrpInf with the payer's DbtrAgt", formatShortID(found.key.ID)))
		return answerWithoutMessage
	case isToOtherFirm:
		applyOutcome(status, newFailure(CodeKeyInUse, "a payment to another firm than %d has this identification; send the original message again for a final status", counterparty))
		if found.isOfOtherMessage(stated) {
			return answerOfOtherMessage
		}
		return answerDoubtful
	case c.mayNameOtherMessage(found, stated):
		applyOutcome(status, newFailure(CodeKeyInUse, "message %s has a transaction with this identification; give that OrgnlMsgId, or send the original message again for a final status", found.description.MessageID))
		return answerOfOtherMessage
	case isAddressed && transfer == nil:
		return answerDoubtful
	}
	switch {
	case found.getOutcome().code == CodeResubmissionPending:
		return answerResubmitted
	case hasPosition || status.Code == iso20022.StatusPending:
		return answerCertain
	}
	return answerFinalIfUnique
}

// mayNameOtherMessage reports whether stated has another MsgId than the message of own. That may be a retry's, but also
// that of a payment that has yet to reach the ledger: a later one with the same TxId or RtrId, or another firm's with the same UETR.
func (c *Connector) mayNameOtherMessage(own *ledgerPayment, stated *iso20022.Description) bool {
	switch {
	case stated.MessageID == "" || own.description.MessageID == "" || stated.MessageID == own.description.MessageID:
		return false
	case own.description.GetKind() == iso20022.KindReturn:
		return own.isOfOtherMessage(stated)
	}
	return !c.isOwnAgent(stated.DebtorAgent) || stated.UETR == "" && own.isOfOtherMessage(stated)
}

func (c *Connector) isOwnAgent(agent iso20022.Agent) bool {
	firm, isKnown := c.routingTable.Load().findFirm(agent)
	return isKnown && firm == c.firm
}

// lacksStatedMessage reports whether own is a transfer without a message, and stated has a reference that the message
// generated for its payee lacks. The subject may then be a payment to this firm with the same ID, settled or not.
func (c *Connector) lacksStatedMessage(own *ledgerPayment, stated *iso20022.Description) bool {
	if own.record.Transfer == nil || own.record.Status == client.StatusPending || own.isUnreadable || own.description.MessageID != "" {
		return false
	}
	generated := c.derivePaymentHeader(own.record.Transfer.Credit.Firm(), time.Time{}, formatPosition(own.record.Position))
	return stated.GetMessageID() != "" && stated.MessageID != generated.MessageID ||
		stated.GetTransactionID() != "" && !own.hasShortID(stated.TransactionID) || c.mayNameReceivedPayment(own, stated)
}

// mayNameReceivedPayment reports whether the DbtrAgt or a placeholder of stated keeps own, whose message is absent or
// unreadable, from answering. A placeholder identifies no payment, and a received message with the UETR of own may have
// it. So it is ignored only if DbtrAgt is of this firm, or the ID of own is not the UETR of a credit transfer.
func (c *Connector) mayNameReceivedPayment(own *ledgerPayment, stated *iso20022.Description) bool {
	if debtorFirm, isKnown := c.routingTable.Load().findFirm(stated.DebtorAgent); isKnown {
		return debtorFirm != c.firm
	}
	hasPlaceholder := iso20022.IsPlaceholder(stated.MessageID) || iso20022.IsPlaceholder(stated.TransactionID)
	return hasPlaceholder && stated.GetKind() != iso20022.KindReturn && iso20022.IsUETR(own.key.ID.String())
}

// findCounterparty returns the other firm that request is addressed to, or comes from.
func (c *Connector) findCounterparty(request *iso20022.Transaction) (_ protocol.FirmID, isKnown bool) {
	addresses := request.NewStatus()
	for _, agent := range []iso20022.Agent{addresses.InstructedAgent, addresses.InstructingAgent} {
		if firm, isKnown := c.routingTable.Load().findFirm(agent); isKnown && firm != c.firm {
			return firm, true
		}
	}
	return 0, false
}

// findIncomingMatches is findPayments for the payments to this firm. One without a message gets its generated MsgId.
func (c *Connector) findIncomingMatches(ctx context.Context, request *iso20022.Transaction, candidates *candidateSet) (_ []*ledgerPayment, err error) {
	counterparty, isAddressed := c.findCounterparty(request)
	incoming := &search{stated: &request.Original, payers: []protocol.FirmID{counterparty}, candidates: candidates}
	if !isAddressed {
		if incoming.payers, err = c.keyring.listFirms(ctx); err != nil {
			return nil, err
		}
		incoming.payers = slices.DeleteFunc(incoming.payers, func(firm protocol.FirmID) bool { return firm == c.firm })
	}
	matches, err := c.findPayments(ctx, incoming)
	for _, found := range matches {
		if found.description.MessageID == "" {
			found.description.MessageID = c.derivePaymentHeader(c.firm, time.Time{}, formatPosition(found.record.Position)).MessageID
		}
	}
	return matches, err
}

// mayBeSubject reports whether stated may name received, an element of findIncomingMatches.
func (c *Connector) mayBeSubject(received *ledgerPayment, stated *iso20022.Description) bool {
	actual := &received.description
	switch {
	case received.isOfOtherMessage(stated) && !received.isUnreadable:
		return false
	case received.record.Transfer.ReturnOf != nil || received.hasPosition(stated.ClearingReference):
		return true
	case c.isOwnAgent(stated.DebtorAgent):
		if !stated.DebtorAgent.Matches(actual.DebtorAgent) && !c.isOwnAgent(actual.DebtorAgent) {
			return false
		}
	case stated.DebtorAgent.Matches(actual.DebtorAgent):
		return true
	}
	// A received placeholder confirms no MsgId, which may be that of an own payment with the same UETR.
	return stated.GetMessageID() == "" || actual.GetMessageID() != "" || received.hasOwnTransactionID(stated)
}

// hasOwnTransactionID reports whether stated has the TxId of the payment's message, and that does not repeat its transfer ID.
func (p *ledgerPayment) hasOwnTransactionID(stated *iso20022.Description) bool {
	return stated.GetTransactionID() != "" && stated.TransactionID == p.description.TransactionID && !p.hasShortID(stated.TransactionID)
}

// selectIncomingPayment returns the element of matches that request is about, or nil. The firm's own payment may be in
// flight with the same references: by chance, or because it forwards the incoming one. So that must be ruled out.
func (c *Connector) selectIncomingPayment(caller *token, request *iso20022.Transaction, matches []*ledgerPayment, own ownAnswer) (*ledgerPayment, error) {
	stated := &request.Original
	for _, found := range matches {
		// No own payment has answered with certainty, and the stated MsgId may be in the reference of this one.
		if found.isUnreadable && found.isOfOtherMessage(stated) && caller.hasAccount(found.record.Transfer.Credit) {
			return nil, errUnreadableSubject
		}
	}
	if len(matches) != 1 || !c.mayBeSubject(matches[0], stated) || !caller.hasAccount(matches[0].record.Transfer.Credit) {
		return nil, nil
	}
	found, actual := matches[0], &matches[0].description
	_, isAddressed := c.findCounterparty(request)
	hasMessageIDs := stated.GetMessageID() != "" && actual.GetMessageID() != ""
	// A MsgId, TxId or EndToEndId is unique only for one sender, so a payment of this firm may have it too.
	debtorFirm, isDebtorKnown := c.routingTable.Load().findFirm(stated.DebtorAgent)
	hasOtherDebtor := stated.DebtorAgent.Matches(actual.DebtorAgent) && !c.isOwnAgent(stated.DebtorAgent)
	// Without a message type, the request may be about the firm's return of the payment, whose RtrId may repeat the UETR.
	isUETR := found.record.Transfer.ReturnOf == nil && iso20022.IsUETR(found.key.ID.String())
	isUnique := stated.GetKind() != "" && (stated.UETR != "" && stated.GetKind() != iso20022.KindReturn || hasOtherDebtor) ||
		found.hasShortID(stated.TransactionID) && (stated.GetKind() != "" || !isUETR) || found.hasPosition(stated.ClearingReference)
	mayBeForwarded := (found.mayBeForwarded || found.isUnreadable) && !isAddressed && !found.hasPosition(stated.ClearingReference) && (own == answerDoubtful || !hasMessageIDs)
	// An own transfer with the same ID is the possible subject of a request that has only placeholders besides that ID.
	mayBeOwn := own != answerDoubtful && !hasMessageIDs && !found.hasOwnTransactionID(stated) && !hasOtherDebtor && (!isDebtorKnown || debtorFirm == c.firm)
	if !isUnique || mayBeForwarded || mayBeOwn {
		return nil, nil
	}
	return found, nil
}
