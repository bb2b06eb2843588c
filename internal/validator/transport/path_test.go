package transport_test

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// limitDatagrams drops the datagrams above maxBytes that socket 0 sends or receives.
func limitDatagrams(network *transporttest.Network, maxBytes int) {
	network.SetFilter(func(from, to int, data []byte) bool { return len(data) <= maxBytes || from != 0 && to != 0 })
}

// broadcastFor makes every sender broadcast messages of lengths each 100 ms.
func broadcastFor(duration time.Duration, senders []*transport.Transport, lengths ...int) {
	for range duration / (100 * time.Millisecond) {
		for _, sender := range senders {
			for _, length := range lengths {
				sender.Broadcast(transport.Data, newRandomBytes(length))
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func countIntactMessages(r *recorder) (count int) {
	for _, message := range r.listMessages() {
		if bytes.Equal(message.data, newRandomBytes(len(message.data))) {
			count++
		}
	}
	return count
}

func TestEveryMessageArrivesSoonAfterThePathMTUDrops(t *testing.T) {
	// These are the UDP payloads of PPPoE, of IPv6 on Ethernet, of WireGuard, and of IPv6's minimum MTU.
	for _, maxBytes := range []int{1464, 1452, 1392, 1232} {
		t.Run(fmt.Sprint(maxBytes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := transporttest.NewCluster(t, 3, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 50 * time.Millisecond})
				lengths := []int{100, 1207, 1208, 1300, transport.MaxPayload - 1, transport.MaxPayload, 5000}
				broadcastFor(2*time.Second, cluster.Transports, lengths...)
				limitDatagrams(cluster.Network, maxBytes)
				broadcastFor(4*time.Second, cluster.Transports, lengths...)
				time.Sleep(200 * time.Millisecond)
				recorders := []*recorder{recordMessages(cluster.Transports[0]), recordMessages(cluster.Transports[1])}
				broadcastFor(100*time.Millisecond, cluster.Transports, transport.MaxMessage)
				broadcastFor(10*time.Second, cluster.Transports, lengths...)
				time.Sleep(time.Second)
				for index, r := range recorders {
					if actual, expected := countIntactMessages(r), 2*(1+100*len(lengths)); actual != expected {
						t.Errorf("validator %d received %d intact messages, expected %d", index, actual, expected)
					}
				}
				if stats := cluster.Transports[1].GetStats(); stats.ReducedPathPeers != 1 || stats.UnusablePathPeers != 0 {
					t.Errorf("validator 1 has %d reduced and %d unusable paths, expected 1 and 0", stats.ReducedPathPeers, stats.UnusablePathPeers)
				}

				cluster.Network.SetFilter(nil)
				broadcastFor(time.Minute, cluster.Transports, transport.MaxPayload)
				if count := cluster.Transports[0].GetStats().ReducedPathPeers; count != 0 {
					t.Errorf("%d paths are reduced a minute after the MTU rose", count)
				}
			})
		})
	}
}

// startHub returns validator 0, with a session to each of peerCount others that know no further peer.
func startHub(t *testing.T, network *transporttest.Network, peerCount int) (hub *transport.Transport, others []*transport.Transport) {
	var peers []transport.Peer
	for index := 1; index <= peerCount; index++ {
		peers = append(peers, newPeer(protocol.ValidatorID(index), index, index))
		others = append(others, startTransport(t, newConfig(network, index, index), newPeer(0, 0, 0)))
	}
	hub = startTransport(t, newConfig(network, 0, 0), peers...)
	transporttest.WaitUntil(t, "every peer has a session", func() bool { return hub.GetStats().ConnectedPeers == peerCount })
	return hub, others
}

// A queue that overflows drops the padded probes and passes the small pings, as a small MTU does.
func TestChecksAfterAnOutageReduceNoPathBehindAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(transporttest.Conditions{Delay: 40 * time.Millisecond, SendBytesPerSecond: 12_500_000, QueueTime: 5 * time.Millisecond})
		hub, _ := startHub(t, network, 100)
		sender := []*transport.Transport{hub}
		broadcastFor(10*time.Second, sender, transport.MaxPayload)
		limitDatagrams(network, 0)
		broadcastFor(5*time.Second, sender, transport.MaxPayload)
		network.SetFilter(nil)
		broadcastFor(5*time.Second, sender, transport.MaxPayload)
		if count := hub.GetStats().ReducedPathPeers; count > 0 {
			t.Errorf("%d paths are reduced, expected none", count)
		}
	})
}

func TestReducedPathsOfManyPeersAreFoundInSeconds(t *testing.T) {
	require.SkipInShortMode(t)
	synctest.Test(t, func(t *testing.T) {
		const peerCount = 400
		network := transporttest.NewNetwork(wanConditions)
		hub, others := startHub(t, network, peerCount)
		limitDatagrams(network, 1392)
		broadcastFor(7*time.Second, append(others, hub), transport.MaxPayload)
		if count := hub.GetStats().ReducedPathPeers; count != peerCount {
			t.Errorf("%d of %d paths are reduced after 7 s", count, peerCount)
		}
	})
}

func TestFullPathsKeepOnePacketForEachMessageThroughLossAndPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 6, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 300 * time.Millisecond, LossRate: 0.05})
		// Validator 0 gets no traffic that could confirm its packets.
		sender := cluster.Transports[:1]
		sender[0].FixSendRate() // The rate's single padding probe burst is no cost of a message.
		broadcastFor(20*time.Second, sender, transport.MaxPayload, transport.MaxPayload, transport.MaxPayload)
		limitDatagrams(cluster.Network, 0)
		broadcastFor(10*time.Second, sender, transport.MaxPayload, transport.MaxPayload, transport.MaxPayload)
		cluster.Network.SetFilter(nil)
		broadcastFor(20*time.Second, sender, transport.MaxPayload, transport.MaxPayload, transport.MaxPayload)
		stats := sender[0].GetStats()
		if messageCount := stats.Channels[transport.Data].SentMessages; stats.SentPackets > messageCount*11/10 {
			t.Errorf("%d messages took %d packets, expected at most 10%% more", messageCount, stats.SentPackets)
		}
	})
}

func TestPathBelowTheMinimumMTUIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 3, wanConditions)
		limitDatagrams(cluster.Network, 1200)
		broadcastFor(5*time.Second, cluster.Transports, transport.MaxPayload)
		if count := cluster.Transports[0].GetStats().UnusablePathPeers; count != 2 {
			t.Errorf("%d paths are reported as unusable, expected 2", count)
		}
		limitDatagrams(cluster.Network, 1232)
		broadcastFor(time.Minute, cluster.Transports, transport.MaxPayload)
		if count := cluster.Transports[0].GetStats().UnusablePathPeers; count != 0 {
			t.Errorf("%d paths are reported as unusable after the MTU rose", count)
		}
	})
}

// splitSocket receives on its embedded Socket and sends from another address.
type splitSocket struct {
	transport.Socket
	sender transport.Socket
}

func (s splitSocket) Write(packets []transport.Packet) error { return s.sender.Write(packets) }

func TestValidatorThatSendsFromAnotherAddressCommunicates(t *testing.T) {
	for _, delays := range [][2]time.Duration{{0, 0}, {time.Minute, 0}, {0, time.Minute}} {
		for splitIndex := range 2 {
			synctest.Test(t, func(t *testing.T) {
				network := transporttest.NewNetwork(wanConditions)
				var members [2]*transport.Transport
				for index := range members {
					time.Sleep(delays[index])
					config := newConfig(network, index, index)
					if index == splitIndex {
						config.Socket = splitSocket{Socket: config.Socket, sender: network.Listen(9)}
					}
					members[index] = startTransport(t, config, newPeer(0, 0, 0), newPeer(1, 1, 1))
				}
				for _, delay := range []time.Duration{time.Second, time.Minute} {
					time.Sleep(delay)
					requireExchange(t, members[0], members[1], 0, 1, 100*time.Millisecond)
				}
			})
		}
	}
}

func TestPeerThatReceivesNothingBecomesUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 2, wanConditions)
		time.Sleep(time.Second)
		cluster.Network.SetFilter(func(_, to int, _ []byte) bool { return to != 1 })
		broadcastFor(12*time.Second, cluster.Transports, 100)
		if cluster.Transports[0].IsReachable(1) {
			t.Error("validator 1 is reachable although it receives nothing")
		}
		cluster.Network.SetFilter(nil)
		broadcastFor(500*time.Millisecond, cluster.Transports, 100)
		if !cluster.Transports[0].IsReachable(1) || !cluster.Transports[1].IsReachable(0) {
			t.Error("a validator is unreachable after the link healed")
		}
	})
}

// dualStackSocket counts the packets to IPv6 addresses, and delivers them to alias, if that is valid.
type dualStackSocket struct {
	transport.Socket
	alias     netip.AddrPort
	ipv6Count *atomic.Int32
}

func (dualStackSocket) LocalAddress() netip.AddrPort { return netip.MustParseAddrPort("[::]:7300") }

func (s dualStackSocket) Write(packets []transport.Packet) error {
	for index := range packets {
		if packets[index].Address.Addr().Is6() {
			s.ipv6Count.Add(1)
			packets[index].Address = s.alias
		}
	}
	return s.Socket.Write(packets)
}

func TestHostNameWithBothFamiliesUsesIPv6OnlyIfIPv4Fails(t *testing.T) {
	for trial := range 16 {
		synctest.Test(t, func(t *testing.T) {
			isIPv4Working := trial > 0
			network := transporttest.NewNetwork(wanConditions)
			var ipv6Count atomic.Int32
			config, ipv4 := newConfig(network, 0, 0), transporttest.GetAddress(1).Addr()
			if !isIPv4Working {
				ipv4 = transporttest.GetAddress(8).Addr()
			}
			config.Socket = dualStackSocket{Socket: config.Socket, alias: transporttest.GetAddress(1), ipv6Count: &ipv6Count}
			config.LookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.MustParseAddr("2001:db8::1"), ipv4}, nil
			}
			named := newPeer(1, 1, 1)
			named.Address = "validator.test:7300"
			// The peer has a wrong address for first, so only first can initiate.
			second := startTransport(t, newConfig(network, 1, 1), newPeer(0, 99, 0))
			first := startTransport(t, config, named)
			time.Sleep(20 * time.Second)
			requireExchange(t, first, second, 0, 1, 100*time.Millisecond)
			if isIPv4Working && ipv6Count.Load() > 0 {
				t.Fatalf("%d packets used IPv6 although IPv4 works", ipv6Count.Load())
			}
		})
	}
}

// measureHealTime returns how long after a partition of 15 s a full message first reaches all peers of socket 0.
func measureHealTime(t *testing.T, maxBytes int) (healTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const peerCount, step = 24, 100 * time.Millisecond
		cluster := transporttest.NewCluster(t, 1+peerCount, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 300 * time.Millisecond})
		sender := cluster.Transports[:1]
		broadcastFor(3*time.Second, sender, transport.MaxPayload)
		limitDatagrams(cluster.Network, 0)
		broadcastFor(15*time.Second, sender, transport.MaxPayload)
		var recorders []*recorder
		for _, receiver := range cluster.Transports[1:] {
			recorders = append(recorders, recordMessages(receiver))
		}
		limitDatagrams(cluster.Network, maxBytes)
		for ; healTime < time.Minute && slices.ContainsFunc(recorders, func(r *recorder) bool { return countIntactMessages(r) == 0 }); healTime += step {
			broadcastFor(step, sender, transport.MaxPayload)
		}
		if count := sender[0].GetStats().UnusablePathPeers; count > 0 {
			t.Errorf("%d paths are reported as unusable, expected none", count)
		}
	})
	return healTime
}

func TestHealOntoASmallMTUCostsAFewRoundTrips(t *testing.T) {
	const maxHealTime = 3500 * time.Millisecond
	if healTime := measureHealTime(t, 1300); healTime > maxHealTime {
		t.Errorf("full messages arrived %v after the heal, expected at most %v", healTime, maxHealTime)
	}
}
