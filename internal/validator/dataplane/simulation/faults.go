package simulation

import (
	"cmp"
	"slices"
	"time"
)

// The attacker freezes a batcher for freezeDuration, freezeReactionTime after it can know of it.
const freezeDuration, freezeReactionTime = 4 * time.Second, 500 * time.Millisecond

const stallInterval, stallGap = 3 * time.Second, 150 * time.Millisecond

// activeFault is the state of one Fault.
type activeFault struct {
	Fault
	isActive bool
	targets  []*node
	// thawTimes is parallel to targets, for FaultFreezeBatchers.
	thawTimes []time.Duration
}

// selectByStake returns the first of candidates that fit into share of the stake.
func (s *simulator) selectByStake(candidates []*node, share float64) (selected []*node) {
	remaining := uint64(share * float64(s.totalStake))
	for _, n := range candidates {
		if n.Stake <= remaining {
			selected, remaining = append(selected, n), remaining-n.Stake
		}
	}
	return selected
}

func (s *simulator) shuffleNodes() []*node {
	nodes := slices.Clone(s.nodes)
	s.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

func (s *simulator) createFaults() {
	byzantineOrder := slices.DeleteFunc(s.shuffleNodes(), func(n *node) bool { return n.isGateway })
	for _, fault := range s.Faults {
		f := &activeFault{Fault: fault}
		for _, id := range f.Firms {
			f.targets = append(f.targets, s.firms[id].nodes...)
		}
		for _, id := range f.Validators {
			f.targets = append(f.targets, s.nodes[id])
		}
		switch {
		case f.targets != nil || f.Kind == FaultFreezeBatchers || f.Kind == FaultFreezeKnown:
		case f.Kind.isByzantine():
			f.targets = s.selectByStake(byzantineOrder, f.StakeShare)
		default:
			f.targets = s.selectByStake(s.shuffleNodes(), f.StakeShare)
		}
		for _, n := range f.targets {
			n.isByzantine = n.isByzantine || f.Kind.isByzantine()
		}
		s.faults = append(s.faults, f)
	}
}

// applyFaults runs between two steps.
func (s *simulator) applyFaults() {
	for _, f := range s.faults {
		isActive := s.now >= f.Start && s.now < f.getEnd() && (f.Kind != FaultStall || (s.now-f.Start)%stallInterval >= stallGap)
		if isActive != f.isActive {
			s.switchFault(f, isActive)
		}
		if isActive && f.Kind == FaultFreezeBatchers {
			s.freezeBatchers(f)
		}
	}
}

func (s *simulator) switchFault(f *activeFault, isActive bool) {
	if f.isActive = isActive; isActive && f.Kind == FaultFreezeKnown {
		known := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.proposedHeight == 0 })
		slices.SortStableFunc(known, func(a, b *node) int { return cmp.Compare(b.proposedHeight, a.proposedHeight) })
		f.targets = s.selectByStake(known, f.StakeShare)
	}
	for _, n := range f.targets {
		switch f.Kind {
		case FaultPartition:
			n.isPartitioned = isActive
		case FaultOutboundIsolation:
			n.isOutboundIsolated = isActive
		case FaultPause, FaultStall, FaultFreezeBatchers, FaultFreezeKnown:
			n.isPaused = isActive
		case FaultKill:
			if isActive {
				n.killProcess()
			} else {
				n.startProcess()
			}
		default:
			if n.attack = nil; isActive {
				n.attack = newAttack(n, f)
			}
		}
	}
}

func (s *simulator) freezeBatchers(f *activeFault) {
	for len(f.targets) > 0 && s.now >= f.thawTimes[0] {
		f.targets[0].isPaused = false
		f.targets, f.thawTimes = f.targets[1:], f.thawTimes[1:]
	}
	remaining := int64(f.StakeShare*float64(s.totalStake)) - int64(s.sumStake(func(n *node) bool { return n.isPaused }))
	for _, n := range s.nodes {
		isKnown := n.isBatcher() && s.now-s.chain[n.proposedHeight-1].proposedTime > freezeReactionTime
		if isKnown && !n.isPaused && int64(n.Stake) <= remaining {
			n.isPaused, remaining = true, remaining-int64(n.Stake)
			f.targets, f.thawTimes = append(f.targets, n), append(f.thawTimes, s.now+freezeDuration)
		}
	}
}
