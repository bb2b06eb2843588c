package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/ceremony"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// firmDirectoryFlags locate a firm's secrets.
type firmDirectoryFlags struct {
	directory             string
	administrationKeyFile string
}

func (f *firmDirectoryFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "firm-dir", "", "the firm's private `directory`, from 'dovetail keys init'")
	command.Flags().StringVar(&f.administrationKeyFile, "key", "", "`file` or pkcs11: URI of the firm's administration key (default: administration.pem in --firm-dir)")
	cli.RequireFlags(command, "firm-dir")
}

func (f *firmDirectoryFlags) getKeyPath(role protocol.KeyRole) string {
	if role == protocol.RoleAdministration && f.administrationKeyFile != "" {
		return f.administrationKeyFile
	}
	return keys.GetSignerPath(f.directory, role)
}

// ceremonyKind holds what differs between the launch and the replacement of a beacon key.
type ceremonyKind struct {
	commandPath           string
	inputFlag             string
	inputName, outputName string
	parseInput            func(data []byte) (*ceremony.Input, error)
}

// ceremonyStep is the state of one invocation.
type ceremonyStep struct {
	ceremonyKind
	ceremony.Step
	inputFile string
	firm      firmDirectoryFlags
}

func newCeremonyCommands(kind ceremonyKind) []*cobra.Command {
	newStep := func(use, short, long string, isForFirm bool, run func(*ceremony.Step) (*ceremony.Report, error)) (*cobra.Command, *ceremonyStep) {
		step := &ceremonyStep{ceremonyKind: kind}
		command := &cobra.Command{
			Use: use, Short: short, Long: short + ".\n\n" + long, Args: cobra.NoArgs,
			Example: fmt.Sprintf("  %s %s --%s %[3]s.json --exchange exchange", kind.commandPath, use, kind.inputFlag),
			RunE: func(command *cobra.Command, _ []string) error {
				if err := step.load(isForFirm); err != nil {
					return err
				}
				report, err := run(&step.Step)
				if report == nil {
					return err
				}
				report.CeremonyHash = step.Ceremony.Hash
				return errors.Join(err, step.printReport(command, report))
			},
		}
		command.Flags().StringVar(&step.inputFile, kind.inputFlag, "", "`file` with the "+kind.inputName+" that this firm built or checked itself")
		command.Flags().StringVar(&step.ExchangeDirectory, "exchange", "", "`directory` with this firm's copy of the exchanged files")
		cli.RequireFlags(command, kind.inputFlag, "exchange")
		if isForFirm {
			step.firm.addFlags(command)
			command.Example += " --firm-dir acme"
		}
		return command, step
	}
	deal, _ := newStep("deal", "Key generation, step 1: publish this firm's deal",
		"Running it again writes the same file.", true, (*ceremony.Step).RunDeal)
	review, _ := newStep("review", "Key generation, step 2: check this firm's shares in every deal",
		"Run it when the deals have arrived, and again if more arrive.", true, (*ceremony.Step).RunReview)
	answer, _ := newStep("answer", "Key generation, step 3: answer complaints about this firm's deal",
		"Run it when the reviews have arrived. Without a complaint it writes nothing.", true, (*ceremony.Step).RunAnswer)
	finalize, finalizeStep := newStep("finalize", "Key generation, step 4: store this firm's shares and write the "+kind.outputName+" file",
		"Run it when the answers have arrived. It adds the shares to every key directory in --firm-dir, and\npublishes a confirmation. A firm that missed the earlier steps can run it too. Run it again if status asks for that.", true, (*ceremony.Step).RunFinalize)
	finalize.Flags().StringVar(&finalizeStep.OutputFile, "out", "", kind.outputName+" `file` to create")
	finalize.Example += " --out result.json"
	cli.RequireFlags(finalize, "out")
	status, statusStep := newStep("status", "Name absent and faulty firms, and show who confirmed the "+kind.outputName+" hash",
		"The exit status is 0 only when firms with more than two thirds of stake have confirmed, enough firms have\nvalid shares to sign seeds whichever firms are faulty, and no other result can become final.\n\n"+
			"The faults equivocation, invalid_deal, invalid_shares, unanswered_complaint and unreviewed_deal exclude the\nfirm's deal. With no_deal it has none. The faults false_complaint and no_review leave its deal in the result.", false, (*ceremony.Step).RunStatus)
	for command, step := range map[*cobra.Command]*ceremonyStep{finalize: finalizeStep, status: statusStep} {
		command.Flags().UintSliceVar(&step.AbsentFirms, "absent", nil, "`IDs` of firms that stopped taking part; with the faulty ones, they must hold under a third of stake")
	}
	return []*cobra.Command{deal, review, answer, finalize, status}
}

func (s *ceremonyStep) load(isForFirm bool) (err error) {
	if s.Input, err = inputfile.ReadPublicFile(s.inputFile, s.parseInput); err != nil || !isForFirm {
		return err
	}
	return s.LoadFirm(s.firm.directory, s.firm.getKeyPath(protocol.RoleAdministration))
}

func (s *ceremonyStep) printReport(command *cobra.Command, report *ceremony.Report) error {
	return cli.Print(command, report, func(output io.Writer) {
		writeIgnoredFiles(output, report.Ignored)
		for _, finding := range report.Findings {
			fmt.Fprintf(output, "Firm %d (%q) %s\n", finding.Firm, finding.Name, finding.Detail)
		}
		for _, note := range report.Notes {
			fmt.Fprintln(output, note)
		}
		if report.Published != "" {
			fmt.Fprintf(output, "Send %s to every firm\n", report.Published)
		}
		if result := report.Result; result != nil {
			fmt.Fprintf(output, "The beacon key combines the deals of %d of %d firms; its threshold is %d of %d shares\n",
				len(result.Dealers), len(s.Ceremony.Participants), result.Threshold, result.ShareCount)
			fmt.Fprintf(output, "Confirmed by %d of %d firms, with %s of stake\n", len(result.Confirmers), len(s.Ceremony.Participants), formatStakeShare(result.ConfirmedStake, result.TotalStake))
			if len(result.DisagreeingFirms) > 0 {
				fmt.Fprintf(output, "Firms %v confirmed another result, so their exchange directories differ from this one\n", result.DisagreeingFirms)
			}
			if len(result.Unverified) > 0 {
				fmt.Fprintf(output, "Firms %v have not shown that they hold valid shares\n", result.Unverified)
			}
			fmt.Fprintf(output, "The %s hash is %s\n", s.outputName, result.Hash)
		}
	})
}
