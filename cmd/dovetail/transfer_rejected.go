package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentrun"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newTransferRejectedCommand() *cobra.Command {
	var firm protocol.FirmID
	command := &cobra.Command{
		Use:     "rejected",
		Short:   "List a firm's transfers that have a position and were rejected",
		Example: "  dovetail transfer rejected --devnet devnet --firm 0 --from-height 100",
	}
	addFirmFlag(command, &firm, "`ID` of the firm")
	addListFlags(command, func(ctx context.Context, ledger *client.Client, query client.ListQuery) (client.Checkpoint, error) {
		page, err := ledger.ListRejections(ctx, firm, query)
		if err != nil {
			return client.Checkpoint{}, err
		}
		payments := slices.DeleteFunc(page.Transfers, func(record client.TransferRecord) bool { return paymentrun.IsMarker(record.Transfer) })
		return page.Checkpoint, printElements(command, payments, writeRecordLine)
	})
	return command
}

func writeRecordLine(output io.Writer, record *client.TransferRecord) {
	fmt.Fprintf(output, "%s  %d/%d  %s  %s  %s\n", wire.FormatTime(record.Timestamp), record.Position.Height, record.Position.Index,
		record.ID, record.Result, describePayment(record.Transfer))
}
