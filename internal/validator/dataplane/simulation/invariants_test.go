package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Each case alters the final state of a clean run. TestEveryControlIsNeeded alters the data plane instead.
func TestEveryCheckCanFail(t *testing.T) {
	delayTransfers := func(s *simulator) {
		for index, l := range s.result.latencies {
			if l.sendTime > disturbanceStart+4*time.Second {
				s.result.latencies[index].value += maxAddedDelay + roundInterval
			}
		}
	}
	delayTransfersIn := func(kind FaultKind) func(*simulator, *node) {
		return func(s *simulator, _ *node) {
			s.Faults = []Fault{{Kind: kind, Start: disturbanceStart + 4*time.Second, Duration: time.Second}}
			delayTransfers(s)
		}
	}
	makeLag := func(_ *simulator, n *node) { n.handleCatchUpEvent(catchup.TargetRaised{Height: 1000}) }
	for check, alter := range map[Check]func(*simulator, *node){
		CheckBoundedFlight: func(s *simulator, n *node) {
			s.recordBroadcast(n, &batch{Batch: dataplane.Batch{ByteCount: 2 * flightMarginBytes}})
		},
		CheckOneCopy:       func(s *simulator, _ *node) { s.result.BatchedBytes *= 3 },
		CheckBoundedQueues: func(_ *simulator, n *node) { n.statistics.HeldBytes = maxHeldBytes + 1 },
		CheckCannotDeliver: makeLag,
		CheckLagShrinks:    makeLag,
		CheckNoSmallTarget: delayTransfersIn(FaultCensor),
		CheckBatchLifetime: func(_ *simulator, n *node) {
			n.handleEvent(dataplane.BatchRequired{Hash: protocol.Hash{1}})
			clear(n.fetchIDs)
		},
		CheckFairShare:    delayTransfersIn(FaultFalseBacklog),
		CheckCertified:    func(s *simulator, _ *node) { s.openCount++ },
		CheckUsualLatency: func(s *simulator, _ *node) { delayTransfers(s) },
		CheckBoundedWait:  func(s *simulator, n *node) { n.unbatchedTimes[1] = s.now - time.Hour },
		CheckOperations:   func(s *simulator, _ *node) { s.transfers[0].IsOperation, s.transfers[0].outcomeTime = true, 0 },
		CheckNoFalseBlame: func(s *simulator, n *node) { n.accused = s.nodes[1:2] },
	} {
		t.Run(string(check), func(t *testing.T) {
			t.Parallel()
			scenario := NewScenario(1, disturbanceStart+finalTime+time.Second)
			scenario.ValidatorCount, scenario.FirmCount, scenario.Phases[0].Rate = 10, 2, 400
			s := newSimulator(scenario)
			if violations := s.run().Violations; len(violations) > 0 {
				t.Fatal(violations)
			}
			alter(s, s.nodes[0])
			for range lagCheckInterval/sampleInterval + 1 {
				s.checkNode(s.nodes[0])
			}
			s.checkFlights()
			s.result.PayloadBytes, s.result.ReceivedBytes = 0, 0
			s.checkResult()
			if !slices.ContainsFunc(s.result.Violations, func(v Violation) bool { return v.Check == check }) {
				t.Errorf("the violations are %v, expected one of %s", s.result.Violations, check)
			}
		})
	}
}
