package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/replay"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// exportReadAttempts gives a validator time to fetch a missing or damaged block from its peers.
const exportReadAttempts = 10

type auditExportOptions struct {
	connection cli.Connection
	outputFile string
	toHeight   uint64
}

// auditExportReport is the JSON output of dovetail audit export.
type auditExportReport struct {
	File    string           `json:"file"`
	Network protocol.Network `json:"genesis_hash"`
	Height  uint64           `json:"height"`
}

func newAuditExportCommand() *cobra.Command {
	var options auditExportOptions
	command := &cobra.Command{
		Use:   "export",
		Short: "Write every block with its batches to a file, for 'dovetail audit'",
		Long: `Write every block with its batches to a new file. The file holds all firms' transfers, so a validator
serves it only to its operator and to its own firm's access key.`,
		Example: `  dovetail audit export --node http://127.0.0.1:7400 --out ledger.export
  dovetail audit export --node https://a.example:7443 --access-key access.pem --to 5000 --out ledger.export`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.exportLedger(command) },
	}
	options.connection.AddFlags(command)
	command.Flags().StringVar(&options.outputFile, "out", "", "new `file` that receives the export")
	command.Flags().Uint64Var(&options.toHeight, "to", 0, "last `height` to export (default: the head)")
	cli.RequireFlags(command, "out")
	return command
}

func (o *auditExportOptions) exportLedger(command *cobra.Command) error {
	config, err := o.connection.BuildConfig()
	if err != nil {
		return err
	}
	config.ReadAttempts = max(config.ReadAttempts, exportReadAttempts)
	reader, err := client.New(config)
	if err != nil {
		return err
	}
	defer reader.Close()
	ctx, cancel := o.connection.NewContext(command)
	defer cancel()
	genesis, err := reader.GetGenesis(ctx)
	if err != nil {
		return err
	}
	status, err := reader.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.Height < o.toHeight {
		return fmt.Errorf("the ledger ends at height %d, below --to %d", status.Height, o.toHeight)
	}
	report := auditExportReport{File: o.outputFile, Network: genesis.Hash(), Height: status.Height}
	if o.toHeight > 0 {
		report.Height = o.toHeight
	}
	output, err := os.OpenFile(o.outputFile, os.O_WRONLY|os.O_CREATE|os.O_EXCL, keys.SecretMode)
	if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	if err := errors.Join(writeLedgerExport(ctx, output, reader, &report, newProgressReporter(command)), output.Close()); err != nil {
		return errors.Join(err, os.Remove(o.outputFile))
	}
	return cli.Printf(command, report, "Exported %d blocks to %s.", report.Height, report.File)
}

func writeLedgerExport(ctx context.Context, output *os.File, reader *client.Client, report *auditExportReport, onBlock func(height, lastHeight uint64)) error {
	if err := replay.WritePreamble(output, report.Network, report.Height); err != nil {
		return err
	}
	for height := uint64(1); height <= report.Height; height++ {
		data, err := reader.GetBlockExport(ctx, height)
		if err != nil {
			return fmt.Errorf("block %d: %w", height, err)
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
		onBlock(height, report.Height)
	}
	return output.Sync()
}
