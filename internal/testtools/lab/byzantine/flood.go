package byzantine

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Each flooding validator sends 2,500 messages a second, about as many packets as the peak load causes.
const (
	floodInterval   = 20 * time.Millisecond
	floodMessages   = 10
	floodRecipients = 5
	// It also broadcasts a batch of about 5 kB in every floodBatchTicks intervals.
	floodBatchTicks        = 10
	floodBatchTransactions = 8
	floodReferenceBytes    = 450
)

// flood runs until the behavior ends.
func (a *Attacker) flood() {
	for tick, isFlooding := 0, true; isFlooding; tick++ {
		time.Sleep(floodInterval)
		if tick%floodBatchTicks == 0 {
			a.countIf(BroadcastBatch(a.Messenger, a.config.Network, a.config.Self, a.config.Keys.Signing, a.buildWorthlessBatch()) == nil, counters.FloodBatches)
		}
		peers := a.ListPeers()
		a.mutex.Lock()
		for range min(len(peers), 1) * floodMessages {
			channel, data := a.buildFloodMessage()
			for range floodRecipients {
				a.Messenger.Send(channel, peers[rand.IntN(len(peers))], data)
			}
			a.config.Counters.Add(counters.FloodMessages, floodRecipients)
		}
		a.isFlooding = a.hasBehavior(scenario.BehaviorFlood)
		isFlooding = a.isFlooding
		a.mutex.Unlock()
	}
}

// BroadcastBatch sends batch through random relays, in the name of self and outside any window.
func BroadcastBatch(messenger transport.Messenger, network protocol.Network, self protocol.ValidatorID, key ed25519.PrivateKey, batch []byte) error {
	header := erasure.Header{
		ID:         erasure.ID{Batcher: self, Sequence: uint64(time.Now().UnixMicro()) + floodSequence.Add(1)},
		ShardCount: erasure.CountDataShards(len(batch)) + 2,
		HashPrefix: dataplane.GetHashPrefix(protocol.HashBatch(network, batch)),
	}
	codeword, err := erasure.Encode(network, header, batch, signature.NewSigner(key))
	peers := messenger.ListPeers()
	if err != nil || len(peers) == 0 {
		return err
	}
	for index := range header.ShardCount {
		message := &dataplane.ShardMessage{Kind: dataplane.KindAssigned, Shard: codeword.GetShard(index)}
		messenger.Send(transport.Data, peers[rand.IntN(len(peers))], dataplane.AppendMessage(nil, message))
	}
	return nil
}

// floodSequence separates the sequence numbers of batches that are sent in one microsecond.
var floodSequence atomic.Uint64

// buildWorthlessBatch returns a valid batch in the name of a random firm, signed with a key that has no
// authority. It can take bandwidth, quota and block space, and never a round-period.
func (a *Attacker) buildWorthlessBatch() []byte {
	validators := a.config.Snapshot.Validators
	firm := validators[rand.IntN(len(validators))].Firm
	var transactions [][]byte
	for range floodBatchTransactions {
		transaction := protocol.Transaction{Firm: firm, Expiry: protocol.Time(time.Now().Add(time.Minute).UnixMilli()), Transfers: []protocol.Transfer{{
			ID: protocol.TransferID(drawBytes(len(protocol.TransferID{}))), Debit: protocol.NewAccountID(firm, 0), Credit: protocol.NewAccountID(firm, 1),
			Currency: protocol.Currency{'E', 'U', 'R'}, Amount: 1, Reference: drawBytes(floodReferenceBytes),
		}}}
		if transaction.Sign(a.config.Network, signature.NewSigner(a.config.Keys.Signing)) == nil {
			transactions = append(transactions, transaction.Encoded)
		}
	}
	return protocol.EncodeBatch(transactions)
}

func drawBytes(count int) []byte {
	data := make([]byte, count)
	for index := range data {
		data[index] = byte(rand.Uint32())
	}
	return data
}

// buildFloodMessage returns a message that costs its receiver memory, a signature check or a response.
func (a *Attacker) buildFloodMessage() (transport.Channel, []byte) {
	network, self := a.config.Network, a.config.Self
	var latest consensus.Priority
	if len(a.priorities) > 0 {
		latest = a.priorities[len(a.priorities)-1]
	}
	future := consensus.RoundPeriod{Round: a.roundPeriod.Round + 1<<(8+rand.IntN(55)) + rand.Uint64N(1000), Period: rand.Uint32()}
	switch rand.IntN(4) {
	case 0:
		future = consensus.RoundPeriod{Round: a.roundPeriod.Round + rand.Uint64N(2), Period: 1000 + rand.Uint32N(1000)}
	case 1:
		future = consensus.RoundPeriod{Round: math.MaxUint64, Period: math.MaxUint32}
	}
	var message consensus.Message
	switch kind := rand.IntN(10); {
	case kind == 0:
		vote := &consensus.PrepareVote{BlockVote: consensus.BlockVote{RoundPeriod: future, Validator: self, IsResend: true}}
		vote.Signature = a.config.Keys.BLS.Sign(vote.Digest(network))
		message = vote
	case kind == 1:
		vote := &consensus.TimeoutVote{RoundPeriod: future, Validator: self}
		vote.Signature = a.config.Keys.BLS.Sign(vote.Digest(network))
		message = vote
	case kind == 2:
		// Another validator's proof is a valid encoding, so only a full verification rejects it.
		vote := &consensus.CommitteeVote{Priority: latest, Step: uint8(rand.IntN(protocol.MaxCommitteeStep + 2)), IsAggregator: true}
		vote.Validator, vote.Proof, vote.Priority.Period = self, latest.Proof, future.Period*rand.Uint32N(2)
		vote.Signature = signature.Sign(a.config.Keys.Signing, vote.Digest(network))
		message = vote
	case kind == 3:
		message = &consensus.StatusRequest{Nonce: consensus.Nonce(drawBytes(len(consensus.Nonce{})))}
	case kind == 4:
		message = &consensus.Request{RoundPeriod: latest.RoundPeriod, Block: latest.Block, NeedsBody: true, NeedsCommittee: true}
	case kind < 9 && len(a.dataMessages) > 0:
		// A replayed shard or forward, unchanged or with one wrong bit.
		data := bytes.Clone(a.dataMessages[rand.IntN(len(a.dataMessages))])
		if len(data) > 0 && kind%2 == 0 {
			data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
		}
		return transport.Data, data
	default:
		return transport.Channel(rand.IntN(transport.ChannelCount)), drawBytes(1 + rand.IntN(2*transport.MaxPayload))
	}
	return transport.Consensus, consensus.EncodeMessage(message)
}
