package catchup

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var seedCount = flag.Uint64("seeds", 1, "number of seeds for each simulation")

// wanConfig has a payload rate of 2 MB/s, and a ledger that is 40 s ahead of height 0.
var wanConfig = simulationConfig{
	nodeCount: 20, firmSize: 1, minDelay: 5 * time.Millisecond, maxDelay: 80 * time.Millisecond, jitter: 10 * time.Millisecond,
	lossRate: 0.001, nodeMegabits: 1000, batchCount: 100, batchBytes: 40_000, initialHeight: 20,
}

func editConfig(edit func(*simulationConfig)) simulationConfig {
	config := wanConfig
	edit(&config)
	return config
}

func addJitter(config *simulationConfig, isInOrder bool) {
	config.minDelay, config.maxDelay, config.jitter, config.lossRate, config.isInOrder = 30*time.Millisecond, 60*time.Millisecond, 300*time.Millisecond, 0.01, isInOrder
}

func runSeeds(t *testing.T, name string, config simulationConfig, test func(*testing.T, *simulation)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
			t.Parallel()
			seeded := config
			seeded.seed = seed
			test(t, newSimulation(seeded))
		})
	}
}

// getCopyCount returns the bytes that nodes received from other firms, for each byte of the blocks so far.
func getCopyCount(s *simulation, nodes []*simulatedNode) float64 {
	var remoteBytes uint64
	for _, n := range nodes {
		remoteBytes += n.core.GetStatistics().RemoteBytes
	}
	return float64(remoteBytes) / float64(s.height*uint64(s.batchCount*s.batchBytes))
}

// checkLatency allows drops only if jitter hides the queue's delay, which leaves loss as the signal.
func checkLatency(t *testing.T, s *simulation, l *link, maxMedian time.Duration) {
	t.Helper()
	median, p99 := l.getWaitPercentile(50), l.getWaitPercentile(99)
	t.Logf("other traffic waited %s at the median and %s at the p99, with %d drops", median.Round(time.Millisecond), p99.Round(time.Millisecond), l.dropCount)
	maxDropCount := 0
	if s.jitter > linkQueueTime {
		maxDropCount = l.packetCount / 10
	}
	if median > maxMedian || l.dropCount > maxDropCount {
		t.Errorf("expected a median of at most %s and at most %d drops", maxMedian, maxDropCount)
	}
}

func TestLaggingValidatorGainsWithoutFillingItsLink(t *testing.T) {
	require.SkipInShortMode(t)
	for _, testCase := range []struct {
		name               string
		edit               func(*simulationConfig)
		backgroundMegabits float64
		deadCount          int
		limit, maxMedian   time.Duration
	}{
		{"1 Gbit", func(*simulationConfig) {}, 0, 0, 6 * time.Second, 30 * time.Millisecond},
		{"1 Gbit, 70% dead", func(*simulationConfig) {}, 0, 14, 8 * time.Second, 30 * time.Millisecond},
		{"200 Mbit, half used", func(c *simulationConfig) { c.nodeMegabits = 200 }, 100, 0, 11 * time.Second, 30 * time.Millisecond},
		{"200 Mbit, 1,000 peers", func(c *simulationConfig) { c.nodeMegabits, c.nodeCount, c.initialHeight = 200, 1000, 60 }, 100, 0, 30 * time.Second, 30 * time.Millisecond},
		{"1.25 times the payload rate", func(c *simulationConfig) { c.nodeMegabits, c.initialHeight = 21.5, 6 }, 0, 0, 60 * time.Second, 50 * time.Millisecond},
		{"20% loss", func(c *simulationConfig) { c.lossRate = 0.2 }, 0, 0, 40 * time.Second, 30 * time.Millisecond},
		{"jitter", func(c *simulationConfig) { addJitter(c, false); c.nodeMegabits = 200 }, 20, 0, 25 * time.Second, 50 * time.Millisecond},
		{"in-order jitter", func(c *simulationConfig) { addJitter(c, true); c.nodeMegabits = 200 }, 20, 0, 25 * time.Second, 50 * time.Millisecond},
		{"in-order jitter, 3 peers", func(c *simulationConfig) { addJitter(c, true); c.nodeMegabits, c.nodeCount = 200, 4 }, 20, 0, 30 * time.Second, 50 * time.Millisecond},
		{"50 MB/s of payload", func(c *simulationConfig) {
			c.batchCount, c.batchBytes, c.initialHeight, c.nodeCount = 600, 160_000, 3, 4
		}, 0, 0, 15 * time.Second, 30 * time.Millisecond},
	} {
		runSeeds(t, testCase.name, editConfig(testCase.edit), func(t *testing.T, s *simulation) {
			for _, n := range s.nodes[1 : 1+testCase.deadCount] {
				n.isDead = true
			}
			s.addBackground(&s.nodes[0].downlink, testCase.backgroundMegabits)
			duration := s.runUntil(2*testCase.limit, s.startLagging(s.nodes[:1]))
			copyCount := getCopyCount(s, s.nodes[:1])
			t.Logf("caught up in %s with %.2f copies", duration.Round(time.Millisecond), copyCount)
			if duration > testCase.limit || copyCount > 1.15 {
				t.Errorf("expected at most %s and 1.15 copies", testCase.limit)
			}
			checkLatency(t, s, &s.nodes[0].downlink, testCase.maxMedian)
		})
	}
}

// siteConfig has six firms of eight validators, each behind a link of 240 Mbit/s.
var siteConfig = editConfig(func(c *simulationConfig) { c.nodeCount, c.firmSize, c.firmMegabits = 48, 8, 240 })

func TestFirmFetchesHistoryOverItsLinkOnce(t *testing.T) {
	require.SkipInShortMode(t)
	for _, testCase := range []struct {
		name                    string
		laggingCount, deadCount int
		backgroundMegabits      float64
		limit                   time.Duration
		maxCopyCount            float64
	}{
		{"all restart", 8, 0, 0, 7 * time.Second, 1.15},
		{"all restart behind a busy link", 8, 0, 180, 25 * time.Second, 1.15},
		{"five restart and three stay dead", 5, 3, 110, 10 * time.Second, 1.15},
		{"one has the history", 7, 0, 180, 9 * time.Second, 0.05},
	} {
		runSeeds(t, testCase.name, siteConfig, func(t *testing.T, s *simulation) {
			lagging := s.nodes[:testCase.laggingCount]
			for _, n := range s.nodes[len(lagging):][:testCase.deadCount] {
				n.isDead = true
			}
			s.addBackground(s.firmLinks[0], testCase.backgroundMegabits)
			duration, copyCount := s.runUntil(time.Minute, s.startLagging(lagging)), getCopyCount(s, lagging)
			t.Logf("caught up in %s with %.2f copies", duration.Round(time.Millisecond), copyCount)
			if duration > testCase.limit || copyCount > testCase.maxCopyCount {
				t.Errorf("expected at most %s and %.2f copies", testCase.limit, testCase.maxCopyCount)
			}
			checkLatency(t, s, s.firmLinks[0], 50*time.Millisecond)
		})
	}
}

func TestFaultySiblingDoesNotHoldBackCatchUp(t *testing.T) {
	require.SkipInShortMode(t)
	for name, injectFault := range map[string]func(*simulation) (laggingCount int){
		"slow holder": func(s *simulation) int { s.nodes[7].uplink.bytesPerSecond = 8 * megabit; return 7 },
		"slow owner": func(s *simulation) int {
			s.nodes[7].downlink.bytesPerSecond = 1 * megabit
			s.startLagging(s.nodes[7:8])
			return 7
		},
		"dying owner": func(s *simulation) int {
			s.startLagging(s.nodes[7:8])
			s.scheduleTask(time.Second, func() { s.nodes[7].isDead = true })
			return 7
		},
	} {
		runSeeds(t, name, siteConfig, func(t *testing.T, s *simulation) {
			lagging := s.nodes[:injectFault(s)]
			duration := s.runUntil(time.Minute, s.startLagging(lagging))
			if t.Logf("caught up in %s with %.2f copies", duration.Round(time.Millisecond), getCopyCount(s, lagging)); duration > 15*time.Second {
				t.Error("expected at most 15 s")
			}
		})
	}
}

func TestManyLaggingFirmsCatchUpWithFewRefusals(t *testing.T) {
	config := editConfig(func(c *simulationConfig) { c.nodeCount, c.nodeMegabits, c.initialHeight = 30, 200, 8 })
	runSeeds(t, "40% lag", config, func(t *testing.T, s *simulation) {
		duration := s.runUntil(time.Minute, s.startLagging(s.nodes[:12]))
		statistics := s.nodes[0].core.GetStatistics()
		t.Logf("caught up in %s; %d of %d requests were refused", duration.Round(time.Millisecond), statistics.ReceivedRefusals, statistics.SentRequests)
		if duration > 6*time.Second || statistics.ReceivedRefusals > statistics.SentRequests/5 {
			t.Error("expected at most 6 s and a fifth")
		}
	})
}

func TestCrowdOfPullsKeepsTheLinkAndThePriorities(t *testing.T) {
	runSeeds(t, "100 Mbit", editConfig(func(c *simulationConfig) { c.nodeMegabits = 100 }), func(t *testing.T, s *simulation) {
		n := s.nodes[0]
		s.addBackground(&n.downlink, 20)
		hasBackground := n.requestBatches(2000, Request{Priority: PriorityBackground}, s.nodes[1:])
		s.runUntil(2*time.Second, nil)
		requiredTime := s.runUntil(time.Minute, n.requestBatches(20, Request{Hints: []protocol.ValidatorID{1}}, s.nodes[1:])) - 2*time.Second
		duration := s.runUntil(time.Minute, hasBackground)
		if t.Logf("required batches took %s, and all 80 MB %s", requiredTime, duration); requiredTime > 600*time.Millisecond || duration > 11*time.Second {
			t.Error("expected at most 0.6 s and 11 s")
		}
		checkLatency(t, s, &n.downlink, 30*time.Millisecond)
	})
}

func TestPendingBatchesComeFromAHintedSiblingAmongManyPeers(t *testing.T) {
	runSeeds(t, "200 nodes", editConfig(func(c *simulationConfig) { c.nodeCount, c.firmSize = 200, 8 }), func(t *testing.T, s *simulation) {
		n := s.nodes[0]
		s.runUntil(time.Second, n.requestBatches(20, Request{Hints: []protocol.ValidatorID{1, 100}}, s.nodes[1:]))
		if statistics := n.core.GetStatistics(); statistics.RemoteBytes > 0 || statistics.SiblingBytes == 0 {
			t.Errorf("%d bytes came from the sibling and %d from others, expected all from the sibling", statistics.SiblingBytes, statistics.RemoteBytes)
		}
	})
}

func TestNonexistentBatchesCauseFewRequestsAndDelayNoOtherFetch(t *testing.T) {
	for _, nodeCount := range []int{4, 200} {
		runSeeds(t, fmt.Sprint(nodeCount, " nodes"), editConfig(func(c *simulationConfig) { c.nodeCount = nodeCount }), func(t *testing.T, s *simulation) {
			n := s.nodes[0]
			n.requestBatches(protocol.MaxManifestBatches, Request{Hints: []protocol.ValidatorID{1}}, nil)
			for _, start := range []Instant{time.Second, 20 * time.Second} {
				s.runUntil(start, nil)
				duration := s.runUntil(time.Minute, n.requestBatches(10, Request{Hints: []protocol.ValidatorID{2}}, s.nodes[2:])) - start
				if t.Logf("existing batches took %s", duration); duration > time.Second {
					t.Error("expected at most 1 s")
				}
			}
			s.runUntil(30*time.Second, nil)
			count := n.core.GetStatistics().SentRequests
			if t.Logf("%d requests in 30 s", count); count > protocol.MaxManifestBatches+30*70 {
				t.Error("expected one for each batch, and at most 70 a second besides")
			}
		})
	}
}

func TestServerDividesItsLinkByFirm(t *testing.T) {
	config := editConfig(func(c *simulationConfig) {
		c.nodeCount, c.firmSize, c.minDelay, c.maxDelay = 17, 8, 20*time.Millisecond, 20*time.Millisecond
	})
	runSeeds(t, "one against eight", config, func(t *testing.T, s *simulation) {
		server := s.nodes[16]
		server.uplink.bytesPerSecond = 200 * megabit
		// Each requester asks for 16 MB/s, whatever it receives.
		var byteCounts [2]int
		s.repeatTask(10*time.Millisecond, func() {
			for _, n := range s.nodes[:9] {
				for range 8 {
					n.sendMessage(server, &Message{messageType: typeRequest, kind: KindCertifiedBatch, key: batchKey{height: 1}.encodeKey(), data: []byte{255, 255, 255, 255}})
				}
			}
		})
		s.onDelivery = func(to protocol.ValidatorID, message *Message) {
			if message.messageType == typeChunk && s.now > time.Second {
				byteCounts[s.getFirm(to)] += len(message.data)
			}
		}
		s.runUntil(3*time.Second, nil)
		t.Logf("the firms received %v bytes in 2 s", byteCounts)
		if byteCounts[1] < 20e6 || byteCounts[0] < 20e6 || server.GetQueuedBytes() > 2*maxQueuedBytes {
			t.Errorf("expected over 20 MB each, and a backlog below %d bytes instead of %d", 2*maxQueuedBytes, server.GetQueuedBytes())
		}
	})
}

func TestEqualSeedsGiveEqualRuns(t *testing.T) {
	describeRun := func() string {
		s := newSimulation(siteConfig)
		s.startLagging(s.nodes[:8])
		s.runUntil(1500*time.Millisecond, nil)
		return fmt.Sprint(s.taskCount, s.nodes[3].core.GetStatistics())
	}
	if first, second := describeRun(), describeRun(); first != second {
		t.Errorf("runs ended with %s and %s", first, second)
	}
}

func TestFetchLeavesPeersThatDieDuringADownload(t *testing.T) {
	runSeeds(t, "two die", editConfig(func(c *simulationConfig) { c.batchBytes = protocol.MaxBatchBytes }), func(t *testing.T, s *simulation) {
		s.repeatTask(time.Millisecond, func() {
			for _, n := range s.nodes[1:3] {
				n.isDead = n.uplink.idleAt > 0
			}
		})
		duration := s.runUntil(time.Minute, s.nodes[0].requestBatches(1, Request{Hints: []protocol.ValidatorID{1, 2}}, s.nodes[1:]))
		if t.Logf("the batch took %s", duration); duration > 5*time.Second {
			t.Error("expected at most 5 s")
		}
	})
}

func TestSiblingThatLacksItsAdvertisedHistoryGetsFewRequests(t *testing.T) {
	runSeeds(t, "one of two", editConfig(func(c *simulationConfig) { c.firmSize = 2 }), func(t *testing.T, s *simulation) {
		s.nodes[1].lacksHistory = true
		duration := s.runUntil(time.Minute, s.startLagging(s.nodes[:1]))
		count := s.nodes[1].core.GetStatistics().SentRefusals
		if t.Logf("caught up in %s with %d refusals", duration, count); duration > 4*time.Second || count > 300 {
			t.Error("expected at most 4 s and 300 refusals")
		}
	})
}

func TestHistoryYieldsToTheBroadcastAndPendingBatchesDoNot(t *testing.T) {
	s := newSimulation(editConfig(func(c *simulationConfig) { c.nodeCount = 2 }))
	broadcastBytes := maxQueuedBytes
	s.nodes[1].core.config.GetBroadcastBytes = func() int { return broadcastBytes }
	isCaughtUp := s.startLagging(s.nodes[:1])
	s.runUntil(time.Second, nil)
	if end := s.runUntil(3*time.Second, s.nodes[0].requestBatches(3, Request{}, s.nodes[1:])); end > 2*time.Second || s.nodes[0].applied > 0 {
		t.Errorf("pending batches arrived at %s and the height is %d, expected at most 2 s and 0", end, s.nodes[0].applied)
	}
	if broadcastBytes = 0; s.runUntil(30*time.Second, isCaughtUp) == 30*time.Second {
		t.Error("the validator did not catch up after the broadcast's backlog")
	}
}

func TestLostRequestIsRepeatedSoonAfterTheRoundTripFalls(t *testing.T) {
	s := newSimulation(editConfig(func(c *simulationConfig) { c.nodeCount = 3 }))
	slowRoundTrip := 26 * time.Second
	core := NewCore(Config{Host: s.nodes[0], Random: rand.New(rand.NewPCG(1, 1)), GetSlowRoundTrip: func() time.Duration { return slowRoundTrip }})
	const healTime = 5 * time.Second
	core.Handle(0, FetchRequested{1, Request{Kind: KindBatch, Key: []byte{1}, Hints: []protocol.ValidatorID{1}}})
	for core.GetDeadline() < healTime {
		core.Handle(core.GetDeadline(), TimerExpired{})
	}
	if count := core.GetStatistics().SentRequests; count != maxActiveDownloads {
		t.Fatalf("%d requests within the slow round trip, expected %d", count, maxActiveDownloads)
	}
	for slowRoundTrip = 0; core.GetDeadline() < healTime+2*maxTimeout; {
		core.Handle(core.GetDeadline(), TimerExpired{})
	}
	if core.GetStatistics().SentRequests == maxActiveDownloads {
		t.Errorf("the request was not repeated within %s of the recovery", 2*maxTimeout)
	}
}
