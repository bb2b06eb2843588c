//go:build linux

package e2e

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive/archivetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var loadDuration = flag.Duration("load-duration", 30*time.Second, "of the measured phase of BenchmarkLimitedMemory")

const (
	benchmarkLocalBlocks = 16
	archivedReadCount    = 100
	memoryLimitBytes     = 2 << 30
)

// useArchive gives validator 0 the archive in the history's directory, which it creates if isNew is set. With scripts/run-with-s3
// that is in the bucket.
func (s *syncBenchmark) useArchive(isNew bool) {
	config := require.Value(node.ReadConfig(s.getPath(0, "config.json")))
	keyFile, directory := s.getPath(0, "archive.key"), s.getPath(0, "archive")
	fresh := archivetest.NewConfig(s)
	if _, err := os.Stat(keyFile); err != nil && !isNew {
		return
	} else if err != nil {
		require.NoError(s, os.WriteFile(keyFile, require.Value(os.ReadFile(fresh.KeyFile)), 0o600))
	}
	config.Archive = &archive.Config{S3URL: fresh.S3URL, S3CredentialsFile: fresh.S3CredentialsFile, KeyFile: keyFile, LocalBlocks: benchmarkLocalBlocks}
	if fresh.S3URL == "" {
		config.Archive.Directory = directory
		require.NoError(s, os.MkdirAll(directory, 0o700))
	}
	require.NoError(s, node.WriteConfig(s.getPath(0, "config.json"), config))
}

// readNumber returns the number after prefix in the first line of input that starts with it, or -1.
func readNumber(input io.Reader, prefix string) float64 {
	for lines := bufio.NewScanner(input); lines.Scan(); {
		if rest, hasPrefix := strings.CutPrefix(lines.Text(), prefix); hasPrefix {
			return require.Value(strconv.ParseFloat(strings.Fields(rest)[0], 64))
		}
	}
	return -1
}

func (s *syncBenchmark) readMetric(name string) float64 {
	response, err := http.Get(s.urls[0] + "/metrics")
	if err != nil {
		return -1
	}
	defer response.Body.Close()
	return readNumber(response.Body, "dovetail_"+name+" ")
}

func readProcessCounter(process *cluster.Process, file, name string) float64 {
	return readNumber(strings.NewReader(string(require.Value(os.ReadFile(fmt.Sprintf("/proc/%d/%s", process.PID(), file))))), name+":")
}

// visitFiles skips the files that vanish meanwhile.
func visitFiles(root string, visit func(*os.File, fs.FileInfo)) {
	_ = filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			if file, err := os.Open(path); err == nil {
				defer file.Close()
				visit(file, info)
			}
		}
		return nil
	})
}

// reportDiskUse reports the allocated bytes for each generated transfer, by kind of file.
func (s *syncBenchmark) reportDiskUse() {
	bytesByKind := make(map[string]int64)
	for _, root := range []string{s.getPath(0, "data"), s.getPath(0, "archive")} {
		visitFiles(root, func(file *os.File, info fs.FileInfo) {
			kind := strings.TrimPrefix(file.Name(), root+"/")
			if directory, name, _ := strings.Cut(kind, "/"); directory == "index" || directory == "changes" {
				kind = directory + "/" + strings.TrimRight(strings.Split(name, "-")[0], "0123456789")
			} else {
				kind = directory
			}
			bytesByKind[kind] += info.Sys().(*syscall.Stat_t).Blocks * 512
		})
	}
	for kind, byteCount := range bytesByKind {
		if perTransfer := float64(byteCount) / float64(*historyTransfers); perTransfer >= 0.05 {
			s.ReportMetric(perTransfer, kind+"-B/transfer")
		}
	}
}

// BenchmarkArchiveUpload moves the generated history to an archive, and measures what stays on the disk. Run it with -benchtime 1x.
func BenchmarkArchiveUpload(b *testing.B) {
	s := newSyncBenchmark(b)
	s.useArchive(true)
	process, lastHeight := s.startValidator(0), float64(*historyEpochs**historyEpochRounds)
	s.reportTimeUntil("upload", time.Now(), process, func() bool {
		time.Sleep(time.Second)
		return s.readMetric("history_floor_height") >= lastHeight-256 && s.readMetric("archive_backlog_blocks") == 0
	})
	b.ReportMetric(readProcessCounter(process, "status", "VmHWM")/1024, "peak-RSS-MiB")
	for s.readMetric("history_floor_height") < lastHeight {
		time.Sleep(time.Second)
	}
	// The files of freed postings go with the next restart point.
	getRestartTime := func() time.Time {
		return require.Value(os.Stat(filepath.Join(s.getPath(0, "data"), "index", "restart-point"))).ModTime()
	}
	for previous := getRestartTime(); getRestartTime().Equal(previous); {
		time.Sleep(time.Second)
	}
	time.Sleep(2 * time.Second)
	s.reportDiskUse()
}

// timeReads reports the median and the highest time of requests for random archived rows, which few caches hold.
func (s *syncBenchmark) timeReads(name string, getPath func(key protocol.TransferKey) string) {
	keys := require.Value(keytable.Open(vfs.OS{}, filepath.Join(s.getPath(0, "data"), "ids")))
	defer keys.Close()
	durations, readsBefore := make([]time.Duration, archivedReadCount), s.readMetric("archive_reads_total")
	for index := range durations {
		rowNumber := rand.Uint64N(uint64(*historyTransfers))
		path := getPath(require.Value(keys.Read(rowNumber, rowNumber+1))[0])
		startTime := time.Now()
		response, err := http.Get(s.urls[0] + path)
		require.NoError(s, err)
		body := require.Value(io.ReadAll(response.Body))
		if durations[index] = time.Since(startTime); response.Body.Close() != nil || response.StatusCode != http.StatusOK {
			s.Fatalf("%s gives status %d: %s", path, response.StatusCode, body)
		}
	}
	s.ReportMetric(slices.Sorted(slices.Values(durations))[archivedReadCount/2].Seconds()*1000, name+"-p50-ms")
	s.ReportMetric(slices.Max(durations).Seconds()*1000, name+"-max-ms")
	s.ReportMetric((s.readMetric("archive_reads_total")-readsBefore)/archivedReadCount, name+"-requests")
}

// BenchmarkArchivedReads follows BenchmarkArchiveUpload. It times a start and reads with an empty page cache, and then a rebuild.
func BenchmarkArchivedReads(b *testing.B) {
	s := newSyncBenchmark(b)
	s.useArchive(false)
	evictPages(s.directory)
	process := s.startValidator(0)
	s.reportTimeUntil("start-to-voting", time.Now(), process, func() bool { return s.isVoting(0) })
	s.timeReads("lookup", func(key protocol.TransferKey) string { return fmt.Sprintf("/v1/transfers/%d/%s", key.Firm, key.ID) })
	s.timeReads("receipt", func(key protocol.TransferKey) string {
		return fmt.Sprintf("/v1/transfers/%d/%s/receipt", key.Firm, key.ID)
	})
	s.timeReads("statement", func(key protocol.TransferKey) string {
		return fmt.Sprintf("/v1/accounts/%s/statement?from_height=1", protocol.NewAccountID(key.Firm, rand.Uint64N(uint64(*historyAccounts/2))))
	})
	process.Stop(stepTimeout)
	require.NoError(b, os.RemoveAll(filepath.Join(s.getPath(0, "data"), "index")))
	evictPages(s.directory)
	process = s.startValidator(0)
	s.reportTimeUntil("rebuild-to-voting", time.Now(), process, func() bool { return s.isVoting(0) })
	b.ReportMetric(readProcessCounter(process, "status", "VmHWM")/1024, "rebuild-peak-RSS-MiB")
}

func evictPages(root string) {
	visitFiles(root, func(file *os.File, _ fs.FileInfo) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) })
}

// countCachedBytes returns the page cache that the files under root use.
func countCachedBytes(root string) (byteCount int) {
	visitFiles(root, func(file *os.File, info fs.FileInfo) {
		mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			return // It is empty.
		}
		states := make([]byte, len(mapping)/os.Getpagesize()+1)
		_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&states[0])))
		for _, state := range states {
			byteCount += int(state&1) * os.Getpagesize()
		}
		_ = unix.Munmap(mapping)
	})
	return byteCount
}

// BenchmarkLimitedMemory measures the p99 at 4,000 transfers/s with random IDs. It starts with an empty page cache, and empties
// it again whenever the process and the cache of its files exceed 2 GiB. That needs no privilege, and is harsher than a cgroup.
func BenchmarkLimitedMemory(b *testing.B) {
	s := newSyncBenchmark(b)
	s.useArchive(false)
	data := s.getPath(0, "data")
	evictPages(data)
	process := s.startValidator(0)
	s.reportTimeUntil("start-to-voting", time.Now(), process, func() bool { return s.isVoting(0) })
	stopLoad := s.startLoad("warm-up")
	time.Sleep(4 * time.Second)
	stopLoad()
	readBytesBefore, peakBytes := readProcessCounter(process, "io", "read_bytes"), 0
	stopLoad = s.startLoad("load")
	for deadline := time.Now().Add(*loadDuration); time.Now().Before(deadline); time.Sleep(time.Second) {
		usedBytes := countCachedBytes(data) + int(readProcessCounter(process, "status", "VmRSS"))<<10
		if peakBytes = max(peakBytes, usedBytes); usedBytes > memoryLimitBytes {
			evictPages(data)
		}
	}
	stopLoad()
	b.ReportMetric((readProcessCounter(process, "io", "read_bytes")-readBytesBefore)/loadDuration.Seconds()/float64(*syncLoadPerSecond), "disk-read-B/transfer")
	b.ReportMetric(readProcessCounter(process, "status", "VmHWM")/1024, "peak-RSS-MiB")
	b.ReportMetric(float64(peakBytes>>20), "peak-with-cache-MiB")
}
