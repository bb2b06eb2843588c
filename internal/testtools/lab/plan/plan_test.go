package plan

import (
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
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
