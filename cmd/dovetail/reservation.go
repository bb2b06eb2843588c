package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const exampleReservationID = "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"

func newReservationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "reservation",
		Short:   "Reserve an amount until the payee posts or voids it",
		Example: "  dovetail reservation create --devnet devnet --from F0-1 --to F1-1 --currency USD --amount 1250 --until 10m",
	}
	command.AddCommand(newReservationCreateCommand(), newReservationPostCommand(), newReservationVoidCommand(), newReservationWaitCommand(),
		newReservationListCommand(), newReservationHistoryCommand())
	return command
}

// parseDeadline accepts an RFC 3339 time, or a duration from now unless isRepeatable.
func parseDeadline(text string, isRepeatable bool) (protocol.Time, error) {
	if deadline, err := time.Parse(time.RFC3339, text); err == nil {
		return protocol.Time(deadline.UnixMilli()), nil
	}
	duration, err := time.ParseDuration(text)
	switch {
	case err != nil || duration <= 0:
		return 0, fmt.Errorf("--until is %q, expected a time such as 2027-01-31T17:00:00Z or a positive duration such as 10m", text)
	case isRepeatable:
		return 0, fmt.Errorf("--until is the duration %s, but a repetition with --id needs the same deadline; give a time such as %s",
			text, time.Now().Add(duration).UTC().Format(time.RFC3339))
	}
	return protocol.Time(time.Now().Add(duration).UnixMilli()), nil
}

// addHashFlag registers a flag for 32 bytes in hexadecimal. *hash stays nil without it.
func addHashFlag(command *cobra.Command, name string, hash **protocol.Hash, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		*hash = new(protocol.Hash)
		return (*hash).UnmarshalText([]byte(text))
	})
}

func newReservationCreateCommand() *cobra.Command {
	var options sendOptions
	var until string
	var hashLock *protocol.Hash
	command := &cobra.Command{
		Use:   "create",
		Short: "Reserve an amount for a payee",
		Long: `Reserve an amount for a payee, whose firm can then post all or a part of it, or void it. The payer cannot
withdraw it. After the deadline, which is in ledger time and at most 31 days ahead, the ledger releases it.

` + reservationExitStatuses,
		Example: "  dovetail reservation create --devnet devnet --from F0-1 --to F1-1 --currency USD --amount 1250 --until 10m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			deadline, err := parseDeadline(until, command.Flags().Changed("id"))
			if err != nil {
				return err
			}
			payment, err := options.parseTransfer(command)
			if err != nil {
				return err
			}
			return options.sendParsedTransfer(command, protocol.NewReservation(payment, deadline, hashLock))
		},
	}
	options.addSingleTransferFlags(command)
	options.addEncryptionFlags(command)
	options.addAccountFlags(command)
	command.Flags().StringVar(&until, "until", "", "deadline, as an RFC 3339 `time`, or without --id as a duration such as 10m")
	addHashFlag(command, "hash-lock", &hashLock, "SHA-256 `hash`, in hexadecimal, of the 32 bytes that the post must reveal")
	cli.RequireFlags(command, "from", "to", "currency", "until")
	return command
}

const reservationExitStatuses = `An ID takes effect at most once, so repeating the command with the same --id is safe.

Exit status: 0 if it took effect; 1 if nothing was sent; 4 if it was rejected or refused; 5 if the outcome is
unknown, in which case run the command again with the same --id.`

// newAnswerCommand returns a command that sends the result of buildAnswer for the reservation that its argument names.
func newAnswerCommand(options *sendOptions, buildAnswer func(*cobra.Command, protocol.TransferID, *protocol.Transfer) (protocol.Transfer, error)) *cobra.Command {
	var key protocol.TransferKey
	command := &cobra.Command{Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		if err := key.ID.UnmarshalText([]byte(arguments[0])); err != nil {
			return err
		}
		id, err := options.parseID(command)
		if err != nil {
			return err
		}
		reservation, err := queryLedger(command, &options.connection, func(ledger *client.Client, ctx context.Context) (*protocol.Transfer, error) {
			reservation, err := ledger.GetReservation(ctx, key)
			return reservation, options.wrapOriginalError(err)
		})
		if err != nil {
			return fmt.Errorf("read the reservation: %w", err)
		}
		answer, err := buildAnswer(command, id, reservation)
		if err != nil {
			return err
		}
		return options.sendParsedTransfer(command, answer)
	}}
	options.connection.Timeout = defaultSendTimeout
	options.addSubmissionFlags(command)
	addFirmFlag(command, &key.Firm, "`ID` of the firm that reserved")
	return command
}

func newReservationPostCommand() *cobra.Command {
	var options sendOptions
	var preimage *protocol.Preimage
	command := newAnswerCommand(&options, func(command *cobra.Command, id protocol.TransferID, reservation *protocol.Transfer) (post protocol.Transfer, err error) {
		post = protocol.NewPost(id, reservation, reservation.Amount, preimage)
		if command.Flags().Changed("amount") || command.Flags().Changed("amount-major") {
			post.Amount, err = options.parseAmount(reservation.Currency)
		}
		return post, err
	})
	command.Use, command.Short = "post ID", "Settle all or a part of a reservation, as its payee"
	command.Long = `Settle a reservation, as its payee. Without an amount, all of it settles; otherwise the rest is released.
Every validator learns the preimage, also if the post is too late.

` + reservationExitStatuses
	command.Example = "  dovetail reservation post --devnet devnet --firm 0 --amount 1000 " + exampleReservationID
	options.addAmountFlags(command)
	command.MarkFlagsMutuallyExclusive("amount", "amount-major")
	addHashFlag(command, "preimage", &preimage, "32 `bytes`, in hexadecimal, that open the hash lock")
	return command
}

func newReservationVoidCommand() *cobra.Command {
	command := newAnswerCommand(new(sendOptions), func(_ *cobra.Command, id protocol.TransferID, reservation *protocol.Transfer) (protocol.Transfer, error) {
		return protocol.NewVoid(id, reservation), nil
	})
	command.Use, command.Short = "void ID", "Release a reservation, as its payee"
	command.Long = "Release all of a reservation, as its payee.\n\n" + reservationExitStatuses
	command.Example = "  dovetail reservation void --devnet devnet --firm 0 " + exampleReservationID
	return command
}

func newReservationWaitCommand() *cobra.Command {
	connection := cli.Connection{Timeout: defaultSendTimeout}
	var key protocol.TransferKey
	command := &cobra.Command{
		Use:   "wait ID",
		Short: "Wait for the entry that ends a reservation, and show it",
		Long: `Wait for the post, void or release that ends a reservation, and show it.

Exit status: 0 if it settled; 4 if it was voided or timed out; 5 if no ending was seen within --timeout.`,
		Example: "  dovetail reservation wait --devnet devnet --firm 0 " + exampleReservationID,
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, arguments []string) error {
			if err := key.ID.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			ending, err := ledger.WaitForEnding(ctx, key)
			if err != nil && ctx.Err() != nil {
				return &cli.ExitError{Status: exitOutcomeUnknown, Err: fmt.Errorf("the reservation may still be open: %w", err)}
			} else if err != nil {
				return err
			}
			if err := cli.Print(command, ending, func(output io.Writer) { writeTransferRecord(output, ending) }); err != nil || ending.Status == client.StatusSettled {
				return err
			}
			return &cli.ExitError{Status: exitTransferNotSettled, Err: fmt.Errorf("the reservation ended as %s", ending.Status)}
		}),
	}
	connection.AddFlags(command)
	addFirmFlag(command, &key.Firm, "`ID` of the firm that reserved")
	return command
}

func newReservationListCommand() *cobra.Command {
	var connection cli.Connection
	var query client.ReservationQuery
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the open reservations to or from a firm",
		Example: "  dovetail reservation list --devnet devnet --firm 1\n  dovetail reservation list --devnet devnet --firm 0 --direction outgoing",
		Args:    cobra.NoArgs,
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, _ []string) error {
			for {
				page, err := ledger.ListReservations(ctx, query)
				if err != nil {
					return err
				}
				err = printElements(command, page.Reservations, func(output io.Writer, open *client.Reservation) {
					fmt.Fprintf(output, "%d/%d  %s  %s\n", open.Position.Height, open.Position.Index, open.Transfer.ID, describePayment(&open.Transfer))
				})
				if err != nil || page.Next == "" {
					return err
				}
				query.Cursor = page.Next
			}
		}),
	}
	connection.AddFlags(command)
	addFirmFlag(command, &query.Firm, "`ID` of the firm")
	command.Flags().StringVar((*string)(&query.Direction), "direction", string(client.DirectionIncoming), "`incoming` for those that the firm is to answer, or outgoing")
	return command
}

func newReservationHistoryCommand() *cobra.Command {
	var firm protocol.FirmID
	command := &cobra.Command{
		Use:     "history",
		Short:   "List the reservations to and from a firm, and their endings",
		Example: "  dovetail reservation history --devnet devnet --firm 0 --from-height 100",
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

// describeReservationStep returns what a reservation or its ending adds to describePayment.
func describeReservationStep(transfer *protocol.Transfer) string {
	switch {
	case transfer.Kind != protocol.TransferReservation:
		return fmt.Sprintf(" as the %s of reservation %s", transfer.Kind, transfer.GetPaymentKey().ID)
	case transfer.HashLock != nil:
		return fmt.Sprintf(" as a reservation until %s with hash lock %s", wire.FormatTime(transfer.ReserveUntil), transfer.HashLock)
	}
	return " as a reservation until " + wire.FormatTime(transfer.ReserveUntil)
}
