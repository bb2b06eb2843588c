package paymentrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	rowsPerRequest = 4096
	// The window is the number of requests in flight. It triples in each round in which the ledger keeps up, and shrinks
	// otherwise, so that rows are not signed long before a block can hold them. Its maximum leaves a quarter of
	// the transfers that may wait at one validator to the firm's other clients.
	minWindow, initialWindow, maxWindow = 1, 8, 48
	// stallAllowance is the time after its expiry by which a running ledger has decided a transfer.
	stallAllowance   = 30 * time.Second
	progressInterval = 2 * time.Second
)

var (
	transferOverheadBytes    = len(codec.Encode(&protocol.Transfer{}))
	transactionOverheadBytes = len(codec.Encode(&protocol.Transaction{}))
)

// packTransfers divides transfers, in order, into the fewest transactions.
func packTransfers(transfers []*protocol.Transfer) (packs [][]protocol.Transfer) {
	values := make([]protocol.Transfer, len(transfers))
	start, byteCount := 0, transactionOverheadBytes
	for index, transfer := range transfers {
		values[index] = *transfer
		transferBytes := transferOverheadBytes + len(transfer.Reference)
		if index-start == protocol.MaxTransactionTransfers || byteCount+transferBytes > protocol.MaxTransactionBytes {
			packs = append(packs, values[start:index])
			start, byteCount = index, transactionOverheadBytes
		}
		byteCount += transferBytes
	}
	return append(packs, values[start:])
}

// takeChunk removes the indexes of one request's rows from the front of indexes. Base64 needs a third of the request's bytes.
func (r *Run) takeChunk(indexes *[]int) []int {
	count, byteCount := 0, 0
	for ; count < min(len(*indexes), rowsPerRequest) && byteCount < client.MaxRequestBytes/2; count++ {
		byteCount += transferOverheadBytes + len(r.file.Rows[(*indexes)[count]].Transfer.Reference)
	}
	chunk := (*indexes)[:count]
	*indexes = (*indexes)[count:]
	return chunk
}

// sendRows sends the pending rows. After a chunk fails, it starts no other and waits for those in flight.
func (r *Run) sendRows(ctx context.Context, signer *client.Client) (err error) {
	var unsent []int
	for index, result := range r.Results {
		if isPending(result) {
			unsent = append(unsent, index)
		}
	}
	type completion struct {
		duration time.Duration
		err      error
	}
	completions := make(chan completion)
	var decidedCount atomic.Int64
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	rowCount, startTime := int64(len(unsent)), time.Now()
	for window, inFlightCount := initialWindow, 0; ; {
		for ; err == nil && len(unsent) > 0 && inFlightCount < window; inFlightCount++ {
			chunk := r.takeChunk(&unsent)
			go func() {
				chunkStart := time.Now()
				err := r.sendChunk(ctx, signer, chunk, &decidedCount)
				completions <- completion{time.Since(chunkStart), err}
			}()
		}
		if inFlightCount == 0 {
			return err
		}
		select {
		case completed := <-completions:
			inFlightCount--
			err = cmp.Or(err, completed.err, ctx.Err())
			if completed.duration < client.DefaultAttemptTimeout {
				window = min(window+2, maxWindow)
			} else {
				window = max(window-1, minWindow)
			}
		case <-ticker.C:
			count := decidedCount.Load()
			fmt.Fprintf(r.options.Progress, "%d of %d rows decided (%d%%) after %s\n", count, rowCount, 100*count/rowCount, time.Since(startTime).Round(time.Second))
		}
	}
}

// sendChunk signs and submits the rows at indexes. It fails if further rows should not be sent.
func (r *Run) sendChunk(ctx context.Context, signer *client.Client, indexes []int, decidedCount *atomic.Int64) error {
	transfers := make([]*protocol.Transfer, len(indexes))
	for chunkIndex, index := range indexes {
		transfers[chunkIndex] = &r.file.Rows[index].Transfer
	}
	var transactions []*protocol.Transaction
	for _, packed := range packTransfers(transfers) {
		transaction, err := signer.Sign(packed...)
		if err != nil {
			return err
		}
		transactions = append(transactions, transaction)
	}
	ctx, cancel := context.WithTimeout(ctx, r.options.Client.Expiry+stallAllowance)
	defer cancel()
	outcomes, err := signer.Submit(ctx, transactions, func(outcome client.Outcome) {
		if !outcome.Code.IsRetryable() {
			decidedCount.Add(1)
		}
	})
	for chunkIndex := range outcomes {
		outcome, result := &outcomes[chunkIndex], &r.Results[indexes[chunkIndex]]
		if outcome.Code.IsRetryable() {
			// The row stays pending: this run did not send it, but an earlier one may have.
			err = cmp.Or(err, errors.New(outcome.Detail))
			continue
		}
		result.Status, result.Code, result.Position, result.Detail = outcome.Status, string(outcome.Code), outcome.Position, outcome.Detail
		switch {
		case outcome.Status == client.StatusRejected:
			result.Code = outcome.Result.String()
		case outcome.Status == client.StatusExpired:
			err = cmp.Or(err, errRowExpired)
		case outcome.Code == client.CodeIDConflict:
			err = cmp.Or(err, errConcurrentRun)
		}
	}
	return err
}

var (
	errRowExpired    = errors.New("the ledger did not certify earlier rows within --expiry")
	errConcurrentRun = errors.New("another run is sending a different version of the file")
)
