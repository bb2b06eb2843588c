package connector

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxResubmissions bounds the lookups of a payee, who cannot see the rejected attempts before the one that settled.
const maxResubmissions = 3

// deriveAttemptID returns the transfer ID of a message's resubmission with number, or firstID for 0. An attempt is signed
// only after the ledger has rejected the one before it, so at most one settles.
func (c *Connector) deriveAttemptID(firstID protocol.TransferID, number int) protocol.TransferID {
	if number == 0 {
		return firstID
	}
	return c.hashTransferID("resubmission", firstID.String(), strconv.Itoa(number))
}

func (c *Connector) isAttemptOf(firstID, id protocol.TransferID) bool {
	for number := range maxResubmissions + 1 {
		if c.deriveAttemptID(firstID, number) == id {
			return true
		}
	}
	return false
}

// deriveMarkerID returns the ID of the marker that has a position before the resubmission with attemptID is signed. So
// a ledger without the marker shows that no connector holds that attempt.
func (c *Connector) deriveMarkerID(attemptID protocol.TransferID) protocol.TransferID {
	return c.hashTransferID("resubmission-marker", attemptID.String())
}

// resolveResubmission gives in the ID of its resubmission with number. If an earlier attempt has another outcome than
// insufficient funds, it sets in.payment instead. If one is not in the ledger, it returns the outcome that says so.
func (c *Connector) resolveResubmission(ctx context.Context, in *instruction, number int) (notRejected *outcome) {
	firstID := in.transfer.ID
	for earlier := range number {
		result, isFound := c.payer.readFirstOutcome(ctx, in.transfer.ID, in.fingerprint)
		if !isFound {
			return new(newFailure(CodeNotRejected, "resubmission %d needs the rejection of attempt %d with AM04, which the ledger does not show; the first submission is attempt 0", number, earlier))
		}
		if result.result != protocol.ResultInsufficientFunds {
			in.payment = newFinishedPayment(result)
			return nil
		}
		in.transfer.ID = c.deriveAttemptID(firstID, earlier+1)
		in.markerID = c.deriveMarkerID(in.transfer.ID)
	}
	return nil
}

// commitResubmissions sends the payments of admitted only if their markers get positions while the request with ctx is
// open. After the request's answer, every connector therefore finds the marker, or else nothing is signed.
func (p *payer) commitResubmissions(ctx context.Context, admitted *admission) {
	if err := p.certifyResubmissionMarkers(ctx, admitted.markerIDs); err != nil {
		p.failPayments(admitted, admitted.payments, newUnsentFailure(client.CodeUnavailable, "the ledger has not recorded the resubmission, so it was not sent: %v", err))
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.scheduleCommit(admitted)
}

// certifyResubmissionMarkers lets the markers expire with the wait for them. A later position would make the payments
// pending after the answer that they were not sent.
func (p *payer) certifyResubmissionMarkers(ctx context.Context, ids []protocol.TransferID) error {
	timeout, err := p.readMarkerTimeout()
	if err != nil {
		return err
	}
	statusContext, cancel := context.WithTimeout(ctx, ledgerReadTimeout)
	defer cancel()
	status, err := p.ledger.GetStatus(statusContext)
	if err != nil {
		return err
	}
	return p.certifyMarkers(ctx, ids, timeout, max(protocol.Time(time.Now().UnixMilli()), status.LedgerTime)+protocol.Time(timeout.Milliseconds()))
}

// confirmRejections must precede the read that reports a rejection for insufficient funds as a message's status.
func (c *Connector) confirmRejections(ctx context.Context) error {
	if err := c.payer.waitForCurrentBlock(ctx); err != nil {
		return fmt.Errorf("an attempt was rejected with insufficient funds, but no block since this request shows whether it was resubmitted: %w", err)
	}
	return nil
}

// mayBeResubmitted reports whether p is the rejected attempt of a message that has resubmissions left.
func (p *ledgerPayment) mayBeResubmitted() bool {
	return p.record.Result == protocol.ResultInsufficientFunds && (p.description.MessageID != "" || p.isUnreadable) && len(p.earlierAttempts) < maxResubmissions
}

// readLatestAttempt is readPayment for the first ID of a message that may have been resubmitted.
func (c *Connector) readLatestAttempt(ctx context.Context, caller *token, candidates *candidateSet, first protocol.TransferKey) (latest *ledgerPayment, _ error) {
	for number := range maxResubmissions + 1 {
		key := protocol.TransferKey{Firm: first.Firm, ID: c.deriveAttemptID(first.ID, number)}
		if latest != nil && latest.deadline != 0 {
			// The lookup that follows reads this block or a later one.
			status, err := c.ledger.GetStatus(ctx)
			if err != nil {
				return nil, err
			}
			latest.isPastDeadline = status.LedgerTime > latest.deadline
		}
		found, err := c.readPayment(ctx, caller, candidates, key)
		if latest != nil && latest.isPastDeadline && err == nil && (found == nil || found.record.Status == client.StatusPending) {
			return latest, nil
		}
		if found == nil && err == nil && latest != nil {
			found, err = c.readMarker(ctx, key)
		}
		switch {
		case err != nil:
			return nil, err
		case found == nil && first.Firm == c.firm:
			return latest, nil
		case found == nil: // A payee sees no rejected attempt.
			continue
		case latest != nil:
			found.addEarlierAttempt(latest)
		}
		if latest = found; found.record.Result != protocol.ResultInsufficientFunds {
			break
		}
	}
	return latest, nil
}

// readMarker returns a pending payment if the resubmission with key has a marker, and otherwise nil.
func (c *Connector) readMarker(ctx context.Context, key protocol.TransferKey) (*ledgerPayment, error) {
	marker, err := c.payer.lookUpTransfer(ctx, protocol.TransferKey{Firm: key.Firm, ID: c.deriveMarkerID(key.ID)})
	if marker == nil || err != nil {
		return nil, err
	}
	return &ledgerPayment{key: key, record: &client.TransferRecord{Status: client.StatusPending}}, nil
}

// addEarlierAttempt also gives a pending attempt the content of the rejected one.
func (p *ledgerPayment) addEarlierAttempt(rejected *ledgerPayment) {
	if p.record.Status == client.StatusPending {
		p.record.Transfer, p.description = rejected.record.Transfer, rejected.description
	} else if p.isUnreadable {
		p.description = rejected.description // Its own has this attempt's ID as the UETR.
	}
	p.earlierAttempts = slices.Concat(rejected.earlierAttempts, []*ledgerPayment{rejected})
}

// readCurrentPayment is readPayment, but returns the latest attempt of the message of which key is any attempt.
func (c *Connector) readCurrentPayment(ctx context.Context, caller *token, candidates *candidateSet, key protocol.TransferKey) (*ledgerPayment, error) {
	found, err := c.readPayment(ctx, caller, candidates, key)
	if found != nil && found.isUnreadable && found.record.Result == protocol.ResultInsufficientFunds {
		// Only the message gives the first ID, from which the later attempts derive.
		if marker, err := c.readMarker(ctx, key); marker != nil || err != nil {
			return nil, cmp.Or(err, fmt.Errorf("payment %s is a resubmission, and this connector lacks the earlier encryption key that finds its later attempts", key.ID))
		}
		return c.readLatestAttempt(ctx, caller, candidates, key)
	}
	if found == nil || key.Firm != c.firm || found.description.MessageID == "" {
		return found, err
	}
	firstID := c.deriveMessageID(found.description.References)
	if firstID == key.ID && found.record.Result != protocol.ResultInsufficientFunds || !c.isAttemptOf(firstID, key.ID) {
		return found, nil
	}
	return c.readLatestAttempt(ctx, caller, candidates, protocol.TransferKey{Firm: c.firm, ID: firstID})
}

// hasEarlierRejection reports whether the result is a rejection for insufficient funds that may precede the request.
func (t *submittedTransaction) hasEarlierRejection() bool {
	return t.result.result == protocol.ResultInsufficientFunds && (!t.hasOpenedPayment || t.result.hasNoEffect)
}

// isExpiredResubmission reports whether the transaction has a rejected attempt, and its deadline excludes another.
func (t *submittedTransaction) isExpiredResubmission() bool {
	return t.markerID != protocol.TransferID{} && t.result.status == client.StatusRefused && t.result.reason == iso20022.ReasonDeadlinePassed
}

// applyLatestAttempts replaces each earlier rejection for insufficient funds, and each expired resubmission, with the outcome of the latest attempt.
func (c *Connector) applyLatestAttempts(ctx context.Context, paid *submission) {
	var rejected []*submittedTransaction
	for index := range paid.transactions {
		if submitted := &paid.transactions[index]; submitted.hasEarlierRejection() || submitted.isExpiredResubmission() {
			rejected = append(rejected, submitted)
		}
	}
	if len(rejected) == 0 {
		return
	}
	memory := &allocation{budget: &c.budget, percent: requestPercent}
	defer memory.release()
	confirmErr := memory.resize(lookupBytes)
	if confirmErr == nil {
		confirmErr = c.confirmRejections(ctx)
	}
	_ = c.payer.forEachWithTimeout(ctx, len(rejected), func(ctx context.Context, index int) error {
		submitted, err := rejected[index], confirmErr
		var latest *ledgerPayment
		if err == nil {
			latest, err = c.readLatestAttempt(ctx, nil, nil, protocol.TransferKey{Firm: c.firm, ID: submitted.firstID})
		}
		if err != nil {
			submitted.result = newFailure(client.CodeUnavailable, "%v", err)
		} else if latest != nil {
			submitted.result = latest.getOutcome()
		}
		return nil
	})
}
