package transporttest

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Cluster is a set of transports on one Network. The validator ID and the socket index of
// Transports[i] are both i.
type Cluster struct {
	Network    *Network
	Peers      []transport.Peer
	Transports []*transport.Transport
}

// DeriveKey returns the private transport key of validator index.
func DeriveKey(index int) [32]byte { return sha256.Sum256(fmt.Append(nil, "transport key ", index)) }

// NewCluster returns count connected transports, which the test's cleanup closes.
func NewCluster(t testing.TB, count int, conditions Conditions) *Cluster {
	t.Helper()
	cluster := &Cluster{Network: NewNetwork(conditions), Transports: make([]*transport.Transport, count)}
	for index := range count {
		cluster.Peers = append(cluster.Peers, transport.Peer{
			ID:      protocol.ValidatorID(index),
			Address: GetAddress(index).String(),
			Keys:    []protocol.PublicKey{transport.DerivePublicKey(DeriveKey(index))},
		})
	}
	for index := range count {
		cluster.Restart(t, index)
	}
	cluster.WaitUntilConnected(t)
	return cluster
}

// Restart replaces Transports[index] with a new one that has no handlers and no sessions.
func (c *Cluster) Restart(t testing.TB, index int) *transport.Transport {
	t.Helper()
	if old := c.Transports[index]; old != nil {
		_ = old.Close()
	}
	created, err := transport.New(transport.Config{Socket: c.Network.Listen(index), Keys: [][32]byte{DeriveKey(index)}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = created.Close() })
	created.SetPeers(c.Peers)
	c.Transports[index] = created
	return created
}

// WaitUntilConnected fails the test unless every transport gets a session with every other.
func (c *Cluster) WaitUntilConnected(t testing.TB) {
	t.Helper()
	for _, member := range c.Transports {
		WaitUntil(t, "every peer has a session", func() bool { return member.GetStats().ConnectedPeers == len(c.Transports)-1 })
	}
}

// WaitUntil fails the test unless isMet returns true within two minutes.
func WaitUntil(t testing.TB, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isMet(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", condition)
		}
	}
}
