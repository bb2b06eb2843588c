package load

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestLibraryGetsItsGatewaysAndTwoUntargetedValidators(t *testing.T) {
	s, err := scenario.Read("../../../../scenarios/gateway-faults-64.json")
	require.NoError(t, err)
	p, err := plan.New(s, plan.Topology{Hosts: []string{"127.0.0.1"}, BasePort: 10000})
	require.NoError(t, err)
	d := NewDriver(p, 0, Options{}, new(history.Recorder))
	for firm, gateways := range p.Layout.Gateways {
		ingress, fallbacks := d.selectLibraryValidators(firm)
		isUnsuitable := func(validator int) bool {
			return p.Layout.Validators[validator].Firm == firm || p.Schedule.IsTargeted(validator)
		}
		if slices.Sort(ingress); !slices.Equal(ingress, slices.Sorted(slices.Values(gateways))) {
			t.Errorf("firm %d gets %v, expected its gateways %v", firm, ingress, gateways)
		}
		if len(fallbacks) != 2 || slices.ContainsFunc(fallbacks, isUnsuitable) {
			t.Errorf("firm %d gets the fallbacks %v", firm, fallbacks)
		}
	}
}

func TestLibraryGetsGatewaysAndFallbacksOnOtherHosts(t *testing.T) {
	s, err := scenario.Read("../../../../scenarios/sites-96.json")
	require.NoError(t, err)
	s.Faults = nil
	p, err := plan.New(s, plan.Topology{Hosts: slices.Repeat([]string{"127.0.0.1"}, 12), BasePort: 10000})
	require.NoError(t, err)
	for firm, gateways := range p.Layout.Gateways {
		hostIndex := p.GetHostIndex(gateways[1])
		ingress, fallbacks := NewDriver(p, hostIndex, Options{}, new(history.Recorder)).selectLibraryValidators(firm)
		if len(ingress) != 2 || p.GetHostIndex(ingress[0]) != hostIndex {
			t.Errorf("firm %d gets %v on host %d, expected its gateways %v, with that host's first", firm, ingress, hostIndex, gateways)
		}
		if len(fallbacks) != 2 || p.GetHostIndex(fallbacks[0]) == hostIndex {
			t.Errorf("firm %d gets the fallbacks %v on host %d", firm, fallbacks, hostIndex)
		}
	}
}

func TestLibraryGetsAllValidatorsOfItsFirmWithIngressFirm(t *testing.T) {
	s := require.Value(scenario.Read("../../../../scenarios/sites-96.json"))
	s.Faults, s.Load.Ingress = nil, scenario.IngressFirm
	p := require.Value(plan.New(s, plan.Topology{Hosts: slices.Repeat([]string{"127.0.0.1"}, 12), BasePort: 10000}))
	for firm, validators := range p.Layout.FirmValidators {
		ingress, _ := NewDriver(p, p.GetHostIndex(validators[0]), Options{}, new(history.Recorder)).selectLibraryValidators(firm)
		if slices.Sort(ingress); len(ingress) <= 2 || !slices.Equal(ingress, slices.Sorted(slices.Values(validators))) {
			t.Errorf("firm %d gets %v, expected its validators %v", firm, ingress, validators)
		}
	}
}
