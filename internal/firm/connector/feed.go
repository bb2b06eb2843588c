package connector

import (
	"bytes"
	"context"
	"errors"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// IncomingPayment is one credit of the firm's accounts.
type IncomingPayment struct {
	// Next resumes after this payment.
	Next      client.Cursor     `json:"next,omitzero"`
	Position  protocol.Position `json:"position"`
	Timestamp protocol.Time     `json:"timestamp_ms,omitzero"`
	// TransferID is unique inside the firm of Debit.
	TransferID protocol.TransferID `json:"transfer_id"`
	Debit      protocol.AccountID  `json:"debit_account"`
	Credit     protocol.AccountID  `json:"credit_account"`
	Currency   protocol.Currency   `json:"currency"`
	Amount     string              `json:"amount"`
	// ReturnOf is the transfer ID of the firm's own payment that this one returns.
	ReturnOf *protocol.TransferID `json:"return_of,omitzero"`
	iso20022.Details
	IsEncrypted bool `json:"encrypted"`
	// Message is the pacs.008 or pacs.004, if the payer sent one.
	Message string `json:"message,omitzero"`
	// DetailsError says why the reference gave neither Details nor Message, or what in them is doubtful. The credit is valid all the same.
	DetailsError string `json:"details_error,omitzero"`
}

// IncomingPage has all incoming payments from the requested cursor up to Next.
type IncomingPage struct {
	Payments []IncomingPayment `json:"payments"`
	Next     client.Cursor     `json:"next"`
	HasMore  bool              `json:"has_more"`
}

func isIncomingPayment(source *client.Movement) bool {
	return source.Transfer != nil && source.Amount > 0
}

// feedPage has the selected movements from a cursor up to Next.
type feedPage struct {
	client.Checkpoint
	movements []*delivery.Movement
	// allowsMissingDetails is the parameter allow_missing_details.
	allowsMissingDetails bool
}

// readFeed returns up to limit selected movements after the call's cursor. It waits for one as long as the call asks.
func (c *Connector) readFeed(call *call, limit int, isSelected func(*client.Movement) bool) (*feedPage, error) {
	query := client.FeedQuery{Firm: c.firm, Limit: limit}
	call.parseText("cursor", &query.Cursor)
	wait, allowsMissingDetails := call.parseWait(0), call.parseBool("allow_missing_details")
	if call.parameterErr != nil {
		return nil, call.parameterErr
	}
	call.usePool(c.pools.pages)
	ctx, cancel := call.newContext(wait + lookup.ReadTimeout)
	defer cancel()
	for waitEnd, scanEnd := time.Now().Add(wait), time.Now().Add(max(wait, maxScanTime)); ; {
		query.Wait = max(time.Until(waitEnd), 0)
		source, err := c.feed.ReadPage(ctx, query)
		if err != nil {
			return nil, problems.ConvertLedgerError(err)
		}
		if err := call.confirmToken(); err != nil {
			return nil, err
		}
		// An idle wait holds no page.
		byteCount := call.baseBytes
		for index := range source.Movements {
			if byteCount += memory.MovementBytes; source.Movements[index].Transfer != nil {
				byteCount += len(source.Movements[index].Transfer.Reference)
			}
		}
		if err := call.memory.Resize(byteCount); err != nil {
			return nil, err
		}
		page := &feedPage{Checkpoint: source.Checkpoint, allowsMissingDetails: allowsMissingDetails}
		if err := c.selectMovements(ctx, call, page, source, limit, isSelected); err != nil || len(page.movements) > 0 {
			return page, err
		}
		if now := time.Now(); now.After(scanEnd) || (!page.HasMore && !now.Before(waitEnd)) {
			return page, nil
		}
		_ = call.memory.Resize(call.baseBytes)
		query.Cursor, query.Limit = page.Next, min(2*query.Limit, client.MaxPageLength)
	}
}

// maxScanTime bounds the search for a selected movement among others. The response then has a cursor to go on from.
const maxScanTime = 5 * time.Second

// prefetchRecords fills the caches with the starts and originals that the first limit selected movements of source need, so
// that each does not cost a round trip.
func (c *Connector) prefetchRecords(ctx context.Context, source *client.FeedPage, limit int, isSelected func(*client.Movement) bool) {
	var startKeys, originalKeys []protocol.TransferKey
	for index := 0; index < len(source.Movements) && len(startKeys)+len(originalKeys) < limit; index++ {
		switch transfer := source.Movements[index].Transfer; {
		case transfer == nil || !isSelected(&source.Movements[index]):
		case pending.SettlesStart(transfer):
			startKeys = append(startKeys, transfer.GetPaymentKey())
		case transfer.ReturnOf != nil:
			originalKeys = append(originalKeys, protocol.TransferKey{Firm: transfer.Credit.Firm(), ID: *transfer.ReturnOf})
		}
	}
	if len(startKeys)+len(originalKeys) > 1 {
		ctx, cancel := context.WithTimeout(ctx, delivery.ComparisonTimeout) // The page needs time too.
		defer cancel()
		_, _ = c.finder.Tracker.ReadStarts(ctx, startKeys)
		c.finder.PrefetchOriginals(ctx, originalKeys)
	}
}

// selectMovements adds up to limit movements of source to page.
func (c *Connector) selectMovements(ctx context.Context, call *call, page *feedPage, source *client.FeedPage, limit int, isSelected func(*client.Movement) bool) error {
	outage, detectionContext := new(delivery.LookupOutage), permits.WithOutageDetection(ctx)
	c.prefetchRecords(detectionContext, source, limit, isSelected)
	for index := range source.Movements {
		next := &source.Movements[index]
		if !call.token.HasAccount(next.Account) || !isSelected(next) {
			continue
		}
		if len(page.movements) == limit {
			page.Next, page.HasMore = source.Movements[index-1].Next, true
			break
		}
		readContext := detectionContext
		if len(page.movements) == 0 && !page.allowsMissingDetails {
			readContext = ctx // A slow archive gets all of the time if nothing else can be delivered.
		}
		selected, err := c.prefetcher.ReadMovement(readContext, next, outage)
		if page.allowsMissingDetails && errors.Is(err, permits.ErrArchiveOutage) {
			selected, err = delivery.NewUnreadMovement(next, permits.ErrArchiveOutage), nil
		}
		if err == nil {
			err = call.reserveContent(&selected.Content)
		} else if ctx.Err() == nil && !outage.Load() {
			return err
		}
		// A shorter page makes progress where a full one needs too much memory or time, or an unreadable original.
		if err != nil {
			if len(page.movements) == 0 {
				return err
			}
			page.Next, page.HasMore = source.Movements[index-1].Next, true
			break
		}
		page.movements = append(page.movements, selected)
	}
	return nil
}

func (c *call) parseBool(name string) bool {
	text := c.query.Get(name)
	if c.query.Has(name) && text != "true" && text != "false" {
		c.failParameter("%s is %.40q, expected true or false", name, text)
	}
	return text == "true"
}

func (c *call) parseLimit() int {
	return int(c.parseUint("limit", client.MaxPageLength, 1, client.MaxPageLength))
}

func describePayment(m *delivery.Movement) IncomingPayment {
	transfer := m.Transfer
	described := IncomingPayment{
		Next: m.Next, Position: m.Position, Timestamp: m.Timestamp, TransferID: transfer.ID, Debit: transfer.Debit, Credit: transfer.Credit,
		Currency: transfer.Currency, Amount: amounts.Format(transfer.Amount, transfer.Currency), ReturnOf: transfer.ReturnOf,
		Details: m.Details, IsEncrypted: envelope.IsEnvelope(transfer.Reference), Message: string(m.Document),
	}
	if m.ContentErr != nil {
		described.DetailsError = m.ContentErr.Error()
	}
	return described
}

func (c *Connector) servePayments(call *call, isSelected func(*client.Movement) bool) error {
	page, err := c.readFeed(call, call.parseLimit(), isSelected)
	if err != nil {
		return err
	}
	response := IncomingPage{Next: page.Next, HasMore: page.HasMore}
	for _, selected := range page.movements {
		response.Payments = append(response.Payments, describePayment(selected))
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}

func (c *Connector) getIncomingPayments(call *call) error {
	return c.servePayments(call, isIncomingPayment)
}

// serveDocument answers with the document of the next movements, or with 204 if there is none.
func (c *Connector) serveDocument(call *call, limit int, mediaType string, isSelected func(*client.Movement) bool, encode func([]*delivery.Movement, []*iso20022.Entry) []byte) error {
	page, err := c.readFeed(call, limit, isSelected)
	if err != nil {
		return err
	}
	entries := make([]*iso20022.Entry, len(page.movements))
	ctx := call.request.Context()
	if page.allowsMissingDetails {
		ctx = permits.WithOutageDetection(ctx)
	}
	err = c.finder.ForEachWithTimeout(ctx, len(entries), func(ctx context.Context, index int) (err error) {
		if entries[index], err = c.delivery.ReadEntry(ctx, page.movements[index]); errors.Is(err, permits.ErrArchiveOutage) {
			return nil
		}
		return err
	})
	if readCount := slices.Index(entries, nil); readCount > 0 {
		page.movements, page.Next, entries, err = page.movements[:readCount], page.movements[readCount-1].Next, entries[:readCount], nil
	}
	if err == nil {
		err = c.numberEntries(call, page.movements, entries)
	}
	if err != nil {
		return problems.ConvertLedgerError(err)
	}
	call.writer.Header().Set(HeaderNextCursor, page.Next.String())
	if len(page.movements) == 0 {
		call.writer.WriteHeader(http.StatusNoContent)
	} else {
		call.writeBody(http.StatusOK, mediaType, encode(page.movements, entries))
	}
	return nil
}

func (c *Connector) encodeIncomingMessage(credit *delivery.Movement, entry *iso20022.Entry) []byte {
	if credit.Document != nil {
		return credit.Document
	}
	return iso20022.EncodePayment(c.ids.DerivePaymentHeader(c.firm, entry.Time, entry.Position), entry)
}

// getIncomingMessages answers with one message, or with a multipart body if the call has a limit.
func (c *Connector) getIncomingMessages(call *call) error {
	if !call.query.Has("limit") {
		return c.serveDocument(call, 1, mediaTypeXML, isIncomingPayment, func(credits []*delivery.Movement, entries []*iso20022.Entry) []byte {
			c.prefetcher.Start(c.feed.ListCached(credits[0].Next, delivery.PrefetchCount, func(source *client.Movement) bool {
				return isIncomingPayment(source) && call.token.HasAccount(source.Account)
			}))
			return c.encodeIncomingMessage(credits[0], entries[0])
		})
	}
	// The boundary is random, so no payer can write it into a message. A bytes.Buffer does not fail.
	var body bytes.Buffer
	parts := multipart.NewWriter(&body)
	return c.serveDocument(call, call.parseLimit(), "multipart/mixed; boundary="+parts.Boundary(), isIncomingPayment, func(credits []*delivery.Movement, entries []*iso20022.Entry) []byte {
		for index, credit := range credits {
			part, _ := parts.CreatePart(textproto.MIMEHeader{"Content-Type": {mediaTypeXML}, HeaderNextCursor: {credit.Next.String()}})
			_, _ = part.Write(c.encodeIncomingMessage(credit, entries[index]))
		}
		_ = parts.Close()
		return body.Bytes()
	})
}

func (c *Connector) getNotification(call *call) error {
	return c.serveDocument(call, call.parseLimit(), mediaTypeXML, func(*client.Movement) bool { return true }, func(movements []*delivery.Movement, entries []*iso20022.Entry) []byte {
		// Tokens with different accounts get different entries between the same cursors.
		cursors := make([]client.Cursor, len(movements))
		for index, notified := range movements {
			cursors[index] = notified.Next
		}
		return iso20022.EncodeNotification(c.ids.DeriveHeader(c.firm, entries[len(entries)-1].Time, "notification", cursors), entries)
	})
}
