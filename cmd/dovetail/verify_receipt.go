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
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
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
	// TrustedHeight is that of the state file, or 0.
	TrustedHeight uint64 `json:"trusted_height"`
}

func newVerifyReceiptCommand() *cobra.Command {
	connection := cli.Connection{Timeout: time.Minute}
	var statePath string
	command := &cobra.Command{
		Use:   "receipt FILE",
		Short: "Check a transfer's receipt offline",
		Long: `Check offline that a receipt proves a transfer's position and result, trusting only the genesis file.

The genesis file cannot show that keys were retired. With --state, retired keys cannot sign the receipt. If the
validators have changed between its block and that state, it then needs a history proof: from --node, which is
not trusted, or from 'dovetail transfer receipt --checkpoint'.

Exit status: 0 if the receipt proves that the transfer settled; 1 if a file or a history proof is missing; 2 if
the receipt is invalid; 4 if it is valid and proves that the transfer was rejected.`,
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
			return printReceiptVerification(command, &connection, chain, data)
		},
	}
	command.Flags().StringVar(&statePath, "state", "", "trusted state `file` that 'dovetail verify --state' wrote")
	connection.AddFlags(command)
	command.Flags().Lookup("node").Usage = "API `URL` of a validator, used only for a history proof that --state needs"
	return command
}

// addGenesisFlags registers the flags of a command that needs the genesis file and no validator.
func addGenesisFlags(command *cobra.Command, connection *cli.Connection) {
	command.Flags().StringVar(&connection.GenesisFile, "genesis", "", "genesis `file`")
	command.Flags().StringVar(&connection.DevnetDirectory, "devnet", "", "`directory` of a development network, which supplies --genesis")
}

// readTrustedChain returns the chain of the state file, or of genesis if statePath is empty.
func readTrustedChain(genesis *protocol.Genesis, statePath string) (*verify.Chain, error) {
	chain, err := verify.NewChain(genesis)
	if err != nil || statePath == "" {
		return chain, err
	}
	if _, err := os.Stat(statePath); err != nil {
		return nil, fmt.Errorf("--state: %w", err)
	}
	return chain, audit.ResumeFromFile(chain, statePath)
}

// verifyReceipt fetches a history proof if chain needs one.
func verifyReceipt(command *cobra.Command, connection *cli.Connection, chain *verify.Chain, receipt *protocol.Receipt) error {
	err := chain.VerifyReceipt(receipt)
	if !errors.Is(err, verify.ErrHistoryProofNeeded) {
		return err
	}
	if len(connection.URLs) == 0 && connection.DevnetDirectory == "" {
		return fmt.Errorf("%w; pass --node, or obtain the receipt with 'dovetail transfer receipt --checkpoint %d'", err, chain.Height())
	}
	ledger, err := connection.NewClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := connection.NewContext(command)
	defer cancel()
	if receipt.History, err = ledger.GetHistoryProof(ctx, receipt.Block.Header.Height, chain.Height()); err != nil {
		return fmt.Errorf("fetch the history proof: %w", err)
	}
	return chain.VerifyReceipt(receipt)
}

func printReceiptVerification(command *cobra.Command, connection *cli.Connection, chain *verify.Chain, data []byte) error {
	var report struct {
		IsValid bool `json:"valid"`
		*provenTransfer
		Failure *verifyFailure `json:"failure,omitempty"`
	}
	var receipt protocol.Receipt
	err := strictjson.UnmarshalFile("receipt", protocol.ReceiptWithChanges, data, &receipt)
	if versionErr, isOtherFormat := errors.AsType[*codec.VersionError](err); isOtherFormat && versionErr.Actual == protocol.ReceiptWithHandoffs {
		err = strictjson.UnmarshalFile("receipt", protocol.ReceiptWithHandoffs, data, &receipt)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", verify.ErrMalformed, err)
	} else {
		err = verifyReceipt(command, connection, chain, &receipt)
	}
	if err != nil && verify.GetCause(err) == "" {
		return err
	}
	if err != nil {
		report.Failure, err = classifyVerifyError(err)
		return cmp.Or(err, cli.Printf(command, report, "The receipt is NOT valid."))
	}
	entry, header := &receipt.Entry, &receipt.Block.Header
	report.IsValid, report.provenTransfer = true, &provenTransfer{
		Network: receipt.Network, Firm: entry.Firm, Transfer: entry.Transfer, Result: entry.Result,
		Position: entry.Position, Timestamp: header.Timestamp, BlockHash: header.Hash(receipt.Network), TrustedHeight: chain.Height(),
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
	if p.TrustedHeight == 0 {
		fmt.Fprintln(output, "  trusting    the genesis file, and every validator key since; --state excludes retired keys")
	} else {
		fmt.Fprintf(output, "  trusting    the state file, at height %d\n", p.TrustedHeight)
	}
}
