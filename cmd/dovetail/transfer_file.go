package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/cli"
	"github.com/dovetail-clearing/dovetail/internal/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The rows in flight are about one block's worth at twice the peak rate. A validator that cannot
	// take them answers 429, and the client backs off.
	rowsPerRequest     = 500
	concurrentRequests = 32
	// stallAllowance is the time after its expiry by which a running ledger has decided a transfer.
	stallAllowance = 30 * time.Second
)

func (o *sendOptions) readPaymentFile(command *cobra.Command) (*paymentcsv.File, error) {
	input, err := os.Open(o.file)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	inputInfo, err := input.Stat()
	if err != nil {
		return nil, err
	}
	if resultsInfo, err := os.Stat(o.resultsFile); err == nil && os.SameFile(inputInfo, resultsInfo) {
		return nil, fmt.Errorf("--results %s would overwrite the payment file", o.resultsFile)
	}
	file, err := paymentcsv.Read(input, paymentcsv.Options{BatchName: o.batchName, DecimalSeparator: o.decimalSeparator})
	if lineErrors, hasLines := errors.AsType[paymentcsv.LineErrors](err); hasLines {
		if cli.IsJSON(command) {
			_ = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"invalid_rows": lineErrors})
		} else if len(lineErrors) > 1 {
			for _, lineError := range lineErrors {
				fmt.Fprintf(command.ErrOrStderr(), "%s: line %d: %s\n", o.file, lineError.Line, lineError.Message)
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was sent: %s: %w", o.file, err)
	}
	if len(file.IgnoredColumns) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "%s: ignoring the columns %q\n", o.file, file.IgnoredColumns)
	}
	return file, nil
}

func (o *sendOptions) sendFile(command *cobra.Command) error {
	file, err := o.readPaymentFile(command)
	if err != nil {
		return err
	}
	ctx, cancel := o.connection.NewContext(command)
	defer cancel()
	var ledger *client.Client
	initialStatus := paymentcsv.StatusValid
	if !o.isDryRun {
		initialStatus = client.StatusPending
		if ledger, err = o.newSigningClient(file.Rows[0].Transfer.Debit.Firm()); err != nil {
			return err
		}
		defer ledger.Close()
		if _, err := ledger.GetStatus(ctx); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		if o.batchName != "" {
			if err := o.registerBatch(ctx, ledger, file.Rows); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
		}
	}
	output := command.OutOrStdout()
	var resultsFile *os.File
	if o.resultsFile != "" {
		if resultsFile, err = os.Create(o.resultsFile); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
		defer resultsFile.Close()
		output = resultsFile
	}
	results := make([]paymentcsv.Result, len(file.Rows))
	for index, row := range file.Rows {
		results[index] = paymentcsv.Result{Line: row.Line, Transfer: row.Transfer, Status: initialStatus}
	}
	var sendErr error
	if !o.isDryRun {
		sendErr = o.sendRows(ctx, ledger, results, command.ErrOrStderr())
	}
	err = writeResults(output, results, cli.IsJSON(command))
	summary := summarizeResults(results)
	if resultsFile != nil {
		err = cmp.Or(err, resultsFile.Close(), cli.Print(command, summary, summary.writeText))
	} else if !cli.IsJSON(command) {
		summary.writeText(command.ErrOrStderr())
	}
	const advice = "run the same command again, which pays no row twice"
	switch unsettledCount := len(results) - summary.Counts[client.StatusSettled]; {
	case err != nil && !o.isDryRun:
		return &cli.ExitError{Status: exitOutcomeUnknown, Err: fmt.Errorf("write results: %w; %s", err, advice)}
	case o.isDryRun || unsettledCount == 0:
		return err
	case summary.Counts[client.StatusPending] > 0:
		return &cli.ExitError{Status: exitOutcomeUnknown, Err: fmt.Errorf("%d rows have no outcome (%w); %s", summary.Counts[client.StatusPending], sendErr, advice)}
	default:
		return &cli.ExitError{Status: exitTransferNotSettled, Err: fmt.Errorf("%d of %d rows did not settle; their results say why", unsettledCount, len(results))}
	}
}

// sendRows sets the outcome of each result that it can, and returns the cause if it stopped early.
// Each row has its own signature, so that a refused row keeps its ID and can be corrected.
func (o *sendOptions) sendRows(ctx context.Context, ledger *client.Client, results []paymentcsv.Result, progress io.Writer) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var decidedCount atomic.Int64
	var next atomic.Int64
	var workers sync.WaitGroup
	for range concurrentRequests {
		workers.Go(func() {
			for ctx.Err() == nil {
				start := int(next.Add(rowsPerRequest)) - rowsPerRequest
				if start >= len(results) {
					return
				}
				if err := o.sendChunk(ctx, ledger, results[start:min(start+rowsPerRequest, len(results))], &decidedCount); err != nil {
					stop(err)
				}
			}
		})
	}
	finished := make(chan struct{})
	go func() {
		workers.Wait()
		close(finished)
	}()
	ticker := time.NewTicker(2 * time.Second)
	defer ticker.Stop()
	for start := time.Now(); ; {
		select {
		case <-finished:
			return context.Cause(ctx)
		case <-ticker.C:
			count := decidedCount.Load()
			fmt.Fprintf(progress, "%d of %d rows decided (%d%%) after %s\n", count, len(results), 100*count/int64(len(results)), time.Since(start).Round(time.Second))
		}
	}
}

func (o *sendOptions) sendChunk(ctx context.Context, ledger *client.Client, results []paymentcsv.Result, decidedCount *atomic.Int64) (err error) {
	transactions := make([]*protocol.Transaction, len(results))
	for index := range results {
		if transactions[index], err = ledger.Sign(results[index].Transfer); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, o.expiry+stallAllowance)
	defer cancel()
	var abandonErr error
	_, err = ledger.Submit(ctx, transactions, func(outcome client.Outcome) {
		if outcome.Code.IsRetryable() {
			// The row stays pending: this run did not send it, but an earlier one may have.
			abandonErr = errors.New(outcome.Detail)
			return
		}
		result := &results[outcome.TransactionIndex]
		result.Status, result.Code, result.Position, result.Detail = outcome.Status, string(outcome.Code), outcome.Position, outcome.Detail
		if outcome.Status == client.StatusRejected {
			result.Code = outcome.Result.String()
		}
		decidedCount.Add(1)
	})
	return cmp.Or(err, abandonErr)
}

func writeResults(output io.Writer, results []paymentcsv.Result, isJSON bool) error {
	if !isJSON {
		return paymentcsv.WriteResults(output, results)
	}
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for index := range results {
		_ = encoder.Encode(&results[index]) // Flush returns the error
	}
	return buffered.Flush()
}

type fileSummary struct {
	RowCount int                           `json:"rows"`
	Counts   map[client.TransferStatus]int `json:"counts"`
	// Totals has the sum of the settled rows, or of the valid rows in a dry run, in minor units by currency.
	Totals map[string]string `json:"totals"`
}

func summarizeResults(results []paymentcsv.Result) *fileSummary {
	summary := &fileSummary{RowCount: len(results), Counts: make(map[client.TransferStatus]int), Totals: make(map[string]string)}
	totals := make(map[protocol.Currency]*big.Int)
	for index := range results {
		result := &results[index]
		summary.Counts[result.Status]++
		if result.Status == client.StatusSettled || result.Status == paymentcsv.StatusValid {
			total := cmp.Or(totals[result.Currency], new(big.Int))
			totals[result.Currency] = total.Add(total, big.NewInt(int64(result.Amount)))
		}
	}
	for currency, total := range totals {
		summary.Totals[currency.String()] = total.String()
	}
	return summary
}

func (s *fileSummary) writeText(output io.Writer) {
	var counts []string
	for _, status := range slices.Sorted(maps.Keys(s.Counts)) {
		counts = append(counts, fmt.Sprintf("%d %s", s.Counts[status], status))
	}
	fmt.Fprintf(output, "%d rows: %s\n", s.RowCount, strings.Join(counts, ", "))
	for _, currency := range slices.Sorted(maps.Keys(s.Totals)) {
		text := s.Totals[currency] + " minor units of " + currency
		var total protocol.Amount
		if total.UnmarshalText([]byte(s.Totals[currency])) == nil { // a sum can exceed 63 bits
			text = formatMoney(total, protocol.Currency([]byte(currency)))
		}
		fmt.Fprintf(output, "total: %s\n", text)
	}
}
