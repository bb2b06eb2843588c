package e2e

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var evictionInterval = flag.Duration("eviction-interval", 0, "how often BenchmarkLargeStateLoad empties the page cache of the data directory (default: never)")

// BenchmarkLargeStateLoad sends -history-load transfers a second, with uniform accounts and random IDs. Run it with -benchtime 1x.
func BenchmarkLargeStateLoad(b *testing.B) {
	s := newSyncBenchmark(b)
	process := s.startValidator(0)
	s.reportTimeUntil("start-to-voting", time.Now(), process, func() bool { return s.isVoting(0) })
	stopLoad := s.startLoad("warm-up")
	time.Sleep(3 * time.Second)
	stopLoad()
	readBytes, readCalls, startTime := readProcessCounter(process, "io", "read_bytes"), readProcessCounter(process, "io", "syscr"), time.Now()
	stopLoad = s.startLoad("load")
	deadline := startTime.Add(*loadDuration)
	for due := startTime; *evictionInterval > 0 && due.Before(deadline); due = due.Add(*evictionInterval) {
		time.Sleep(time.Until(due))
		evictPages(s.getPath(0, "data"))
	}
	time.Sleep(time.Until(deadline))
	transferCount := time.Since(startTime).Seconds() * float64(*syncLoadPerSecond)
	stopLoad()
	b.ReportMetric(transferCount/time.Since(startTime).Seconds(), "settled/s")
	b.ReportMetric((readProcessCounter(process, "io", "read_bytes")-readBytes)/transferCount, "disk-read-B/transfer")
	b.ReportMetric((readProcessCounter(process, "io", "syscr")-readCalls)/transferCount, "read-calls/transfer")
	b.ReportMetric(readProcessCounter(process, "status", "VmHWM")/1024, "peak-RSS-MiB")
}

// BenchmarkLargeStateJoin times an empty validator's start under load, from one peer that sends 1 Gbit/s. Run it with -benchtime 1x.
func BenchmarkLargeStateJoin(b *testing.B) {
	s := newSyncBenchmark(b)
	s.reportTimeUntil("start-to-voting", time.Now(), s.startValidator(0), func() bool { return s.isVoting(0) })
	require.NoError(b, os.RemoveAll(s.getPath(1, "data")))
	defer s.startLoad("sync")()
	joiner, startTime := s.startValidator(1), time.Now()
	s.reportTimeUntilLogged("empty-to-imported", startTime, joiner, "checkpoint download finished")
	s.reportTimeUntil("empty-to-voting", startTime, joiner, func() bool { return s.isVoting(1) })
	b.ReportMetric(readProcessCounter(joiner, "status", "VmHWM")/1024, "peak-RSS-MiB")
}
