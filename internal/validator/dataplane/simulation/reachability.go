package simulation

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

// The transport's probes are a model that uses no link. A silent peer is unreachable after probeTime, and is reachable
// as soon as its fault ends. After outageTime without a quorum, package node tells consensus.
const probeTime, outageTime = 2400 * time.Millisecond, 4 * time.Second

// connectivity decides which validators hear one.
type connectivity struct{ isStopped, isPartitioned, isOutboundIsolated bool }

// reachability changes only between two steps.
type reachability struct {
	connectivity connectivity
	// faultTime is when connectivity last changed to a faulty one.
	faultTime time.Duration
	// hasSilentMinority means that some peers are unreachable, and that the others are a quorum.
	hasSilentMinority bool
	// isCutOff means that the unreachable peers are a quorum. Package node then sends its clients elsewhere.
	isCutOff bool
}

// getSilence returns for how long nothing of other has reached n.
func (n *node) getSilence(other *node) time.Duration {
	switch {
	case other.connectivity.isStopped:
		return n.simulator.now - other.faultTime
	case !n.canHear(other):
		return n.simulator.now - max(n.faultTime, other.faultTime)
	}
	return 0
}

// canReach reports whether other answers the probes of n.
func (n *node) canReach(other *node) bool {
	return max(n.getSilence(other), other.getSilence(n)) <= probeTime
}

// recordConnectivity runs after applyFaults.
func (s *simulator) recordConnectivity() {
	for _, n := range s.nodes {
		current := connectivity{isStopped: !n.isRunning(), isPartitioned: n.isPartitioned, isOutboundIsolated: n.isOutboundIsolated}
		if current != n.connectivity && current != (connectivity{}) {
			n.faultTime = s.now
		}
		n.connectivity = current
	}
}

// updateReachability runs once in each sampleInterval.
func (s *simulator) updateReachability() {
	type verdict struct{ hasSilentMinority, isCutOff, isQuorumSilent bool }
	verdicts := make(map[connectivity]verdict)
	for _, n := range s.nodes {
		if !n.isRunning() {
			continue
		}
		shared, isKnown := verdicts[n.connectivity]
		if !isKnown {
			reachableStake := s.sumStake(func(other *node) bool { return n.getSilence(other) <= probeTime })
			shared.hasSilentMinority = reachableStake < s.totalStake && s.isQuorum(reachableStake)
			shared.isQuorumSilent = !s.isQuorum(s.sumStake(func(other *node) bool { return n.getSilence(other) <= outageTime }))
			shared.isCutOff = s.isQuorum(s.sumStake(func(other *node) bool { return !n.canReach(other) }))
			verdicts[n.connectivity] = shared
		}
		n.hasSilentMinority, n.isCutOff = shared.hasSilentMinority, shared.isCutOff
		if shared.isQuorumSilent && n.consensus.MayShowHead() {
			n.postConsensusEvent(consensus.QuorumSilent{})
		}
	}
}
