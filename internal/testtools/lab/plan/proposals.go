package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Proposal is the governance proposal of one change_stake or set_round_interval occurrence.
type Proposal struct {
	Occurrence *scenario.Occurrence
	Actions    []protocol.Action

	// beacon is nil unless the new stake breaks the bounds of the previous beacon key.
	beacon *protocol.BeaconKey
	shares map[protocol.FirmID][]keys.Share
}

func (p *Plan) planProposals() error {
	snapshot := protocol.Snapshot{Validators: slices.Clone(p.Genesis.Snapshot.Validators), Beacon: p.Genesis.Snapshot.Beacon}
	random := rand.NewChaCha8(p.Scenario.DeriveSeed("beacon keys"))
	for index := range p.Schedule.Occurrences {
		change := Proposal{Occurrence: &p.Schedule.Occurrences[index]}
		if change.Occurrence.Action == scenario.ActionSetRoundInterval {
			change.Actions = []protocol.Action{{Type: protocol.ActionSetRoundInterval, RoundIntervalMillis: uint32(change.Occurrence.RoundInterval)}}
			p.Proposals = append(p.Proposals, change)
		}
		if change.Occurrence.Action != scenario.ActionChangeStake || len(change.Occurrence.Targets) == 0 {
			continue
		}
		for _, target := range change.Occurrence.Targets {
			validator := &snapshot.Validators[target]
			validator.Stake = max(1, uint64(math.Round(float64(validator.Stake)*change.Occurrence.Factor)))
			change.Actions = append(change.Actions, protocol.Action{Type: protocol.ActionSetStake, Validator: validator.ID, Stake: validator.Stake})
		}
		if stakes := snapshot.SumFirmStakes(); verify.CheckBeaconBounds(&snapshot.Beacon, stakes) != nil {
			beacon, shares, err := devnet.DealBeaconKey(stakes, random)
			if err != nil {
				return fmt.Errorf("deal the beacon key for change_stake: %w", err)
			}
			snapshot.Beacon, change.beacon, change.shares = beacon, &beacon, shares
			change.Actions = append(change.Actions, protocol.Action{Type: protocol.ActionSetBeaconKey, Beacon: beacon})
		}
		p.Proposals = append(p.Proposals, change)
	}
	return nil
}

// WriteKeyDirectory writes validator's keys, with its firm's shares of every beacon key of the run.
func (p *Plan) WriteKeyDirectory(directory string, validator int) error {
	if err := p.Secrets.WriteKeyDirectory(directory, protocol.ValidatorID(validator)); err != nil {
		return err
	}
	for _, change := range p.Proposals {
		if shares := change.shares[protocol.FirmID(p.Layout.Validators[validator].Firm)]; len(shares) > 0 {
			if _, err := keys.WriteShares(directory, change.beacon, shares); err != nil {
				return err
			}
		}
	}
	return nil
}

// SignSeed returns the seed signature of epoch, as the validators that hold shares of beacon will.
func (p *Plan) SignSeed(beacon *protocol.BeaconKey, epoch uint64, accumulator protocol.Hash) (protocol.BLSSignature, error) {
	var signatures []bls.SignatureShare
	for id, firm := range p.Secrets.Firms {
		shares := firm.Shares
		for _, change := range p.Proposals {
			if change.beacon != nil && change.beacon.Commitments[0] == beacon.Commitments[0] {
				shares = change.shares[protocol.FirmID(id)]
			}
		}
		for _, share := range shares[:min(len(shares), beacon.Threshold()-len(signatures))] {
			signatures = append(signatures, bls.SignatureShare{Index: share.Index, Signature: share.Secret.Sign(p.Network.DigestSeedMessage(epoch, accumulator))})
		}
	}
	return bls.Recover(signatures)
}
