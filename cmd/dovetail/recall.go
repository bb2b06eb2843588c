package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const recallSendExample = "  dovetail recall send --devnet devnet --firm 0 --reason DUPL " + examplePendingID

func newRecallCommand() *cobra.Command {
	command := &cobra.Command{Use: "recall", Short: "Ask a payee to return a payment, and answer such requests", Example: recallSendExample}
	command.AddCommand(newRecallSendCommand(), newRecallAnswerCommand(), newRecallListCommand())
	return command
}

func (f *encryptionFlags) newRecallClient(ctx context.Context, connection *cli.Connection, ledger *client.Client, firm protocol.FirmID) (*recall.Client, error) {
	genesis, err := ledger.GetGenesis(ctx)
	if err != nil {
		return nil, err
	}
	keyring, err := f.readKeyring(connection, genesis.Hash(), firm)
	if err != nil {
		return nil, err
	}
	recalls, err := recall.NewClient(ledger, genesis.Hash(), firm, keyring.GetDirectory())
	if err != nil {
		return nil, fmt.Errorf("--encryption-keys: %w", err)
	}
	return recalls, nil
}

// addRecallFlags makes command send content, about the payment whose ID is its argument.
func addRecallFlags(command *cobra.Command, content *recall.Content) {
	var options sendOptions
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := content.OriginalID.UnmarshalText([]byte(arguments[0])); err != nil {
			return cli.MarkNoEffect(err)
		}
		return options.sendRecall(command, content)
	}
	options.connection.Timeout = defaultSendTimeout
	options.addSubmissionFlags(command)
	options.encryption.addFlags(command)
	addFirmFlag(command, &content.PayerFirm, "`ID` of the firm that paid")
	command.Flags().StringVar(&content.Reason, "reason", "", "ISO 20022 reason `code`, such as DUPL or FRAD for a recall, and CUST or NOOR for a refusal")
	command.Flags().StringVar(&content.Text, "text", "", "`text` for the other firm")
}

func (o *sendOptions) sendRecall(command *cobra.Command, content *recall.Content) error {
	id, err := o.parseID(command)
	if err = errors.Join(err, content.Validate()); err != nil {
		return cli.MarkNoEffect(err)
	}
	key := content.GetOriginalKey()
	original, err := queryLedger(command, &o.connection, func(ledger *client.Client, ctx context.Context) (*client.TransferRecord, error) {
		record, err := ledger.GetTransfer(ctx, key)
		if err == nil && record.Transfer == nil {
			err = fmt.Errorf("%s of firm %d is an operation, or has no position yet", key.ID, key.Firm)
		}
		return record, err
	})
	if err != nil {
		return fmt.Errorf("read the original: %w", err)
	}
	sender := key.Firm
	if content.Type != recall.TypeRequest {
		sender = original.Transfer.Credit.Firm()
	}
	message := protocol.NewMessage(id, sender, content.GetRecipient(original.Transfer), nil)
	return o.runSend(command, sender, &message, func(ctx context.Context, ledger *client.Client) (client.Outcome, error) {
		recalls, err := o.encryption.newRecallClient(ctx, &o.connection, ledger, sender)
		if err != nil {
			return client.Outcome{}, err
		}
		return recalls.Send(ctx, id, *content)
	})
}

func newRecallSendCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "send ID",
		Short: "Ask the payee to return a settled payment, or to void a reservation",
		Long: `Ask the payee to return a settled payment, or to void a reservation. The request is encrypted to the two firms,
and moves no money. 'dovetail recall list' shows the answers, and the amount that was returned.

` + pendingExitStatuses,
		Example: recallSendExample,
	}
	addRecallFlags(command, new(recall.Content))
	return command
}

func newRecallAnswerCommand() *cobra.Command {
	var content recall.Content
	command := &cobra.Command{
		Use:     "answer ID",
		Short:   "Answer the recall of a received payment",
		Long:    "Answer the recall of a received payment, whose ID is the argument. No answer moves money; 'dovetail transfer return' does.\n\n" + pendingExitStatuses,
		Example: "  dovetail recall answer --devnet devnet --firm 0 --type refused --reason CUST " + examplePendingID,
	}
	addRecallFlags(command, &content)
	command.Flags().Func("type", "`answer`: accepted, refused or pending", func(text string) error {
		if content.Type.UnmarshalText([]byte(text)) != nil || content.Type == recall.TypeRequest {
			return errors.New("expected accepted, refused or pending")
		}
		return nil
	})
	cli.RequireFlags(command, "type")
	return command
}

func newRecallListCommand() *cobra.Command {
	var firm protocol.FirmID
	var encryption encryptionFlags
	var connection *cli.Connection
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the recalls and answers from and to a firm, with each payment's returned amount",
		Example: "  dovetail recall list --devnet devnet --firm 1 --from-height 100",
	}
	addFirmFlag(command, &firm, "`ID` of the firm")
	encryption.addFlags(command)
	connection = addListFlags(command, func(ctx context.Context, ledger *client.Client, query client.ListQuery) (client.Checkpoint, error) {
		page, err := ledger.GetMessages(ctx, client.FeedQuery{Firm: firm, Cursor: query.Cursor, FromHeight: query.FromHeight})
		if err != nil {
			return client.Checkpoint{}, err
		}
		recalls, err := encryption.newRecallClient(ctx, connection, ledger, firm)
		if err != nil {
			return client.Checkpoint{}, err
		}
		messages, err := recalls.ReadPage(ctx, page)
		if err != nil {
			return client.Checkpoint{}, err
		}
		return page.Checkpoint, printElements(command, messages, writeRecallLine)
	})
	return command
}

func writeRecallLine(output io.Writer, message *recall.Message) {
	fmt.Fprintf(output, "%s  %d/%d  %s  firm %d to %d  ", wire.FormatTime(message.Timestamp), message.Position.Height, message.Position.Index, message.ID, message.Sender, message.Recipient)
	if message.IsUnchecked {
		fmt.Fprintf(output, "UNCHECKED: %s\n", message.Fault)
		return
	} else if message.Content == nil {
		fmt.Fprintf(output, "INVALID: %s\n", message.Fault)
		return
	}
	original := message.Original.Transfer
	fmt.Fprintf(output, "%s %s %q  payment %s, %s, %s; returned %s\n", message.Type, message.Reason, message.Text,
		message.OriginalID, message.Original.Status, formatMoney(original.Amount, original.Currency), formatMoney(message.ReturnedAmount, original.Currency))
}
