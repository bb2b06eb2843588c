package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// openDeferred returns a codeword with the shards of sent at indexes. It flips a data bit of those at damagedIndexes.
func openDeferred(t *testing.T, sent *Codeword, indexes []int, damagedIndexes ...int) *Codeword {
	t.Helper()
	received := Open(testNetwork, testPublicKey, transmitShard(t, sent, 0))
	for _, index := range indexes {
		shard := transmitShard(t, sent, index)
		if slices.Contains(damagedIndexes, index) {
			shard.Data[0] ^= 1
		}
		received.AddDeferred(shard)
	}
	return received
}

func listIndexes(first, count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, first+index)
	}
	return indexes
}

func TestEveryCodeRecoversMissingShards(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for dataCount := dataCountStep; dataCount <= maxDataShards; dataCount += dataCountStep {
		for parityLimit := 1; parityLimit <= MaxParityShards+1; parityLimit *= 2 {
			payload, parityCount := generatePayload(dataCount*maxShardBytes), min(parityLimit, MaxParityShards)
			sent := encodeTestPayload(t, payload, parityCount)
			for _, missingLimit := range []int{1, maxSolvedShards, maxSolvedShards + 1, MaxParityShards} {
				indexes := random.Perm(parityCount)[:min(missingLimit, parityCount)]
				for offset := range indexes {
					indexes[offset] += dataCount
				}
				indexes = append(indexes, random.Perm(dataCount)...)[:dataCount]
				if actual, err := openDeferred(t, sent, indexes).Decode(nil); !bytes.Equal(actual, payload) {
					t.Fatalf("shards %v of %d+%d decode to another payload; error: %v", indexes, dataCount, parityCount, err)
				}
			}
		}
	}
}

// The matchesDigest of this test accepts every payload with the genuine one's end, as a digest in a forged prefix would.
func TestDamagedDeferredShardIsNamedAndCanBeReplaced(t *testing.T) {
	payload := generatePayload(20_000)
	sent := encodeTestPayload(t, payload, 8)
	matchesDigest := func(candidate []byte) bool {
		return bytes.Equal(candidate[AuthenticPrefixBytes:], payload[AuthenticPrefixBytes:])
	}
	for firstIndex := range 4 {
		indexes := listIndexes(firstIndex, sent.CountDataShards())
		for _, damagedIndex := range indexes {
			received, expected := openDeferred(t, sent, indexes, damagedIndex), IndexSet{}
			expected.Add(damagedIndex)
			for range 2 {
				_, err := received.Decode(matchesDigest)
				if invalid, isInvalid := errors.AsType[*InvalidShardsError](err); !isInvalid || invalid.Indexes != expected {
					t.Fatalf("with shard %d of %v damaged, the error is %#v, expected that index", damagedIndex, indexes, err)
				}
			}
			received.Add(transmitShard(t, sent, sent.ShardCount-1))
			if actual, err := received.Decode(matchesDigest); !bytes.Equal(actual, payload) {
				t.Fatalf("after the replacement of shard %d of %v, the payload differs; error: %v", damagedIndex, indexes, err)
			}
		}
	}
}

func TestOnlyValidShardsAreProven(t *testing.T) {
	const damagedIndex = 5
	payload := generatePayload(20_000)
	sent := encodeTestPayload(t, payload, 8)
	indexes := listIndexes(1, sent.CountDataShards())
	requireProofs := func(received *Codeword, isExpected func(index int) bool) {
		t.Helper()
		for index := range sent.CountDataShards() {
			if isProven := received.ProveShard(index); isProven != isExpected(index) || isProven && !sent.Verify(new(received.GetShard(index))) {
				t.Errorf("ProveShard(%d) is %t, expected %t and a valid shard", index, isProven, isExpected(index))
			}
		}
	}
	requireProofs(openDeferred(t, sent, indexes, damagedIndex), func(index int) bool { return index != 0 && index != damagedIndex })

	matchesDigest := func(candidate []byte) bool { return bytes.Equal(candidate, payload) }
	decoded := openDeferred(t, sent, indexes)
	require.Value(decoded.Decode(matchesDigest))
	requireProofs(decoded, func(int) bool { return true })

	// The digest accepts a subset without the altered shard. Its recomputed proofs would count against their sender.
	sent.AlterShard(sent.ShardCount-1, testKey)
	decoded = openDeferred(t, sent, indexes)
	require.Value(decoded.Decode(matchesDigest))
	requireProofs(decoded, func(int) bool { return false })
}

// BenchmarkReceive adds a random subset of a full batch's shards, and decodes it. It omits the payload's digest, which is the batch's hash.
func BenchmarkReceive(b *testing.B) {
	for _, parityCount := range []int{11, 56} {
		sent := encodeTestPayload(b, generatePayload(128<<10), parityCount)
		var shards []Shard
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(sent.ShardCount)[:sent.CountDataShards()] {
			shards = append(shards, sent.GetShard(index))
		}
		for _, mode := range []struct {
			hasDigest bool
			siteSize  int
		}{{false, 1}, {true, 1}, {true, 8}} {
			b.Run(fmt.Sprintf("parity=%d/digest=%t/site=%d", parityCount, mode.hasDigest, mode.siteSize), func(b *testing.B) {
				for b.Loop() {
					received := &Codeword{Header: sent.Header, network: testNetwork, root: sent.root}
					for index := range shards {
						received.addShard(&shards[index], index%mode.siteSize != 0)
					}
					require.Value(received.Decode(func([]byte) bool { return mode.hasDigest }))
				}
			})
		}
	}
}

// No digest covers the padding. A validator that kept damaged padding could serve no repair, and would never learn the cause.
func TestDamagedPaddingOfADeferredShardIsNamed(t *testing.T) {
	payload := generatePayload(20_000)
	sent := encodeTestPayload(t, payload, 8)
	lastIndex := sent.CountDataShards() - 1
	received, damaged := openDeferred(t, sent, listIndexes(0, lastIndex)), transmitShard(t, sent, lastIndex)
	damaged.Data[len(damaged.Data)-1] ^= 1
	received.AddDeferred(damaged)
	_, err := received.Decode(func(candidate []byte) bool { return bytes.Equal(candidate, payload) })
	if invalid, isInvalid := errors.AsType[*InvalidShardsError](err); !isInvalid || !invalid.Indexes.Has(lastIndex) {
		t.Errorf("the error is %#v and ProveShard is %t, expected shard %d to be invalid", err, received.ProveShard(0), lastIndex)
	}
}
