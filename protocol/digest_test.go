package protocol

import (
	"crypto/sha256"
	"math/bits"
	"slices"
	"testing"
)

func TestDigestLayoutAtEveryBufferBoundary(t *testing.T) {
	for length := range 600 {
		payload := slices.Repeat([]byte{byte(length)}, length)
		expected := Hash(sha256.Sum256(slices.Concat([]byte("\x03tag"), testNetwork[:], payload)))
		if actual := testNetwork.Digest("tag", payload[:length/3], nil, payload[length/3:]); actual != expected {
			t.Fatalf("payload of %d bytes has digest %s, expected %s", length, actual, expected)
		}
	}
}

func TestVoteDigestsAreDistinct(t *testing.T) {
	seen, count := map[Hash]bool{}, 0
	for variant := range 5 {
		network, round, period, hash := testNetwork, uint64(1), uint32(1), Hash{1}
		switch variant {
		case 1:
			network[31]++
		case 2:
			round++
		case 3:
			period++
		case 4:
			hash[0]++
		}
		for _, digest := range []Hash{
			network.DigestPrepare(round, period, hash), network.DigestCommit(round, period, hash), network.DigestTimeout(round, period, uint32(hash[0])),
			network.DigestPrepareOnParent(round, period, Hash{}, hash), network.DigestPrepareOnParent(round, period, hash, Hash{}),
			network.DigestPriority(round, period, Hash{}, hash), network.DigestPriority(round, period, hash, Hash{}),
			network.DigestCommitteeVote(round, period, 0, Hash{}, hash), network.DigestCommitteeVote(round, period, 1, Hash{}, hash), network.DigestCommitteeVote(round, period, 0, hash, Hash{}),
		} {
			seen[digest], count = true, count+1
		}
	}
	if len(seen) != count {
		t.Errorf("%d different votes have %d digests", count, len(seen))
	}
}

// computeReferenceRoot is the recursive definition of RFC 6962.
func computeReferenceRoot(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return hashMerkleNode(testNetwork, computeReferenceRoot(leaves[:split]), computeReferenceRoot(leaves[split:]))
}

func TestMerklePathProvesOnlyItsLeafAndIndex(t *testing.T) {
	var leaves []Hash
	for count := uint32(1); count <= 33; count++ {
		leaves = append(leaves, Hash{byte(count)})
		root := ComputeMerkleRoot(testNetwork, leaves)
		if root != computeReferenceRoot(leaves) {
			t.Fatalf("root of %d leaves differs from the reference", count)
		}
		for index, leaf := range leaves {
			path := ComputeMerklePath(testNetwork, leaves, index)
			for claimedIndex := range 2 * count {
				if err := VerifyMerklePath(testNetwork, root, leaf, claimedIndex, count, path); (err == nil) != (int(claimedIndex) == index) {
					t.Fatalf("leaf %d of %d claimed at index %d: error is %v", index, count, claimedIndex, err)
				}
			}
			if VerifyMerklePath(testNetwork, root, Hash{}, uint32(index), count, path) == nil ||
				VerifyMerklePath(testNetwork, root, leaf, uint32(index), count, append(path, root)) == nil ||
				(count > 1 && VerifyMerklePath(testNetwork, root, leaf, uint32(index), count, path[1:]) == nil) {
				t.Fatalf("leaf %d of %d: another leaf, or a path of another length, was accepted", index, count)
			}
		}
	}
}

func TestAccumulatorCoversOnlyFirstHalfOfItsEpoch(t *testing.T) {
	parameters := Parameters{EpochRounds: 5}
	accumulate := func(alteredHeight uint64) Hash {
		var header Header
		for height := uint64(1); height <= parameters.GetLastHeight(1); height++ {
			var result Hash
			if height == alteredHeight {
				result[0] = 1
			}
			header = Header{Height: height, SeedAccumulator: parameters.ComputeSeedAccumulator(testNetwork, &header, result)}
		}
		return header.SeedAccumulator
	}
	for height := uint64(1); height <= 10; height++ {
		if isCovered := accumulate(height) != accumulate(0); isCovered != (height == 6 || height == 7) {
			t.Errorf("proposer of height %d affects the accumulator of epoch 1: %t", height, isCovered)
		}
	}
}

func TestRoundScheduleMakesUpAtMostFewRounds(t *testing.T) {
	parameters := NewParameters("test")
	parent := &Header{Height: 1, NextRoundTime: 100_000}
	for timestamp, expected := range map[Time]Time{100_000: 102_000, 101_500: 102_000, 200_000: 196_000, 50_000: 54_000} {
		if actual := parameters.ComputeNextRoundTime(parent, &Header{Timestamp: timestamp}); actual != expected {
			t.Errorf("timestamp %d: next round at %d, expected %d", timestamp, actual, expected)
		}
	}
}

func TestBitmapHoldsItsMembers(t *testing.T) {
	expected := []ValidatorID{0, 7, 8, 1999, MaxValidators - 1}
	var bitmap Bitmap
	for _, id := range slices.Backward(expected) {
		bitmap.Add(id)
	}
	if actual := slices.Collect(bitmap.All()); !slices.Equal(actual, expected) || bitmap.Validate() != nil {
		t.Errorf("members are %v, expected %v", actual, expected)
	}
	if !bitmap.Contains(1999) || bitmap.Contains(1998) || bitmap.Contains(MaxValidators) {
		t.Error("Contains disagrees with the members")
	}
}
