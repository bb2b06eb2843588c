package consensus

import (
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// record is what a validator makes durable before it signs a stake vote.
type record struct {
	// HasRecovered is false only while the empty-disk rule applies.
	HasRecovered bool
	RoundPeriod
	// Justification or Lock proves a period above 0. The head's certificate proves the round.
	Justification            *TimeoutQuorum
	Lock                     *PrepareQuorum
	Prepare, Commit, Timeout ownVote
	// Retained ends with the block of an early prepare vote, if there is one. The fence stands in for that vote.
	Retained []retainedBlock
}

type retainedBlock struct {
	block protocol.Block
	// committee has no votes if the block is only locked, and not prepared.
	committee CommitteeQuorum
}

// Code implements codec.Message.
func (r *record) Code(c *codec.Coder) {
	c.Version("vote record", protocol.FormatVersion)
	c.Bool(&r.HasRecovered)
	r.code(c)
	codec.Optional(c, &r.Justification, (*TimeoutQuorum).Code)
	codec.Optional(c, &r.Lock, (*PrepareQuorum).Code)
	for _, vote := range []*ownVote{&r.Prepare, &r.Commit, &r.Timeout} {
		c.Bool(&vote.isCast)
		vote.block.Code(c)
		codec.Uint32(c, &vote.lockRank)
	}
	codec.List(c, "retained blocks", &r.Retained, maxRetainedBlocks+1, func(retained *retainedBlock, c *codec.Coder) {
		retained.block.Code(c)
		retained.committee.Code(c)
	})
}

func (r *record) isEarlyBlock(index int) bool {
	return index >= 0 && index == len(r.Retained)-1 && r.Retained[index].block.Header.Height == r.Round+1
}

func (r *record) buildSaveAction() SaveRecord {
	action := SaveRecord{Record: codec.Encode(r), HasEarlyBlock: r.isEarlyBlock(len(r.Retained) - 1)}
	for index := range r.Retained {
		action.Retained = append(action.Retained, r.Retained[index].block.Manifest)
	}
	return action
}

func decodeRecord(data []byte) (*record, error) {
	saved := new(record)
	if len(data) > 0 {
		if err := codec.Decode(data, saved); err != nil {
			return nil, fmt.Errorf("decode vote record: %w", err)
		}
	}
	if err := checkLock(saved.RoundPeriod, saved.Justification, saved.Lock, &saved.Commit); err != nil {
		return nil, fmt.Errorf("vote record is inconsistent: %w", err)
	}
	for index := range saved.Retained {
		if height := saved.Retained[index].block.Header.Height; height != saved.Round && !saved.isEarlyBlock(index) {
			return nil, fmt.Errorf("vote record is inconsistent: a retained block has height %d, expected %d", height, saved.Round)
		}
	}
	return saved, nil
}

// AuthorizeRecovery returns a replacement for the vote record data, which may be nil, that lifts the
// empty-disk rule. The validator then counts as one on an old disk until Core.MayShowHead:
// the ledger can fork if such stake and faulty stake together reach 1/3.
func AuthorizeRecovery(data []byte) (replacement []byte, retained []protocol.Manifest, err error) {
	saved, err := decodeRecord(data)
	if err != nil {
		return nil, nil, err
	}
	saved.HasRecovered = true
	action := saved.buildSaveAction()
	return action.Record, action.Retained, nil
}

// recorder orders votes behind the records that contain them.
type recorder struct {
	// unrestored is the record found at start, for as long as its round is ahead of the current one. That
	// happens only if damage has shortened the ledger. Until then the validator must not vote or reply.
	unrestored                *record
	isDirty, isSaving         bool
	unsavedVotes, savingVotes []*ownVote
	// savingPeriod and savingLockRank are those of the latest SaveRecord.
	savingPeriod   RoundPeriod
	savingLockRank uint32
}

// isSavingState reports whether the outstanding SaveRecord has roundPeriod, and a lock of lockRank.
func (r *recorder) isSavingState(roundPeriod RoundPeriod, lockRank uint32) bool {
	return r.isSaving && r.savingPeriod == roundPeriod && r.savingLockRank == lockRank
}

func (c *Core) saveRecord() {
	recorder := &c.recorder
	if !recorder.isDirty || recorder.isSaving || recorder.unrestored != nil {
		return
	}
	recorder.isDirty, recorder.isSaving = false, true
	recorder.savingVotes, recorder.unsavedVotes = recorder.unsavedVotes, nil
	r, p := c.current, c.current.period
	recorder.savingPeriod, recorder.savingLockRank = p.RoundPeriod, r.lock.GetRank()
	saved := record{
		HasRecovered:  !c.restart.isDiskEmpty,
		RoundPeriod:   p.RoundPeriod,
		Justification: p.justification,
		Lock:          r.lock,
		Prepare:       p.prepare,
		Commit:        p.commit,
		Timeout:       p.timeout,
		Retained:      r.listRecordedBlocks(),
	}
	if early := c.overlap.earlyBlock; early != nil {
		saved.Retained = append(saved.Retained, *early)
	}
	c.emit(saved.buildSaveAction())
}

func (c *Core) handleRecordSaved(e RecordSaved) {
	votes := c.recorder.savingVotes
	c.recorder.isSaving, c.recorder.savingVotes = false, nil
	for _, r := range c.listRounds() {
		votes = r.cancelIncompletePrepare(votes, e.IncompleteManifests)
	}
	for _, vote := range votes {
		c.signVote(vote)
	}
}

// cancelIncompletePrepare has the retained blocks with one of manifests validated again, and returns votes without a prepare vote for one.
func (r *round) cancelIncompletePrepare(votes []*ownVote, manifests []protocol.Hash) []*ownVote {
	for _, block := range r.retained {
		if !slices.Contains(manifests, block.body.Header.GetProposedManifestHash()) {
			continue
		}
		if block.validity == validityValid {
			block.validity = validityUnknown
		}
		if prepare := &r.period.prepare; prepare.block == block.hash {
			votes = slices.DeleteFunc(votes, func(vote *ownVote) bool { return vote == prepare })
		}
	}
	return votes
}

// restoreRecord loads the record found at start into its round, once that round is current.
func (c *Core) restoreRecord() {
	saved, r := c.recorder.unrestored, c.current
	if saved == nil || saved.Round > r.number {
		return
	}
	c.recorder.unrestored = nil
	if last := len(saved.Retained) - 1; saved.isEarlyBlock(last) {
		c.overlap.earlyBlock, saved.Retained = &saved.Retained[last], saved.Retained[:last]
	}
	if saved.Round < r.number {
		return
	}
	if saved.Period > 0 {
		c.enterPeriod(saved.Period, saved.Justification)
	}
	if saved.Lock != nil {
		c.adoptLock(r, saved.Lock)
	}
	// The timeout is cast again, because the fence permits no other vote in this period.
	r.period.prepare, r.period.commit = saved.Prepare, saved.Commit
	for index := range saved.Retained {
		r.restoreBlock(&saved.Retained[index])
	}
}

func (r *round) restoreBlock(retained *retainedBlock) {
	block := r.ensureBlock(retained.committee.Block)
	block.body = &retained.block
	if len(retained.committee.Quorum.Votes) > 0 {
		block.committee = &retained.committee
		r.retainBlock(block)
	}
}
