package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const defaultReadTimeout = 30 * time.Second

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "transfer",
		Short:   "Send transfers, look them up, prove them and follow them",
		Example: "  dovetail transfer send --devnet devnet --from F0-1 --to F1-1 --currency USD --amount 1250",
	}
	command.AddCommand(newTransferSendCommand(), newTransferGetCommand(), newTransferReceiptCommand(), newTransferFeedCommand(),
		newTransferReturnCommand(), newTransferRejectedCommand(), newTransferTraceCommand())
	return command
}

// runWithClient returns a RunE that calls run with a client that does not sign.
func runWithClient(connection *cli.Connection, run func(context.Context, *cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		ledger, err := connection.NewClient()
		if err != nil {
			return err
		}
		defer ledger.Close()
		ctx, cancel := connection.NewContext(command)
		defer cancel()
		return run(ctx, command, ledger, arguments)
	}
}

// formatMoney returns an amount in both units, such as "12.50 USD (1250 minor units)".
func formatMoney(amount protocol.Amount, currency protocol.Currency) string {
	return money.FormatMoney(big.NewInt(int64(amount)), currency)
}

// describePayment returns the amount and the accounts of transfer, and what its kind adds.
func describePayment(transfer *protocol.Transfer) string {
	amount := formatMoney(transfer.Amount, transfer.Currency)
	switch transfer.Kind {
	case protocol.TransferFunding:
		return fmt.Sprintf("funding of %s to %s", amount, transfer.Credit)
	case protocol.TransferMessage:
		return fmt.Sprintf("a message from firm %d to firm %d", transfer.Debit.Firm(), transfer.Credit.Firm())
	case protocol.TransferDefunding:
		return fmt.Sprintf("defunding of %s from %s", amount, transfer.Debit)
	}
	text := fmt.Sprintf("%s from %s to %s", amount, transfer.Debit, transfer.Credit)
	if transfer.ReturnOf != nil {
		text += fmt.Sprintf(" as a return of %s", transfer.ReturnOf)
	}
	if transfer.Kind.NeedsReservations() {
		text += describePendingStep(transfer)
	}
	if link := transfer.Group; link != nil {
		text += fmt.Sprintf(" as leg %d of %d in group %s", link.LegIndex, link.LegCount, link.Hash)
	}
	return text
}

func addFirmFlag(command *cobra.Command, firm *protocol.FirmID, usage string) {
	command.Flags().Uint16Var((*uint16)(firm), "firm", 0, usage)
	cli.RequireFlags(command, "firm")
}

// transferWithEnding is the JSON output of 'transfer get'.
type transferWithEnding struct {
	*client.TransferRecord
	Ending      *client.TransferRecord `json:"ending,omitempty"`
	EndingError string                 `json:"ending_error,omitempty"`
}

func newTransferGetCommand() *cobra.Command {
	connection := cli.Connection{Timeout: defaultReadTimeout}
	var key protocol.TransferKey
	var encryption encryptionFlags
	command := &cobra.Command{
		Use:   "get ID",
		Short: "Show the position and result of a transfer",
		Long: `Show the position and result of a transfer or an operation.

"pending" never means saved, and not_found does not rule out a later position: that needs a ledger
time past the expiry of every transaction that was signed for the ID.`,
		Example: "  dovetail transfer get --devnet devnet --firm 0 6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa",
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, arguments []string) error {
			if err := key.ID.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			record, err := ledger.GetTransfer(ctx, key)
			if err != nil {
				return err
			}
			references := encryption.newReader(ctx, command, &connection, ledger, key.Firm)
			references.decrypt(record.Transfer)
			// The record is final, and is shown also by a validator that cannot show its head.
			var returnedText, endingText string
			shown := transferWithEnding{TransferRecord: record}
			if record.Status.HasEnding() {
				if shown.Ending, err = readEnding(ctx, ledger, key); err != nil {
					shown.EndingError = err.Error()
				} else if shown.Ending != nil {
					references.decrypt(shown.Ending.Transfer)
				}
				endingText = describeEnding(shown.Ending, err)
			}
			last := cmp.Or(shown.Ending, record)
			if last.Status == client.StatusSettled && last.Transfer != nil && last.Transfer.Kind.IsReturnable() && !cli.IsJSON(command) {
				if returned, err := ledger.GetReturnedAmount(ctx, key); err != nil {
					returnedText = fmt.Sprint("unknown: ", err)
				} else if returned.Amount > 0 {
					returnedText = formatMoney(returned.Amount, record.Transfer.Currency)
				}
			}
			return cli.Print(command, shown, func(output io.Writer) {
				if writeTransferRecord(output, record); endingText != "" {
					fmt.Fprintf(output, "ending     %s\n", endingText)
				}
				if returnedText != "" {
					fmt.Fprintf(output, "returned   %s\n", returnedText)
				}
			})
		}),
	}
	connection.AddFlags(command)
	encryption.addFlags(command)
	addFirmFlag(command, &key.Firm, "`ID` of the paying firm: 3 for account F3-1042")
	return command
}

func writeTransferRecord(output io.Writer, record *client.TransferRecord) {
	fmt.Fprintf(output, "id         %s of firm %d\nstatus     %s\n", record.ID, record.Firm, record.Status)
	if record.Status == client.StatusPending {
		fmt.Fprintf(output, "position   none at height %d\n", record.Height)
		return
	}
	if record.Status == client.StatusRejected {
		fmt.Fprintf(output, "result     %s\n", record.Result)
	}
	fmt.Fprintf(output, "position   height %d, index %d\n", record.Position.Height, record.Position.Index)
	fmt.Fprintf(output, "time       %s\n", wire.FormatTime(record.Timestamp))
	if transfer := record.Transfer; transfer != nil {
		fmt.Fprintf(output, "payment    %s\n", describePayment(transfer))
		if transfer.Preimage != nil {
			fmt.Fprintf(output, "preimage   %s\n", transfer.Preimage)
		}
		if len(transfer.Reference) > 0 {
			fmt.Fprintf(output, "reference  %s\n", quoteReference(transfer.Reference, protocol.MaxReferenceBytes))
		}
	}
}

// hasSettledByEnding reports whether the transfer with key was reserved or queued, and has settled since.
func hasSettledByEnding(ctx context.Context, command *cobra.Command, ledger *client.Client, key protocol.TransferKey) (bool, error) {
	record, err := ledger.GetTransfer(ctx, key)
	if err != nil || !record.Status.HasEnding() {
		return false, err
	}
	ending, err := readEnding(ctx, ledger, key)
	if ending == nil && err == nil && !cli.IsJSON(command) {
		command.PrintErrf("The transfer is still %s, so this receipt proves no payment. Once it has ended, --ending proves how.\n", record.Status)
	}
	return ending != nil && ending.Status == client.StatusSettled, err
}

func newTransferReceiptCommand() *cobra.Command {
	connection := cli.Connection{Timeout: 5 * time.Minute}
	var key protocol.TransferKey
	var outputFile string
	var trustedHeight uint64
	var isEnding bool
	command := &cobra.Command{
		Use:   "receipt ID",
		Short: "Write a receipt that proves a transfer's position and result offline",
		Long: `Write a receipt that proves a transfer's position and result to anyone who has the genesis file.
The receipt is verified before it is written. It reveals this transfer and no other.`,
		Example: `  dovetail transfer receipt --devnet devnet --firm 0 --out receipt.json 6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa
  dovetail verify receipt --devnet devnet receipt.json`,
		Args: cobra.ExactArgs(1),
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, arguments []string) error {
			genesis, err := connection.ReadGenesis()
			if err := cmp.Or(err, key.ID.UnmarshalText([]byte(arguments[0]))); err != nil {
				return err
			}
			if !command.Flags().Changed("ending") {
				if isEnding, err = hasSettledByEnding(ctx, command, ledger, key); err != nil {
					return err
				}
			}
			getReceipt := ledger.GetReceipt
			if isEnding {
				getReceipt = ledger.GetEndingReceipt
			}
			receipt, err := getReceipt(ctx, key)
			if err != nil {
				return err
			}
			if err := verify.VerifyReceipt(genesis, receipt, verify.TrustRetiredKeys); err != nil {
				return fmt.Errorf("the validator returned an invalid receipt: %w", err)
			}
			entry := &receipt.Entry
			provenKey, provesEnding := protocol.TransferKey{Firm: entry.Firm, ID: entry.Transfer.ID}, entry.Transfer.Kind.IsLedgerEnding()
			if isEnding && entry.Transfer.Kind.IsSignedEnding() && !entry.Result.IsRejection() {
				provenKey, provesEnding = entry.Transfer.GetPaymentKey(), true
			}
			if provenKey != key || provesEnding != isEnding {
				return fmt.Errorf("the validator returned the receipt of %s of firm %d", entry.Transfer.ID, entry.Firm)
			}
			if trustedHeight > entry.Position.Height {
				if receipt.History, err = ledger.GetHistoryProof(ctx, entry.Position.Height, trustedHeight); err != nil {
					return fmt.Errorf("--checkpoint: %w", err)
				}
			}
			if outputFile == "" {
				return json.NewEncoder(command.OutOrStdout()).Encode(receipt)
			}
			if err := keys.EnsureJSON(outputFile, receipt, keys.PublicMode); err != nil {
				return err
			}
			summary := map[string]any{"file": outputFile, "result": entry.Result, "position": entry.Position}
			return cli.Printf(command, summary, "Wrote %s: %s at height %d, index %d.", outputFile, entry.Result, entry.Position.Height, entry.Position.Index)
		}),
	}
	connection.AddFlags(command)
	addFirmFlag(command, &key.Firm, "`ID` of the paying firm: 3 for account F3-1042")
	command.Flags().Uint64Var(&trustedHeight, "checkpoint", 0, "`height` of the verifier's state file; adds the proof that its 'verify receipt --state' may need")
	command.Flags().BoolVar(&isEnding, "ending", false, "prove the entry that ended the reservation or queued payment with this ID (default: if that has settled it)")
	command.Flags().StringVar(&outputFile, "out", "", "new `file` for the receipt (default: standard output)")
	return command
}
