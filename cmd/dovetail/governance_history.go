package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/governance"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newGovernanceHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "history",
		Short:   "List the proposals that took effect",
		Example: "  dovetail governance history --devnet devnet",
	}
	addListFlags(command, func(ctx context.Context, ledger *client.Client, query client.ListQuery) (client.Checkpoint, error) {
		page, err := ledger.ListProposals(ctx, query)
		if err != nil {
			return client.Checkpoint{}, err
		}
		return page.Checkpoint, printElements(command, page.Proposals, writeProposalRecord)
	})
	return command
}

func writeProposalRecord(output io.Writer, record *client.ProposalRecord) {
	var firms []protocol.FirmID
	for _, approval := range record.Approvals {
		firms = append(firms, approval.Firm)
	}
	fmt.Fprintf(output, "Proposal %d at height %d, %s: %q\n     submitted by firm %d with approvals for firms %v\n",
		record.Proposal.Sequence, record.Position.Height, wire.FormatTime(record.Timestamp), record.Proposal.Description, record.Firm, firms)
	governance.DescribeActions(output, record.Proposal.Actions)
}
