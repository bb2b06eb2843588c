package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentrun"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type fileSummary struct {
	RowCount int                           `json:"rows"`
	Counts   map[client.TransferStatus]int `json:"counts"`
	// PaidNowCount, PaidEarlierCount and UnattributedCount divide the settled rows.
	PaidNowCount      int `json:"paid_by_this_run"`
	PaidEarlierCount  int `json:"paid_by_earlier_runs"`
	UnattributedCount int `json:"paid_by_unknown_run,omitzero"`
	// Totals has the sum of the rows that this run paid, or that a dry run would send, in minor units by currency.
	Totals map[string]string `json:"totals"`
	// EarlierTotals has the sum of the rows that earlier runs paid.
	EarlierTotals map[string]string `json:"earlier_totals"`
	// UnattributedTotals has the sum of the rows that this run or an overlapping one paid.
	UnattributedTotals map[string]string `json:"unknown_run_totals,omitempty"`

	totals, earlierTotals, unattributedTotals money.Totals
}

func summarizeResults(rows []paymentcsv.Row, results []paymentcsv.Result) *fileSummary {
	s := &fileSummary{
		RowCount: len(rows), Counts: make(map[client.TransferStatus]int),
		totals: make(money.Totals), earlierTotals: make(money.Totals), unattributedTotals: make(money.Totals),
	}
	for index := range results {
		result, transfer := &results[index], &rows[index].Transfer
		s.Counts[result.Status]++
		switch {
		case result.Status == client.StatusSettled && result.IsEarlier:
			s.PaidEarlierCount++
			s.earlierTotals.Add(transfer)
		case result.Status == client.StatusSettled && result.IsRunUnknown:
			s.UnattributedCount++
			s.unattributedTotals.Add(transfer)
		case result.Status == client.StatusSettled:
			s.PaidNowCount++
			s.totals.Add(transfer)
		case result.Status == paymentcsv.StatusValid:
			s.totals.Add(transfer)
		}
	}
	s.Totals, s.EarlierTotals, s.UnattributedTotals = formatTotals(s.totals), formatTotals(s.earlierTotals), formatTotals(s.unattributedTotals)
	return s
}

func formatTotals(totals money.Totals) map[string]string {
	texts := make(map[string]string)
	for currency, total := range totals {
		texts[currency.String()] = total.String()
	}
	return texts
}

func (s *fileSummary) writeText(output io.Writer) {
	var counts []string
	for _, status := range slices.Sorted(maps.Keys(s.Counts)) {
		text := fmt.Sprintf("%d %s", s.Counts[status], status)
		if status == client.StatusSettled && s.UnattributedCount > 0 {
			text += fmt.Sprintf(" (%d by this run, %d by earlier runs, %d by this or another run)", s.PaidNowCount, s.PaidEarlierCount, s.UnattributedCount)
		} else if status == client.StatusSettled && s.PaidEarlierCount > 0 {
			text += fmt.Sprintf(" (%d by this run, %d by earlier runs)", s.PaidNowCount, s.PaidEarlierCount)
		}
		counts = append(counts, text)
	}
	fmt.Fprintf(output, "%d rows: %s\n", s.RowCount, strings.Join(counts, ", "))
	writeTotals(output, "total", s.totals)
	writeTotals(output, "paid by earlier runs", s.earlierTotals)
	writeTotals(output, "paid by this or another run", s.unattributedTotals)
}

func writeTotals(output io.Writer, label string, totals money.Totals) {
	for _, amount := range formatAmounts(totals) {
		fmt.Fprintf(output, "%s: %s\n", label, amount)
	}
}

// formatAmounts returns totals in major units, ordered by currency.
func formatAmounts(totals money.Totals) (amounts []string) {
	for _, currency := range slices.SortedFunc(maps.Keys(totals), func(left, right protocol.Currency) int { return slices.Compare(left[:], right[:]) }) {
		amounts = append(amounts, money.FormatMoney(totals[currency], currency))
	}
	return amounts
}

// writeFileTotals states what was read from path, and whether a control confirms it.
func writeFileTotals(output io.Writer, path string, file *paymentcsv.File) {
	control := "No control confirms that it is complete; see --control-count and --control-total"
	if file.HasControl {
		control = "Its controls match"
	}
	fmt.Fprintf(output, "%s has %d rows, which add up to %s. %s.\n", path, len(file.Rows), strings.Join(formatAmounts(file.Totals), " and "), control)
}

// getExitError returns nil if every row is paid or valid, and this run may have at least one of them.
func (s *fileSummary) getExitError(sendErr error) error {
	unpaidCount := s.RowCount - s.Counts[client.StatusSettled] - s.Counts[paymentcsv.StatusValid]
	// Another run may have signed an expired row with a later expiry, so only its position is final.
	undecidedCount := s.Counts[client.StatusPending] + s.Counts[client.StatusExpired]
	switch {
	case undecidedCount > 0:
		return &cli.ExitError{Status: exitOutcomeUnknown, Err: fmt.Errorf("%d rows have no outcome (%w); %s", undecidedCount, sendErr, rerunAdvice)}
	case errors.Is(sendErr, paymentrun.ErrChangeNotRecorded):
		return &cli.ExitError{Status: exitOutcomeUnknown, Err: fmt.Errorf("%w; %s", sendErr, rerunAdvice)}
	case unpaidCount > 0:
		err := fmt.Errorf("%d of %d rows did not settle; their results say why", unpaidCount, s.RowCount)
		if s.Counts[client.StatusRejected] > 0 {
			err = fmt.Errorf("%w. After correcting the cause, add --retry-rejected to pay only the unpaid rows", err)
		}
		return &cli.ExitError{Status: exitTransferNotSettled, Err: err}
	case s.PaidEarlierCount == s.RowCount:
		return &cli.ExitError{Status: exitAlreadyPaid, Err: fmt.Errorf("this run paid nothing: earlier runs already paid all %d rows. New payments need a new --batch name or new UUIDs", s.RowCount)}
	}
	return nil
}
