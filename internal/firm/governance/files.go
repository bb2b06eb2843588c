// Package governance prepares, explains and collects approvals for changes to the consortium.
package governance

import (
	"bytes"
	"cmp"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/dkg"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ProposalFile is a proposal for one network.
type ProposalFile struct {
	FormatVersion uint8             `json:"format_version"`
	Network       protocol.Network  `json:"genesis_hash"`
	Proposal      protocol.Proposal `json:"proposal"`
}

// Digest returns the message that an approval signs.
func (f *ProposalFile) Digest() protocol.Hash { return f.Proposal.Digest(f.Network) }

// Check verifies that the proposal is within the limits, and that every value in it is signed.
func (f *ProposalFile) Check() error {
	var signed protocol.Proposal
	if err := codec.Decode(codec.Encode(&f.Proposal), &signed); err != nil {
		return err
	}
	if _, isUpgrade := signed.FindUpgrade(f.Network); len(signed.Actions) == 0 && !isUpgrade {
		return errors.New("the proposal has no action")
	}
	for index, action := range f.Proposal.Actions {
		if !action.Type.NeedsGovernance() {
			return fmt.Errorf("action %d has type %s, which a firm performs alone", index+1, action.Type)
		}
		shownJSON, shownErr := json.Marshal(action)
		signedJSON, signedErr := json.Marshal(signed.Actions[index])
		if err := cmp.Or(shownErr, signedErr); err != nil {
			return err
		}
		if !bytes.Equal(shownJSON, signedJSON) {
			return fmt.Errorf("action %d has a field that type %s does not use, and that an approval would not cover", index+1, action.Type)
		}
	}
	return nil
}

// maxProposalFileBytes holds the JSON form of any proposal that fits a transaction. It is below the limit of
// other files, because an Action takes the most memory of any element.
const maxProposalFileBytes = 4 << 20

// ParseProposal decodes and checks a proposal file.
func ParseProposal(data []byte) (*ProposalFile, error) {
	if len(data) > maxProposalFileBytes {
		return nil, fmt.Errorf("the proposal exceeds the limit of %d bytes", maxProposalFileBytes)
	}
	file := new(ProposalFile)
	if err := inputfile.DecodeJSON("proposal", data, file); err != nil {
		return nil, err
	}
	if err := file.Check(); err != nil {
		return nil, err
	}
	return file, nil
}

// ApprovalFile is one firm's approval of the proposal with the given digest.
type ApprovalFile struct {
	FormatVersion uint8         `json:"format_version"`
	Digest        protocol.Hash `json:"proposal_digest"`
	protocol.Approval
}

// Approve signs the proposal for firm.
func (f *ProposalFile) Approve(firm protocol.FirmID, administrationKey crypto.Signer) (_ *ApprovalFile, err error) {
	approval := &ApprovalFile{FormatVersion: protocol.FormatVersion, Digest: f.Digest(), Approval: protocol.Approval{Firm: firm}}
	if approval.PublicKey, err = protocol.GetSignerKey(administrationKey); err != nil {
		return nil, err
	}
	approval.Signature, err = protocol.SignDigest(administrationKey, approval.Digest)
	return approval, err
}

// ParseApproval decodes an approval file, and checks it against the proposal and registry.
func (f *ProposalFile) ParseApproval(registry *client.Registry, data []byte) (*ApprovalFile, error) {
	approval := new(ApprovalFile)
	if err := inputfile.DecodeJSON("approval", data, approval); err != nil {
		return nil, err
	}
	firm := FindFirm(registry, approval.Firm)
	switch {
	case approval.Digest != f.Digest():
		return nil, fmt.Errorf("firm %d approved proposal %s, expected %s", approval.Firm, approval.Digest, f.Digest())
	case firm == nil:
		return nil, fmt.Errorf("firm %d is not a member", approval.Firm)
	case !slices.Contains(firm.Keys, protocol.FirmKey{Role: protocol.RoleAdministration, PublicKey: approval.PublicKey}):
		return nil, fmt.Errorf("key %s is not an administration key of firm %d", approval.PublicKey, approval.Firm)
	case !signature.Verify(approval.PublicKey, approval.Digest, approval.Signature):
		return nil, fmt.Errorf("the signature of firm %d is invalid", approval.Firm)
	}
	return approval, nil
}

// Tally is the result of checking approval files.
type Tally struct {
	Approvals     []protocol.Approval     `json:"approvals"` // in strictly ascending firm order
	ApprovedStake uint64                  `json:"approved_stake"`
	TotalStake    uint64                  `json:"total_stake"`
	Ignored       []inputfile.IgnoredFile `json:"ignored"`
}

// CollectApprovals reads the approval files at paths. It leaves out invalid ones. As in the ledger, the
// stakes are those of the current epoch's snapshot, not the registry's pending ones.
func (f *ProposalFile) CollectApprovals(registry *client.Registry, snapshot *protocol.Snapshot, paths []string) *Tally {
	tally := &Tally{Approvals: []protocol.Approval{}, Ignored: []inputfile.IgnoredFile{}}
	approvals := make(map[protocol.FirmID]protocol.Approval)
	for _, path := range paths {
		file, err := inputfile.ReadPublicFile(path, func(data []byte) (*ApprovalFile, error) { return f.ParseApproval(registry, data) })
		if err != nil {
			tally.Ignored = append(tally.Ignored, inputfile.IgnoredFile{Path: path, Cause: err.Error()})
			continue
		}
		approvals[file.Firm] = file.Approval
	}
	stakes := snapshot.SumFirmStakes()
	for _, firm := range slices.Sorted(maps.Keys(stakes)) {
		tally.TotalStake += stakes[firm]
		if approval, hasApproved := approvals[firm]; hasApproved {
			tally.Approvals = append(tally.Approvals, approval)
			tally.ApprovedStake += stakes[firm]
		}
	}
	return tally
}

// BeaconKeyFile is the public result of a beacon key replacement.
type BeaconKeyFile struct {
	FormatVersion uint8              `json:"format_version"`
	Beacon        protocol.BeaconKey `json:"beacon"`
}

// ParseBeaconKey decodes a BeaconKeyFile. Apply checks the key.
func ParseBeaconKey(data []byte) (protocol.BeaconKey, error) {
	var file BeaconKeyFile
	err := inputfile.DecodeJSON("beacon key", data, &file)
	return file.Beacon, err
}

// Plan is the agreed input of a beacon key replacement: the firms and stakes after a proposal.
type Plan struct {
	FormatVersion uint8            `json:"format_version"`
	Network       protocol.Network `json:"genesis_hash"`
	// Sequence is that of the proposal that will install the key.
	Sequence uint64 `json:"sequence"`
	// Attempt distinguishes ceremonies that are otherwise equal, and would give the same key.
	Attempt      uint32            `json:"attempt"`
	Participants []dkg.Participant `json:"participants"`
}

// NewPlan returns the plan for the firms and stakes of registry.
func NewPlan(network protocol.Network, registry *client.Registry, attempt uint32) *Plan {
	var firms []protocol.Firm
	for _, firm := range registry.Firms {
		firms = append(firms, firm.Firm)
	}
	return &Plan{
		FormatVersion: protocol.FormatVersion, Network: network, Sequence: registry.GovernanceSequence, Attempt: attempt,
		Participants: dkg.ListParticipants(firms, buildSnapshot(registry).Validators),
	}
}

// NewCeremony returns the plan's key generation.
func (p *Plan) NewCeremony() (*dkg.Ceremony, error) {
	purpose := p.Network.DigestMessage("beacon-replacement", codec.Func(func(c *codec.Coder) {
		codec.Uint64(c, &p.Sequence)
		codec.Uint32(c, &p.Attempt)
	}))
	return dkg.NewCeremony(purpose, p.Participants)
}

// ParsePlan decodes a Plan and returns its key generation.
func ParsePlan(data []byte) (*dkg.Ceremony, error) {
	var plan Plan
	if err := inputfile.DecodeJSON("beacon plan", data, &plan); err != nil {
		return nil, err
	}
	return plan.NewCeremony()
}

// CheckSize verifies that the proposal fits one transaction, with the approvals of firmCount firms.
func (f *ProposalFile) CheckSize(firmCount int) error {
	payload := codec.Encode(&protocol.Governance{Proposal: f.Proposal, Approvals: make([]protocol.Approval, firmCount)})
	if err := dkg.CheckLimits(&protocol.Operation{Payload: payload}, new(protocol.Operation)); err != nil {
		return fmt.Errorf("the proposal does not fit one transaction with %d approvals; split it: %w", firmCount, err)
	}
	return nil
}
