package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newReservationCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "reservation",
		Short:   "Reserve an amount until the payee posts or voids it",
		Example: "  dovetail reservation create --devnet devnet --from F0-1 --to F1-1 --currency USD --amount 1250 --until 10m",
	}
	command.AddCommand(newReservationCreateCommand(), newReservationPostCommand(), newReservationVoidCommand(), newWaitCommand("reservation", "reservation"),
		newReservationListCommand(), newPendingHistoryCommand("reservation"))
	return command
}

// addHashFlag registers a flag for 32 bytes in hexadecimal. *hash stays nil without it.
func addHashFlag(command *cobra.Command, name string, hash **protocol.Hash, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		*hash = new(protocol.Hash)
		return (*hash).UnmarshalText([]byte(text))
	})
}

func newReservationCreateCommand() *cobra.Command {
	var hashLock *protocol.Hash
	command := &cobra.Command{
		Use:   "create",
		Short: "Reserve an amount for a payee",
		Long: `Reserve an amount for a payee, whose firm can then post all or a part of it, or void it. The payer cannot
withdraw it. After the deadline, which is in ledger time and at most 31 days ahead, the ledger releases it.

` + pendingExitStatuses,
		Example: "  dovetail reservation create --devnet devnet --from F0-1 --to F1-1 --currency USD --amount 1250 --until 10m",
		Args:    cobra.NoArgs,
	}
	addCreationFlags(command, func(payment protocol.Transfer, deadline protocol.Time) protocol.Transfer {
		return protocol.NewReservation(payment, deadline, hashLock)
	})
	addHashFlag(command, "hash-lock", &hashLock, "SHA-256 `hash`, in hexadecimal, of the 32 bytes that the post must reveal")
	return command
}

func newReservationPostCommand() *cobra.Command {
	var options sendOptions
	var preimage *protocol.Preimage
	command := newEndingCommand(&options, (*client.Client).GetReservation, func(command *cobra.Command, id protocol.TransferID, reservation *protocol.Transfer) (post protocol.Transfer, err error) {
		post = protocol.NewPost(id, reservation, reservation.Amount, preimage)
		if command.Flags().Changed("amount") || command.Flags().Changed("amount-major") {
			post.Amount, err = options.parseAmount(reservation.Currency)
		}
		return post, err
	})
	command.Use, command.Short = "post ID", "Settle all or a part of a reservation, as its payee"
	command.Long = `Settle a reservation, as its payee. Without an amount, all of it settles; otherwise the rest is released.
Every validator learns the preimage, also if the post is too late.

` + pendingExitStatuses
	command.Example = "  dovetail reservation post --devnet devnet --firm 0 --amount 1000 " + examplePendingID
	options.addAmountFlags(command)
	command.MarkFlagsMutuallyExclusive("amount", "amount-major")
	addHashFlag(command, "preimage", &preimage, "32 `bytes`, in hexadecimal, that open the hash lock")
	return command
}

func newReservationVoidCommand() *cobra.Command {
	command := newEndingCommand(new(sendOptions), (*client.Client).GetReservation, func(_ *cobra.Command, id protocol.TransferID, reservation *protocol.Transfer) (protocol.Transfer, error) {
		return protocol.NewVoid(id, reservation), nil
	})
	command.Use, command.Short = "void ID", "Release a reservation, as its payee"
	command.Long = "Release all of a reservation, as its payee.\n\n" + pendingExitStatuses
	command.Example = "  dovetail reservation void --devnet devnet --firm 0 " + examplePendingID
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
				err = printElements(command, page.Reservations, writePendingLine)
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
