package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// startTime is the wall time of simulated time 0.
const startTime protocol.Time = 1_800_000_000_000

type simulator struct {
	Scenario
	network   protocol.Network
	snapshots []*snapshot
	genesis   *protocol.CertifiedBlock
	random    *rand.Rand

	now   time.Duration
	queue taskQueue
	// processes has validator i at index i, followed by the second processes of twins.
	processes    []*process
	regionDelays [regionCount][regionCount]float64
	// activeFaults has the faults that act on messages.
	activeFaults []*activeFault
	// blocks has every block that was built, by hash.
	blocks    map[protocol.Hash]*builtBlock
	adversary adversary
	checker   checker
	// broadcastOrder and recentShards are used only with Scenario.Hosts.
	broadcastOrder []protocol.ValidatorID
	recentShards   []*relayedShard

	isHealed bool
	// progressAt is HealAt or the first application of the latest block, whichever is later.
	progressAt time.Duration
	// targetHeight ends the run once no honest validator is below it.
	targetHeight uint64
	result       Result
}

// Run simulates scenario until the healthy phase is complete or an invariant is broken.
func Run(scenario Scenario) (result Result) {
	s := &simulator{Scenario: scenario, random: rand.New(rand.NewPCG(scenario.Seed, 3)), blocks: make(map[protocol.Hash]*builtBlock)}
	if err := s.initialize(); err != nil {
		return Result{Violation: err}
	}
	for s.result.Violation == nil && s.targetHeight != finishedHeight {
		s.runTask(s.queue.pop())
	}
	for _, p := range s.processes {
		if p.behavior == Honest && p.core != nil {
			s.result.Statuses = append(s.result.Statuses, p.core.GetStatus())
		}
	}
	return s.result
}

// finishedHeight is the value of targetHeight that ends a run.
const finishedHeight = 1<<64 - 1

func (s *simulator) initialize() error {
	if err := s.createGenesis(); err != nil {
		return err
	}
	s.drawRegionDelays()
	for _, id := range s.ListValidators() {
		s.addProcess(id)
	}
	for _, p := range s.processes {
		if p.behavior == Twins {
			p.twin = s.addProcess(p.id)
			p.twin.isSecondTwin = true
		}
	}
	s.initializeHosts()
	s.initializeChecker()
	for _, p := range s.processes {
		s.schedule(drawDuration(s.random, s.StartSpread), p.start)
	}
	for _, fault := range s.Faults {
		s.schedule(fault.At, func() { s.injectFault(fault) })
	}
	s.schedule(s.HealAt, s.heal)
	if len(s.Faults) > 0 {
		s.schedule(0, s.reportOutages)
	}
	return nil
}

func (s *simulator) addProcess(id protocol.ValidatorID) *process {
	p := &process{simulator: s, id: id, region: s.random.IntN(regionCount), isOutdated: slices.Contains(s.Outdated, id)}
	if s.Regions != nil {
		p.region = s.Regions[id]
	}
	if int(id) < len(s.Behaviors) {
		p.behavior = s.Behaviors[id]
	}
	s.processes = append(s.processes, p)
	return p
}

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.queue.push(task{at: s.now + delay, run: run})
}

func (s *simulator) runTask(t task) {
	s.now = t.at
	p := t.process
	switch {
	case p != nil && p.isPaused:
		p.deferred = append(p.deferred, t)
	case p != nil && p.isStalled():
		t.at = p.uplink.stallEnd
		s.queue.push(t)
	case t.run != nil:
		t.run()
	case p.core != nil && !p.isHiddenFromCore(t.message):
		s.result.Trace = mixBits(s.result.Trace, uint64(t.at)<<16^uint64(p.id)<<5^uint64(t.message.Kind()))
		p.chargeReceivedPacket()
		p.handle(consensus.MessageReceived{From: t.from, Message: t.message, Size: int(t.size)})
		s.checkIgnoredPeer(p, t.from)
	}
}

func (s *simulator) getSnapshotOfEpoch(epoch uint64) *snapshot {
	return s.snapshots[(max(epoch, 1)-1)%uint64(len(s.snapshots))]
}

func (s *simulator) getSnapshot(round uint64) *snapshot {
	return s.getSnapshotOfEpoch(s.Parameters.GetEpoch(round))
}

func (s *simulator) getHeight() uint64 { return uint64(len(s.result.Blocks)) }

func (s *simulator) getBlock(height uint64) *protocol.CertifiedBlock {
	if height == 0 {
		return s.genesis
	}
	return s.result.Blocks[height-1].Block
}

func (s *simulator) reportViolation(format string, arguments ...any) {
	if s.result.Violation == nil {
		s.result.Violation = fmt.Errorf("at %v: %w", s.now, fmt.Errorf(format, arguments...))
	}
}

// heal ends every fault and starts the healthy phase.
func (s *simulator) heal() {
	s.isHealed, s.activeFaults, s.Links = true, nil, s.HealthyLinks
	s.targetHeight, s.progressAt = s.getHeight()+s.HealthyRounds, s.now
	for _, p := range s.processes {
		p.clockOffset, p.crashTrigger, p.isOutdated = 0, nil, false
		p.resume()
		if p.behavior == Stall && !s.KeepsStalling {
			p.stop()
		} else if p.generation > 0 {
			p.start()
		}
	}
	s.checkCompletion()
}

// checkCompletion polls until the healthy phase has succeeded or timed out.
func (s *simulator) checkCompletion() {
	for _, p := range s.processes {
		if p.behavior != Honest || p.core != nil && p.core.MayShowHead() && p.disk.height >= s.targetHeight {
			continue
		}
		if s.now >= s.HealAt+s.HealthyTimeout && p.core != nil {
			status := p.core.GetStatus()
			s.reportViolation("%w: validator %d is in round %d, period %d, expected height %d: %s", ErrNoProgress, p.id, status.Round, status.Period, s.targetHeight, status.Reason)
		}
		if s.MaxHealthyGap > 0 && s.now >= s.progressAt+s.MaxHealthyGap && p.core != nil {
			status := p.core.GetStatus()
			s.reportViolation("%w: no block for %v; validator %d is in round %d, period %d: %s", ErrSlowResumption, s.MaxHealthyGap, p.id, status.Round, status.Period, status.Reason)
		}
		s.schedule(100*millisecond, s.checkCompletion)
		return
	}
	s.targetHeight = finishedHeight
}
