// Package delivery prepares a firm's movements for its systems: decrypted, compared with their transfers, and as ISO 20022 entries.
package delivery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxDeliveredBytes bounds a message that is written again, which escapes and namespace declarations can lengthen.
const maxDeliveredBytes = 4 * customerdata.MaxMessageBytes

// Reader decrypts movements, and checks what their payers state.
type Reader struct{ Finder *lookup.Finder }

// Movement is a debit or credit with its reference decrypted.
type Movement struct {
	*client.Movement
	customerdata.Content
	// ContentErr says why content is empty, or what in its document is doubtful or corrected.
	ContentErr error
}

// ReadMovement fails only if a later attempt may read the content. Any other fault is the payer's or permanent, and
// must not hold up the movements that follow. The movements of one page share outage.
func (r Reader) ReadMovement(ctx context.Context, source *client.Movement, outage *LookupOutage) (*Movement, error) {
	read, transfer := &Movement{Movement: source}, source.Transfer
	if transfer == nil {
		return read, nil
	}
	sealed, err := r.Finder.ReadSealedTransfer(ctx, transfer)
	if err != nil {
		outage.Store(true)
		return nil, err
	} else if sealed != transfer {
		transfer, read.Movement = pending.MergeSettlement(sealed, transfer), new(*source)
		read.Transfer = transfer
	}
	payload, err := r.Finder.Keyring.ReadContent(ctx, sealed)
	if err == nil && payload.Transaction != nil {
		err = r.CheckDeliveredMessage(ctx, transfer, payload, outage)
	}
	if _, isUnreadable := errors.AsType[*customerdata.UnreadableError](err); isUnreadable {
		read.ContentErr = err
	} else if err != nil {
		return nil, err
	} else if read.Content = *payload; payload.Transaction != nil {
		r.Finder.References.ObserveTransaction(payload.Transaction)
		read.ContentErr = cmp.Or(r.CorrectAgents(transfer, &read.Content), payload.OriginalErr)
	}
	return read, nil
}

// NewUnreadMovement returns the movement of source, which has a transfer, without the payer's data.
func NewUnreadMovement(source *client.Movement, cause error) *Movement {
	unread := &Movement{Movement: new(*source), ContentErr: cause}
	if pending.SettlesStart(source.Transfer) {
		unread.Transfer = pending.MergeSettlement(&protocol.Transfer{ID: source.Transfer.GetPaymentKey().ID}, source.Transfer)
	}
	return unread
}

// readOriginal returns a payment with only its ID if the validator does not show the original of transfer.
func (r Reader) readOriginal(ctx context.Context, transfer *protocol.Transfer) (*lookup.Payment, error) {
	key := protocol.TransferKey{Firm: transfer.Credit.Firm(), ID: *transfer.ReturnOf}
	found, err := r.Finder.ReadPayment(ctx, nil, nil, key)
	if found == nil {
		found = &lookup.Payment{Key: key, Record: new(client.TransferRecord), Description: iso20022.Description{References: identifiers.BuildReferences(key.ID, "")}}
	}
	return found, err
}

// CheckDeliveredMessage returns an *UnreadableError for a message that says something else than its transfer did.
// Another firm wrote it. Otherwise it makes the document of payload one that has only what was parsed.
func (r Reader) CheckDeliveredMessage(ctx context.Context, transfer *protocol.Transfer, payload *customerdata.Content, outage *LookupOutage) error {
	transaction := payload.Transaction
	if reason := transaction.CheckStored(); reason != nil {
		return customerdata.NewUnreadableError("the message is invalid: %s", reason.Text)
	}
	if currency, amount, _ := amounts.ParseSettlement(transaction); currency != transfer.Currency || amount != transfer.Amount {
		return customerdata.NewUnreadableError("the message states %.40q of %.8q, which is not the transfer's amount", transaction.Amount, transaction.Currency)
	}
	if !r.Finder.IDs.IsAttemptOf(r.Finder.IDs.DeriveMessageID(transaction.References), transfer.ID) {
		return customerdata.NewUnreadableError("the message's identification is not the transfer's")
	}
	if isReturn := transaction.Kind() == iso20022.KindReturn; isReturn != (transfer.ReturnOf != nil) {
		return customerdata.NewUnreadableError("the message is a %s, but the transfer has kind %s", transaction.Kind(), transfer.Kind)
	} else if isReturn {
		if err := r.checkStatedOriginal(ctx, transfer, payload, outage); err != nil {
			return err
		}
	}
	if payload.Document = transaction.ExtractDocument(); len(payload.Document) > maxDeliveredBytes {
		return customerdata.NewUnreadableError("the message takes %d bytes, expected at most %d", len(payload.Document), maxDeliveredBytes)
	}
	return nil
}

// ComparisonTimeout bounds the read of an original that a delivery does not depend on.
const ComparisonTimeout = 5 * time.Second

var errOriginalNotCompared = errors.New("the message has the key of its original, but was not compared with it, because the validator cannot read that payment now")

// LookupOutage is set once the read of an original has failed, so that a page waits for only one timeout.
type LookupOutage struct{ atomic.Bool }

// checkStatedOriginal is CheckDeliveredMessage for what a return says about its original. The original may be in an
// unreachable archive, which delays only a message that lacks its key.
func (r Reader) checkStatedOriginal(ctx context.Context, transfer *protocol.Transfer, payload *customerdata.Content, outage *LookupOutage) error {
	stated := &payload.Transaction.Original
	if !r.Finder.IDs.IsAttemptOf(r.Finder.IDs.DeriveMessageID(stated.References), *transfer.ReturnOf) {
		found, err := r.readOriginal(ctx, transfer)
		if err != nil {
			outage.Store(true)
		} else if found.FindStoredDifference(*stated) != "" || stated.UETR != "" && stated.UETR != found.Description.UETR || stated.UETR == "" && !found.SharesIdentifier(stated) {
			return customerdata.NewUnreadableError("the message names another original than the transfer")
		}
		return err
	}
	if outage.Load() {
		payload.OriginalErr = errOriginalNotCompared
		return nil
	}
	lookupContext, cancel := context.WithTimeout(ctx, ComparisonTimeout)
	defer cancel()
	found, err := r.readOriginal(lookupContext, transfer)
	if err != nil {
		outage.Store(true)
		payload.OriginalErr = errOriginalNotCompared
		return ctx.Err()
	}
	// Released connectors settled such returns, so the message is kept.
	if difference := found.FindStoredDifference(*stated); difference != "" && found.Record.Transfer != nil {
		payload.OriginalErr = fmt.Errorf("the message states another %s than its original has", difference)
	}
	return nil
}

// CorrectAgents puts the transfer's accounts into a message whose agents are those of other firms, and returns the
// cause. The payer may have lied, or the routing table may have changed since, so the rest of the message is kept.
func (r Reader) CorrectAgents(transfer *protocol.Transfer, payload *customerdata.Content) (cause error) {
	transaction, table := payload.Transaction, r.Finder.RoutingTable.Load()
	if transaction.HasAmbiguousAgent() {
		cause = errors.New("the group header and the transaction name different agents")
	}
	for index, side := range []iso20022.Side{transaction.GetSender(), transaction.GetReceiver()} {
		actual := []protocol.AccountID{transfer.Debit, transfer.Credit}[index]
		if firm, isOther := table.FindOtherFirm(side.Agent, actual.Firm()); isOther {
			cause = fmt.Errorf("the message names %s, an agent of firm %d, but the transfer has account %s", side.Agent, firm, actual)
		}
	}
	if cause != nil {
		payload.Document = transaction.ExtractDocumentWithAccounts(transfer.Debit.String(), transfer.Credit.String())
	}
	return cause
}

// ReadEntry returns the entry of read. A return without a message gets the references of its original. With permits.ErrArchiveOutage,
// it also returns an entry, which has only the original's ID.
func (r Reader) ReadEntry(ctx context.Context, read *Movement) (*iso20022.Entry, error) {
	entry := read.BuildEntry()
	if entry.ReturnID == "" || read.Transaction != nil {
		return entry, nil
	}
	found, err := r.readOriginal(ctx, read.Transfer)
	if errors.Is(err, permits.ErrArchiveOutage) {
		entry.Note = err.Error()
	} else if err != nil {
		return nil, err
	}
	entry.References = found.Description.References
	entry.References.EndToEndID = cmp.Or(entry.References.EndToEndID, read.Details.EndToEndID)
	return entry, err
}

func (m *Movement) BuildEntry() *iso20022.Entry {
	entry := &iso20022.Entry{
		Account: m.Account.String(), Time: time.UnixMilli(int64(m.Timestamp)), Position: identifiers.FormatPosition(m.Position), Details: m.Details, Transaction: m.Transaction,
	}
	var notes []string
	if entry.Amount, entry.Currency = amounts.FormatForMessage(m.Amount, m.Currency); entry.Currency != m.Currency.String() {
		notes = append(notes, fmt.Sprintf("the amount is in minor units of %s, whose exponent is not known", m.Currency))
	}
	if m.ContentErr != nil {
		notes = append(notes, m.ContentErr.Error())
	}
	entry.Note = strings.Join(notes, "; ")
	if funding := m.Funding; funding != nil {
		entry.References, entry.Details.Remittance = identifiers.BuildReferences(funding.ID, ""), strings.ToValidUTF8(string(funding.Reference), "\ufffd")
	}
	transfer := m.Transfer
	if transfer == nil {
		return entry
	}
	if entry.CounterAccount = transfer.Debit.String(); m.Amount < 0 {
		entry.CounterAccount = transfer.Credit.String()
	}
	switch {
	case transfer.ReturnOf == nil:
		entry.References = lookup.DescribeTransfer(transfer, &m.Content).References
	case m.Transaction == nil:
		entry.ReturnID = identifiers.FormatShortID(transfer.ID)
	default:
		entry.References, entry.ReturnID = m.Transaction.References, cmp.Or(m.Transaction.References.TransactionID, identifiers.FormatShortID(transfer.ID))
		entry.References.TransactionID = m.Transaction.Original.TransactionID
	}
	return entry
}
