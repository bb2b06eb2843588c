package sortition

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var testNetwork = protocol.Network{1}

func deriveKey(index int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(index)))
}

// The vectors are examples 19 to 21 of RFC 9381, appendix B.4, as the library's tests reproduce them.
// They guard against a library update that changes the suite.
func TestVRFPassesRFC9381Vectors(t *testing.T) {
	for _, vector := range []struct{ seed, alpha, proof, beta string }{
		{
			"9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60", "",
			"7d9c633ffeee27349264cf5c667579fc583b4bda63ab71d001f89c10003ab46f14adf9a3cd8b8412d9038531e865c341cafa73589b023d14311c331a9ad15ff2fb37831e00f0acaa6d73bc9997b06501",
			"9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cccf6758f058c5b1c856b116388152bbe509ee3b9ecfe63d93c3b4346c1fbc6c54",
		},
		{
			"4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb", "72",
			"47b327393ff2dd81336f8a2ef10339112401253b3c714eeda879f12c509072ef055b48372bb82efbdce8e10c8cb9a2f9d60e93908f93df1623ad78a86a028d6bc064dbfc75a6a57379ef855dc6733801",
			"38561d6b77b71d30eb97a062168ae12b667ce5c28caccdf76bc88e093e4635987cd96814ce55b4689b3dd2947f80e59aac7b7675f8083865b46c89b2ce9cc735",
		},
		{
			"c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7", "af82",
			"926e895d308f5e328e7aa159c06eddbe56d06846abf5d98c2512235eaa57fdce35b46edfc655bc828d44ad09d1150f31374e7ef73027e14760d42e77341fe05467bb286cc2c9d7fde29120a0b2320d04",
			"121b7f9b9aaaa29099fc04a94ba52784d44eac976dd1a3cca458733be5cd090a7b5fbd148444f17f8daf1fb55cb04b1ae85a626e30a54b4b0f8abf4a43314a58",
		},
	} {
		seed, _ := hex.DecodeString(vector.seed)
		alpha, _ := hex.DecodeString(vector.alpha)
		key := []byte(ed25519.NewKeyFromSeed(seed))
		proof := ecvrf.Prove(key, alpha)
		isValid, beta := ecvrf.Verify(key[32:], proof, alpha)
		if hex.EncodeToString(proof) != vector.proof || !isValid || hex.EncodeToString(beta) != vector.beta {
			t.Errorf("alpha %q: proof %x, valid %t, beta %x", vector.alpha, proof, isValid, beta)
		}
	}
}

func TestProofIsBoundToNetworkKeyAndDraw(t *testing.T) {
	key, draw := deriveKey(1), Draw{RoundSeed: protocol.Hash{2}, Period: 3, Step: 1, Role: RoleCommittee}
	publicKey := protocol.PublicKey(key[32:])
	proof, expected := Prove(testNetwork, key, 7, draw)
	if result, err := Verify(testNetwork, publicKey, 7, draw, proof); err != nil || result != expected {
		t.Fatalf("result is %s, expected %s: %v", result, expected, err)
	}
	if result, _ := Verify(testNetwork, publicKey, 8, draw, proof); result == expected {
		t.Error("result does not depend on the validator ID")
	}
	for name, alter := range map[string]func(*protocol.Network, *protocol.PublicKey, *Draw){
		"network":    func(network *protocol.Network, _ *protocol.PublicKey, _ *Draw) { network[0]++ },
		"key":        func(_ *protocol.Network, key *protocol.PublicKey, _ *Draw) { copy(key[:], deriveKey(2)[32:]) },
		"round seed": func(_ *protocol.Network, _ *protocol.PublicKey, draw *Draw) { draw.RoundSeed[31]++ },
		"period":     func(_ *protocol.Network, _ *protocol.PublicKey, draw *Draw) { draw.Period++ },
		"step":       func(_ *protocol.Network, _ *protocol.PublicKey, draw *Draw) { draw.Step++ },
		"role":       func(_ *protocol.Network, _ *protocol.PublicKey, draw *Draw) { draw.Role = RoleProposer },
	} {
		network, key, draw := testNetwork, publicKey, draw
		alter(&network, &key, &draw)
		if _, err := Verify(network, key, 7, draw, proof); err == nil {
			t.Errorf("proof was accepted for another %s", name)
		}
	}
}

const proposerSeats = 20

// simulateRounds returns each validator's number of wins, and the total number of proposer seats.
func simulateRounds(stakes []uint64, roundCount int, drawResult func(round, validator int) protocol.Hash) (wins []int, seatCount int) {
	var totalStake uint64
	for _, stake := range stakes {
		totalStake += stake
	}
	wins = make([]int, len(stakes))
	for round := range roundCount {
		winner, lowest := -1, Priority(testNetwork, protocol.Hash{}, 0)
		for validator, stake := range stakes {
			result := drawResult(round, validator)
			seats := CountSeats(result, stake, totalStake, proposerSeats)
			seatCount += int(seats)
			if priority := Priority(testNetwork, result, seats); bytes.Compare(priority[:], lowest[:]) < 0 {
				winner, lowest = validator, priority
			}
		}
		wins[winner]++
	}
	return wins, seatCount
}

// newUniformResults stands in for the VRF, which costs 50 times as much as the rest of a draw.
func newUniformResults(seed byte) func(int, int) protocol.Hash {
	random := rand.NewChaCha8([32]byte{seed})
	return func(int, int) (result protocol.Hash) {
		_, _ = random.Read(result[:])
		return result
	}
}

// checkWinShare requires wins to be within 4 standard deviations of the binomial mean.
func checkWinShare(t *testing.T, name string, wins []int, roundCount int, stakeShare float64) {
	t.Helper()
	total := 0
	for _, count := range wins {
		total += count
	}
	mean := float64(roundCount) * stakeShare
	t.Logf("%s: %d wins, mean %.0f", name, total, mean)
	if math.Abs(float64(total)-mean) > 4*math.Sqrt(mean*(1-stakeShare)) {
		t.Errorf("%s won %d of %d rounds, expected about %.0f", name, total, roundCount, mean)
	}
}

func checkSeatAverage(t *testing.T, seatCount, roundCount int) {
	t.Helper()
	if mean := float64(proposerSeats * roundCount); math.Abs(float64(seatCount)-mean) > 4*math.Sqrt(mean) {
		t.Errorf("%d proposer seats in %d rounds, expected about %.0f", seatCount, roundCount, mean)
	}
}

func TestWinsFollowStakeOfLargestAndSmallestFirms(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	// Of 11,000 units the top five of 60 firms hold 40%, and the smallest holds 39.
	stakes := []uint64{1400, 1000, 800, 700, 500}
	for firm := range uint64(55) {
		stakes = append(stakes, 201-3*firm)
	}
	const roundCount = 15_000
	wins, seatCount := simulateRounds(stakes, roundCount, newUniformResults(1))
	checkSeatAverage(t, seatCount, roundCount)
	checkWinShare(t, "top five firms", wins[:5], roundCount, 0.4)
	checkWinShare(t, "smallest ten firms", wins[50:], roundCount, 525.0/11_000)
	for _, firm := range []int{0, 1, 2, 3, 4, 59} {
		checkWinShare(t, "single firm", wins[firm:firm+1], roundCount, float64(stakes[firm])/11_000)
	}
}

func TestSplittingStakeGainsNothing(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	stakes := []uint64{400, 300}
	for range 30 {
		stakes = append(stakes, 10)
	}
	const roundCount = 15_000
	wins, _ := simulateRounds(stakes, roundCount, newUniformResults(2))
	checkWinShare(t, "30% in one validator", wins[1:2], roundCount, 0.3)
	checkWinShare(t, "30% in 30 validators", wins[2:], roundCount, 0.3)
}

func TestWinsFollowStakeWithRealProofs(t *testing.T) {
	t.Parallel()
	stakes, keys := []uint64{60, 30, 10}, []ed25519.PrivateKey{deriveKey(0), deriveKey(1), deriveKey(2)}
	const roundCount = 2000
	wins, seatCount := simulateRounds(stakes, roundCount, func(round, validator int) protocol.Hash {
		draw := Draw{RoundSeed: testNetwork.DeriveRoundSeed(protocol.BLSSignature{}, uint64(round)), Role: RoleProposer}
		_, result := Prove(testNetwork, keys[validator], protocol.ValidatorID(validator), draw)
		return result
	})
	checkSeatAverage(t, seatCount, roundCount)
	for validator, stake := range stakes {
		checkWinShare(t, "validator", wins[validator:validator+1], roundCount, float64(stake)/100)
	}
}
