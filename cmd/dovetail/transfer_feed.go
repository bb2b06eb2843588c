package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
)

func newTransferFeedCommand() *cobra.Command {
	var connection cli.Connection
	var query client.FeedQuery
	var shouldFollow bool
	var encryption encryptionFlags
	command := &cobra.Command{
		Use:   "feed",
		Short: "List a firm's debits and credits in ledger order",
		Long: `List a firm's debits and credits in ledger order, one on each line, with amounts in minor units.

The first field of a line ("next" with --json) is the cursor that resumes after it, at any validator,
with no gap and no repetition.`,
		Example: `  # Everything so far, then each new payment as soon as it is certified.
  dovetail transfer feed --devnet devnet --firm 1 --follow

  # Resume after the last line that was processed.
  dovetail transfer feed --devnet devnet --firm 1 --cursor 4096 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := connection.BuildConfig()
			if err != nil {
				return err
			}
			ledger, err := client.New(config)
			if err != nil {
				return err
			}
			ctx, cancel := connection.NewContext(command)
			defer cancel()
			output := bufio.NewWriter(command.OutOrStdout())
			references := encryption.newReader(ctx, command, &connection, ledger, query.Firm)
			printPage := func(page *client.FeedPage) error {
				query.Cursor, query.FromHeight = page.Next, 0
				references.forgetKeys()
				for index := range page.Movements {
					references.decrypt(page.Movements[index].Transfer)
					if cli.IsJSON(command) {
						_ = json.NewEncoder(output).Encode(&page.Movements[index]) // Flush returns the error
					} else {
						fmt.Fprintf(output, "%-10s %-12s ", page.Movements[index].Next, page.Movements[index].Account)
						writeMovement(output, &page.Movements[index])
					}
				}
				return output.Flush()
			}
			if err := readFeedToHead(ctx, ledger, query, printPage); err != nil {
				return err
			}
			if !shouldFollow {
				return nil
			}
			// The first pages showed that the configuration works; from here on, outages are waited out.
			config.ReadAttempts, config.MinHeight = 0, ledger.MinHeight()
			if ledger, err = client.New(config); err == nil {
				references.ledger = ledger
				err = ledger.FollowFeed(ctx, query, printPage)
			}
			if ctx.Err() == nil {
				return err
			}
			return nil
		},
	}
	connection.AddFlags(command)
	encryption.addFlags(command)
	addFirmFlag(command, &query.Firm, "`ID` of the firm")
	flags := command.Flags()
	flags.Uint64Var((*uint64)(&query.Cursor), "cursor", 0, "resume at this `cursor`")
	flags.Uint64Var(&query.FromHeight, "from-height", 0, "start with the block at this `height`")
	flags.BoolVarP(&shouldFollow, "follow", "f", false, "keep printing new movements until interrupted")
	command.MarkFlagsMutuallyExclusive("cursor", "from-height")
	return command
}

// readFeedToHead calls onPage for each page up to the head. It requests the next page meanwhile.
func readFeedToHead(ctx context.Context, ledger *client.Client, query client.FeedQuery, onPage func(*client.FeedPage) error) error {
	page, err := ledger.GetFeed(ctx, query)
	for err == nil && page.HasMore {
		current, handled := page, make(chan error, 1)
		go func() { handled <- onPage(current) }()
		query.Cursor, query.FromHeight = page.Next, 0
		page, err = ledger.GetFeed(ctx, query)
		err = errors.Join(err, <-handled)
	}
	if err != nil {
		return err
	}
	return onPage(page)
}

func writeMovement(output io.Writer, movement *client.Movement) {
	movementType, counterparty := paymentcsv.DescribeMovement(movement)
	fmt.Fprintf(output, "%s  %-10s %-9s %+14d %s  balance %-14d", wire.FormatTime(movement.Timestamp),
		fmt.Sprintf("%d/%d", movement.Position.Height, movement.Position.Index), movementType, movement.Amount, movement.Currency, movement.Balance)
	if transfer := movement.Transfer; transfer != nil {
		fmt.Fprintf(output, " %-10s %s", counterparty, transfer.GetPaymentKey().ID)
		if len(transfer.Reference) > 0 {
			fmt.Fprint(output, " ", quoteReference(transfer.Reference, 60))
		}
		if transfer.ReturnOf != nil {
			fmt.Fprintf(output, " returns %s", transfer.ReturnOf)
		}
	} else if funding := movement.Funding; funding != nil {
		fmt.Fprintf(output, " %-10s %s %.60q", fmt.Sprint("agent ", funding.Firm), funding.ID, funding.Reference)
	}
	fmt.Fprintln(output)
}
