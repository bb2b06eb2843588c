package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/cli"
	"github.com/dovetail-clearing/dovetail/internal/governance"
	"github.com/dovetail-clearing/dovetail/internal/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// printElements prints each of elements as text, or as one line of JSON.
func printElements[T any](command *cobra.Command, elements []T, writeText func(io.Writer, *T)) error {
	for index := range elements {
		if err := cli.Print(command, &elements[index], func(output io.Writer) { writeText(output, &elements[index]) }); err != nil {
			return err
		}
	}
	return nil
}

func writeAccountLine(output io.Writer, account *client.Account) {
	fmt.Fprintf(output, "%-14s %s  balance %16s  credit limit %s", account.ID, account.Currency,
		paymentcsv.FormatMajor(account.Balance, account.Currency), paymentcsv.FormatMajor(account.CreditLimit, account.Currency))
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

// addListFlags makes command call printPage for each page up to the head.
func addListFlags(command *cobra.Command, printPage func(context.Context, *client.Client, client.ListQuery) (client.Checkpoint, error)) {
	var connection cli.Connection
	var query client.ListQuery
	connection.AddFlags(command)
	command.Flags().Uint64Var(&query.FromHeight, "from-height", 0, "start with the block at this `height`")
	command.Args = cobra.NoArgs
	command.RunE = runWithClient(&connection, func(ctx context.Context, _ *cobra.Command, ledger *client.Client, _ []string) error {
		for {
			checkpoint, err := printPage(ctx, ledger, query)
			if err != nil || !checkpoint.HasMore {
				return err
			}
			query = client.ListQuery{Cursor: checkpoint.Next}
		}
	})
}

func newTransferRejectedCommand() *cobra.Command {
	var firm protocol.FirmID
	command := &cobra.Command{
		Use:     "rejected",
		Short:   "List a firm's transfers that have a position and did not settle",
		Example: "  dovetail transfer rejected --devnet devnet --firm 0 --from-height 100",
	}
	addFirmFlag(command, &firm, "`ID` of the firm")
	addListFlags(command, func(ctx context.Context, ledger *client.Client, query client.ListQuery) (client.Checkpoint, error) {
		page, err := ledger.ListRejections(ctx, firm, query)
		if err != nil {
			return client.Checkpoint{}, err
		}
		return page.Checkpoint, printElements(command, page.Transfers, func(output io.Writer, record *client.TransferRecord) {
			fmt.Fprintf(output, "%s  %d/%d  %s  %s  %s\n", paymentcsv.FormatTime(record.Timestamp), record.Position.Height, record.Position.Index,
				record.ID, record.Result, describePayment(record.Transfer))
		})
	})
	return command
}

func newGovernanceHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "history",
		Short:   "List the proposals that took effect",
		Example: "  dovetail governance history --devnet devnet",
	}
	addListFlags(command, func(ctx context.Context, ledger *client.Client, query client.ListQuery) (client.Checkpoint, error) {
		page, err := ledger.ListProposals(ctx, query)
		if err != nil {
			return client.Checkpoint{}, err
		}
		return page.Checkpoint, printElements(command, page.Proposals, writeProposalRecord)
	})
	return command
}

func writeProposalRecord(output io.Writer, record *client.ProposalRecord) {
	var firms []protocol.FirmID
	for _, approval := range record.Approvals {
		firms = append(firms, approval.Firm)
	}
	fmt.Fprintf(output, "Proposal %d at height %d, %s: %q\n     submitted by firm %d with approvals for firms %v\n",
		record.Proposal.Sequence, record.Position.Height, paymentcsv.FormatTime(record.Timestamp), record.Proposal.Description, record.Firm, firms)
	governance.DescribeActions(output, record.Proposal.Actions)
}

func newFirmReportCommand() *cobra.Command {
	var connection cli.Connection
	var firm protocol.FirmID
	var blocks client.StatementQuery
	var date time.Time
	command := &cobra.Command{
		Use:   "report",
		Short: "Show a firm's balances and its net position against each counterparty, for a day",
		Long: `Show a firm's net position against each counterparty, its funding, and each account's opening and closing
balance. --date selects a UTC day; the other flags are those of 'dovetail account statement'. A day can be
reported once ledger time has passed its end, and every validator then gives the same report.`,
		Example: `  dovetail firm report --devnet devnet --firm 0 --date 2027-01-31
  dovetail firm report --devnet devnet --firm 0 --from-time 2027-01-30T17:00:00+01:00 --to-time 2027-01-31T17:00:00+01:00 --json`,
		Args: cobra.NoArgs,
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, _ []string) error {
			if err := checkRangeFlags(command, &blocks); err != nil {
				return err
			}
			if !date.IsZero() {
				blocks.FromTime, blocks.ToTime = date, date.AddDate(0, 0, 1)
			}
			report, err := ledger.GetReport(ctx, client.ReportQuery{
				Firm: firm, FromHeight: blocks.FromHeight, ToHeight: blocks.ToHeight, FromTime: blocks.FromTime, ToTime: blocks.ToTime,
			})
			if err != nil {
				return err
			}
			return cli.Print(command, report, func(output io.Writer) { writeReport(output, report) })
		}),
	}
	connection.AddFlags(command)
	addFirmFlag(command, &firm, "`ID` of the firm")
	addRangeFlags(command, &blocks)
	command.Flags().TimeVar(&date, "date", time.Time{}, []string{time.DateOnly}, "UTC `day`, such as 2027-01-31")
	for _, name := range []string{"from-height", "to-height", "from-time", "to-time"} {
		command.MarkFlagsMutuallyExclusive("date", name)
	}
	return command
}

func formatFlowRow(counterparty string, flow *client.Flow) string {
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%s\t%d\t%s", flow.Currency, counterparty, flow.Debits, flow.DebitCount, flow.Credits, flow.CreditCount, flow.Net)
}

func writeReport(output io.Writer, report *client.Report) {
	fmt.Fprintf(output, "Firm %d, heights %d to %d, in minor units\n\n", report.Firm, report.FromHeight, report.ToHeight)
	rows := []string{"CURRENCY\tCOUNTERPARTY\tDEBITS\tCOUNT\tCREDITS\tCOUNT\tNET"}
	for index := range report.Positions {
		rows = append(rows, formatFlowRow(fmt.Sprint("firm ", report.Positions[index].Counterparty), &report.Positions[index].Flow))
	}
	for index := range report.Funding {
		rows = append(rows, formatFlowRow("funding", &report.Funding[index]))
	}
	cli.WriteTable(output, rows)
	fmt.Fprintln(output)
	rows = []string{"ACCOUNT\tCURRENCY\tOPENING\tCLOSING"}
	for _, account := range report.Accounts {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%d", account.ID, account.Currency, account.OpeningBalance, account.ClosingBalance))
	}
	cli.WriteTable(output, rows)
}
