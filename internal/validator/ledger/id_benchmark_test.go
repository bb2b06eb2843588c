package ledger

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	storedIDsFlag        = flag.Uint64("stored-ids", 2_000_000, "IDs that BenchmarkStoredIDs generates, at 24 bytes of disk each")
	historyDirectoryFlag = flag.String("history-directory", "", "a history of package e2e, to which BenchmarkStoredIDs adds its IDs")
)

const idsPerLookup = 160 // one batch

// deriveKey returns the random key with the given number, so that the benchmark need not hold the keys.
func deriveKey(number uint64) (key protocol.TransferKey) {
	random := rand.NewPCG(number, number*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(key.ID[:], random.Uint64())
	binary.BigEndian.PutUint64(key.ID[8:], random.Uint64())
	key.Firm = protocol.FirmID(random.Uint64() % 2)
	return key
}

// addGeneratedIDs gives the index count rows that have a key and no block, and waits for its merges.
func addGeneratedIDs(b *testing.B, l *Ledger, count uint64) {
	const stepRows = 1 << 20
	extended := *l.view
	for number := uint64(0); number < count; number += stepRows {
		keys := make([]protocol.TransferKey, min(stepRows, count-number))
		_ = parallel.RunChunks(len(keys), stepRows/16, func(start, end int) error {
			for index := start; index < end; index++ {
				keys[index] = deriveKey(number + uint64(index))
			}
			return nil
		})
		require.NoError(b, l.index.Keys.Write(extended.RowCount+number, keys))
	}
	extended.RowCount += count
	// A start reads the last entry row.
	entries := store.Table{File: require.Value(vfs.OS{}.Open(l.directory.getIndexPath("entries"))), RowBytes: 64}
	require.NoError(b, errors.Join(entries.Write(extended.RowCount-1, make([]byte, entries.RowBytes)), entries.File.Close()))
	l.view = &extended
	for range 2 {
		l.startRestartPoint(l.mark.address)
		l.indexWriter.waitForWrite()
		require.NoError(b, errors.Join(l.Err(), l.index.MergeIDs(b.Context())))
	}
}

// BenchmarkStoredIDs builds the ID index from generated keys, as a rebuild does, and times lookups with a warm page cache.
func BenchmarkStoredIDs(b *testing.B) {
	genesis, path, limits := ledgertest.GetNetwork().Genesis, b.TempDir(), newDefaultLimits()
	if *historyDirectoryFlag != "" {
		genesis, path = require.Value(protocol.ReadGenesis(filepath.Join(*historyDirectoryFlag, "genesis.json"))), filepath.Join(*historyDirectoryFlag, "0-data")
	}
	limits.scrubBytesPerSecond = 0
	l := require.Value(openWithLimits(vfs.OS{}, path, genesis, limits, Options{}))
	defer l.Close()
	startTime, cpuBefore, writtenBefore, count := time.Now(), readCPUTime(), readWrittenBytes(), *storedIDsFlag
	addGeneratedIDs(b, l, count)
	buildTime, buildCPUTime, writtenBytes := time.Since(startTime), readCPUTime()-cpuBefore, readWrittenBytes()-writtenBefore
	var lookupTimes [2]time.Duration
	keys := make([]protocol.TransferKey, idsPerLookup)
	for b.Loop() {
		for kind, firstNumber := range []uint64{count, 0} {
			for index := range keys {
				keys[index] = deriveKey(firstNumber + rand.Uint64N(count))
			}
			cpuBefore = readCPUTime()
			results := l.HasEntries(keys)
			lookupTimes[kind] += readCPUTime() - cpuBefore
			for _, exists := range results {
				if exists != (kind == 1) {
					b.Fatalf("a lookup gives %t, expected %t", exists, kind == 1)
				}
			}
		}
	}
	diskBytes := 0.0
	for _, pattern := range []string{"ids/*", "index/ids-*", "index/times-*"} {
		for _, name := range require.Value(filepath.Glob(filepath.Join(path, pattern))) {
			diskBytes += float64(require.Value(os.Stat(name)).Size())
		}
	}
	b.ReportMetric(diskBytes/float64(count), "disk-B/ID")
	b.ReportMetric(buildTime.Seconds(), "build-s")
	b.ReportMetric(buildCPUTime.Seconds()*1e6/float64(count), "build-µs/ID")
	b.ReportMetric(writtenBytes/float64(count), "written-B/ID")
	b.ReportMetric(lookupTimes[0].Seconds()*1e6/float64(b.N*idsPerLookup), "µs/absent")
	b.ReportMetric(lookupTimes[1].Seconds()*1e6/float64(b.N*idsPerLookup), "µs/stored")
	b.ReportMetric(readLiveHeapMiB(), "live-heap-MiB")
}
