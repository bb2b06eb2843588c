package plan

import (
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
)

func TestFirmWithASharedLinkIsOnOneHost(t *testing.T) {
	s, err := scenario.Read("../../../../scenarios/site-restart-48.json")
	require.NoError(t, err)
	p, err := New(s, Topology{Hosts: []string{"alpha", "beta", "gamma"}, BasePort: 10000})
	require.NoError(t, err)
	for hostIndex := range p.Hosts {
		expected := slices.Concat(p.Layout.FirmValidators[hostIndex], p.Layout.FirmValidators[hostIndex+3])
		if validators := p.ListValidators(hostIndex); !slices.Equal(validators, expected) {
			t.Errorf("host %d runs %v, expected %v", hostIndex, validators, expected)
		}
	}
	if _, err := New(s, Topology{Hosts: slices.Repeat([]string{"alpha"}, 7), BasePort: 10000}); err == nil || !strings.Contains(err.Error(), "firm_bandwidth_mbit_s") {
		t.Errorf("error is %v with more hosts than firms, expected one that names firm_bandwidth_mbit_s", err)
	}
}

func TestBlocksOfTheCapacityScenariosHoldARoundOfTheirLoad(t *testing.T) {
	for name, load := range map[string]struct{ rate, transferBytes int }{"capacity-4": {100_000, 600}, "capacity-4-files": {250_000, 250}} {
		s := require.Value(scenario.Read("../../../../scenarios/" + name + ".json"))
		initial := require.Value(registry.NewFromGenesis(require.Value(New(s, Topology{Hosts: []string{"alpha"}, BasePort: 10000})).Genesis))
		if limits := initial.GetBlockLimits(0); 2*load.rate*load.transferBytes > int(limits.Bytes) || 2*load.rate > initial.GetMaxEntries(0) {
			t.Errorf("a round of %s exceeds the block limits %+v", name, limits)
		}
	}
}

func TestSiteIsInOneFirmRegionAndHost(t *testing.T) {
	s, err := scenario.Read("../../../../scenarios/sites-96.json")
	require.NoError(t, err)
	s.Validators.Count = 100
	p, err := New(s, Topology{Hosts: slices.Repeat([]string{"alpha"}, 5), BasePort: 10000})
	require.NoError(t, err)
	if siteCount := len(p.Layout.SiteValidators); siteCount != 12 {
		t.Fatalf("there are %d sites, expected 12", siteCount)
	}
	for site, members := range p.Layout.SiteValidators {
		first := p.Layout.Validators[members[0]]
		for _, member := range members {
			validator := p.Layout.Validators[member]
			if validator.Site != site || validator.Firm != first.Firm || validator.Region != first.Region || p.GetHostIndex(member) != p.GetHostIndex(members[0]) {
				t.Errorf("site %d has %+v on host %d, and %+v on host %d", site, first, p.GetHostIndex(members[0]), validator, p.GetHostIndex(member))
			}
		}
		if len(members) < 8 || len(members) > 9 {
			t.Errorf("site %d has %d members, expected 8 or 9", site, len(members))
		}
	}
}
