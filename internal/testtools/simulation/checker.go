package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
	"github.com/dovetail-clearing/dovetail/verify"
)

// A violation wraps one of these. Most are steps of the safety argument: they fail far more often than
// the fork that they would eventually permit.
var (
	ErrFork                 = errors.New("fork")
	ErrInvalidCertificate   = errors.New("invalid certified block")
	ErrConflictingVotes     = errors.New("conflicting votes")
	ErrUnsafePrepare        = errors.New("prepare against a possible commit quorum")
	ErrUnsupportedCommit    = errors.New("commit without a prepare quorum")
	ErrUncertifiedParent    = errors.New("commit on an uncertified parent")
	ErrUnsupportedVote      = errors.New("vote without the protocol version")
	ErrHiddenLock           = errors.New("timeout below a commit")
	ErrUnretainedBlock      = errors.New("prepare without durable data")
	ErrForgottenRoundPeriod = errors.New("status below a vote")
	ErrShrunkLedger         = errors.New("shown height decreased")
	ErrEarlyShare           = errors.New("early seed share")
	ErrFalseAccusation      = errors.New("evidence against an honest validator")
	ErrNoProgress           = errors.New("no progress")
	ErrSlowResumption       = errors.New("slow resumption")
	ErrIgnoredPeer          = errors.New("honest validator ignored")
	ErrContract             = errors.New("driver contract broken")
)

// checker holds what honest validators have signed and shown, across their restarts.
type checker struct {
	faulty     protocol.Bitmap
	validators []validatorHistory
	slots      map[consensus.Slot]protocol.Hash
	// votes has the honest signers of each stake vote's digest.
	votes map[protocol.Hash]*signerSet
	// committable has, for each round, the earliest commit vote that faulty stake could complete to a quorum.
	committable    map[uint64]consensus.BlockVote
	maxClockOffset time.Duration
}

type signerSet struct {
	ids   protocol.Bitmap
	stake uint64
}

type validatorHistory struct {
	shownHeight uint64
	// voteRoundPeriod is the highest round-period of any stake vote.
	voteRoundPeriod consensus.RoundPeriod
	// commit and timeout are the latest ones that the disk must remember.
	commit  *consensus.CommitVote
	timeout *consensus.TimeoutVote
	// hasOldDisk excuses a forgotten round-period until the validator has recovered.
	hasOldDisk bool
}

// observedCryptography shows the checker the votes that a validator sends only to itself.
type observedCryptography struct {
	consensus.Cryptography
	process *process
	epoch   uint64
}

func (o observedCryptography) SignVote(digest protocol.Hash) protocol.BLSSignature {
	if p := o.process; p.behavior == Honest {
		snapshot, signers := p.getSnapshotOfEpoch(o.epoch), p.checker.votes[digest]
		if signers == nil {
			signers = &signerSet{stake: snapshot.sumStake(p.checker.faulty)}
			p.checker.votes[digest] = signers
		}
		if !signers.ids.Contains(p.id) {
			signers.ids.Add(p.id)
			signers.stake += snapshot.getStake(p.id)
		}
	}
	return o.Cryptography.SignVote(digest)
}

func (s *simulator) initializeChecker() {
	s.checker = checker{
		validators:  make([]validatorHistory, len(s.Stakes[0])),
		slots:       make(map[consensus.Slot]protocol.Hash),
		votes:       make(map[protocol.Hash]*signerSet),
		committable: make(map[uint64]consensus.BlockVote),
	}
	for _, p := range s.processes {
		if p.behavior != Honest {
			s.checker.faulty.Add(p.id)
		}
	}
}

// noteOldDisk counts p as faulty, as far as locks and round-periods go, until it has recovered.
func (s *simulator) noteOldDisk(p *process) {
	history := &s.checker.validators[p.id]
	p.hasLostVotes, history.hasOldDisk, history.commit = true, true, nil
}

// canFormQuorum reports whether the honest signers of digest and all faulty stake are a quorum.
func (s *simulator) canFormQuorum(round uint64, digest protocol.Hash) bool {
	signers := s.checker.votes[digest]
	return signers != nil && s.getSnapshot(round).isQuorum(signers.stake)
}

// checkMessage checks a message that the honest process p sends.
func (s *simulator) checkMessage(p *process, message consensus.Message) {
	history := &s.checker.validators[p.id]
	if slot, block, canConflict := consensus.GetSlot(message); canConflict {
		if first, isPresent := s.checker.slots[slot]; isPresent && first != block {
			s.reportViolation("%w: validator %d signed two blocks in %+v", ErrConflictingVotes, p.id, slot)
		}
		s.checker.slots[slot] = block
		if p.lacksVersion(slot.Round) {
			s.reportViolation("%w: validator %d in %+v", ErrUnsupportedVote, p.id, slot)
		}
	}
	var roundPeriod consensus.RoundPeriod
	switch m := message.(type) {
	case *consensus.PrepareVote:
		roundPeriod = m.RoundPeriod
		if m.Round > p.disk.height+1 {
			roundPeriod = consensus.RoundPeriod{Round: m.Round - 1}
			s.result.EarlyPrepareCount++
		}
		s.checkPrepare(p, m)
	case *consensus.CommitVote:
		roundPeriod, history.commit = m.RoundPeriod, m
		s.checkCommit(p, m)
	case *consensus.TimeoutVote:
		roundPeriod, history.timeout = m.RoundPeriod, m
	case *consensus.StatusReply:
		history.hasOldDisk = history.hasOldDisk && p.hasLostVotes
		if m.Nonce != (consensus.Nonce{}) && m.IsBefore(history.voteRoundPeriod) && !history.hasOldDisk {
			s.reportViolation("%w: validator %d reports %+v after a vote in %+v", ErrForgottenRoundPeriod, p.id, m.RoundPeriod, history.voteRoundPeriod)
		}
	case *consensus.SeedShares:
		if m.Epoch > 0 && len(m.Signatures) > 0 && s.getHeight() < s.Parameters.GetSeedHeight(m.Epoch-1) {
			s.reportViolation("%w: validator %d released shares for epoch %d at height %d", ErrEarlyShare, p.id, m.Epoch, s.getHeight())
		}
	}
	if history.voteRoundPeriod.IsBefore(roundPeriod) {
		history.voteRoundPeriod = roundPeriod
	}
	if commit, timeout := history.commit, history.timeout; commit != nil && timeout != nil &&
		timeout.Round == commit.Round && timeout.Period >= commit.Period && timeout.LockRank <= commit.Period {
		s.reportViolation("%w: validator %d committed in %+v, and reports lock rank %d in period %d", ErrHiddenLock, p.id, commit.RoundPeriod, timeout.LockRank, timeout.Period)
	}
}

func (s *simulator) checkPrepare(p *process, m *consensus.PrepareVote) {
	if m.Parent != s.buildPrepareVote(m.BlockVote).Parent {
		s.reportViolation("%w: validator %d signs a wrong parent in %+v", ErrContract, p.id, m.RoundPeriod)
	}
	if commit, isPresent := s.checker.committable[m.Round]; isPresent && commit.Period < m.Period && commit.Block != m.Block {
		s.reportViolation("%w: validator %d prepares another block in %+v than that of period %d", ErrUnsafePrepare, p.id, m.RoundPeriod, commit.Period)
	}
	if block := s.blocks[m.Block]; block.isInvalid {
		s.reportViolation("%w: validator %d prepares an invalid block in %+v", ErrInvalidCertificate, p.id, m.RoundPeriod)
	} else if !p.hasDurableBatches(block) {
		s.reportViolation("%w: validator %d in %+v", ErrUnretainedBlock, p.id, m.RoundPeriod)
	}
}

// buildPrepareVote returns an unsigned vote with the parent that the round's version requires.
func (s *simulator) buildPrepareVote(fields consensus.BlockVote) *consensus.PrepareVote {
	vote := &consensus.PrepareVote{BlockVote: fields}
	if s.getVersion(fields.Round).Rules().PreparesEarly {
		vote.Parent = s.blocks[fields.Block].Header.Parent
	}
	return vote
}

// checkAncestors fails unless manifests has those of parent and of each of its ancestors that p has not applied.
func (p *process) checkAncestors(parent *protocol.Block, manifests []protocol.Manifest) {
	for block := parent; block.Header.Height > p.disk.height; {
		if !slices.ContainsFunc(manifests, func(manifest protocol.Manifest) bool { return slices.Equal(manifest, block.Manifest) }) {
			p.reportViolation("%w: validator %d omits the manifest of the ancestor at height %d", ErrContract, p.id, block.Header.Height)
		}
		if block.Header.Height == 1 {
			return
		}
		block = &p.blocks[block.Header.Parent].Block
	}
}

func (s *simulator) checkCommit(p *process, m *consensus.CommitVote) {
	if m.Round > s.getHeight()+1 || s.blocks[m.Block].Header.Parent != s.getBlock(m.Round-1).Header.Hash(s.network) {
		s.reportViolation("%w: validator %d in %+v", ErrUncertifiedParent, p.id, m.RoundPeriod)
	}
	if !s.canFormQuorum(m.Round, s.buildPrepareVote(m.BlockVote).Digest(s.network)) {
		s.reportViolation("%w: validator %d in %+v", ErrUnsupportedCommit, p.id, m.RoundPeriod)
	}
	if earlier, isPresent := s.checker.committable[m.Round]; (!isPresent || m.Period < earlier.Period) && s.canFormQuorum(m.Round, m.Digest(s.network)) {
		s.checker.committable[m.Round] = m.BlockVote
	}
}

// checkCertificate checks a block that any core has decided, and extends the ledger with a new height.
func (s *simulator) checkCertificate(block *protocol.CertifiedBlock) {
	header := &block.Header
	hash := header.Hash(s.network)
	if header.Height <= s.getHeight() {
		if s.getBlock(header.Height).Header != *header {
			s.reportViolation("%w: two blocks are certified at height %d", ErrFork, header.Height)
		}
		// Certificates differ between validators. Checking them all is too slow only in a large network.
		if len(s.processes) > 20 {
			return
		}
	} else {
		s.result.Blocks = append(s.result.Blocks, BlockReport{Block: block, BuiltAt: s.blocks[hash].builtAt, SpreadTime: s.blocks[hash].spreadTime})
	}
	if err := s.verifyBlock(block, hash); err != nil {
		s.reportViolation("%w at height %d: %w", ErrInvalidCertificate, header.Height, err)
	}
}

func (s *simulator) verifyBlock(block *protocol.CertifiedBlock, hash protocol.Hash) error {
	header, certificate := &block.Header, &block.Certificate
	parent, snapshot := &s.getBlock(header.Height-1).Header, s.getSnapshot(header.Height)
	latestClock := startTime + protocol.Time((s.now + s.checker.maxClockOffset).Milliseconds())
	switch {
	case s.blocks[hash].isInvalid || header.Parent != parent.Hash(s.network):
		return errors.New("the block is invalid")
	case header.Timestamp <= parent.Timestamp || header.Timestamp > max(latestClock+consensus.MaxClockSkew, parent.Timestamp+1):
		return errors.New("the timestamp is out of bounds")
	case header.Version != s.getVersion(header.Height):
		return errors.New("the protocol version is not that of the epoch")
	case header.Version.Rules().BoundsCommitteePeriod && certificate.Committee.Period > certificate.CommitPeriod:
		return errors.New("the committee quorum is later than the commit quorum")
	case snapshot.set != nil:
		return errors.Join(
			verify.CheckHeader(&s.Parameters, s.getSnapshot(parent.Height).set, snapshot.set, parent, header),
			verify.VerifyCertificate(&s.Parameters, snapshot.set, header, certificate),
		)
	}
	keys := snapshot.cryptography[0]
	if !snapshot.isQuorum(snapshot.sumStake(certificate.Commit.Signers)) ||
		!keys.VerifyAggregate(s.network.DigestCommit(header.Height, certificate.CommitPeriod, hash), &certificate.Commit) {
		return errors.New("the commit quorum is invalid")
	}
	committee := &certificate.Committee
	draw := sortition.Draw{RoundSeed: s.network.DeriveRoundSeed(header.SeedSignature, header.Height), Period: committee.Period, Step: committee.Step}
	draw.Role = sortition.GetCommitteeRole(header.Version.Rules(), draw.Period, draw.Step)
	digest := s.network.DigestCommitteeVote(header.Height, committee.Period, committee.Step, header.Parent, hash)
	var seatCount uint32
	for index, vote := range committee.Votes {
		if index > 0 && vote.Validator <= committee.Votes[index-1].Validator || !keys.VerifySignature(vote.Validator, digest, vote.Signature) {
			return errors.New("a committee vote is invalid")
		}
		seatCount += keys.VerifySeats(vote.Validator, draw, vote.Proof).Count
	}
	if seatCount < draw.Role.GetThreshold(&s.Parameters) || committee.Period < header.Period {
		return errors.New("the committee quorum is invalid")
	}
	return nil
}

func (s *simulator) checkShownHeight(p *process) {
	if p.behavior != Honest || !p.core.MayShowHead() {
		return
	}
	history := &s.checker.validators[p.id]
	if p.disk.height < history.shownHeight {
		s.reportViolation("%w: validator %d shows height %d after height %d", ErrShrunkLedger, p.id, p.disk.height, history.shownHeight)
	}
	history.shownHeight = p.disk.height
}

// checkIgnoredPeer fails if an honest validator has found several messages of another one invalid.
func (s *simulator) checkIgnoredPeer(p *process, peer protocol.ValidatorID) {
	if p.behavior != Honest || p.core == nil || s.checker.faulty.Contains(peer) {
		return
	}
	if p.core.GetIgnoredUntil(peer) > 0 {
		s.reportViolation("%w: validator %d ignores validator %d", ErrIgnoredPeer, p.id, peer)
	}
}

func (s *simulator) checkEvidence(p *process, evidence *consensus.Evidence) {
	signer := evidence.GetSlot().Signer
	if !s.checker.faulty.Contains(signer) {
		s.reportViolation("%w: %v", ErrFalseAccusation, evidence)
	}
	if p.behavior == Honest {
		s.result.Accused.Add(signer)
	}
}
