package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ledgerPayment is a payment of this firm, or one to it. Only key and record are set while its first attempt is pending.
type ledgerPayment struct {
	key         protocol.TransferKey
	record      *client.TransferRecord
	description iso20022.Description
	// start is set for a pending transfer. Once that has ended, record has the status and the position of its ending, which is in endingOutcome.
	start         *pending.Start
	endingOutcome *outcome
	// earlierAttempts has the rejected attempts before this one, if readLatestAttempt found a payment of this firm.
	earlierAttempts []*ledgerPayment
	// deadline, unless zero, is that of the message. isPastDeadline is set if no further attempt can get a position.
	deadline       protocol.Time
	isPastDeadline bool
	// sender and debtorAgent are those of the payer's message.
	sender, debtorAgent iso20022.Agent
	// mayBeForwarded is set if the message names a creditor's agent beyond its receiver.
	mayBeForwarded bool
	// isUnreadable is set if the reference may have a message that this connector cannot decrypt.
	isUnreadable bool
}

func formatPosition(position protocol.Position) string {
	if position == (protocol.Position{}) {
		return ""
	}
	return fmt.Sprintf("%d-%d", position.Height, position.Index)
}

func parsePosition(text string) (position protocol.Position, isValid bool) {
	_, err := fmt.Sscanf(text, "%d-%d", &position.Height, &position.Index)
	return position, err == nil && position.Height > 0 && formatPosition(position) == text
}

func isPosition(text string) bool {
	_, isValid := parsePosition(text)
	return isValid
}

// formatShortID returns the form of id that fits the 35 characters of an ISO 20022 identifier.
func formatShortID(id protocol.TransferID) string { return strings.ReplaceAll(id.String(), "-", "") }

// buildReferences returns the references of a transfer without a message.
func buildReferences(id protocol.TransferID, endToEndID string) iso20022.References {
	if iso20022.IsUETR(id.String()) {
		return iso20022.References{EndToEndID: endToEndID, UETR: id.String()}
	}
	return iso20022.References{EndToEndID: endToEndID, TransactionID: formatShortID(id)}
}

func describeTransfer(transfer *protocol.Transfer, payload *content) iso20022.Description {
	switch {
	case payload.transaction != nil:
		return payload.transaction.Describe()
	case transfer.ReturnOf != nil:
		return iso20022.Description{References: iso20022.References{MessageName: string(iso20022.KindReturn), TransactionID: formatShortID(transfer.ID)}}
	}
	amount, currency := formatMessageAmount(transfer.Amount, transfer.Currency)
	return iso20022.Description{References: buildReferences(transfer.ID, payload.details.EndToEndID), Amount: amount, Currency: currency}
}

// readPayment returns nil if key is neither a payment of this firm nor a settled or reserved one to it. caller, unless nil, must
// have the account of a payment of this firm.
func (c *Connector) readPayment(ctx context.Context, caller *token, candidates *candidateSet, key protocol.TransferKey) (_ *ledgerPayment, err error) {
	found := &ledgerPayment{key: key}
	if key.Firm == c.firm && caller != nil {
		found.record, err = c.lookUpPayment(ctx, caller, candidates, key.ID)
	} else if found.record, err = c.payer.findTransfer(ctx, candidates, key); client.GetCode(err) == client.CodeForbidden {
		return nil, nil // A validator hides every transfer of another firm that has not paid this one.
	}
	if err != nil || found.record == nil {
		return nil, err
	}
	transfer := found.record.Transfer
	if key.Firm != c.firm && (transfer == nil || found.record.Result.IsRejection() || transfer.Credit.Firm() != c.firm) {
		return nil, nil
	}
	if transfer == nil {
		return found, nil
	}
	payload, err := c.keyring.readContentOrNothing(ctx, transfer)
	if err == nil {
		err = c.applyEnding(ctx, found)
	}
	if err != nil {
		return nil, err
	}
	if key.Firm != c.firm && transfer.Kind.ConcernsQueue() && found.record.Status != client.StatusSettled {
		return nil, nil // The firm's own validator may show more than a payee may see.
	}
	found.isUnreadable = payload.isUnreadable
	if found.description = describeTransfer(found.record.Transfer, payload); payload.transaction != nil {
		transaction := payload.transaction
		found.sender, found.debtorAgent = transaction.GetSender().Agent, transaction.GetDebtorAgent()
		if found.record.Result == protocol.ResultInsufficientFunds && transaction.Check() == nil {
			if _, end, reason := transaction.GetPeriod(); reason == nil && end.Element != "" {
				found.deadline = protocol.Time(end.Time.UnixMilli())
			}
		}
		found.mayBeForwarded = transaction.GetReceiver().IsExplicit && !transaction.GetCreditorAgent().Matches(transaction.GetReceiver().Agent)
	} else if found.isUnreadable && transfer.ReturnOf != nil {
		found.description.TransactionID = "" // The generated RtrId would contradict that of the message.
	}
	return found, nil
}

// readContentOrNothing returns an empty content for a reference that can never be read.
func (k *keyring) readContentOrNothing(ctx context.Context, transfer *protocol.Transfer) (*content, error) {
	payload, err := k.readContent(ctx, transfer)
	if _, isUnreadable := errors.AsType[*unreadableError](err); isUnreadable {
		return &content{isUnreadable: true, needsKey: errors.Is(err, envelope.ErrUnknownKey)}, nil
	}
	return payload, err
}

func (p *ledgerPayment) isVisibleTo(caller *token) bool {
	transfer := p.record.Transfer
	return transfer == nil || caller.hasAccount(transfer.Debit) || caller.hasAccount(transfer.Credit)
}

func (p *ledgerPayment) getOutcome() outcome {
	if number := len(p.earlierAttempts); number > 0 && p.record.Status == client.StatusPending {
		return newFailure(CodeResubmissionPending, "resubmission %d has no outcome; send the message with resubmission=%[1]d for a final status", number)
	} else if p.endingOutcome != nil {
		return *p.endingOutcome
	}
	return convertRecord(p.record)
}

func (p *ledgerPayment) getFirstKey() protocol.TransferKey {
	if len(p.earlierAttempts) > 0 {
		return p.earlierAttempts[0].key
	}
	return p.key
}

// hasShortID reports whether text is the transfer ID of one of the payment's attempts.
func (p *ledgerPayment) hasShortID(text string) bool {
	return text == formatShortID(p.key.ID) || slices.ContainsFunc(p.earlierAttempts, func(earlier *ledgerPayment) bool { return earlier.hasShortID(text) })
}

// hasPosition reports whether text is the position of one of the payment's attempts, or of its start.
func (p *ledgerPayment) hasPosition(text string) bool {
	return text != "" && text == formatPosition(p.record.Position) || p.start != nil && text == formatPosition(p.start.Position) ||
		slices.ContainsFunc(p.earlierAttempts, func(earlier *ledgerPayment) bool { return earlier.hasPosition(text) })
}

// contradictsClearingReference accepts the reference of another clearing system if the payment's message has it too,
// or if it is no position and a UETR identifies the payment.
func (p *ledgerPayment) contradictsClearingReference(stated *iso20022.Description) bool {
	reference := stated.ClearingReference
	if reference == "" || reference == p.description.ClearingReference || p.hasPosition(reference) {
		return false
	}
	return isPosition(reference) || stated.UETR == ""
}

// findDifference returns the name of an element of stated, other than MsgId, that contradicts the payment, or "".
func (p *ledgerPayment) findDifference(stated iso20022.Description) string {
	if p.hasShortID(stated.TransactionID) {
		stated.TransactionID = ""
	}
	if p.contradictsClearingReference(&stated) {
		return "ClrSysRef"
	}
	transfer := p.record.Transfer
	isOperation := transfer == nil && p.record.Position != (protocol.Position{})
	if isOperation || transfer != nil && stated.GetKind() == iso20022.KindReturn && transfer.ReturnOf == nil {
		return "message type"
	}
	return stated.FindDifference(&p.description)
}

// isOfOtherMessage reports whether stated names another message than the payment's, which a retry's may be.
func (p *ledgerPayment) isOfOtherMessage(stated *iso20022.Description) bool {
	statedID, actualID := stated.GetMessageID(), p.description.GetMessageID()
	return statedID != "" && actualID != "" && statedID != actualID
}

// sharesIdentifier reports whether stated has one of the payment's identifiers. An EndToEndId or InstrId need not be
// unique, so it counts only with the MsgId.
func (p *ledgerPayment) sharesIdentifier(stated *iso20022.Description) bool {
	isSame := func(left, right string) bool { return left != "" && left == right }
	actual := &p.description
	isSameMessage := isSame(stated.GetMessageID(), actual.GetMessageID())
	// A later payment may reuse a TxId with another UETR, and be in flight.
	return p.hasShortID(stated.TransactionID) || p.hasPosition(stated.ClearingReference) ||
		!p.isOfOtherMessage(stated) && isSame(stated.TransactionID, actual.TransactionID) ||
		isSameMessage && (isSame(stated.GetEndToEndID(), actual.EndToEndID) || isSame(stated.InstructionID, actual.InstructionID))
}

// search looks for the payments that a return or a status request describes.
type search struct {
	stated *iso20022.Description
	caller *token
	// payers has the firms whose payments count.
	payers []protocol.FirmID
	// candidates is read by findPayments if it is nil and there are several payers.
	candidates *candidateSet
	// conflict is set to a payment that has the transfer ID of stated, and contradicts it.
	conflict *ledgerPayment
}

// findPayments returns each payment, at its latest attempt, that contradicts no stated reference. Only if there is none
// of the stated message does it return those of another, which the caller must tell by ledgerPayment.isOfOtherMessage.
func (c *Connector) findPayments(ctx context.Context, s *search) ([]*ledgerPayment, error) {
	stated := s.stated
	keys, derivedID := c.listStatedKeys(ctx, s)
	matches, err := c.readMatches(ctx, s, keys, derivedID)
	if err != nil {
		return nil, err
	}
	isAtPosition := func(found *ledgerPayment) bool { return found.hasPosition(stated.ClearingReference) }
	addMatches := func(findKeys func() ([]protocol.TransferKey, error)) error {
		// Only a lookup that finds nothing shows the validator's head.
		if len(matches) > 0 || s.conflict != nil {
			if _, err := c.ledger.GetStatus(ctx); err != nil {
				return err
			}
		}
		moreKeys, err := findKeys()
		if err != nil {
			return err
		}
		more, err := c.readMatches(ctx, s, slices.DeleteFunc(moreKeys, func(key protocol.TransferKey) bool { return slices.Contains(keys, key) }), derivedID)
		matches = append(matches, more...)
		return err
	}
	if position, isValid := parsePosition(stated.ClearingReference); isValid && !s.hasUETR() && !slices.ContainsFunc(matches, isAtPosition) {
		err = addMatches(func() ([]protocol.TransferKey, error) { return c.findKeysAtPosition(ctx, position, s.payers) })
	}
	// A payer can write any position into its message, so the ledger's outranks it.
	if slices.ContainsFunc(matches, isAtPosition) {
		matches = filterPayments(matches, isAtPosition)
	} else if err == nil && !s.isComplete(matches) {
		var unreadablePayers []protocol.FirmID
		err = addMatches(func() (indexedKeys []protocol.TransferKey, err error) {
			indexedKeys, unreadablePayers, err = c.references.findKeys(ctx, &stated.References, s.payers)
			return indexedKeys, err
		})
		// A payment that the index could not decrypt may match too. Another firm's must not block this payer's returns.
		if err == nil && slices.ContainsFunc(matches, func(found *ledgerPayment) bool { return slices.Contains(unreadablePayers, found.key.Firm) }) {
			err = errUnreadableSubject
		}
	}
	if err != nil {
		return nil, err
	}
	// Several keys can lead to one payment, which may have been resubmitted between their reads.
	slices.Reverse(matches)
	slices.SortStableFunc(matches, func(left, right *ledgerPayment) int { return len(right.earlierAttempts) - len(left.earlierAttempts) })
	isSeen := make(map[protocol.TransferKey]bool)
	matches = slices.DeleteFunc(matches, func(found *ledgerPayment) bool {
		isRepeated := isSeen[found.getFirstKey()]
		isSeen[found.getFirstKey()] = true
		return isRepeated
	})
	if ofMessage := filterPayments(matches, func(found *ledgerPayment) bool { return !found.isOfOtherMessage(stated) }); len(ofMessage) > 0 {
		return ofMessage, nil
	}
	return matches, nil
}

// listStatedKeys returns the keys that the stated IDs may have among the payers of s, and the ID that the references derive.
func (c *Connector) listStatedKeys(ctx context.Context, s *search) (keys []protocol.TransferKey, derivedID protocol.TransferID) {
	ids := c.listStatedIDs(s.stated)
	if s.candidates == nil && len(s.payers) > 1 {
		s.candidates = c.readCandidates(ctx, s.stated)
	}
	for _, payer := range s.payers {
		if payer != c.firm && s.candidates.excludesPayer(payer) {
			continue
		}
		for _, id := range ids {
			keys = append(keys, protocol.TransferKey{Firm: payer, ID: id})
		}
	}
	return keys, ids[0]
}

// hasUETR reports whether a UETR decides the subject's transfer ID. A return has that of its original.
func (s *search) hasUETR() bool {
	return s.stated.UETR != "" && s.stated.GetKind() != iso20022.KindReturn
}

// isComplete reports whether no other payment can match than those that the stated transfer IDs have found. A TxId
// does not suffice even with its MsgId, because a payment with a UETR may have both.
func (s *search) isComplete(matches []*ledgerPayment) bool {
	stated := s.stated
	hasReturnID := stated.GetKind() == iso20022.KindReturn && stated.TransactionID != ""
	return s.hasUETR() || hasReturnID || slices.ContainsFunc(matches, func(found *ledgerPayment) bool { return found.hasShortID(stated.TransactionID) })
}

func (c *Connector) readMatches(ctx context.Context, s *search, keys []protocol.TransferKey, derivedID protocol.TransferID) (matches []*ledgerPayment, _ error) {
	// Requests search concurrently themselves, and each read holds a message.
	const maxConcurrentReads = 4
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, key := range keys {
		group.Go(func() error {
			read := c.readCurrentPayment
			if key.ID == derivedID {
				read = c.readLatestAttempt
			}
			found, err := read(ctx, s.caller, s.candidates, key)
			if found == nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isContradicted := found.findDifference(*s.stated) != ""; isContradicted && key.ID == derivedID {
				s.conflict = found
			} else if !isContradicted && (key.ID == derivedID || found.sharesIdentifier(s.stated)) {
				if found.isUnreadable && c.needsContent(found, s.stated) {
					return errUnreadableSubject
				}
				matches = append(matches, found)
			}
			return nil
		})
	}
	err := group.Wait()
	return matches, err
}

var errUnreadableSubject = errors.New("this connector cannot decrypt a payment that may have these references; add the firm's earlier encryption keys, or state only the UETR or position")

// needsContent reports whether stated has an identifier that only the reference of found can confirm.
func (c *Connector) needsContent(found *ledgerPayment, stated *iso20022.Description) bool {
	rest, hasKey := stated.References, c.isAttemptOf(c.deriveMessageID(stated.References), found.key.ID)
	switch isReturn := stated.GetKind() == iso20022.KindReturn; {
	case !hasKey:
	case rest.UETR != "" && !isReturn:
		rest.MessageID, rest.InstructionID = "", "" // They may be those of another leg.
	case rest.UETR != "" && rest.TransactionID != "":
		return true // The key of a return with a RtrId does not derive from the UETR.
	case rest.TransactionID != "":
		rest.TransactionID = ""
	default:
		return false // The key derives from the others.
	}
	if found.hasShortID(rest.TransactionID) {
		rest.TransactionID = ""
	}
	if rest.MessageID == c.derivePaymentHeader(c.firm, time.Time{}, formatPosition(found.record.Position)).MessageID {
		rest.MessageID = ""
	}
	return cmp.Or(rest.GetMessageID(), rest.TransactionID, rest.GetEndToEndID(), rest.InstructionID) != ""
}

// findKeysAtPosition returns the key of the firm's movement at position, if its payer is one of payers.
func (c *Connector) findKeysAtPosition(ctx context.Context, position protocol.Position, payers []protocol.FirmID) (keys []protocol.TransferKey, _ error) {
	if position.Height > c.ledger.MinHeight() {
		return nil, nil // The preceding reads have shown the validator's head.
	}
	_, err := c.scanFeed(ctx, position.Height, position.Height, func(source *client.Movement) (bool, error) {
		if key, isPayment := getPaymentKey(source); isPayment && source.Position == position && slices.Contains(payers, key.Firm) {
			keys = []protocol.TransferKey{key}
		}
		return source.Position.Index < position.Index, nil
	})
	return keys, err
}

func getPaymentKey(source *client.Movement) (_ protocol.TransferKey, isPayment bool) {
	if source.Transfer == nil {
		return protocol.TransferKey{}, false
	}
	return source.Transfer.GetPaymentKey(), true
}

// firstPageLength keeps a short range from costing a full page of the blocks after it.
const firstPageLength = 16

// scanFeed visits the firm's movements of the blocks from fromHeight to toHeight, which must exist, while visit returns true.
func (c *Connector) scanFeed(ctx context.Context, fromHeight, toHeight uint64, visit func(*client.Movement) (bool, error)) (isComplete bool, _ error) {
	for query := (client.FeedQuery{Firm: c.firm, FromHeight: fromHeight, Limit: firstPageLength}); ; {
		page, err := c.ledger.GetFeed(ctx, query)
		if err != nil {
			return false, err
		}
		for index := range page.Movements {
			if page.Movements[index].Position.Height > toHeight {
				return true, nil
			}
			if isContinued, err := visit(&page.Movements[index]); !isContinued || err != nil {
				return false, err
			}
		}
		if !page.HasMore {
			return true, nil
		}
		query.FromHeight, query.Cursor, query.Limit = 0, page.Next, min(4*query.Limit, client.MaxPageLength)
	}
}

// scanRejections is scanFeed for the debits that the ledger has rejected.
func (c *Connector) scanRejections(ctx context.Context, fromHeight, toHeight uint64, visit func(*client.Movement) (bool, error)) (isComplete bool, _ error) {
	for query := (client.ListQuery{FromHeight: fromHeight, Limit: firstPageLength}); ; {
		page, err := c.ledger.ListRejections(ctx, c.firm, query)
		if err != nil {
			return false, err
		}
		for _, record := range page.Transfers {
			if record.Position.Height > toHeight {
				return true, nil
			}
			if transfer := record.Transfer; transfer != nil && !transfer.Kind.NeedsAgent() && !transfer.Kind.IsSignedEnding() && !IsMarker(transfer) {
				if isContinued, err := visit(&client.Movement{Position: record.Position, Amount: -transfer.Amount, Transfer: transfer}); !isContinued || err != nil {
					return false, err
				}
			}
		}
		if !page.HasMore {
			return true, nil
		}
		query.FromHeight, query.Cursor, query.Limit = 0, page.Next, min(4*query.Limit, client.MaxPageLength)
	}
}
