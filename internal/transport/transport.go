// Package transport carries unreliable, authenticated and encrypted messages between validators over
// UDP. docs/network.md specifies the wire format and the limits.
package transport

import (
	"log/slog"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Channel is a class of messages with its own handler, queues and limits.
type Channel uint8

// Channels, in descending priority.
const (
	Consensus Channel = iota
	Data
	Fetch
	ChannelCount = 3
)

const (
	// MaxPayload is the largest message that fits one datagram.
	MaxPayload = 1447
	// MaxMessage is the largest message. One above MaxPayload is lost if any of its fragments is.
	MaxMessage = 128 << 10
)

// Handler runs on the receive goroutine and must not block. message is valid only during the call.
type Handler = func(from protocol.ValidatorID, message []byte)

// Peer is a validator's contact data.
type Peer struct {
	ID protocol.ValidatorID
	// Address is a host:port.
	Address string
	// Keys are the acceptable transport keys, preferred first.
	Keys []protocol.PublicKey
}

// Config configures a Transport.
type Config struct {
	// Socket is closed by Transport.Close.
	Socket  Socket
	Network protocol.Network
	// Keys are this validator's X25519 private keys; there are several during a rotation.
	Keys [][32]byte
	// Logger is optional.
	Logger *slog.Logger
}

// Messenger is the part of Transport that protocols use.
type Messenger interface {
	Handle(channel Channel, handler Handler)
	Send(channel Channel, to protocol.ValidatorID, message []byte)
	Multicast(channel Channel, to []protocol.ValidatorID, message []byte)
	Broadcast(channel Channel, message []byte)
	ListPeers() []protocol.ValidatorID
	IsReachable(id protocol.ValidatorID) bool
	GetPeerStatus(id protocol.ValidatorID) PeerStatus
	Probe(id protocol.ValidatorID)
}

// PeerStatus describes the link to one peer.
type PeerStatus struct {
	IsReachable bool
	// LastHeard is the time of the latest authenticated packet, or zero.
	LastHeard time.Time
	// RoundTrip is the smoothed round-trip time, or 0 if none was measured.
	RoundTrip time.Duration
}

// ChannelStats counts one channel's messages, once for each recipient.
type ChannelStats struct {
	SentMessages, SentBytes, ReceivedMessages, ReceivedBytes uint64
	// QueueDrops counts outbound messages that were too large, expired or found their queue full.
	QueueDrops uint64
	// RateLimitDrops counts inbound messages and fragments above their sender's rate limit.
	RateLimitDrops uint64
}

// Stats holds cumulative counters. Byte counts outside Channels are whole UDP payloads.
type Stats struct {
	Channels                                               [ChannelCount]ChannelStats
	SentPackets, SentBytes, ReceivedPackets, ReceivedBytes uint64
	// RejectedPackets counts packets that were malformed, unauthenticated or replayed.
	RejectedPackets uint64
	// Handshakes counts derived sessions.
	Handshakes uint64
	// ConnectedPeers is the current number of peers with a session.
	ConnectedPeers int
}

// Transport is safe for concurrent use.
type Transport struct{}

func New(config Config) (*Transport, error)                                               { return &Transport{}, nil }
func (t *Transport) Close() error                                                         { return nil }
func (t *Transport) SetPeers(peers []Peer)                                                {}
func (t *Transport) SetKeys(keys [][32]byte) error                                        { return nil }
func (t *Transport) Handle(channel Channel, handler Handler)                              {}
func (t *Transport) Send(channel Channel, to protocol.ValidatorID, message []byte)        {}
func (t *Transport) Multicast(channel Channel, to []protocol.ValidatorID, message []byte) {}
func (t *Transport) Broadcast(channel Channel, message []byte)                            {}
func (t *Transport) ListPeers() []protocol.ValidatorID                                    { return nil }
func (t *Transport) IsReachable(id protocol.ValidatorID) bool                             { return false }
func (t *Transport) GetPeerStatus(id protocol.ValidatorID) PeerStatus                     { return PeerStatus{} }
func (t *Transport) Probe(id protocol.ValidatorID)                                        {}
func (t *Transport) ProbeSilentPeers(silence time.Duration)                               {}
func (t *Transport) GetStats() Stats                                                      { return Stats{} }
