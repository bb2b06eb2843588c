package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/replay"
	"github.com/dovetail-clearing/dovetail/protocol"
)

type auditOptions struct {
	connection       cli.Connection
	inputFile        string
	scratchDirectory string
	firms            []uint
}

// auditReport is the JSON output of dovetail audit. It describes the ledger up to the last valid block.
type auditReport struct {
	IsValid      bool                 `json:"valid"`
	Network      protocol.Network     `json:"genesis_hash"`
	Height       uint64               `json:"height"`
	BlockHash    protocol.Hash        `json:"block_hash"`
	StateHash    protocol.Hash        `json:"state_hash"`
	ResultCounts map[string]uint64    `json:"result_counts"`
	Balances     []replay.FirmBalance `json:"balances"`
	// Accounts has those of --firm whose balance, reserved or queued amount is not 0.
	Accounts []replay.AccountBalance `json:"accounts,omitempty"`
	Failure  *verifyFailure          `json:"failure,omitempty"`
}

func newAuditCommand() *cobra.Command {
	var options auditOptions
	command := &cobra.Command{
		Use:   "audit",
		Short: "Replay a ledger export offline, and check every result and balance",
		Long: `Verify every certificate and transaction signature of a ledger export, execute its blocks from genesis,
and compare the results and balances with the certified headers. It needs the members' copy of genesis.

Exit status: 0 if every block is valid; 1 if the audit could not be completed; 2 if the export is
invalid, damaged or truncated.`,
		Example: `  dovetail audit export --node http://127.0.0.1:7400 --out ledger.export
  dovetail audit --genesis genesis.json --file ledger.export`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.auditLedger(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.connection.GenesisFile, "genesis", "", "`file` with the members' copy of genesis")
	flags.StringVar(&options.connection.DevnetDirectory, "devnet", "", "`directory` of a development network, which supplies the default of --genesis")
	flags.StringVar(&options.inputFile, "file", "", "`file` that 'dovetail audit export' wrote")
	flags.StringVar(&options.scratchDirectory, "scratch-dir", "", "`directory` for a temporary copy of the ledger (default: that of --file)")
	flags.UintSliceVar(&options.firms, "firm", nil, "`ID` of a firm whose accounts are listed one by one, besides every firm's totals; repeatable")
	cli.RequireFlags(command, "file")
	command.AddCommand(newAuditExportCommand())
	return command
}

func (o *auditOptions) auditLedger(command *cobra.Command) (err error) {
	if index := slices.IndexFunc(o.firms, func(firm uint) bool { return firm >= protocol.MaxFirms }); index >= 0 {
		return fmt.Errorf("--firm is %d, expected less than %d", o.firms[index], protocol.MaxFirms)
	}
	genesis, err := o.connection.ReadGenesis()
	if err != nil {
		return err
	}
	input, err := os.Open(o.inputFile)
	if err != nil {
		return fmt.Errorf("--file: %w", err)
	}
	defer input.Close()
	// The system's temporary directory is often in memory, and the copy is larger than the export.
	directory, err := os.MkdirTemp(cmp.Or(o.scratchDirectory, filepath.Dir(o.inputFile)), "dovetail-audit-")
	if err != nil {
		return fmt.Errorf("--scratch-dir: %w", err)
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	replayer, err := replay.Open(genesis, directory)
	if err != nil {
		return err
	}
	defer replayer.Ledger.Close()

	err = replayer.Run(command.Context(), input, newProgressReporter(command))
	report := buildAuditReport(replayer.Ledger, err == nil)
	report.Balances = replayer.SumBalances()
	for _, firm := range o.firms {
		report.Accounts = append(report.Accounts, replayer.ListBalances(protocol.FirmID(firm))...)
	}
	if report.Failure, err = classifyVerifyError(err); err != nil && report.Failure == nil {
		return fmt.Errorf("stopped after height %d: %w", report.Height, err)
	}
	return cmp.Or(err, cli.Print(command, report, report.writeText))
}

// newProgressReporter returns a function that prints the progress from height 0, unless --json is set.
func newProgressReporter(command *cobra.Command) func(height, lastHeight uint64) {
	startTime := time.Now()
	progressTime := startTime
	return func(height, lastHeight uint64) {
		if !cli.IsJSON(command) && time.Since(progressTime) >= verifyProgressInterval {
			progressTime = time.Now()
			writeVerifyProgress(command.ErrOrStderr(), height, lastHeight, float64(height)/time.Since(startTime).Seconds())
		}
	}
}

func buildAuditReport(replayed *ledger.Ledger, isValid bool) *auditReport {
	head := replayed.Head()
	report := &auditReport{
		IsValid: isValid, Network: replayed.Network(), Height: head.Header.Height, BlockHash: head.Hash,
		StateHash: head.Header.StateHash, ResultCounts: make(map[string]uint64),
	}
	for result, count := range replayed.GetStatistics().ResultCounts {
		report.ResultCounts[result.String()] = count
	}
	return report
}

func (r *auditReport) writeText(output io.Writer) {
	if r.IsValid {
		fmt.Fprintf(output, "Every result and balance matches the certified headers up to height %d.\n", r.Height)
	} else {
		fmt.Fprintf(output, "Audit FAILED. The last valid block is at height %d.\n", r.Height)
	}
	fmt.Fprintf(output, "  genesis hash  %s\n  block hash    %s\n  state hash    %s\n", r.Network, r.BlockHash, r.StateHash)
	for _, result := range slices.Sorted(maps.Keys(r.ResultCounts)) {
		fmt.Fprintf(output, "  %-12s  %d\n", result, r.ResultCounts[result])
	}
	rows := []string{"FIRM\tBALANCE"}
	for _, total := range r.Balances {
		rows = append(rows, fmt.Sprintf("%d\t%s", total.Firm, formatAuditedBalance(total.Balance, total.Reserved, total.Queued, total.Currency)))
	}
	fmt.Fprintln(output)
	if cli.WriteTable(output, rows); len(r.Accounts) == 0 {
		return
	}
	rows = []string{"ACCOUNT\tBALANCE"}
	for _, account := range r.Accounts {
		rows = append(rows, fmt.Sprintf("%s\t%s", account.ID, formatAuditedBalance(client.Total{}.Add(account.Balance), client.Total{}.Add(account.Reserved), account.Queued, account.Currency)))
	}
	fmt.Fprintln(output)
	cli.WriteTable(output, rows)
}

func formatAuditedBalance(balance, reserved, queued client.Total, currency protocol.Currency) string {
	text := money.FormatMoney(balance.Int(), currency)
	if reserved.Int().Sign() > 0 {
		text += ", with " + money.FormatMoney(reserved.Int(), currency) + " reserved"
	}
	if queued.Int().Sign() > 0 {
		text += ", with " + money.FormatMoney(queued.Int(), currency) + " queued"
	}
	return text
}
