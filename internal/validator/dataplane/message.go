package dataplane

import (
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Kind is the first byte of a message. Its high four bits are the format version.
type Kind uint8

// The first four kinds are those of a ShardMessage. The gaps are retired values.
const (
	KindAssigned          Kind = 0x20 // sender to relay
	KindRelayed           Kind = 0x21 // relay to everyone
	KindReassigned        Kind = 0x22 // sender to a substitute relay
	KindRepaired          Kind = 0x23 // substitute relay to everyone, or the reply to a RepairRequest
	KindRepairRequest     Kind = 0x24
	KindForward           Kind = 0x25
	KindProbe             Kind = 0x27
	KindAcknowledgment    Kind = 0x28
	KindUnsubscribe       Kind = 0x2a
	KindAvailabilityQuery Kind = 0x2d
	KindAvailabilityReply Kind = 0x2e
	KindDelayNotice       Kind = 0x2f
)

// These limits keep a message within one datagram.
const (
	forwardHeaderBytes, forwardLengthBytes = 1 + 4 + 2, 4

	maxListedPrefixes = 128
)

// maxForwardedTransactions exceeds the transactions that fit one datagram.
const maxForwardedTransactions = 16

// Message is a message of the Data channel.
type Message interface{ getKind() Kind }

// ShardMessage carries one shard.
type ShardMessage struct {
	Kind Kind
	Hop  Hop
	// Relay is set with HopWithinSite.
	Relay protocol.ValidatorID
	erasure.Shard
}

// RepairRequest asks for data shards of a broadcast.
type RepairRequest struct {
	erasure.ID
	Indexes erasure.IndexSet
}

// Forward carries transactions from an ingress validator to a batcher.
type Forward struct{ Transactions []*Transaction }

// Probe asks for an Acknowledgment of those of the sender's batches that the receiver holds.
type Probe struct{ HashPrefixes []uint64 }

// Acknowledgment lists hash prefixes of the receiver's batches that the sender has validated.
type Acknowledgment struct{ HashPrefixes []uint64 }

// AvailabilityQuery asks which of some batches the receiver has validated.
type AvailabilityQuery struct {
	Nonce        uint32
	HashPrefixes []uint64
}

// AvailabilityReply has the indexes of those batches in the query with Nonce.
type AvailabilityReply struct {
	Nonce uint32
	Held  erasure.IndexSet
}

// Unsubscribe starts or renews a lease during which the sender gets no shards, or ends it.
type Unsubscribe struct{ IsEnded bool }

// DelayNotice states how long a batcher or a substitute waits for the CPU.
type DelayNotice struct{ DelayMillis uint16 }

func (m *ShardMessage) getKind() Kind    { return m.Kind }
func (*RepairRequest) getKind() Kind     { return KindRepairRequest }
func (*Forward) getKind() Kind           { return KindForward }
func (*Probe) getKind() Kind             { return KindProbe }
func (*Acknowledgment) getKind() Kind    { return KindAcknowledgment }
func (*Unsubscribe) getKind() Kind       { return KindUnsubscribe }
func (*AvailabilityQuery) getKind() Kind { return KindAvailabilityQuery }
func (*AvailabilityReply) getKind() Kind { return KindAvailabilityReply }
func (*DelayNotice) getKind() Kind       { return KindDelayNotice }

// Report is the Metadata of each shard.
type Report struct {
	// BaseDelay is the sender's estimate of the time from a broadcast to its quorum without queueing, or 0.
	BaseDelay time.Duration
	// RequestsAcknowledgment asks for an Acknowledgment as soon as the batch is validated.
	RequestsAcknowledgment bool
	// HasBacklog reports that the sender would send more at a higher rate.
	// HasFirmBacklog adds that transactions of its own firm are among them, and have waited long enough to have copies.
	HasBacklog, HasFirmBacklog bool
}

// A report has two 16-bit fields, each with a flag in its highest bit. The first also has the base delay.
const reportFlag, reportTimeUnit = 1 << 15, 16 * time.Millisecond

// Code implements codec.Message.
func (r *Report) Code(c *codec.Coder) {
	first, second := uint16(min((r.BaseDelay+reportTimeUnit-1)/reportTimeUnit, reportFlag-1)), uint16(0)
	if !r.RequestsAcknowledgment {
		first |= reportFlag
	}
	if r.HasFirmBacklog {
		second |= reportFlag
	}
	codec.Uint16(c, &first)
	codec.Uint16(c, &second)
	c.Bool(&r.HasBacklog)
	if c.IsDecoding() {
		r.BaseDelay, r.RequestsAcknowledgment, r.HasFirmBacklog = time.Duration(first&^reportFlag)*reportTimeUnit, first&reportFlag == 0, second&reportFlag != 0
	}
}

// Code implements codec.Message. Constant bytes precede the list, and a receiver ignores them.
func (m *Probe) Code(c *codec.Coder) {
	padding := [94]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 93: 1}
	c.Fixed(padding[:])
	codeHashPrefixes(c, &m.HashPrefixes)
}

// TransactionParser turns a forwarded transaction, which it must copy to retain, into a Transaction. It
// returns nil and no error for one that is to be skipped.
type TransactionParser func(encoded []byte) (*Transaction, error)

// Code implements codec.Message.
func (m *Acknowledgment) Code(c *codec.Coder) { codeHashPrefixes(c, &m.HashPrefixes) }

func codeHashPrefixes(c *codec.Coder, prefixes *[]uint64) {
	codec.List(c, "hash prefixes", prefixes, maxListedPrefixes, func(prefix *uint64, c *codec.Coder) { codec.Uint64(c, prefix) })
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
		var reserved uint32
		codec.Uint32(c, &reserved)
		codeTransactions(c, &m.Transactions, parse)
	case codec.Message:
		m.Code(c)
	case *Unsubscribe:
		c.Bool(&m.IsEnded)
	case *DelayNotice:
		codec.Uint16(c, &m.DelayMillis)
	case *AvailabilityQuery:
		codec.Uint32(c, &m.Nonce)
		codeHashPrefixes(c, &m.HashPrefixes)
	case *AvailabilityReply:
		codec.Uint32(c, &m.Nonce)
		c.Fixed(m.Held[:])
	}
}

// AppendMessage appends the encoding of message to buffer.
func AppendMessage(buffer []byte, message Message) []byte {
	if shard, isShard := message.(*ShardMessage); isShard {
		return shard.appendTo(buffer)
	}
	buffer = append(buffer, byte(message.getKind()))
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
	case KindAssigned, KindRelayed, KindReassigned, KindRepaired, KindIntoSite, KindWithinSite:
		return &d.shard, d.shard.parseFrom(data)
	case KindBatchNotice:
		message = new(BatchNotice)
	case KindHeartbeat:
		message = new(Heartbeat)
	case KindSuspectList:
		message = new(SuspectList)
	case KindRepairRequest:
		message = new(RepairRequest)
	case KindForward:
		message = new(Forward)
	case KindProbe:
		message = new(Probe)
	case KindAcknowledgment:
		message = new(Acknowledgment)
	case KindUnsubscribe:
		message = new(Unsubscribe)
	case KindAvailabilityQuery:
		message = new(AvailabilityQuery)
	case KindAvailabilityReply:
		message = new(AvailabilityReply)
	case KindDelayNotice:
		message = new(DelayNotice)
	default:
		return nil, fmt.Errorf("message has unknown kind %#x", data[0])
	}
	return message, codec.Decode(data[1:], codec.Func(func(c *codec.Coder) { codeMessage(c, message, d.ParseTransaction) }))
}
