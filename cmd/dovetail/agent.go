package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Fund and defund accounts as a currency's settlement agent",
		Long: `Fund and defund accounts as a currency's settlement agent. Governance appoints one payment key for each
currency, with the action set_settlement_agent. That key needs no approval of another firm.`,
		Example: "  dovetail agent fund --devnet devnet --firm 3 --account F1-1 --currency USD --amount-major 5000",
	}
	command.AddCommand(newAgentListCommand(),
		newAgentTransferCommand("fund", "Credit an account with money that was deposited outside the ledger", protocol.NewFunding),
		newAgentTransferCommand("defund", "Debit an account with money that is paid out outside the ledger", protocol.NewDefunding))
	return command
}

type agentTransferBuilder func(protocol.TransferID, protocol.AccountID, protocol.Currency, protocol.Amount, []byte) protocol.Transfer

func newAgentTransferCommand(name, summary string, buildTransfer agentTransferBuilder) *cobra.Command {
	var options sendOptions
	var firm protocol.FirmID
	var account protocol.AccountID
	command := &cobra.Command{
		Use:     name,
		Short:   summary,
		Long:    summary + ".\n\n" + sendExitStatuses,
		Example: "  dovetail agent " + name + ` --devnet devnet --firm 3 --account F1-1 --currency USD --amount-major 5000 --reference "wire 7731"`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			payment, err := options.parsePayment(command)
			if err != nil {
				return err
			}
			transfer := buildTransfer(payment.ID, account, payment.Currency, payment.Amount, payment.Reference)
			if err := transfer.Validate(); err != nil {
				return cli.MarkNoEffect(err)
			}
			return options.runSend(command, firm, &transfer, func(ctx context.Context, ledger *client.Client) (client.Outcome, error) {
				return ledger.Send(ctx, transfer)
			})
		},
	}
	options.addSingleTransferFlags(command)
	addFirmFlag(command, &firm, "`ID` of the agent's firm")
	addTextFlag(command, "account", &account, "`account` to "+name+", such as F1-1")
	command.Flags().StringVar(&options.currency, "currency", "", "currency `code` of the account, such as USD")
	cli.RequireFlags(command, "account", "currency")
	return command
}

func newAgentListCommand() *cobra.Command {
	connection := cli.Connection{Timeout: defaultReadTimeout}
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the settlement agents and their limits",
		Example: "  dovetail agent list --devnet devnet",
		Args:    cobra.NoArgs,
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, _ []string) error {
			registry, err := ledger.GetRegistry(ctx)
			if err != nil {
				return err
			}
			agents := append([]protocol.SettlementAgent{}, registry.SettlementAgents...)
			return cli.Print(command, agents, func(output io.Writer) {
				rows := []string{"CURRENCY\tFIRM\tMAX AMOUNT\tDAILY LIMIT\tFUNDED TODAY\tDEFUNDED TODAY\tKEY"}
				for _, agent := range agents {
					usage := "-\t-" // Only the agent and the operator see it.
					if totals, isShown := registry.AgentTotals[agent.Currency]; isShown {
						usage = formatMoney(totals.Funded, agent.Currency) + "\t" + formatMoney(totals.Defunded, agent.Currency)
					}
					rows = append(rows, fmt.Sprintf("%s\t%d\t%s\t%s\t%s\t%s", agent.Currency, agent.Firm,
						formatMoney(agent.MaxAmount, agent.Currency), formatMoney(agent.DailyLimit, agent.Currency), usage, agent.PublicKey))
				}
				cli.WriteTable(output, rows)
			})
		}),
	}
	connection.AddFlags(command)
	return command
}
