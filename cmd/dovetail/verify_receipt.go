package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/audit"
	"github.com/dovetail-clearing/dovetail/internal/cli"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// provenTransfer is what a valid receipt establishes.
type provenTransfer struct {
	Network   protocol.Network  `json:"genesis_hash"`
	Firm      protocol.FirmID   `json:"firm"`
	Transfer  protocol.Transfer `json:"transfer"`
	Result    protocol.Result   `json:"result"`
	Position  protocol.Position `json:"position"`
	Timestamp protocol.Time     `json:"timestamp_ms"`
	BlockHash protocol.Hash     `json:"block_hash"`
}

func newVerifyReceiptCommand() *cobra.Command {
	var connection cli.Connection
	var statePath string
	command := &cobra.Command{
		Use:   "receipt FILE",
		Short: "Check a transfer's receipt offline",
		Long: `Check offline that a receipt proves a transfer's position and result, trusting only the genesis file.
With --state, the receipt must also rest on the keys of the verified ledger, so retired keys cannot sign it.

Exit status: 0 if the receipt proves that the transfer settled; 1 if a file cannot be read; 2 if the
receipt is invalid; 4 if it is valid and proves that the transfer was rejected.`,
		Example: "  dovetail verify receipt --genesis genesis.json receipt.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := connection.ReadGenesis()
			if err != nil {
				return err
			}
			data, err := inputfile.Read(arguments[0], inputfile.MaxReceiptBytes)
			if err != nil {
				return err
			}
			chain, err := readTrustedChain(genesis, statePath)
			if err != nil {
				return err
			}
			return printReceiptVerification(command, genesis, chain, data)
		},
	}
	command.Flags().StringVar(&statePath, "state", "", "trusted state `file` that 'dovetail verify --state' wrote")
	addGenesisFlags(command, &connection)
	return command
}

// addGenesisFlags registers the flags of a command that needs the genesis file and no validator.
func addGenesisFlags(command *cobra.Command, connection *cli.Connection) {
	command.Flags().StringVar(&connection.GenesisFile, "genesis", "", "genesis `file`")
	command.Flags().StringVar(&connection.DevnetDirectory, "devnet", "", "`directory` of a development network, which supplies --genesis")
}

// readTrustedChain returns the chain of the state file, or nil if statePath is empty.
func readTrustedChain(genesis *protocol.Genesis, statePath string) (*verify.Chain, error) {
	if statePath == "" {
		return nil, nil
	}
	if _, err := os.Stat(statePath); err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	chain, err := verify.NewChain(genesis)
	if err != nil {
		return nil, err
	}
	return chain, audit.ResumeFromFile(chain, statePath)
}

func printReceiptVerification(command *cobra.Command, genesis *protocol.Genesis, chain *verify.Chain, data []byte) error {
	var report struct {
		IsValid bool `json:"valid"`
		*provenTransfer
		Failure *verifyFailure `json:"failure,omitempty"`
	}
	var receipt protocol.Receipt
	err := keys.DecodeJSON("receipt", data, &receipt)
	if err != nil {
		err = fmt.Errorf("%w: %w", verify.ErrMalformed, err)
	} else {
		err = verify.VerifyReceipt(genesis, &receipt)
	}
	if err == nil && chain != nil {
		if err = chain.CheckReceiptKeys(&receipt); errors.Is(err, verify.ErrHistoryUnknown) {
			return err
		}
	}
	if err != nil {
		report.Failure, err = classifyVerifyError(err)
		return cmp.Or(err, cli.Printf(command, report, "The receipt is NOT valid."))
	}
	entry, header := &receipt.Entry, &receipt.Block.Header
	report.IsValid, report.provenTransfer = true, &provenTransfer{
		Network: receipt.Network, Firm: entry.Firm, Transfer: entry.Transfer, Result: entry.Result,
		Position: entry.Position, Timestamp: header.Timestamp, BlockHash: header.Hash(receipt.Network),
	}
	if entry.Result != protocol.ResultSettled {
		err = &cli.ExitError{Status: exitTransferNotSettled, Err: fmt.Errorf("the receipt proves that the transfer was rejected: %s", entry.Result)}
	}
	return cmp.Or(err, cli.Print(command, report, report.writeText))
}

func (p *provenTransfer) writeText(output io.Writer) {
	transfer := &p.Transfer
	fmt.Fprintf(output, "The receipt is valid.\n  result      %s\n", p.Result)
	fmt.Fprintf(output, "  transfer    %s of firm %d\n", transfer.ID, p.Firm)
	fmt.Fprintf(output, "  payment     %d minor units of %s from %s to %s\n", transfer.Amount, transfer.Currency, transfer.Debit, transfer.Credit)
	if transfer.Kind != protocol.TransferPlain {
		fmt.Fprintf(output, "  kind        %s: %s\n", transfer.Kind, describePayment(transfer))
	}
	if len(transfer.Reference) > 0 {
		fmt.Fprintf(output, "  reference   %q\n", transfer.Reference)
	}
	fmt.Fprintf(output, "  position    height %d, index %d\n", p.Position.Height, p.Position.Index)
	fmt.Fprintf(output, "  time        %s\n", time.UnixMilli(int64(p.Timestamp)).UTC().Format(time.RFC3339Nano))
	fmt.Fprintf(output, "  block hash  %s\n", p.BlockHash)
}
