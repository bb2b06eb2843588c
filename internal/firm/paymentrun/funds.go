package paymentrun

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// CheckFunds returns paymentcsv.LineErrors with the first unsent row that each debit account cannot pay. It counts no credit
// from the file itself, because rows settle in no particular order.
func (r *Run) CheckFunds(ctx context.Context) error {
	rowsByAccount := make(map[protocol.AccountID][]*paymentcsv.Row)
	for _, index := range r.unsent {
		row := &r.file.Rows[index]
		rowsByAccount[row.Transfer.Debit] = append(rowsByAccount[row.Transfer.Debit], row)
	}
	if err := r.checkSuspension(ctx); err != nil {
		return err
	}
	lineErrors := make(paymentcsv.LineErrors, 0, len(rowsByAccount))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentReads)
	for id, rows := range rowsByAccount {
		lineErrors = append(lineErrors, paymentcsv.LineError{})
		lineError := &lineErrors[len(lineErrors)-1] // the capacity suffices, so the pointer stays valid
		group.Go(func() error {
			account, err := retryWhileRateLimited(groupContext, func() (*client.Account, error) { return r.reader.GetAccount(groupContext, id) })
			if client.GetCode(err) == client.CodeNotFound || err == nil && account.IsClosed {
				*lineError = paymentcsv.LineError{Line: rows[0].Line, Message: fmt.Sprintf("%s: account %s does not exist, or is closed", client.CodeUnknownDebitAccount, id)}
				return nil
			} else if err == nil {
				*lineError = findUnpayableRow(account, rows)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("read balances: %w", err)
	}
	return slices.DeleteFunc(lineErrors, func(lineError paymentcsv.LineError) bool { return lineError.Line == 0 }).Truncate()
}

// checkSuspension returns paymentcsv.LineErrors with the first unsent row whose paying firm is suspended.
func (r *Run) checkSuspension(ctx context.Context) error {
	if !r.hasRowsToSend() {
		return nil
	}
	registry, err := retryWhileRateLimited(ctx, func() (*client.Registry, error) { return r.reader.GetRegistry(ctx) })
	if err != nil {
		return fmt.Errorf("read the registry: %w", err)
	}
	for index := range registry.Firms {
		if firm := &registry.Firms[index]; firm.ID == r.firm && firm.IsSuspended {
			return paymentcsv.LineErrors{{Line: r.file.Rows[r.unsent[0]].Line, Message: fmt.Sprintf("%s: firm %d is suspended", protocol.ResultFirmSuspended, r.firm)}}
		}
	}
	return nil
}

// findUnpayableRow returns the zero LineError if account can pay all of rows.
func findUnpayableRow(account *client.Account, rows []*paymentcsv.Row) (lineError paymentcsv.LineError) {
	available := new(big.Int).Add(big.NewInt(int64(account.GetAvailable())), big.NewInt(int64(account.CreditLimit)))
	totals := make(money.Totals)
	for _, row := range rows {
		if row.Transfer.Currency != account.Currency {
			return paymentcsv.LineError{Line: row.Line, Message: fmt.Sprintf("%s: account %s holds %s, but the row is in %s", client.CodeCurrencyMismatch, account.ID, account.Currency, row.Transfer.Currency)}
		}
		totals.Add(&row.Transfer)
		if lineError.Line == 0 && totals[account.Currency].Cmp(available) > 0 {
			lineError.Line = row.Line
		}
	}
	if lineError.Line != 0 {
		lineError.Message = fmt.Sprintf("%s: the unpaid rows debit %s from %s, whose unreserved balance and credit limit cover %s", protocol.ResultInsufficientFunds,
			money.FormatMoney(totals[account.Currency], account.Currency), account.ID, money.FormatMoney(available, account.Currency))
	}
	return lineError
}
