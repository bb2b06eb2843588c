package paymentrun

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	concurrentLookups = 8
	concurrentReads   = 32
)

// lookupKey signs lookups. Its seed is public, and their expiry is in 1970, so they can never take a position.
var lookupKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// entry is a transfer with a certified position.
type entry struct {
	transfer *protocol.Transfer
	result   protocol.Result
	position protocol.Position
}

func (e *entry) isSettled() bool { return e != nil && e.result == protocol.ResultSettled }

func (e *entry) isRejected() bool { return e != nil && e.result != protocol.ResultSettled }

// lookUpAttempts returns the last attempt that started with each transfer's ID, or nil if that ID has no position.
func (r *Run) lookUpAttempts(ctx context.Context, transfers []*protocol.Transfer) ([]*entry, error) {
	entries, err := r.lookUpEntries(ctx, transfers)
	if err != nil {
		return nil, err
	}
	var retries []*protocol.Transfer
	var indexes []int
	for index, found := range entries {
		if found.isRejected() {
			retries = append(retries, copyWithID(transfers[index], paymentcsv.DeriveRetryID(found.transfer.ID)))
			indexes = append(indexes, index)
		}
	}
	if len(retries) == 0 {
		return entries, nil
	}
	retryEntries, err := r.lookUpAttempts(ctx, retries)
	for retryIndex, found := range retryEntries {
		if found != nil {
			entries[indexes[retryIndex]] = found
		}
	}
	return entries, err
}

// lookUpEntries returns the entry with each transfer's ID, or nil. It submits the transfers in expired transactions: a
// validator answers those with the first result, id_conflict or expired, for thousands of IDs in one request.
// Only a conflict needs a request of its own, for its content.
func (r *Run) lookUpEntries(ctx context.Context, transfers []*protocol.Transfer) ([]*entry, error) {
	entries, hasConflict := make([]*entry, len(transfers)), make([]bool, len(transfers))
	group, groupContext := errgroup.WithContext(ctx)
	for worker := 0; worker < concurrentLookups && worker*rowsPerRequest < len(transfers); worker++ {
		group.Go(func() (err error) {
			// A client tracks every ID that it submits under one lock, so further workers have their own.
			reader := r.reader
			if worker > 0 {
				if reader, err = r.newClient(); err != nil {
					return err
				}
				defer reader.Close()
			}
			for start := worker * rowsPerRequest; start < len(transfers) && err == nil; start += concurrentLookups * rowsPerRequest {
				end := min(start+rowsPerRequest, len(transfers))
				err = r.lookUpChunk(groupContext, reader, transfers[start:end], entries[start:end], hasConflict[start:end])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("look up earlier payments: %w", err)
	}
	group, groupContext = errgroup.WithContext(ctx)
	group.SetLimit(concurrentReads)
	for index := 0; index < len(transfers) && groupContext.Err() == nil; index++ {
		if hasConflict[index] {
			group.Go(func() (err error) {
				entries[index], err = r.readEntry(groupContext, transfers[index].ID)
				return err
			})
		}
	}
	return entries, cmp.Or(group.Wait(), ctx.Err())
}

func (r *Run) lookUpChunk(ctx context.Context, reader *client.Client, transfers []*protocol.Transfer, entries []*entry, hasConflict []bool) error {
	var transactions []*protocol.Transaction
	for _, packed := range packTransfers(transfers) {
		transaction := &protocol.Transaction{Firm: r.firm, Expiry: 1, Transfers: packed}
		if err := transaction.Sign(r.options.Client.Network, lookupKey); err != nil {
			return err
		}
		transactions = append(transactions, transaction)
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.Client.Expiry+stallAllowance)
	defer cancel()
	outcomes, err := reader.Submit(ctx, transactions, nil)
	if err != nil {
		return err
	}
	for index := range outcomes {
		switch outcome := &outcomes[index]; {
		case outcome.HasPosition():
			entries[index] = &entry{transfers[index], outcome.Result, outcome.Position}
		case outcome.Code == client.CodeIDConflict:
			hasConflict[index] = true
		case outcome.Status != client.StatusExpired:
			return fmt.Errorf("%s: %s", outcome.Code, outcome.Detail)
		}
	}
	return nil
}

func (r *Run) readEntry(ctx context.Context, id protocol.TransferID) (*entry, error) {
	record, err := retryWhileRateLimited(ctx, func() (*client.TransferRecord, error) {
		return r.reader.GetTransfer(ctx, protocol.TransferKey{Firm: r.firm, ID: id})
	})
	if err != nil {
		return nil, fmt.Errorf("look up ID %s: %w", id, err)
	}
	if record.Transfer == nil {
		return nil, fmt.Errorf("ID %s is in use, but not by a certified transfer", id)
	}
	return &entry{record.Transfer, record.Result, record.Position}, nil
}

// retryWhileRateLimited needs no delay, because the client backs off between its own attempts.
func retryWhileRateLimited[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for {
		if value, err := read(); client.GetCode(err) != client.CodeRateLimited || ctx.Err() != nil {
			return value, err
		}
	}
}

// findSettledEntry returns a settled attempt that started with one of ids, or nil.
func (r *Run) findSettledEntry(ctx context.Context, ids []protocol.TransferID) (*entry, error) {
	// The chunks grow, because each ID with a position needs a request of its own, and the first usually decides.
	for chunkLength := concurrentReads; len(ids) > 0; chunkLength = min(8*chunkLength, maxWindow*rowsPerRequest) {
		transfers := make([]*protocol.Transfer, min(chunkLength, len(ids)))
		for index := range transfers {
			transfers[index] = copyWithID(&r.file.Rows[0].Transfer, ids[index])
		}
		entries, err := r.lookUpAttempts(ctx, transfers)
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(entries, (*entry).isSettled); index >= 0 {
			return entries[index], nil
		}
		ids = ids[len(transfers):]
	}
	return nil, nil
}

func copyWithID(transfer *protocol.Transfer, id protocol.TransferID) *protocol.Transfer {
	copied := *transfer
	copied.ID = id
	return &copied
}
