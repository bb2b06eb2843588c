package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// This file has what the commands of reservations and of queues share.

const examplePendingID = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"

const pendingExitStatuses = `An ID takes effect at most once, so repeating the command with the same --id is safe.

Exit status: 0 if it took effect; 1 if nothing was sent; 4 if it was rejected or refused; 5 if the outcome is
unknown, in which case run the command again with the same --id.`

// parseDeadline accepts an RFC 3339 time, or a duration from now.
func parseDeadline(text string) (_ protocol.Time, isRelative bool, _ error) {
	if deadline, err := time.Parse(time.RFC3339, text); err == nil {
		return protocol.Time(deadline.UnixMilli()), false, nil
	}
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return 0, false, fmt.Errorf("--until is %q, expected a time such as 2027-01-31T17:00:00Z or a positive duration such as 10m", text)
	}
	return protocol.Time(time.Now().Add(duration).UnixMilli()), true, nil
}

// addCreationFlags makes command send the result of buildTransfer for the payment and the deadline of its flags.
func addCreationFlags(command *cobra.Command, buildTransfer func(protocol.Transfer, protocol.Time) protocol.Transfer) {
	var options sendOptions
	var until string
	command.RunE = func(command *cobra.Command, _ []string) error {
		deadline, isRelative, err := parseDeadline(until)
		if err != nil {
			return cli.MarkNoEffect(err)
		}
		options.hasRelativeDeadline = isRelative
		payment, err := options.parseTransfer(command)
		if err != nil {
			return err
		}
		return options.sendParsedTransfer(command, buildTransfer(payment, deadline))
	}
	options.addSingleTransferFlags(command)
	options.addEncryptionFlags(command)
	options.addAccountFlags(command)
	command.Flags().StringVar(&until, "until", "", "deadline, as an RFC 3339 `time`, or as a duration such as 10m from the first run with --id")
	cli.RequireFlags(command, "from", "to", "currency", "until")
}

// newEndingCommand returns a command that sends the result of buildEnding for the result of readPending, whose ID is its argument.
func newEndingCommand(options *sendOptions, readPending func(*client.Client, context.Context, protocol.TransferKey) (*protocol.Transfer, error),
	buildEnding func(*cobra.Command, protocol.TransferID, *protocol.Transfer) (protocol.Transfer, error),
) *cobra.Command {
	var key protocol.TransferKey
	command := &cobra.Command{Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		if err := key.ID.UnmarshalText([]byte(arguments[0])); err != nil {
			return cli.MarkNoEffect(err)
		}
		id, err := options.parseID(command)
		if err != nil {
			return err
		}
		pending, err := queryLedger(command, &options.connection, func(ledger *client.Client, ctx context.Context) (*protocol.Transfer, error) {
			pending, err := readPending(ledger, ctx, key)
			return pending, explainMissingOriginal(err)
		})
		if err != nil {
			return fmt.Errorf("read transfer %s: %w", key.ID, err)
		}
		ending, err := buildEnding(command, id, pending)
		if err != nil {
			return err
		}
		return options.sendParsedTransfer(command, ending)
	}}
	options.connection.Timeout = defaultSendTimeout
	options.addSubmissionFlags(command)
	addFirmFlag(command, &key.Firm, "`ID` of the paying firm")
	return command
}

// newWaitCommand returns that of the command parentName, whose pending transfers are called noun.
func newWaitCommand(parentName, noun string) *cobra.Command {
	connection := cli.Connection{Timeout: defaultSendTimeout}
	var key protocol.TransferKey
	command := &cobra.Command{
		Use:   "wait ID",
		Short: "Wait for the entry that ends a " + noun + ", and show it",
		Long: `Wait for the entry that ends a ` + noun + `, and show it.

Exit status: 0 if it settled; 4 if it was rejected, voided or cancelled, or timed out; 5 if no ending was seen.`,
		Example: "  dovetail " + parentName + " wait --devnet devnet --firm 0 " + examplePendingID,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := key.ID.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			state := sendState{mayHaveEffect: true, advice: "the " + noun + " may still be open or may have settled, so repeat the command"}
			ending, err := queryLedger(command, &connection, func(ledger *client.Client, ctx context.Context) (*client.TransferRecord, error) {
				return waitForFinalRecord(ctx, ledger, key)
			})
			if err != nil {
				return state.classifyError(err)
			}
			if err := cli.Print(command, ending, func(output io.Writer) { writeTransferRecord(output, ending) }); ending.Status == client.StatusSettled {
				return state.classifyError(err)
			}
			return &cli.ExitError{Status: exitTransferNotSettled, Err: fmt.Errorf("the %s ended as %s", noun, ending.Status)}
		},
	}
	connection.AddFlags(command)
	addFirmFlag(command, &key.Firm, "`ID` of the paying firm")
	return command
}

// waitForFinalRecord returns the ending of the transfer with key, or its own record if it settled at once or was rejected.
func waitForFinalRecord(ctx context.Context, ledger *client.Client, key protocol.TransferKey) (*client.TransferRecord, error) {
	ending, err := ledger.WaitForEnding(ctx, key)
	if errors.Is(err, client.ErrNoEnding) {
		if record, readErr := ledger.GetTransfer(ctx, key); readErr == nil && record.Position.Height > 0 && !record.Status.HasEnding() {
			return record, nil
		}
	}
	return ending, err
}

func newPendingHistoryCommand(parentName string) *cobra.Command {
	var firm protocol.FirmID
	command := &cobra.Command{
		Use:     "history",
		Short:   "List the reservations to and from a firm, its queued payments, and their endings",
		Example: "  dovetail " + parentName + " history --devnet devnet --firm 0 --from-height 100",
	}
	addFirmFlag(command, &firm, "`ID` of the firm")
	addListFlags(command, func(ctx context.Context, ledger *client.Client, query client.ListQuery) (client.Checkpoint, error) {
		page, err := ledger.GetPendingFeed(ctx, client.FeedQuery{Firm: firm, Cursor: query.Cursor, FromHeight: query.FromHeight})
		if err != nil {
			return client.Checkpoint{}, err
		}
		return page.Checkpoint, printElements(command, page.Transfers, writeRecordLine)
	})
	return command
}

func writePendingLine(output io.Writer, open *client.Reservation) {
	fmt.Fprintf(output, "%d/%d  %s  %s\n", open.Position.Height, open.Position.Index, open.Transfer.ID, describePayment(&open.Transfer))
}

// readEnding returns nil if the transfer with key is open.
func readEnding(ctx context.Context, ledger *client.Client, key protocol.TransferKey) (*client.TransferRecord, error) {
	ending, err := ledger.GetEnding(ctx, key, 0)
	if client.GetCode(err) == client.CodeNotFound {
		return nil, nil
	}
	return ending, err
}

// describeEnding returns a line about the results of readEnding.
func describeEnding(ending *client.TransferRecord, err error) string {
	switch {
	case err != nil:
		return fmt.Sprint("unknown: ", err)
	case ending == nil:
		return "none yet"
	}
	status := string(ending.Status)
	if ending.Status == client.StatusSettled && ending.Transfer != nil {
		status += " for " + formatMoney(ending.Transfer.Amount, ending.Transfer.Currency)
	}
	return fmt.Sprintf("%s at height %d, index %d", status, ending.Position.Height, ending.Position.Index)
}

// describePendingStep returns what the start or the ending of a pending transfer adds to describePayment.
func describePendingStep(transfer *protocol.Transfer) string {
	switch {
	case transfer.Kind == protocol.TransferQueueable:
		return fmt.Sprintf(" with %s priority, queueable until %s", transfer.Priority, wire.FormatTime(transfer.QueueUntil))
	case transfer.Kind.ConcernsQueue():
		return fmt.Sprintf(" as the %s of queued payment %s", transfer.Kind, transfer.GetPaymentKey().ID)
	case transfer.Kind != protocol.TransferReservation:
		return fmt.Sprintf(" as the %s of reservation %s", transfer.Kind, transfer.GetPaymentKey().ID)
	case transfer.HashLock != nil:
		return fmt.Sprintf(" as a reservation until %s with hash lock %s", wire.FormatTime(transfer.ReserveUntil), transfer.HashLock)
	}
	return " as a reservation until " + wire.FormatTime(transfer.ReserveUntil)
}
