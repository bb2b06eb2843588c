package broadcast

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const hopDelay = 25 * time.Millisecond

var testNetwork = protocol.Network{1}

type packet struct {
	from, to protocol.ValidatorID
	data     []byte
}

type delivery struct {
	payload []byte
	err     error
}

// testCluster moves packets in steps of one hop, in virtual time.
type testCluster struct {
	t            testing.TB
	snapshot     *protocol.Snapshot
	signers      []crypto.Signer
	broadcasters []*Broadcaster
	// isLost is optional.
	isLost func(packet) bool

	mutex      sync.Mutex
	inFlight   []packet
	deliveries [][]delivery
}

type testMessenger struct {
	cluster *testCluster
	self    protocol.ValidatorID
}

func (m testMessenger) Send(_ transport.Channel, to protocol.ValidatorID, message []byte) {
	if len(message) > transport.MaxPayload {
		m.cluster.t.Errorf("a message has %d bytes, above one datagram's %d", len(message), transport.MaxPayload)
	}
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	if to != m.self {
		m.cluster.inFlight = append(m.cluster.inFlight, packet{m.self, to, bytes.Clone(message)})
	}
}

func (m testMessenger) Broadcast(channel transport.Channel, message []byte) {
	for to := range m.cluster.signers {
		m.Send(channel, protocol.ValidatorID(to), message)
	}
}

// newTestCluster has one validator for each element of firms.
func newTestCluster(t testing.TB, firms []protocol.FirmID) *testCluster {
	c := &testCluster{t: t, snapshot: &protocol.Snapshot{}, deliveries: make([][]delivery, len(firms))}
	for index, firm := range firms {
		seed := sha256.Sum256([]byte{byte(index), byte(index >> 8)})
		key := ed25519.NewKeyFromSeed(seed[:])
		c.signers = append(c.signers, signature.NewSigner(key))
		c.snapshot.Validators = append(c.snapshot.Validators, protocol.Validator{
			ID: protocol.ValidatorID(index), Firm: firm, Stake: 1, Keys: protocol.ValidatorKeys{Signing: protocol.PublicKey(key[32:])},
		})
	}
	for index := range firms {
		b := New(Config{
			Network: testNetwork, Messenger: testMessenger{c, protocol.ValidatorID(index)},
			Admit: func(protocol.ValidatorID, int) bool { return true },
			Deliver: func(_ protocol.ValidatorID, payload []byte, err error) {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				c.deliveries[index] = append(c.deliveries[index], delivery{payload, err})
			},
		})
		t.Cleanup(b.Close)
		b.SetValidators(c.snapshot, protocol.ValidatorID(index), c.signers[index])
		c.broadcasters = append(c.broadcasters, b)
	}
	return c
}

func listFirms(count int) (firms []protocol.FirmID) {
	for firm := range count {
		firms = append(firms, protocol.FirmID(firm))
	}
	return firms
}

func runCluster(t *testing.T, validatorCount int, run func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) { run(newTestCluster(t, listFirms(validatorCount))) })
}

func (c *testCluster) takePackets() []packet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	packets := c.inFlight
	c.inFlight = nil
	return packets
}

func (c *testCluster) advanceTime(duration time.Duration) {
	for range duration / hopDelay {
		time.Sleep(hopDelay)
		for _, p := range c.takePackets() {
			if c.isLost == nil || !c.isLost(p) {
				c.broadcasters[p.to].HandleMessage(p.from, p.data)
			}
		}
		synctest.Wait()
		for _, b := range c.broadcasters {
			b.Tick()
		}
	}
}

func (c *testCluster) takeDeliveries(index int) []delivery {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deliveries := c.deliveries[index]
	c.deliveries[index] = nil
	return deliveries
}

func (c *testCluster) checkDelivered(index int, expected []byte) {
	c.t.Helper()
	if deliveries := c.takeDeliveries(index); len(deliveries) != 1 || !bytes.Equal(deliveries[0].payload, expected) {
		c.t.Fatalf("validator %d has %d deliveries or a wrong payload, expected one of %d bytes", index, len(deliveries), len(expected))
	}
}

func (c *testCluster) sendPayload(payload []byte) {
	if err := c.broadcasters[0].Send(payload, sha256.Sum256(payload)); err != nil {
		c.t.Fatal(err)
	}
}

// signShards returns the shard messages of validator 0. modify is optional, and runs before the tree is built.
func (c *testCluster) signShards(kind byte, sequence uint64, payload []byte, parityCount int, modify func(*codeword)) [][]byte {
	return buildSignedShards(testNetwork, c.signers[0], kind, sequence, payload, parityCount, modify)
}

func buildSignedShards(network protocol.Network, signer crypto.Signer, kind byte, sequence uint64, payload []byte, parityCount int, modify func(*codeword)) (messages [][]byte) {
	h := header{broadcastID: broadcastID{0, sequence}, length: len(payload), shardCount: countDataShards(len(payload)) + parityCount}
	encoded, root, err := encodePayload(network, h, payload)
	if err != nil {
		panic(err)
	}
	if modify != nil {
		modify(&encoded)
		for index := range h.shardCount {
			encoded.tree.setLeaf(index, hashLeaf(network, &h, index, encoded.getShard(index)))
		}
		root = encoded.tree.computeRoot(network, h.broadcastID)
	}
	encoded.signature = require.Value(protocol.SignDigest(signer, h.computeDigest(network, root)))
	for index := range h.shardCount {
		messages = append(messages, encoded.appendShard(nil, kind, index))
	}
	return messages
}

func generatePayload(length int) []byte {
	payload := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length), byte(length >> 8)}).Read(payload)
	return payload
}

func (testMessenger) GetPacketCounts() transport.PacketCounts { return transport.PacketCounts{} }
