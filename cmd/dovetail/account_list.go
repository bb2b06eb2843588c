package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func writeAccountLine(output io.Writer, account *client.Account) {
	formatAmount := func(amount protocol.Amount) string {
		return cmp.Or(money.FormatMajor(amount, account.Currency), fmt.Sprintf("%d minor units", amount))
	}
	fmt.Fprintf(output, "%-14s %s  balance %16s  credit limit %s", account.ID, account.Currency,
		formatAmount(account.Balance), formatAmount(account.CreditLimit))
	if account.Reserved > 0 {
		fmt.Fprintf(output, "  reserved %s", formatAmount(account.Reserved))
	}
	if account.IsClosed {
		fmt.Fprint(output, "  closed")
	}
	fmt.Fprintln(output)
}

func newAccountListCommand() *cobra.Command {
	var connection cli.Connection
	var firm protocol.FirmID
	command := &cobra.Command{
		Use:   "list",
		Short: "List a firm's accounts with their balances",
		Long: `List a firm's accounts, one on each line. Each 1,000 accounts are read at the head of that moment;
'dovetail firm report' has all balances at one height.`,
		Example: "  dovetail account list --devnet devnet --firm 0",
		Args:    cobra.NoArgs,
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, _ []string) (err error) {
			for page := (&client.AccountPage{HasMore: true}); err == nil && page.HasMore; {
				if page, err = ledger.ListAccounts(ctx, firm, page.Next, 0); err == nil {
					err = printElements(command, page.Accounts, writeAccountLine)
				}
			}
			return err
		}),
	}
	connection.AddFlags(command)
	addFirmFlag(command, &firm, "`ID` of the firm")
	return command
}
