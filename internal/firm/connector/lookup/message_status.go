package lookup

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// AnswerStatusRequest completes status, which needs the attempt with the number resubmission. A request that is at fault gets no code, because RJCT would read as the payment's.
func (f *Finder) AnswerStatusRequest(ctx context.Context, caller *tokens.Token, resubmission int, request *iso20022.Transaction, status *iso20022.TransactionStatus) (OwnAnswer, error) {
	if status.Reason = request.Check(); status.Reason != nil {
		return answerCertain, nil
	}
	// The position of an own payment needs no search of the received ones.
	var candidates *candidateSet
	minHeight := f.Ledger.MinHeight()
	if !identifiers.IsPosition(request.Original.ClearingReference) {
		candidates = f.readCandidates(ctx, &request.Original)
	}
	own, err := f.applyOwnPayments(ctx, caller, resubmission, request, candidates, minHeight, status)
	if err == nil && own != answerCertain && own != AnswerResubmitted {
		f.applyIncomingPayments(ctx, caller, request, candidates, own, status)
	}
	return own, err
}

// applyIncomingPayments completes a status from the firm's own payments, so that it is final only if exactly one own or
// received payment matches request.
func (f *Finder) applyIncomingPayments(ctx context.Context, caller *tokens.Token, request *iso20022.Transaction, candidates *candidateSet, own OwnAnswer, status *iso20022.TransactionStatus) {
	isOwnFinal := own == answerFinalIfUnique || own == answerFinalAfterPreviousLeg
	if !isOwnFinal && caller.Rights&tokens.RightRead == 0 {
		return
	}
	matches, conflict, err := f.findIncomingMatches(ctx, request, candidates)
	var incoming *Payment
	if err == nil && isOwnFinal {
		err = f.checkNoneIsSubject(matches, &request.Original)
	} else if err == nil {
		incoming, err = f.selectIncomingPayment(caller, request, matches, own)
	}
	switch {
	case incoming != nil:
		finality.ApplyOutcome(status, incoming.GetOutcome())
	case errors.Is(err, ErrAmbiguous) && isOwnFinal:
		*status = request.NewStatus()
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "a payment of this firm and a received one have these references; give OrgnlGrpInf, DbtrAgt or ClrSysRef")
	case err != nil && !errors.Is(err, ErrAmbiguous):
		finality.ApplyOutcome(status, finality.NewFailure(client.CodeUnavailable, "search the incoming payments: %v", err))
	case own == answerFinalAfterPreviousLeg && len(matches) == 0 && conflict == nil:
		finality.ApplyOutcome(status, finality.NewFailure(finality.CodeKeyInUse, "this firm has forwarded a payment with these references, whose previous leg may have them too, and has not arrived; "+
			"give the receiver as InstdAgt, or ClrSysRef, or send the original message again"))
	}
}

// checkNoneIsSubject fails if stated may name one of received, whether or not the caller may see it.
func (f *Finder) checkNoneIsSubject(received []*Payment, stated *iso20022.Description) error {
	index := slices.IndexFunc(received, func(found *Payment) bool { return f.mayBeSubject(found, stated) })
	switch {
	case index < 0:
		return nil
	case received[index].isUnreadable && received[index].isOfOtherMessage(stated):
		return errUnreadableSubject
	}
	return ErrAmbiguous
}

// OwnAnswer says whether a status from the firm's own payments holds if an incoming payment matches too.
type OwnAnswer uint8

const (
	answerDoubtful OwnAnswer = iota
	// answerOfOtherMessage is from a payment of another message than the request names, or of none.
	answerOfOtherMessage
	// answerWithoutMessage is from a transfer without a message, for which lacksStatedMessage is true.
	answerWithoutMessage
	// answerFinalIfUnique is a final status that holds only if no received payment matches too.
	answerFinalIfUnique
	// answerFinalAfterPreviousLeg is answerFinalIfUnique for a payment that this firm forwards. Only the arrival of the previous leg
	// shows whether that has the same references.
	answerFinalAfterPreviousLeg
	answerCertain
	// AnswerResubmitted is answerCertain for a pending resubmission, which the next block normally decides.
	AnswerResubmitted
)

// applyOwnPayments completes status from the firm's own payments. candidates reflects at least the block at minHeight.
func (f *Finder) applyOwnPayments(ctx context.Context, caller *tokens.Token, resubmission int, request *iso20022.Transaction, candidates *candidateSet, minHeight uint64, status *iso20022.TransactionStatus) (OwnAnswer, error) {
	stated := &request.Original
	own := &search{stated: stated, caller: caller, payers: []protocol.FirmID{f.Firm}, candidates: candidates}
	matches, err := f.findPayments(ctx, own)
	switch {
	case errors.Is(err, ErrAmbiguous) || len(matches) > 1:
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "%v; give OrgnlUETR or ClrSysRef", ErrAmbiguous)
		if len(matches) > 1 && !matches[0].isOfOtherMessage(stated) {
			return answerCertain, nil
		}
	case errors.Is(err, errOpenSubject):
		finality.ApplyOutcome(status, finality.NewFailure(finality.CodeKeyInUse, "%v", err))
		return answerCertain, nil
	case errors.Is(err, errIndexIncomplete) || errors.Is(err, errUnreadableSubject):
		finality.ApplyOutcome(status, finality.NewFailure(client.CodeUnavailable, "%v", err))
		// Only the index shows whether an own payment has the generated TxId of a received one.
		if errors.Is(err, errIndexIncomplete) && stated.GetMessageID() == "" && !identifiers.IsPosition(stated.ClearingReference) {
			return answerCertain, nil
		}
	case err != nil:
		return answerDoubtful, err
	case len(matches) == 1 && matches[0].Record.Result == protocol.ResultInsufficientFunds && len(matches[0].earlierAttempts) < resubmission && !matches[0].isPastDeadline:
		status.Code = iso20022.StatusPending
		status.Reason = iso20022.NewReason(iso20022.ReasonPaymentNotReceived, "resubmission %d was not found up to height %d; send it again for a final status", resubmission, minHeight)
		return answerCertain, nil
	case len(matches) == 1:
		return f.applyOwnPayment(request, matches[0], status), nil
	case own.conflict != nil:
		status.Reason = iso20022.NewReason(iso20022.ReasonDuplication, "a payment with another %s has this identification", own.conflict.findDifference(*stated))
	case stated.UETR == "" && stated.TransactionID == "" && stated.ClearingReference == "":
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "no transaction has these references; give OrgnlUETR, or a TxId or RtrId as OrgnlTxId")
	default:
		// Another connector may hold the transaction, however old its message is.
		status.Code = iso20022.StatusPending
		status.Reason = iso20022.NewReason(iso20022.ReasonPaymentNotReceived, "this firm has sent no such transaction up to height %d; send the original message again for a final status. "+
			"For a received payment, give ClrSysRef, or OrgnlUETR with OrgnlGrpInf", minHeight)
	}
	return answerDoubtful, nil
}

func (f *Finder) applyOwnPayment(request *iso20022.Transaction, found *Payment, status *iso20022.TransactionStatus) OwnAnswer {
	stated, transfer := &request.Original, found.Record.Transfer
	finality.ApplyOutcome(status, found.GetOutcome())
	counterparty, isAddressed := f.findCounterparty(request)
	isToOtherFirm := isAddressed && transfer != nil && transfer.Credit.Firm() != counterparty
	hasPosition := found.HasPosition(stated.ClearingReference)
	switch {
	case hasPosition:
	case found.isUnreadable && (stated.GetMessageID() != "" || f.mayNameReceivedPayment(found, stated)) && !isToOtherFirm:
		// Only the payment's message tells it from a received one that it forwards.
		finality.ApplyOutcome(status, finality.NewFailure(client.CodeUnavailable, "%v", errUnreadableSubject))
		return answerCertain
	case f.lacksStatedMessage(found, stated) && !isToOtherFirm:
		finality.ApplyOutcome(status, finality.NewFailure(finality.CodeKeyInUse, "a transfer of this firm without a message has this identification; for its status, give only OrgnlTxId %s. "+
			"For a received payment, give ClrSysRef, or OrgnlGrpInf with the payer's DbtrAgt", identifiers.FormatShortID(found.Key.ID)))
		return answerWithoutMessage
	case isToOtherFirm:
		finality.ApplyOutcome(status, finality.NewFailure(finality.CodeKeyInUse, "a payment to another firm than %d has this identification; send the original message again for a final status", counterparty))
		if found.isOfOtherMessage(stated) {
			return answerOfOtherMessage
		}
		return answerDoubtful
	case f.mayNameOtherMessage(found, stated):
		finality.ApplyOutcome(status, finality.NewFailure(finality.CodeKeyInUse, "message %s has a transaction with this identification; give that OrgnlMsgId, or send the original message again for a final status", found.Description.MessageID))
		return answerOfOtherMessage
	case isAddressed && transfer == nil:
		return answerDoubtful
	}
	switch {
	case found.GetOutcome().Code == finality.CodeResubmissionPending:
		return AnswerResubmitted
	case hasPosition || status.Code == iso20022.StatusPending:
		return answerCertain
	// Only a UETR or a DbtrAgt lets such references name a received payment.
	case found.hasPreviousLeg && !isAddressed && !f.isOwnAgent(found.debtorAgent) && (stated.UETR != "" || stated.DebtorAgent != iso20022.Agent{}):
		return answerFinalAfterPreviousLeg
	}
	return answerFinalIfUnique
}

// mayNameOtherMessage reports whether stated has another MsgId than the message of own. That may be a retry's, but also
// that of a payment that has yet to reach the ledger: a later one with the same TxId or RtrId, or another firm's with the same UETR.
func (f *Finder) mayNameOtherMessage(own *Payment, stated *iso20022.Description) bool {
	switch {
	case stated.MessageID == "" || own.Description.MessageID == "" || stated.MessageID == own.Description.MessageID:
		return false
	case own.Description.GetKind() == iso20022.KindReturn:
		return own.isOfOtherMessage(stated)
	}
	return !f.isOwnAgent(stated.DebtorAgent) || stated.UETR == "" && own.isOfOtherMessage(stated)
}

func (f *Finder) isOwnAgent(agent iso20022.Agent) bool {
	firm, isKnown := f.RoutingTable.Load().FindFirm(agent)
	return isKnown && firm == f.Firm
}

// lacksStatedMessage reports whether own is a transfer without a message, and stated has a reference that the message
// generated for its payee lacks. The subject may then be a payment to this firm with the same ID, settled or not.
func (f *Finder) lacksStatedMessage(own *Payment, stated *iso20022.Description) bool {
	if own.Record.Transfer == nil || own.Record.Status == client.StatusPending || own.isUnreadable || own.Description.MessageID != "" {
		return false
	}
	generated := f.IDs.DerivePaymentHeader(own.Record.Transfer.Credit.Firm(), time.Time{}, identifiers.FormatPosition(own.Record.Position))
	return stated.GetMessageID() != "" && stated.MessageID != generated.MessageID ||
		stated.GetTransactionID() != "" && !own.hasShortID(stated.TransactionID) || f.mayNameReceivedPayment(own, stated)
}

// mayNameReceivedPayment reports whether the DbtrAgt or a placeholder of stated keeps own, whose message is absent or
// unreadable, from answering. A placeholder identifies no payment, and a received message with the UETR of own may have
// it. So it is ignored only if DbtrAgt is of this firm, or the ID of own is not the UETR of a credit transfer.
func (f *Finder) mayNameReceivedPayment(own *Payment, stated *iso20022.Description) bool {
	if debtorFirm, isKnown := f.RoutingTable.Load().FindFirm(stated.DebtorAgent); isKnown {
		return debtorFirm != f.Firm
	}
	hasPlaceholder := iso20022.IsPlaceholder(stated.MessageID) || iso20022.IsPlaceholder(stated.TransactionID)
	return hasPlaceholder && stated.GetKind() != iso20022.KindReturn && iso20022.IsUETR(own.Key.ID.String())
}

// findCounterparty returns the other firm that request is addressed to, or comes from.
func (f *Finder) findCounterparty(request *iso20022.Transaction) (_ protocol.FirmID, isKnown bool) {
	addresses := request.NewStatus()
	for _, agent := range []iso20022.Agent{addresses.InstructedAgent, addresses.InstructingAgent} {
		if firm, isKnown := f.RoutingTable.Load().FindFirm(agent); isKnown && firm != f.Firm {
			return firm, true
		}
	}
	return 0, false
}

// findIncomingMatches is findPayments for the payments to this firm. One without a message gets its generated MsgId. conflict is that of search.
func (f *Finder) findIncomingMatches(ctx context.Context, request *iso20022.Transaction, candidates *candidateSet) (_ []*Payment, conflict *Payment, err error) {
	counterparty, isAddressed := f.findCounterparty(request)
	incoming := &search{stated: &request.Original, payers: []protocol.FirmID{counterparty}, candidates: candidates}
	if !isAddressed {
		if incoming.payers, err = f.Keyring.ListFirms(ctx); err != nil {
			return nil, nil, err
		}
		incoming.payers = slices.DeleteFunc(incoming.payers, func(firm protocol.FirmID) bool { return firm == f.Firm })
	}
	matches, err := f.findPayments(ctx, incoming)
	for _, found := range matches {
		if found.Description.MessageID == "" {
			found.Description.MessageID = f.IDs.DerivePaymentHeader(f.Firm, time.Time{}, identifiers.FormatPosition(found.Record.Position)).MessageID
		}
	}
	return matches, incoming.conflict, err
}

// mayBeSubject reports whether stated may name received, an element of findIncomingMatches.
func (f *Finder) mayBeSubject(received *Payment, stated *iso20022.Description) bool {
	actual := &received.Description
	switch {
	case received.isOfOtherMessage(stated) && !received.isUnreadable:
		return false
	case received.Record.Transfer.ReturnOf != nil || received.HasPosition(stated.ClearingReference):
		return true
	case f.isOwnAgent(stated.DebtorAgent):
		if !stated.DebtorAgent.Matches(actual.DebtorAgent) && !f.isOwnAgent(actual.DebtorAgent) {
			return false
		}
	case stated.DebtorAgent.Matches(actual.DebtorAgent):
		return true
	}
	// A received placeholder confirms no MsgId, which may be that of an own payment with the same UETR.
	return stated.GetMessageID() == "" || actual.GetMessageID() != "" || received.hasOwnTransactionID(stated)
}

// hasOwnTransactionID reports whether stated has the TxId of the payment's message, and that does not repeat its transfer ID.
func (p *Payment) hasOwnTransactionID(stated *iso20022.Description) bool {
	return stated.GetTransactionID() != "" && stated.TransactionID == p.Description.TransactionID && !p.hasShortID(stated.TransactionID)
}

// selectIncomingPayment returns the element of matches that request is about, or nil. The firm's own payment may be in
// flight with the same references: by chance, or because it forwards the incoming one. So that must be ruled out.
func (f *Finder) selectIncomingPayment(caller *tokens.Token, request *iso20022.Transaction, matches []*Payment, own OwnAnswer) (*Payment, error) {
	stated := &request.Original
	for _, found := range matches {
		// No own payment has answered with certainty, and the stated MsgId may be in the reference of this one.
		if found.isUnreadable && found.isOfOtherMessage(stated) && caller.HasAccount(found.Record.Transfer.Credit) {
			return nil, errUnreadableSubject
		}
	}
	if len(matches) != 1 || !f.mayBeSubject(matches[0], stated) || !caller.HasAccount(matches[0].Record.Transfer.Credit) {
		return nil, nil
	}
	found, actual := matches[0], &matches[0].Description
	_, isAddressed := f.findCounterparty(request)
	hasMessageIDs := stated.GetMessageID() != "" && actual.GetMessageID() != ""
	// A MsgId, TxId or EndToEndId is unique only for one sender, so a payment of this firm may have it too.
	debtorFirm, isDebtorKnown := f.RoutingTable.Load().FindFirm(stated.DebtorAgent)
	hasOtherDebtor := stated.DebtorAgent.Matches(actual.DebtorAgent) && !f.isOwnAgent(stated.DebtorAgent)
	// Without a message type, the request may be about the firm's return of the payment, whose RtrId may repeat the UETR.
	isUETR := found.Record.Transfer.ReturnOf == nil && iso20022.IsUETR(found.Key.ID.String())
	// Without a message type and a TxId, it has no key of a return.
	isUnique := stated.UETR != "" && stated.TransactionID == "" && hasOtherDebtor || stated.GetKind() != "" && (stated.UETR != "" && stated.GetKind() != iso20022.KindReturn || hasOtherDebtor) ||
		found.hasShortID(stated.TransactionID) && (stated.GetKind() != "" || !isUETR) || found.HasPosition(stated.ClearingReference)
	mayBeForwarded := (found.mayBeForwarded || found.isUnreadable) && !isAddressed && !found.HasPosition(stated.ClearingReference) && (own == answerDoubtful || !hasMessageIDs)
	// An own transfer with the same ID is the possible subject of a request that has only placeholders besides that ID.
	mayBeOwn := own != answerDoubtful && !hasMessageIDs && !found.hasOwnTransactionID(stated) && !hasOtherDebtor && (!isDebtorKnown || debtorFirm == f.Firm)
	if !isUnique || mayBeForwarded || mayBeOwn {
		return nil, nil
	}
	return found, nil
}
