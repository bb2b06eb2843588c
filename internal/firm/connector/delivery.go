package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxDeliveredBytes bounds a message that is written again, which escapes and namespace declarations can lengthen.
const maxDeliveredBytes = 4 * maxMessageBytes

// movement is a debit or credit with its reference decrypted.
type movement struct {
	*client.Movement
	content
	// contentErr says why content is empty, or what in its document is doubtful or corrected.
	contentErr error
}

// readMovement fails only if a later attempt may read the content. Any other fault is the payer's or permanent, and
// must not hold up the movements that follow. The movements of one page share outage.
func (c *Connector) readMovement(ctx context.Context, source *client.Movement, outage *lookupOutage) (*movement, error) {
	read, transfer := &movement{Movement: source}, source.Transfer
	if transfer == nil {
		return read, nil
	}
	sealed, err := c.readSealedTransfer(ctx, transfer)
	if err != nil {
		outage.Store(true)
		return nil, err
	} else if sealed != transfer {
		transfer, read.Movement = pending.MergeSettlement(sealed, transfer), new(*source)
		read.Transfer = transfer
	}
	payload, err := c.keyring.readContent(ctx, sealed)
	if err == nil && payload.transaction != nil {
		err = c.checkDeliveredMessage(ctx, transfer, payload, outage)
	}
	if _, isUnreadable := errors.AsType[*unreadableError](err); isUnreadable {
		read.contentErr = err
	} else if err != nil {
		return nil, err
	} else if read.content = *payload; payload.transaction != nil {
		c.references.observeTransaction(payload.transaction)
		read.contentErr = cmp.Or(c.correctAgents(transfer, &read.content), payload.originalErr)
	}
	return read, nil
}

// readOriginal returns a payment with only its ID if the validator does not show the original of transfer.
func (c *Connector) readOriginal(ctx context.Context, transfer *protocol.Transfer) (*ledgerPayment, error) {
	key := protocol.TransferKey{Firm: transfer.Credit.Firm(), ID: *transfer.ReturnOf}
	found, err := c.readPayment(ctx, nil, nil, key)
	if found == nil {
		found = &ledgerPayment{key: key, record: new(client.TransferRecord), description: iso20022.Description{References: buildReferences(key.ID, "")}}
	}
	return found, err
}

func newUnreadableError(format string, arguments ...any) error {
	return &unreadableError{fmt.Errorf(format, arguments...)}
}

// checkDeliveredMessage returns an *unreadableError for a message that says something else than its transfer did.
// Another firm wrote it. Otherwise it makes the document of payload one that has only what was parsed.
func (c *Connector) checkDeliveredMessage(ctx context.Context, transfer *protocol.Transfer, payload *content, outage *lookupOutage) error {
	transaction := payload.transaction
	if reason := transaction.CheckStored(); reason != nil {
		return newUnreadableError("the message is invalid: %s", reason.Text)
	}
	if currency, amount, _ := parseSettlementAmount(transaction); currency != transfer.Currency || amount != transfer.Amount {
		return newUnreadableError("the message states %.40q of %.8q, which is not the transfer's amount", transaction.Amount, transaction.Currency)
	}
	if !c.isAttemptOf(c.deriveMessageID(transaction.References), transfer.ID) {
		return newUnreadableError("the message's identification is not the transfer's")
	}
	if isReturn := transaction.Kind() == iso20022.KindReturn; isReturn != (transfer.ReturnOf != nil) {
		return newUnreadableError("the message is a %s, but the transfer has kind %s", transaction.Kind(), transfer.Kind)
	} else if isReturn {
		if err := c.checkStatedOriginal(ctx, transfer, payload, outage); err != nil {
			return err
		}
	}
	if payload.document = transaction.ExtractDocument(); len(payload.document) > maxDeliveredBytes {
		return newUnreadableError("the message takes %d bytes, expected at most %d", len(payload.document), maxDeliveredBytes)
	}
	return nil
}

// comparisonTimeout bounds the read of an original that a delivery does not depend on.
const comparisonTimeout = 5 * time.Second

var errOriginalNotCompared = errors.New("the message has the key of its original, but was not compared with it, because the validator cannot read that payment now")

// lookupOutage is set once the read of an original has failed, so that a page waits for only one timeout.
type lookupOutage struct{ atomic.Bool }

// checkStatedOriginal is checkDeliveredMessage for what a return says about its original. The original may be in an
// unreachable archive, which delays only a message that lacks its key.
func (c *Connector) checkStatedOriginal(ctx context.Context, transfer *protocol.Transfer, payload *content, outage *lookupOutage) error {
	stated := &payload.transaction.Original
	if !c.isAttemptOf(c.deriveMessageID(stated.References), *transfer.ReturnOf) {
		found, err := c.readOriginal(ctx, transfer)
		if err != nil {
			outage.Store(true)
		} else if found.findStoredDifference(*stated) != "" || stated.UETR != "" && stated.UETR != found.description.UETR || stated.UETR == "" && !found.sharesIdentifier(stated) {
			return newUnreadableError("the message names another original than the transfer")
		}
		return err
	}
	if outage.Load() {
		payload.originalErr = errOriginalNotCompared
		return nil
	}
	lookupContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	found, err := c.readOriginal(lookupContext, transfer)
	if err != nil {
		outage.Store(true)
		payload.originalErr = errOriginalNotCompared
		return ctx.Err()
	}
	// Released connectors settled such returns, so the message is kept.
	if difference := found.findStoredDifference(*stated); difference != "" && found.record.Transfer != nil {
		payload.originalErr = fmt.Errorf("the message states another %s than its original has", difference)
	}
	return nil
}

// findStoredDifference is findDifference for the original of a return that has settled.
func (p *ledgerPayment) findStoredDifference(stated iso20022.Description) string {
	// Released connectors did not compare these, and neither names another payment of the ledger.
	if stated.CreditorAgent = (iso20022.Agent{}); !isPosition(stated.ClearingReference) {
		stated.ClearingReference = ""
	}
	if stated.UETR == "" && p.isOfOtherMessage(&stated) {
		return "MsgId"
	}
	return p.findDifference(stated)
}

// correctAgents puts the transfer's accounts into a message whose agents are those of other firms, and returns the
// cause. The payer may have lied, or the routing table may have changed since, so the rest of the message is kept.
func (c *Connector) correctAgents(transfer *protocol.Transfer, payload *content) (cause error) {
	transaction, table := payload.transaction, c.routingTable.Load()
	if transaction.HasAmbiguousAgent() {
		cause = errors.New("the group header and the transaction name different agents")
	}
	for index, side := range []iso20022.Side{transaction.GetSender(), transaction.GetReceiver()} {
		actual := []protocol.AccountID{transfer.Debit, transfer.Credit}[index]
		if firm, isOther := table.findOtherFirm(side.Agent, actual.Firm()); isOther {
			cause = fmt.Errorf("the message names %s, an agent of firm %d, but the transfer has account %s", side.Agent, firm, actual)
		}
	}
	if cause != nil {
		payload.document = transaction.ExtractDocumentWithAccounts(transfer.Debit.String(), transfer.Credit.String())
	}
	return cause
}

// noCurrency is the code of ISO 4217 for an amount that is in no currency.
const noCurrency = "XXX"

// formatMessageAmount returns major units. Without a known minor unit there are none, so it then returns the count of
// minor units in noCurrency.
func formatMessageAmount(amount protocol.Amount, currency protocol.Currency) (text, code string) {
	if text := money.FormatMajor(amount, currency); text != "" {
		return text, currency.String()
	}
	return strconv.FormatInt(int64(amount), 10), noCurrency
}

// readEntry returns the entry of read. A return without a message gets the references of its original.
func (c *Connector) readEntry(ctx context.Context, read *movement) (*iso20022.Entry, error) {
	entry := read.buildEntry()
	if entry.ReturnID == "" || read.transaction != nil {
		return entry, nil
	}
	found, err := c.readOriginal(ctx, read.Transfer)
	if err != nil {
		return nil, err
	}
	entry.References = found.description.References
	entry.References.EndToEndID = cmp.Or(entry.References.EndToEndID, read.details.EndToEndID)
	return entry, nil
}

func (m *movement) buildEntry() *iso20022.Entry {
	entry := &iso20022.Entry{
		Account: m.Account.String(), Time: time.UnixMilli(int64(m.Timestamp)), Position: formatPosition(m.Position), Details: m.details, Transaction: m.transaction,
	}
	var notes []string
	if entry.Amount, entry.Currency = formatMessageAmount(m.Amount, m.Currency); entry.Currency != m.Currency.String() {
		notes = append(notes, fmt.Sprintf("the amount is in minor units of %s, whose exponent is not known", m.Currency))
	}
	if m.contentErr != nil {
		notes = append(notes, m.contentErr.Error())
	}
	entry.Note = strings.Join(notes, "; ")
	if funding := m.Funding; funding != nil {
		entry.References, entry.Details.Remittance = buildReferences(funding.ID, ""), strings.ToValidUTF8(string(funding.Reference), "\ufffd")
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
		entry.References = describeTransfer(transfer, &m.content).References
	case m.transaction == nil:
		entry.ReturnID = formatShortID(transfer.ID)
	default:
		entry.References, entry.ReturnID = m.transaction.References, cmp.Or(m.transaction.References.TransactionID, formatShortID(transfer.ID))
		entry.References.TransactionID = m.transaction.Original.TransactionID
	}
	return entry
}
