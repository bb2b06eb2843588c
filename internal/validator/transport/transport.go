// Package transport carries unreliable, authenticated and encrypted messages between validators over
// UDP. docs/network.md specifies the wire format and the limits.
package transport

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Channel is a class of messages with its own handler, queues and limits.
type Channel uint8

// Consensus has strict priority, and its messages must not start with envelopeMarker or passMarker. Data and Fetch share the rest equally while both have a backlog.
const (
	Consensus Channel = iota
	Data
	Fetch
	// Control carries pings, ahead of the others. Only a Scheduler accepts it.
	Control
)

// ChannelCount is the number of channels that a Transport offers.
const ChannelCount = 3

const queueCount = ChannelCount + 1

func (c Channel) String() string {
	return [queueCount]string{"consensus", "data", "fetch", "control"}[c]
}

const (
	// MaxPayload is the largest message that fits one datagram, on a path with the full MTU.
	MaxPayload = MaxDatagram - packetOverheadBytes
	// MaxMessage is the largest message. One above MaxPayload is lost if any of its fragments is.
	MaxMessage = 128 << 10
)

// Handler runs on the receive goroutine and must not block. message is valid only during the call.
type Handler = func(from protocol.ValidatorID, message []byte)

// Peer is a validator's contact data.
type Peer struct {
	ID protocol.ValidatorID
	// Address is a host:port, or empty for a peer that must initiate the handshake.
	Address string
	// Keys are the acceptable transport keys, preferred first.
	Keys []protocol.PublicKey
	// Stake orders the recipients of a broadcast.
	Stake uint64
	// IsFetchOnly limits the peer to the Fetch channel, in both directions, and omits it from ListPeers.
	IsFetchOnly bool
}

// Config configures a Transport.
type Config struct {
	// Socket is closed by Transport.Close.
	Socket  Socket
	Network protocol.Network
	// Keys are this validator's X25519 private keys; there are several during a rotation.
	Keys [][32]byte
	// SendBytesPerSecond fixes the sustained sending rate; 0 lets it follow the link.
	SendBytesPerSecond int
	// LookupHost resolves host names; nil selects the system resolver.
	LookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	// Announcement has up to MaxAnnouncementBytes, and is sent in every handshake.
	Announcement []byte
	// Logger is optional.
	Logger *slog.Logger
}

// Messenger is the part of Transport that protocols use.
type Messenger interface {
	Handle(channel Channel, handler Handler)
	Send(channel Channel, to protocol.ValidatorID, message []byte)
	Multicast(channel Channel, to []protocol.ValidatorID, message []byte)
	Broadcast(channel Channel, message []byte)
	BroadcastThroughSites(message []byte, options SiteBroadcast)
	ListPeers() []protocol.ValidatorID
	IsReachable(id protocol.ValidatorID) bool
	GetPeerStatus(id protocol.ValidatorID) PeerStatus
	Probe(id protocol.ValidatorID)
	GetQueuedBytes(channel Channel) int
	GetSendRate() int
	GetSlowRoundTrip() time.Duration
}

// instant is a monotonic time, counted from Transport.clockOrigin. An event that has not happened has 0.
type instant = time.Duration

// never is the due time of what is not due.
const never instant = math.MaxInt64

// Transport is safe for concurrent use. It runs one goroutine each to receive, to send and to resolve
// host names.
type Transport struct {
	socket       Socket
	network      protocol.Network
	logger       *slog.Logger
	announcement string
	lookupHost   func(ctx context.Context, network, host string) ([]netip.Addr, error)
	clockOrigin  time.Time
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	wakeSender   chan struct{}
	wakeResolver chan struct{}
	sendTimer    *time.Timer
	// idleWriter is empty while a goroutine sends.
	idleWriter chan *socketWriter

	// slowRoundTrip is the time.Duration of GetSlowRoundTrip.
	slowRoundTrip        atomic.Int64
	announcementRevision atomic.Uint64

	mutex     sync.Mutex
	handlers  [ChannelCount]Handler
	localKeys []*localKey
	// listedPeers is the argument of SetPeers, kept for SetKeys.
	listedPeers []Peer
	peersByID   []*peer
	peersByKey  map[protocol.PublicKey]*peer
	// ring holds the peers in ID order, starting after this validator.
	ring []*peer
	// peersByStake holds them by descending stake, and otherwise in ring order.
	peersByStake []*peer
	siblingIDs   []protocol.ValidatorID

	outbound
	maintenance
	unlisted        unlistedPeers
	reachability    reachabilitySampler
	sites           siteTable
	reassemblyBytes int
	stats           Stats
}

var _ Messenger = (*Transport)(nil)

// New starts a Transport that has no peers. On an error the caller still owns config.Socket.
func New(config Config) (*Transport, error) {
	t, err := newStopped(config)
	if err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(func() { t.runReceiver(ctx) })
	t.goroutines.Go(func() { t.runSender(ctx) })
	t.goroutines.Go(func() { t.runResolver(ctx) })
	return t, nil
}

func newStopped(config Config) (*Transport, error) {
	if config.Socket == nil {
		return nil, errors.New("transport: Config.Socket is nil")
	}
	if config.SendBytesPerSecond < 0 {
		return nil, fmt.Errorf("transport: Config.SendBytesPerSecond is %d, expected 0 or more", config.SendBytesPerSecond)
	}
	if err := checkAnnouncement(config.Announcement); err != nil {
		return nil, err
	}
	t := &Transport{
		socket: config.Socket, network: config.Network, logger: config.Logger, announcement: string(config.Announcement), lookupHost: config.LookupHost,
		// An origin in the past makes the instant 0 older than every timeout.
		clockOrigin: time.Now().Add(-24 * time.Hour),
		wakeSender:  make(chan struct{}, 1), wakeResolver: make(chan struct{}, 1),
		sendTimer: time.NewTimer(0), idleWriter: make(chan *socketWriter, 1),
	}
	t.idleWriter <- &socketWriter{packets: NewPackets(writeBatchPackets)}
	if t.logger == nil {
		t.logger = slog.New(slog.DiscardHandler)
	}
	if t.lookupHost == nil {
		t.lookupHost = net.DefaultResolver.LookupNetIP
	}
	t.scheduler = NewScheduler(linkDriver{t}, config.SendBytesPerSecond, rand.New(rand.NewChaCha8(drawSeed())), t.logger, t.readClock())
	return t, t.SetKeys(config.Keys)
}

// drawSeed returns an unpredictable seed, so that no peer knows which others are sampled.
func drawSeed() (seed [32]byte) {
	_, _ = cryptorand.Read(seed[:]) // Read never fails.
	return seed
}

// Close stops the goroutines and closes the socket. No handler runs after it returns.
func (t *Transport) Close() error {
	t.cancel()
	err := t.socket.Close()
	t.goroutines.Wait()
	return err
}

func (t *Transport) readClock() instant { return time.Since(t.clockOrigin) }

// Handle sets the handler of channel. Without one, its messages are dropped.
func (t *Transport) Handle(channel Channel, handler Handler) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handlers[channel] = handler
}

// Send queues a copy of message and never blocks. It ignores an unknown ID and this validator's own.
func (t *Transport) Send(channel Channel, to protocol.ValidatorID, message []byte) {
	t.Multicast(channel, []protocol.ValidatorID{to}, message)
}

// Multicast is Send for several peers, in the given order, with one shared copy.
func (t *Transport) Multicast(channel Channel, to []protocol.ValidatorID, message []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queued := t.newMessage(message)
	defer queued.releaseReference()
	for _, id := range to {
		if p := t.findPeer(id); p != nil {
			t.enqueueMessage(channel, p, queued)
			t.scheduler.ExpediteMulticast(channel, p, len(to))
		}
	}
	t.expediteConsensus(channel)
}

// Broadcast is Send for every peer, by descending stake. Seats and quorums follow stake, so a round need
// not wait for the end of a long broadcast.
func (t *Transport) Broadcast(channel Channel, message []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queued := t.newMessage(message)
	defer queued.releaseReference()
	for _, p := range t.peersByStake {
		t.enqueueMessage(channel, p, queued)
	}
	t.scheduler.FinishBroadcast(channel)
	t.expediteConsensus(channel)
}

// GetQueuedBytes returns the size of the messages that wait on channel for peers with a session.
func (t *Transport) GetQueuedBytes(channel Channel) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.scheduler.GetQueuedBytes(channel)
}

// GetSendRate returns the estimate of the outbound link's rate, in bytes a second, or Config.SendBytesPerSecond.
func (t *Transport) GetSendRate() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.scheduler.GetRate()
}

// signalWake wakes the goroutine that receives from wake, without blocking.
func signalWake(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// SetAnnouncement replaces Config.Announcement. Each peer learns of it by a new handshake.
func (t *Transport) SetAnnouncement(announcement []byte) error {
	if err := checkAnnouncement(announcement); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.announcement = string(announcement)
	return nil
}

func checkAnnouncement(announcement []byte) error {
	if len(announcement) > MaxAnnouncementBytes {
		return fmt.Errorf("transport: Config.Announcement has %d bytes, above the limit of %d", len(announcement), MaxAnnouncementBytes)
	}
	return nil
}
