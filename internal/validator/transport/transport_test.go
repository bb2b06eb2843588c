package transport_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Durations in these tests are the virtual time of testing/synctest, so machine load cannot affect them.

var wanConditions = transporttest.Conditions{Delay: 80 * time.Millisecond}

type receivedMessage struct {
	from    protocol.ValidatorID
	channel transport.Channel
	data    []byte
	time    time.Time
}

type recorder struct {
	mutex    sync.Mutex
	messages []receivedMessage
}

func recordMessages(receiver *transport.Transport) *recorder {
	r := &recorder{}
	for channel := range transport.Channel(transport.ChannelCount) {
		receiver.Handle(channel, func(from protocol.ValidatorID, message []byte) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.messages = append(r.messages, receivedMessage{from, channel, bytes.Clone(message), time.Now()})
		})
	}
	return r
}

func (r *recorder) listMessages() []receivedMessage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.messages)
}

func newRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

func startTransport(t testing.TB, config transport.Config, peers ...transport.Peer) *transport.Transport {
	t.Helper()
	started, err := transport.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = started.Close() })
	started.SetPeers(peers)
	return started
}

func newConfig(network *transporttest.Network, socketIndex int, keyIndexes ...int) transport.Config {
	config := transport.Config{Socket: network.Listen(socketIndex)}
	for _, index := range keyIndexes {
		config.Keys = append(config.Keys, transporttest.DeriveKey(index))
	}
	return config
}

func newPeer(id protocol.ValidatorID, socketIndex int, keyIndexes ...int) transport.Peer {
	peer := transport.Peer{ID: id, Address: transporttest.GetAddress(socketIndex).String()}
	for _, index := range keyIndexes {
		peer.Keys = append(peer.Keys, transport.DerivePublicKey(transporttest.DeriveKey(index)))
	}
	return peer
}

// requireExchange checks that one message in each direction arrives within limit.
func requireExchange(t *testing.T, first, second *transport.Transport, firstID, secondID protocol.ValidatorID, limit time.Duration) {
	t.Helper()
	atFirst, atSecond := recordMessages(first), recordMessages(second)
	first.Send(transport.Consensus, secondID, []byte("request"))
	second.Send(transport.Consensus, firstID, []byte("reply"))
	time.Sleep(limit)
	for expectedSender, r := range map[protocol.ValidatorID]*recorder{secondID: atFirst, firstID: atSecond} {
		if messages := r.listMessages(); len(messages) != 1 || messages[0].from != expectedSender {
			t.Fatalf("after %s received %v, expected one message from %d", limit, messages, expectedSender)
		}
	}
}

func countHandshakes(cluster *transporttest.Cluster) (count uint64) {
	for _, member := range cluster.Transports {
		count += member.GetStats().Handshakes
	}
	return count
}

func TestMessagesOfEverySizeSurviveReordering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 2, transporttest.Conditions{Jitter: 300 * time.Millisecond})
		received := recordMessages(cluster.Transports[1])
		lengths := []int{0, 1, transport.MaxPayload - 1, transport.MaxPayload, transport.MaxPayload + 1, 2882, 2883, 50_000, transport.MaxMessage}
		for _, length := range append(lengths, transport.MaxMessage+1) {
			cluster.Transports[0].Multicast(transport.Data, []protocol.ValidatorID{0, 1, 9999}, newRandomBytes(length))
		}
		time.Sleep(time.Second)
		var actualLengths []int
		for _, message := range received.listMessages() {
			actualLengths = append(actualLengths, len(message.data))
			if message.from != 0 || message.channel != transport.Data || !bytes.Equal(message.data, newRandomBytes(len(message.data))) {
				t.Errorf("message of %d bytes was altered", len(message.data))
			}
		}
		if slices.Sort(actualLengths); !slices.Equal(actualLengths, lengths) {
			t.Errorf("received lengths %v, expected %v", actualLengths, lengths)
		}
	})
}

func TestWholeClusterStartConnectsWithOneHandshakePerPair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 60
		start := time.Now()
		cluster := transporttest.NewCluster(t, count, transporttest.Conditions{Delay: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRate: 0.001})
		elapsed := time.Since(start)
		handshakesPerPair := float64(countHandshakes(cluster)) / (count * (count - 1))
		t.Logf("connected in %s with %.3f handshakes per pair", elapsed, handshakesPerPair)
		if elapsed > 2*time.Second || handshakesPerPair > 1.1 {
			t.Error("expected at most 2 s and 1.1 handshakes per pair")
		}
	})
}

func TestEveryPairCommunicatesAfterHandshakesUnderHeavyLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 20
		cluster := transporttest.NewCluster(t, count, transporttest.Conditions{Jitter: 900 * time.Millisecond, LossRate: 0.4})
		for index := range count {
			cluster.Restart(t, index)
			time.Sleep(300 * time.Millisecond)
		}
		cluster.Network.SetConditions(wanConditions)
		// The second broadcast follows the removal of superseded sessions.
		for _, delay := range []time.Duration{4 * time.Second, 30 * time.Second} {
			time.Sleep(delay)
			var recorders []*recorder
			for _, member := range cluster.Transports {
				recorders = append(recorders, recordMessages(member))
				member.Broadcast(transport.Consensus, nil)
			}
			time.Sleep(100 * time.Millisecond)
			for index, r := range recorders {
				if actual := len(r.listMessages()); actual != count-1 {
					t.Errorf("validator %d received %d broadcasts, expected %d", index, actual, count-1)
				}
			}
		}
	})
}

func TestEachLostHandshakePacketCostsOneRetry(t *testing.T) {
	for lostIndex := range 6 {
		synctest.Test(t, func(t *testing.T) {
			network := transporttest.NewNetwork(wanConditions)
			packetCount := 0
			network.SetFilter(func(_, _ int, _ []byte) bool { packetCount++; return packetCount-1 != lostIndex })
			firstConfig, secondConfig := newConfig(network, 0, 0), newConfig(network, 1, 1)
			first, second := startTransport(t, firstConfig, newPeer(1, 1, 1)), startTransport(t, secondConfig, newPeer(0, 0, 0))
			time.Sleep(time.Second)
			requireExchange(t, first, second, 0, 1, 100*time.Millisecond)
		})
	}
}

func TestRestartedPeerReconnectsWithEarlierWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 2, wanConditions)
		// This is the state after validator 1 connected with a clock that was a year ahead.
		cluster.Transports[0].SetReceivedSequence(1, uint64(time.Now().AddDate(1, 0, 0).UnixMicro()))
		restarted := cluster.Restart(t, 1)
		time.Sleep(450 * time.Millisecond)
		requireExchange(t, cluster.Transports[0], restarted, 0, 1, 100*time.Millisecond)
	})
}

func TestMessagesWaitForTheFirstSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		first := startTransport(t, newConfig(network, 0, 0), newPeer(1, 1, 1))
		time.Sleep(time.Minute)
		requireExchange(t, first, startTransport(t, newConfig(network, 1, 1), newPeer(0, 0, 0)), 0, 1, 450*time.Millisecond)
	})
}

func TestReplayedAndAlteredPacketsDisturbNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 2, wanConditions)
		cluster.Transports[1].FixSendRate() // A padding probe burst would only repeat one kind of packet.
		var mutex sync.Mutex
		var recorded []transport.Packet
		cluster.Network.SetFilter(func(_, to int, data []byte) bool {
			mutex.Lock()
			defer mutex.Unlock()
			recorded = append(recorded, transport.Packet{Address: transporttest.GetAddress(to), Data: bytes.Clone(data)})
			return true
		})
		for _, index := range []int{0, 1, 1} {
			cluster.Restart(t, index).FixSendRate()
			time.Sleep(time.Second)
			requireExchange(t, cluster.Transports[0], cluster.Transports[1], 0, 1, 100*time.Millisecond)
		}
		cluster.Network.SetFilter(nil)
		recorders := []*recorder{recordMessages(cluster.Transports[0]), recordMessages(cluster.Transports[1])}
		replayer := cluster.Network.Listen(2)
		for _, packet := range recorded {
			for index := range packet.Data {
				altered := bytes.Clone(packet.Data)
				altered[index] ^= 1
				_ = replayer.Write([]transport.Packet{packet, {Address: packet.Address, Data: altered}, {Address: packet.Address, Data: altered[:index]}})
			}
			time.Sleep(100 * time.Millisecond)
		}
		for index, r := range recorders {
			if messages := r.listMessages(); len(messages) != 0 || cluster.Transports[index].GetStats().RejectedPackets == 0 {
				t.Errorf("validator %d accepted replayed messages %v, or rejected nothing", index, messages)
			}
		}
		requireExchange(t, cluster.Transports[0], cluster.Transports[1], 0, 1, 100*time.Millisecond)
	})
}

func TestOnlyRegisteredKeysOfTheSameNetworkConnect(t *testing.T) {
	for name, alter := range map[string]func(*transport.Config){
		"unregistered key": func(config *transport.Config) { config.Keys[0] = transporttest.DeriveKey(7) },
		"other network":    func(config *transport.Config) { config.Network[0] = 1 },
	} {
		synctest.Test(t, func(t *testing.T) {
			network := transporttest.NewNetwork(wanConditions)
			config := newConfig(network, 1, 1)
			alter(&config)
			member := startTransport(t, newConfig(network, 0, 0), newPeer(1, 1, 1), transport.Peer{ID: 2, Address: "127.1.0.1:7300", Keys: []protocol.PublicKey{{}}})
			startTransport(t, config, newPeer(0, 0, 0))
			time.Sleep(10 * time.Second)
			if stats := member.GetStats(); stats.Handshakes != 0 || stats.RejectedPackets == 0 {
				t.Errorf("%s: stats are %+v, expected rejections and no handshake", name, stats)
			}
		})
	}
}

func TestKeyRotationAndRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		// Only the second key of each side is acceptable to the other.
		first := startTransport(t, newConfig(network, 0, 10, 0), newPeer(1, 1, 21, 1))
		second := startTransport(t, newConfig(network, 1, 11, 1), newPeer(0, 0, 20, 0))
		requireExchange(t, first, second, 0, 1, time.Second)

		first.SetPeers([]transport.Peer{newPeer(1, 1, 11)})
		time.Sleep(time.Second)
		requireExchange(t, first, second, 0, 1, 100*time.Millisecond)

		first.SetPeers([]transport.Peer{newPeer(1, 1, 99)})
		received := recordMessages(first)
		second.Send(transport.Data, 0, []byte("under a revoked key"))
		time.Sleep(time.Second)
		if len(received.listMessages()) != 0 || first.IsReachable(1) {
			t.Fatal("the session outlived its key")
		}
		if err := second.SetKeys([][32]byte{transporttest.DeriveKey(99)}); err != nil {
			t.Fatal(err)
		}
		requireExchange(t, first, second, 0, 1, time.Second)
	})
}

func TestAdmittedValidatorConnectsWithoutKnowingItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 2, wanConditions)
		admitted := startTransport(t, newConfig(cluster.Network, 5, 5), cluster.Peers...)
		time.Sleep(time.Minute)
		cluster.Transports[0].SetPeers(append(cluster.Peers, newPeer(700, 5, 5)))
		requireExchange(t, cluster.Transports[0], admitted, 0, 700, time.Second)
	})
}

func TestHostNameIsResolvedAgainAfterThePeerMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := transporttest.NewNetwork(wanConditions)
		var socketIndex atomic.Int32
		config := newConfig(network, 0, 0)
		config.LookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
			if socketIndex.Load() == 0 {
				return nil, errors.New("no such host")
			}
			return []netip.Addr{transporttest.GetAddress(int(socketIndex.Load())).Addr()}, nil
		}
		named := newPeer(1, 1, 1)
		named.Address = "validator.test:7300"
		first := startTransport(t, config, named)
		for _, index := range []int{1, 2} {
			// The peer has a wrong address for first, so only first can initiate.
			second := startTransport(t, newConfig(network, index, 1), newPeer(0, 99, 0))
			time.Sleep(time.Second)
			socketIndex.Store(int32(index))
			time.Sleep(80 * time.Second)
			requireExchange(t, first, second, 0, 1, 100*time.Millisecond)
			_ = second.Close()
		}
	})
}

func TestProbeDetectsFailureAndRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 3, wanConditions)
		observer := cluster.Transports[0]
		time.Sleep(time.Second)
		cluster.Network.SetFilter(func(from, to int, _ []byte) bool { return from != 2 && to != 2 })
		observer.ProbeSilentPeers(0)
		time.Sleep(3 * time.Second)
		if status := observer.GetPeerStatus(1); !status.IsReachable || status.RoundTrip < 2*wanConditions.Delay || observer.IsReachable(2) {
			t.Fatalf("validator 1 has %+v and validator 2 has %+v", status, observer.GetPeerStatus(2))
		}
		cluster.Network.SetFilter(nil)
		requireExchange(t, observer, cluster.Transports[2], 0, 2, 100*time.Millisecond)
		if time.Sleep(2 * (wanConditions.Delay + wanConditions.Jitter)); !observer.IsReachable(2) {
			t.Error("validator 2 is unreachable a round trip after it was heard")
		}
	})
}

func TestIdleTrafficDoesNotGrowWithPeerCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 30, wanConditions)
		time.Sleep(10 * time.Second)
		before := cluster.Transports[0].GetStats().SentPackets
		time.Sleep(time.Minute)
		if count := cluster.Transports[0].GetStats().SentPackets - before; count > 180 {
			t.Errorf("sent %d packets in an idle minute, expected at most 180", count)
		}
	})
}

func TestRekeyLosesNoMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 2, transporttest.Conditions{Jitter: 300 * time.Millisecond})
		// Background probes run on the sessions first.
		time.Sleep(8 * time.Second)
		before := countHandshakes(cluster)
		recorders := []*recorder{recordMessages(cluster.Transports[0]), recordMessages(cluster.Transports[1])}
		cluster.Transports[0].AdvanceCounterToRekey(1)
		const count = 1500
		for range count {
			for _, member := range cluster.Transports {
				member.Broadcast(transport.Data, nil)
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for index, r := range recorders {
			if actual := len(r.listMessages()); actual != count || countHandshakes(cluster) == before {
				t.Errorf("validator %d received %d of %d messages, after %d handshakes", index, actual, count, countHandshakes(cluster)-before)
			}
		}
	})
}

func TestVoteOvertakesPacedBulkData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 9, transporttest.Conditions{BytesPerSecond: 25_000_000})
		time.Sleep(time.Second)
		sender, received := cluster.Transports[0], recordMessages(cluster.Transports[1])
		sender.FixSendRate()
		start, payload := time.Now(), make([]byte, transport.MaxPayload)
		for range 5000 {
			sender.Broadcast(transport.Data, payload)
		}
		time.Sleep(300 * time.Millisecond)
		voteTime := time.Now()
		sender.Broadcast(transport.Consensus, []byte("vote"))
		time.Sleep(2 * time.Second)
		messages, stats := received.listMessages(), sender.GetStats()
		voteIndex := slices.IndexFunc(messages, func(message receivedMessage) bool { return message.channel == transport.Consensus })
		if voteIndex < 0 || voteIndex == len(messages)-1 || messages[voteIndex].time.Sub(voteTime) > 10*time.Millisecond {
			t.Errorf("vote has index %d of %d, expected it ahead of the backlog within 10 ms", voteIndex, len(messages))
		}
		// A 200 Mbit/s link with a 200 ms queue must be able to carry what was sent.
		if capacity := 25e6 * (messages[len(messages)-1].time.Sub(start).Seconds() + 0.2); float64(stats.SentBytes) > capacity {
			t.Errorf("sent %d bytes, above the link's %.0f", stats.SentBytes, capacity)
		}
		if stats.Channels[transport.Data].QueueDrops == 0 {
			t.Error("the queue accepted an unbounded backlog")
		}
	})
}

func TestDataOverloadNeitherStarvesFetchNorBuildsALongBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 3, transporttest.Conditions{})
		time.Sleep(time.Second)
		sender, payload := cluster.Transports[0], make([]byte, transport.MaxPayload)
		sender.FixSendRate()
		// Each channel offers more than the whole sending rate.
		for range 100 {
			for range 200 {
				sender.Broadcast(transport.Data, payload)
				sender.Send(transport.Fetch, 1, payload)
			}
			time.Sleep(10 * time.Millisecond)
		}
		channels := sender.GetStats().Channels
		if share := float64(channels[transport.Fetch].SentBytes) / float64(channels[transport.Data].SentBytes); share < 0.8 || share > 1.2 {
			t.Errorf("Fetch sent %.2f times as much as Data, expected about the same", share)
		}
		time.Sleep(700 * time.Millisecond)
		earlier := sender.GetStats().Channels[transport.Data].SentMessages
		time.Sleep(310 * time.Millisecond)
		before := sender.GetStats().Channels[transport.Data].SentMessages
		if before == earlier {
			t.Error("sent no Data message that had waited 700 ms")
		}
		time.Sleep(time.Second)
		if count := sender.GetStats().Channels[transport.Data].SentMessages - before; count > 0 {
			t.Errorf("sent %d Data messages that had waited over 1 s", count)
		}
	})
}

func TestFloodingPeerLosesOnlyItsOwnMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 3, wanConditions)
		received := recordMessages(cluster.Transports[0])
		for range 100 {
			for range 1000 {
				cluster.Transports[1].Send(transport.Consensus, 0, []byte("flood"))
			}
			cluster.Transports[2].Send(transport.Consensus, 0, []byte("vote"))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(time.Second)
		var counts [3]int
		for _, message := range received.listMessages() {
			counts[message.from]++
		}
		if counts[1] > 1400 || counts[2] != 100 {
			t.Errorf("delivered %d flood messages and %d votes, expected at most 1400 and exactly 100", counts[1], counts[2])
		}
		if packetCount := cluster.Transports[1].GetStats().SentPackets; packetCount > 50_000 {
			t.Errorf("100000 small messages took %d packets, expected coalescing", packetCount)
		}
	})
}
