package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Faults of Byzantine validators, which otherwise run the honest Core.
const (
	// FaultTinyBatches broadcasts tinyBatchRate batches of one new transfer a second, outside any window.
	FaultTinyBatches FaultKind = "tiny_batches"
	// FaultLargeBatches broadcasts largeBatchRate full batches a second, outside any window.
	FaultLargeBatches FaultKind = "large_batches"
	// FaultInvalidBatches broadcasts batches with a wrong signature.
	FaultInvalidBatches FaultKind = "invalid_batches"
	// FaultRelist proposes, advertises and broadcasts the oldest of the recently certified batches.
	FaultRelist FaultKind = "relist"
	// FaultCensor drops the forwarded transfers of firm 0.
	FaultCensor FaultKind = "censor"
	// FaultFalseQueue drops every forwarded transfer, and reports a long queue.
	FaultFalseQueue FaultKind = "false_queue"
	// FaultFalseCongestion reports congestion and the lowest base delay.
	FaultFalseCongestion FaultKind = "false_congestion"
	// FaultFalseCredit grants one byte to every gateway.
	FaultFalseCredit FaultKind = "false_credit"
	// FaultFalseDemand states the highest demand to every batcher.
	FaultFalseDemand FaultKind = "false_demand"
	// FaultFalseAcknowledgments acknowledges each batch on its first shard.
	FaultFalseAcknowledgments FaultKind = "false_acknowledgments"
	// FaultFalseTickets sends heartbeats with wrong proofs, and reveals every true ticket of the next term.
	FaultFalseTickets FaultKind = "false_tickets"
	// FaultWithhold relays, repairs, acknowledges and serves nothing.
	FaultWithhold FaultKind = "withhold"
	// FaultSelectiveShards relays to half of the validators and corrupts the shards of the others. As a batcher
	// it assigns too few shards to decode.
	FaultSelectiveShards FaultKind = "selective_shards"
	// FaultMissingAdvertisements advertises batches that do not exist.
	FaultMissingAdvertisements FaultKind = "missing_advertisements"
	// FaultPrivateBatches advertises and serves other tiny batches to each validator.
	FaultPrivateBatches FaultKind = "private_batches"
	// FaultReplay sends messages that it has received, of any age, as its own.
	FaultReplay FaultKind = "replay"
)

// ByzantineFaultKinds lists the kinds above.
var ByzantineFaultKinds = []FaultKind{
	FaultTinyBatches, FaultLargeBatches, FaultInvalidBatches, FaultRelist, FaultCensor, FaultFalseQueue, FaultFalseCongestion, FaultFalseCredit,
	FaultFalseDemand, FaultFalseAcknowledgments, FaultFalseTickets, FaultWithhold, FaultSelectiveShards, FaultMissingAdvertisements,
	FaultReplay, FaultPrivateBatches,
}

// Rates are for each second, and all targets together.
const (
	tinyBatchRate, tinyTransferBytes = 3000, 158
	largeBatchRate, largeBatchLength = 60, 256
	replayRate, replayMemory         = 500, 2000
	// Each target repeats the other attacks once in attackInterval.
	attackInterval      = 100 * time.Millisecond
	termBlockCount      = 4
	advertisedHashCount = 40
)

var attackParity = dataplane.Parity{Surplus: 0.1, DeliveryRatio: 1}

func (k FaultKind) isByzantine() bool { return slices.Contains(ByzantineFaultKinds, k) }

// attack is one validator's part in a Byzantine fault.
type attack struct {
	*node
	kind        FaultKind
	targetCount int
	nextTime    time.Duration
	// recorded is a uniform sample of the receivedCount messages.
	recorded      []dataplane.Message
	receivedCount int
	acknowledged  map[uint64]bool
}

func newAttack(n *node, f *activeFault) *attack {
	return &attack{node: n, kind: f.Kind, targetCount: len(f.targets), acknowledged: make(map[uint64]bool)}
}

func (a *attack) drawPeer() *node {
	nodes := a.simulator.nodes
	return nodes[(int(a.ID)+1+a.random.IntN(len(nodes)-1))%len(nodes)]
}

func (a *attack) runDueMoves() {
	if a.now < a.nextTime {
		return
	}
	a.nextTime = a.now + attackInterval
	switch a.kind {
	case FaultTinyBatches:
		a.repeatAtRate(tinyBatchRate, func() { a.broadcastBatch(a.newSpamBatch(1, tinyTransferBytes)) })
	case FaultLargeBatches:
		a.repeatAtRate(largeBatchRate, func() { a.broadcastBatch(a.newSpamBatch(largeBatchLength, transferBytes)) })
	case FaultInvalidBatches:
		b := a.newSpamBatch(largeBatchLength/8, transferBytes)
		b.isInvalid = true
		a.broadcastBatch(b)
	case FaultRelist:
		a.spreadOldBatch()
	case FaultFalseCredit:
		for _, n := range a.simulator.nodes {
			if n.isGateway {
				a.sendData(n, &dataplane.Credit{ByteCount: 1}, nil)
			}
		}
	case FaultFalseDemand:
		a.sendData(nil, &dataplane.Forward{Demand: math.MaxUint32}, nil)
	case FaultFalseTickets:
		a.sendFalseTickets()
	case FaultMissingAdvertisements:
		a.sendAdvertisement(nil, func() protocol.Hash { return drawHash(a.random.Uint64) })
	case FaultPrivateBatches:
		a.sendAdvertisement(a.drawPeer(), func() protocol.Hash {
			b := a.newSpamBatch(1, tinyTransferBytes)
			a.encodeBatch(b, erasure.Header{ID: erasure.ID{Batcher: a.ID}}, attackParity)
			a.storeBatch(b)
			return b.Hash
		})
	case FaultReplay:
		a.repeatAtRate(min(replayRate, len(a.recorded)), func() { a.sendData(nil, a.recorded[a.random.IntN(len(a.recorded))], nil) })
	}
}

func (a *attack) sendAdvertisement(to *node, createHash func() protocol.Hash) {
	advertisement := &dataplane.Advertisement{Height: a.GetHeight()}
	for range advertisedHashCount {
		advertisement.Hashes = append(advertisement.Hashes, createHash())
	}
	a.sendData(to, advertisement, nil)
}

func (a *attack) repeatAtRate(rate int, run func()) {
	for range int(math.Ceil(float64(rate) * attackInterval.Seconds() / float64(a.targetCount))) {
		run()
	}
}

func (a *attack) newSpamBatch(transferCount, byteCount int) *batch {
	transfers := make([]*transfer, transferCount)
	for index := range transfers {
		id := 1<<63 | a.random.Uint64()
		transfers[index] = &transfer{isSpam: true, Transaction: dataplane.Transaction{Entry: dataplane.Entry{KeyHash: id, Fingerprint: id}, ByteCount: byteCount}}
	}
	return a.newBatch(transfers)
}

func (a *attack) broadcastBatch(b *batch) {
	c := a.encodeBatch(b, erasure.Header{ID: erasure.ID{Batcher: a.ID}}, attackParity)
	for index := range c.header.ShardCount {
		a.sendData(a.drawPeer(), &dataplane.ShardMessage{Kind: dataplane.KindAssigned, Shard: c.GetShard(index)}, nil)
	}
}

// listOldBatches returns those that stop being recent when the next block is applied.
func (a *attack) listOldBatches() []*batch {
	if a.GetHeight() == 0 {
		return nil
	}
	return a.simulator.chain[max(a.GetHeight(), recentBlockCount)-recentBlockCount].batches
}

func (a *attack) spreadOldBatch() {
	if batches := a.listOldBatches(); len(batches) > 0 {
		b := batches[a.random.IntN(len(batches))]
		a.sendData(nil, &dataplane.Advertisement{Height: a.GetHeight(), Hashes: []protocol.Hash{b.Hash}}, nil)
		a.broadcastBatch(b)
	}
}

func (a *attack) sendFalseTickets() {
	term := a.GetHeight() / termBlockCount
	proof, _ := a.simulator.computeTicket(a.ID, dataplane.TicketDraw{Term: term + 1})
	a.sendData(nil, &dataplane.Heartbeat{Term: term + 1, Proof: proof}, nil)
	a.sendData(nil, &dataplane.Heartbeat{Term: term - a.random.Uint64N(2), Proof: protocol.VRFProof{byte(a.random.Uint32())}}, nil)
}

func (a *attack) falsifyManifest(manifest protocol.Manifest) protocol.Manifest {
	if a.kind != FaultRelist {
		return manifest
	}
	for _, b := range a.listOldBatches() {
		if !slices.Contains(manifest, b.Hash) && len(manifest) < blockLimits.BatchCount {
			manifest = append(manifest, b.Hash)
		}
	}
	return manifest
}

func (a *attack) falsifyReport(report *dataplane.Report) {
	switch a.kind {
	case FaultFalseQueue:
		report.QuorumDelay = time.Minute
	case FaultFalseCongestion:
		report.BaseDelay, report.IsCongested = 16*time.Millisecond, true
	}
}

func (a *attack) falsifyHeader(header *erasure.Header) {
	var report dataplane.Report
	if codec.Decode(header.Metadata[:], &report) == nil {
		a.falsifyReport(&report)
		copy(header.Metadata[:], codec.Encode(&report))
	}
}

func (a *attack) servesFetches() bool {
	return a.kind != FaultWithhold && a.kind != FaultSelectiveShards
}

// filterReceived returns what the validator's Core gets.
func (a *attack) filterReceived(message dataplane.Message) dataplane.Message {
	if a.kind == FaultReplay {
		a.recordMessage(message)
	}
	switch message := message.(type) {
	case *dataplane.Forward:
		filtered := *message
		filtered.Transactions = slices.DeleteFunc(slices.Clone(message.Transactions), func(t *dataplane.Transaction) bool {
			return a.kind == FaultFalseQueue || a.kind == FaultCensor && t.Firm == 0
		})
		return &filtered
	case *dataplane.ShardMessage:
		if a.kind == FaultFalseAcknowledgments && !a.acknowledged[message.HashPrefix] && message.Batcher != a.ID {
			a.acknowledged[message.HashPrefix] = true
			a.sendData(a.simulator.nodes[message.Batcher], &dataplane.Acknowledgment{HashPrefixes: []uint64{message.HashPrefix}}, nil)
		}
	}
	return message
}

func (a *attack) recordMessage(message dataplane.Message) {
	if a.receivedCount++; len(a.recorded) < replayMemory {
		a.recorded = append(a.recorded, message)
	} else if index := a.random.IntN(a.receivedCount); index < replayMemory {
		a.recorded[index] = message
	}
}

// sendAltered sends what the attack makes of a message of the validator's Core.
func (a *attack) sendAltered(to *node, message dataplane.Message, excluded []protocol.ValidatorID) {
	switch typed := message.(type) {
	case *dataplane.Heartbeat:
		altered := *typed
		a.falsifyReport(&altered.Report)
		message = &altered
	case *dataplane.QueueReply:
		if a.kind == FaultFalseQueue {
			message = &dataplane.QueueReply{Query: typed.Query, QueueAge: time.Minute}
		}
	case *dataplane.Credit:
		if a.kind == FaultFalseCredit {
			return
		}
	case *dataplane.Acknowledgment:
		if a.kind == FaultWithhold {
			return
		}
	case *dataplane.ShardMessage:
		if a.kind == FaultWithhold && typed.Batcher != a.ID {
			return
		}
		if a.kind == FaultSelectiveShards {
			a.sendSelectively(to, typed)
			return
		}
	}
	a.sendData(to, message, excluded)
}

func (a *attack) sendSelectively(to *node, message *dataplane.ShardMessage) {
	if message.Batcher == a.ID && message.Index >= message.CountDataShards()-1 {
		return
	}
	if to != nil {
		a.sendData(to, message, nil)
		return
	}
	var halves [2][]protocol.ValidatorID
	for _, n := range a.simulator.nodes {
		halves[n.ID%2] = append(halves[n.ID%2], n.ID)
	}
	corrupted := *message
	corrupted.Proof = []byte{}
	a.sendData(nil, message, halves[0])
	a.sendData(nil, &corrupted, halves[1])
}
