package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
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
	// FaultRelist proposes and broadcasts the oldest of the recently certified batches.
	FaultRelist FaultKind = "relist"
	// FaultCensor drops the forwarded transfers of firm 0.
	FaultCensor FaultKind = "censor"
	// FaultDropForwards drops 99% of the forwarded transfers, and reports the highest base delay to postpone the deadlines.
	FaultDropForwards FaultKind = "drop_forwards"
	// FaultFalseCongestion reports a backlog and the lowest base delay.
	FaultFalseCongestion FaultKind = "false_congestion"
	// FaultForwardFlood forwards forwardRate new transfers a second to the batchers.
	FaultForwardFlood FaultKind = "forward_flood"
	// FaultFalseBacklog states a backlog in a few tiny batches, to claim a share that it does not use.
	FaultFalseBacklog FaultKind = "false_backlog"
	// FaultFalseAcknowledgments acknowledges each batch on its first shard, and claims to hold every batch.
	FaultFalseAcknowledgments FaultKind = "false_acknowledgments"
	// FaultFalseDenials claims to hold no batch, and probes for its own batches.
	FaultFalseDenials FaultKind = "false_denials"
	// FaultWithhold relays, repairs, acknowledges and serves nothing.
	FaultWithhold FaultKind = "withhold"
	// FaultEchoOnly relays each shard only to its sender.
	FaultEchoOnly FaultKind = "echo_only"
	// FaultSelectiveShards relays to half of the validators and corrupts the shards of the others. As a batcher
	// it assigns too few shards to decode.
	FaultSelectiveShards FaultKind = "selective_shards"
	// FaultPrivateDelivery, as a batcher, delivers each batch only to the validators that forwarded to it.
	FaultPrivateDelivery FaultKind = "private_delivery"
	// FaultPrivateBatches delivers other batches to each validator, and claims to hold every batch.
	FaultPrivateBatches FaultKind = "private_batches"
	// FaultReplay sends messages that it has received, of any age, as its own.
	FaultReplay FaultKind = "replay"
)

// ByzantineFaultKinds lists the kinds above.
var ByzantineFaultKinds = []FaultKind{
	FaultTinyBatches, FaultLargeBatches, FaultInvalidBatches, FaultRelist, FaultCensor, FaultDropForwards, FaultFalseCongestion, FaultForwardFlood,
	FaultFalseBacklog, FaultFalseAcknowledgments, FaultFalseDenials, FaultWithhold, FaultSelectiveShards, FaultPrivateDelivery,
	FaultReplay, FaultPrivateBatches, FaultEchoOnly,
}

// Rates are for each second, and all targets together.
const (
	tinyBatchRate, tinyTransferBytes = 3000, 158
	largeBatchRate, largeBatchLength = 60, 256
	replayRate, replayMemory         = 500, 2000
	forwardRate                      = 10_000
	// Each target repeats the other attacks once in attackInterval.
	attackInterval                        = 100 * time.Millisecond
	privateBatchCount, privateBatchLength = 4, 64
)

// spamFlag marks the fingerprints of the transfers that faulty validators create.
const spamFlag = 1 << 63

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
	forwarders    []*node
	ownPrefixes   []uint64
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
	case FaultForwardFlood:
		a.repeatAtRate(forwardRate, a.forwardSpam)
	case FaultFalseBacklog:
		if a.random.IntN(10) == 0 {
			a.broadcastBatch(a.newSpamBatch(1, tinyTransferBytes))
		}
	case FaultFalseDenials:
		a.broadcastData(&dataplane.Probe{HashPrefixes: slices.Clone(a.ownPrefixes[max(len(a.ownPrefixes)-100, 0):])})
	case FaultPrivateBatches:
		for range privateBatchCount {
			a.deliverPrivately(a.drawPeer())
		}
	case FaultReplay:
		a.repeatAtRate(min(replayRate, len(a.recorded)), func() { a.broadcastData(a.recorded[a.random.IntN(len(a.recorded))]) })
	}
}

func (a *attack) forwardSpam() {
	if height := a.GetHeight(); height > 1 && a.simulator.chain[height-2].proposer != a.node {
		transaction := &a.newSpamBatch(1, transferBytes).transfers[0].Transaction
		a.sendData(a.simulator.chain[height-2].proposer, &dataplane.Forward{Transactions: []*dataplane.Transaction{transaction}})
	}
}

func (a *attack) deliverPrivately(to *node) {
	b := a.newSpamBatch(privateBatchLength, transferBytes)
	c := a.encodeSpam(b)
	a.storeBatch(b)
	for index := range c.header.ShardCount {
		a.sendData(to, &dataplane.ShardMessage{Kind: dataplane.KindRelayed, Shard: c.GetShard(index)})
	}
}

func (a *attack) encodeSpam(b *batch) *codeword {
	header := erasure.Header{ID: erasure.ID{Batcher: a.ID}}
	a.falsifyHeader(&header)
	return a.encodeBatch(b, header, attackParity)
}

func (a *attack) repeatAtRate(rate int, run func()) {
	for range int(math.Ceil(float64(rate) * attackInterval.Seconds() / float64(a.targetCount))) {
		run()
	}
}

func (a *attack) newSpamBatch(transferCount, byteCount int) *batch {
	transfers := make([]*transfer, transferCount)
	for index := range transfers {
		id := spamFlag | a.random.Uint64()
		transfers[index] = &transfer{isSpam: true, Transaction: dataplane.Transaction{Entry: dataplane.Entry{KeyHash: hashID(id), Fingerprint: id}, Expiry: math.MaxInt64, ByteCount: byteCount}}
	}
	return a.newBatch(transfers)
}

func (a *attack) broadcastBatch(b *batch) {
	c := a.encodeSpam(b)
	for index := range c.header.ShardCount {
		a.sendData(a.drawPeer(), &dataplane.ShardMessage{Kind: dataplane.KindAssigned, Shard: c.GetShard(index)})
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
		a.broadcastBatch(batches[a.random.IntN(len(batches))])
	}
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

func (a *attack) falsifyHeader(header *erasure.Header) {
	var report dataplane.Report
	if codec.Decode(header.Metadata[:], &report) != nil {
		return
	}
	switch a.kind {
	case FaultDropForwards:
		report.BaseDelay = time.Minute
	case FaultFalseCongestion:
		report.BaseDelay, report.HasBacklog = time.Millisecond, true
	case FaultFalseBacklog:
		report.HasBacklog, report.HasFirmBacklog = true, true
	}
	copy(header.Metadata[:], codec.Encode(&report))
}

func (a *attack) servesFetches() bool {
	return a.kind != FaultWithhold && a.kind != FaultSelectiveShards
}

// filterReceived returns what the validator's Core gets.
func (a *attack) filterReceived(from *node, message dataplane.Message) dataplane.Message {
	if a.kind == FaultReplay {
		a.recordMessage(message)
	}
	switch message := message.(type) {
	case *dataplane.Forward:
		if !slices.Contains(a.forwarders, from) {
			a.forwarders = append(a.forwarders, from)
		}
		filtered := *message
		filtered.Transactions = slices.DeleteFunc(slices.Clone(message.Transactions), func(t *dataplane.Transaction) bool {
			return a.kind == FaultDropForwards && a.random.IntN(100) > 0 || a.kind == FaultCensor && t.Firm == 0
		})
		return &filtered
	case *dataplane.ShardMessage:
		if a.kind == FaultFalseAcknowledgments && !a.acknowledged[message.HashPrefix] && message.Batcher != a.ID {
			a.acknowledged[message.HashPrefix] = true
			a.sendData(a.simulator.nodes[message.Batcher], &dataplane.Acknowledgment{HashPrefixes: []uint64{message.HashPrefix}})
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
func (a *attack) sendAltered(recipients []protocol.ValidatorID, message dataplane.Message) {
	switch typed := message.(type) {
	case *dataplane.AvailabilityReply:
		altered := &dataplane.AvailabilityReply{Nonce: typed.Nonce}
		switch a.kind {
		case FaultWithhold:
			return
		case FaultFalseDenials:
			message = altered
		case FaultFalseAcknowledgments, FaultPrivateBatches, FaultPrivateDelivery:
			for index := range altered.Held {
				altered.Held[index] = math.MaxUint8
			}
			message = altered
		}
	case *dataplane.Acknowledgment:
		if a.kind == FaultWithhold {
			return
		}
	case *dataplane.ShardMessage:
		if a.kind == FaultWithhold && typed.Batcher != a.ID {
			return
		}
		if a.kind == FaultEchoOnly && typed.Batcher != a.ID {
			recipients = []protocol.ValidatorID{typed.Batcher}
		}
		if typed.Batcher == a.ID && typed.Index == 0 {
			a.ownPrefixes = append(a.ownPrefixes, typed.HashPrefix)
		}
		if a.kind == FaultPrivateDelivery && typed.Batcher == a.ID {
			for _, forwarder := range a.forwarders {
				a.sendData(forwarder, &dataplane.ShardMessage{Kind: dataplane.KindRelayed, Shard: typed.Shard})
			}
			return
		}
		if a.kind == FaultSelectiveShards {
			a.sendSelectively(recipients, typed)
			return
		}
	}
	a.multicastData(recipients, message)
}

func (a *attack) sendSelectively(recipients []protocol.ValidatorID, message *dataplane.ShardMessage) {
	if message.Batcher == a.ID && message.Index >= message.CountDataShards()-1 {
		return
	}
	if len(recipients) == 1 {
		a.multicastData(recipients, message)
		return
	}
	var halves [2][]protocol.ValidatorID
	for _, id := range recipients {
		halves[id%2] = append(halves[id%2], id)
	}
	corrupted := *message
	corrupted.Proof = []byte{}
	a.multicastData(halves[1], message)
	a.multicastData(halves[0], &corrupted)
}
