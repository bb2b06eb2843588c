package simulation

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	consensussimulation "github.com/dovetail-clearing/dovetail/internal/testtools/simulation"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// stakeExponent gives the five largest of 60 firms 40% of the stake.
	stakeExponent = 0.85
	// After the load, every transfer must have its outcome and every queue must be empty within settleTimeout.
	settleTimeout = 90 * time.Second
	// Consensus runs alone for bootTime before time 0, in which it completes its restart procedure and finds its schedule.
	bootTime = 12 * time.Second
)

// toClock converts a time of the scenario for consensus and the transport, whose clocks are never negative.
func toClock(now time.Duration) time.Duration { return now + bootTime }

// simulator alternates two phases. In a step, the hosts run independently, because a packet takes at least one
// step. Between two steps, one thread runs the models that all validators share.
type simulator struct {
	Scenario
	random    *rand.Rand
	now       time.Duration
	stepIndex int

	nodes      []*node
	hosts      []*host
	firms      []*firm
	snapshot   *protocol.Snapshot
	firmIDs    []protocol.FirmID // by validator
	totalStake uint64
	delays     [regionCount][regionCount]time.Duration
	subnets    []*subnet
	// idsByStake is in descending order.
	idsByStake []protocol.ValidatorID
	consortium consensussimulation.Consortium

	codewords map[erasure.ID]*codeword
	batches   map[protocol.Hash]*batch
	chain     []*block
	faults    []*activeFault
	clients
	checker
	result Result
}

// Run simulates scenario.
func Run(scenario Scenario) *Result { return newSimulator(scenario).run() }

func newSimulator(scenario Scenario) *simulator {
	scenario.ThreadCount = max(scenario.ThreadCount, 1)
	scenario.RoundInterval, scenario.TransferBytes = cmp.Or(scenario.RoundInterval, roundInterval), cmp.Or(scenario.TransferBytes, transferBytes)
	s := &simulator{
		Scenario: scenario, random: rand.New(rand.NewPCG(scenario.Seed, 0)), snapshot: new(protocol.Snapshot),
		codewords: make(map[erasure.ID]*codeword), batches: make(map[protocol.Hash]*batch), now: -bootTime,
	}
	for a := range regionCount {
		s.delays[a][a] = s.Network.MinDelay
		for b := range a {
			s.delays[a][b] = s.Network.MinDelay + time.Duration(s.random.Float64()*float64(s.Network.MaxDelay-s.Network.MinDelay))
			s.delays[b][a] = s.delays[a][b]
		}
	}
	for range (s.ValidatorCount + s.ValidatorsPerHost - 1) / s.ValidatorsPerHost {
		s.hosts = append(s.hosts, &host{coreTime: timeSlice})
	}
	for index, share := range s.StealShares {
		if s.StealTime > 0 {
			s.hosts[index].pauseShare = share
		} else {
			s.hosts[index].coreTime -= time.Duration(share * float64(timeSlice))
		}
	}
	for index, lossRate := range s.Network.HostLossRates {
		s.hosts[index].lossRate = lossRate
	}
	s.createFirms()
	s.sortNodesByStake()
	s.createNetwork()
	s.createConsortium()
	s.createClients()
	s.createFaults()
	s.addFallbacks()
	for _, n := range s.nodes {
		n.startProcess()
	}
	return s
}

// createFirms gives each firm one validator, and divides the others by stake.
func (s *simulator) createFirms() {
	totalWeight, cumulativeWeight := 0.0, 0.0
	for index := range s.FirmCount {
		totalWeight += math.Pow(float64(index+1), -stakeExponent)
	}
	for index := range s.FirmCount {
		weight := math.Pow(float64(index+1), -stakeExponent) / totalWeight
		cumulativeWeight += weight
		f := &firm{site: strconv.Itoa(index)}
		count := index + 1 + int(math.Round(cumulativeWeight*float64(s.ValidatorCount-s.FirmCount))) - len(s.nodes)
		if s.HasEqualFirms {
			count = (index+1)*s.ValidatorCount/s.FirmCount - len(s.nodes)
		}
		if index == 0 {
			weight *= cmp.Or(s.FirstFirmStakeFactor, 1)
		}
		for range count {
			s.addNode(f, uint64(1e9*weight/float64(count)*math.Exp(s.random.NormFloat64()/2)))
		}
		s.firms = append(s.firms, f)
	}
}

func (s *simulator) addNode(f *firm, stake uint64) {
	id := len(s.nodes)
	n := &node{
		Validator: protocol.Validator{ID: protocol.ValidatorID(id), Firm: protocol.FirmID(len(s.firms)), Stake: stake},
		simulator: s, host: s.hosts[id%len(s.hosts)], firm: f, randomSource: rand.NewPCG(s.random.Uint64(), s.random.Uint64()),
		endpoint: endpoint{region: s.random.IntN(regionCount)},
	}
	if s.Network.FirmMegabits > 0 || s.HasSites {
		n.region = len(s.firms) % regionCount
	}
	n.random = rand.New(n.randomSource)
	s.nodes, f.nodes, n.host.nodes = append(s.nodes, n), append(f.nodes, n), append(n.host.nodes, n)
	s.snapshot.Validators, s.firmIDs = append(s.snapshot.Validators, n.Validator), append(s.firmIDs, n.Firm)
	s.totalStake += stake
}

func (s *simulator) run() *Result {
	for s.now < 0 {
		s.runStep()
	}
	for _, n := range s.nodes {
		n.startDataPlane()
	}
	s.totals, s.busyTime = s.sumCounters()
	for loadEnd := s.computeLoadEnd(); s.now < loadEnd+settleTimeout; {
		s.applyFaults()
		s.recordConnectivity()
		s.runClients()
		s.runStep()
		if s.now%sampleInterval == 0 {
			s.updateReachability()
			s.sampleNodes()
		}
		if s.now >= loadEnd && s.now%time.Second == 0 && (s.EndsWithLoad || s.isSettled()) {
			break
		}
	}
	s.summarizeLatencies()
	s.checkResult()
	return &s.result
}

func (s *simulator) runStep() {
	s.runInParallel(len(s.hosts), func(index int) { s.runHost(s.hosts[index]) })
	s.runInParallel(len(s.subnets), func(index int) { s.routePackets(s.subnets[index]) })
	s.runInParallel(s.ThreadCount, s.distributePackets)
	s.publishBatches()
	s.publishBlocks()
	s.now, s.stepIndex = s.now+s.Step, s.stepIndex+1
}

// runInParallel calls run with each index below count.
func (s *simulator) runInParallel(count int, run func(index int)) {
	if s.ThreadCount == 1 {
		for index := range count {
			run(index)
		}
		return
	}
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	for range s.ThreadCount {
		group.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				run(index)
			}
		})
	}
	group.Wait()
}

func (s *simulator) runHost(h *host) {
	for _, n := range h.nodes {
		n.receivePackets()
	}
	for start := s.now; start < s.now+s.Step; start += timeSlice {
		for _, n := range h.nodes {
			n.countReadyPackets(start + timeSlice)
		}
		if h.updatePause(s.StealTime) {
			continue
		}
		h.scheduleThreads(s.CoresPerHost)
		for _, n := range h.nodes {
			if n.isRunning() {
				n.runTimeSlice(start)
			}
		}
	}
}
