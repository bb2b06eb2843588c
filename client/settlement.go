package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetProof returns the proof of a transfer against the header of its block, which a return carries.
func (c *Client) GetProof(ctx context.Context, key protocol.TransferKey) (*ProvenEntry, error) {
	return c.readProof(ctx, formatTransferPath(key))
}

func (c *Client) readProof(ctx context.Context, entryPath string) (*ProvenEntry, error) {
	return getJSON(ctx, c, entryPath+"/proof", nil, func(proven *ProvenEntry) uint64 { return proven.Header.Height })
}

// GetReturnedAmount returns how much of a transfer has been returned.
func (c *Client) GetReturnedAmount(ctx context.Context, key protocol.TransferKey) (*ReturnedAmount, error) {
	return getJSON(ctx, c, formatTransferPath(key)+"/returned", nil, func(returned *ReturnedAmount) uint64 { return returned.Height })
}

// Return pays a transfer back from the account that it credited to the account that it debited.
type Return struct {
	// ID is the return's own, in the firm that received the original.
	ID protocol.TransferID
	// Original may be the key of a reservation or queued payment, whose post or settlement is then returned.
	Original protocol.TransferKey
	// Amount 0 stands for the whole amount of the original, also after a partial return.
	Amount    protocol.Amount
	Reference []byte
	// Deadline is as in Client.SignWithDeadline.
	Deadline protocol.Time
}

// ErrNotReturnable reports an original that this client's firm cannot return.
var ErrNotReturnable = errors.New("transfer cannot be returned")

// SignReturn reads the proof of the original and returns the signed transaction, which expires after Config.Expiry.
// An original that did not settle to this firm is CodeForbidden, CodeNotFound or ErrNotReturnable.
func (c *Client) SignReturn(ctx context.Context, request Return) (*protocol.Transaction, error) {
	proven, err := c.GetProof(ctx, request.Original)
	if err == nil && proven.Entry.Result.IsPending() {
		proven, err = c.GetEndingProof(ctx, request.Original)
	}
	if err != nil {
		return nil, fmt.Errorf("read original %s of firm %d: %w", request.Original.ID, request.Original.Firm, err)
	}
	original := &proven.Entry.Transfer
	switch {
	case (protocol.TransferKey{Firm: proven.Entry.Firm, ID: original.ID}) != request.Original && original.GetPaymentKey() != request.Original:
		return nil, fmt.Errorf("validator returned the proof of %s of firm %d, expected %s", original.ID, proven.Entry.Firm, request.Original.ID)
	case proven.Entry.Result != protocol.ResultSettled:
		return nil, fmt.Errorf("%w: %s has result %s", ErrNotReturnable, original.ID, proven.Entry.Result)
	case !original.Kind.IsReturnable():
		return nil, fmt.Errorf("%w: %s has kind %s", ErrNotReturnable, original.ID, original.Kind)
	case original.Credit.Firm() != c.config.Firm:
		return nil, fmt.Errorf("%w: %s credited firm %d, but firm %d signs", ErrNotReturnable, original.ID, original.Credit.Firm(), c.config.Firm)
	}
	proof := protocol.NewOriginalProof(&proven.Header, &proven.Entry)
	// A wrong proof would use up the return's ID.
	if _, _, err := proof.VerifyInclusion(c.config.Network); err != nil {
		return nil, fmt.Errorf("validator returned an invalid proof of %s: %w", original.ID, err)
	}
	transaction := &protocol.Transaction{
		Transfers:   []protocol.Transfer{protocol.NewReturn(request.ID, original, cmp.Or(request.Amount, original.Amount), request.Reference)},
		Attachments: &protocol.Attachments{Originals: []protocol.OriginalProof{proof}},
	}
	if err := c.signWithExpiry(ctx, transaction, c.computeExpiry(request.Deadline)); err != nil {
		return nil, err
	}
	return transaction, nil
}

// SendReturn is Send for a return.
func (c *Client) SendReturn(ctx context.Context, request Return) (Outcome, error) {
	return c.sendOne(ctx, request.ID, func(deadline protocol.Time) (*protocol.Transaction, error) {
		if deadline != 0 {
			request.Deadline = min(deadline, cmp.Or(request.Deadline, deadline))
		}
		return c.SignReturn(ctx, request)
	})
}

// ApproveGroup returns this firm's approval, with which another firm of the group can settle it until its expiry.
func (c *Client) ApproveGroup(group *protocol.Group) (protocol.Approval, error) {
	if err := c.checkSigner(); err != nil {
		return protocol.Approval{}, err
	}
	approval, err := group.Approve(c.config.Network, c.config.Firm, c.config.Signer)
	if err == nil {
		legs := slices.DeleteFunc(slices.Clone(group.Legs), func(leg protocol.Transfer) bool { return leg.Debit.Firm() != c.config.Firm })
		c.recordExpiry(len(legs), func(index int) protocol.TransferKey {
			return protocol.TransferKey{Firm: c.config.Firm, ID: legs[index].ID}
		}, group.Expiry)
	}
	return approval, err
}

// SendGroup signs the group, submits it with the approvals of the other firms that it debits, and returns the outcome
// of each leg. The error is as for Send; an *OutcomeError has the leg that caused it. Any firm of the group may send it,
// and several may.
func (c *Client) SendGroup(ctx context.Context, group *protocol.Group, approvals ...protocol.Approval) ([]Outcome, error) {
	transaction, err := group.BuildTransaction(c.config.Network, c.config.Firm, approvals)
	if err != nil {
		return nil, err
	}
	// Once ctx has ended, Submit sends nothing, and gives each leg its outcome.
	if err := c.signWithExpiry(ctx, transaction, group.Expiry); err != nil && (ctx.Err() == nil || !errors.Is(err, ctx.Err())) {
		return nil, c.wrapUnsentError(transaction.EntryKey(0), err)
	}
	outcomes, err := c.Submit(ctx, []*protocol.Transaction{transaction}, nil)
	if err != nil || outcomes[0].Status == StatusSettled {
		return outcomes, err
	}
	cause := outcomes[0]
	for _, outcome := range outcomes {
		if cause.Result == protocol.ResultGroupRejected || cause.Code == CodeGroupConflict {
			cause = outcome
		}
	}
	return outcomes, &OutcomeError{Outcome: cause}
}
