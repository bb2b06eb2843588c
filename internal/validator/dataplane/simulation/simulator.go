package simulation

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// stakeExponent gives the five largest of 60 firms 40% of the stake.
	stakeExponent = 0.85
	// After the load, every transfer must have its outcome and every queue must be empty within settleTimeout.
	settleTimeout = 90 * time.Second
)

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
	broadcasts []*packet

	codewords map[erasure.ID]*codeword
	batches   map[protocol.Hash]*batch
	chain     []*block
	round     round
	faults    []*activeFault
	clients
	checker
	result Result
}

// Run simulates scenario.
func Run(scenario Scenario) *Result { return newSimulator(scenario).run() }

func newSimulator(scenario Scenario) *simulator {
	s := &simulator{
		Scenario: scenario, random: rand.New(rand.NewPCG(scenario.Seed, 0)), snapshot: new(protocol.Snapshot),
		codewords: make(map[erasure.ID]*codeword), batches: make(map[protocol.Hash]*batch), round: round{startTime: roundInterval},
	}
	for a := range regionCount {
		s.delays[a][a] = s.Network.MinDelay
		for b := range a {
			s.delays[a][b] = s.Network.MinDelay + time.Duration(s.random.Float64()*float64(s.Network.MaxDelay-s.Network.MinDelay))
			s.delays[b][a] = s.delays[a][b]
		}
	}
	for range (s.ValidatorCount + s.ValidatorsPerHost - 1) / s.ValidatorsPerHost {
		s.hosts = append(s.hosts, &host{uplink: newLink(s.Network.HostMegabits), downlink: newLink(s.Network.HostMegabits)})
	}
	s.createFirms()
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
		f := &firm{uplink: newLink(s.Network.FirmMegabits), downlink: newLink(s.Network.FirmMegabits)}
		count := index + 1 + int(math.Round(cumulativeWeight*float64(s.ValidatorCount-s.FirmCount))) - len(s.nodes)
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
		endpoint: endpoint{
			region: s.random.IntN(regionCount), uplink: newLink(s.Network.ValidatorMegabits), downlink: newLink(s.Network.ValidatorMegabits),
			inTransit: make([][]*packet, 1<<bits.Len(uint(maxTransitTime/s.Step))), lastArrivalSteps: make([]int32, s.ValidatorCount),
		},
	}
	if s.Network.FirmMegabits > 0 {
		n.region = len(s.firms) % regionCount
	}
	n.random = rand.New(n.randomSource)
	s.nodes, f.nodes, n.host.nodes = append(s.nodes, n), append(f.nodes, n), append(n.host.nodes, n)
	s.snapshot.Validators, s.firmIDs = append(s.snapshot.Validators, n.Validator), append(s.firmIDs, n.Firm)
	s.totalStake += stake
}

func (s *simulator) run() *Result {
	for loadEnd := s.computeLoadEnd(); s.now < loadEnd+settleTimeout; {
		s.applyFaults()
		s.runClients()
		s.advanceConsensus()
		s.collectPackets()
		s.runHosts()
		s.publishBatches()
		s.now, s.stepIndex = s.now+s.Step, s.stepIndex+1
		if s.now%sampleInterval == 0 {
			s.sampleNodes()
		}
		if s.now >= loadEnd && s.now%time.Second == 0 && s.isSettled() {
			break
		}
	}
	s.summarizeLatencies()
	s.checkResult()
	return &s.result
}

func (s *simulator) runHosts() {
	if s.ThreadCount <= 1 || s.Network.FirmMegabits > 0 {
		// The first host changes with each step, because the last ones suffer a shared link's tail drops.
		for offset := range s.hosts {
			s.runHost(s.hosts[(s.stepIndex+offset)%len(s.hosts)])
		}
		return
	}
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	for range s.ThreadCount {
		group.Go(func() {
			for index := nextIndex.Add(1) - 1; int(index) < len(s.hosts); index = nextIndex.Add(1) - 1 {
				s.runHost(s.hosts[index])
			}
		})
	}
	group.Wait()
}

func (s *simulator) runHost(h *host) {
	for offset := range h.nodes {
		h.nodes[(s.stepIndex+offset)%len(h.nodes)].receivePackets()
	}
	for elapsed := time.Duration(0); elapsed < s.Step; elapsed += timeSlice {
		h.scheduleThreads(s.CoresPerHost)
		for _, n := range h.nodes {
			if n.isRunning() {
				n.runTimeSlice(s.now + elapsed)
			}
		}
	}
}
