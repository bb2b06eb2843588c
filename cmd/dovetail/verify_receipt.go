package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/audit"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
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
	// IsConfirmed reports that a validator of --node has the receipt's block. It is false with a state file.
	IsConfirmed bool `json:"confirmed_by_node"`
}

var errKeysUnchecked = errors.New("the receipt's signatures lead to the genesis file, which cannot show whether their keys have been retired; " +
	"pass --state with a file from 'dovetail verify --state', --node with a current validator, or --trust-retired-keys")

// receiptVerifier verifies receipts against chain, which is at genesis or at the head of a state file.
type receiptVerifier struct {
	connection        cli.Connection
	chain             *verify.Chain
	trustsRetiredKeys bool
}

func newVerifyReceiptCommand() *cobra.Command {
	verifier := &receiptVerifier{connection: cli.Connection{Timeout: time.Minute}}
	connection := &verifier.connection
	var statePath string
	command := &cobra.Command{
		Use:   "receipt FILE",
		Short: "Check a transfer's receipt",
		Long: `Check that a receipt proves a transfer's position and result.

The genesis file cannot show that keys were retired, and leaked ones could sign a receipt. So pass one of:
  --state               Offline. If the validators have changed between the receipt's block and that state, the receipt
                        needs a history proof: from --node, or from 'dovetail transfer receipt --checkpoint'.
  --node                A current validator must also have the receipt's block.
  --trust-retired-keys  Offline, from the genesis file alone. --devnet implies it.

Exit status: 0 if the receipt proves that the transfer settled, or that the message was delivered; 1 if there is no
verdict, as when a file or a history proof is missing; 2 if the receipt is invalid; 4 if it proves any other result.`,
		Example: "  dovetail verify receipt --genesis genesis.json --state verified.json receipt.json",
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
			if verifier.chain, err = readTrustedChain(genesis, statePath); err != nil {
				return err
			}
			return verifier.printVerification(command, data)
		},
	}
	command.Flags().StringVar(&statePath, "state", "", "trusted state `file` that 'dovetail verify --state' wrote")
	command.Flags().BoolVar(&verifier.trustsRetiredKeys, "trust-retired-keys", false, "accept a receipt without --state or --node, although retired keys could have signed it")
	connection.AddFlags(command)
	command.Flags().Lookup("node").Usage = "API `URL` of a validator that confirms the block, or supplies a history proof that --state needs"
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

// usesNodeConfirmation reports whether a validator replaces the state file.
func (v *receiptVerifier) usesNodeConfirmation() bool {
	return v.chain.Height() == 0 && len(v.connection.URLs) > 0
}

// verifyReceipt fetches a history proof if the chain needs one.
func (v *receiptVerifier) verifyReceipt(command *cobra.Command, receipt *protocol.Receipt) error {
	// All keys of a development network are in its directory, so their retirement protects nothing.
	isDevnet := v.connection.DevnetDirectory != ""
	err := v.chain.VerifyReceipt(receipt)
	needsProof, needsTrustedHead := errors.Is(err, verify.ErrHistoryProofNeeded), errors.Is(err, verify.ErrCheckpointNeeded)
	switch {
	case needsProof && len(v.connection.URLs) == 0 && !isDevnet:
		return fmt.Errorf("%w; pass --node, or obtain the receipt with 'dovetail transfer receipt --checkpoint %d'", err, v.chain.Height())
	case needsProof, needsTrustedHead && v.usesNodeConfirmation():
	case needsTrustedHead && (v.trustsRetiredKeys || isDevnet):
		return nil
	case needsTrustedHead:
		return errKeysUnchecked
	default:
		return err
	}
	// A validator that lacks either block passes the request on to the next.
	v.connection.MinHeight = max(v.connection.MinHeight, receipt.Block.Header.Height, v.chain.Height())
	ledger, err := v.connection.NewClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := v.connection.NewContext(command)
	defer cancel()
	if !needsProof {
		return confirmBlock(ctx, ledger, receipt)
	}
	if receipt.History, err = ledger.GetHistoryProof(ctx, receipt.Block.Header.Height, v.chain.Height()); err != nil {
		return fmt.Errorf("fetch the history proof: %w", err)
	}
	return v.chain.VerifyReceipt(receipt)
}

// confirmBlock checks that a validator has the block of receipt. A forgery then needs both retired keys and that validator.
func confirmBlock(ctx context.Context, ledger *client.Client, receipt *protocol.Receipt) error {
	header := &receipt.Block.Header
	blocks, err := ledger.GetBlocks(ctx, header.Height, 1)
	switch {
	case err != nil && client.GetCode(err) != client.CodeBehindMinHeight:
		return fmt.Errorf("fetch block %d: %w", header.Height, err)
	case len(blocks) == 0:
		return fmt.Errorf("the validator does not have block %d, so it is behind or the receipt is forged", header.Height)
	case blocks[0].Header != *header:
		cause := fmt.Errorf("%w: the receipt's block has hash %s, but the validator's has %s", verify.ErrConflict, header.Hash(receipt.Network), blocks[0].Header.Hash(receipt.Network))
		return &verify.BlockError{Height: header.Height, Err: cause}
	}
	return nil
}

func (v *receiptVerifier) printVerification(command *cobra.Command, data []byte) error {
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
		err = v.verifyReceipt(command, &receipt)
	}
	if err != nil && verify.GetCause(err) == "" {
		return err
	}
	if err != nil {
		report.Failure, err = classifyVerifyError(err)
		if report.Failure.Cause == verify.ErrUnsupportedVersion {
			return cmp.Or(err, cli.Printf(command, report, "The receipt was not verified, because this release lacks its protocol version."))
		}
		return cmp.Or(err, cli.Printf(command, report, "The receipt is NOT valid."))
	}
	entry, header := &receipt.Entry, &receipt.Block.Header
	report.IsValid, report.provenTransfer = true, &provenTransfer{
		Network: receipt.Network, Firm: entry.Firm, Transfer: entry.Transfer, Result: entry.Result,
		Position: entry.Position, Timestamp: header.Timestamp, BlockHash: header.Hash(receipt.Network),
		TrustedHeight: v.chain.Height(), IsConfirmed: v.usesNodeConfirmation(),
	}
	if entry.Result != protocol.ResultSettled && entry.Result != protocol.ResultDelivered {
		err = &cli.ExitError{Status: exitTransferNotSettled, Err: fmt.Errorf("the receipt proves that this entry moved no money: %s", entry.Result)}
	}
	if entry.Result.IsRejection() {
		err = &cli.ExitError{Status: exitTransferNotSettled, Err: fmt.Errorf("the receipt proves that the transfer was rejected: %s", entry.Result)}
	}
	return cmp.Or(err, cli.Print(command, report, report.writeText))
}

func (p *provenTransfer) writeText(output io.Writer) {
	transfer := &p.Transfer
	fmt.Fprintf(output, "The receipt is valid.\n  result      %s\n", p.Result)
	fmt.Fprintf(output, "  transfer    %s of firm %d\n", transfer.ID, p.Firm)
	if transfer.Kind == protocol.TransferMessage {
		fmt.Fprintln(output, "  payment     none: a message moves no money")
	} else {
		fmt.Fprintf(output, "  payment     %d minor units of %s from %s to %s\n", transfer.Amount, transfer.Currency, transfer.Debit, transfer.Credit)
	}
	if transfer.Kind != protocol.TransferPlain {
		fmt.Fprintf(output, "  kind        %s: %s\n", transfer.Kind, describePayment(transfer))
	}
	if len(transfer.Reference) > 0 {
		fmt.Fprintf(output, "  reference   %s\n", quoteReference(transfer.Reference, protocol.MaxReferenceBytes))
	}
	fmt.Fprintf(output, "  position    height %d, index %d\n", p.Position.Height, p.Position.Index)
	fmt.Fprintf(output, "  time        %s\n", time.UnixMilli(int64(p.Timestamp)).UTC().Format(time.RFC3339Nano))
	fmt.Fprintf(output, "  block hash  %s\n", p.BlockHash)
	switch {
	case p.TrustedHeight > 0:
		fmt.Fprintf(output, "  trusting    the state file, at height %d\n", p.TrustedHeight)
	case p.IsConfirmed:
		fmt.Fprintln(output, "  trusting    the genesis file, and either the validator or every validator key since")
	default:
		fmt.Fprintln(output, "  trusting    the genesis file, and every validator key since")
	}
}
