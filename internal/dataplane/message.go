package dataplane

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/erasure"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Kind is the first byte of a message. Its high four bits are the format version.
type Kind uint8

// The first four kinds are those of a ShardMessage.
const (
	KindAssigned   Kind = 0x20 + iota // batcher to relay
	KindRelayed                       // relay to everyone
	KindReassigned                    // batcher to a substitute relay
	KindRepaired                      // substitute relay to everyone, or the reply to a RepairRequest
	KindRepairRequest
	KindForward
	KindCredit
	KindHeartbeat
	KindAcknowledgment
	KindAdvertisement
	KindUnsubscribe
	KindQueueQuery
	KindQueueReply
)

// These limits keep a message within one datagram.
const (
	forwardHeaderBytes, forwardLengthBytes = 1 + 4 + 2, 4

	maxListedPrefixes   = 128
	maxAdvertisedHashes = (transport.MaxPayload - 1 - 8 - 2) / len(protocol.Hash{})
)

// maxForwardedTransactions exceeds the transactions that fit one datagram.
const maxForwardedTransactions = 16

// Message is a message of the Data channel.
type Message interface{ GetKind() Kind }

// ShardMessage carries one shard.
type ShardMessage struct {
	Kind Kind
	erasure.Shard
}

// RepairRequest asks for data shards of a broadcast.
type RepairRequest struct {
	erasure.ID
	Indexes erasure.IndexSet
}

// Forward carries transactions, or only the demand, from an ingress validator to a batcher.
type Forward struct {
	// Demand is the bytes of the sender's submissions that are in no batch.
	Demand       uint32
	Transactions []*Transaction
}

// Credit limits the bytes that an ingress validator has forwarded and not yet seen in a batch.
type Credit struct{ ByteCount uint32 }

// QueueQuery asks a batcher for a QueueReply. It takes the path of a Forward, so it meets the same queues.
type QueueQuery struct {
	// SendTime is by the sender's clock.
	SendTime time.Duration
}

// QueueReply has the age of the oldest transaction that waits at the batcher.
type QueueReply struct {
	Query    QueueQuery
	QueueAge time.Duration
}

// Heartbeat shows that its sender is a batcher and alive.
type Heartbeat struct {
	Term   uint64
	Proof  protocol.VRFProof
	Report Report
	// Probe, if it is not nil, asks for an Acknowledgment of those of its batches that the receiver holds.
	Probe *Acknowledgment
}

// Acknowledgment lists hash prefixes of the receiver's batches that the sender has validated.
type Acknowledgment struct{ HashPrefixes []uint64 }

// Advertisement lists uncertified batches that its sender holds at Height.
type Advertisement struct {
	Height uint64
	Hashes []protocol.Hash
}

// Unsubscribe starts or renews a lease during which the sender gets no shards, or ends it.
type Unsubscribe struct{ IsEnded bool }

// GetKind implements Message.
func (m *ShardMessage) GetKind() Kind { return m.Kind }

// GetKind implements Message.
func (*RepairRequest) GetKind() Kind { return KindRepairRequest }

// GetKind implements Message.
func (*Forward) GetKind() Kind { return KindForward }

// GetKind implements Message.
func (*Credit) GetKind() Kind { return KindCredit }

// GetKind implements Message.
func (*Heartbeat) GetKind() Kind { return KindHeartbeat }

// GetKind implements Message.
func (*Acknowledgment) GetKind() Kind { return KindAcknowledgment }

// GetKind implements Message.
func (*Advertisement) GetKind() Kind { return KindAdvertisement }

// GetKind implements Message.
func (*Unsubscribe) GetKind() Kind { return KindUnsubscribe }

// GetKind implements Message.
func (*QueueQuery) GetKind() Kind { return KindQueueQuery }

// GetKind implements Message.
func (*QueueReply) GetKind() Kind { return KindQueueReply }

// Report is a batcher's state. It is in each Heartbeat, and is the Metadata of each shard.
type Report struct {
	// BaseDelay is the batcher's estimate of the time from a broadcast to its quorum, without queueing.
	BaseDelay time.Duration
	// QuorumDelay is that time now, as far as the batcher knows it.
	QuorumDelay time.Duration
	IsCongested bool
}

// reportTimeUnit lets two bytes hold 17 minutes.
const reportTimeUnit = 16 * time.Millisecond

// Code implements codec.Message.
func (r *Report) Code(c *codec.Coder) {
	for _, duration := range []*time.Duration{&r.BaseDelay, &r.QuorumDelay} {
		units := uint16(min((*duration+reportTimeUnit/2)/reportTimeUnit, math.MaxUint16))
		if codec.Uint16(c, &units); c.IsDecoding() {
			*duration = time.Duration(units) * reportTimeUnit
		}
	}
	c.Bool(&r.IsCongested)
}

// TransactionParser turns a forwarded transaction, which it must copy to retain, into a Transaction. It
// returns nil and no error for one that is to be skipped.
type TransactionParser func(encoded []byte) (*Transaction, error)

// Code implements codec.Message.
func (m *Acknowledgment) Code(c *codec.Coder) {
	codec.List(c, "hash prefixes", &m.HashPrefixes, maxListedPrefixes, func(prefix *uint64, c *codec.Coder) { codec.Uint64(c, prefix) })
}

func codeTransactions(c *codec.Coder, transactions *[]*Transaction, parse TransactionParser) {
	codec.List(c, "transactions", transactions, maxForwardedTransactions, func(transaction **Transaction, c *codec.Coder) {
		var encoded []byte
		if !c.IsDecoding() {
			encoded = (*transaction).Body.Encoded
		}
		codec.Bytes(c, "transaction", &encoded, protocol.MaxTransactionBytes)
		if c.IsDecoding() && c.Err() == nil {
			var err error
			*transaction, err = parse(encoded)
			c.Fail(err)
		}
	})
}

// codeMessage codes what follows the kind of a message that is no ShardMessage.
func codeMessage(c *codec.Coder, message Message, parse TransactionParser) {
	switch m := message.(type) {
	case *RepairRequest:
		codec.Uint16(c, &m.Batcher)
		codec.Uint64(c, &m.Sequence)
		c.Fixed(m.Indexes[:])
	case *Forward:
		codec.Uint32(c, &m.Demand)
		codeTransactions(c, &m.Transactions, parse)
	case *Credit:
		codec.Uint32(c, &m.ByteCount)
	case *Heartbeat:
		codec.Uint64(c, &m.Term)
		c.Fixed(m.Proof[:])
		m.Report.Code(c)
		codec.Optional(c, &m.Probe, (*Acknowledgment).Code)
	case *Acknowledgment:
		m.Code(c)
	case *Advertisement:
		codec.Uint64(c, &m.Height)
		codec.List(c, "advertised batches", &m.Hashes, maxAdvertisedHashes, (*protocol.Hash).Code)
	case *Unsubscribe:
		c.Bool(&m.IsEnded)
	case *QueueQuery:
		codec.Uint64(c, &m.SendTime)
	case *QueueReply:
		codec.Uint64(c, &m.Query.SendTime)
		codec.Uint64(c, &m.QueueAge)
	}
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	buffer = append(buffer, byte(message.GetKind()))
	if shard, isShard := message.(*ShardMessage); isShard {
		return shard.AppendTo(buffer)
	}
	return codec.Append(buffer, codec.Func(func(c *codec.Coder) { codeMessage(c, message, nil) }))
}

// Decoder decodes messages. A decoded ShardMessage aliases its input, and is valid until the next call.
type Decoder struct {
	// ParseTransaction is needed only for a Forward, in which a skipped transaction is nil.
	ParseTransaction TransactionParser
	shard            ShardMessage
}

// Decode returns the message that data encodes.
func (d *Decoder) Decode(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, errors.New("message is empty")
	}
	var message Message
	switch kind := Kind(data[0]); kind {
	case KindAssigned, KindRelayed, KindReassigned, KindRepaired:
		d.shard.Kind = kind
		return &d.shard, d.shard.Parse(data[1:])
	case KindRepairRequest:
		message = new(RepairRequest)
	case KindForward:
		message = new(Forward)
	case KindCredit:
		message = new(Credit)
	case KindHeartbeat:
		message = new(Heartbeat)
	case KindAcknowledgment:
		message = new(Acknowledgment)
	case KindAdvertisement:
		message = new(Advertisement)
	case KindUnsubscribe:
		message = new(Unsubscribe)
	case KindQueueQuery:
		message = new(QueueQuery)
	case KindQueueReply:
		message = new(QueueReply)
	default:
		return nil, fmt.Errorf("message has unknown kind %#x", data[0])
	}
	return message, codec.Decode(data[1:], codec.Func(func(c *codec.Coder) { codeMessage(c, message, d.ParseTransaction) }))
}
