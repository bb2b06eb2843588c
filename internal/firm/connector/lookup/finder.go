// Package lookup finds the payment that a key, a return, a status request or an answer names, at its latest attempt and with its ending.
package lookup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/ledgerhead"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/recent"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// ReadTimeout bounds a request's reads of the ledger.
	ReadTimeout = 15 * time.Second
	// MaxConcurrentLookups leaves half of a firm's concurrent proofs at a validator to other readers.
	MaxConcurrentLookups = 32
	// MaxConcurrentBulkLookups is half of that remainder, against which a validator counts bulk lookups too.
	MaxConcurrentBulkLookups = 16
)

// Config has the parts of a connector that a finder reads.
type Config struct {
	Firm         protocol.FirmID
	IDs          identifiers.Deriver
	Ledger       *client.Client
	Keyring      *customerdata.Keyring
	Tracker      *pending.Tracker
	RoutingTable *atomic.Pointer[routing.Table]
	Head         *ledgerhead.Cache
	// HasFallbacks is set if payments go on without the validators that answer reads.
	HasFallbacks bool
	// IsOpen reports whether this connector is sending the firm's payment with an ID.
	IsOpen func(protocol.TransferID) bool
	Logger *slog.Logger
}

// Finder is safe for concurrent use.
type Finder struct {
	Config
	lifetime context.Context
	// Lookups has the permits of payments, of returns, and of any other read whose context has no pool.
	Lookups *permits.Pool
	// bulkLookups is separate because a validator of release 0.5 does not report that a bulk lookup needs its archive, so one may hold its permit until its timeout.
	bulkLookups *permits.Pool
	// lastReadTime is that of the latest lookup that a validator answered.
	lastReadTime   atomic.Pointer[time.Time]
	References     *referenceIndex
	OpenReferences OpenReferences
	// originals has the records of PrefetchOriginals.
	originals *recent.Map[protocol.TransferKey, *client.TransferRecord]
}

// NewFinder returns a finder whose work in the background ends with lifetime.
func NewFinder(lifetime context.Context, config Config) *Finder {
	f := &Finder{
		Config: config, lifetime: lifetime,
		Lookups: permits.NewPool(MaxConcurrentLookups, MaxConcurrentLookups), bulkLookups: permits.NewPool(MaxConcurrentBulkLookups, MaxConcurrentBulkLookups),
	}
	f.References, f.originals = newReferenceIndex(f), recent.NewMap[protocol.TransferKey, *client.TransferRecord](client.MaxPageLength)
	return f
}

func readWithPermit[Result any](ctx context.Context, f *Finder, read func(context.Context) (Result, error)) (Result, error) {
	return permits.Read(ctx, permits.SelectPool(ctx, f.Lookups), read)
}

// LookUpTransfer returns nil if the ID has no position and is not pending at the validator.
func (f *Finder) LookUpTransfer(ctx context.Context, key protocol.TransferKey) (*client.TransferRecord, error) {
	if record := f.Tracker.FindCachedStart(key); record != nil {
		return record, nil
	} else if record, isCached := f.originals.Get(key); isCached {
		return record, nil
	}
	record, err := readWithPermit(ctx, f, func(ctx context.Context) (*client.TransferRecord, error) { return f.fetchTransfer(ctx, key) })
	if code := client.GetCode(err); err == nil || code == client.CodeNotFound || code == client.CodeForbidden {
		f.lastReadTime.Store(new(time.Now()))
	}
	if client.GetCode(err) == client.CodeNotFound || (err == nil && record.Status == client.StatusExpired) {
		return nil, nil
	}
	return record, err
}

// fetchTransfer is client.Client.GetTransfer. A validator refuses another firm's unused or rejected ID only after a read of its archive,
// which hides whether the ID is used. The search, which the validator's owner may use, reads the archive only for an entry that is there.
func (f *Finder) fetchTransfer(ctx context.Context, key protocol.TransferKey) (*client.TransferRecord, error) {
	record, err := f.Ledger.GetTransfer(ctx, key)
	if key.Firm == f.Firm || client.GetCode(err) != client.CodeArchived {
		return record, err
	}
	response, searchErr := f.Ledger.SearchTransfers(ctx, f.Firm, []protocol.TransferID{key.ID})
	if searchErr != nil {
		return nil, err
	}
	if index := slices.IndexFunc(response.Transfers, func(found client.TransferRecord) bool { return found.Firm == key.Firm }); index >= 0 {
		return &response.Transfers[index], nil
	}
	return nil, problems.New(client.CodeNotFound, "firm %d has no transfer %s to this firm", key.Firm, key.ID)
}

// IsArchived reports whether the firm's id has a position whose entry is in the validator's archive. It does not read that.
func (f *Finder) IsArchived(ctx context.Context, id protocol.TransferID) bool {
	ctx = permits.WithArchiveGuard(ctx, func(context.Context, func(context.Context) error) error { return permits.ErrArchiveOutage })
	_, err := f.LookUpTransfer(ctx, protocol.TransferKey{Firm: f.Firm, ID: id})
	return errors.Is(err, permits.ErrArchiveOutage)
}

// LookUpOwnTransfers is client.Client.LookUpTransfers for this firm, with a permit of the bulk lookups.
func (f *Finder) LookUpOwnTransfers(ctx context.Context, ids []protocol.TransferID) (*client.LookupResponse, error) {
	return permits.Read(ctx, f.bulkLookups, func(ctx context.Context) (*client.LookupResponse, error) {
		return f.Ledger.LookUpTransfers(ctx, f.Firm, ids)
	})
}

// LookUpPayment returns nil if the ID is that of a message, or has no position and is pending neither here nor at the validator.
func (f *Finder) LookUpPayment(ctx context.Context, caller *tokens.Token, candidates *candidateSet, id protocol.TransferID) (*client.TransferRecord, error) {
	// In the other order, a payment that finishes between the two steps would be in neither.
	isOpen := f.IsOpen(id) || candidates != nil && slices.Contains(candidates.openIDs, id)
	record, err := f.findTransfer(ctx, candidates, protocol.TransferKey{Firm: f.Firm, ID: id})
	switch {
	case record == nil && isOpen:
		return &client.TransferRecord{Status: client.StatusPending}, nil
	case record == nil || record.Transfer == nil:
	case record.Transfer.Kind == protocol.TransferMessage:
		return nil, nil
	case !caller.HasAccount(tokens.GetControlledAccount(record.Transfer)):
		return nil, &problems.AccessError{Problem: problems.New(client.CodeForbidden, "token %s lacks the account of this payment", caller.Name)}
	}
	return record, err
}
