package connector

import (
	"context"
	"net/http"

	"github.com/dovetail-clearing/dovetail/client"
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

func (c *Connector) getPayment(call *call) error {
	ctx, cancel := call.newContext(ledgerReadTimeout)
	defer cancel()
	key := call.request.PathValue("key")
	id := c.deriveTransferID(key)
	record, err := c.lookUpPayment(ctx, call.token, id)
	if err != nil {
		return convertLedgerError(err)
	}
	if record == nil {
		return newProblem(client.CodeNotFound, "the key has no position; a payment that was sent within the last %s may still get one", c.config.Client.Expiry)
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, newPaymentResponse(key, id, convertRecord(record)))
	return nil
}
