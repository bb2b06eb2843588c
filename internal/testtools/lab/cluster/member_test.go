package cluster

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

func TestOnlyValidatorsThatAreNoGatewaysGetALowerPriority(t *testing.T) {
	layout := &scenario.Layout{Gateways: [][]int{{0}, {2, 3}}}
	for prioritizesGateways, expected := range map[bool][]int{false: nil, true: {1, 4}} {
		c := &Cluster{config: Config{Plan: &plan.Plan{Layout: layout}, PrioritizesGateways: prioritizesGateways}}
		var lowered []int
		for validator := range 5 {
			if (&member{cluster: c, validator: validator}).buildCommand().Args[0] == "nice" {
				lowered = append(lowered, validator)
			}
		}
		if !slices.Equal(lowered, expected) {
			t.Errorf("with PrioritizesGateways %t, the validators %v run under nice, expected %v", prioritizesGateways, lowered, expected)
		}
	}
}
