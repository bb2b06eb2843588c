package erasure

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/reedsolomon"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A release of the codec that used more than the shard length of a work buffer would fail this test.
func TestOverlappingWorkBuffersGiveTheCodecsOwnResults(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for dataCount := dataCountStep; dataCount <= maxDataShards; dataCount += dataCountStep {
		for parityCount := 1; parityCount <= MaxParityShards+1; parityCount *= 2 {
			expected := reedsolomon.AllocAligned(dataCount+parityCount, maxShardBytes)
			actual := reedsolomon.AllocAligned(dataCount+parityCount, maxShardBytes)
			for index := range dataCount {
				_, _ = random.Read(expected[index])
				copy(actual[index], expected[index])
			}
			reference, err := reedsolomon.New(dataCount, parityCount, reedsolomon.WithLeopardGF(true))
			if err != nil {
				t.Fatal(err)
			}
			code, err := getCode(dataCount, parityCount)
			if err != nil || reference.Encode(expected) != nil || code.encoder.Encode(actual) != nil {
				t.Fatalf("cannot encode %d+%d shards: %v", dataCount, parityCount, err)
			}
			clear(actual[:min(dataCount, parityCount)])
			if err := code.encoder.ReconstructData(actual); err != nil || !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Fatalf("%d+%d shards differ from those of the default allocator; error: %v", dataCount, parityCount, err)
			}
		}
	}
}

func TestEncodingAllocatesLittleMoreThanTheCodeword(t *testing.T) {
	payload := generatePayload(MaxPayloadBytes)
	encodeWithParity := func(parityCount int) {
		if _, err := Encode(protocol.Network{}, Header{ShardCount: maxDataShards + parityCount}, payload, testSigner); err != nil {
			t.Fatal(err)
		}
	}
	encodeWithParity(1)
	// Two collections empty every sync.Pool.
	runtime.GC()
	runtime.GC()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	encodeWithParity(MaxParityShards)
	runtime.ReadMemStats(&after)
	if allocated, limit := after.TotalAlloc-before.TotalAlloc, uint64(2<<20); allocated > limit {
		t.Errorf("encoding %d bytes allocated %d bytes, expected at most %d", len(payload), allocated, limit)
	}
}
