package paymentrun

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// checkUnmarkedBatch refuses a file without an id column that shows no earlier run, if the network is older than markers. Such a
// run may have paid its rows with other accounts or amounts, or may still pay them, and no read of the ledger rules that out.
func (r *Run) checkUnmarkedBatch(ctx context.Context, record batchRecord) error {
	if r.options.AreUnmarkedBatchesClosed || len(r.markers) > 0 || len(record.ids) > 0 {
		return nil
	}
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

// readFirstVersion returns the protocol version of the genesis, which its public copy lacks.
func (r *Run) readFirstVersion(ctx context.Context) (protocol.Version, error) {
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
