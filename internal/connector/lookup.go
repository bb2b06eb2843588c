package connector

import (
	"context"
	"errors"
	"net/http"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// lookUpPayment returns nil if the ID has no position, and is pending neither here nor at the validator.
func (c *Connector) lookUpPayment(ctx context.Context, caller *token, id protocol.TransferID) (*client.TransferRecord, error) {
	// In the other order, a payment that finishes between the two steps would be in neither.
	isOpen := c.payer.findOpenPayment(id) != nil
	record, err := c.payer.lookUpTransfer(ctx, protocol.TransferKey{Firm: c.firm, ID: id})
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
	if found, err := c.readLatestAttempt(ctx, caller, protocol.TransferKey{Firm: c.firm, ID: returnID}); found != nil || err != nil {
		return []*ledgerPayment{found}, err
	}
	stated := &iso20022.Description{References: iso20022.References{TransactionID: key}}
	return c.findPayments(ctx, &search{stated: stated, caller: caller, payers: []protocol.FirmID{c.firm}})
}

func (c *Connector) getPayment(call *call) error {
	ctx, cancel := call.newContext(ledgerReadTimeout)
	defer cancel()
	key := call.request.PathValue("key")
	id := c.deriveTransferID(key)
	record, err := c.lookUpPayment(ctx, call.token, id)
	if err == nil && record != nil && record.Result == protocol.ResultInsufficientFunds {
		var latest *ledgerPayment
		if latest, err = c.readLatestAttempt(ctx, call.token, protocol.TransferKey{Firm: c.firm, ID: id}); latest != nil {
			id, record = latest.key.ID, latest.record
		}
	}
	if err != nil {
		return convertLedgerError(err)
	}
	if record == nil {
		matches, err := c.findMessages(ctx, call.token, key)
		switch {
		case errors.Is(err, errAmbiguous) || len(matches) > 1:
			return newProblem(client.CodeInvalidRequest, "several payments have the TxId or RtrId %q; ask for one by its UETR", key)
		case err != nil:
			return convertLedgerError(err)
		case len(matches) == 1:
			result := convertRecord(matches[0].record)
			result.detail = "no JSON payment has this key; the outcome is that of the message with this TxId or RtrId"
			call.writeJSON(http.StatusOK, client.MediaTypeJSON, newPaymentResponse(key, matches[0].key.ID, result))
			return nil
		}
	}
	if record == nil {
		return newProblem(client.CodeNotFound, "the key has no position; a payment that was sent within the last %s may still get one", c.config.Client.Expiry)
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, newPaymentResponse(key, id, convertRecord(record)))
	return nil
}
