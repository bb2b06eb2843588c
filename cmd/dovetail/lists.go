package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
)

// printElements prints each of elements as text, or as one line of JSON.
func printElements[T any](command *cobra.Command, elements []T, writeText func(io.Writer, *T)) error {
	for index := range elements {
		if err := cli.Print(command, &elements[index], func(output io.Writer) { writeText(output, &elements[index]) }); err != nil {
			return err
		}
	}
	return nil
}

// addListFlags makes command call printPage for each page up to the head, and returns the connection of its flags.
func addListFlags(command *cobra.Command, printPage func(context.Context, *client.Client, client.ListQuery) (client.Checkpoint, error)) *cli.Connection {
	var connection cli.Connection
	var query client.ListQuery
	connection.AddFlags(command)
	command.Flags().Uint64Var(&query.FromHeight, "from-height", 0, "start with the block at this `height`")
	command.Args = cobra.NoArgs
	command.RunE = runWithClient(&connection, func(ctx context.Context, _ *cobra.Command, ledger *client.Client, _ []string) error {
		for {
			progress, err := printPage(ctx, ledger, query)
			if err != nil || !progress.HasMore {
				return err
			}
			query = client.ListQuery{Cursor: progress.Next}
		}
	})
	return &connection
}
