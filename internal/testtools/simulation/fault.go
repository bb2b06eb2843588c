package simulation

import (
	"bytes"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

type activeFault struct {
	Fault
	targets protocol.Bitmap
}

func (s *simulator) injectFault(fault Fault) {
	if s.isHealed {
		return
	}
	if fault.Kind == RevealQuorum {
		s.revealQuorums(&fault)
		return
	}
	if fault.Kind == Partition || fault.Kind == DropMessages || fault.Kind == CrashProposer {
		active := &activeFault{Fault: fault}
		for _, id := range fault.Targets {
			active.targets.Add(id)
		}
		s.activeFaults = append(s.activeFaults, active)
		if fault.Kind != CrashProposer {
			s.schedule(fault.Duration, func() { s.endFault(active) })
		}
		return
	}
	for _, id := range fault.Targets {
		switch p := s.processes[id]; fault.Kind {
		case Crash:
			p.crash(&fault)
		case Upgrade:
			p.upgrade(fault.Duration)
		case CrashOnSend:
			p.crashTrigger = &fault
		case Pause:
			p.isPaused = true
			s.schedule(fault.Duration, p.resume)
		case SkewClock:
			p.clockOffset, p.hasWrongTimeServer = fault.Offset, fault.HasWrongTimeServer
			s.checker.maxClockOffset = max(s.checker.maxClockOffset, fault.Offset)
			s.schedule(fault.Duration, func() { p.clockOffset = 0 })
		case Recover:
			p.crash(&fault)
			record, _, err := consensus.AuthorizeRecovery(p.disk.record)
			if err != nil {
				s.reportViolation("%w: %w", ErrContract, err)
			}
			p.disk.record = record
			s.noteOldDisk(p)
		}
	}
}

func (s *simulator) endFault(fault *activeFault) {
	s.activeFaults = slices.DeleteFunc(s.activeFaults, func(other *activeFault) bool { return other == fault })
}

// findTriggeredCrash returns the fault that stops p after the burst that contains message, or nil.
func (s *simulator) findTriggeredCrash(p *process, message consensus.Message) *Fault {
	if fault := p.crashTrigger; fault != nil && slices.Contains(fault.Kinds, message.Kind()) {
		p.crashTrigger = nil
		return fault
	}
	if priority, isPriority := message.(*consensus.Priority); isPriority {
		for _, fault := range s.activeFaults {
			if fault.Kind == CrashProposer && s.findBestProposer(priority) == p.id {
				s.endFault(fault)
				return &fault.Fault
			}
		}
	}
	return nil
}

// findBestProposer evaluates every validator's secret draw for the period of m.
func (s *simulator) findBestProposer(m *consensus.Priority) (best protocol.ValidatorID) {
	draw := sortition.Draw{RoundSeed: s.network.DeriveRoundSeed(s.blocks[m.Block].Header.SeedSignature, m.Round), Period: m.Period, Role: sortition.RoleProposer}
	snapshot := s.getSnapshot(m.Round)
	bestPriority := sortition.Priority(s.network, protocol.Hash{}, 0)
	for _, validator := range snapshot.Validators {
		_, seats := snapshot.cryptography[validator.ID].DrawSeats(draw)
		if priority := sortition.Priority(s.network, seats.Result, seats.Count); bytes.Compare(priority[:], bestPriority[:]) < 0 {
			best, bestPriority = validator.ID, priority
		}
	}
	return best
}

func (p *process) resume() {
	p.isPaused = false
	for _, t := range p.deferred {
		t.at = p.now
		p.queue.push(t)
	}
	p.deferred = nil
}

func (p *process) stop() {
	p.core, p.isPaused, p.deferred = nil, false, nil
	p.generation++
}

// crash stops the process, applies fault's disk fault and schedules the restart.
func (p *process) crash(fault *Fault) {
	if p.core == nil {
		return
	}
	p.stop()
	if p.unsyncedRecord != nil && p.random.IntN(2) == 0 {
		p.writeRecord(p.unsyncedRecord)
	}
	diskFault := fault.Disk
	if fault.Kind == Recover || !fault.IgnoresBudget && diskFault != CurrentDisk && !p.fitsFaultBudget() {
		diskFault = CurrentDisk
	}
	p.result.DiskFaults[diskFault]++
	switch diskFault {
	case OldDisk:
		// Recent backups are the harder case: they are in the round that the validator has voted in.
		age := p.random.IntN(choose(p.random, min(len(p.backups), 4), len(p.backups)))
		p.disk = p.backups[len(p.backups)-1-age]
		p.noteOldDisk(p)
	case EmptyDisk:
		p.disk, p.hasLostVotes = disk{beganEmpty: true}, true
	}
	p.schedule(fault.Duration+time.Microsecond, p.start)
}

// fitsFaultBudget reports whether p may lose its votes while faulty, old and empty stake stays under 1/3.
func (p *process) fitsFaultBudget() bool {
	var ids protocol.Bitmap
	for _, other := range p.processes {
		if other == p || other.behavior != Honest || other.hasLostVotes {
			ids.Add(other.id)
		}
	}
	for _, snapshot := range p.snapshots {
		if 3*snapshot.sumStake(ids) >= snapshot.totalStake {
			return false
		}
	}
	return true
}
