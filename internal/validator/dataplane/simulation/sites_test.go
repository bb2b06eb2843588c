package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Each uplink carries about three copies of the load, and has six validators.
func TestSitesKeepTheUsualLatencyOnUplinksThatCarryFewCopies(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]Fault{
		"dead siblings":        {Kind: FaultKill, StakeShare: 0.25},
		"withholding siblings": {Kind: FaultWithhold, StakeShare: 0.25},
		"lost site":            {Kind: FaultKill, Firms: []protocol.FirmID{2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := NewScenario(1, disturbanceStart)
			scenario.ValidatorCount, scenario.FirmCount, scenario.HasEqualFirms, scenario.HasSites = 30, 5, true, true
			scenario.Phases[0].Rate, scenario.TransferBytes, scenario.Network.FirmMegabits = 1000, 1335, 54
			fault.Start, fault.Duration = disturbanceStart, 8*time.Second
			scenario.AddFault(fault)
			result := runScenario(t, scenario)
			if p99 := result.ComputeP99(fault.Start, fault.getEnd(), nil); p99 > 3500*time.Millisecond {
				t.Errorf("the p99 during the fault is %v, expected at most 3.5 s", p99)
			}
		})
	}
}

func TestRandomScenariosWithSites(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scenario := Generate(seed)
			scenario.HasSites = true
			runScenario(t, scenario)
		})
	}
}
