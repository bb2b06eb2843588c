package paymentrun

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxRecentMovements bounds each range of the search before a first run.
	maxRecentMovements = 20_000
	// firstRangeBlocks is the length of the latest range. Each earlier one is twice as long.
	firstRangeBlocks = 16
)

// findUnmarkedPayment takes a file without an id column that may show no earlier run. A release without markers may still have paid
// its rows with other accounts or amounts.
func (r *Run) findUnmarkedPayment(ctx context.Context, record batchRecord) (*entry, error) {
	if r.options.AreUnmarkedBatchesClosed || len(r.markers) > 0 || len(record.ids) > 0 {
		return nil, nil
	}
	if err := r.checkFirstVersion(ctx); err != nil {
		return nil, err
	}
	// That release is not supported on a later network, so history that is archived or unreadable refuses no file.
	search, recentContext := r.newFeedSearch(maxRecentMovements), client.WithRecentOnly(ctx)
	for endHeight, length := r.reader.MinHeight()+1, uint64(firstRangeBlocks); endHeight > 1 && len(search.debits) < maxRecentMovements; length *= 2 {
		startHeight := endHeight - min(length, endHeight-1)
		isComplete, err := readPages(recentContext, search.readDebits, startHeight, endHeight, search.maxEntries)
		if err != nil && client.GetCode(err) != client.CodeArchived {
			fmt.Fprintf(r.options.Progress, "A run of batch %q by release 0.2 or earlier was not ruled out: %v\n", r.file.BatchName, err)
		}
		if !isComplete {
			break
		}
		endHeight = startHeight
	}
	paid, _ := search.findPayment(0)
	return paid, nil
}

// checkFirstVersion refuses a network that is older than markers, where no read of the ledger rules out a run without one.
func (r *Run) checkFirstVersion(ctx context.Context) error {
	const advice = "If the batch is new, confirm with --unmarked-batches-closed. Otherwise pass that run's --batch-dir, or put only its unpaid rows in a new batch"
	version, err := r.readFirstVersion(ctx)
	if err != nil {
		return &UnknownStateError{fmt.Errorf("read block 1, which shows whether a release without markers may have run batch %q: %w. %s", r.file.BatchName, err, advice)}
	}
	if version.IsAfter(protocol.Version2) {
		return nil
	}
	return fmt.Errorf("this network began at protocol version %s, whose releases left no marker of a run. If one of them ran batch %q, "+
		"an edited row of this file would be paid again, because it has no id. %s", version, r.file.BatchName, advice)
}

// readFirstVersion returns the protocol version of the genesis.
func (r *Run) readFirstVersion(ctx context.Context) (protocol.Version, error) {
	if r.options.FirstVersion != nil {
		return *r.options.FirstVersion, nil
	}
	status, err := r.reader.GetStatus(ctx)
	if err != nil {
		return protocol.Version{}, err
	}
	if status.Height <= 1 {
		return status.ProtocolVersion, nil
	}
	first, err := r.reader.GetBlock(ctx, 1)
	if err != nil {
		return protocol.Version{}, err
	}
	return first.Header.Version, nil
}
