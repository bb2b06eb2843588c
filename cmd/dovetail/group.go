package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/groupfile"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// defaultGroupLifetime leaves time to pass files between firms.
const defaultGroupLifetime = 15 * time.Minute

func newGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "group",
		Short: "Settle several transfers together or not at all, also across firms and currencies",
		Long: `Settle several transfers together or not at all. Each firm that a leg debits signs the whole group: one
sends it, and each other gives that firm an approval file.`,
		Example: `  dovetail group create --devnet devnet --out deal.json \
    --leg 'from=F0-1 to=F1-1 currency=USD amount=1100' --leg 'from=F1-2 to=F0-2 currency=USD amount=1000'
  dovetail group approve deal.json --devnet devnet --firm 1 --digest DIGEST --out deal.approval-1
  dovetail group send deal.json deal.approval-1 --devnet devnet --firm 0 --digest DIGEST`,
	}
	command.AddCommand(newGroupCreateCommand(), newGroupInspectCommand(), newGroupApproveCommand(), newGroupSendCommand())
	return command
}

func parseLeg(text string) (leg protocol.Transfer, err error) {
	var reference string
	leg.ID = client.NewTransferID()
	fields := cli.NewFields(text)
	fields.Parse("from", &leg.Debit)
	fields.Parse("to", &leg.Credit)
	fields.Parse("currency", &leg.Currency)
	fields.Parse("amount", &leg.Amount)
	fields.ParseOptional("id", &leg.ID)
	fields.ParseOptional("reference", &reference)
	leg.Reference = []byte(reference)
	return leg, fields.Finish()
}

func newGroupCreateCommand() *cobra.Command {
	var connection cli.Connection
	var legs []string
	var lifetime time.Duration
	var outputFile string
	command := &cobra.Command{
		Use:   "create",
		Short: "Write the file of a group",
		Long: `Write the file of a group. Each --leg is

  from=ACCOUNT to=ACCOUNT currency=XXX amount=MINOR_UNITS [id=UUID] [reference=WORD]

Legs are executed in order, so a leg can spend what an earlier one credits.`,
		Example: `  dovetail group create --devnet devnet --out deal.json \
    --leg 'from=F0-1 to=F1-1 currency=USD amount=1100' --leg 'from=F1-500 to=F0-500 currency=EUR amount=1000'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if lifetime <= 0 {
				return fmt.Errorf("--expiry is %s, expected more than 0", lifetime)
			}
			genesis, err := connection.ReadGenesis()
			if err != nil {
				return err
			}
			file := &groupfile.File{FormatVersion: protocol.FormatVersion, Network: genesis.Hash()}
			file.Group.Expiry = protocol.Time(time.Now().Add(lifetime).UnixMilli())
			for _, text := range legs {
				leg, err := parseLeg(text)
				if err != nil {
					return fmt.Errorf("--leg %q: %w", text, err)
				}
				file.Group.Legs = append(file.Group.Legs, leg)
			}
			if err := file.Group.Validate(); err != nil {
				return err
			}
			if err := keys.EnsureJSON(outputFile, file, keys.PublicMode); err != nil {
				return err
			}
			return printGroup(command, file)
		},
	}
	addGenesisFlags(command, &connection)
	command.Flags().StringArrayVar(&legs, "leg", nil, "one `transfer`; repeat the flag for each")
	command.Flags().DurationVar(&lifetime, "expiry", defaultGroupLifetime, "ledger time after which the group can no longer settle")
	command.Flags().StringVar(&outputFile, "out", "", "new `file` for the group")
	cli.RequireFlags(command, "leg", "out")
	return command
}

func newGroupInspectCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "inspect FILE",
		Short:   "Show a group's legs, expiry and digest",
		Example: "  dovetail group inspect deal.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := inputfile.ReadPublicFile(arguments[0], groupfile.Parse)
			if err != nil {
				return err
			}
			return printGroup(command, file)
		},
	}
}

// groupSigningFlags are the flags of a command that signs a group.
type groupSigningFlags struct {
	connection cli.Connection
	firm       protocol.FirmID
	digest     protocol.Hash
}

func (f *groupSigningFlags) addFlags(command *cobra.Command) {
	f.connection.AddKeyFlag(command, protocol.RolePayment)
	addFirmFlag(command, &f.firm, "`ID` of the firm that signs")
	addTextFlag(command, "digest", &f.digest, "`digest` that 'group inspect' showed with the legs that you reviewed")
	cli.RequireFlags(command, "digest")
}

// readGroup returns the group at path, if it is the reviewed one and for this network.
func (f *groupSigningFlags) readGroup(path string) (*groupfile.File, error) {
	genesis, err := f.connection.ReadGenesis()
	if err != nil {
		return nil, err
	}
	file, err := inputfile.ReadPublicFile(path, groupfile.Parse)
	switch {
	case err != nil:
		return nil, err
	case file.Network != genesis.Hash():
		return nil, fmt.Errorf("%s is for the network with genesis hash %s, expected %s", path, file.Network, genesis.Hash())
	case file.ComputeDigest() != f.digest:
		return nil, fmt.Errorf("%s does not have the digest of --digest; review it with 'dovetail group inspect'", path)
	}
	return file, nil
}

func newGroupApproveCommand() *cobra.Command {
	var flags groupSigningFlags
	var outputFile string
	command := &cobra.Command{
		Use:   "approve FILE",
		Short: "Sign a group offline, for the firm that will send it",
		Long: `Sign a group offline. With the approval, another firm of the group can settle it at any time until its
expiry. To withdraw it, use the ID of one of your legs for another transfer, or revoke the key.`,
		Example: "  dovetail group approve deal.json --devnet devnet --firm 1 --digest DIGEST --out deal.approval-1",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := flags.readGroup(arguments[0])
			if err != nil {
				return err
			}
			signer, err := flags.connection.ReadSigner(flags.firm, protocol.RolePayment)
			if err != nil {
				return err
			}
			approval := groupfile.Approval{FormatVersion: protocol.FormatVersion, Digest: flags.digest}
			if approval.Approval, err = file.Group.Approve(file.Network, flags.firm, signer); err != nil {
				return err
			}
			if err := keys.EnsureJSON(outputFile, &approval, keys.PublicMode); err != nil {
				return err
			}
			return cli.Printf(command, &approval, "Wrote %s: the approval of firm %d, valid until %s.", outputFile, flags.firm, wire.FormatTime(file.Group.Expiry))
		},
	}
	addGenesisFlags(command, &flags.connection)
	flags.addFlags(command)
	command.Flags().StringVar(&outputFile, "out", "", "new `file` for the approval")
	cli.RequireFlags(command, "out")
	return command
}

func newGroupSendCommand() *cobra.Command {
	flags := groupSigningFlags{connection: cli.Connection{Timeout: defaultSendTimeout}}
	command := &cobra.Command{
		Use:   "send FILE [APPROVAL...]",
		Short: "Sign a group, send it with the other firms' approvals, and wait for the final outcome",
		Long: `Sign a group, send it with the approval of each other firm that it debits, and wait for the final outcome.
Repeating the command is safe.

Exit status: 0 if every leg settled; 1 if nothing was sent; 4 if the group was rejected, refused or expired, so
that no leg settled; 5 if the outcome is unknown or could not be written, in which case run the same command again.`,
		Example: "  dovetail group send deal.json deal.approval-1 --devnet devnet --firm 0 --digest DIGEST",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			state := sendState{mayHaveEffect: true, hasFixedExpiry: true,
				advice: "the group may have settled or may still, also through an earlier run or another firm, so repeat the command"}
			return state.classifyError(flags.sendGroup(command, state, arguments[0], arguments[1:]))
		},
	}
	flags.connection.AddFlags(command)
	flags.addFlags(command)
	return command
}

func (f *groupSigningFlags) sendGroup(command *cobra.Command, state sendState, path string, approvalPaths []string) error {
	file, err := f.readGroup(path)
	if err != nil {
		return cli.MarkNoEffect(err)
	}
	approvals, err := file.ReadApprovals(approvalPaths)
	if err == nil {
		_, err = file.Group.BuildTransaction(file.Network, f.firm, approvals)
	}
	if err != nil {
		return cli.MarkNoEffect(err)
	}
	config, err := f.connection.BuildSigningConfig(f.firm, protocol.RolePayment)
	if err != nil {
		return err
	}
	// After a refusal, an earlier run or another firm could settle the group once the account is opened.
	config.CertifyRejections = true
	ledger, err := client.New(config)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := f.connection.NewContext(command)
	defer cancel()
	outcomes, err := ledger.SendGroup(ctx, &file.Group, approvals...)
	if failure, hasOutcome := errors.AsType[*client.OutcomeError](err); err != nil && (!hasOutcome || !state.isFinal(&failure.Outcome)) {
		return err
	}
	printErr := cli.Print(command, client.SubmitResponse{Results: outcomes}, func(output io.Writer) {
		for index := range outcomes {
			fmt.Fprintf(output, "leg %d: %s\n", index, describeOutcome(&outcomes[index]))
		}
	})
	if err == nil && printErr != nil {
		return fmt.Errorf("the group settled, but writing its outcome failed: %w", printErr)
	}
	return err
}

// printGroup quotes the references, which another firm chose.
func printGroup(command *cobra.Command, f *groupfile.File) error {
	summary := struct {
		*groupfile.File
		Firms  []protocol.FirmID `json:"firms"`
		Digest protocol.Hash     `json:"digest"`
	}{f, f.Group.ListFirms(), f.ComputeDigest()}
	return cli.Print(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "Network: %s\nExpires: %s\nSigners: firms %v\n", f.Network, wire.FormatTime(f.Group.Expiry), summary.Firms)
		for index := range f.Group.Legs {
			leg := &f.Group.Legs[index]
			fmt.Fprintf(output, "  leg %d: %s, ID %s, reference %q\n", index, describePayment(leg), leg.ID, leg.Reference)
		}
		fmt.Fprintf(output, "Digest:  %s\n", summary.Digest)
	})
}
