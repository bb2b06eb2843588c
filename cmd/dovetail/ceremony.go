package main

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/cli"
	"github.com/dovetail-clearing/dovetail/internal/dkg"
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
	command.Flags().StringVar(&f.administrationKeyFile, "key", "", "`file` with the firm's administration key (default: administration.pem in --firm-dir)")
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
	parseInput            func(data []byte) (*ceremonyInput, error)
}

type ceremonyInput struct {
	ceremony *dkg.Ceremony
	// buildOutput returns the content of the output file, and the hash that firms compare.
	buildOutput func(beacon protocol.BeaconKey) (content any, hash protocol.Hash, err error)
}

// ceremonyStep is the state of one invocation.
type ceremonyStep struct {
	ceremonyKind
	inputFile, exchangeDirectory, outputFile string
	firm                                     firmDirectoryFlags
	absentFirms                              []uint

	*ceremonyInput
	party          *dkg.Party
	keyDirectories []string
}

func newCeremonyCommands(kind ceremonyKind) []*cobra.Command {
	newStep := func(use, short, long string, isForFirm bool, run func(*ceremonyStep, *cobra.Command) error) (*cobra.Command, *ceremonyStep) {
		step := &ceremonyStep{ceremonyKind: kind}
		command := &cobra.Command{
			Use: use, Short: short, Long: short + ".\n\n" + long, Args: cobra.NoArgs,
			Example: fmt.Sprintf("  %s %s --%s %[3]s.json --exchange exchange", kind.commandPath, use, kind.inputFlag),
			RunE: func(command *cobra.Command, _ []string) error {
				if err := step.load(isForFirm); err != nil {
					return err
				}
				return run(step, command)
			},
		}
		command.Flags().StringVar(&step.inputFile, kind.inputFlag, "", "`file` with the "+kind.inputName+" that this firm built or checked itself")
		command.Flags().StringVar(&step.exchangeDirectory, "exchange", "", "`directory` with this firm's copy of the exchanged files")
		cli.RequireFlags(command, kind.inputFlag, "exchange")
		if isForFirm {
			step.firm.addFlags(command)
			command.Example += " --firm-dir acme"
		}
		return command, step
	}
	deal, _ := newStep("deal", "Key generation, step 1: publish this firm's deal",
		"Running it again writes the same file.", true, (*ceremonyStep).runDeal)
	review, _ := newStep("review", "Key generation, step 2: check this firm's shares in every deal",
		"Run it when the deals have arrived, and again if more arrive.", true, (*ceremonyStep).runReview)
	answer, _ := newStep("answer", "Key generation, step 3: answer complaints about this firm's deal",
		"Run it when the reviews have arrived. Without a complaint it writes nothing.", true, (*ceremonyStep).runAnswer)
	finalize, finalizeStep := newStep("finalize", "Key generation, step 4: store this firm's shares and write the "+kind.outputName+" file",
		"Run it when the answers have arrived. It adds the shares to every key directory in --firm-dir, and\npublishes a confirmation. A firm that missed the earlier steps can run it too.", true, (*ceremonyStep).runFinalize)
	finalize.Flags().StringVar(&finalizeStep.outputFile, "out", "", kind.outputName+" `file` to create")
	finalize.Example += " --out result.json"
	cli.RequireFlags(finalize, "out")
	status, statusStep := newStep("status", "Name absent and cheating firms, and show who confirmed the "+kind.outputName+" hash",
		"The exit status is 0 only when firms with more than two thirds of stake have confirmed, and enough firms\nhave valid shares to sign seeds whichever firms are faulty.", false, (*ceremonyStep).runStatus)
	for command, step := range map[*cobra.Command]*ceremonyStep{finalize: finalizeStep, status: statusStep} {
		command.Flags().UintSliceVar(&step.absentFirms, "absent", nil, "`IDs` of firms that stopped taking part; with the faulty ones, they must hold under a third of stake")
	}
	return []*cobra.Command{deal, review, answer, finalize, status}
}

func (s *ceremonyStep) load(isForFirm bool) (err error) {
	if s.ceremonyInput, err = keys.ReadPublicFile(s.inputFile, s.parseInput); err != nil || !isForFirm {
		return err
	}
	signer, err := keys.ReadSigner(s.firm.getKeyPath(protocol.RoleAdministration))
	if err != nil {
		return err
	}
	if s.keyDirectories, err = keys.ListValidatorDirectories(s.firm.directory); err != nil {
		return err
	}
	var validators []*keys.Validator
	for _, path := range s.keyDirectories {
		directory, err := keys.LoadDirectory(path)
		if err != nil {
			return err
		}
		validators = append(validators, directory.Validators...)
	}
	s.party, err = dkg.NewParty(s.ceremony, signer, validators)
	return err
}

func (s *ceremonyStep) readTranscript() (*dkg.Transcript, error) {
	transcript, err := dkg.ReadTranscript(s.ceremony, s.exchangeDirectory)
	if err != nil {
		return nil, err
	}
	for _, firm := range s.absentFirms {
		if !slices.ContainsFunc(s.ceremony.Participants, func(participant dkg.Participant) bool { return uint(participant.Firm) == firm }) {
			return nil, fmt.Errorf("--absent: firm %d is not a participant", firm)
		}
		transcript.AbsentFirms = append(transcript.AbsentFirms, protocol.FirmID(firm))
	}
	return transcript, nil
}

// ceremonyReport is the output of every step. Each step sets the fields that it knows.
type ceremonyReport struct {
	CeremonyHash protocol.Hash      `json:"ceremony_hash"`
	Published    string             `json:"published,omitzero"` // the file to send to the other firms
	Accused      []protocol.FirmID  `json:"accused_firms,omitzero"`
	Ignored      []keys.IgnoredFile `json:"ignored,omitzero"`
	Findings     []dkg.Finding      `json:"findings,omitzero"`
	Result       *ceremonyResult    `json:"result,omitzero"`

	notes []string
}

type ceremonyResult struct {
	Hash           protocol.Hash     `json:"hash"`
	Threshold      int               `json:"threshold"`
	ShareCount     int               `json:"share_count"`
	Dealers        []protocol.FirmID `json:"dealers"`
	Confirmers     []protocol.FirmID `json:"confirmed_by"`
	Dissenters     []protocol.FirmID `json:"confirmed_another_result"`
	Unverified     []protocol.FirmID `json:"unverified_firms"`
	ConfirmedStake uint64            `json:"confirmed_stake"`
	TotalStake     uint64            `json:"total_stake"`
	IsFinal        bool              `json:"final"`
}

func (s *ceremonyStep) printReport(command *cobra.Command, report *ceremonyReport) error {
	report.CeremonyHash = s.ceremony.Hash
	return cli.Print(command, report, func(output io.Writer) {
		writeIgnoredFiles(output, report.Ignored)
		for _, finding := range report.Findings {
			fmt.Fprintf(output, "Firm %d (%q) %s\n", finding.Firm, finding.Name, finding.Detail)
		}
		for _, note := range report.notes {
			fmt.Fprintln(output, note)
		}
		if report.Published != "" {
			fmt.Fprintf(output, "Send %s to every firm\n", report.Published)
		}
		if result := report.Result; result != nil {
			fmt.Fprintf(output, "The beacon key combines the deals of %d of %d firms; its threshold is %d of %d shares\n",
				len(result.Dealers), len(s.ceremony.Participants), result.Threshold, result.ShareCount)
			fmt.Fprintf(output, "Confirmed by %d of %d firms, with %s of stake\n", len(result.Confirmers), len(s.ceremony.Participants), formatStakeShare(result.ConfirmedStake, result.TotalStake))
			if len(result.Dissenters) > 0 {
				fmt.Fprintf(output, "Firms %v confirmed another result, so their exchange directories differ from this one\n", result.Dissenters)
			}
			if len(result.Unverified) > 0 {
				fmt.Fprintf(output, "Firms %v have not shown that they hold valid shares\n", result.Unverified)
			}
			fmt.Fprintf(output, "The %s hash is %s\n", s.outputName, result.Hash)
		}
	})
}

func (s *ceremonyStep) publishMessage(command *cobra.Command, message *dkg.Message, report *ceremonyReport) (err error) {
	if report.Published, err = dkg.WriteMessage(s.exchangeDirectory, message); err != nil {
		return err
	}
	return s.printReport(command, report)
}

func (s *ceremonyStep) runDeal(command *cobra.Command) error {
	message, err := s.party.BuildDeal()
	if err != nil {
		return err
	}
	return s.publishMessage(command, message, new(ceremonyReport))
}

func (s *ceremonyStep) runReview(command *cobra.Command) error {
	transcript, err := s.readTranscript()
	if err != nil {
		return err
	}
	message, accused, err := s.party.BuildReview(transcript)
	if err != nil {
		return err
	}
	report := &ceremonyReport{Ignored: transcript.Ignored, Accused: accused}
	report.notes = []string{fmt.Sprintf("Accepted the deals of %d of %d firms", len(message.Review.Accepted), len(s.ceremony.Participants))}
	if len(accused) > 0 {
		report.notes = append(report.notes, fmt.Sprintf("Complained about the shares from firms %v", accused))
	}
	return s.publishMessage(command, message, report)
}

func (s *ceremonyStep) runAnswer(command *cobra.Command) error {
	transcript, err := s.readTranscript()
	if err != nil {
		return err
	}
	message, err := s.party.BuildAnswer(transcript)
	if err != nil {
		return err
	}
	report := &ceremonyReport{Ignored: transcript.Ignored}
	if message == nil {
		report.notes = []string{"No firm complained about this firm's deal"}
		return s.printReport(command, report)
	}
	report.notes = []string{fmt.Sprintf("Complaints answered: %d", len(message.Answer.Openings))}
	return s.publishMessage(command, message, report)
}

// evaluateTranscript prints the findings if there is no result yet.
func (s *ceremonyStep) evaluateTranscript(command *cobra.Command, transcript *dkg.Transcript) (result *dkg.Result, content any, report *ceremonyReport, err error) {
	report = &ceremonyReport{Ignored: transcript.Ignored}
	if result, report.Findings, err = transcript.Evaluate(); err != nil {
		return nil, nil, nil, errors.Join(err, s.printReport(command, report))
	}
	report.Result = &ceremonyResult{
		Threshold: result.Beacon.Threshold(), ShareCount: len(result.Beacon.ShareFirms), Dealers: result.Dealers,
		Confirmers: result.Confirmers, Dissenters: result.Dissenters, Unverified: result.Unverified,
		ConfirmedStake: result.ConfirmedStake, TotalStake: s.ceremony.TotalStake, IsFinal: result.IsFinal,
	}
	content, report.Result.Hash, err = s.buildOutput(result.Beacon)
	return result, content, report, err
}

// runFinalize confirms last, so a confirmation means that the firm's shares are on disk.
func (s *ceremonyStep) runFinalize(command *cobra.Command) error {
	transcript, err := s.readTranscript()
	if err != nil {
		return err
	}
	result, content, _, err := s.evaluateTranscript(command, transcript)
	if err != nil {
		return err
	}
	// The output comes first: a firm without valid shares still needs the genesis file.
	if err := keys.EnsureJSON(s.outputFile, content, keys.PublicMode); err != nil {
		return err
	}
	shares, err := s.party.ComputeShares(result)
	if err != nil {
		return err
	}
	for _, path := range s.keyDirectories {
		if _, err := keys.WriteShares(path, &result.Beacon, shares); err != nil {
			return err
		}
	}
	message, err := s.party.BuildConfirmation(result)
	if err != nil {
		return err
	}
	transcript.Add(message)
	_, _, report, err := s.evaluateTranscript(command, transcript)
	if err != nil {
		return err
	}
	report.notes = []string{fmt.Sprintf("Stored %d shares in each of %d key directories", len(shares), len(s.keyDirectories)), "Wrote " + s.outputFile}
	return s.publishMessage(command, message, report)
}

func (s *ceremonyStep) runStatus(command *cobra.Command) error {
	transcript, err := s.readTranscript()
	if err != nil {
		return err
	}
	result, _, report, err := s.evaluateTranscript(command, transcript)
	if err != nil {
		return err
	}
	if err := s.printReport(command, report); err != nil || result.IsFinal {
		return err
	}
	if protocol.IsStakeQuorum(result.ConfirmedStake, s.ceremony.TotalStake) {
		return fmt.Errorf("the result is not final: if firms %v have no valid shares, faulty firms could halt the ledger; "+
			"they must run review and finalize, and if they have stopped taking part, name them with --absent", result.Unverified)
	}
	return fmt.Errorf("the result is not final: stake %d of %d has confirmed it, expected more than two thirds", result.ConfirmedStake, s.ceremony.TotalStake)
}
