package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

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
