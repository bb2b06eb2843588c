package paymentrun

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	concurrentLookups = 16
	concurrentReads   = 32
)

// UnknownStateError reports that a run could not learn which rows earlier runs have paid, or may still pay.
type UnknownStateError struct{ error }

// Unwrap returns the cause.
func (e *UnknownStateError) Unwrap() error { return e.error }

// entry is a transfer with a certified position. Its reference is decrypted, unless decryptionErr is set.
type entry struct {
	transfer      *protocol.Transfer
	result        protocol.Result
	position      protocol.Position
	timestamp     protocol.Time
	decryptionErr error
}

// isSettled also holds for a reservation, which may pay, so that no row with its ID is retried.
func (e *entry) isSettled() bool { return e != nil && !e.result.IsRejection() }

func (e *entry) isRejected() bool { return e != nil && e.result.IsRejection() }

func (e *entry) getTime() time.Time { return time.UnixMilli(int64(e.timestamp)) }

func (r *Run) newEntry(transfer *protocol.Transfer, result protocol.Result, position protocol.Position, timestamp protocol.Time) *entry {
	return &entry{transfer, result, position, timestamp, r.options.Keyring.Decrypt(transfer)}
}

// lookUpAttempts returns the last attempt that started with each of ids, or nil if that ID has no position.
func (r *Run) lookUpAttempts(ctx context.Context, ids []protocol.TransferID) ([]*entry, error) {
	entries, err := r.lookUpEntries(ctx, ids)
	if err != nil {
		return nil, err
	}
	var retryIDs []protocol.TransferID
	var indexes []int
	for index, found := range entries {
		if found.isRejected() {
			retryIDs, indexes = append(retryIDs, paymentcsv.DeriveRetryID(found.transfer.ID)), append(indexes, index)
		}
	}
	if len(retryIDs) == 0 {
		return entries, nil
	}
	retryEntries, err := r.lookUpAttempts(ctx, retryIDs)
	for retryIndex, found := range retryEntries {
		if found != nil {
			entries[indexes[retryIndex]] = found
		}
	}
	return entries, err
}

// lookUpEntries returns the entry of each of ids, or nil.
func (r *Run) lookUpEntries(ctx context.Context, ids []protocol.TransferID) ([]*entry, error) {
	entries := make([]*entry, len(ids))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookups)
	for start := 0; start < len(ids); start += client.MaxLookupIDs {
		end := min(start+client.MaxLookupIDs, len(ids))
		group.Go(func() error { return r.lookUpChunk(groupContext, ids[start:end], entries[start:end]) })
	}
	if err := group.Wait(); err != nil {
		return nil, &UnknownStateError{fmt.Errorf("look up earlier payments: %w", err)}
	}
	return entries, nil
}

func (r *Run) lookUpChunk(ctx context.Context, ids []protocol.TransferID, entries []*entry) error {
	response, err := retryWhileRateLimited(ctx, func() (*client.LookupResponse, error) { return r.reader.LookUpTransfers(ctx, r.firm, ids) })
	if err != nil {
		return err
	}
	records := response.Transfers
	for index := 0; index < len(ids) && len(records) > 0; index++ {
		if records[0].ID == ids[index] {
			if entries[index], err = r.convertRecord(&records[0]); err != nil {
				return err
			}
			records = records[1:]
		}
	}
	if len(records) > 0 {
		return fmt.Errorf("the validator returned ID %s, expected the requested IDs in order", records[0].ID)
	}
	return nil
}

func (r *Run) convertRecord(record *client.TransferRecord) (*entry, error) {
	if record.Transfer == nil {
		return nil, fmt.Errorf("ID %s is in use by an operation", record.ID)
	}
	return r.newEntry(record.Transfer, record.Result, record.Position, record.Timestamp), nil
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
	for chunk := range slices.Chunk(ids, 8*concurrentLookups*client.MaxLookupIDs) {
		entries, err := r.lookUpAttempts(ctx, chunk)
		if err != nil {
			return nil, err
		}
		if index := slices.IndexFunc(entries, (*entry).isSettled); index >= 0 {
			return entries[index], nil
		}
	}
	return nil, nil
}
