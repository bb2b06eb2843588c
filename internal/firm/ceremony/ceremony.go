// Package ceremony runs the steps of a beacon key's generation on a firm's files. Package dkg has the protocol.
package ceremony

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/firm/dkg"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Input is what the firms agreed to generate a key for.
type Input struct {
	Ceremony *dkg.Ceremony
	// BuildOutput returns the content of the output file, and the hash that firms compare.
	BuildOutput func(beacon protocol.BeaconKey) (content any, hash protocol.Hash, err error)
}

// Step is the state of one invocation. A step that fails may still return a Report, with the findings that explain it.
type Step struct {
	*Input
	ExchangeDirectory, OutputFile string
	AbsentFirms                   []uint

	party          *dkg.Party
	keyDirectories []string
	// confirmationDirectory has the firm's own confirmations, which an exchange directory from another firm may lack.
	confirmationDirectory string
	// signerErr is the reason why party cannot sign, or nil.
	signerErr error
}

// Report is the output of every step. Each step sets the fields that it knows.
type Report struct {
	CeremonyHash protocol.Hash           `json:"ceremony_hash"`
	Published    string                  `json:"published,omitzero"` // the file to send to the other firms
	Accused      []protocol.FirmID       `json:"accused_firms,omitzero"`
	Ignored      []inputfile.IgnoredFile `json:"ignored,omitzero"`
	Findings     []dkg.Finding           `json:"findings,omitzero"`
	Result       *Result                 `json:"result,omitzero"`

	// Notes are sentences for a reader.
	Notes []string `json:"-"`
}

// Result describes the beacon key that a transcript gives, and who confirmed it.
type Result struct {
	Hash             protocol.Hash     `json:"hash"`
	Threshold        int               `json:"threshold"`
	ShareCount       int               `json:"share_count"`
	Dealers          []protocol.FirmID `json:"dealers"`
	Confirmers       []protocol.FirmID `json:"confirmed_by"`
	DisagreeingFirms []protocol.FirmID `json:"confirmed_another_result"`
	Unverified       []protocol.FirmID `json:"unverified_firms"`
	ConfirmedStake   uint64            `json:"confirmed_stake"`
	TotalStake       uint64            `json:"total_stake"`
	IsFinal          bool              `json:"final"`
}

// LoadFirm reads the secrets that every step but RunStatus needs.
func (s *Step) LoadFirm(firmDirectory, administrationKeyFile string) (err error) {
	if s.keyDirectories, err = keys.ListValidatorDirectories(firmDirectory); err != nil {
		return err
	}
	s.confirmationDirectory = filepath.Join(firmDirectory, "confirmations", s.Ceremony.Hash.String())
	var validators []*keys.Validator
	for _, path := range s.keyDirectories {
		directory, err := keys.LoadDirectory(path)
		if err != nil {
			return err
		}
		validators = append(validators, directory.Validators...)
	}
	signer, err := signers.Open(administrationKeyFile)
	if err == nil {
		s.party, err = dkg.NewParty(s.Ceremony, signer, validators)
	}
	if s.signerErr = err; err == nil {
		return nil
	}
	// A firm may have replaced its administration key since the ceremony, and its shares need only the validator's key.
	if s.party, err = dkg.NewRecipient(s.Ceremony, validators); err != nil {
		return s.signerErr
	}
	return nil
}

func (s *Step) readTranscript() (*dkg.Transcript, error) {
	transcript, err := dkg.ReadTranscript(s.Ceremony, s.ExchangeDirectory)
	if err != nil {
		return nil, err
	}
	for _, firm := range s.AbsentFirms {
		if !slices.ContainsFunc(s.Ceremony.Participants, func(participant dkg.Participant) bool { return uint(participant.Firm) == firm }) {
			return nil, fmt.Errorf("--absent: firm %d is not a participant", firm)
		}
		transcript.AbsentFirms = append(transcript.AbsentFirms, protocol.FirmID(firm))
	}
	return transcript, nil
}

func (s *Step) publishMessage(message *dkg.Message, report *Report) (_ *Report, err error) {
	if report.Published, err = dkg.WriteMessage(s.ExchangeDirectory, message); err != nil {
		return nil, err
	}
	return report, nil
}

// RunDeal publishes the firm's deal.
func (s *Step) RunDeal() (*Report, error) {
	if s.signerErr != nil {
		return nil, s.signerErr
	}
	message, err := s.party.BuildDeal()
	if err != nil {
		return nil, err
	}
	return s.publishMessage(message, new(Report))
}

// RunReview checks the firm's shares in every deal.
func (s *Step) RunReview() (*Report, error) {
	if s.signerErr != nil {
		return nil, s.signerErr
	}
	transcript, err := s.readTranscript()
	if err != nil {
		return nil, err
	}
	message, accused, err := s.party.BuildReview(transcript)
	if err != nil {
		return nil, err
	}
	report := &Report{Ignored: transcript.Ignored, Accused: accused}
	report.Notes = []string{fmt.Sprintf("Accepted the deals of %d of %d firms", len(message.Review.Accepted), len(s.Ceremony.Participants))}
	if len(accused) > 0 {
		report.Notes = append(report.Notes, fmt.Sprintf("Complained about the shares from firms %v", accused))
	}
	return s.publishMessage(message, report)
}

// RunAnswer answers the complaints about the firm's deal.
func (s *Step) RunAnswer() (*Report, error) {
	if s.signerErr != nil {
		return nil, s.signerErr
	}
	transcript, err := s.readTranscript()
	if err != nil {
		return nil, err
	}
	message, err := s.party.BuildAnswer(transcript)
	if err != nil {
		return nil, err
	}
	report := &Report{Ignored: transcript.Ignored}
	if message == nil {
		report.Notes = []string{"No firm complained about this firm's deal"}
		return report, nil
	}
	report.Notes = []string{fmt.Sprintf("Complaints answered: %d", len(message.Answer.Openings))}
	return s.publishMessage(message, report)
}

// evaluateTranscript returns a report with the findings, also if there is no result yet.
func (s *Step) evaluateTranscript(transcript *dkg.Transcript) (result *dkg.Result, content any, report *Report, err error) {
	report = &Report{Ignored: transcript.Ignored}
	if result, report.Findings, err = transcript.Evaluate(); err != nil {
		return nil, nil, report, err
	}
	report.Result = &Result{
		Threshold: result.Beacon.Threshold(), ShareCount: len(result.Beacon.ShareFirms), Dealers: result.Dealers,
		Confirmers: result.Confirmers, DisagreeingFirms: result.DisagreeingFirms, Unverified: result.Unverified,
		ConfirmedStake: result.ConfirmedStake, TotalStake: s.Ceremony.TotalStake, IsFinal: result.IsFinal,
	}
	content, report.Result.Hash, err = s.BuildOutput(result.Beacon)
	return result, content, report, err
}

// addOwnConfirmations adds the messages of confirmationDirectory to transcript.
func (s *Step) addOwnConfirmations(transcript *dkg.Transcript) error {
	own, err := dkg.ReadTranscript(s.Ceremony, s.confirmationDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if len(own.Ignored) > 0 {
		return fmt.Errorf("restore this firm's confirmation %s from an exchange directory: %s", own.Ignored[0].Path, own.Ignored[0].Cause)
	}
	transcript.Merge(own)
	return nil
}

// publishConfirmation records the confirmation in confirmationDirectory before any other firm can see it.
func (s *Step) publishConfirmation(transcript *dkg.Transcript, result *dkg.Result, stage dkg.Stage, notes []string) (*Report, error) {
	message, err := s.party.BuildConfirmation(result, stage)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(s.confirmationDirectory, 0o700); err != nil {
		return nil, err
	}
	if err := keys.EnsureJSON(filepath.Join(s.confirmationDirectory, message.GetFileName()), message, keys.SecretMode); err != nil {
		return nil, err
	}
	transcript.Add(message)
	_, _, report, err := s.evaluateTranscript(transcript)
	if err != nil {
		return report, err
	}
	report.Notes = notes
	return s.publishMessage(message, report)
}

// RunFinalize confirms last, so a confirmation before dkg.StageCommit means that the firm's shares are on disk.
func (s *Step) RunFinalize() (*Report, error) {
	transcript, err := s.readTranscript()
	if err != nil {
		return nil, err
	}
	if err := s.addOwnConfirmations(transcript); err != nil {
		return nil, err
	}
	result, content, report, err := s.evaluateTranscript(transcript)
	if err != nil {
		return report, err
	}
	if s.signerErr != nil && !protocol.IsStakeQuorum(result.ConfirmedStake, s.Ceremony.TotalStake) {
		return nil, s.signerErr
	}
	stage, err := s.party.SelectStage(transcript, result)
	if err != nil {
		return report, err
	}
	// The output comes first: a firm without valid shares still needs the genesis file.
	if err := keys.EnsureJSON(s.OutputFile, content, keys.PublicMode); err != nil {
		return nil, err
	}
	shares, err := s.party.ComputeShares(result)
	if err != nil && result.IsPrepared && !result.IsFinal && s.signerErr == nil {
		// No complaint changes a prepared result, and its quorum of commits may need this firm.
		report, publishErr := s.publishConfirmation(transcript, result, dkg.StageCommit, nil)
		return report, errors.Join(err, publishErr)
	}
	if err != nil {
		return nil, err
	}
	for _, path := range s.keyDirectories {
		if _, err := keys.WriteShares(path, &result.Beacon, shares); err != nil {
			return nil, err
		}
	}
	notes := []string{fmt.Sprintf("Stored %d shares in each of %d key directories", len(shares), len(s.keyDirectories)), "Wrote " + s.OutputFile}
	if s.signerErr != nil {
		report.Notes = append(notes, "Published no confirmation: "+s.signerErr.Error())
		return report, nil //nolint:nilerr // The recovery of shares needs no signature.
	}
	return s.publishConfirmation(transcript, result, stage, notes)
}

// RunStatus fails unless the result is final.
func (s *Step) RunStatus() (*Report, error) {
	transcript, err := s.readTranscript()
	if err != nil {
		return nil, err
	}
	result, _, report, err := s.evaluateTranscript(transcript)
	if err != nil || result.IsFinal {
		return report, err
	}
	if result.IsPrepared {
		return report, fmt.Errorf("the result is not final: not every dealer has confirmed it as its first result, so more than two thirds of stake "+
			"must commit to it; firms %v must get the latest files, run finalize again and send its file", result.Uncommitted)
	}
	if protocol.IsStakeQuorum(result.ConfirmedStake, s.Ceremony.TotalStake) {
		return report, fmt.Errorf("the result is not final: if firms %v have no valid shares, faulty firms could halt the ledger; "+
			"they must run review and finalize, and if they have stopped taking part, name them with --absent", result.Unverified)
	}
	return report, fmt.Errorf("the result is not final: stake %d of %d has confirmed it, expected more than two thirds", result.ConfirmedStake, s.Ceremony.TotalStake)
}
