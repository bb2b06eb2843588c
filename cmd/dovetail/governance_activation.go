package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/governance"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newProposeActivationCommand() *cobra.Command {
	flags := draftFlags{connection: cli.Connection{Timeout: registryCommandTimeout}}
	var output proposalFlags
	command := &cobra.Command{
		Use:   "propose-activation VERSION",
		Short: "Write the proposal that activates the next protocol version",
		Long: fmt.Sprintf(`Write the proposal that activates the next protocol version. Firms sign and submit it like any other,
and the version applies from the second next epoch. A validator that lacks it then stops until it is upgraded.

This command and 'submit' refuse unless validators with %d%% of stake are reachable and support the version,
and name the firms that are not ready. See docs/upgrades.md.`, governance.MinReadyStakePercent),
		Example: `  dovetail governance propose-activation 2 --node https://v0.acme.example:7443 \
      --access-key acme/access.pem --genesis genesis.json --out proposal.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			version, err := protocol.ParseVersion(arguments[0])
			if err != nil {
				return err
			}
			draft, network, err := flags.buildDraft(command)
			if err != nil {
				return err
			}
			upgrade, err := planUpgrade(command, &flags.connection, version)
			if err != nil {
				return err
			}
			return output.writeProposal(command, &flags.connection, network, draft, upgrade.Describe(network))
		},
	}
	flags.connection.AddFlags(command)
	output.addFlags(command)
	return command
}

// planUpgrade fails unless version can be activated safely now. It names the firms whose validators would stop.
func planUpgrade(command *cobra.Command, connection *cli.Connection, version protocol.Version) (protocol.Upgrade, error) {
	versions, err := queryLedger(command, connection, (*client.Client).GetVersions)
	if client.GetCode(err) == client.CodeUnknownRoute {
		return protocol.Upgrade{}, fmt.Errorf("the validator runs a release that supports only protocol version 1; upgrade the validators first: %w", err)
	} else if err != nil {
		return protocol.Upgrade{}, err
	}
	upgrade, err := governance.PlanUpgrade(versions, version)
	if err == nil {
		writeUnreadyFirms(command.ErrOrStderr(), versions)
	}
	return upgrade, err
}

// checkActivation is planUpgrade for a proposal file, and accepts one that activates nothing.
func checkActivation(command *cobra.Command, connection *cli.Connection, file *governance.ProposalFile) (err error) {
	if upgrade, isUpgrade := file.Proposal.FindUpgrade(file.Network); isUpgrade {
		_, err = planUpgrade(command, connection, upgrade.Version)
	}
	return err
}

func writeUnreadyFirms(output io.Writer, versions *client.Versions) {
	for _, line := range governance.DescribeUnreadyFirms(versions) {
		fmt.Fprintf(output, "not ready    %s\n", line)
	}
}

// writeVersions writes the lines of 'dovetail status'. versions is nil for a caller that may not read them.
func writeVersions(output io.Writer, versions *client.Versions) {
	if versions == nil {
		return
	}
	fmt.Fprintf(output, "protocol     version %s; %s of stake is ready for version %s\n", versions.Active, governance.FormatStake(versions.ReadyStake, versions), versions.Active.Next())
	if pending := versions.Pending; pending != nil {
		fmt.Fprintf(output, "pending      from epoch %d (height %d): protocol version %s, which needs release %q or later\n", pending.Epoch, pending.FirstHeight, pending.Version, pending.Release)
	}
	fmt.Fprintf(output, "release      %q here, up to version %s\n", versions.Release, versions.LatestVersion)
	for _, group := range versions.Releases {
		fmt.Fprintf(output, "release      %q, up to version %s: validators %s, %s of all stake\n",
			group.Release, group.LatestVersion, governance.FormatValidators(group.Validators), governance.FormatStake(group.Stake, versions))
	}
	// Until a release has the next version, every firm would be listed.
	if versions.ReadyStake > 0 || versions.Pending != nil {
		writeUnreadyFirms(output, versions)
	}
}
