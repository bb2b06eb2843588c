package paymentrun

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync/atomic"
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

// attribution keeps two overlapping runs from counting one payment twice. Without an encrypted reference their transfers are
// equal, but the salt of an entry derives from the signature of the transaction that took the position. It works while the run
// sends, so that an interruption leaves few proofs to read and few results to write.
type attribution struct {
	run   *Run
	runID string
	// markers is its own copy of Run.markers, whose first earlierMarkerCount are from Prepare.
	markers            []*marker
	earlierMarkerCount int
	// unfinished is the part of Run.unsent from the first row without a final result, and isFinal is parallel to the file's rows.
	unfinished []int
	isFinal    []bool
	// reportedCount is the latest argument of Run.OnFinalResults.
	reportedCount atomic.Int64
	proofArrivals chan struct{}
	// completions has room for the transactions of every request.
	completions chan []signedRows
	result      chan error
}

func (r *Run) startAttribution(runContext context.Context, runID string) *attribution {
	a := &attribution{
		run: r, runID: runID, markers: slices.Clone(r.markers), earlierMarkerCount: len(r.markers),
		unfinished: r.unsent, isFinal: make([]bool, len(r.Results)),
		proofArrivals: make(chan struct{}, 1), completions: make(chan []signedRows, len(r.unsent)/minRowsPerRequest+1), result: make(chan error, 1),
	}
	go func() {
		ctx, cancel := context.WithCancelCause(context.WithoutCancel(runContext))
		defer cancel(nil)
		defer context.AfterFunc(runContext, func() {
			waitWhileProofsArrive(ctx, a.proofArrivals, len(r.Results)-int(a.reportedCount.Load()))
			cancel(context.Cause(runContext))
		})()
		go func() {
			select {
			case <-r.ProofCancellation:
				cancel(context.Cause(runContext))
			case <-ctx.Done():
			}
		}()
		a.result <- a.attributeCompletions(ctx)
	}()
	return a
}

// finish follows the last completion. If proofs cannot be read, their rows have IsRunUnknown, and it returns the cause.
func (a *attribution) finish() error {
	close(a.completions)
	return <-a.result
}

// attributeCompletions repeats a failed attribution with the next completion.
func (a *attribution) attributeCompletions(ctx context.Context) (err error) {
	var transactions []signedRows
	for completed := range a.completions {
		if transactions = append(transactions, completed...); len(a.completions) > 0 {
			continue
		}
		if err = a.attributeTransactions(ctx, transactions); err == nil {
			a.reportFinalResults(transactions)
			transactions = nil
		}
	}
	return err
}

func (a *attribution) attributeTransactions(ctx context.Context, transactions []signedRows) error {
	r := a.run
	// Other clients received the results. A validator that is behind them can lack the proofs, and another run's marker.
	for _, signed := range transactions {
		for _, index := range signed.indexes {
			r.reader.RaiseMinHeight(r.Results[index].Position.Height)
			r.Results[index].IsRunUnknown = false
		}
	}
	// A file with any other set of UUIDs, whose markers this run does not read, can have the same rows.
	if r.file.HasDerivedIDs && !a.mayOverlap(ctx) {
		return nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookups)
	for _, signed := range transactions {
		group.Go(func() error { return r.attributeTransaction(groupContext, signed, a.proofArrivals) })
	}
	return group.Wait()
}

func (a *attribution) reportFinalResults(attributed []signedRows) {
	for _, signed := range attributed {
		for _, index := range signed.indexes {
			a.isFinal[index] = true
		}
	}
	for len(a.unfinished) > 0 && a.isFinal[a.unfinished[0]] {
		a.unfinished = a.unfinished[1:]
	}
	if len(a.unfinished) > 0 && a.run.OnFinalResults != nil {
		a.run.OnFinalResults(a.unfinished[0])
		a.reportedCount.Store(int64(a.unfinished[0]))
	}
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
func (a *attribution) mayOverlap(ctx context.Context) bool {
	r := a.run
	return r.appendMarkers(ctx, &a.markers, r.deriveMarkerID) != nil || r.mayHaveEarlierRows() ||
		slices.ContainsFunc(a.markers[a.earlierMarkerCount:], func(m *marker) bool { return m.RunID != a.runID })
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
