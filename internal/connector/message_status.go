package connector

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxConcurrentSearches bounds the transactions of one message that read the ledger at the same time.
const maxConcurrentSearches = 8

// forEachIndex calls visit concurrently for the indexes below count, and returns the first error.
func forEachIndex(count int, visit func(index int) error) error {
	if count == 1 {
		return visit(0)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSearches)
	for index := range count {
		group.Go(func() error { return visit(index) })
	}
	return group.Wait()
}

func (c *Connector) answerStatusRequests(call *call, message *iso20022.Message) ([]iso20022.TransactionStatus, error) {
	ctx, cancel := call.newContext(ledgerReadTimeout)
	defer cancel()
	statuses := make([]iso20022.TransactionStatus, len(message.Transactions))
	// A search of all firms takes a lookup for each, so it must not use up the time of the requests for own payments.
	isAnswered := make([]bool, len(statuses))
	err := forEachIndex(len(statuses), func(index int) (err error) {
		statuses[index], isAnswered[index], err = c.answerStatusRequest(ctx, call.token, message.Transactions[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	return statuses, forEachIndex(len(statuses), func(index int) error {
		if isAnswered[index] {
			return nil
		}
		incoming, err := c.findIncomingPayment(ctx, call.token, message.Transactions[index])
		if incoming != nil {
			applyOutcome(&statuses[index], convertRecord(incoming.record))
		} else if err != nil && !errors.Is(err, errAmbiguous) {
			applyOutcome(&statuses[index], newFailure(client.CodeUnavailable, "search the incoming payments: %v", err))
		}
		return nil
	})
}

// answerStatusRequest searches the firm's own payments. The status holds unless the request is about an incoming
// payment, which isAnswered rules out. A request that is at fault gets no status, because RJCT would read as the payment's.
func (c *Connector) answerStatusRequest(ctx context.Context, caller *token, request *iso20022.Transaction) (status iso20022.TransactionStatus, isAnswered bool, _ error) {
	status = request.NewStatus()
	if status.Reason = request.Check(); status.Reason != nil {
		return status, true, nil
	}
	stated := &request.Original
	own := &search{stated: stated, caller: caller, payers: []protocol.FirmID{c.firm}}
	matches, err := c.findPayments(ctx, own)
	switch {
	case errors.Is(err, errAmbiguous) || len(matches) > 1:
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "%v; give OrgnlUETR or ClrSysRef", errAmbiguous)
	case errors.Is(err, errIndexIncomplete):
		applyOutcome(&status, newFailure(client.CodeUnavailable, "%v", err))
		return status, true, nil
	case err != nil:
		return status, false, err
	case len(matches) == 1:
		applyOutcome(&status, convertRecord(matches[0].record))
		transfer := matches[0].record.Transfer
		counterparty, isKnown := c.findCounterparty(request)
		return status, !isKnown || transfer != nil && transfer.Credit.Firm() == counterparty, nil
	case own.conflict != nil:
		difference := own.conflict.findDifference(*stated)
		status.Reason = iso20022.NewReason(iso20022.ReasonDuplication, "a payment with another %s has this identification", difference)
		if difference == "EndToEndId" && decidesTransferID(&stated.References) {
			status.Code = iso20022.StatusRejected
		}
	case stated.UETR == "" && stated.TransactionID == "" && stated.ClearingReference == "":
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "no transaction has these references; give OrgnlUETR, or a TxId or RtrId as OrgnlTxId")
	default:
		// Another connector may hold the transaction, however old its message is.
		status.Code = iso20022.StatusPending
		status.Reason = iso20022.NewReason(iso20022.ReasonPaymentNotReceived, "no such transaction was found up to height %d; send the original message again for a final status", c.ledger.MinHeight())
	}
	return status, false, nil
}

// decidesTransferID reports whether references decide the transfer ID, whatever other references their transaction had.
func decidesTransferID(references *iso20022.References) bool {
	if references.GetKind() == iso20022.KindReturn || references.PredatesUETR() {
		return references.TransactionID != ""
	}
	return references.UETR != ""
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

// findIncomingPayment returns the payment to this firm that request is about, or nil. The firm's own payment may be in
// flight with the same references: by chance, or because it forwards the incoming one. So that must be ruled out.
func (c *Connector) findIncomingPayment(ctx context.Context, caller *token, request *iso20022.Transaction) (_ *ledgerPayment, err error) {
	if caller.checkRight(rightRead) != nil {
		return nil, nil
	}
	stated := &request.Original
	counterparty, isAddressed := c.findCounterparty(request)
	incoming := &search{stated: stated, payers: []protocol.FirmID{counterparty}}
	if !isAddressed {
		if incoming.payers, err = c.keyring.listFirms(ctx); err != nil {
			return nil, err
		}
		incoming.payers = slices.DeleteFunc(incoming.payers, func(firm protocol.FirmID) bool { return firm == c.firm })
	}
	matches, err := c.findPayments(ctx, incoming)
	if len(matches) != 1 || err != nil {
		return nil, err
	}
	found, actual := matches[0], &matches[0].description
	hasMessageIDs := stated.GetMessageID() != "" && actual.GetMessageID() != ""
	isUnique := stated.UETR != "" && stated.GetKind() != iso20022.KindReturn || hasMessageIDs || stated.DebtorAgent.Matches(actual.DebtorAgent) ||
		stated.TransactionID == formatShortID(found.key.ID) || stated.ClearingReference == formatPosition(found.record.Position)
	if !isUnique || hasMessageIDs && stated.MessageID != actual.MessageID || found.mayBeForwarded && !isAddressed || !caller.hasAccount(found.record.Transfer.Credit) {
		return nil, nil
	}
	return found, nil
}
