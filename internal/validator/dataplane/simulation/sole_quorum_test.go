package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Validator 0 is a quorum alone and has all of the load. Its peers, and so its relays, are down.
func TestSoleQuorumRegainsItsRateAfterAStall(t *testing.T) {
	t.Parallel()
	const stallDuration, drainDuration, loadDuration = 6 * time.Second, 7 * time.Second, 22 * time.Second
	for validatorCount, stallStart := range map[int]time.Duration{2: 5 * time.Second, 10: 2 * time.Second} {
		t.Run(fmt.Sprint(validatorCount, "_validators"), func(t *testing.T) {
			peers := Fault{Kind: FaultKill, Duration: 2 * loadDuration}
			for id := 1; id < validatorCount; id++ {
				peers.Validators = append(peers.Validators, protocol.ValidatorID(id))
			}
			result := Run(Scenario{
				Seed: *firstSeed, ValidatorCount: validatorCount, FirmCount: validatorCount, HasEqualFirms: true, FirstFirmStakeFactor: 100, FirmZipf: 30,
				RoundInterval: 250 * time.Millisecond, Step: 5 * time.Millisecond, Network: Network{MinDelay: time.Millisecond, MaxDelay: time.Millisecond},
				ValidatorsPerHost: 1, CoresPerHost: 2, CostFactor: 1, ClientTimeout: 5 * time.Second, RetriesOnHost: true,
				Phases: []Phase{{Duration: loadDuration, Rate: 20000}}, EndsWithLoad: true,
				Faults: []Fault{peers, {Kind: FaultStall, Start: stallStart, Duration: stallDuration, Validators: []protocol.ValidatorID{0}}},
			})
			drainEnd := stallStart + stallDuration + drainDuration
			if p99 := result.ComputeP99(drainEnd, loadDuration-2*time.Second, nil); p99 == 0 || p99 > time.Second {
				t.Errorf("the p99 from %v on is %v, expected at most 1s\n%s", drainEnd, p99, result.FormatTimeline())
			}
		})
	}
}
