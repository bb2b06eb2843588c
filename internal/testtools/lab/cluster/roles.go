package cluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/roles"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// freezeUpdateInterval bounds how much later than its reaction time the attacker acts.
const freezeUpdateInterval = 10 * time.Millisecond

func (c *Cluster) informRoleAttackers(observation roles.Observation) {
	c.mutex.Lock()
	attackers := slices.Clone(c.roleAttackers)
	c.mutex.Unlock()
	for _, attacker := range attackers {
		attacker.Observe(c.clock.Load().GetElapsed(), observation)
	}
}

// pauseRoles is ApplyFault for scenario.ActionPauseRoles. Each host runs the whole attacker, and applies
// the freezes of its own validators. The targets that it sets are those that it froze at any time.
func (c *Cluster) pauseRoles(ctx context.Context, occurrence *scenario.Occurrence) (err error) {
	clock, active := c.clock.Load(), &scenario.Occurrence{Fault: occurrence.Fault}
	attacker := roles.NewAttacker(c.plan.Genesis, occurrence.Target.StakeShare, occurrence.Reaction.Duration())
	c.mutex.Lock()
	c.roleAttackers, c.active = append(c.roleAttackers, attacker), append(c.active, active)
	c.mutex.Unlock()
	if !clock.SleepUntil(ctx, occurrence.Start) {
		return ctx.Err()
	}
	record := history.Fault{Index: occurrence.Index, Start: clock.GetMillis(), Effects: make(map[string]uint64)}
	var previous map[protocol.ValidatorID]roles.Freeze
	startTimes := make(map[int]history.Millis) // of this host's frozen validators
	applyFreezes := func(freezes map[protocol.ValidatorID]roles.Freeze) error {
		var changed []*member
		now := clock.GetMillis()
		for _, m := range c.members {
			id := protocol.ValidatorID(m.validator)
			freeze, isFrozen := freezes[id]
			if isFrozen && freeze != previous[id] {
				record.Effects[freeze.Kind.String()+"_freezes"]++
			}
			switch startTime, wasFrozen := startTimes[m.validator]; {
			case isFrozen && !wasFrozen:
				startTimes[m.validator], changed = now, append(changed, m)
			case wasFrozen && !isFrozen:
				delete(startTimes, m.validator)
				record.Freezes, changed = append(record.Freezes, history.Freeze{Validator: m.validator, Start: startTime, End: now}), append(changed, m)
			}
		}
		c.mutex.Lock()
		previous, active.Targets = freezes, slices.Sorted(maps.Keys(startTimes))
		c.mutex.Unlock()
		return runOnMembers(changed, (*member).reconcile)
	}
	for err == nil && clock.GetElapsed() < occurrence.End {
		err = applyFreezes(attacker.UpdateFreezes(clock.GetElapsed()))
		if !history.Sleep(ctx, freezeUpdateInterval) {
			return ctx.Err()
		}
	}
	err = errors.Join(err, applyFreezes(nil), c.endFault(active, nil))
	c.mutex.Lock()
	c.roleAttackers = slices.DeleteFunc(c.roleAttackers, func(other *roles.Attacker) bool { return other == attacker })
	c.mutex.Unlock()
	record.End, occurrence.Targets = clock.GetMillis(), history.ListFrozenValidators(record.Freezes)
	record.Effects["validators"] = uint64(len(occurrence.Targets))
	c.config.Recorder.Record(func(chunk *history.Chunk) { chunk.Faults = append(chunk.Faults, record) })
	return err
}
