package paymentrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	rowsPerRequest = 4096
	// minRowsPerRequest is below the number of the largest rows that fill a request.
	minRowsPerRequest = client.MaxRequestBytes / 4 / protocol.MaxReferenceBytes
	// A lane's window is its number of requests in flight. It triples in each round in which the ledger keeps up, and shrinks
	// otherwise, so that rows are not signed long before a block can hold them. Its maximum leaves a quarter of
	// the transfers that may wait at one validator to the firm's other clients.
	minWindow, maxWindow = 1, 48
	// initialRequests is divided among the lanes. At the peak load's rate, those rows take half of the default expiry.
	initialRequests = 60
	maxLanes        = 4
	// stallMargin is the time after its expiry by which a running ledger has decided a transfer.
	stallMargin      = 30 * time.Second
	progressInterval = 2 * time.Second
)

var (
	transferOverheadBytes    = len(codec.Encode(&protocol.Transfer{}))
	transactionOverheadBytes = len(codec.Encode(&protocol.Transaction{}))
	encryptionOverheadBytes  = protocol.MaxReferenceBytes - remittance.MaxTextBytes
)

// packTransfers divides transfers, in order, into the fewest transactions.
func packTransfers(transfers []protocol.Transfer) (packs [][]protocol.Transfer) {
	start, byteCount := 0, transactionOverheadBytes
	for index := range transfers {
		transferBytes := transferOverheadBytes + len(transfers[index].Reference)
		if index-start == protocol.MaxTransactionTransfers || byteCount+transferBytes > protocol.MaxTransactionBytes {
			packs = append(packs, transfers[start:index])
			start, byteCount = index, transactionOverheadBytes
		}
		byteCount += transferBytes
	}
	return append(packs, transfers[start:])
}

// takeChunk removes the indexes of one request's rows from the front of indexes. Base64 needs a third of the request's bytes.
func (r *Run) takeChunk(indexes *[]int) []int {
	count, byteCount := 0, 0
	for ; count < min(len(*indexes), rowsPerRequest) && byteCount < client.MaxRequestBytes/2; count++ {
		byteCount += transferOverheadBytes + encryptionOverheadBytes + len(r.file.Rows[(*indexes)[count]].Transfer.Reference)
	}
	chunk := (*indexes)[:count]
	*indexes = (*indexes)[count:]
	return chunk
}

// lane sends through one validator while that works. Each validator limits the transfers that wait there, so a large file needs several.
type lane struct {
	signer                *client.Client
	window, inFlightCount int
}

// adjustWindow takes the duration of a request. One that waits for no backlog takes up to two rounds.
func (l *lane) adjustWindow(duration, roundInterval time.Duration) {
	if duration < max(client.DefaultAttemptTimeout, 5*roundInterval/2) {
		l.window = min(l.window+2, maxWindow)
	} else {
		l.window = max(l.window-1, minWindow)
	}
}

// openLanes returns one lane for each validator, but no more than the unsent rows fill, and at most maxLanes. The caller closes their clients.
func (r *Run) openLanes() (lanes []*lane, err error) {
	config, urls := r.options.Client, r.options.Client.URLs
	// A validator's refusal of an account would not be final, because another validator may hold the same row.
	config.MinHeight, config.CertifyRejections = r.reader.MinHeight(), true
	config.MinLedgerTime = protocol.Time(r.ledgerTime.UnixMilli())
	laneCount := min(len(urls), maxLanes, 1+len(r.unsent)/(maxWindow*rowsPerRequest))
	for index := range laneCount {
		config.URLs = slices.Concat(urls[index:], urls[:index])
		signer, err := client.New(config)
		if err != nil {
			return nil, err
		}
		lanes = append(lanes, &lane{signer: signer, window: min(initialRequests/laneCount, maxWindow)})
	}
	return lanes, nil
}

// sendRows sends the unsent rows. After a chunk fails, it starts no other and waits for those in flight.
func (r *Run) sendRows(ctx context.Context, runLease *lease, lanes []*lane) (err error) {
	unsent := r.unsent
	roundInterval, err := r.reader.GetRoundInterval(ctx)
	if err != nil {
		return err
	}
	type completion struct {
		lane     *lane
		duration time.Duration
		err      error
	}
	completions := make(chan completion)
	var decidedCount atomic.Int64
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	rowCount, startTime := int64(len(unsent)), time.Now()
	for {
		if err == nil && len(unsent) > 0 {
			err = runLease.renewIfDue(ctx)
		}
		deadline := runLease.computeRowExpiry()
		for _, l := range lanes {
			for ; err == nil && len(unsent) > 0 && l.inFlightCount < l.window; l.inFlightCount++ {
				chunk := r.takeChunk(&unsent)
				go func() {
					chunkStart := time.Now()
					err := r.sendChunk(ctx, l.signer, deadline, chunk, &decidedCount)
					completions <- completion{l, time.Since(chunkStart), err}
				}()
			}
		}
		if !slices.ContainsFunc(lanes, func(l *lane) bool { return l.inFlightCount > 0 }) {
			return err
		}
		select {
		case completed := <-completions:
			l := completed.lane
			l.inFlightCount--
			err = cmp.Or(err, completed.err, ctx.Err())
			l.adjustWindow(completed.duration, roundInterval)
		case <-ticker.C:
			count := decidedCount.Load()
			fmt.Fprintf(r.options.Progress, "%d of %d rows decided (%d%%) after %s\n", count, rowCount, 100*count/rowCount, time.Since(startTime).Round(time.Second))
		}
	}
}

// sendChunk encrypts, signs and submits the rows at indexes. It fails if further rows should not be sent.
func (r *Run) sendChunk(ctx context.Context, signer *client.Client, deadline protocol.Time, indexes []int, decidedCount *atomic.Int64) error {
	transfers := make([]protocol.Transfer, len(indexes))
	for chunkIndex, index := range indexes {
		transfers[chunkIndex] = r.file.Rows[index].Transfer
		if r.encrypter != nil {
			r.encrypter.Encrypt(&transfers[chunkIndex])
		}
	}
	var transactions []*protocol.Transaction
	var signed []signedRows
	unsigned := indexes
	for _, packed := range packTransfers(transfers) {
		transaction, err := signer.SignWithDeadline(deadline, packed...)
		if err != nil {
			return err
		}
		signed = append(signed, signedRows{transaction.Signature, unsigned[:len(packed)]})
		transactions, unsigned = append(transactions, transaction), unsigned[len(packed):]
	}
	defer func() { r.attribution.completions <- signed }()
	ctx, cancel := context.WithTimeout(ctx, r.options.Client.Expiry+stallMargin)
	defer cancel()
	outcomes, err := signer.Submit(ctx, transactions, func(outcome client.Outcome) {
		if !outcome.Code.IsRetryable() {
			decidedCount.Add(1)
		}
	})
	var conflicts []int
	for chunkIndex := range outcomes {
		if outcome := &outcomes[chunkIndex]; outcome.Code == client.CodeIDConflict {
			conflicts = append(conflicts, indexes[chunkIndex])
		} else {
			err = cmp.Or(err, r.applyOutcome(indexes[chunkIndex], outcome))
		}
	}
	return cmp.Or(r.resolveConflicts(ctx, conflicts), err)
}

// applyOutcome sets the result of the row at index. It fails if further rows should not be sent.
func (r *Run) applyOutcome(index int, outcome *client.Outcome) error {
	result := &r.Results[index]
	if outcome.Status == client.StatusRefused && (outcome.Code.IsRetryable() || r.mayHaveEarlierRows()) {
		// The row stays pending: this run did not send it, but an earlier one may have.
		return fmt.Errorf("%s: %s", outcome.Code, outcome.Detail)
	}
	result.Status, result.Code, result.Position, result.Detail = outcome.Status, string(outcome.Code), outcome.Position, outcome.Detail
	switch outcome.Status {
	case client.StatusRejected:
		result.Code = outcome.Result.String()
	case client.StatusExpired:
		return errRowExpired
	}
	return nil
}

// resolveConflicts sets the results of the rows at indexes, whose IDs another run's transfers took. Each run encrypts a
// reference to other bytes, so those usually are the same payments. Any other row stays pending, because that run may have
// paid it under another ID.
func (r *Run) resolveConflicts(ctx context.Context, indexes []int) error {
	ids := make([]protocol.TransferID, len(indexes))
	for conflictIndex, index := range indexes {
		ids[conflictIndex] = r.file.Rows[index].Transfer.ID
	}
	entries, err := r.waitForEntries(ctx, ids)
	for conflictIndex, found := range entries {
		index := indexes[conflictIndex]
		if remittance.HasEqualContent(found.transfer, &r.file.Rows[index].Transfer) {
			r.Results[index] = found.convertResult()
			r.Results[index].IsEarlier = true
		} else {
			r.Results[index].Detail = "another run used this row's ID for " + describeEntry(found)
			err = errConcurrentRun
		}
	}
	return err
}

// waitForEntries waits until the reader's validator has the entry of each of ids.
func (r *Run) waitForEntries(ctx context.Context, ids []protocol.TransferID) ([]*entry, error) {
	for {
		if entries, err := r.lookUpEntries(ctx, ids); err != nil || !slices.Contains(entries, nil) {
			return entries, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(ledgerPollInterval):
		}
	}
}

var (
	errRowExpired    = errors.New("the ledger did not certify earlier rows within --expiry")
	errConcurrentRun = errors.New("another run is sending a different version of the file")
	// ErrChangeNotRecorded reports that a changed file without a row to send could not certify its marker.
	ErrChangeNotRecorded = errors.New("a run of the file's earlier version may still pay a row that this one lacks")
	// ErrRetryInFlight is the cause of a pending row that this run would not send.
	ErrRetryInFlight = errors.New("an earlier run with --retry-rejected may still pay a rejected row")
)
