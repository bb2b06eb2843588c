package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// setShortRounds gives sites of eight, and a ledger of 10 MB/s that is 8 s ahead.
func setShortRounds(c *simulationConfig) {
	c.nodeCount, c.firmSize, c.hasLAN, c.firmMegabits = 200, 8, true, 1000
	c.batchCount, c.batchBytes, c.initialHeight, c.roundInterval = 20, 120_000, 32, 250*time.Millisecond
}

// setJitteryLink gives firms of 33, and a ledger of 2 MB/s that is 20 s ahead.
func setJitteryLink(c *simulationConfig, megabits float64) {
	addJitter(c, false)
	c.nodeCount, c.firmSize, c.nodeMegabits = 200, 33, megabits
	c.batchCount, c.batchBytes, c.initialHeight = 60, 66_000, 10
}

// measureLag runs for duration, and returns the mean lag of nodes in the second half.
func (s *simulation) measureLag(nodes []*simulatedNode, duration time.Duration) time.Duration {
	s.startLagging(nodes)
	s.runUntil(duration/2, nil)
	var blockCount, sampleCount uint64
	for ; s.now < duration; s.runUntil(s.now+110*time.Millisecond, nil) {
		for _, n := range nodes {
			blockCount, sampleCount = blockCount+s.height-n.applied, sampleCount+1
		}
	}
	return s.roundInterval * time.Duration(blockCount) / time.Duration(sampleCount)
}

func TestValidatorsOnALossyHostGainOnTheLedger(t *testing.T) {
	require.SkipInShortMode(t)
	for _, testCase := range []struct {
		name             string
		edit             func(*simulationConfig)
		laggingCount     int
		lossRate         float64
		duration, maxLag time.Duration
	}{
		{"site with 25% loss", setShortRounds, 8, 0.25, 12 * time.Second, 4 * time.Second},
		{"25% loss and jitter", func(c *simulationConfig) { setJitteryLink(c, 1000) }, 1, 0.25, time.Minute, 7 * time.Second},
		{"10% loss and jitter at 28 Mbit", func(c *simulationConfig) { setJitteryLink(c, 28) }, 1, 0.1, time.Minute, 12 * time.Second},
		{"site with 10% loss and jitter at 30 Mbit", func(c *simulationConfig) {
			setJitteryLink(c, 1000)
			c.firmSize, c.hasLAN, c.firmMegabits = 8, true, 30
		}, 8, 0.1, time.Minute, 10 * time.Second},
	} {
		runSeeds(t, testCase.name, editConfig(testCase.edit), func(t *testing.T, s *simulation) {
			lagging := s.nodes[:testCase.laggingCount]
			for _, n := range lagging {
				n.hostLossRate = testCase.lossRate
			}
			lag, copyCount := s.measureLag(lagging, testCase.duration), getCopyCount(s, lagging)
			if t.Logf("the mean lag was %s, with %.2f copies", lag.Round(time.Millisecond), copyCount); lag > testCase.maxLag || copyCount > 1.15 {
				t.Errorf("expected at most %s and 1.15 copies", testCase.maxLag)
			}
		})
	}
}

// Each packet waits for a core, also between siblings, and the broadcast has brought most batches.
func TestOutpacedSiteFetchesItsMissingBatchesFarAhead(t *testing.T) {
	const maxLag = 10 * time.Second
	config := editConfig(setShortRounds)
	config.minDelay, config.maxDelay, config.lossRate = 700*time.Millisecond, 780*time.Millisecond, 0.02
	runSeeds(t, "site", config, func(t *testing.T, s *simulation) {
		site := s.nodes[:8]
		for _, n := range site {
			n.localBatchPercent, n.core.config.GetLinkRate, n.core.config.IsOutpaced = 80, nil, func() bool { return true }
		}
		lag := s.measureLag(site, 40*time.Second)
		if t.Logf("the mean lag was %s", lag.Round(time.Millisecond)); lag > maxLag {
			t.Errorf("expected at most %s", maxLag)
		}
	})
}

func TestServerAnswersARequestAndItsRepetitionsOnce(t *testing.T) {
	for _, testCase := range []struct {
		messageTypes  []messageType
		expectedCount int
	}{
		{[]messageType{typeRequest, typeRepeatedRequest, typeRepeatedRequest}, 1},
		{[]messageType{typeRepeatedRequest, typeRepeatedRequest}, 1},
		{[]messageType{typeRepeatedDelegation, typeDelegation, typeRepeatedDelegation}, 1},
		{[]messageType{typeRequest, typeRequest, typeRepeatedRequest}, 2},
		{[]messageType{typeRepeatedRequest, typeRequest, typeRequest}, 2},
	} {
		core := NewCore(Config{Host: newSimulation(wanConfig).nodes[0], Random: rand.New(rand.NewPCG(1, 1)), MaxReads: 100})
		readCount := 0
		for _, messageType := range testCase.messageTypes {
			// Equal IDs from another peer, and another request of the download, are separate.
			for _, id := range []requestID{{1, 7, 0}, {2, 7, 0}, {1, 7, 1}} {
				request := &Message{messageType: messageType, downloadID: id.downloadID, requestIndex: id.requestIndex, kind: KindBatch, key: []byte{1}}
				if slices.ContainsFunc(core.Handle(0, MessageReceived{id.from, request}), func(action Action) bool { _, isRead := action.(ReadObject); return isRead }) {
					readCount++
				}
			}
		}
		if readCount != 3*testCase.expectedCount {
			t.Errorf("message types %v caused %d reads, expected %d", testCase.messageTypes, readCount, 3*testCase.expectedCount)
		}
	}
}

func TestRecentRequestsAreBounded(t *testing.T) {
	var recent recentRequests
	for downloadID := range uint32(5 * requestGenerationLength) {
		recent.filterRequest(protocol.ValidatorID(1), &Message{messageType: typeRequest, downloadID: downloadID})
	}
	if count := len(recent.current) + len(recent.previous); count > 2*requestGenerationLength {
		t.Errorf("%d requests are remembered, expected at most %d", count, 2*requestGenerationLength)
	}
}

func TestLostRequestsRarelyDelayAProposalsBatches(t *testing.T) {
	const proposalCount, maxMeanWait = 100, 850 * time.Millisecond
	runSeeds(t, "15% loss", editConfig(func(c *simulationConfig) { c.lossRate, c.batchBytes = 0.15, 120_000 }), func(t *testing.T, s *simulation) {
		for range proposalCount {
			s.runUntil(s.now+time.Minute, s.nodes[0].requestBatches(5, Request{Hints: []protocol.ValidatorID{1, 2}}, s.nodes[1:]))
		}
		meanWait, copyCount := s.now/proposalCount, float64(s.nodes[0].core.GetStatistics().RemoteBytes)/float64(5*proposalCount*s.batchBytes)
		if t.Logf("a proposal waited %s, with %.2f copies", meanWait.Round(time.Millisecond), copyCount); meanWait > maxMeanWait || copyCount > 1.15 {
			t.Errorf("expected at most %s and 1.15 copies", maxMeanWait)
		}
	})
}
