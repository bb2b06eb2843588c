package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	consensussimulation "github.com/dovetail-clearing/dovetail/internal/testtools/simulation"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A validator queues at most queuedMessagesPerPeer consensus messages for each peer. Unlike in package node, the peers share that limit.
const queuedMessagesPerPeer = 64

// voter drives the production consensus.Core, as package node does.
type voter struct {
	consensus *consensus.Core
	// results precede messages.
	results  []consensus.Event
	messages []consensus.MessageReceived
	// unsavedRecord, unless it is nil, is durable at saveTime.
	unsavedRecord *consensus.SaveRecord
	saveTime      time.Duration
	delayedHeight uint64
	// candidates are the blocks above the head that consensus has asked for.
	candidates []*candidate
}

// voteStorage is what consensus keeps across a restart.
type voteStorage struct {
	record consensus.SaveRecord
	seed   *protocol.BLSSignature
}

func (s *simulator) createConsortium() {
	scenario := consensussimulation.Scenario{Seed: s.Seed, Parameters: protocol.NewParameters("simulation"), FirmCount: s.FirmCount, Stakes: make([][]uint64, 1)}
	scenario.Parameters.RoundIntervalMillis = uint32(s.RoundInterval.Milliseconds())
	for _, n := range s.nodes {
		scenario.Stakes[0] = append(scenario.Stakes[0], n.Stake)
	}
	var err error
	if s.consortium, err = consensussimulation.NewConsortium(scenario); err != nil {
		panic(err) // Only real cryptography can fail.
	}
}

func (n *node) readClocks() consensus.Instant { return consensussimulation.ReadClocks(toClock(n.now)) }

// toScenarioTime converts a block's timestamp.
func toScenarioTime(timestamp protocol.Time) time.Duration {
	return time.Duration(timestamp-consensussimulation.ReadClocks(toClock(0)).Wall) * time.Millisecond
}

func (n *node) startConsensus() {
	config := n.simulator.consortium.NewConfig(n.ID, n)
	config.Record, config.Seed = n.votes.record.Record, n.votes.seed
	if height := n.GetHeight(); height > 0 {
		config.Head = n.simulator.chain[height-1].certified
	}
	binary.BigEndian.PutUint64(config.Nonce[:], n.random.Uint64()|1)
	var err error
	if n.consensus, err = consensus.New(config, n.readClocks()); err != nil {
		panic(err) // The record is the Core's own.
	}
}

// ChargeTime implements consensussimulation.CPUMeter.
func (n *node) ChargeTime(cost time.Duration) {
	n.consensusThread.remaining += n.simulator.scaleCost(cost, 1)
}

func (n *node) postConsensusEvent(event consensus.Event) { n.results = append(n.results, event) }

func (n *node) queueConsensusMessage(event consensus.MessageReceived) {
	if len(n.messages) < queuedMessagesPerPeer*len(n.simulator.nodes) {
		n.messages = append(n.messages, event)
	} else {
		n.droppedVoteCount++
	}
}

// takeSyncDelay applies Scenario.VoteDelay to the first vote above each head.
func (n *node) takeSyncDelay() time.Duration {
	if n.isBooting() || n.delayedHeight > n.GetHeight() {
		return 0
	}
	n.delayedHeight = n.GetHeight() + 1
	return n.simulator.VoteDelay
}

// runConsensus handles the events that the consensus thread has CPU time for, in the time slice that ends at end.
func (n *node) runConsensus(end time.Duration) {
	if n.unsavedRecord != nil && n.now >= n.saveTime {
		n.votes.record, n.unsavedRecord = *n.unsavedRecord, nil
		n.postConsensusEvent(consensus.RecordSaved{})
	}
	for n.consensusThread.remaining < timeSlice {
		var event consensus.Event
		switch deadline := n.consensus.GetDeadline() - bootTime; {
		case len(n.results) > 0:
			event, n.results = n.results[0], n.results[1:]
		case len(n.messages) > 0:
			event, n.messages = n.messages[0], n.messages[1:]
		case deadline < end:
			event, n.now = consensus.Tick{}, max(n.now, deadline)
		default:
			return
		}
		n.ChargeTime(consensusEventCost)
		for _, action := range n.consensus.Handle(n.readClocks(), event) {
			n.performConsensusAction(action)
		}
	}
}

func (n *node) performConsensusAction(action consensus.Action) {
	s := n.simulator
	switch action := action.(type) {
	case consensus.Send:
		n.multicastMessage(action.To, n.newConsensusMessage(action.Message))
	case consensus.Broadcast:
		n.broadcastConsensusMessage(action.Message)
	case consensus.SaveRecord:
		n.startThread(s.scaleCost(syncCost, 1), func() { n.unsavedRecord, n.saveTime = &action, n.now+n.takeSyncDelay() })
	case consensus.SaveSeed:
		n.votes.seed = &action.Signature
	case consensus.BuildBlock:
		n.buildBlock(action)
	case consensus.ValidateBlock:
		n.validateBlock(action)
	case consensus.ApplyBlock:
		n.decideBlock(action)
	case consensus.CatchUp:
		if action.IsProven {
			n.handleCatchUpEvent(catchup.TargetRaised{Height: action.Height, Hints: []protocol.ValidatorID{action.Peer}})
		} else {
			n.handleCatchUpEvent(catchup.HeightClaimed{Height: action.Height, Peer: action.Peer})
		}
	case consensus.StoreEvidence:
		n.accused = append(n.accused, s.nodes[action.Evidence.GetSlot().Signer])
	}
}

func (n *node) broadcastConsensusMessage(payload consensus.Message) {
	m, recipients := n.newConsensusMessage(payload), n.simulator.idsByStake
	if consensus.FollowsStakeOrder(payload) {
		n.multicastMessage(recipients, m)
		n.scheduler.FinishBroadcast(transport.Consensus)
		return
	}
	recipients = slices.Clone(recipients)
	n.random.Shuffle(len(recipients), func(i, j int) { recipients[i], recipients[j] = recipients[j], recipients[i] })
	n.multicastMessage(recipients, m)
}

func (n *node) newConsensusMessage(payload consensus.Message) *message {
	return n.newMessage(transport.Consensus, payload, len(consensus.EncodeMessageUnder(protocol.GetLatestVersion().Rules(), payload)))
}
