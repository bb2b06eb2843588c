package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const queueSendExample = "  dovetail queue send --devnet devnet --from F0-1 --to F1-1 --currency USD --amount 1250 --until 2h"

func newQueueCommand() *cobra.Command {
	command := &cobra.Command{Use: "queue", Short: "Let a payment wait for funds or for an offsetting payment", Example: queueSendExample}
	command.AddCommand(newQueueSendCommand(), newQueueCancelCommand(), newWaitCommand("queue", "queued payment"), newQueueListCommand(), newPendingHistoryCommand("queue"))
	return command
}

func newQueueSendCommand() *cobra.Command {
	var priority protocol.Priority
	command := &cobra.Command{
		Use:   "send",
		Short: "Settle a payment at once, or else queue it",
		Long: `Settle a payment at once, or else queue it. The ledger settles a queued payment when funds arrive, or together
with payments that offset it. After the deadline, which is in ledger time and at most 24 hours ahead, it times out.
The status queued means that no money has moved yet; 'dovetail queue wait' shows the end.

` + pendingExitStatuses,
		Example: queueSendExample,
		Args:    cobra.NoArgs,
	}
	addCreationFlags(command, func(payment protocol.Transfer, deadline protocol.Time) protocol.Transfer {
		return protocol.NewQueueable(payment, deadline, priority)
	})
	command.Flags().TextVar(&priority, "priority", priority, "`priority`: urgent payments settle first and in order, normal ones in order while at most 32 wait, and low ones in any order")
	return command
}

func newQueueCancelCommand() *cobra.Command {
	command := newEndingCommand(new(sendOptions), (*client.Client).GetQueuedPayment, func(_ *cobra.Command, id protocol.TransferID, queued *protocol.Transfer) (protocol.Transfer, error) {
		return protocol.NewCancellation(id, queued), nil
	})
	command.Use, command.Short = "cancel ID", "Remove a payment from its queue"
	command.Long = "Remove a payment from its queue. The result unknown_queued_payment means that it has ended, and may have settled.\n\n" + pendingExitStatuses
	command.Example = "  dovetail queue cancel --devnet devnet --firm 0 " + examplePendingID
	return command
}

// readQueues returns all queued payments of firm by account, priority and position.
func readQueues(ctx context.Context, ledger *client.Client, firm protocol.FirmID) (payments []client.QueuedPayment, _ error) {
	for query, isLastPage := (client.QueueQuery{Firm: firm}), false; !isLastPage; {
		page, err := ledger.ListQueue(ctx, query)
		if err != nil {
			return nil, err
		}
		payments, query.Cursor, isLastPage = append(payments, page.Payments...), page.Next, page.Next == ""
	}
	priorities := protocol.ListPriorities()
	slices.SortFunc(payments, func(left, right client.QueuedPayment) int {
		return cmp.Or(cmp.Compare(left.Transfer.Debit, right.Transfer.Debit),
			cmp.Compare(slices.Index(priorities[:], left.Transfer.Priority), slices.Index(priorities[:], right.Transfer.Priority)),
			cmp.Compare(left.Position.Height, right.Position.Height), cmp.Compare(left.Position.Index, right.Position.Index))
	})
	return payments, nil
}

// printQueue prints the payments of one account, and in text first its funds.
func printQueue(ctx context.Context, command *cobra.Command, ledger *client.Client, payments []client.QueuedPayment) error {
	if !cli.IsJSON(command) {
		account, err := ledger.GetAccount(ctx, payments[0].Transfer.Debit)
		if err != nil {
			return err
		}
		var queued client.Total
		for index := range payments {
			queued = queued.Add(payments[index].Transfer.Amount)
		}
		fmt.Fprintf(command.OutOrStdout(), "%s  queued %s  available %s  reserved %s  credit limit %s\n", account.ID, money.FormatMoney(queued.Int(), account.Currency),
			formatAvailable(account), formatMoney(account.Reserved, account.Currency), formatMoney(account.CreditLimit, account.Currency))
	}
	return printElements(command, payments, writePendingLine)
}

func newQueueListCommand() *cobra.Command {
	var connection cli.Connection
	var firm protocol.FirmID
	command := &cobra.Command{
		Use:     "list",
		Short:   "List each queue of a firm in order, with its account's reserved and available funds",
		Example: "  dovetail queue list --devnet devnet --firm 0",
		Args:    cobra.NoArgs,
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, _ []string) error {
			payments, err := readQueues(ctx, ledger, firm)
			for start, end := 0, 1; err == nil && start < len(payments); end++ {
				if end == len(payments) || payments[end].Transfer.Debit != payments[start].Transfer.Debit {
					err, start = printQueue(ctx, command, ledger, payments[start:end]), end
				}
			}
			return err
		}),
	}
	connection.AddFlags(command)
	addFirmFlag(command, &firm, "`ID` of the paying firm")
	return command
}
