package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newAccountCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "account",
		Short:   "List accounts, or show an account's balance or statement",
		Example: "  dovetail account get --devnet devnet F0-1",
	}
	command.AddCommand(newAccountGetCommand(), newAccountStatementCommand(), newAccountListCommand())
	return command
}

func newAccountGetCommand() *cobra.Command {
	connection := cli.Connection{Timeout: defaultReadTimeout}
	command := &cobra.Command{
		Use:     "get ACCOUNT",
		Short:   "Show an account's balance and credit limit",
		Example: "  dovetail account get --devnet devnet F0-1",
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, arguments []string) error {
			var id protocol.AccountID
			if err := id.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			account, err := ledger.GetAccount(ctx, id)
			if err != nil {
				return err
			}
			name := account.ID.String()
			if account.IsClosed {
				name += " (closed)"
			}
			height := strconv.FormatUint(account.Height, 10)
			if account.StaleMillis > 0 {
				height += fmt.Sprintf(" (NOT CURRENT: this block is %s old)", formatAge(account.StaleMillis))
			}
			balance := formatMoney(account.Balance, account.Currency)
			if account.Reserved > 0 || account.IsSuspended {
				balance += fmt.Sprintf("\nreserved      %s\navailable     %s", formatMoney(account.Reserved, account.Currency), formatAvailable(account))
			}
			return cli.Printf(command, account, "account       %s\nbalance       %s\ncredit limit  %s\nheight        %s",
				name, balance, formatMoney(account.CreditLimit, account.Currency), height)
		}),
	}
	connection.AddFlags(command)
	return command
}

func formatAvailable(account *client.Account) string {
	if account.IsSuspended {
		return "none, because the firm is suspended"
	}
	return formatMoney(account.GetAvailable(), account.Currency)
}

func newAccountStatementCommand() *cobra.Command {
	var connection cli.Connection
	var query client.StatementQuery
	var encryption encryptionFlags
	command := &cobra.Command{
		Use:   "statement ACCOUNT",
		Short: "Write an account's opening balance, entries and closing balance as CSV or JSON",
		Long: `Write an account's opening balance, entries and closing balance, as CSV or, with --json, as JSON.

Both heights and --from-time are included, and --to-time is excluded, so consecutive days do not overlap.
A time is in RFC 3339 form, or is a date, which stands for 00:00 UTC. Times are ledger time, so every
validator gives the same statement. The default range is from genesis to the head.`,
		Example: `  dovetail account statement --devnet devnet F0-1
  dovetail account statement --devnet devnet F0-1 --from-height 100 --to-height 200 --json
  dovetail account statement --devnet devnet F0-1 --from-time 2027-01-01 --to-time 2027-02-01 > january.csv`,
		Args: cobra.ExactArgs(1),
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, arguments []string) error {
			if err := query.Account.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			if err := checkRangeFlags(command, &query); err != nil {
				return err
			}
			mediaType, rewrite := client.MediaTypeCSV, remittance.RewriteCSVStatement
			if cli.IsJSON(command) {
				mediaType, rewrite = client.MediaTypeJSON, remittance.RewriteJSONStatement
			}
			statement, writer := io.Pipe()
			defer statement.Close()
			go func() { writer.CloseWithError(ledger.WriteStatement(ctx, query, mediaType, writer)) }()
			return rewrite(command.OutOrStdout(), bufio.NewReaderSize(statement, 1<<16), encryption.newReader(ctx, command, &connection, ledger, query.Account.Firm()).decrypt)
		}),
	}
	encryption.addFlags(command)
	connection.AddFlags(command)
	addRangeFlags(command, &query)
	return command
}

func checkRangeFlags(command *cobra.Command, query *client.StatementQuery) error {
	if command.Flags().Changed("to-height") && query.ToHeight == 0 {
		return fmt.Errorf("--to-height is %d, expected 1 or more", query.ToHeight)
	}
	return nil
}

// addRangeFlags registers the flags that select the blocks of query.
func addRangeFlags(command *cobra.Command, query *client.StatementQuery) {
	flags, timeLayouts := command.Flags(), []string{time.RFC3339, time.DateOnly}
	flags.Uint64Var(&query.FromHeight, "from-height", 0, "first `height`")
	flags.Uint64Var(&query.ToHeight, "to-height", 0, "last `height`")
	flags.TimeVar(&query.FromTime, "from-time", time.Time{}, timeLayouts, "start `time`, included")
	flags.TimeVar(&query.ToTime, "to-time", time.Time{}, timeLayouts, "end `time`, excluded")
	command.MarkFlagsMutuallyExclusive("from-height", "from-time")
	command.MarkFlagsMutuallyExclusive("to-height", "to-time")
}
