package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/ceremony"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/launch"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func newGenesisCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "genesis",
		Short: "Launch a network with no trusted party",
		Long: `Launch a network with no trusted party. Every firm runs each step itself, and the firms exchange the
resulting files between steps. No exchanged file holds a secret in the clear.`,
		Example: `  dovetail keys init --firm-dir acme --validators 1
  dovetail genesis member --firm-dir acme --network clearing --name Acme \
      --validator 'address=v0.acme.example:7401 stake=100' --out members/acme.json
  dovetail genesis assemble --network clearing --out members.json members/*.json
  dovetail genesis deal     --members members.json --firm-dir acme --exchange exchange
  dovetail genesis review   --members members.json --firm-dir acme --exchange exchange
  dovetail genesis answer   --members members.json --firm-dir acme --exchange exchange
  dovetail genesis finalize --members members.json --firm-dir acme --exchange exchange --out genesis.json
  dovetail genesis status   --members members.json --exchange exchange`,
	}
	command.AddCommand(newGenesisMemberCommand(), newGenesisAssembleCommand(), newGenesisInspectCommand(), newGenesisPublicCommand())
	command.AddCommand(newCeremonyCommands(ceremonyKind{
		commandPath: "dovetail genesis", inputFlag: "members", inputName: "member list", outputName: "genesis", parseInput: parseGenesisCeremony,
	})...)
	return command
}

func parseGenesisCeremony(data []byte) (*ceremony.Input, error) {
	list, err := launch.ParseMemberList(data)
	if err != nil {
		return nil, err
	}
	parameters, err := list.NewCeremony()
	return &ceremony.Input{Ceremony: parameters, BuildOutput: func(beacon protocol.BeaconKey) (any, protocol.Hash, error) {
		genesis := list.BuildGenesis(beacon)
		return genesis, protocol.Hash(genesis.Hash()), verify.CheckGenesis(genesis)
	}}, err
}

func newGenesisMemberCommand() *cobra.Command {
	var firm firmDirectoryFlags
	var member launch.Member
	var validators, accounts []string
	var currencies currencyFlags
	var outputFile string
	command := &cobra.Command{
		Use:   "member",
		Short: "Write the firm's signed member file",
		Long: `Write the firm's signed member file: its public keys, validators and opening accounts. Give one
--validator for each key directory in the firm's directory, in numeric order. The same file, without
--accounts, admits a firm to a running network.`,
		Example: `  dovetail genesis member --firm-dir acme --network clearing --name Acme --out members/acme.json \
      --validator 'address=v0.acme.example:7401 stake=600' \
      --validator 'address=v1.acme.example:7401 stake=400' \
      --accounts 'first=0 count=100 currency=USD balance=5000000 credit_limit=0'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for _, role := range keys.Roles {
				public, err := signers.ReadPublicKey(firm.getKeyPath(role))
				if err != nil {
					return err
				}
				member.Keys = append(member.Keys, protocol.FirmKey{Role: role, PublicKey: public})
			}
			if member.Validators, err = buildMemberValidators(firm.directory, member.NetworkName, validators); err != nil {
				return err
			}
			if member.Accounts, err = parseMemberAccounts(accounts, &currencies); err != nil {
				return err
			}
			signer, err := signers.Open(firm.getKeyPath(protocol.RoleAdministration))
			if err != nil {
				return err
			}
			if err := cmp.Or(member.Sign(signer), member.Check(member.NetworkName)); err != nil {
				return err
			}
			if err := keys.EnsureJSON(outputFile, &member, keys.PublicMode); err != nil {
				return err
			}
			return cli.Printf(command, map[string]any{"path": outputFile, "member_hash": member.Hash()},
				"Wrote %s\nMember hash: %s", outputFile, member.Hash())
		},
	}
	firm.addFlags(command)
	currencies.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&member.NetworkName, "network", "", "network `name`")
	flags.StringVar(&member.Name, "name", "", "the firm's `name`")
	flags.StringArrayVar(&validators, "validator", nil, "`fields` of one validator: address=HOST:PORT stake=N")
	flags.StringArrayVar(&accounts, "accounts", nil, "`fields` of one account range: first=N count=N currency=XXX [balance=N] [credit_limit=N], in minor units")
	flags.StringVar(&outputFile, "out", "", "member `file` to create")
	cli.RequireFlags(command, "network", "name", "out")
	return command
}

func buildMemberValidators(firmDirectory, networkName string, flagValues []string) ([]launch.Validator, error) {
	paths, err := keys.ListValidatorDirectories(firmDirectory)
	if err != nil {
		return nil, err
	}
	if len(paths) != len(flagValues) {
		return nil, fmt.Errorf("%s has %d validator key directories, but --validator is given %d times", firmDirectory, len(paths), len(flagValues))
	}
	validators := make([]launch.Validator, len(paths))
	for index, path := range paths {
		fields := cli.NewFields(flagValues[index])
		fields.Parse("address", &validators[index].Address)
		fields.Parse("stake", &validators[index].Stake)
		if err := fields.Finish(); err != nil {
			return nil, fmt.Errorf("--validator %q: %w", flagValues[index], err)
		}
		directory, err := keys.LoadDirectory(path)
		if err != nil {
			return nil, err
		}
		if len(directory.Validators) != 1 {
			return nil, fmt.Errorf("%s has %d validator key sets, expected 1", path, len(directory.Validators))
		}
		validators[index].Registration = directory.Validators[0].BuildRegistration(networkName)
	}
	return validators, nil
}

func parseMemberAccounts(flagValues []string, currencies *currencyFlags) ([]launch.Accounts, error) {
	ranges := make([]launch.Accounts, len(flagValues))
	for index, text := range flagValues {
		fields := cli.NewFields(text)
		fields.Parse("first", &ranges[index].First)
		fields.Parse("count", &ranges[index].Count)
		fields.Parse("currency", &ranges[index].Currency)
		fields.ParseOptional("balance", &ranges[index].Balance)
		fields.ParseOptional("credit_limit", &ranges[index].CreditLimit)
		if err := cmp.Or(fields.Finish(), currencies.checkCurrency(ranges[index].Currency)); err != nil {
			return nil, fmt.Errorf("--accounts %q: %w", text, err)
		}
	}
	slices.SortFunc(ranges, func(a, b launch.Accounts) int { return cmp.Compare(a.First, b.First) })
	return ranges, nil
}

// timingFlags are the genesis parameters that a user can set.
type timingFlags struct {
	roundInterval time.Duration
	epochRounds   uint32
}

func (f *timingFlags) addFlags(command *cobra.Command, defaults protocol.Parameters) {
	command.Flags().DurationVar(&f.roundInterval, "round-interval", time.Duration(defaults.RoundIntervalMillis)*time.Millisecond, "time between blocks")
	command.Flags().Uint32Var(&f.epochRounds, "epoch-rounds", defaults.EpochRounds, "rounds in an epoch")
}

func (f *timingFlags) apply(parameters protocol.Parameters) protocol.Parameters {
	parameters.RoundIntervalMillis = uint32(min(max(f.roundInterval.Milliseconds(), 0), math.MaxUint32))
	parameters.EpochRounds = f.epochRounds
	return parameters
}

func newGenesisAssembleCommand() *cobra.Command {
	var timing timingFlags
	var networkName, outputFile string
	command := &cobra.Command{
		Use:   "assemble MEMBER_FILE...",
		Short: "Check the member files and write the member list",
		Long: `Check the member files and write the member list. If a file is invalid, it is named and no list is
written. Firm IDs follow the order of names, so every firm gets the same list from the same files.

Stakes and opening balances are each firm's own claims. Compare them with the consortium's agreement,
and compare the list's hash with the other firms, before you deal.`,
		Example: "  dovetail genesis assemble --network clearing --out members.json members/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			list, err := launch.Assemble(timing.apply(protocol.NewParameters(networkName)), paths)
			if err != nil {
				return err
			}
			if err := keys.EnsureJSON(outputFile, list, keys.PublicMode); err != nil {
				return err
			}
			summary := summarizeGenesis(list.BuildGenesis(protocol.BeaconKey{}))
			for index := range summary.Firms {
				summary.Firms[index].MemberHash = list.Members[index].Hash()
			}
			report := map[string]any{"path": outputFile, "member_list_hash": list.Hash(), "firms": summary.Firms}
			return cli.Print(command, report, func(output io.Writer) {
				summary.writeText(output)
				fmt.Fprintf(output, "Wrote %s\nMember list hash: %s\n", outputFile, list.Hash())
			})
		},
	}
	timing.addFlags(command, protocol.NewParameters(""))
	command.Flags().StringVar(&networkName, "network", "", "network `name`")
	command.Flags().StringVar(&outputFile, "out", "", "member list `file` to create")
	cli.RequireFlags(command, "network", "out")
	return command
}

func readCheckedGenesis(path string) (*protocol.Genesis, error) {
	genesis, err := protocol.ReadGenesis(path)
	if err != nil {
		return nil, err
	}
	if err := verify.CheckGenesis(genesis); err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return genesis, nil
}

func newGenesisInspectCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "inspect GENESIS_FILE",
		Short:   "Check a genesis file, and show its firms and its hash",
		Example: "  dovetail genesis inspect genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := readCheckedGenesis(arguments[0])
			if err != nil {
				return err
			}
			summary, beacon := summarizeGenesis(genesis), &genesis.Snapshot.Beacon
			report := map[string]any{
				"genesis_hash": genesis.Hash(), "parameters": genesis.Parameters, "firms": summary.Firms, "public": genesis.State == nil,
				"beacon_threshold": beacon.Threshold(), "beacon_share_count": len(beacon.ShareFirms),
			}
			return cli.Print(command, report, func(output io.Writer) {
				summary.writeText(output)
				fmt.Fprintf(output, "Beacon threshold: %d of %d shares\nGenesis hash: %s\n", beacon.Threshold(), len(beacon.ShareFirms), genesis.Hash())
			})
		},
	}
}

func newGenesisPublicCommand() *cobra.Command {
	var outputFile string
	command := &cobra.Command{
		Use:     "public GENESIS_FILE",
		Short:   "Write the copy of a genesis file that outsiders may see",
		Long:    "Write a copy of a genesis file without firm names, firm keys, addresses and accounts. It has the same\nhash, and is all that 'dovetail verify' needs.",
		Example: "  dovetail genesis public genesis.json --out genesis-public.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := readCheckedGenesis(arguments[0])
			if err != nil {
				return err
			}
			genesis.State = nil
			if err := keys.EnsureJSON(outputFile, genesis, keys.PublicMode); err != nil {
				return err
			}
			return cli.Printf(command, map[string]any{"path": outputFile, "genesis_hash": genesis.Hash()}, "Wrote %s\nGenesis hash: %s", outputFile, genesis.Hash())
		},
	}
	command.Flags().StringVar(&outputFile, "out", "", "`file` to create")
	cli.RequireFlags(command, "out")
	return command
}
