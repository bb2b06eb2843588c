package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/ceremony"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/governance"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

func newGovernanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "governance",
		Short: "Change members, stake, the beacon key, funding, credit limits and the protocol version",
		Long:  "Change members, stake, the beacon key, funding, credit limits and the protocol version. A proposal\nneeds the approval of firms with more than two thirds of stake.",
		Example: `  dovetail governance propose --devnet devnet --out proposal.json \
      --action 'fund account=F1-0 currency=USD amount=250000'
  dovetail governance inspect proposal.json
  for firm in 0 1 2; do
    dovetail governance sign proposal.json --devnet devnet --firm $firm --out approval-$firm.json
  done
  dovetail governance submit proposal.json approval-*.json --devnet devnet --firm 0`,
	}
	command.AddCommand(newGovernanceHistoryCommand())
	command.AddCommand(newProposeCommand(), newProposeActivationCommand(), newInspectProposalCommand(), newSignProposalCommand(), newSubmitProposalCommand(), newBeaconCommand())
	return command
}

func printProposal(command *cobra.Command, file *governance.ProposalFile, writtenPath string) error {
	report := map[string]any{"genesis_hash": file.Network, "proposal": file.Proposal, "digest": file.Digest()}
	return cli.Print(command, report, func(output io.Writer) {
		file.Describe(output)
		if writtenPath != "" {
			fmt.Fprintf(output, "Wrote %s\n", writtenPath)
		}
	})
}

// proposalFlags describe a proposal file to write.
type proposalFlags struct {
	validity   time.Duration
	outputFile string
}

func (f *proposalFlags) addFlags(command *cobra.Command) {
	command.Flags().DurationVar(&f.validity, "valid-for", 7*24*time.Hour, "time until the proposal expires")
	command.Flags().StringVar(&f.outputFile, "out", "", "proposal `file` to create")
	cli.RequireFlags(command, "out")
}

func (f *proposalFlags) writeProposal(command *cobra.Command, connection *cli.Connection, network protocol.Network, draft *governance.Draft, description string) error {
	if f.validity <= 0 {
		return fmt.Errorf("--valid-for is %s, expected a positive duration", f.validity)
	}
	status, err := queryLedger(command, connection, (*client.Client).GetStatus)
	if err != nil {
		return err
	}
	startTime := max(protocol.Time(time.Now().UnixMilli()), status.LedgerTime)
	file := &governance.ProposalFile{FormatVersion: protocol.FormatVersion, Network: network, Proposal: protocol.Proposal{
		Sequence: draft.Registry.GovernanceSequence, Expiry: startTime + protocol.Time(f.validity.Milliseconds()),
		Description: description, Actions: draft.Actions,
	}}
	if err := file.Check(); err != nil {
		return err
	}
	if err := file.CheckSize(len(draft.Registry.Firms)); err != nil {
		return err
	}
	if err := keys.EnsureJSON(f.outputFile, file, keys.PublicMode); err != nil {
		return err
	}
	return printProposal(command, file, f.outputFile)
}

func newProposeCommand() *cobra.Command {
	var flags draftFlags
	var output proposalFlags
	var description string
	command := &cobra.Command{
		Use:   "propose",
		Short: "Write a proposal file",
		Long: `Write a proposal file. Its actions apply in order, all together or not at all. It is valid only until
another proposal is applied.

` + actionSyntax,
		Example: `  dovetail governance propose --node https://v0.acme.example:7443 --access-key acme/access.pem \
      --genesis genesis.json --description 'Q3 stake review' --out proposal.json \
      --action 'set_stake validator=4 stake=1200' --action 'suspend_firm firm=7'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			draft, network, err := flags.buildDraft(command)
			if err != nil {
				return err
			}
			if err := draft.CheckSnapshot(); errors.Is(err, verify.ErrBeaconBound) {
				return fmt.Errorf("%w; these changes need a new beacon key, see 'dovetail governance beacon --help'", err)
			} else if err != nil {
				return err
			}
			return output.writeProposal(command, &flags.connection, network, draft, description)
		},
	}
	flags.addFlags(command)
	command.Flags().StringVar(&description, "description", "", "`text` that approvers see and sign")
	output.addFlags(command)
	cli.RequireFlags(command, "action")
	return command
}

func newInspectProposalCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "inspect PROPOSAL_FILE",
		Short:   "Show exactly what an approval of a proposal signs",
		Long:    "Show exactly what an approval of a proposal signs. It works offline, and refuses a file that holds\nany value that the signature would not cover.",
		Example: "  dovetail governance inspect proposal.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := inputfile.ReadPublicFile(arguments[0], governance.ParseProposal)
			if err != nil {
				return err
			}
			return printProposal(command, file, "")
		},
	}
}

// readProposal reads a proposal file and checks that it is for the network of connection.
func readProposal(connection *cli.Connection, path string) (*governance.ProposalFile, error) {
	genesis, err := connection.ReadGenesis()
	if err != nil {
		return nil, err
	}
	file, err := inputfile.ReadPublicFile(path, governance.ParseProposal)
	if err != nil {
		return nil, err
	}
	if file.Network != genesis.Hash() {
		return nil, fmt.Errorf("%s is for the network with genesis hash %s, expected %s", path, file.Network, genesis.Hash())
	}
	return file, nil
}

func newSignProposalCommand() *cobra.Command {
	var connection cli.Connection
	var firm uint16
	var expectedDigest protocol.Hash
	var firmDirectory, outputFile string
	command := &cobra.Command{
		Use:   "sign PROPOSAL_FILE",
		Short: "Approve a proposal, offline",
		Long:  "Approve a proposal, offline. A proposal that installs a beacon key is signed only if the firm's\ndirectory has its shares of that key.",
		Example: `  dovetail governance sign proposal.json --genesis genesis.json --firm 3 \
      --key acme/administration.pem --out approval-3.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := readProposal(&connection, arguments[0])
			if err != nil {
				return err
			}
			if command.Flags().Changed("digest") && file.Digest() != expectedDigest {
				return fmt.Errorf("%s has digest %s, but --digest is %s", arguments[0], file.Digest(), expectedDigest)
			}
			signer, err := connection.ReadSigner(protocol.FirmID(firm), protocol.RoleAdministration)
			if err != nil {
				return err
			}
			if firmDirectory == "" {
				firmDirectory = cmp.Or(signers.FindDirectory(connection.GetKeyPath(protocol.FirmID(firm), protocol.RoleAdministration)), ".")
			}
			if err := file.CheckBeaconShares(protocol.FirmID(firm), firmDirectory); err != nil {
				return err
			}
			approval, err := file.Approve(protocol.FirmID(firm), signer)
			if err != nil {
				return err
			}
			if err := keys.EnsureJSON(outputFile, approval, keys.PublicMode); err != nil {
				return err
			}
			return printProposal(command, file, outputFile)
		},
	}
	flags := command.Flags()
	flags.StringVar(&connection.GenesisFile, "genesis", "", "genesis `file`; a proposal for another network is refused")
	flags.StringVar(&connection.DevnetDirectory, "devnet", "", "`directory` of a development network, which supplies the defaults of --genesis and --key")
	connection.AddKeyFlag(command, protocol.RoleAdministration)
	flags.StringVar(&firmDirectory, "firm-dir", "", "the firm's private `directory`, with its beacon shares (default: that of --key)")
	flags.Uint16Var(&firm, "firm", 0, "the approving firm's `ID`")
	addTextFlag(command, "digest", &expectedDigest, "sign only if the proposal has this `digest`, from 'dovetail governance inspect'")
	flags.StringVar(&outputFile, "out", "", "approval `file` to create")
	cli.RequireFlags(command, "firm", "out")
	return command
}

func tallyApprovals(command *cobra.Command, connection *cli.Connection, file *governance.ProposalFile, paths []string) (*governance.Tally, error) {
	genesis, err := connection.ReadGenesis()
	if err != nil {
		return nil, err
	}
	return queryLedger(command, connection, func(ledger *client.Client, ctx context.Context) (*governance.Tally, error) {
		registry, err := ledger.GetRegistry(ctx)
		if err != nil {
			return nil, err
		}
		snapshot, err := ledger.GetSnapshot(ctx, genesis.Parameters.GetEpoch(registry.Height+1))
		if err != nil {
			return nil, err
		}
		return file.CollectApprovals(registry, snapshot, paths), nil
	})
}

// checkProposal returns the tally of the approvals at paths, and fails unless the ledger's current state allows the submission of file.
func checkProposal(command *cobra.Command, connection *cli.Connection, file *governance.ProposalFile, paths []string) (*governance.Tally, error) {
	if err := checkActivation(command, connection, file); err != nil {
		return nil, err
	}
	tally, err := tallyApprovals(command, connection, file, paths)
	if err != nil {
		return nil, err
	}
	writeIgnoredFiles(command.ErrOrStderr(), tally.Ignored)
	if !protocol.IsStakeQuorum(tally.ApprovedStake, tally.TotalStake) {
		return nil, fmt.Errorf("the %d valid approvals have stake %d of %d, expected more than two thirds", len(tally.Approvals), tally.ApprovedStake, tally.TotalStake)
	}
	return tally, nil
}

// sendGovernance is sendOperation, but accepts a conflict with an earlier run's operation that applies the proposal with other approvals.
func (f *operationFlags) sendGovernance(command *cobra.Command, payload *protocol.Governance) error {
	sendErr := f.sendOperation(command, protocol.OperationGovernance, codec.Encode(payload))
	if refusal, isDefinite := errors.AsType[*client.OutcomeError](sendErr); !isDefinite || refusal.Outcome.Code != client.CodeIDConflict {
		return sendErr
	}
	outcome, mayBePending, err := f.findAppliedProposal(command, &payload.Proposal)
	switch {
	case err != nil:
		return err
	case outcome != nil:
		return f.printOutcome(command, outcome)
	case mayBePending:
		return fmt.Errorf("%w: an earlier run may have applied the proposal: %s", client.ErrOutcomeUnknown, sendErr.Error())
	}
	return sendErr
}

func newSubmitProposalCommand() *cobra.Command {
	var flags operationFlags
	command := &cobra.Command{
		Use:   "submit PROPOSAL_FILE APPROVAL_FILE...",
		Short: "Submit a proposal with its approvals, and wait for the result",
		Long: `Submit a proposal with its approvals, and wait for the result. Any member can submit. An invalid
approval is named and left out. Funding, credit limits and suspensions apply at once. Changes to
validators, stake and the beacon key apply from the second next epoch; 'dovetail status' lists them.`,
		Example: `  dovetail governance submit proposal.json approval-*.json --firm 3 --key acme/administration.pem \
      --genesis genesis.json --node https://v0.acme.example:7443 --access-key acme/access.pem`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := readProposal(&flags.connection, arguments[0])
			if err != nil {
				return err
			}
			outcome, mayBePending, err := flags.findAppliedProposal(command, &file.Proposal)
			if err != nil {
				return err
			} else if outcome != nil {
				return flags.printOutcome(command, outcome)
			}
			tally, err := checkProposal(command, &flags.connection, file, arguments[1:])
			if _, isQueryError := errors.AsType[queryError](err); err != nil && !mayBePending && !isQueryError {
				return cli.MarkNoEffect(err)
			} else if err != nil {
				return err
			}
			return flags.sendGovernance(command, &protocol.Governance{Proposal: file.Proposal, Approvals: tally.Approvals})
		},
	}
	flags.addFlags(command)
	return command
}

func newBeaconCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "beacon",
		Short: "Generate a new beacon key, with no dealer",
		Long: `Generate a new beacon key with the steps of 'dovetail genesis'. The old key signs seeds until a
proposal has installed the new one, so an abandoned ceremony changes nothing.`,
		Example: `  dovetail governance beacon plan --devnet devnet --action 'remove_firm firm=3' --out plan.json
  dovetail governance beacon deal     --plan plan.json --firm-dir devnet/firms/0 --exchange exchange
  dovetail governance beacon review   --plan plan.json --firm-dir devnet/firms/0 --exchange exchange
  dovetail governance beacon answer   --plan plan.json --firm-dir devnet/firms/0 --exchange exchange
  dovetail governance beacon finalize --plan plan.json --firm-dir devnet/firms/0 --exchange exchange --out beacon.json
  dovetail governance propose --devnet devnet --out proposal.json \
      --action 'remove_firm firm=3' --action 'set_beacon_key file=beacon.json'`,
	}
	command.AddCommand(newBeaconPlanCommand())
	command.AddCommand(newCeremonyCommands(ceremonyKind{
		commandPath: "dovetail governance beacon", inputFlag: "plan", inputName: "plan", outputName: "beacon key",
		parseInput: func(data []byte) (*ceremony.Input, error) {
			parameters, err := governance.ParsePlan(data)
			return &ceremony.Input{Ceremony: parameters, BuildOutput: func(beacon protocol.BeaconKey) (any, protocol.Hash, error) {
				return governance.BeaconKeyFile{FormatVersion: protocol.FormatVersion, Beacon: beacon}, keys.HashBeaconKey(&beacon), nil
			}}, err
		},
	})...)
	return command
}

func newBeaconPlanCommand() *cobra.Command {
	var flags draftFlags
	var attempt uint32
	var outputFile string
	command := &cobra.Command{
		Use:   "plan",
		Short: "Write the participants and stakes of a new beacon key",
		Long: `Write the participants and stakes of a new beacon key: the registry after the given actions. The plan
says to which keys shares are encrypted, so each firm builds it from a validator that it trusts, and
the firms compare its hash.

` + actionSyntax,
		Example: "  dovetail governance beacon plan --devnet devnet --action 'remove_firm firm=3' --out plan.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			draft, network, err := flags.buildDraft(command)
			if err != nil {
				return err
			}
			plan := governance.NewPlan(network, &draft.Registry, attempt)
			ceremony, err := plan.NewCeremony()
			if err != nil {
				return err
			}
			if err := keys.EnsureJSON(outputFile, plan, keys.PublicMode); err != nil {
				return err
			}
			report := map[string]any{"path": outputFile, "ceremony_hash": ceremony.Hash, "participants": plan.Participants, "allocation": ceremony.Allocation}
			return cli.Print(command, report, func(output io.Writer) {
				rows := []string{"FIRM\tNAME\tSTAKE\tBEACON SHARES"}
				for _, participant := range plan.Participants {
					rows = append(rows, fmt.Sprintf("%d\t%q\t%d\t%d", participant.Firm, participant.Name, participant.Stake, len(ceremony.ListShareIndexes(participant.Firm))))
				}
				cli.WriteTable(output, rows)
				fmt.Fprintf(output, "Wrote %s\nCeremony hash: %s\n", outputFile, ceremony.Hash)
			})
		},
	}
	flags.addFlags(command)
	command.Flags().Uint32Var(&attempt, "attempt", 1, "raise it to get an unrelated key after an abandoned ceremony")
	command.Flags().StringVar(&outputFile, "out", "", "plan `file` to create")
	cli.RequireFlags(command, "out")
	return command
}
