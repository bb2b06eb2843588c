package simulation

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A client looks at each of its open transfers once in pollInterval, and retries a refusal after retryDelay.
	pollInterval, retryDelay    = 250 * time.Millisecond, 500 * time.Millisecond
	gatewayCount, fallbackCount = 2, 2
	operationBytes              = 200
)

// firm has a firm's validators and its client.
type firm struct {
	site  string
	nodes []*node
	// targets are its gateways, and then validators of other firms.
	targets      []*node
	gatewayCount int
}

// transfer is one transaction. Only the code between two steps changes it.
type transfer struct {
	dataplane.Transaction
	// height is that of the block that certifies it, or 0.
	height uint64
	// isSpam marks a transfer of a faulty validator, which has no client.
	isSpam bool
	// floodTarget, unless it is nil, gets every attempt.
	floodTarget *node
	// outcomeTime is 0 until a validator that has accepted it has applied its block.
	sendTime, retryTime, outcomeTime time.Duration
	// acceptors have accepted it, the last one at acceptTime.
	acceptors            []*node
	acceptTime           time.Duration
	attempt, acceptCount int
}

type clients struct {
	transfers []*transfer // by fingerprint, from 1
	// openTransfers is indexed by the step of the next poll, modulo its length.
	openTransfers   [][]*transfer
	openCount       int
	nextArrivalTime time.Duration
	// firmWeights is the cumulative Zipf distribution of the sending firm.
	firmWeights []float64
}

func (c *clients) getTransfer(transaction *dataplane.Transaction) *transfer {
	if transaction.Fingerprint&spamFlag != 0 {
		return &transfer{isSpam: true, Transaction: *transaction}
	}
	return c.transfers[transaction.Fingerprint-1]
}

func (s *simulator) createClients() {
	s.openTransfers = make([][]*transfer, pollInterval/s.Step)
	weight := 0.0
	for index, f := range s.firms {
		weight += math.Pow(float64(index+1), -cmp.Or(s.FirmZipf, 1))
		s.firmWeights = append(s.firmWeights, weight)
		f.gatewayCount = min(gatewayCount, len(f.nodes))
		f.targets = slices.Clone(f.nodes[:f.gatewayCount])
		for _, n := range f.targets {
			n.isGateway = true
		}
	}
}

// addFallbacks gives each client gateways of the following firms that no fault targets, as the lab does.
func (s *simulator) addFallbacks() {
	isTargeted := func(n *node) bool {
		return slices.ContainsFunc(s.faults, func(f *activeFault) bool { return slices.Contains(f.targets, n) })
	}
	for index, f := range s.firms {
		for offset := 1; offset < len(s.firms) && len(f.targets) < f.gatewayCount+fallbackCount; offset++ {
			if n := s.firms[(index+offset)%len(s.firms)].nodes[0]; !isTargeted(n) {
				f.targets = append(f.targets, n)
			}
		}
	}
}

func (s *simulator) newTransfer(firm protocol.FirmID, byteCount int) *transfer {
	id := uint64(len(s.transfers) + 1)
	t := &transfer{sendTime: s.now, Transaction: dataplane.Transaction{
		Entry: dataplane.Entry{KeyHash: hashID(id), Fingerprint: id}, OwnerKey: s.random.Uint32(), Firm: firm, Expiry: math.MaxInt64, ByteCount: byteCount,
	}}
	s.transfers = append(s.transfers, t)
	return t
}

// runClients runs between two steps.
func (s *simulator) runClients() {
	bucket, phase := &s.openTransfers[s.stepIndex%len(s.openTransfers)], s.findPhase(s.now)
	rate := phase.Rate + phase.FloodRate
	for rate > 0 && s.nextArrivalTime <= s.now {
		s.nextArrivalTime += time.Duration(s.random.ExpFloat64() / rate * float64(time.Second))
		firm, isFlood := 0, s.random.Float64()*rate >= phase.Rate
		if !isFlood {
			firm, _ = slices.BinarySearch(s.firmWeights, s.random.Float64()*s.firmWeights[len(s.firms)-1])
		}
		t := s.newTransfer(protocol.FirmID(firm), s.TransferBytes*4/5+s.random.IntN(s.TransferBytes*2/5))
		t.attempt, *bucket = s.random.IntN(gatewayCount), append(*bucket, t)
		s.openCount++
		if isFlood && s.FloodTargets != nil {
			t.floodTarget = s.firms[drawElement(s.random, s.FloodTargets...)].nodes[0]
		}
	}
	if rate > 0 && s.OperationInterval > 0 && s.now%s.OperationInterval == 0 {
		t := s.newTransfer(protocol.FirmID(int(s.now/s.OperationInterval)%len(s.firms)), operationBytes)
		t.IsOperation, *bucket = true, append(*bucket, t)
		s.openCount++
	}
	s.nextArrivalTime = max(s.nextArrivalTime, s.now)
	*bucket = slices.DeleteFunc(*bucket, s.pollTransfer)
}

// canDeliver is what a client learns from a readiness probe.
func (n *node) canDeliver() bool { return n.isRunning() && n.deliveryErr == nil && !n.isCutOff }

// pollTransfer reports whether t has its outcome, and otherwise submits it if that is due.
func (s *simulator) pollTransfer(t *transfer) bool {
	for _, n := range t.acceptors {
		if n.isRunning() && n.hasApplied(t.height) {
			t.outcomeTime = max(n.appliedTimes[t.height-1], t.acceptTime, s.now-pollInterval)
			s.openCount--
			return true
		}
	}
	if s.now >= t.retryTime || len(t.acceptors) > 0 && !t.acceptors[len(t.acceptors)-1].canDeliver() {
		s.submitTransfer(t)
	}
	return false
}

// selectTarget prefers the gateways. It returns nil if no validator can deliver.
func (f *firm) selectTarget(t *transfer) *node {
	// After as many timeouts as there are gateways, the fallbacks take turns with them.
	rotationCount := f.gatewayCount
	if t.acceptCount >= f.gatewayCount {
		rotationCount = len(f.targets)
	}
	for offset := range f.targets {
		index := offset
		if offset < rotationCount {
			index = (t.attempt + offset) % rotationCount
		}
		if f.targets[index].canDeliver() {
			return f.targets[index]
		}
	}
	return nil
}

func (s *simulator) submitTransfer(t *transfer) {
	n := s.firms[t.Firm].selectTarget(t)
	if t.floodTarget != nil {
		n = t.floodTarget
		if s.FloodRetryShare > 0 && t.acceptCount == 0 && s.random.Float64() < s.FloodRetryShare {
			t.floodTarget = nil
		}
	} else if s.UsesAnyValidator {
		n = drawElement(s.random, s.nodes...)
	} else if s.RetriesOnHost && t.acceptCount > 0 {
		first := int(t.acceptors[0].ID)
		n = s.nodes[(first+s.random.IntN(s.ValidatorsPerHost)*(len(s.nodes)/s.ValidatorsPerHost))%len(s.nodes)]
	}
	t.attempt, t.retryTime = t.attempt+1, s.now+retryDelay
	if n == nil || !n.canDeliver() {
		return
	}
	n.now = max(n.now, s.now)
	if !n.hasApplied(t.height) && !n.core.HasTransaction(&t.Transaction) {
		if n.core.CheckAdmission(n.now, t.Firm, t.IsOperation) != nil {
			s.result.RefusalCount++
			n.addOverhead(refusalCost)
			return
		}
		n.addOverhead(submissionCost)
	}
	if !n.hasApplied(t.height) {
		if !n.core.HasTransaction(&t.Transaction) {
			n.unbatchedTimes[t.Fingerprint] = n.now
		}
		n.handleEvent(dataplane.TransactionSubmitted{Transaction: &t.Transaction})
	}
	t.acceptors = append(slices.DeleteFunc(t.acceptors, func(other *node) bool { return other == n }), n)
	t.acceptTime, t.retryTime, t.acceptCount = s.now, s.now+s.ClientTimeout, t.acceptCount+1
}

// hashID spreads consecutive IDs, as the core's tables need.
func hashID(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 }
