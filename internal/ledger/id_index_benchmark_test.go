package ledger

import (
	"context"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/internal/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var storedIDsFlag = flag.Uint64("stored-ids", 2_000_000, "IDs that BenchmarkDuplicateLookup stores, at about 20 bytes of disk each")

const (
	idsPerCheckpoint = 128 << 10
	idsPerLookup     = 160 // one batch
)

// deriveKey returns the random key with the given number, so that the benchmark need not hold the keys.
func deriveKey(number uint64) (key protocol.TransferKey) {
	random := rand.NewPCG(number, number*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(key.ID[:], random.Uint64())
	binary.BigEndian.PutUint64(key.ID[8:], random.Uint64())
	key.Firm = protocol.FirmID(random.Uint64() % benchmarkFirmCount)
	return key
}

// measureIDIndex stores the keys with addKeys, whose values are their numbers, and looks up absent and
// stored keys with findKeys. All times are CPU time of the process, so they include merges.
func measureIDIndex(b *testing.B, addKeys func(first uint64, keys []protocol.TransferKey), findKeys func(keys []protocol.TransferKey) (foundCount int)) {
	storedCount := *storedIDsFlag
	keys := make([]protocol.TransferKey, idsPerCheckpoint)
	writtenBefore, cpuBefore := readWrittenBytes(), readCPUTime()
	for first := uint64(0); first < storedCount; first += idsPerCheckpoint {
		added := keys[:min(idsPerCheckpoint, storedCount-first)]
		for index := range added {
			added[index] = deriveKey(first + uint64(index))
		}
		addKeys(first, added)
	}
	insertTime, writtenBytes := readCPUTime()-cpuBefore, readWrittenBytes()-writtenBefore
	var lookupTimes [2]time.Duration
	random := rand.New(rand.NewPCG(1, 1))
	for b.Loop() {
		for kind, firstNumber := range []uint64{storedCount, 0} {
			for index := range idsPerLookup {
				keys[index] = deriveKey(firstNumber + random.Uint64N(storedCount))
			}
			start := readCPUTime()
			if foundCount := findKeys(keys[:idsPerLookup]); foundCount != kind*idsPerLookup {
				b.Fatalf("found %d keys, expected %d", foundCount, kind*idsPerLookup)
			}
			lookupTimes[kind] += readCPUTime() - start
		}
	}
	b.ReportMetric(insertTime.Seconds()*1e6/float64(storedCount), "µs/insert")
	b.ReportMetric(writtenBytes/float64(storedCount), "written-B/insert")
	b.ReportMetric(lookupTimes[0].Seconds()*1e6/float64(b.N*idsPerLookup), "µs/absent")
	b.ReportMetric(lookupTimes[1].Seconds()*1e6/float64(b.N*idsPerLookup), "µs/stored")
	b.ReportMetric(readProcessCounter("/proc/self/status", "VmHWM")/1024, "peak-RSS-MiB")
}

// BenchmarkDuplicateLookup measures the ID index with random IDs, for example with -stored-ids 100000000.
// It has no entry table, so it derives a candidate's key where the ledger reads one 64-byte row.
func BenchmarkDuplicateLookup(b *testing.B) {
	runs, err := sortedruns.Open(vfs.OS{}, b.TempDir(), runOptions[runsIDs], nil)
	require.NoError(b, err)
	defer runs.Close()
	var hasher index
	addKeys := func(first uint64, keys []protocol.TransferKey) {
		records := make([]sortedruns.Record, len(keys))
		for index, key := range keys {
			records[index] = sortedruns.Record{Key: hasher.HashTransferKey(key), Value: first + uint64(index)}
		}
		require.NoError(b, runs.Add(records))
		require.NoError(b, runs.Merge(context.Background()))
		_, removeObsolete := runs.ListRuns()
		require.NoError(b, removeObsolete())
	}
	measureIDIndex(b, addKeys, func(keys []protocol.TransferKey) (foundCount int) {
		for _, key := range keys {
			isFound := false
			err := runs.Find(hasher.HashTransferKey(key), func(number uint64) bool {
				isFound = deriveKey(number) == key
				return !isFound
			})
			if err != nil {
				b.Fatal(err)
			}
			if isFound {
				foundCount++
			}
		}
		return foundCount
	})
}
