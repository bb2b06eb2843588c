package roles

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// FreezeDuration is the length of one freeze. A validator that still has a role is then frozen again.
	FreezeDuration = 4 * time.Second
	// collectorRoundCount rounds ahead, the attacker lists the collectors.
	collectorRoundCount = 32
)

// Freeze is the state of one frozen validator.
type Freeze struct {
	Kind Kind
	End  time.Duration
}

type delayedObservation struct {
	Observation
	dueTime time.Duration
}

// Attacker selects the validators to freeze. It is safe for concurrent use. A validator's ID is its index
// in the genesis snapshot, and all times count from one origin.
type Attacker struct {
	genesis  *protocol.Genesis
	reaction time.Duration
	maxStake uint64

	mutex sync.Mutex
	// pending has the observations that the attacker cannot act on yet, oldest first.
	pending []delayedObservation
	round   uint64
	// scheduled follows from round. announced has the roles that broadcasts have revealed.
	scheduled []Role
	announced map[Role]bool
	frozen    map[protocol.ValidatorID]Freeze
}

// NewAttacker returns an Attacker that freezes at most stakeShare of the genesis stake at once, and
// acts on each observation after reaction.
func NewAttacker(genesis *protocol.Genesis, stakeShare float64, reaction time.Duration) *Attacker {
	a := &Attacker{
		genesis: genesis, reaction: reaction, maxStake: uint64(stakeShare * float64(sumStake(&genesis.Snapshot))),
		announced: make(map[Role]bool), frozen: make(map[protocol.ValidatorID]Freeze),
	}
	a.enterRound(1)
	return a
}

// Observe takes a broadcast that was sent at now.
func (a *Attacker) Observe(now time.Duration, observation Observation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pending = append(a.pending, delayedObservation{observation, now + a.reaction})
	a.applyObservations(now)
}

func (a *Attacker) applyObservations(now time.Duration) {
	for ; len(a.pending) > 0 && a.pending[0].dueTime <= now; a.pending = a.pending[1:] {
		observation := a.pending[0]
		if observation.DecidedRound >= a.round {
			a.enterRound(observation.DecidedRound + 1)
		}
		if observation.Role != nil {
			a.announced[*observation.Role] = true
		}
	}
	maps.DeleteFunc(a.announced, func(role Role, _ bool) bool { return role.LastRound < a.round })
}

func (a *Attacker) enterRound(round uint64) {
	a.round, a.scheduled = round, nil
	addCollectors := func(roundPeriod consensus.RoundPeriod, roleRound uint64) {
		for _, id := range consensus.ListFixedCollectors(&a.genesis.Snapshot, roundPeriod) {
			a.scheduled = append(a.scheduled, Role{Validator: id, Kind: KindCollector, FirstRound: roleRound, LastRound: roleRound})
		}
	}
	parameters := &a.genesis.Parameters
	for later := round; later < round+collectorRoundCount; later++ {
		addCollectors(consensus.RoundPeriod{Round: later}, later)
		if epoch := parameters.GetEpoch(later); later == parameters.GetSeedHeight(epoch)+1 {
			addCollectors(consensus.GetSeedRoundPeriod(epoch+1), later)
		}
	}
}

// listRoles returns the known roles: batchers first, and the soonest first.
func (a *Attacker) listRoles() []Role {
	known := slices.AppendSeq(slices.Clone(a.scheduled), maps.Keys(a.announced))
	slices.SortFunc(known, func(x, y Role) int {
		return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(max(x.FirstRound, a.round), max(y.FirstRound, a.round)), cmp.Compare(x.Validator, y.Validator))
	})
	return known
}

// UpdateFreezes ends and starts freezes at now, and returns those in force. An aggregator or collector
// thaws early if a batcher needs its share of the stake bound.
func (a *Attacker) UpdateFreezes(now time.Duration) map[protocol.ValidatorID]Freeze {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.applyObservations(now)
	maps.DeleteFunc(a.frozen, func(_ protocol.ValidatorID, freeze Freeze) bool { return freeze.End <= now })
	next, remainingStake := make(map[protocol.ValidatorID]Freeze), a.maxStake
	addFreeze := func(id protocol.ValidatorID, freeze Freeze) {
		_, isFrozen := next[id]
		if stake := a.genesis.Snapshot.Validators[id].Stake; !isFrozen && stake <= remainingStake {
			next[id], remainingStake = freeze, remainingStake-stake
		}
	}
	known, running := a.listRoles(), slices.Sorted(maps.Keys(a.frozen))
	for _, takesBatchers := range []bool{true, false} {
		for _, id := range running {
			if (a.frozen[id].Kind == KindBatcher) == takesBatchers {
				addFreeze(id, a.frozen[id])
			}
		}
		for _, role := range known {
			if (role.Kind == KindBatcher) == takesBatchers {
				addFreeze(role.Validator, Freeze{Kind: role.Kind, End: now + FreezeDuration})
			}
		}
	}
	a.frozen = next
	return maps.Clone(next)
}
