package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/labtest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/queue"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/report"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestQueueTimetableLeavesSpareHostsIdle(t *testing.T) {
	hosts := strings.Join(labtest.NewLoopbackHosts(245), ",")
	status, output := execute(t, "queue", "../../scenarios/halt-2000.json", "../../scenarios/national-2000.json", "--dry-run",
		"--hosts", hosts, "--host-index", "0", "--collector", "127.0.0.1:9000", "--start-time", "1000", "--lead", "40s", "--drain", "30s")
	var runs []queue.Run
	if err := json.Unmarshal([]byte(output), &runs); status != 0 || err != nil {
		t.Fatalf("queue has status %d: %s", status, output)
	}
	// The first run has 150 s of load, the drain, and 36 s for the audit and its files.
	if runs[0].HostCount != 245 || runs[1].HostCount != 240 || runs[0].EndTime.Unix() != 1216 || runs[1].StartTime.Unix() != 1256 {
		t.Errorf("the timetable is %+v", runs)
	}
}

func TestQueueChecksARunOnTheCollector(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	const maxArchiveBytes = 1e6
	path, addresses, outputDirectory := writeScenario(t, labtest.NewScenario(t, 1)), labtest.NewLoopbackHosts(3), t.TempDir()
	startTime := time.Now().Add(8 * time.Second).Format(time.RFC3339)
	var group sync.WaitGroup
	for index := range addresses {
		command := exec.CommandContext(t.Context(), require.Value(os.Executable()), "queue", path,
			"--hosts", strings.Join(addresses[:2], ","), "--collector", addresses[2]+":9000", "--host-index", fmt.Sprint(index), "--start-time", startTime,
			"--drain", "8s", "--data-directory", t.TempDir(), "--output-directory", outputDirectory, "--max-archive-mb", "1", "--", "--seed", "5")
		command.Env = append(os.Environ(), runMainVariable+"=1")
		group.Go(func() {
			if output, err := command.CombinedOutput(); err != nil {
				t.Errorf("host %d: %v: %s", index, err, output)
			}
		})
	}
	group.Wait()
	var result report.Report
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(filepath.Join(outputDirectory, "0-scenario.json"))), &result))
	if result.HostCount != 2 || result.Seed != 5 || result.Transfers.Certified == 0 {
		t.Errorf("the report has %d hosts, seed %d and the transfers %+v", result.HostCount, result.Seed, result.Transfers)
	}
	archive := require.Value(os.ReadFile(filepath.Join(outputDirectory, "0-scenario-files.tar")))
	if !strings.Contains(string(archive), "host-1/lab.log.gz") || len(archive) > maxArchiveBytes {
		t.Errorf("the archive has %d bytes, expected at most %v with the log of host 1", len(archive), maxArchiveBytes)
	}
}
