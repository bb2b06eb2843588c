package connector

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/reservations"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Reservation is an open reservation.
type Reservation struct {
	PayerFirm protocol.FirmID `json:"payer_firm"`
	IncomingPayment
	reservations.Terms
}

// ReservationPage is the response of GET /v1/reservations.
type ReservationPage struct {
	Reservations []Reservation  `json:"reservations"`
	Next         pending.Cursor `json:"next"`
	HasMore      bool           `json:"has_more"`
}

// readOpenTransfers returns the transfers after the call's cursor for which isKept holds, decrypted. It waits for one as long as the call asks.
func (c *Connector) readOpenTransfers(call *call, query pending.Query, isKept func(*delivery.Movement) bool) (kept []*delivery.Movement, page *pending.Page, err error) {
	call.parseText("cursor", &query.Cursor)
	wait := call.parseWait(0)
	if call.parameterErr != nil {
		return nil, nil, call.parameterErr
	}
	call.usePool(c.pools.pages)
	ctx, cancel := call.newContext(wait + lookup.ReadTimeout)
	defer cancel()
	query.WaitEnd = time.Now().Add(wait)
	for scanEnd, baseBytes := time.Now().Add(max(wait, maxScanTime)), call.memory.ByteCount; ; {
		if page, err = c.finder.Tracker.ListOpen(ctx, query); err != nil {
			return nil, nil, problems.ConvertLedgerError(err)
		}
		if err := call.confirmToken(); err != nil {
			return nil, nil, err
		}
		kept, err = c.readRecords(ctx, call, page, isKept)
		switch now := time.Now(); {
		case client.GetCode(err) == client.CodeOverloaded && len(page.Records) > 1:
			// Only a whole page has a cursor, so one that needs too much memory is read again, shorter.
			query.Limit = len(page.Records) / 2
			_ = call.memory.Resize(baseBytes)
		case err != nil || len(kept) > 0 || now.After(scanEnd) || !page.HasMore && !now.Before(query.WaitEnd):
			return kept, page, err
		default:
			query.Cursor = page.Next
		}
	}
}

func (c *Connector) readRecords(ctx context.Context, call *call, page *pending.Page, isKept func(*delivery.Movement) bool) (kept []*delivery.Movement, _ error) {
	outage := new(delivery.LookupOutage)
	for _, record := range page.Records {
		read, err := c.delivery.ReadMovement(ctx, &client.Movement{Position: record.Position, Timestamp: record.Timestamp, Transfer: record.Transfer}, outage)
		if err == nil && page.IsUnread[record] {
			read.ContentErr = permits.ErrArchiveOutage
		}
		if err == nil && isKept(read) {
			kept, err = append(kept, read), call.reserveContent(&read.Content)
		}
		if err != nil {
			return nil, err
		}
	}
	return kept, nil
}

func (c *Connector) listReservations(call *call) error {
	query := pending.Query{Limit: call.parseLimit()}
	switch direction := client.Direction(cmp.Or(call.query.Get("direction"), string(client.DirectionIncoming))); direction {
	case client.DirectionIncoming:
		query.List = pending.ListIncomingReservations
		query.IsSelected = func(transfer *protocol.Transfer) bool { return call.token.HasAccount(transfer.Credit) }
	case client.DirectionOutgoing:
		if problem := call.token.CheckRight(tokens.RightRead); problem != nil {
			return problem
		}
		query.List = pending.ListOutgoingReservations
		query.IsSelected = func(transfer *protocol.Transfer) bool { return call.token.HasAccount(transfer.Debit) }
	default:
		call.failParameter("direction is %.16q, expected %s or %s", direction, client.DirectionIncoming, client.DirectionOutgoing)
	}
	open, page, err := c.readOpenTransfers(call, query, func(*delivery.Movement) bool { return true })
	if err != nil {
		return err
	}
	response := ReservationPage{Next: page.Next, HasMore: page.HasMore}
	for _, read := range open {
		response.Reservations = append(response.Reservations, Reservation{
			PayerFirm: read.Transfer.Debit.Firm(), IncomingPayment: describePayment(read), Terms: reservations.GetTerms(read.Transfer),
		})
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}

// readNamedReservation returns the reservation to this firm that the path names. It may have ended.
func (c *Connector) readNamedReservation(ctx context.Context, call *call) (*client.TransferRecord, error) {
	payerText, idText := call.request.PathValue("payer_firm"), call.request.PathValue("transfer_id")
	payer, err := strconv.ParseUint(payerText, 10, 16)
	key := protocol.TransferKey{Firm: protocol.FirmID(payer)}
	if err != nil || key.ID.UnmarshalText([]byte(idText)) != nil {
		return nil, problems.New(client.CodeInvalidRequest, "payer_firm is %.20q and transfer_id %.40q, expected a firm's number and a UUID", payerText, idText)
	}
	minHeight := c.ledger.MinHeight()
	record, err := c.finder.Tracker.ReadStart(ctx, key)
	// A validator hides every transfer of another firm that has neither paid this one nor reserved for it.
	if code := client.GetCode(err); err != nil && code != client.CodeForbidden && code != client.CodeNotFound {
		return nil, problems.ConvertLedgerError(err)
	} else if err != nil || record.Status != client.StatusReserved || record.Transfer.Credit.Firm() != c.firm {
		return nil, problems.New(client.CodeNotFound, "up to height %d, firm %d has made no reservation %s for this firm", minHeight, key.Firm, key.ID)
	}
	return record, nil
}

func newReservationResponse(key protocol.TransferKey, result finality.Outcome) PaymentResponse {
	response := newPaymentResponse("", key.ID, result)
	response.PayerFirm = &key.Firm
	return response
}

func (c *Connector) getReservation(call *call) error {
	wait := call.parseWait(0)
	if call.parameterErr != nil {
		return call.parameterErr
	}
	call.usePool(c.pools.keys)
	ctx, cancel := call.newContext(wait + lookup.ReadTimeout)
	defer cancel()
	record, err := c.readNamedReservation(ctx, call)
	if err != nil {
		return err
	}
	if problem := call.token.CheckReservation(tokens.RightRead|tokens.RightAnswer, record.Transfer); problem != nil {
		return problem
	}
	for waitEnd := time.Now().Add(wait); ; {
		found := &lookup.Payment{Key: record.Transfer.GetPaymentKey(), Record: record}
		if err := c.finder.ApplyEnding(ctx, found); err != nil {
			return problems.ConvertLedgerError(err)
		}
		if !c.waitForChange(call, found, waitEnd) {
			call.writeJSON(http.StatusOK, client.MediaTypeJSON, newReservationResponse(found.Key, found.GetOutcome()))
			return nil
		}
		if err := call.confirmToken(); err != nil {
			return err
		}
	}
}

// PostRequest is the optional body of POST /v1/reservations/{payer_firm}/{transfer_id}/post.
type PostRequest struct {
	IdempotencyKey string             `json:"idempotency_key,omitzero"`
	Amount         jsontext.Value     `json:"amount,omitzero"`
	Preimage       *protocol.Preimage `json:"preimage,omitzero"`
}

// VoidRequest is the optional body of POST /v1/reservations/{payer_firm}/{transfer_id}/void.
type VoidRequest struct {
	IdempotencyKey string `json:"idempotency_key,omitzero"`
	Reason         string `json:"reason,omitzero"`
}

func (c *Connector) postReservation(call *call) error {
	var request PostRequest
	return c.answerReservation(call, &request, func(reservation *protocol.Transfer) (answer *reservations.Answer, err error) {
		answer = &reservations.Answer{Kind: protocol.TransferPost, Preimage: request.Preimage, Key: request.IdempotencyKey}
		if request.Amount == nil {
			return answer, nil
		}
		if answer.Amount, err = amounts.ParseJSON(request.Amount, reservation.Currency); err == nil && answer.Amount == 0 {
			err = protocol.ErrInvalidAmount
		}
		return answer, err
	})
}

func (c *Connector) voidReservation(call *call) error {
	var request VoidRequest
	return c.answerReservation(call, &request, func(*protocol.Transfer) (*reservations.Answer, error) {
		return &reservations.Answer{Kind: protocol.TransferVoid, Reason: request.Reason, Key: request.IdempotencyKey}, nil
	})
}

// answerReservation decodes any body into request, from which convert then reads.
func (c *Connector) answerReservation(call *call, request any, convert func(reservation *protocol.Transfer) (*reservations.Answer, error)) error {
	wait, err := call.readOptionalJSON(request)
	if err != nil {
		return err
	}
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	record, err := c.payer.readConfirmingAbsence(ctx, func() (*client.TransferRecord, error) { return c.readNamedReservation(ctx, call) })
	if err != nil {
		return err
	}
	// Without the right to answer, a token gets only the outcome of a retry.
	if problem := call.token.CheckReservation(tokens.RightRead|tokens.RightAnswer, record.Transfer); problem != nil {
		return problem
	}
	var in *instruction
	answer, err := convert(record.Transfer)
	if err == nil {
		in, err = c.convertAnswer(answer, record.Transfer)
	}
	if err == nil && answer.Amount != 0 && answer.Amount != record.Transfer.Amount {
		// The payer's message, which both firms book, has one amount.
		payload, readErr := c.keyring.ReadContentOrNothing(ctx, record.Transfer)
		if readErr != nil {
			return readErr
		} else if payload.Transaction != nil {
			return problems.New(client.CodeInvalidRequest, "the reservation is an ISO 20022 payment, which settles only in full")
		}
	}
	if err != nil {
		return problems.New(client.CodeInvalidRequest, "%v", err)
	}
	payments, err := c.startInstructions(call, []*instruction{in})
	if err != nil {
		return err
	}
	key := record.Transfer.GetPaymentKey()
	c.respondAfterOutcome(call, payments[0], wait, func(result finality.Outcome) (int, string, []byte) {
		return result.GetHTTPStatus(), client.MediaTypeJSON, encodeJSON(newReservationResponse(key, result))
	})
	return nil
}

// convertAnswer fails only for an answer that can never be valid.
func (c *Connector) convertAnswer(answer *reservations.Answer, reservation *protocol.Transfer) (*instruction, error) {
	transfer, err := answer.BuildTransfer(reservation, c.ids.HashTransferID)
	if answer.Key != "" {
		err = cmp.Or(err, checkKeyLength(answer.Key))
	}
	return &instruction{transfer: transfer, plaintext: customerdata.EncodeDetails(&iso20022.Details{Remittance: answer.Reason}), fingerprint: customerdata.ComputeFingerprint(transfer, nil)}, err
}
