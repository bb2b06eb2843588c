package lookup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// MayBeResubmitted reports whether p is the rejected attempt of a message that has resubmissions left.
func (p *Payment) MayBeResubmitted() bool {
	return p.Record.Result == protocol.ResultInsufficientFunds && (p.Description.MessageID != "" || p.isUnreadable) && len(p.earlierAttempts) < identifiers.MaxResubmissions
}

// ReadLatestAttempt is ReadPayment for the first ID of a message that may have been resubmitted.
func (f *Finder) ReadLatestAttempt(ctx context.Context, caller *tokens.Token, candidates *candidateSet, first protocol.TransferKey) (latest *Payment, _ error) {
	for number := range identifiers.MaxResubmissions + 1 {
		key := protocol.TransferKey{Firm: first.Firm, ID: f.IDs.DeriveAttemptID(first.ID, number)}
		if latest != nil && latest.deadline != 0 {
			// The lookup that follows reads this block or a later one.
			status, err := f.Ledger.GetStatus(ctx)
			if err != nil {
				return nil, err
			}
			latest.isPastDeadline, candidates = status.LedgerTime > latest.deadline, nil
		}
		found, err := f.ReadPayment(ctx, caller, candidates, key)
		if latest != nil && latest.isPastDeadline && err == nil && (found == nil || found.Record.Status == client.StatusPending) {
			return latest, nil
		}
		if found == nil && err == nil && latest != nil {
			found, err = f.readMarker(ctx, key)
		}
		switch {
		case err != nil:
			return nil, err
		case found == nil && first.Firm == f.Firm:
			return latest, nil
		case found == nil: // A payee sees no rejected attempt.
			continue
		case latest != nil:
			found.addEarlierAttempt(latest)
		}
		if latest = found; found.Record.Result != protocol.ResultInsufficientFunds {
			break
		}
	}
	return latest, nil
}

// readMarker returns a pending payment if the resubmission with key has a marker, and otherwise nil.
func (f *Finder) readMarker(ctx context.Context, key protocol.TransferKey) (*Payment, error) {
	marker, err := f.LookUpTransfer(ctx, protocol.TransferKey{Firm: key.Firm, ID: f.IDs.DeriveMarkerID(key.ID)})
	if marker == nil || err != nil {
		return nil, err
	}
	return &Payment{Key: key, Record: &client.TransferRecord{Status: client.StatusPending}}, nil
}

// addEarlierAttempt also gives a pending attempt the content of the rejected one.
func (p *Payment) addEarlierAttempt(rejected *Payment) {
	if p.Record.Status == client.StatusPending {
		p.Record.Transfer, p.Description = rejected.Record.Transfer, rejected.Description
	} else if p.isUnreadable {
		p.Description = rejected.Description // Its own has this attempt's ID as the UETR.
	}
	p.earlierAttempts = slices.Concat(rejected.earlierAttempts, []*Payment{rejected})
}

// ReadCurrentPayment is ReadPayment, but returns the latest attempt of the message of which key is any attempt.
func (f *Finder) ReadCurrentPayment(ctx context.Context, caller *tokens.Token, candidates *candidateSet, key protocol.TransferKey) (*Payment, error) {
	found, err := f.ReadPayment(ctx, caller, candidates, key)
	if found != nil && found.isUnreadable && found.Record.Result == protocol.ResultInsufficientFunds {
		// Only the message gives the first ID, from which the later attempts derive.
		if marker, err := f.readMarker(ctx, key); marker != nil || err != nil {
			return nil, cmp.Or(err, fmt.Errorf("payment %s is a resubmission, and this connector lacks the earlier encryption key that finds its later attempts", key.ID))
		}
		return f.ReadLatestAttempt(ctx, caller, candidates, key)
	}
	if found == nil || key.Firm != f.Firm || found.Description.MessageID == "" {
		return found, err
	}
	firstID := f.IDs.DeriveMessageID(found.Description.References)
	if firstID == key.ID && found.Record.Result != protocol.ResultInsufficientFunds || !f.IDs.IsAttemptOf(firstID, key.ID) {
		return found, nil
	}
	return f.ReadLatestAttempt(ctx, caller, candidates, protocol.TransferKey{Firm: f.Firm, ID: firstID})
}
