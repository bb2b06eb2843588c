package lookup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Payment is a payment of this firm, or one to it. Only key and record are set while its first attempt is pending.
type Payment struct {
	Key         protocol.TransferKey
	Record      *client.TransferRecord
	Description iso20022.Description
	// Start is set for a pending transfer. Once that has ended, record has the status and the position of its ending, which is in endingOutcome.
	Start         *pending.Start
	endingOutcome *finality.Outcome
	// earlierAttempts has the rejected attempts before this one, if ReadLatestAttempt found a payment of this firm.
	earlierAttempts []*Payment
	// deadline, unless zero, is that of the message. isPastDeadline is set if no further attempt can get a position.
	deadline       protocol.Time
	isPastDeadline bool
	// sender and debtorAgent are those of the payer's message.
	sender, debtorAgent iso20022.Agent
	// mayBeForwarded is set if the message names a creditor's agent beyond its receiver.
	mayBeForwarded bool
	// hasPreviousLeg is set if the message's sender is not its debtor's agent, and so has received the payment.
	hasPreviousLeg bool
	// isUnreadable is set if the reference may have a message that this connector cannot decrypt.
	isUnreadable bool
}

func DescribeTransfer(transfer *protocol.Transfer, payload *customerdata.Content) iso20022.Description {
	switch {
	case payload.Transaction != nil:
		return payload.Transaction.Describe()
	case transfer.ReturnOf != nil:
		return iso20022.Description{References: iso20022.References{MessageName: string(iso20022.KindReturn), TransactionID: identifiers.FormatShortID(transfer.ID)}}
	}
	amount, currency := amounts.FormatForMessage(transfer.Amount, transfer.Currency)
	return iso20022.Description{References: identifiers.BuildReferences(transfer.ID, payload.Details.EndToEndID), Amount: amount, Currency: currency}
}

// ReadPayment returns nil if key is neither a payment of this firm nor a settled or reserved one to it. caller, unless nil, must
// have the account of a payment of this firm.
func (f *Finder) ReadPayment(ctx context.Context, caller *tokens.Token, candidates *candidateSet, key protocol.TransferKey) (_ *Payment, err error) {
	found := &Payment{Key: key}
	if key.Firm == f.Firm && caller != nil {
		found.Record, err = f.LookUpPayment(ctx, caller, candidates, key.ID)
	} else if found.Record, err = f.findTransfer(ctx, candidates, key); client.GetCode(err) == client.CodeForbidden {
		return nil, nil // A validator hides every transfer of another firm that has not paid this one.
	}
	if err != nil || found.Record == nil {
		return nil, err
	}
	transfer := found.Record.Transfer
	if key.Firm != f.Firm && (transfer == nil || found.Record.Result.IsRejection() || transfer.Credit.Firm() != f.Firm) {
		return nil, nil
	}
	if transfer == nil {
		return found, nil
	} else if transfer.Kind == protocol.TransferMessage {
		return nil, nil
	}
	payload, err := f.Keyring.ReadContentOrNothing(ctx, transfer)
	if err == nil {
		err = f.ApplyEnding(ctx, found)
	}
	if err != nil {
		return nil, err
	}
	if key.Firm != f.Firm && transfer.Kind.ConcernsQueue() && found.Record.Status != client.StatusSettled {
		return nil, nil // The firm's own validator may show more than a payee may see.
	}
	found.isUnreadable = payload.IsUnreadable
	if found.Description = DescribeTransfer(found.Record.Transfer, payload); payload.Transaction != nil {
		transaction := payload.Transaction
		found.sender, found.debtorAgent = transaction.GetSender().Agent, transaction.GetDebtorAgent()
		if found.Record.Result == protocol.ResultInsufficientFunds && transaction.Check() == nil {
			if _, end, reason := transaction.GetPeriod(); reason == nil && end.Element != "" {
				found.deadline = protocol.Time(end.Time.UnixMilli())
			}
		}
		found.hasPreviousLeg = transfer.ReturnOf == nil && transaction.GetSender().IsExplicit && !found.sender.Matches(found.debtorAgent)
		found.mayBeForwarded = transaction.GetReceiver().IsExplicit && !transaction.GetCreditorAgent().Matches(transaction.GetReceiver().Agent)
	} else if found.isUnreadable && transfer.ReturnOf != nil {
		found.Description.TransactionID = "" // The generated RtrId would contradict that of the message.
	}
	return found, nil
}

func (p *Payment) isVisibleTo(caller *tokens.Token) bool {
	transfer := p.Record.Transfer
	return transfer == nil || caller.HasAccount(transfer.Debit) || caller.HasAccount(transfer.Credit)
}

func (p *Payment) GetOutcome() finality.Outcome {
	if number := len(p.earlierAttempts); number > 0 && p.Record.Status == client.StatusPending {
		return finality.NewFailure(finality.CodeResubmissionPending, "resubmission %d has no outcome; send the message with resubmission=%[1]d for a final status", number)
	} else if p.endingOutcome != nil {
		return *p.endingOutcome
	}
	return finality.ConvertRecord(p.Record)
}

func (p *Payment) getFirstKey() protocol.TransferKey {
	if len(p.earlierAttempts) > 0 {
		return p.earlierAttempts[0].Key
	}
	return p.Key
}

// hasShortID reports whether text is the transfer ID of one of the payment's attempts.
func (p *Payment) hasShortID(text string) bool {
	return text == identifiers.FormatShortID(p.Key.ID) || slices.ContainsFunc(p.earlierAttempts, func(earlier *Payment) bool { return earlier.hasShortID(text) })
}

// HasPosition reports whether text is the position of one of the payment's attempts, or of its start.
func (p *Payment) HasPosition(text string) bool {
	return text != "" && text == identifiers.FormatPosition(p.Record.Position) || p.Start != nil && text == identifiers.FormatPosition(p.Start.Position) ||
		slices.ContainsFunc(p.earlierAttempts, func(earlier *Payment) bool { return earlier.HasPosition(text) })
}

// contradictsClearingReference accepts the reference of another clearing system if the payment's message has it too,
// or if it is no position and a UETR identifies the payment.
func (p *Payment) contradictsClearingReference(stated *iso20022.Description) bool {
	reference := stated.ClearingReference
	if reference == "" || reference == p.Description.ClearingReference || p.HasPosition(reference) {
		return false
	}
	return identifiers.IsPosition(reference) || stated.UETR == ""
}

// findDifference returns the name of an element of stated, other than MsgId, that contradicts the payment, or "".
func (p *Payment) findDifference(stated iso20022.Description) string {
	if p.hasShortID(stated.TransactionID) {
		stated.TransactionID = ""
	}
	if p.contradictsClearingReference(&stated) {
		return "ClrSysRef"
	}
	transfer := p.Record.Transfer
	isOperation := transfer == nil && p.Record.Position != (protocol.Position{})
	if isOperation || transfer != nil && stated.GetKind() == iso20022.KindReturn && transfer.ReturnOf == nil {
		return "message type"
	}
	return stated.FindDifference(&p.Description)
}

// isOfOtherMessage reports whether stated names another message than the payment's, which a retry's may be.
func (p *Payment) isOfOtherMessage(stated *iso20022.Description) bool {
	statedID, actualID := stated.GetMessageID(), p.Description.GetMessageID()
	return statedID != "" && actualID != "" && statedID != actualID
}

// SharesIdentifier reports whether stated has one of the payment's identifiers. An EndToEndId or InstrId need not be
// unique, so it counts only with the MsgId.
func (p *Payment) SharesIdentifier(stated *iso20022.Description) bool {
	isSame := func(left, right string) bool { return left != "" && left == right }
	actual := &p.Description
	isSameMessage := isSame(stated.GetMessageID(), actual.GetMessageID())
	// A later payment may reuse a TxId with another UETR, and be in flight.
	return p.hasShortID(stated.TransactionID) || p.HasPosition(stated.ClearingReference) ||
		!p.isOfOtherMessage(stated) && isSame(stated.TransactionID, actual.TransactionID) ||
		isSameMessage && (isSame(stated.GetEndToEndID(), actual.EndToEndID) || isSame(stated.InstructionID, actual.InstructionID))
}

// search looks for the payments that a return or a status request describes.
type search struct {
	stated *iso20022.Description
	caller *tokens.Token
	// payers has the firms whose payments count.
	payers []protocol.FirmID
	// candidates is read by findPayments if it is nil and there are several payers.
	candidates *candidateSet
	// conflict is set to a payment that has the transfer ID of stated, and contradicts it.
	conflict *Payment
}

// findPayments returns each payment, at its latest attempt, that contradicts no stated reference. Only if there is none
// of the stated message does it return those of another, which the caller must tell by Payment.isOfOtherMessage.
func (f *Finder) findPayments(ctx context.Context, s *search) ([]*Payment, error) {
	stated := s.stated
	keys, derivedID := f.listStatedKeys(ctx, s)
	matches, err := f.readMatches(ctx, s, keys, derivedID)
	if err != nil {
		return nil, err
	}
	isAtPosition := func(found *Payment) bool { return found.HasPosition(stated.ClearingReference) }
	addMatches := func(findKeys func() ([]protocol.TransferKey, error)) error {
		// Only a lookup that finds nothing shows the validator's head.
		if len(matches) > 0 || s.conflict != nil {
			if _, err := f.Ledger.GetStatus(ctx); err != nil {
				return err
			}
		}
		moreKeys, err := findKeys()
		if err != nil {
			return err
		}
		more, err := f.readMatches(ctx, s, slices.DeleteFunc(moreKeys, func(key protocol.TransferKey) bool { return slices.Contains(keys, key) }), derivedID)
		matches = append(matches, more...)
		return err
	}
	if position, isValid := identifiers.ParsePosition(stated.ClearingReference); isValid && !s.hasUETR() && !slices.ContainsFunc(matches, isAtPosition) {
		err = addMatches(func() ([]protocol.TransferKey, error) { return f.findKeysAtPosition(ctx, position, s.payers) })
	}
	// A payer can write any position into its message, so the ledger's outranks it.
	if slices.ContainsFunc(matches, isAtPosition) {
		matches = filterPayments(matches, isAtPosition)
	} else if err == nil && !s.isComplete(matches) {
		var unreadablePayers []protocol.FirmID
		// In the other order, a payment that finishes between the two reads would be in neither.
		isOpen := f.OpenReferences.mayMatch(&stated.References)
		err = addMatches(func() (indexedKeys []protocol.TransferKey, err error) {
			indexedKeys, unreadablePayers, err = f.References.FindKeys(ctx, &stated.References, s.payers)
			return indexedKeys, err
		})
		// A payment that the index could not decrypt may match too. Another firm's must not block this payer's returns.
		if err == nil && slices.ContainsFunc(matches, func(found *Payment) bool { return slices.Contains(unreadablePayers, found.Key.Firm) }) {
			err = errUnreadableSubject
		} else if err == nil && isOpen && len(matches) == 1 && matches[0].Key.Firm == f.Firm && !f.IsOpen(matches[0].Key.ID) {
			err = errOpenSubject
		}
	}
	if err != nil {
		return nil, err
	}
	// Several keys can lead to one payment, which may have been resubmitted between their reads.
	slices.Reverse(matches)
	slices.SortStableFunc(matches, func(left, right *Payment) int { return len(right.earlierAttempts) - len(left.earlierAttempts) })
	isSeen := make(map[protocol.TransferKey]bool)
	matches = slices.DeleteFunc(matches, func(found *Payment) bool {
		isRepeated := isSeen[found.getFirstKey()]
		isSeen[found.getFirstKey()] = true
		return isRepeated
	})
	if ofMessage := filterPayments(matches, func(found *Payment) bool { return !found.isOfOtherMessage(stated) }); len(ofMessage) > 0 {
		return ofMessage, nil
	}
	return matches, nil
}

// listStatedKeys returns the keys that the stated IDs may have among the payers of s, and the ID that the references derive.
func (f *Finder) listStatedKeys(ctx context.Context, s *search) (keys []protocol.TransferKey, derivedID protocol.TransferID) {
	ids := f.listStatedIDs(s.stated)
	if s.candidates == nil && len(s.payers) > 1 {
		s.candidates = f.readCandidates(ctx, s.stated)
	}
	for _, payer := range s.payers {
		if payer != f.Firm && s.candidates.excludesPayer(payer) {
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
func (s *search) isComplete(matches []*Payment) bool {
	stated := s.stated
	hasReturnID := stated.GetKind() == iso20022.KindReturn && stated.TransactionID != ""
	return s.hasUETR() || hasReturnID || slices.ContainsFunc(matches, func(found *Payment) bool { return found.hasShortID(stated.TransactionID) })
}

func (f *Finder) readMatches(ctx context.Context, s *search, keys []protocol.TransferKey, derivedID protocol.TransferID) (matches []*Payment, _ error) {
	// Requests search concurrently themselves, and each read holds a message.
	const maxConcurrentReads = 4
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, key := range keys {
		group.Go(func() error {
			read := f.ReadCurrentPayment
			if key.ID == derivedID {
				read = f.ReadLatestAttempt
			}
			found, err := read(ctx, s.caller, s.candidates, key)
			if found == nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isContradicted := found.findDifference(*s.stated) != ""; isContradicted && key.ID == derivedID {
				s.conflict = found
			} else if !isContradicted && (key.ID == derivedID || found.SharesIdentifier(s.stated)) {
				if found.isUnreadable && f.needsContent(found, s.stated) {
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
func (f *Finder) needsContent(found *Payment, stated *iso20022.Description) bool {
	rest, hasKey := stated.References, f.IDs.IsAttemptOf(f.IDs.DeriveMessageID(stated.References), found.Key.ID)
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
	if rest.MessageID == f.IDs.DerivePaymentHeader(f.Firm, time.Time{}, identifiers.FormatPosition(found.Record.Position)).MessageID {
		rest.MessageID = ""
	}
	return cmp.Or(rest.GetMessageID(), rest.TransactionID, rest.GetEndToEndID(), rest.InstructionID) != ""
}

// FindMessages returns the firm's payments whose TxId or RtrId is key.
func (f *Finder) FindMessages(ctx context.Context, caller *tokens.Token, key string) ([]*Payment, error) {
	if key == "" || utf8.RuneCountInString(key) > iso20022.MaxIDLength {
		return nil, nil
	}
	returnID := f.IDs.DeriveMessageID(iso20022.References{MessageName: string(iso20022.KindReturn), TransactionID: key})
	returned, err := f.ReadLatestAttempt(ctx, caller, nil, protocol.TransferKey{Firm: f.Firm, ID: returnID})
	if err != nil {
		return nil, err
	}
	stated := &iso20022.Description{References: iso20022.References{TransactionID: key}}
	matches, err := f.findPayments(ctx, &search{stated: stated, caller: caller, payers: []protocol.FirmID{f.Firm}})
	if returned != nil && !slices.ContainsFunc(matches, func(found *Payment) bool { return found.Key == returned.Key }) {
		matches = append(matches, returned)
	}
	return matches, err
}

// FindStoredDifference is findDifference for the original of a return that has settled.
func (p *Payment) FindStoredDifference(stated iso20022.Description) string {
	// Released connectors did not compare these, and neither names another payment of the ledger.
	if stated.CreditorAgent = (iso20022.Agent{}); !identifiers.IsPosition(stated.ClearingReference) {
		stated.ClearingReference = ""
	}
	if stated.NamesOtherMessageType() {
		stated.MessageName = "" // Release 0.5 did not compare it.
	}
	if stated.UETR == "" && p.isOfOtherMessage(&stated) {
		return "MsgId"
	}
	return p.findDifference(stated)
}
