package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newTransferReturnCommand() *cobra.Command {
	var options sendOptions
	var original protocol.TransferKey
	command := &cobra.Command{
		Use:   "return ID",
		Short: "Pay a received transfer back, in full or in part",
		Long: `Pay a received transfer back, from the account that it credited to the account that it debited. The firm
that received it signs. All returns of one transfer together never exceed it. Without an amount, the whole
transfer is returned, which fails after a partial return.

` + sendExitStatuses,
		Example: `  dovetail transfer return --devnet devnet --firm 0 6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa
  dovetail transfer return --devnet devnet --firm 0 --amount-major 2.50 --reference overpaid 6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := original.ID.UnmarshalText([]byte(arguments[0])); err != nil {
				return cli.MarkNoEffect(err)
			}
			return options.sendReturn(command, original)
		},
	}
	options.addSingleTransferFlags(command)
	options.addEncryptionFlags(command)
	addFirmFlag(command, &original.Firm, "`ID` of the firm that paid the original")
	return command
}

func (o *sendOptions) sendReturn(command *cobra.Command, key protocol.TransferKey) error {
	id, err := o.parseID(command)
	if err != nil {
		return err
	}
	record, err := queryLedger(command, &o.connection, func(ledger *client.Client, ctx context.Context) (*client.TransferRecord, error) {
		record, err := ledger.GetTransfer(ctx, key)
		if err == nil && record.Status.HasEnding() {
			record, err = ledger.GetEnding(ctx, key, 0)
		}
		if err == nil && record.Status == client.StatusPending {
			err = fmt.Errorf("%s of firm %d is pending", key.ID, key.Firm)
		}
		return record, explainMissingOriginal(err)
	})
	if err != nil {
		return fmt.Errorf("read the original: %w", err)
	}
	original := record.Transfer
	if record.Status != client.StatusSettled || original == nil || !original.Kind.IsReturnable() {
		return cli.MarkNoEffect(fmt.Errorf("%s of firm %d is not a settled payment, leg or post, so it cannot be returned", key.ID, key.Firm))
	}
	transfer := protocol.NewReturn(id, original, original.Amount, []byte(o.reference))
	if command.Flags().Changed("amount") || command.Flags().Changed("amount-major") {
		if transfer.Amount, err = o.parseAmount(original.Currency); err != nil {
			return err
		}
	}
	if err := transfer.Validate(); err != nil {
		return cli.MarkNoEffect(err)
	}
	return o.runSend(command, transfer.Debit.Firm(), &transfer, func(ctx context.Context, ledger *client.Client) (client.Outcome, error) {
		return o.sendEncrypted(ctx, ledger, transfer, func(ctx context.Context, sent protocol.Transfer) (client.Outcome, error) {
			return ledger.SendReturn(ctx, client.Return{ID: id, Original: key, Amount: sent.Amount, Reference: sent.Reference})
		})
	})
}

// explainMissingOriginal adds the causes of an error of reading the entry that a transfer refers to.
func explainMissingOriginal(err error) error {
	if code := client.GetCode(err); code == client.CodeNotFound || code == client.CodeForbidden {
		return fmt.Errorf("%w; either the original's ID or --firm is wrong, or the original has not settled at this validator", err)
	}
	return err
}
