package chaintest

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// ChainCase is the first PrefixLength blocks of the sample ledger, followed by Records. A valid case has
// no Cause. An invalid one breaks one rule at Height, and carries real signatures on what it contains.
type ChainCase struct {
	Name         string          `json:"name"`
	PrefixLength uint64          `json:"prefix_length"`
	Height       uint64          `json:"height,omitzero"`
	Cause        verify.Cause    `json:"cause,omitzero"`
	Records      []verify.Record `json:"records"`
}

// ReceiptCase is a receipt for the sample ledger. A valid case has no Cause.
type ReceiptCase struct {
	Name string `json:"name"`
	// TrustedHeight is that of the block that the verifier trusts, or 0 for genesis.
	TrustedHeight uint64            `json:"checkpoint_height,omitzero"`
	Cause         verify.Cause      `json:"cause,omitzero"`
	Receipt       *protocol.Receipt `json:"receipt"`
}

// blockCase replaces the sample ledger's block at height.
type blockCase struct {
	name   string
	height uint64
	cause  verify.Cause
	// needsParent is set if only a comparison with the parent header shows the fault, so a receipt does not.
	needsParent bool
	// alterDraft runs before the certificate is signed, and alterRecord afterwards. Either may be nil.
	alterDraft  func(*Draft)
	alterRecord func(*Draft, *verify.Record)
}

func (c *blockCase) buildRecord(sample *Ledger) verify.Record {
	draft := sample.Fork(c.height - 1).NewDraft(2000)
	if c.alterDraft != nil {
		c.alterDraft(draft)
	}
	record := draft.Certify()
	if c.alterRecord != nil {
		c.alterRecord(draft, &record)
	}
	return record
}

// proofResponseOffset is inside the scalar s of a VRF proof, which the proof's result does not depend on.
const proofResponseOffset = 50

// runWithOtherSeed calls function while the draft's proofs use the next round's seed.
func runWithOtherSeed(d *Draft, function func()) {
	original := d.RoundSeed
	d.RoundSeed = d.ledger.Network.DeriveRoundSeed(d.Header.SeedSignature, d.Header.Height+1)
	function()
	d.RoundSeed = original
}

var headerCases = []blockCase{
	{name: "forged_proposer_proof", height: 3, cause: verify.ErrInvalidProof, alterDraft: func(d *Draft) {
		d.Header.ProposerProof[proofResponseOffset] ^= 1
	}},
	{name: "proposer_proof_over_other_seed", height: 3, cause: verify.ErrInvalidProof, alterDraft: func(d *Draft) {
		runWithOtherSeed(d, d.SelectProposer)
	}},
	{name: "proposer_key_from_previous_snapshot", height: 10, cause: verify.ErrInvalidProof, alterDraft: func(d *Draft) {
		current := d.Registry
		d.Registry = d.ledger.GetRegistry(1)
		d.selectProposerWhere(func(id protocol.ValidatorID, _ uint32) bool { return id == 1 })
		d.Registry = current
	}},
	{name: "proposer_seat_from_previous_snapshot", height: 10, cause: verify.ErrNoSeat, alterDraft: func(d *Draft) {
		current := d.Registry
		d.Registry = d.ledger.GetRegistry(1)
		d.selectProposerWhere(func(id protocol.ValidatorID, seats uint32) bool { return id == 0 && seats > 0 })
		d.Registry = current
	}},
	{name: "proposer_without_seat", height: 3, cause: verify.ErrNoSeat, alterDraft: func(d *Draft) {
		d.selectProposerWhere(func(_ protocol.ValidatorID, seats uint32) bool { return seats == 0 })
	}},
	{name: "seed_over_other_accumulator", height: 5, cause: verify.ErrInvalidSeed, alterDraft: func(d *Draft) {
		d.SetSeed(d.Registry.SignWithBeacon(d.ledger.Network.DigestSeedMessage(1, protocol.Hash{})))
	}},
	{name: "seed_from_incoming_beacon_key", height: 9, cause: verify.ErrInvalidSeed, alterDraft: func(d *Draft) {
		d.SetSeed(d.Registry.SignWithBeacon(d.ledger.Network.DigestSeedMessage(2, d.parent.SeedAccumulator)))
	}},
	{name: "seed_changed_inside_epoch", height: 3, cause: verify.ErrInvalidSeed, alterDraft: func(d *Draft) {
		d.SetSeed(d.Registry.SignWithBeacon(d.ledger.Network.DigestSeedMessage(1, protocol.Hash{})))
	}},
	{name: "block_over_previous_snapshot", height: 9, cause: verify.ErrWrongSnapshot, alterDraft: func(d *Draft) {
		d.Registry = d.ledger.GetRegistry(1)
		d.SelectProposer()
		d.Header.SnapshotHash = d.parent.SnapshotHash
	}},
	{name: "header_names_other_snapshot", height: 3, cause: verify.ErrWrongSnapshot, alterDraft: func(d *Draft) {
		d.Header.SnapshotHash = d.ledger.GetRegistry(2).Snapshot.Hash(d.ledger.Network)
	}},
	{name: "substituted_snapshot", height: 9, cause: verify.ErrWrongSnapshot, alterDraft: func(d *Draft) {
		d.Registry = NewRegistry(3, []Member{{ID: 0, Stake: 1, KeyVersion: 9}})
		d.SelectProposer()
	}},
	{name: "next_snapshot_changed_inside_epoch", height: 3, cause: verify.ErrWrongSnapshot, needsParent: true, alterDraft: func(d *Draft) {
		d.Header.NextSnapshotHash = d.ledger.GetRegistry(2).Snapshot.Hash(d.ledger.Network)
	}},
	{name: "wrong_parent", height: 3, cause: verify.ErrWrongParent, needsParent: true, alterDraft: func(d *Draft) {
		d.Header.Parent = d.parent.Parent
	}},
	{name: "timestamp_equal_to_parent", height: 3, cause: verify.ErrInvalidTimestamp, needsParent: true, alterDraft: func(d *Draft) {
		d.Header.Timestamp = d.parent.Timestamp
		d.SelectProposer()
	}},
	{name: "timestamp_above_maximum", height: 3, cause: verify.ErrInvalidTimestamp, needsParent: true, alterDraft: func(d *Draft) {
		d.Header.Timestamp = verify.MaxTimestamp + 1
		d.SelectProposer()
	}},
	{name: "wrong_next_round_time", height: 3, cause: verify.ErrInvalidTimestamp, needsParent: true, alterDraft: func(d *Draft) {
		d.Header.NextRoundTime++
	}},
	{name: "wrong_accumulator", height: 2, cause: verify.ErrWrongAccumulator, needsParent: true, alterDraft: func(d *Draft) {
		d.Header.SeedAccumulator = d.parent.SeedAccumulator
	}},
}

var certificateCases = []blockCase{
	{name: "forged_committee_proof", height: 3, cause: verify.ErrInvalidProof, alterRecord: func(_ *Draft, r *verify.Record) {
		r.Certificate.Committee.Votes[1].Proof[proofResponseOffset] ^= 1
	}},
	{name: "committee_proofs_over_other_seed", height: 3, cause: verify.ErrInvalidProof, alterRecord: func(d *Draft, r *verify.Record) {
		runWithOtherSeed(d, func() { r.Certificate.Committee = buildQuorum(0, 0, d.CollectVotes(0, 0)) })
	}},
	{name: "committee_member_without_seat", height: 3, cause: verify.ErrNoSeat, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Committee = buildQuorum(0, 0, append(d.CollectVotes(0, 0), d.signVote(d.Registry.Snapshot.Validators[6], 0, 0)))
	}},
	{name: "committee_vote_for_other_block", height: 3, cause: verify.ErrInvalidVote, alterRecord: func(d *Draft, r *verify.Record) {
		vote := &r.Certificate.Committee.Votes[1]
		vote.Signature = signature.Sign(d.Registry.Secrets[vote.Validator].Signing, d.ledger.Network.DigestCommitteeVote(3, 0, 0, d.Header.Parent, protocol.Hash{1}))
	}},
	{name: "committee_at_threshold", height: 3, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Committee = d.buildQuorumWithSeats(d.parameters.CommitteeThreshold)
	}},
	{name: "committee_one_seat_below_threshold", height: 3, cause: verify.ErrCommitteeThreshold, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Committee = d.buildQuorumWithSeats(d.parameters.CommitteeThreshold - 1)
	}},
	{name: "committee_member_counted_twice", height: 3, cause: verify.ErrDuplicateSigner, alterRecord: func(d *Draft, r *verify.Record) {
		quorum := d.buildQuorumWithSeats(d.parameters.CommitteeThreshold - 1)
		quorum.Votes = slices.Insert(quorum.Votes, 0, quorum.Votes[0])
		r.Certificate.Committee = quorum
	}},
	{name: "committee_step_3", height: 3, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Committee = buildQuorum(0, 3, d.CollectVotes(0, 3))
	}},
	{name: "committee_step_4", height: 3, cause: verify.ErrInvalidStep, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Committee = buildQuorum(0, 4, d.CollectVotes(0, 4))
	}},
	{name: "committee_before_proposal", height: 3, cause: verify.ErrInvalidPeriod, alterDraft: proposeInPeriodOne, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Committee = buildQuorum(0, 0, d.CollectVotes(0, 0))
	}},
	{name: "commit_before_proposal", height: 3, cause: verify.ErrInvalidPeriod, alterDraft: proposeInPeriodOne, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.CommitPeriod = 0
		r.Certificate.Commit = d.Registry.SignAggregate(d.ledger.Network.DigestCommit(3, 0, d.Hash()), 0, 1, 2, 3)
	}},
	{name: "commit_one_unit_above_two_thirds", height: 3, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Commit = d.signCommit(0, 1, 2, 6)
	}},
	{name: "commit_exactly_two_thirds", height: 3, cause: verify.ErrInsufficientStake, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Commit = d.signCommit(0, 1, 2)
	}},
	{name: "commit_signer_counted_twice", height: 3, cause: verify.ErrInvalidAggregate, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Commit = d.signCommit(0, 1, 2, 2)
		r.Certificate.Commit.Signers.Add(3)
	}},
	{name: "commit_by_removed_validator", height: 10, cause: verify.ErrUnknownValidator, alterRecord: func(_ *Draft, r *verify.Record) {
		r.Certificate.Commit.Signers.Add(5)
	}},
	{name: "commit_without_signers", height: 3, cause: verify.ErrInsufficientStake, alterRecord: func(_ *Draft, r *verify.Record) {
		r.Certificate.Commit = protocol.StakeQuorum{Signature: protocol.BLSSignature{0xc0}}
	}},
	{name: "commit_signature_is_identity", height: 3, cause: verify.ErrInvalidAggregate, alterRecord: func(_ *Draft, r *verify.Record) {
		r.Certificate.Commit.Signature = protocol.BLSSignature{0xc0}
	}},
	{name: "prepare_quorum_as_commit", height: 3, cause: verify.ErrInvalidAggregate, alterRecord: func(d *Draft, r *verify.Record) {
		r.Certificate.Commit = d.Registry.SignAggregate(d.ledger.Network.DigestPrepare(3, 0, d.Hash()), 0, 1, 2, 3)
	}},
}

func proposeInPeriodOne(d *Draft) {
	d.Header.Period = 1
	d.SelectProposer()
}

// BuildChainCases returns chains that differ from sample, the result of NewSampleLedger.
func BuildChainCases(sample *Ledger) []ChainCase {
	withoutSnapshot := sample.Records[8]
	withoutSnapshot.Snapshot = nil
	cases := []ChainCase{
		{Name: "missing_block", PrefixLength: 1, Height: 2, Cause: verify.ErrWrongHeight, Records: sample.Records[2:3]},
		{Name: "reordered_blocks", PrefixLength: 1, Height: 2, Cause: verify.ErrWrongHeight, Records: []verify.Record{sample.Records[2], sample.Records[1]}},
		{Name: "repeated_block", PrefixLength: 2, Height: 3, Cause: verify.ErrWrongHeight, Records: sample.Records[1:2]},
		{Name: "missing_snapshot", PrefixLength: 8, Height: 9, Cause: verify.ErrWrongSnapshot, Records: []verify.Record{withoutSnapshot}},
	}
	return append(cases, buildChainCases(sample, slices.Concat(headerCases, certificateCases))...)
}

func buildChainCases(sample *Ledger, blocks []blockCase) (cases []ChainCase) {
	for _, block := range blocks {
		chainCase := ChainCase{Name: block.name, PrefixLength: block.height - 1, Cause: block.cause, Records: []verify.Record{block.buildRecord(sample)}}
		if block.cause != "" {
			chainCase.Height = block.height
		}
		cases = append(cases, chainCase)
	}
	return cases
}

// BuildBlockReceiptCases returns a receipt for each block of BuildChainCases that needs no parent.
func BuildBlockReceiptCases(sample *Ledger) []ReceiptCase {
	return buildBlockReceiptCases(sample, slices.Concat(headerCases, certificateCases))
}

func buildBlockReceiptCases(sample *Ledger, blocks []blockCase) (cases []ReceiptCase) {
	for _, block := range blocks {
		if !block.needsParent {
			fork := sample.Fork(block.height - 1)
			fork.Append(block.buildRecord(sample))
			cases = append(cases, ReceiptCase{Name: block.name, Cause: block.cause, Receipt: fork.BuildReceipt(block.height, 0)})
		}
	}
	return cases
}

// BuildReceiptCases returns valid receipts, and receipts with an altered entry or handoff.
func BuildReceiptCases(sample *Ledger) []ReceiptCase {
	cases := []ReceiptCase{
		{Name: "settled_in_epoch_0", Receipt: sample.BuildReceipt(3, 1)},
		{Name: "rejected_in_epoch_1", Receipt: sample.BuildReceipt(6, RejectedIndex)},
		{Name: "unpaired_leaf_after_stake_change", Receipt: sample.BuildReceipt(14, EntryCount-1)},
	}
	add := func(name string, height uint64, cause verify.Cause, alter func(*protocol.Receipt)) {
		receipt := sample.BuildReceipt(height, RejectedIndex)
		alter(receipt)
		cases = append(cases, ReceiptCase{Name: name, Cause: cause, Receipt: receipt})
	}
	add("altered_amount", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Transfer.Amount-- })
	add("altered_credit_account", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Transfer.Credit++ })
	add("altered_reference", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Transfer.Reference = []byte("x") })
	add("altered_firm", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Firm++ })
	add("altered_result", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Result = protocol.ResultSettled })
	add("altered_index", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Position.Index++ })
	add("altered_height", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Position.Height++ })
	add("extended_path", 3, verify.ErrInvalidEntryProof, func(r *protocol.Receipt) { r.Entry.Path = append(r.Entry.Path, protocol.Hash{}) })
	add("other_network", 3, verify.ErrWrongNetwork, func(r *protocol.Receipt) { r.Network[0] ^= 1 })
	add("unknown_format_version", 3, verify.ErrMalformed, func(r *protocol.Receipt) { r.FormatVersion = 3 })
	add("missing_handoff", 9, verify.ErrWrongHeight, func(r *protocol.Receipt) { r.Handoffs = r.Handoffs[1:] })
	// The block repeats epoch 0's seed, so it is valid in the epoch that the handoff count implies.
	add("missing_last_handoff", 5, verify.ErrWrongHeight, func(r *protocol.Receipt) {
		draft := sample.Fork(4).NewDraft(2000)
		draft.SetSeed(draft.parent.SeedSignature)
		r.Block, r.Handoffs = draft.Certify().CertifiedHeader, r.Handoffs[:0]
	})
	add("block_at_height_0", 1, verify.ErrWrongHeight, func(r *protocol.Receipt) {
		draft := sample.Fork(0).NewDraft(0)
		draft.RoundSeed = sample.Network.DeriveRoundSeed(draft.Header.SeedSignature, 0)
		draft.SelectProposer()
		draft.Header.Height = 0
		r.Block, r.Entry.Position.Height = draft.Certify().CertifiedHeader, 0
	})
	// addCertified makes the altered transfer the only entry of a certified block.
	addCertified := func(name string, cause verify.Cause, alter func(*protocol.Transfer)) {
		add(name, 3, cause, func(r *protocol.Receipt) {
			entry, draft := &r.Entry, sample.Fork(2).NewDraft(2000)
			alter(&entry.Transfer)
			leaf := protocol.HashEntry(sample.Network, entry.Salt, protocol.HashTransfer(sample.Network, entry.Firm, &entry.Transfer), entry.Result)
			draft.Header.EntryCount, draft.Header.EntriesRoot = 1, protocol.ComputeMerkleRoot(sample.Network, []protocol.Hash{leaf})
			r.Block, entry.Position.Index, entry.Path = draft.Certify().CertifiedHeader, 0, []protocol.Hash{}
		})
	}
	addCertified("certified_amount_of_1", "", func(t *protocol.Transfer) { t.Amount = 1 })
	addCertified("certified_zero_amount", verify.ErrInvalidEntryProof, func(t *protocol.Transfer) { t.Amount = 0 })
	addCertified("certified_negative_amount", verify.ErrInvalidEntryProof, func(t *protocol.Transfer) { t.Amount = -1 })
	addCertified("certified_same_account", verify.ErrInvalidEntryProof, func(t *protocol.Transfer) { t.Credit = t.Debit })
	add("reordered_handoffs", 9, verify.ErrWrongHeight, func(r *protocol.Receipt) { slices.Reverse(r.Handoffs) })
	add("handoff_before_end_of_epoch", 5, verify.ErrWrongHeight, func(r *protocol.Receipt) { r.Handoffs[0].CertifiedHeader = sample.Records[2].CertifiedHeader })
	add("handoff_without_snapshot", 9, verify.ErrWrongSnapshot, func(r *protocol.Receipt) { r.Handoffs[1].NextSnapshot = nil })
	add("handoff_with_exactly_two_thirds", 5, verify.ErrInsufficientStake, func(r *protocol.Receipt) {
		handoff := &r.Handoffs[0]
		handoff.Certificate.Commit = sample.GetRegistry(0).SignAggregate(sample.Network.DigestCommit(4, 0, handoff.Header.Hash(sample.Network)), 0, 1, 2)
	})
	return cases
}
