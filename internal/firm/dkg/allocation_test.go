package dkg

import (
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func checkBounds(allocation Allocation, stakes map[protocol.FirmID]uint64) error {
	return verify.CheckBeaconBounds(&protocol.BeaconKey{Commitments: make([]protocol.BLSPublicKey, allocation.Threshold), ShareFirms: allocation.ShareFirms}, stakes)
}

// buildConsortiumStakes returns 60 firms of which the top five hold 40%.
func buildConsortiumStakes() map[protocol.FirmID]uint64 {
	stakes := make(map[protocol.FirmID]uint64)
	for firm := range protocol.FirmID(60) {
		stakes[firm] = uint64(1e9 * math.Pow(float64(firm+1), -0.85))
	}
	return stakes
}

func TestAllocationMeetsBothBoundsForRandomStakes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 500 {
		stakes := make(map[protocol.FirmID]uint64)
		sigma := 3 * random.Float64()
		for firm := range 1 + random.IntN(150) {
			stakes[protocol.FirmID(3*firm)] = 1 + uint64(min(1e4*math.Exp(sigma*random.NormFloat64()), 1e12))
		}
		if err := checkBounds(AllocateShares(stakes), stakes); err != nil {
			t.Fatalf("trial %d with %d firms: %v", trial, len(stakes), err)
		}
	}
}

func TestConsortiumAllocationIsSmallAndSurvivesStakeChanges(t *testing.T) {
	stakes := buildConsortiumStakes()
	allocation := AllocateShares(stakes)
	if count := len(allocation.ShareFirms); count > 120 {
		t.Errorf("60 firms have %d shares, expected at most 120", count)
	}
	for firm := range stakes {
		for _, percent := range []uint64{50, 200} {
			changed := maps.Clone(stakes)
			changed[firm] = changed[firm] * percent / 100
			if err := checkBounds(allocation, changed); err != nil {
				t.Errorf("firm %d at %d%% of its stake: %v", firm, percent, err)
			}
		}
	}
	stakes[59] = 10 * stakes[0]
	if checkBounds(allocation, stakes) == nil {
		t.Error("the bounds hold although the smallest firm now has most of the stake")
	}
}
