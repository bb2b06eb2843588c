package recalls

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Message is a delivered message from or to the firm.
type Message struct {
	TransferID protocol.TransferID `json:"transfer_id"`
	Sender     protocol.FirmID     `json:"sender_firm"`
	Recipient  protocol.FirmID     `json:"recipient_firm"`
	Position   protocol.Position   `json:"position"`
	Timestamp  protocol.Time       `json:"timestamp_ms"`
	// Content, Original and Document are zero if the message is unreadable, or is about no payment between the two firms.
	*recall.Content
	Original *Original `json:"original,omitzero"`
	// Document is the sender's camt.056 or camt.029, or else a generated one.
	Document string `json:"message,omitzero"`
	// DetailsError says why the message has no Content, or why the sender's document was replaced.
	DetailsError string `json:"details_error,omitzero"`
	// IsUnchecked means that the original needs an archive that does not answer, so a later read may give the Content.
	IsUnchecked bool `json:"unchecked,omitzero"`
}

// Original is the current state of the payment that a message is about.
type Original struct {
	Status   client.TransferStatus `json:"status"`
	Position protocol.Position     `json:"position"`
	Debit    protocol.AccountID    `json:"debit_account"`
	Credit   protocol.AccountID    `json:"credit_account"`
	Currency protocol.Currency     `json:"currency"`
	Amount   string                `json:"amount"`
	// ReturnedAmount sums its settled returns.
	ReturnedAmount string `json:"returned_amount"`
}

// Page has the selected messages from a cursor up to Next.
type Page struct {
	Messages []*Message    `json:"recalls"`
	Next     client.Cursor `json:"next"`
	HasMore  bool          `json:"has_more"`
}

// MaxPageLength bounds a page, whose messages each take reads of their original.
const MaxPageLength = 100

// Query selects a page.
type Query struct {
	Cursor client.Cursor
	// ScanLimit bounds the messages that are read, and Limit the selected ones.
	ScanLimit, Limit int
	Wait             time.Duration
	// Direction is empty for both.
	Direction client.Direction
	// NeedsDocument omits the checked messages without one.
	NeedsDocument bool
	// AllowsUnchecked passes a message whose original needs an archive that does not answer. Any firm can send one.
	AllowsUnchecked bool
}

// ReadPage returns the messages that the caller may see. The page ends before one whose original cannot be read, unless that is its first.
func (c Converter) ReadPage(ctx context.Context, query Query) (*Page, error) {
	feed := client.FeedQuery{Firm: c.Finder.Firm, Cursor: query.Cursor, Limit: query.ScanLimit, Wait: query.Wait}
	source, err := c.readFeed(ctx, feed)
	if err != nil {
		return nil, err
	}
	messages, errs := c.readMessages(ctx, query, source.Transfers)
	end := 0
	for count := 0; end < len(messages) && errs[end] == nil && count < query.Limit; end++ {
		if messages[end] != nil {
			count++
		}
	}
	if end < len(messages) { // Only a validator's page has a cursor.
		if end == 0 && !query.AllowsUnchecked {
			return nil, fmt.Errorf("%w; during an outage of the archive, allow_missing_details=true passes this message", errs[0])
		} else if end == 0 {
			return nil, errs[0]
		}
		feed.Limit = end
		if source, err = c.readFeed(ctx, feed); err != nil {
			return nil, err
		}
	}
	messages = slices.DeleteFunc(messages[:min(end, len(source.Transfers))], func(message *Message) bool { return message == nil })
	return &Page{Messages: messages, Next: source.Next, HasMore: source.HasMore}, nil
}

// readMessages gives nil for a message that query omits. The reads start in order, so each one before the first error has completed.
func (c Converter) readMessages(ctx context.Context, query Query, records []client.TransferRecord) ([]*Message, []error) {
	ctx, cancel := c.Finder.NewReadContext(ctx, len(records))
	defer cancel()
	detectionContext := permits.WithOutageDetection(ctx)
	messages, errs := make([]*Message, len(records)), make([]error, len(records))
	_ = lookup.ForEachIndex(len(records), func(index int) error {
		record, readContext := &records[index], detectionContext
		if isOutgoing := record.Firm == c.Finder.Firm; query.Direction != "" && isOutgoing != (query.Direction == client.DirectionOutgoing) {
			return nil
		}
		if index == 0 && !query.AllowsUnchecked {
			readContext = ctx // A slow archive gets all of the time if nothing else can be delivered.
		}
		switch message, err := c.readMessage(readContext, record); {
		case query.AllowsUnchecked && errors.Is(err, permits.ErrArchiveOutage):
			// Its account is unknown, so every token gets it.
			messages[index] = newMessage(record)
			messages[index].IsUnchecked, messages[index].DetailsError = true, permits.ErrArchiveOutage.Error()
		case err != nil:
			errs[index] = err
		case message != nil && (message.Document != "" || !query.NeedsDocument):
			messages[index] = message
		}
		return errs[index]
	})
	return messages, errs
}

func newMessage(record *client.TransferRecord) *Message {
	transfer := record.Transfer
	return &Message{TransferID: record.ID, Sender: transfer.Debit.Firm(), Recipient: transfer.Credit.Firm(), Position: record.Position, Timestamp: record.Timestamp}
}

func (c Converter) readFeed(ctx context.Context, feed client.FeedQuery) (*client.MessagePage, error) {
	ctx, cancel := context.WithTimeout(ctx, feed.Wait+lookup.ReadTimeout)
	defer cancel()
	return c.Finder.Ledger.GetMessages(ctx, feed)
}

// readMessage returns nil if the caller lacks the account of the original. A message without an original needs a token with all accounts.
func (c Converter) readMessage(ctx context.Context, record *client.TransferRecord) (*Message, error) {
	transfer, message := record.Transfer, newMessage(record)
	payload, fault := c.Finder.Keyring.ReadContent(ctx, transfer)
	if _, isUnreadable := errors.AsType[*customerdata.UnreadableError](fault); fault != nil && !isUnreadable {
		return nil, fault
	}
	if fault == nil {
		fault = payload.Recall.CheckFirms(transfer)
	}
	var found *lookup.Payment
	if fault == nil {
		var err error
		if found, err = c.Finder.ReadPayment(ctx, nil, nil, payload.Recall.GetOriginalKey()); err != nil {
			return nil, fmt.Errorf("read the original of message %s: %w", record.ID, err)
		}
		fault = payload.Recall.CheckLink(c.Finder.Firm, transfer, getRecord(found))
	}
	switch {
	case fault != nil && c.Caller.HasAllAccounts():
		message.DetailsError = fault.Error()
		return message, nil
	case fault != nil || !c.hasAccount(found.Record.Transfer):
		return nil, nil //nolint:nilerr // The fault is the sender's.
	}
	returned, err := c.Finder.ReadReturnedAmount(ctx, found.Key)
	if err != nil {
		return nil, fmt.Errorf("read the returns of payment %s: %w", found.Key.ID, err)
	}
	original := found.Record.Transfer
	message.Content, message.Original = payload.Recall, &Original{
		Status: found.Record.Status, Position: found.Record.Position, Debit: original.Debit, Credit: original.Credit, Currency: original.Currency,
		Amount: amounts.Format(original.Amount, original.Currency), ReturnedAmount: amounts.Format(returned.Amount, original.Currency),
	}
	if len(payload.Recall.Document) > 0 {
		if message.Document, err = c.readDocument(message, found); err == nil {
			return message, nil
		}
		message.DetailsError = err.Error()
	}
	message.Document = generateDocument(message, found)
	return message, nil
}

// readDocument returns the sender's document, unless it could make its reader act on another payment, for another firm, or with another decision.
func (c Converter) readDocument(message *Message, found *lookup.Payment) (string, error) {
	transaction, err := customerdata.DecodeRecallDocument(message.Content)
	if err != nil {
		return "", err
	}
	stated, reason := transaction.GetRecall()
	if reason = cmp.Or(reason, transaction.CheckStored()); reason != nil {
		return "", fmt.Errorf("the sender's document is invalid: %s", reason.Text)
	}
	if agent, firm, isOther := c.findOtherFirm(stated.Assigners, message.Sender); isOther {
		return "", fmt.Errorf("the sender's document has Assgnr %s of firm %d, but is from firm %d", agent, firm, message.Sender)
	}
	switch {
	case stated.Decision != decisionsByType[message.Type]:
		return "", fmt.Errorf("the sender's document is a %s with the status %q, but the message has type %s", transaction.Kind(), stated.Decision, message.Type)
	case !found.IsNamedBy(&transaction.Original):
		return "", fmt.Errorf("the sender's document does not name payment %s", found.Key.ID)
	}
	return string(transaction.ExtractDocument()), nil
}

// generateDocument gives the same bytes at every connector and on every read, so it has the position of a reservation's start, and not the amount of its post.
func generateDocument(message *Message, found *lookup.Payment) string {
	transfer, original := found.Record.Transfer, found.Description
	original.ClearingReference = identifiers.FormatPosition(found.Record.Position)
	original.Amount, original.Currency = amounts.FormatForMessage(transfer.Amount, transfer.Currency)
	if found.Start != nil && transfer.Kind != protocol.TransferSettlement {
		original.ClearingReference, original.Amount = identifiers.FormatPosition(found.Start.Position), ""
	}
	stated := &iso20022.Recall{Decision: decisionsByType[message.Type], ReasonCode: message.Reason, Text: message.Text}
	assigner, assignee := transfer.Debit, transfer.Credit
	if message.Type != recall.TypeRequest {
		assigner, assignee = assignee, assigner
	}
	stated.Assigners[0].LedgerAccount, stated.Assignees[0].LedgerAccount = assigner.String(), assignee.String()
	header := iso20022.Header{MessageID: identifiers.FormatShortID(message.TransferID), CreationTime: time.UnixMilli(int64(message.Timestamp))}
	return string(iso20022.EncodeRecall(header, stated, &original))
}
