package connector

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/queues"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// QueuedPayment is a payment that waits for funds.
type QueuedPayment struct {
	IncomingPayment
	queues.Terms
}

// QueuePage is the response of GET /v1/queue.
type QueuePage struct {
	Payments []QueuedPayment `json:"payments"`
	Next     pending.Cursor  `json:"next"`
	HasMore  bool            `json:"has_more"`
}

func (c *Connector) listQueue(call *call) error {
	var account protocol.AccountID
	hasAccount := call.query.Has("account")
	if call.parseText("account", &account); hasAccount && account.Firm() != c.firm {
		call.failParameter("account is %.40q, expected an account of firm %d", call.query.Get("account"), c.firm)
	}
	query := pending.Query{List: pending.ListQueue, Limit: call.parseLimit(), IsSelected: func(transfer *protocol.Transfer) bool {
		return call.token.HasAccount(transfer.Debit) && (!hasAccount || transfer.Debit == account)
	}}
	queued, page, err := c.readOpenTransfers(call, query, func(*delivery.Movement) bool { return true })
	if err != nil {
		return err
	}
	slices.SortFunc(queued, func(left, right *delivery.Movement) int {
		return cmp.Or(queues.CompareTurns(left.Transfer, right.Transfer), pending.ComparePositions(left.Position, right.Position))
	})
	response := QueuePage{Next: page.Next, HasMore: page.HasMore}
	for _, read := range queued {
		terms := queues.Terms{QueueUntil: pending.Deadline(read.Transfer.QueueUntil), Priority: &read.Transfer.Priority}
		response.Payments = append(response.Payments, QueuedPayment{IncomingPayment: describePayment(read), Terms: terms})
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}

func (c *Connector) cancelPayment(call *call) error {
	wait, err := call.readOptionalJSON(new(struct{}))
	if err != nil {
		return err
	}
	key := call.request.PathValue("key")
	id := c.ids.DeriveTransferID(key)
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	record, err := c.payer.readConfirmingAbsence(ctx, func() (*client.TransferRecord, error) {
		minHeight := c.ledger.MinHeight() // Other requests raise it during the lookup.
		record, err := c.finder.LookUpPayment(ctx, call.token, nil, id)
		if err != nil {
			return nil, problems.ConvertLedgerError(err)
		} else if record == nil {
			return nil, problems.New(client.CodeNotFound, "the key has no position up to height %d, but another connector or validator may still hold its payment", minHeight)
		}
		return record, nil
	})
	isOtherKey := client.GetCode(err) == client.CodeNotFound
	if isOtherKey {
		found, searchErr := c.findMessageByKey(ctx, call.token, key)
		if found == nil {
			return cmp.Or(searchErr, err)
		}
		id = found.Key.ID
		record, err = c.readStartRecord(ctx, found)
	}
	if err == nil && record.Result == protocol.ResultInsufficientFunds {
		id, record, err = c.readLatestStart(call, record)
	}
	var started *payment
	switch {
	case err != nil:
		return err
	case record.Status == client.StatusPending:
		started = newFinishedPayment(finality.NewFailure(finality.CodeNotQueued, "the payment has no position yet"))
	case record.Status != client.StatusQueued:
		started = newFinishedPayment(*finality.NewRefusal(finality.CodeNotQueued, "the payment is %s, and was never queued", record.Status))
	default:
		cancellation := protocol.NewCancellation(c.ids.HashTransferID("cancellation", id.String()), record.Transfer)
		payments, err := c.startInstructions(call, []*instruction{{transfer: cancellation, fingerprint: customerdata.ComputeFingerprint(cancellation, nil)}})
		if err != nil {
			return err
		}
		started = payments[0]
	}
	c.respondAfterOutcome(call, started, wait, func(result finality.Outcome) (int, string, []byte) {
		response := newPaymentResponse(key, id, result)
		if isOtherKey {
			response = c.nestMessageResponse(response)
		}
		return result.GetHTTPStatus(), client.MediaTypeJSON, encodeJSON(response)
	})
	return nil
}

// readLatestStart returns the latest attempt of a rejected payment, which is a resubmission if it has one, without its ending.
func (c *Connector) readLatestStart(call *call, rejected *client.TransferRecord) (protocol.TransferID, *client.TransferRecord, error) {
	if err := c.confirmRejections(call.request.Context()); err != nil {
		return rejected.ID, nil, err
	}
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	latest, err := c.finder.ReadCurrentPayment(ctx, call.token, nil, protocol.TransferKey{Firm: c.firm, ID: rejected.ID})
	if err != nil {
		return rejected.ID, nil, problems.ConvertLedgerError(err)
	} else if latest == nil {
		return rejected.ID, rejected, nil
	}
	record, err := c.readStartRecord(ctx, latest)
	return latest.Key.ID, record, err
}

// readStartRecord returns the record of found without any ending.
func (c *Connector) readStartRecord(ctx context.Context, found *lookup.Payment) (*client.TransferRecord, error) {
	if found.Start == nil {
		return found.Record, nil
	}
	record, err := c.finder.Tracker.ReadStart(ctx, found.Key)
	if err != nil {
		return nil, problems.ConvertLedgerError(err)
	}
	return record, nil
}

// parseQueueTerms reads the parameters with which a message's payments may wait for funds.
func (c *call) parseQueueTerms() {
	if c.parseText("queue_until", &c.queueTerms.QueueUntil); c.query.Has("priority") {
		c.queueTerms.Priority = new(protocol.Priority)
		c.parseText("priority", c.queueTerms.Priority)
	}
	if err := c.queueTerms.Check(); err != nil {
		c.failParameter("%v", err)
	}
}
