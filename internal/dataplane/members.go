package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// stakeWeightShare is the part of each shared resource that is divided by stake. The rest is divided evenly.
	stakeWeightShare = 0.75
	// unknownFirm is charged for a batch without a source in the snapshot.
	unknownFirm = protocol.FirmID(protocol.MaxFirms)

	// faultPenalty is how long a validator is ignored after it sent provably invalid data. It only has to
	// bound the wasted checks. A long one would strand the validator's clients after the fault ends.
	faultPenalty       = 3 * time.Second
	penaltyLogInterval = time.Minute
)

// peer is what a Core knows of one validator. It survives snapshot changes.
type peer struct {
	id protocol.ValidatorID
	// validator and firm are nil outside the current snapshot.
	validator *protocol.Validator
	firm      *firm

	// A penalty covers only the route of the offence. All validators see an invalid broadcast, but only one
	// sees a forward or a pull. If that one then refused broadcasts, honest validators would hold different
	// batches, and the censorship rule would fire on honest proposers.
	broadcastPenalty, forwardPenalty, advertisementPenalty, floodPenalty penalty
	// stallPenalty makes a batcher that holds transactions back count as dead.
	stallPenalty penalty

	relayState
	// The other roles are rare, so their state is allocated on first use.
	asBatcher   *batcherState
	asForwarder *forwarderState
	// invalidShards bounds the signature checks that this peer wastes.
	invalidShards tokenBucket
}

// batcherState is what a Core knows of a validator that broadcasts or has a ticket.
type batcherState struct {
	candidacy
	broadcastState
	acknowledgments pendingAcknowledgments
	forwardState
}

func (p *peer) obtainBatcherState() *batcherState {
	if p.asBatcher == nil {
		p.asBatcher = &batcherState{
			candidacy:      candidacy{lastHeardTime: longAgo, electedUntil: longAgo},
			broadcastState: broadcastState{unfinishedSince: never},
			forwardState:   forwardState{claimedTime: longAgo, servedTime: longAgo, answeredTime: longAgo, unansweredSince: never},
		}
	}
	return p.asBatcher
}

// penalty is the time until which a peer is ignored. The zero value ignores nothing.
type penalty struct {
	isImposed bool
	endTime   time.Duration
}

func (p penalty) isActive(now time.Duration) bool { return p.isImposed && now < p.endTime }

func (c *Core) penalizePeer(offender *peer, route *penalty, cause error) {
	if !route.isActive(c.now - penaltyLogInterval) {
		c.emit(ReportInvalidData{Validator: offender.id, Err: cause})
	}
	*route = penalty{isImposed: true, endTime: c.now + faultPenalty}
}

// firm holds a firm's weight, and what its validators use of the resources that are divided by weight.
type firm struct {
	id protocol.FirmID
	// weight is the firm's share. The weights of the firms in the snapshot add up to 1.
	weight float64
	// heldCharge counts its validators' uncertified batches, those that are still assembled included.
	heldCharge int
	// unelectedBytes limits the broadcasts of its validators that are no batchers.
	unelectedBytes tokenBucket
	// queuedBytes counts what its validators forwarded to this batcher.
	queuedBytes int
	// repairedBytes limits the repair of its validators' broadcasts.
	repairedBytes tokenBucket
	// servedBytes limits the shards that its validators request.
	servedBytes tokenBucket
	// pullCount counts the batches that are being pulled because its validators advertised them.
	pullCount int
}

type members struct {
	snapshot *protocol.Snapshot
	// self is nil while this node is not in snapshot.
	self       *peer
	peers      []*peer // indexed by ID
	firms      map[protocol.FirmID]*firm
	firmCount  int // in snapshot
	totalStake uint64
}

func (m *members) countValidators() int {
	if m.snapshot == nil {
		return 0
	}
	return len(m.snapshot.Validators)
}

// findPeer returns nil for a validator that is not in the snapshot.
func (m *members) findPeer(id protocol.ValidatorID) *peer {
	if int(id) >= len(m.peers) || m.peers[id].validator == nil {
		return nil
	}
	return m.peers[id]
}

func (m *members) getEvenWeight() float64 {
	return (1 - stakeWeightShare) / float64(max(m.firmCount, 1))
}

// getWeight returns the even share for a firm without stake.
func (m *members) getWeight(id protocol.FirmID) float64 {
	if known := m.firms[id]; known != nil {
		return known.weight
	}
	return m.getEvenWeight()
}

func (m *members) getFirm(id protocol.FirmID) *firm {
	if m.firms[id] == nil {
		m.firms[id] = &firm{id: id, weight: m.getEvenWeight()}
	}
	return m.firms[id]
}

func (m *members) isQuorum(stake uint64) bool { return 3*stake > 2*m.totalStake }

func (c *Core) setValidators(event ValidatorsChanged) {
	for _, p := range c.peers {
		p.validator, p.firm = nil, nil
	}
	stakes := event.Snapshot.SumFirmStakes()
	c.snapshot, c.self, c.totalStake, c.firmCount = event.Snapshot, nil, 0, len(stakes)
	for index := range event.Snapshot.Validators {
		validator := &event.Snapshot.Validators[index]
		for len(c.peers) <= int(validator.ID) {
			c.peers = append(c.peers, &peer{id: protocol.ValidatorID(len(c.peers)), relayState: c.newRelayState()})
		}
		c.peers[validator.ID].validator, c.peers[validator.ID].firm = validator, c.getFirm(validator.Firm)
		c.totalStake += validator.Stake
	}
	for id, known := range c.firms {
		known.weight = c.getEvenWeight() + stakeWeightShare*float64(stakes[id])/float64(c.totalStake)
	}
	if event.IsMember {
		c.self = c.findPeer(event.Self)
	}
	c.shuffleRelays()
	c.maintainElection()
}
