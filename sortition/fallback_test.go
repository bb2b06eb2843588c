package sortition_test

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// countSeatsAfterKeySearch returns the committee seats, in one round of epoch 12, of a firm with 5% of stake that
// chose its VRF keys in epoch 10. All three epochs have fallback seeds. The firm cannot know the accumulator of epoch
// 11, which follows from the VRF outputs of other proposers.
func countSeatsAfterKeySearch(version protocol.Version) (firmSeatCount uint32) {
	const validatorCount, validatorStake, totalStake, minSeatCount = 28, 18, 10_080, 2
	network, parameters, random := protocol.Network{1}, protocol.NewParameters("test"), rand.NewChaCha8([32]byte{1})
	buildDraw := func(accumulator protocol.Hash) sortition.Draw {
		seed := version.DeriveFallbackSeed(network, 11, &protocol.Header{SeedSignature: protocol.BLSSignature{47: 1}, SeedAccumulator: protocol.Hash{10}})
		seed = version.DeriveFallbackSeed(network, 12, &protocol.Header{SeedSignature: seed, SeedAccumulator: accumulator})
		return sortition.Draw{RoundSeed: network.DeriveRoundSeed(seed, parameters.GetFirstHeight(12)+900), Role: sortition.RoleCommittee}
	}
	guessed, actual := buildDraw(protocol.Hash{}), buildDraw(protocol.Hash{11})
	keySeed := make([]byte, ed25519.SeedSize)
	countSeats := func(id protocol.ValidatorID, draw sortition.Draw) uint32 {
		_, result := sortition.Prove(network, ed25519.NewKeyFromSeed(keySeed), id, draw)
		return sortition.CountSeats(result, validatorStake, totalStake, parameters.CommitteeSeats)
	}
	for id := range protocol.ValidatorID(validatorCount) {
		for isFound := false; !isFound; isFound = countSeats(id, guessed) >= minSeatCount {
			_, _ = random.Read(keySeed)
		}
		firmSeatCount += countSeats(id, actual)
	}
	return firmSeatCount
}

func TestKeySearchGainsNoSeatsUnderAFallbackSeedFromVersion3(t *testing.T) {
	if seatCount := countSeatsAfterKeySearch(protocol.Version2); seatCount < 55 {
		t.Errorf("in version 2 the search gives %d seats, expected the threshold of 55", seatCount)
	}
	if seatCount := countSeatsAfterKeySearch(protocol.Version3); seatCount > 15 {
		t.Errorf("in version 3 the search gives %d seats, expected about 5", seatCount)
	}
}
