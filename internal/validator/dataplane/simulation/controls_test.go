package simulation

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const faultStart = disturbanceStart + roundInterval

// newControlScenario has validators 0 to 6 in firm 0, of which the first two are its gateways.
func newControlScenario(t *testing.T) Scenario {
	t.Parallel()
	scenario := NewScenario(*firstSeed, disturbanceStart)
	scenario.ValidatorCount, scenario.FirmCount = 18, 4
	return scenario
}

func runFault(t *testing.T, scenario Scenario, fault Fault) *Result {
	t.Helper()
	fault.Start = faultStart
	scenario.AddFault(fault)
	return runScenario(t, scenario)
}

// requireUsualLatency checks the transfers that were sent in a fault from start until end.
func requireUsualLatency(t *testing.T, result *Result, start, end time.Duration) {
	t.Helper()
	if p99 := result.ComputeP99(faultStart+start, faultStart+end, nil); p99 > result.UsualP99*11/10 {
		t.Errorf("violation of %s: the p99 is %v, and the usual one %v", CheckUsualLatency, p99, result.UsualP99)
	}
}

func TestBacklogIsBoundedDuringStallAndDrains(t *testing.T) {
	const duration = 12 * time.Second
	result := runFault(t, newControlScenario(t), Fault{Kind: FaultPartition, Duration: duration, StakeShare: 0.45})
	end := faultStart + duration
	if gap := result.ComputeLongestGap(faultStart, end); gap < duration-roundInterval {
		t.Errorf("the longest gap in the partition is %v, expected a stall", gap)
	}
	if gap, drainTime := result.ComputeLongestGap(end, end+20*time.Second), result.ComputeDrainTime(end, time.Hour, result.UsualP99*5/4); gap > 2*roundInterval || drainTime > duration {
		t.Errorf("after healing, the longest gap is %v and the drain takes %v, expected at most 4s and %v", gap, drainTime, duration)
	}
}

// The round is so long that no block is overdue, and only the window stops the senders.
func TestFlightIsBoundedBeforeABlockIsOverdue(t *testing.T) {
	scenario := newControlScenario(t)
	scenario.RoundInterval, scenario.Phases[0].Duration, scenario.EndsWithLoad = 30*time.Second, 20*time.Second, true
	scenario.Faults = []Fault{{Kind: FaultPartition, Start: 4 * time.Second, Duration: 20 * time.Second, StakeShare: 0.45}}
	for _, violation := range Run(scenario).Violations {
		if violation.Check == CheckBoundedFlight {
			t.Error(violation)
		}
	}
}

func TestRetriesDuringAHaltAreBroadcastAboutOnce(t *testing.T) {
	scenario := newControlScenario(t)
	scenario.ClientTimeout = time.Second
	runFault(t, scenario, Fault{Kind: FaultPartition, Duration: 16 * time.Second, StakeShare: 0.45})
}

func TestTenTimesPeakLoadIsRefusedAndLatencyRecovers(t *testing.T) {
	scenario := newControlScenario(t)
	scenario.AddLoad(Phase{Duration: 3 * time.Second, Rate: 40_000})
	// The CPUs drain this backlog sooner than AddLoad allows for.
	scenario.Phases[2].Duration = 45 * time.Second
	result := runScenario(t, scenario)
	if gap := result.ComputeLongestGap(disturbanceStart, scenario.computeLoadEnd()); result.RefusalCount == 0 || gap > 2*roundInterval {
		t.Errorf("violation of %s: %d refusals and a gap of %v, expected some and at most 4s", CheckBoundedQueues, result.RefusalCount, gap)
	}
}

func TestBurstOfOneFirmDoesNotDelayOthers(t *testing.T) {
	requireFairShareInBurst(t, newControlScenario(t))
}

// With this seed, the senders ignored a queue of 2 s at the slowest quarter of the validators.
func TestBurstOfOneFirmLeavesNoLongQueueAtSlowerValidators(t *testing.T) {
	scenario := newControlScenario(t)
	scenario.Seed = 6
	requireFairShareInBurst(t, scenario)
}

func requireFairShareInBurst(t *testing.T, scenario Scenario) {
	scenario.CoresPerHost = 3
	// The clients of firm 3 then share a gateway with the flood.
	scenario.Faults = []Fault{{Kind: FaultKill, Start: 12 * time.Second, Duration: 16 * time.Second, Firms: []protocol.FirmID{3}}}
	scenario.Phases = append(scenario.Phases, Phase{Duration: 7 * time.Second, Rate: 2000, FloodRate: 18_000}, Phase{Duration: 30 * time.Second, Rate: 2000})
	result := runScenario(t, scenario)
	p99 := result.ComputeP99(disturbanceStart, time.Hour, func(firm protocol.FirmID) bool { return firm != 0 })
	if t.Logf("the other firms' p99 is %v, and the usual one %v", p99, result.UsualP99); p99 > result.UsualP99+roundInterval {
		t.Errorf("violation of %s: expected at most one more round", CheckFairShare)
	}
	if p99 := result.ComputeP99(disturbanceStart, time.Hour, nil); p99 < result.UsualP99+maxAddedDelay {
		t.Errorf("the p99 with firm 0 is %v, expected an overload", p99)
	}
}

func TestTinyBatchesOfOneValidatorDoNotDelayOthers(t *testing.T) {
	runFault(t, newControlScenario(t), Fault{Kind: FaultTinyBatches, Duration: 14 * time.Second, Validators: []protocol.ValidatorID{6}})
}

func TestFalseBacklogDoesNotTakeTheSharesOfOthers(t *testing.T) {
	scenario := newControlScenario(t)
	scenario.Network.Jitter, scenario.Phases[0].Rate = 300*time.Millisecond, 4000
	runFault(t, scenario, Fault{Kind: FaultFalseBacklog, Duration: 14 * time.Second, Validators: []protocol.ValidatorID{6}})
}

func TestBatchesThatFewValidatorsHoldDoNotDelayOthers(t *testing.T) {
	scenario := newControlScenario(t)
	scenario.Network.Jitter = 300 * time.Millisecond
	runFault(t, scenario, Fault{Kind: FaultPrivateBatches, Duration: 20 * time.Second, StakeShare: 0.3})
}

func TestLatencyReturnsToBaselineWhileBatcherIsDown(t *testing.T) {
	const duration = 14 * time.Second
	scenario := newControlScenario(t)
	scenario.ValidatorCount, scenario.Phases[0].Rate = 60, 500
	result := runFault(t, scenario, Fault{Kind: FaultFreezeKnown, Duration: duration, StakeShare: 0.3})
	requireUsualLatency(t, result, 4*time.Second, duration)
}

func TestLatencyReturnsToBaselineWhileMostRelaysAreDown(t *testing.T) {
	const duration = 14 * time.Second
	scenario := newControlScenario(t)
	scenario.ValidatorCount, scenario.Phases[0].Rate = 40, 1000
	fault := Fault{Kind: FaultKill, Duration: duration}
	for id := range protocol.ValidatorID(24) {
		fault.Validators = append(fault.Validators, 16+id)
	}
	scenario.FirstFirmStakeFactor = 5
	requireUsualLatency(t, runFault(t, scenario, fault), 6*time.Second, duration)
}

func TestLaggingValidatorSaysSoAndUnsubscribes(t *testing.T) {
	scenario := newControlScenario(t)
	scenario.Network.ValidatorMegabits = 30
	if result := runFault(t, scenario, Fault{Kind: FaultKill, Duration: 20 * time.Second, Validators: []protocol.ValidatorID{0}}); result.Counters.Unsubscriptions == 0 {
		t.Error("no validator unsubscribed")
	}
}

func TestOutboundIsolatedValidatorSendsItsClientsElsewhere(t *testing.T) {
	const duration = 14 * time.Second
	result := runFault(t, newControlScenario(t), Fault{Kind: FaultOutboundIsolation, Duration: duration, Validators: []protocol.ValidatorID{0}})
	requireUsualLatency(t, result, 4*time.Second, duration)
}

func TestRetryCopiesAtEveryValidatorDrainAtTheRateOfTheCPUs(t *testing.T) {
	t.Parallel()
	const second = time.Second
	scenario := newLabScenario(60, 1000, Phase{Duration: 70 * second, Rate: 1000})
	scenario.Seed, scenario.Step, scenario.UsesAnyValidator, scenario.OmitsUnusedEntries, scenario.ClientTimeout = 1, 20*time.Millisecond, true, false, 5*second
	scenario.ValidatorsPerHost, scenario.CoresPerHost, scenario.CostFactor = 4, 1, 1.6
	halt := Fault{Kind: FaultPartition, Start: 12 * second, Duration: 30 * second, StakeShare: 0.45}
	scenario.Faults = []Fault{halt}
	result := Run(scenario)
	// Each transfer has up to seven copies, and nothing tells their holders of each other.
	if ratio := float64(result.BatchedBytes) / float64(result.PayloadBytes); ratio > 1.5 {
		t.Errorf("batchers sent %.2f bytes for each payload byte, expected at most 1.5", ratio)
	}
	if drainTime := result.ComputeDrainTime(halt.getEnd(), scenario.computeLoadEnd(), 7*second); drainTime > halt.Duration*9/10 {
		t.Errorf("the drain took %v, expected at most %v", drainTime, halt.Duration*9/10)
	}
}

func TestSlowQuorumCarriesTheLoad(t *testing.T) {
	const roundCount = 12
	scenario := newControlScenario(t)
	// The usual round limit would leave the senders an eighth of each round, which is too little for this load.
	scenario.VoteDelay, scenario.ClientTimeout = 24*time.Second, time.Hour
	scenario.Phases[0] = Phase{Duration: roundCount * scenario.VoteDelay, Rate: 300}
	scenario.Network.ValidatorMegabits = 8
	result, end := Run(scenario), scenario.computeLoadEnd()
	if p99, limit := result.ComputeP99(end-3*scenario.VoteDelay, end-2*scenario.VoteDelay, nil), scenario.VoteDelay*9/4; p99 > limit {
		t.Errorf("the final p99 is %v, expected at most %v", p99, limit)
	}
}
