package connector

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// findPaymentByKey returns the latest attempt of the payment with key as its idempotency key or UETR, or else of the message
// with key as its TxId or RtrId. found is nil if there is neither.
func (c *Connector) findPaymentByKey(call *call, key string) (found *lookup.Payment, isOtherKey bool, _ error) {
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	found = &lookup.Payment{Key: protocol.TransferKey{Firm: c.firm, ID: c.ids.DeriveTransferID(key)}}
	var err error
	if found.Record, err = c.finder.LookUpPayment(ctx, call.token, nil, found.Key.ID); err != nil {
		return nil, false, problems.ConvertLedgerError(err)
	}
	if found.Record != nil && found.Record.Result == protocol.ResultInsufficientFunds {
		latest, err := c.finder.ReadCurrentPayment(ctx, call.token, nil, found.Key)
		if err != nil {
			return nil, false, problems.ConvertLedgerError(err)
		}
		return cmp.Or(latest, found), false, nil
	}
	if found.Record != nil {
		if err := c.finder.ApplyEnding(ctx, found); err != nil {
			return nil, false, problems.ConvertLedgerError(err)
		}
		return found, false, nil
	}
	found, err = c.findMessageByKey(ctx, call.token, key)
	return found, found != nil, err
}

// findMessageByKey returns the latest attempt of the message with key as its TxId or RtrId, or nil.
func (c *Connector) findMessageByKey(ctx context.Context, caller *tokens.Token, key string) (*lookup.Payment, error) {
	if c.config.RoutingTableFile == "" {
		return nil, nil // A firm without a routing table must not pay for an index of messages.
	}
	switch matches, err := c.finder.FindMessages(ctx, caller, key); {
	case errors.Is(err, lookup.ErrAmbiguous) || len(matches) > 1:
		return nil, problems.New(client.CodeInvalidRequest, "several payments have the TxId or RtrId %q; ask for one by its UETR", key)
	case err != nil:
		return nil, problems.ConvertLedgerError(err)
	case len(matches) == 1:
		return matches[0], nil
	}
	return nil, nil
}

// nestMessageResponse returns the response for a key that only a message has. A JSON payment with that key is another payment, which the caller may have sent.
func (c *Connector) nestMessageResponse(message PaymentResponse) PaymentResponse {
	key := message.IdempotencyKey
	response := newPaymentResponse(key, c.ids.DeriveTransferID(key), finality.NewFailure(finality.CodeUnknownKey, "no JSON payment with this key has a position; message is the outcome of the message with this TxId or RtrId"))
	response.Message = &message
	return response
}

func (c *Connector) getPayment(call *call) error {
	key, waitEnd := call.request.PathValue("key"), time.Now().Add(call.parseWait(0))
	if call.parameterErr != nil {
		return call.parameterErr
	}
	call.usePool(c.pools.keys)
	minHeight := c.ledger.MinHeight() // Other requests raise it during the lookup.
	found, isOtherKey, err := c.findPaymentByKey(call, key)
	for found != nil && c.waitForChange(call, found, waitEnd) {
		if err := call.confirmToken(); err != nil {
			return err
		}
		found, isOtherKey, err = c.findPaymentByKey(call, key)
	}
	if found != nil && found.MayBeResubmitted() {
		if err := c.confirmRejections(call.request.Context()); err != nil {
			return err
		}
		found, isOtherKey, err = c.findPaymentByKey(call, key)
	}
	if err != nil {
		return err
	}
	if found == nil {
		return problems.New(client.CodeNotFound, "the key has no position up to height %d, but another connector or validator may still hold its payment; send the same request again for a final outcome", minHeight)
	}
	response := newPaymentResponse(key, found.Key.ID, found.GetOutcome())
	if isOtherKey {
		response = c.nestMessageResponse(response)
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}
