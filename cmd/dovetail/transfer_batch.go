package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// probeRowCount rows from the start of a file, and as many spread over it, are looked up to detect
	// a run on another machine.
	probeRowCount  = 100
	maxListedLines = 10
)

// registerBatch keeps an edited row from being paid in both versions. Its derived ID changes, so the ledger
// takes it for a new payment. The batch record lists the IDs of the batch's latest version, and an unsent
// row outside it needs --new-rows. The record only adds refusals: the IDs make a repeated row safe without it.
func (o *sendOptions) registerBatch(ctx context.Context, ledger *client.Client, rows []paymentcsv.Row) error {
	path, err := o.getBatchRecordPath(rows[0].Transfer.Debit.Firm())
	if err != nil {
		return err
	}
	record, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--batch-dir: %w", err)
	}
	recordedIDs := make(map[string]bool)
	for id := range strings.FieldsSeq(string(record)) {
		recordedIDs[id] = true
	}
	unrecorded := slices.DeleteFunc(slices.Clone(rows), func(row paymentcsv.Row) bool { return recordedIDs[row.Transfer.ID.String()] })
	if len(unrecorded) == 0 {
		return nil
	}
	cause := "were edited or added since an earlier run"
	hasEarlierRun := len(recordedIDs) > 0
	if !hasEarlierRun {
		cause = "are unsent, edited or added after a run that is not recorded on this machine"
		probes := slices.Clone(rows[:min(len(rows), probeRowCount)])
		for index := probeRowCount; index < len(rows); index += 1 + len(rows)/probeRowCount {
			probes = append(probes, rows[index])
		}
		absent, err := listAbsentRows(ctx, ledger, probes)
		if err != nil {
			return err
		}
		hasEarlierRun = len(absent) < len(probes)
	}
	if hasEarlierRun {
		newRows, err := listAbsentRows(ctx, ledger, unrecorded)
		if err != nil {
			return err
		}
		if len(newRows) > o.maxNewRows {
			return fmt.Errorf("%d rows of batch %q %s (lines %s). Each would be a new payment, even if its earlier version was paid. "+
				"Check the earlier results, and confirm with --new-rows %[1]d", len(newRows), o.batchName, cause, formatLines(newRows))
		}
	}
	if err := writeBatchRecord(path, rows); err != nil {
		return fmt.Errorf("--batch-dir: %w", err)
	}
	return nil
}

func (o *sendOptions) getBatchRecordPath(firm protocol.FirmID) (string, error) {
	genesis, err := o.connection.ReadGenesis()
	if err != nil {
		return "", err
	}
	directory := o.batchDirectory
	if directory == "" {
		if directory, err = os.UserConfigDir(); err != nil {
			return "", fmt.Errorf("--batch-dir is required: %w", err)
		}
		directory = filepath.Join(directory, "dovetail", "batches")
	}
	return filepath.Join(directory, fmt.Sprintf("%d-%s.ids", firm, genesis.Hash().Digest("payment-batch-record", []byte(o.batchName)))), nil
}

func writeBatchRecord(path string, rows []paymentcsv.Row) error {
	var text strings.Builder
	for index := range rows {
		text.WriteString(rows[index].Transfer.ID.String() + "\n")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(text.String())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// listAbsentRows returns the rows whose ID the validator knows neither as certified nor as pending.
func listAbsentRows(ctx context.Context, ledger *client.Client, rows []paymentcsv.Row) (absent []paymentcsv.Row, err error) {
	isAbsent, errs := make([]bool, len(rows)), make([]error, concurrentRequests)
	var workers sync.WaitGroup
	for worker := range concurrentRequests {
		workers.Go(func() {
			for index := worker; index < len(rows) && errs[worker] == nil; {
				transfer := &rows[index].Transfer
				_, err := ledger.GetTransfer(ctx, protocol.TransferKey{Firm: transfer.Debit.Firm(), ID: transfer.ID})
				switch code := client.GetCode(err); {
				case err == nil || code == client.CodeNotFound:
					isAbsent[index] = err != nil
					index += concurrentRequests
				case code != client.CodeRateLimited || ctx.Err() != nil: // the client backs off between its attempts
					errs[worker] = fmt.Errorf("look up the row on line %d: %w", rows[index].Line, err)
				}
			}
		})
	}
	workers.Wait()
	for index, row := range rows {
		if isAbsent[index] {
			absent = append(absent, row)
		}
	}
	return absent, cmp.Or(errs...)
}

func formatLines(rows []paymentcsv.Row) string {
	var lines []string
	for _, row := range rows[:min(len(rows), maxListedLines)] {
		lines = append(lines, strconv.Itoa(row.Line))
	}
	if len(rows) > maxListedLines {
		lines = append(lines, "...")
	}
	return strings.Join(lines, ", ")
}
