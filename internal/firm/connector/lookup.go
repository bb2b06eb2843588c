package connector

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// lookUpPayment returns nil if the ID has no position, and is pending neither here nor at the validator.
func (c *Connector) lookUpPayment(ctx context.Context, caller *token, candidates *candidateSet, id protocol.TransferID) (*client.TransferRecord, error) {
	// In the other order, a payment that finishes between the two steps would be in neither.
	isOpen := c.payer.findOpenPayment(id) != nil
	record, err := c.payer.findTransfer(ctx, candidates, protocol.TransferKey{Firm: c.firm, ID: id})
	if record == nil && isOpen {
		return &client.TransferRecord{Status: client.StatusPending}, nil
	}
	if record != nil && record.Transfer != nil && !caller.hasAccount(getControlledAccount(record.Transfer)) {
		return nil, &accessError{newProblem(client.CodeForbidden, "token %s lacks the account of this payment", caller.name)}
	}
	return record, err
}

// findMessages returns the firm's payments whose TxId or RtrId is key.
func (c *Connector) findMessages(ctx context.Context, caller *token, key string) ([]*ledgerPayment, error) {
	// A firm without a routing table must not pay for an index of messages.
	if c.config.RoutingTableFile == "" || key == "" || utf8.RuneCountInString(key) > iso20022.MaxIDLength {
		return nil, nil
	}
	returnID := c.deriveMessageID(iso20022.References{MessageName: string(iso20022.KindReturn), TransactionID: key})
	returned, err := c.readLatestAttempt(ctx, caller, nil, protocol.TransferKey{Firm: c.firm, ID: returnID})
	if err != nil {
		return nil, err
	}
	stated := &iso20022.Description{References: iso20022.References{TransactionID: key}}
	matches, err := c.findPayments(ctx, &search{stated: stated, caller: caller, payers: []protocol.FirmID{c.firm}})
	if returned != nil && !slices.ContainsFunc(matches, func(found *ledgerPayment) bool { return found.key == returned.key }) {
		matches = append(matches, returned)
	}
	return matches, err
}

// findPaymentByKey returns the latest attempt of the payment with key as its idempotency key or UETR, or else of the message
// with key as its TxId or RtrId. found is nil if there is neither.
func (c *Connector) findPaymentByKey(call *call, key string) (found *ledgerPayment, isOtherKey bool, _ error) {
	ctx, cancel := call.newContext(ledgerReadTimeout)
	defer cancel()
	found = &ledgerPayment{key: protocol.TransferKey{Firm: c.firm, ID: c.deriveTransferID(key)}}
	var err error
	if found.record, err = c.lookUpPayment(ctx, call.token, nil, found.key.ID); err != nil {
		return nil, false, convertLedgerError(err)
	}
	if found.record != nil && found.record.Result == protocol.ResultInsufficientFunds {
		latest, err := c.readCurrentPayment(ctx, call.token, nil, found.key)
		if err != nil {
			return nil, false, convertLedgerError(err)
		}
		return cmp.Or(latest, found), false, nil
	}
	if found.record != nil {
		if err := c.applyEnding(ctx, found); err != nil {
			return nil, false, convertLedgerError(err)
		}
		return found, false, nil
	}
	switch matches, err := c.findMessages(ctx, call.token, key); {
	case errors.Is(err, errAmbiguous) || len(matches) > 1:
		return nil, false, newProblem(client.CodeInvalidRequest, "several payments have the TxId or RtrId %q; ask for one by its UETR", key)
	case err != nil:
		return nil, false, convertLedgerError(err)
	case len(matches) == 1:
		return matches[0], true, nil
	}
	return nil, false, nil
}

func (c *Connector) getPayment(call *call) error {
	key, waitEnd := call.request.PathValue("key"), time.Now().Add(call.parseWait(0))
	if call.parameterErr != nil {
		return call.parameterErr
	}
	found, isOtherKey, err := c.findPaymentByKey(call, key)
	for found != nil && c.waitForChange(call, found, waitEnd) {
		if err := call.confirmToken(); err != nil {
			return err
		}
		found, isOtherKey, err = c.findPaymentByKey(call, key)
	}
	if found != nil && found.mayBeResubmitted() {
		if err := c.confirmRejections(call.request.Context()); err != nil {
			return err
		}
		found, isOtherKey, err = c.findPaymentByKey(call, key)
	}
	if err != nil {
		return err
	}
	if found == nil {
		return newProblem(client.CodeNotFound, "the key has no position up to height %d, but another connector or validator may still hold its payment; send the same request again for a final outcome", c.ledger.MinHeight())
	}
	response := newPaymentResponse(key, found.key.ID, found.getOutcome())
	if isOtherKey {
		// A JSON payment with this key is another payment, which the caller may have sent.
		message := response
		response = newPaymentResponse(key, c.deriveTransferID(key), newFailure(CodeUnknownKey, "no JSON payment with this key has a position; message is the outcome of the message with this TxId or RtrId"))
		response.Message = &message
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}
