package node

import (
	mathrand "math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

// Steps from firstDirectStep, later periods and copies go to each peer directly. So a sibling that passes nothing on can delay
// a round, and cannot stop it.
const firstDirectStep = 2

// siteBroadcasts belongs to the consensus goroutine.
type siteBroadcasts struct {
	// recent has the latest messages that went through sites. The core emits a copy as the same pointer, milliseconds later.
	recent [16]consensus.Message
	count  int
	// keyOffset makes the validators select different distributors in one round.
	keyOffset uint64
}

// getFirstAttemptRound returns the round of message, if that is part of a round's first attempt.
func getFirstAttemptRound(message consensus.Message) (round uint64, isFirstAttempt bool) {
	switch m := message.(type) {
	case *consensus.Priority:
		return m.Round, m.Period == 0
	case *consensus.Proposal:
		return m.Priority.Round, m.Priority.Period == 0
	case *consensus.CommitteeVote:
		return m.Priority.Round, m.Priority.Period == 0 && m.Step < firstDirectStep
	case *consensus.PrepareQuorum:
		return m.Round, m.Period == 0
	case *consensus.CommitQuorum:
		return m.Round, m.Period == 0
	}
	return 0, false
}

// admitMessage reports whether message goes through sites, and returns its transport.SiteBroadcast.Key.
func (b *siteBroadcasts) admitMessage(message consensus.Message) (key uint64, isAdmitted bool) {
	round, isFirstAttempt := getFirstAttemptRound(message)
	if !isFirstAttempt || slices.Contains(b.recent[:], message) {
		return 0, false
	}
	b.recent[b.count%len(b.recent)] = message
	b.count++
	return b.keyOffset + round, true
}

func (n *node) broadcastMessage(message consensus.Message) {
	data, followsStake := n.encodeMessage(message), consensus.FollowsStakeOrder(message)
	if key, isAdmitted := n.siteBroadcasts.admitMessage(message); isAdmitted && n.hasRemoteSites.Load() {
		n.messenger.BroadcastThroughSites(data, transport.SiteBroadcast{Key: key, IsShuffled: !followsStake})
		return
	}
	if followsStake {
		n.messenger.Broadcast(transport.Consensus, data)
		return
	}
	peers := n.messenger.ListPeers()
	mathrand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	n.messenger.Multicast(transport.Consensus, peers, data)
}
