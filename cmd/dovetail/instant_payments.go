package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func newSetInstantPaymentsCommand() *cobra.Command {
	var isOff bool
	command := &cobra.Command{
		Use:   "set-instant-payments",
		Short: "Announce that the firm accepts or rejects each instant payment to it",
		Long: `Announce that the firm accepts or rejects each instant payment to it. Within 10 s, connectors send
each pacs.008 with the local instrument INST as a reservation, which times out unless the firm answers.`,
		Example: `  dovetail firm set-instant-payments --devnet devnet --firm 1`,
	}
	command.Flags().BoolVar(&isOff, "off", false, "let instant payments settle without an answer again")
	return newAdministrationCommand(command, func(flags *operationFlags) ([]protocol.Action, error) {
		rules, err := queryRules(command, &flags.connection)
		if err != nil {
			return nil, err
		}
		if rules.LastActionType < protocol.ActionSetInstantPayments {
			return nil, errors.New("the network's protocol version has no reservations; governance must activate version 5")
		}
		return []protocol.Action{{Type: protocol.ActionSetInstantPayments, AnswersInstantPayments: !isOff}}, nil
	})
}
