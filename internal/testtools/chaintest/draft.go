package chaintest

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
	"github.com/dovetail-clearing/dovetail/verify"
)

const firstTimestamp = 1_800_000_000_000

// Draft is the next block of a ledger. A test alters it, and Certify signs whatever it then contains.
type Draft struct {
	Header protocol.Header
	// Registry signs the certificate.
	Registry *Registry
	// RoundSeed is the seed of the proofs that the draft's methods create.
	RoundSeed protocol.Hash

	ledger     *Ledger
	parameters *protocol.Parameters
	parent     protocol.Header
}

// NewDraft returns a valid next block whose timestamp is gap milliseconds after its parent's.
func (l *Ledger) NewDraft(gap protocol.Time) *Draft { return l.newDraftAfter(l.GetHead(), gap) }

func (l *Ledger) newDraftAfter(parent protocol.Header, gap protocol.Time) *Draft {
	draft := &Draft{ledger: l, parameters: &l.Genesis.Parameters, parent: parent}
	height := draft.parent.Height + 1
	epoch := draft.parameters.GetEpoch(height)
	draft.Registry = l.GetRegistry(epoch)
	draft.Header = protocol.Header{
		Version:             l.Schedule.GetVersion(epoch),
		Height:              height,
		Timestamp:           max(draft.parent.Timestamp, firstTimestamp) + gap,
		NextSnapshotHash:    l.GetRegistry(epoch + 1).Snapshot.Hash(l.Network),
		ManifestHash:        protocol.Manifest{protocol.HashBatch(l.Network, protocol.EncodeBatch([][]byte{l.BuildTransaction(height).Encoded}))}.Hash(l.Network),
		RoundIntervalMillis: l.RoundIntervalMillis,
		EntryCount:          EntryCount,
		StateHash:           l.Network.Digest("test-state", draft.parent.StateHash[:]),
	}
	draft.setVersionFields()
	_, draft.Header.EntriesRoot = l.buildEntries(height)
	seed := draft.parent.SeedSignature
	if height == draft.parameters.GetFirstHeight(epoch) {
		seed = l.GetRegistry(max(epoch, 1) - 1).SignWithBeacon(l.Network.DigestSeedMessage(epoch, draft.parent.SeedAccumulator))
	}
	draft.SetSeed(seed)
	return draft
}

// setVersionFields sets the fields that only some versions have. All but HistoryRoot are arbitrary.
func (d *Draft) setVersionFields() {
	header, rules, network := &d.Header, d.Header.Version.Rules(), d.ledger.Network
	header.CheckpointHash, header.ProposedManifestHash, header.HistoryRoot = protocol.Hash{}, protocol.Hash{}, protocol.Hash{}
	if !rules.CommitsRoundInterval {
		header.RoundIntervalMillis = 0
	}
	if rules.CommitsCheckpoints {
		header.CheckpointHash = network.Digest("test-checkpoint", binary.BigEndian.AppendUint64(nil, d.parameters.GetCheckpointHeight(header.Height)))
	}
	if rules.PrunesBatches && header.Height%2 == 0 {
		header.ProposedManifestHash = network.Digest("test-manifest", header.ManifestHash[:])
	}
	if rules.CommitsHistory {
		header.HistoryRoot = protocol.ComputeMerkleRoot(network, d.ledger.listBlockHashes())
	}
}

// Hash returns the block hash.
func (d *Draft) Hash() protocol.Hash { return d.Header.Hash(d.ledger.Network) }

// SetSeed sets the header's seed signature, and selects a proposer for it.
func (d *Draft) SetSeed(seed protocol.BLSSignature) {
	d.RoundSeed = d.ledger.Network.DeriveRoundSeed(seed, d.Header.Height)
	d.Header.SeedSignature = seed
	d.SelectProposer()
	d.Header.SeedSignature = seed
}

func (d *Draft) drawSeats(validator protocol.Validator, period uint32, step uint8, role sortition.Role) (protocol.VRFProof, uint32) {
	draw := sortition.Draw{RoundSeed: d.RoundSeed, Period: period, Step: step, Role: role}
	proof, result := sortition.Prove(d.ledger.Network, d.Registry.Secrets[validator.ID].VRF, validator.ID, draw)
	return proof, sortition.CountSeats(result, validator.Stake, d.Registry.TotalStake, role.GetExpectedSeats(d.parameters))
}

// shuffleValidators returns the validators in an order that stands for the arrival of their messages.
func (d *Draft) shuffleValidators() []protocol.Validator {
	validators := slices.Clone(d.Registry.Snapshot.Validators)
	rand.New(rand.NewPCG(d.Header.Height, 0)).Shuffle(len(validators), func(i, j int) { validators[i], validators[j] = validators[j], validators[i] })
	return validators
}

// SelectProposer makes a validator with a seat the proposer.
func (d *Draft) SelectProposer() {
	d.selectProposerWhere(func(_ protocol.ValidatorID, seats uint32) bool { return seats > 0 })
}

func (d *Draft) selectProposerWhere(isSelected func(id protocol.ValidatorID, seats uint32) bool) {
	for _, validator := range d.shuffleValidators() {
		if proof, seats := d.drawSeats(validator, d.Header.Period, 0, sortition.RoleProposer); isSelected(validator.ID, seats) {
			d.Header.Proposer, d.Header.ProposerProof = validator.ID, proof
			if err := verify.FillHeader(d.ledger.Network, d.parameters, &d.parent, &d.Header); err != nil {
				panic(err)
			}
			return
		}
	}
	panic("no validator qualifies as the proposer")
}

// Vote is a committee vote with its seat count.
type Vote struct {
	protocol.CommitteeSignature
	Seats uint32
}

func (d *Draft) getCommitteeRole(period uint32, step uint8) sortition.Role {
	return sortition.GetCommitteeRole(d.Header.Version.Rules(), period, step)
}

func (d *Draft) signVote(validator protocol.Validator, period uint32, step uint8) Vote {
	vote := Vote{CommitteeSignature: protocol.CommitteeSignature{Validator: validator.ID}}
	vote.Proof, vote.Seats = d.drawSeats(validator, period, step, d.getCommitteeRole(period, step))
	digest := d.ledger.Network.DigestCommitteeVote(d.Header.Height, period, step, d.Header.Parent, d.Hash())
	vote.Signature = signature.Sign(d.Registry.Secrets[validator.ID].Signing, digest)
	return vote
}

// CollectVotes returns the votes that arrive until the threshold is reached.
func (d *Draft) CollectVotes(period uint32, step uint8) (votes []Vote) {
	var seats uint32
	for _, validator := range d.shuffleValidators() {
		if vote := d.signVote(validator, period, step); vote.Seats > 0 {
			votes = append(votes, vote)
			if seats += vote.Seats; seats >= d.getCommitteeRole(period, step).GetThreshold(d.parameters) {
				return votes
			}
		}
	}
	panic("the committee has fewer seats than the threshold")
}

func buildQuorum(period uint32, step uint8, votes []Vote) protocol.CommitteeQuorum {
	quorum := protocol.CommitteeQuorum{Period: period, Step: step}
	for _, vote := range votes {
		quorum.Votes = append(quorum.Votes, vote.CommitteeSignature)
	}
	slices.SortFunc(quorum.Votes, func(a, b protocol.CommitteeSignature) int { return cmp.Compare(a.Validator, b.Validator) })
	return quorum
}

// buildQuorumWithSeats returns valid votes with exactly seatCount seats. It searches all subsets of the
// validators, so the registry must be small.
func (d *Draft) buildQuorumWithSeats(seatCount uint32) protocol.CommitteeQuorum {
	for period := d.Header.Period; ; period++ {
		subsets := map[uint32][]Vote{0: nil} // by their seat count
		for _, validator := range d.Registry.Snapshot.Validators {
			vote := d.signVote(validator, period, 0)
			for total := seatCount; vote.Seats > 0 && total >= vote.Seats; total-- {
				if subset, exists := subsets[total-vote.Seats]; exists {
					subsets[total] = append(slices.Clone(subset), vote)
				}
			}
		}
		if votes, exists := subsets[seatCount]; exists {
			return buildQuorum(period, 0, votes)
		}
	}
}

// signCommit returns the aggregate of the commit votes of signers in the proposal's period.
func (d *Draft) signCommit(signers ...protocol.ValidatorID) protocol.StakeQuorum {
	return d.Registry.SignAggregate(d.ledger.Network.DigestCommit(d.Header.Height, d.Header.Period, d.Hash()), signers...)
}

// Certify returns the header with a certificate whose two parts just reach their thresholds.
func (d *Draft) Certify() verify.Record {
	var signers []protocol.ValidatorID
	var stake uint64
	for _, validator := range d.shuffleValidators() {
		if !protocol.IsStakeQuorum(stake, d.Registry.TotalStake) {
			signers, stake = append(signers, validator.ID), stake+validator.Stake
		}
	}
	period := d.Header.Period
	record := verify.Record{CertifiedHeader: protocol.CertifiedHeader{
		Header:      d.Header,
		Certificate: protocol.Certificate{Committee: buildQuorum(period, 0, d.CollectVotes(period, 0)), CommitPeriod: period, Commit: d.signCommit(signers...)},
	}}
	if d.Header.SnapshotHash != d.parent.SnapshotHash {
		record.Snapshot = d.Registry.Snapshot
	}
	return record
}
