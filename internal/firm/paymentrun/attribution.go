package paymentrun

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// attributionGracePeriod is the time for which an interrupted run waits for the next proof of its results.
	attributionGracePeriod = 2 * time.Second
	// maxAttributionDelay bounds the time by which those proofs delay the results of an interrupted run.
	maxAttributionDelay = 5 * time.Second
	// The delay also leaves resultWriteDuration for each row within shutdownTimeout, because a container runtime sends SIGKILL 10 s
	// after SIGTERM. resultWriteDuration is that of JSON with two descriptive columns on four busy cores.
	shutdownTimeout     = 8 * time.Second
	resultWriteDuration = 1600 * time.Nanosecond
)

// signedRows are the rows of one of this run's transactions.
type signedRows struct {
	signature protocol.Signature
	indexes   []int
}

// attributeRows keeps two overlapping runs from counting one payment twice. Without an encrypted reference their transfers are
// equal, but the salt of an entry derives from the signature of the transaction that took the position. A run that cannot read the
// proofs sets IsRunUnknown, and returns the cause.
func (l *lease) attributeRows(runContext context.Context) error {
	r := l.run
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(runContext))
	defer cancel(nil)
	proofArrivals := make(chan struct{}, 1)
	defer context.AfterFunc(runContext, func() {
		waitWhileProofsArrive(ctx, proofArrivals, len(r.Results))
		cancel(context.Cause(runContext))
	})()
	go func() {
		select {
		case <-r.ProofCancellation:
			cancel(context.Cause(runContext))
		case <-ctx.Done():
		}
	}()
	// Other clients received the results. A validator that is behind them can lack the proofs, and another run's marker.
	for index := range r.Results {
		r.reader.RaiseMinHeight(r.Results[index].Position.Height)
	}
	// A file with any other set of UUIDs, whose markers this run does not read, can have the same rows.
	if r.file.HasDerivedIDs && !l.mayOverlap(ctx) {
		return nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookups)
	for _, signed := range r.signed {
		group.Go(func() error { return r.attributeTransaction(groupContext, signed, proofArrivals) })
	}
	return group.Wait()
}

// waitWhileProofsArrive returns when ctx ends, after attributionGracePeriod without an arrival, after maxAttributionDelay,
// or when the rest of shutdownTimeout is needed to write rowCount results.
func waitWhileProofsArrive(ctx context.Context, proofArrivals <-chan struct{}, rowCount int) {
	ctx, cancel := context.WithTimeout(ctx, min(maxAttributionDelay, shutdownTimeout-time.Duration(rowCount)*resultWriteDuration))
	defer cancel()
	for {
		select {
		case <-proofArrivals:
		case <-time.After(attributionGracePeriod):
			return
		case <-ctx.Done():
			return
		}
	}
}

// mayOverlap reports whether another run of the batch can have sent rows at the same time as this one.
func (l *lease) mayOverlap(ctx context.Context) bool {
	r := l.run
	if len(r.signed) == 0 {
		return false
	}
	return r.readLaterMarkers(ctx) != nil || r.mayHaveEarlierRows() ||
		slices.ContainsFunc(r.markers[l.earlierMarkerCount:], func(m *marker) bool { return m.RunID != l.content.RunID })
}

// attributeTransaction sets IsEarlier for the rows of signed that another transaction took. They all precede those that it took itself.
func (r *Run) attributeTransaction(ctx context.Context, signed signedRows, proofArrivals chan<- struct{}) (readErr error) {
	getPosition := func(offset int) protocol.Position { return r.Results[signed.indexes[offset]].Position }
	var offsets []int
	for offset, index := range signed.indexes {
		isEncrypted := r.encrypter != nil && len(r.file.Rows[index].Transfer.Reference) > 0
		if getPosition(offset).Height > 0 && !isEncrypted {
			offsets = append(offsets, offset)
		}
	}
	slices.SortFunc(offsets, func(left, right int) int {
		return cmp.Or(cmp.Compare(getPosition(left).Height, getPosition(right).Height), cmp.Compare(getPosition(left).Index, getPosition(right).Index))
	})
	transaction := protocol.Transaction{Signature: signed.signature}
	isOwn := func(rank int) bool {
		key := protocol.TransferKey{Firm: r.firm, ID: r.file.Rows[signed.indexes[offsets[rank]]].Transfer.ID}
		proven, err := retryWhileRateLimited(ctx, func() (*client.ProvenEntry, error) { return r.reader.GetProof(ctx, key) })
		readErr = cmp.Or(readErr, err)
		select {
		case proofArrivals <- struct{}{}:
		default:
		}
		return err != nil || proven.Entry.Salt == transaction.DeriveEntrySalt(r.options.Client.Network, offsets[rank])
	}
	earlierCount := 0
	if len(offsets) > 0 && !isOwn(0) {
		earlierCount = sort.Search(len(offsets), isOwn)
	}
	for rank, offset := range offsets {
		// A row with id_conflict has IsEarlier already.
		if result := &r.Results[signed.indexes[offset]]; !result.IsEarlier {
			result.IsEarlier, result.IsRunUnknown = readErr == nil && rank < earlierCount, readErr != nil
		}
	}
	return readErr
}
