package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

const (
	// A second twin's disk is this many rounds old, so that the restart fence, which follows from that
	// disk, ends before the round of the attack.
	twinDiskAgeRounds                  = 4
	twinStartTimeout, twinPollInterval = 20 * time.Second, 20 * time.Millisecond
	// proposerSearchRounds before a fault, the search for its proposer begins.
	proposerSearchRounds = 2
	// revealTimeoutRounds bounds the wait for a proposer that is down or in its restart procedure.
	revealTimeoutRounds = 3
	maxProposerAttempts = 5
)

// ProposerFinder returns a round of at least minRound that starts soon after notBefore, and its best proposer.
type ProposerFinder func(ctx context.Context, notBefore time.Duration, minRound uint64) (round uint64, proposer int, err error)

// ApplyFault waits for the time of occurrence, applies this host's part of it, undoes it and records it.
// It sets the targets of an occurrence whose targets the running ledger decides.
func (c *Cluster) ApplyFault(ctx context.Context, occurrence *scenario.Occurrence, findProposer ProposerFinder) error {
	if occurrence.Action == scenario.ActionPauseRoles {
		return c.pauseRoles(ctx, occurrence)
	}
	clock, record := c.clock.Load(), history.Fault{Index: occurrence.Index, Effects: make(map[string]uint64)}
	if err := c.copyDisks(ctx, occurrence); err != nil {
		return err
	}
	if occurrence.Target.Role == scenario.RoleProposer {
		if err := c.waitForProposer(ctx, occurrence, findProposer); err != nil || len(occurrence.Targets) == 0 {
			return err
		}
		record.Proposer = occurrence.Targets
	}
	if !clock.SleepUntil(ctx, occurrence.Start) {
		return ctx.Err()
	}
	before, targets := counters.Sum(c.counters), c.findMembers(occurrence.Targets)
	record.Start, record.Effects["validators"] = clock.GetMillis(), uint64(len(targets))
	if err := c.beginFault(occurrence, targets, record.Effects); err != nil {
		return err
	}
	end := occurrence.End
	if occurrence.Action == scenario.ActionTwins && len(c.plan.Hosts) == 1 {
		// On a saturated host the second twins can take longer to start than the fault lasts.
		c.waitForSecondTwin(ctx, before[counters.SecondTwinPackets])
		end = max(end, clock.GetElapsed()+occurrence.Duration.Duration()/2)
	}
	if !clock.SleepUntil(ctx, end) {
		return ctx.Err()
	}
	record.End = clock.GetMillis()
	after := counters.Sum(c.counters)
	for counter := range counters.Counter(len(after)) {
		if counter.IsFaultEffect() && after[counter] > before[counter] {
			record.Effects[counter.String()] = after[counter] - before[counter]
		}
	}
	err := c.endFault(occurrence, targets)
	c.config.Recorder.Record(func(chunk *history.Chunk) { chunk.Faults = append(chunk.Faults, record) })
	return err
}

// waitForSecondTwin returns once over packetCount packets of second twins have arrived, or after twinStartTimeout.
func (c *Cluster) waitForSecondTwin(ctx context.Context, packetCount uint64) {
	ctx, cancel := context.WithTimeout(ctx, twinStartTimeout)
	defer cancel()
	for counters.Sum(c.counters)[counters.SecondTwinPackets] == packetCount {
		if !history.Sleep(ctx, twinPollInterval) {
			return
		}
	}
}

func (c *Cluster) getRoundInterval() time.Duration {
	return c.plan.Scenario.Validators.RoundInterval.Duration()
}

func (m *member) getCopyDirectory(occurrence *scenario.Occurrence) string {
	return m.getPath(fmt.Sprint("copy-", occurrence.Index))
}

// copyDisks takes the copies that occurrence needs, at their age.
func (c *Cluster) copyDisks(ctx context.Context, occurrence *scenario.Occurrence) error {
	age := occurrence.Age.Duration()
	if occurrence.Action == scenario.ActionTwins {
		age = twinDiskAgeRounds * c.getRoundInterval()
	}
	if age == 0 {
		return nil
	}
	if !c.clock.Load().SleepUntil(ctx, occurrence.Start-age) {
		return ctx.Err()
	}
	// One at a time, because each copy pauses its validator briefly.
	for _, m := range c.findMembers(occurrence.Targets) {
		if err := m.copyData(m.getCopyDirectory(occurrence)); err != nil {
			return fmt.Errorf("copy the data of %s: %w", m.name, err)
		}
	}
	return nil
}

// waitForProposer sets the target and the times of occurrence once the proposer has revealed itself. It
// sets no target if another host runs the proposer.
func (c *Cluster) waitForProposer(ctx context.Context, occurrence *scenario.Occurrence, findProposer ProposerFinder) error {
	clock := c.clock.Load()
	clock.SleepUntil(ctx, occurrence.Start-proposerSearchRounds*c.getRoundInterval())
	var round uint64
	for range maxProposerAttempts {
		var proposer int
		var err error
		if round, proposer, err = findProposer(ctx, occurrence.Start, round+1); err != nil {
			return err
		}
		members := c.findMembers([]int{proposer})
		if len(members) == 0 {
			return nil
		}
		for deadline := time.Now().Add(revealTimeoutRounds * c.getRoundInterval()); time.Now().Before(deadline) && history.Sleep(ctx, time.Millisecond); {
			if members[0].getSignedPositions()[consensus.KindPriority].Round == round {
				// No other validator can know of the priority before the shortest link has carried it.
				occurrence.Start = clock.GetElapsed() + c.plan.Scenario.Network.Delay[0].Duration()
				occurrence.End, occurrence.Targets = occurrence.Start+occurrence.Duration.Duration(), []int{proposer}
				return nil
			}
		}
	}
	return fmt.Errorf("the best proposer of %d rounds in turn sent no priority", maxProposerAttempts)
}

// reconcileAll reconciles targets first, so that a kill is not late on a host with many validators.
func (c *Cluster) reconcileAll(targets []*member) error {
	return errors.Join(runOnMembers(targets, (*member).reconcile), runOnMembers(c.listProcessOwners(), (*member).reconcile))
}

func (c *Cluster) beginFault(occurrence *scenario.Occurrence, targets []*member, effects map[string]uint64) error {
	var twins []*member
	if occurrence.Action == scenario.ActionTwins {
		for _, m := range targets {
			twin := &member{cluster: c, validator: m.validator, slot: m.slot, name: fmt.Sprint(m.name, "-twin-", occurrence.Index), isSecondTwin: true}
			if err := errors.Join(os.MkdirAll(twin.getPath(""), 0o700), os.Rename(m.getCopyDirectory(occurrence), twin.getDataDirectory())); err != nil {
				return err
			}
			twins = append(twins, twin)
		}
	}
	c.mutex.Lock()
	c.active = append(c.active, occurrence)
	for _, twin := range twins {
		// Overlapping occurrences share a validator's one second process.
		if !slices.ContainsFunc(c.secondTwins, func(other *member) bool { return other.validator == twin.validator }) {
			c.secondTwins = append(c.secondTwins, twin)
		}
	}
	c.mutex.Unlock()
	if err := c.reconcileAll(targets); err != nil {
		return err
	}
	var flippedCount atomic.Int64
	err := runOnMembers(targets, func(m *member) error {
		m.waitForExit()
		switch occurrence.Action {
		case scenario.ActionWipeDisk:
			return os.RemoveAll(m.getDataDirectory())
		case scenario.ActionRestoreOldDisk:
			return errors.Join(os.RemoveAll(m.getDataDirectory()), os.Rename(m.getCopyDirectory(occurrence), m.getDataDirectory()))
		case scenario.ActionCorruptDisk:
			count, err := corruptBlocks(m.getDataDirectory(), c.plan.Scenario.NewRandom(fmt.Sprint("corruption ", occurrence.Index, " ", m.name)))
			flippedCount.Add(int64(count))
			return err
		}
		return nil
	})
	if count := flippedCount.Load(); count > 0 {
		effects["flipped_bytes"] = uint64(count)
	}
	return err
}

func (c *Cluster) endFault(occurrence *scenario.Occurrence, targets []*member) error {
	var endedTwins []*member
	c.mutex.Lock()
	c.active = slices.DeleteFunc(c.active, func(other *scenario.Occurrence) bool { return other == occurrence })
	c.secondTwins = slices.DeleteFunc(c.secondTwins, func(twin *member) bool {
		isNeeded := slices.ContainsFunc(c.active, func(other *scenario.Occurrence) bool {
			return other.Action == scenario.ActionTwins && slices.Contains(other.Targets, twin.validator)
		})
		if !isNeeded {
			endedTwins = append(endedTwins, twin)
		}
		return !isNeeded
	})
	c.mutex.Unlock()
	return errors.Join(c.reconcileAll(append(endedTwins, targets...)), runOnMembers(endedTwins, func(twin *member) error {
		twin.waitForExit()
		return os.RemoveAll(twin.getPath(""))
	}))
}
