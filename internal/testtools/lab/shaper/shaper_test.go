package shaper

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

const (
	basePort       = 10000
	validatorCount = 4
	linkDelay      = 40 * time.Millisecond
)

// testNetwork connects shapers by port, with no delay of its own.
type testNetwork struct {
	mutex   sync.Mutex
	queues  map[uint16][]transport.Packet
	shapers []*Shaper // validators, then second twins
}

type testSocket struct {
	transport.Socket
	network *testNetwork
	address netip.AddrPort
	// lastRead is erased by the next Read, as the host's socket overwrites it.
	lastRead []transport.Packet
}

func getAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(basePort+index))
}

func (s *testSocket) Write(packets []transport.Packet) error {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	for _, packet := range packets {
		port := packet.Address.Port()
		s.network.queues[port] = append(s.network.queues[port], transport.Packet{Address: s.address, Data: slices.Clone(packet.Data), ArrivalTime: time.Now()})
	}
	return nil
}

func (s *testSocket) Read(packets []transport.Packet) (int, error) {
	s.network.mutex.Lock()
	defer s.network.mutex.Unlock()
	queue := s.network.queues[s.address.Port()]
	for _, packet := range s.lastRead {
		clear(packet.Data)
	}
	count := copy(packets, queue)
	s.lastRead, s.network.queues[s.address.Port()] = queue[:count], queue[count:]
	return count, nil
}

func (s *testSocket) Sleep(duration time.Duration) error {
	time.Sleep(duration)
	return nil
}

func (s *testSocket) Wait(deadline time.Time) error { return s.Sleep(time.Until(deadline)) }

func newTestNetwork(conditions scenario.Network, rules ...Rule) *testNetwork {
	return newTestNetworkWithSites([]int{0, 1, 2, 3}, conditions, rules...)
}

func newTestNetworkWithSites(sites []int, conditions scenario.Network, rules ...Rule) *testNetwork {
	network := &testNetwork{queues: make(map[uint16][]transport.Packet)}
	firms, firmLinks, siteLinks := []int{0, 0, 1, 2}, make([]SharedLink, 3), make([]SharedLink, validatorCount)
	for index := range 2 * validatorCount {
		config := Config{Index: index % validatorCount, IsSecondTwin: index >= validatorCount, BasePort: basePort, Delays: slices.Repeat([]time.Duration{linkDelay}, validatorCount), Firms: firms, Sites: sites, Network: conditions}
		shaper := New(config, new(counters.Set), &siteLinks[sites[config.Index]], &firmLinks[firms[config.Index]])
		shaper.Wrap(&testSocket{network: network, address: getAddress(index)})
		shaper.SetRules(rules)
		network.shapers = append(network.shapers, shaper)
	}
	return network
}

// send writes count numbered packets of 1,250 bytes, which take 1 ms each at 10 Mbit/s.
func (n *testNetwork) send(from, to, count int) {
	packets := make([]transport.Packet, count)
	for index := range packets {
		packets[index] = transport.Packet{Address: getAddress(to), Data: binary.BigEndian.AppendUint32(make([]byte, 1246), uint32(index))}
	}
	_ = n.shapers[from].Write(packets)
}

type delivery struct {
	number uint32
	delay  time.Duration
	source netip.AddrPort
}

// receive reads for one second, as a transport would.
func (n *testNetwork) receive(to int) (deliveries []delivery) {
	packets := transport.NewPackets(8)
	for start := time.Now(); time.Since(start) < time.Second; {
		count, _ := n.shapers[to].Read(packets)
		for _, packet := range packets[:count] {
			deliveries = append(deliveries, delivery{binary.BigEndian.Uint32(packet.Data[1246:]), time.Since(start), packet.Address})
		}
		if count == 0 {
			_ = n.shapers[to].Wait(time.Now().Add(linkDelay))
		}
	}
	return deliveries
}

func TestDelayJitterLossAndOrder(t *testing.T) {
	for _, reorder := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(scenario.Network{Jitter: 300, LossPercent: 10, Reorder: reorder})
			network.send(0, 1, 5000)
			deliveries := network.receive(1)
			if count := len(deliveries); count < 4400 || count > 4600 {
				t.Fatalf("%d of 5000 packets arrived at 10%% loss", count)
			}
			first, median, last := deliveries[0].delay, deliveries[len(deliveries)/2].delay, deliveries[len(deliveries)-1].delay
			if first < linkDelay || last > linkDelay+301*time.Millisecond || reorder && (median-190*time.Millisecond).Abs() > 10*time.Millisecond {
				t.Errorf("reorder %t: delays are %v to %v with median %v", reorder, first, last, median)
			}
			if isOrdered := slices.IsSortedFunc(deliveries, func(a, b delivery) int { return int(a.number) - int(b.number) }); isOrdered == reorder {
				t.Errorf("reorder is %t, and in-order delivery is %t", reorder, isOrdered)
			}
		})
	}
}

func TestHeldPacketsOutliveTheSocketsBuffers(t *testing.T) {
	for _, conditions := range []scenario.Network{{}, {SiteBandwidthMbit: 100}} {
		requireIntactHeldPackets(t, conditions)
	}
}

func requireIntactHeldPackets(t *testing.T, conditions scenario.Network) {
	synctest.Test(t, func(t *testing.T) {
		const packetCount = 3 * transport.ReadBatchPackets / 2
		network := newTestNetwork(conditions)
		packets, seenCounts := make([]transport.Packet, 8), make([]int, packetCount)
		for range 3 {
			network.send(0, 1, packetCount)
			time.Sleep(2 * linkDelay)
			count, _ := network.shapers[1].Read(packets)
			for _, packet := range packets[:count] {
				seenCounts[binary.BigEndian.Uint32(packet.Data[1246:])]++
			}
		}
		for _, received := range network.receive(1) {
			seenCounts[received.number]++
		}
		if slices.Min(seenCounts) != 3 || slices.Max(seenCounts) != 3 {
			t.Errorf("the packets arrived %v times, expected 3 times each", seenCounts)
		}
	})
}

func TestBandwidthCapQueuesAndDropsInEachDirection(t *testing.T) {
	for _, cappedValidator := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(scenario.Network{}, Rule{Action: scenario.ActionDegradeNetwork, Targets: []int{cappedValidator}, Override: scenario.LinkOverride{BandwidthMbit: new(10.0)}})
			network.send(0, 1, 1000)
			deliveries := network.receive(1)
			if last := deliveries[len(deliveries)-1].delay; math.Abs(float64(len(deliveries)-200)) > 2 || (last-linkDelay-200*time.Millisecond).Abs() > 3*time.Millisecond {
				t.Errorf("cap at validator %d: %d packets arrived, the last after %v", cappedValidator, len(deliveries), last)
			}
		})
	}
}

// Validators 0 and 1 belong to one firm. At 10 Mbit/s, a queue of 200 ms holds about 200 packets.
func TestFirmLinkIsSharedAndSparesTrafficInsideTheFirm(t *testing.T) {
	for name, test := range map[string]struct {
		flows                [][2]int
		burstCount, expected int
	}{
		"egress": {[][2]int{{0, 2}, {1, 3}}, 1, 200},
		// Both senders' links are full for 300 ms, in which the receivers' link passes 300 packets and queues 200.
		"ingress": {[][2]int{{2, 0}, {3, 1}}, 2, 500},
		"inside":  {[][2]int{{0, 1}, {1, 0}}, 1, 300},
		"duplex":  {[][2]int{{0, 2}, {3, 1}}, 1, 300},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(scenario.Network{FirmBandwidthMbit: 10})
			var group sync.WaitGroup
			counts := make([]int, len(test.flows))
			for index, flow := range test.flows {
				group.Go(func() { counts[index] = len(network.receive(flow[1])) })
			}
			for range test.burstCount {
				for _, flow := range test.flows {
					network.send(flow[0], flow[1], 150)
				}
				time.Sleep(150 * time.Millisecond)
			}
			group.Wait()
			if count := counts[0] + counts[1]; math.Abs(float64(count-test.expected)) > 5 {
				t.Errorf("%s: %v packets arrived, expected %d in all", name, counts, test.expected)
			}
		})
	}
}

// Validators 0 and 1 are one site. At 10 Mbit/s, each millisecond of a queue holds one packet.
func TestQueueLengthAppliesToEveryCap(t *testing.T) {
	for name, conditions := range map[string]scenario.Network{
		"validator": {BandwidthMbit: 10}, "site": {SiteBandwidthMbit: 10}, "firm": {FirmBandwidthMbit: 10},
		"site behind a faster firm": {SiteBandwidthMbit: 10, FirmBandwidthMbit: 100}, "firm behind a faster site": {SiteBandwidthMbit: 10000, FirmBandwidthMbit: 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			conditions.Queue = new(scenario.Millis(20))
			network := newTestNetworkWithSites([]int{0, 0, 1, 2}, conditions)
			network.send(0, 2, 100)
			if count := len(network.receive(2)); count < 19 || count > 22 {
				t.Errorf("%s: %d packets arrived, expected about 20", name, count)
			}
		})
	}
}

func TestSiteSharesOneLinkAndHasALocalNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetworkWithSites([]int{0, 0, 1, 2}, scenario.Network{SiteBandwidthMbit: 10, Jitter: 100, LossPercent: 10, Reorder: true})
		network.send(0, 1, 1000)
		if deliveries := network.receive(1); len(deliveries) != 1000 || deliveries[999].delay > siteDelay+time.Microsecond {
			t.Errorf("%d of 1000 packets arrived inside the site, the last after %v", len(deliveries), deliveries[len(deliveries)-1].delay)
		}
		network.send(0, 2, 150)
		network.send(1, 2, 150)
		count := len(network.receive(2))
		if count < 165 || count > 195 {
			t.Errorf("%d packets left the site, expected about 180: its queue of 200, less the loss", count)
		}
		for validator, expected := range map[int]int{1: 0, 2: 1250 * count} {
			if actual := network.shapers[validator].counters[counters.SiteReceivedBytes].Load(); actual != uint64(expected) {
				t.Errorf("validator %d counts %d bytes from other sites, expected %d", validator, actual, expected)
			}
		}
	})
}

func TestOversizedPacketsAreDroppedOnTheTargetsLinks(t *testing.T) {
	for _, test := range []struct{ from, to, maxBytes, expected int }{{0, 1, 1249, 0}, {1, 0, 1249, 0}, {0, 1, 1250, 10}, {1, 2, 1249, 10}} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(scenario.Network{}, Rule{Action: scenario.ActionDegradeNetwork, Targets: []int{0}, Override: scenario.LinkOverride{MaxPacketBytes: &test.maxBytes}})
			network.send(test.from, test.to, 10)
			if count := len(network.receive(test.to)); count != test.expected {
				t.Errorf("%+v: %d packets arrived", test, count)
			}
		})
	}
}

func TestRulesCutTheExpectedLinks(t *testing.T) {
	partition := Rule{Action: scenario.ActionPartition, Targets: []int{0, 1}}
	oneWay := Rule{Action: scenario.ActionPartition, Targets: []int{0, 1}, OneWay: true}
	lossy := Rule{Action: scenario.ActionDegradeNetwork, Targets: []int{0}, Override: scenario.LinkOverride{LossPercent: new(100.0)}}
	twins := Rule{Action: scenario.ActionTwins, Targets: []int{0, 1}, SecondSide: []int{3}}
	const nobody = -1
	for _, test := range []struct {
		rule               Rule
		from, to, receiver int
	}{
		{partition, 0, 1, 1}, {partition, 0, 2, nobody}, {partition, 2, 0, nobody}, {partition, 2, 3, 3},
		{oneWay, 0, 2, nobody}, {oneWay, 2, 0, 0},
		{lossy, 0, 1, nobody}, {lossy, 1, 0, nobody}, {lossy, 1, 2, 2},
		{twins, 2, 0, 0}, {twins, 3, 0, 4}, {twins, 2, 3, nobody}, {twins, 0, 3, nobody}, {twins, 4, 3, 3}, {twins, 4, 2, nobody}, {twins, 4, 1, 5}, {twins, 0, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(scenario.Network{}, test.rule)
			network.send(test.from, test.to, 1)
			receiver := nobody
			for index := range network.shapers {
				if deliveries := network.receive(index); len(deliveries) == 1 && deliveries[0].source == getAddress(test.from%validatorCount) {
					receiver = index
				}
			}
			if receiver != test.receiver {
				t.Errorf("%+v: a packet from %d to %d reached %d, expected %d", test.rule, test.from, test.to, receiver, test.receiver)
			}
		})
	}
}

// endlessSocket has twelve packets for every Read.
type endlessSocket struct {
	transport.Socket
	data [1400]byte
}

func (s *endlessSocket) Read(packets []transport.Packet) (int, error) {
	now := time.Now()
	for index := range 12 {
		packets[index] = transport.Packet{Address: getAddress(index % validatorCount), Data: s.data[:], ArrivalTime: now}
	}
	return 12, nil
}

func BenchmarkReadTwelvePackets(b *testing.B) {
	shaper := New(Config{BasePort: basePort, Delays: make([]time.Duration, validatorCount), Sites: []int{0, 1, 2, 3}, Network: scenario.Network{Jitter: 0.3, Reorder: true, LossPercent: 1}}, new(counters.Set), nil, nil)
	shaper.Wrap(new(endlessSocket))
	packets := transport.NewPackets(64)
	for b.Loop() {
		_, _ = shaper.Read(packets)
	}
}
