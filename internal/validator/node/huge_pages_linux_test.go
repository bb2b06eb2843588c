package node

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestHugePageAdviceOutlivesItsAllocations(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skipf("the kernel has no transparent huge pages: %v", err)
	}
	adviseHugePages()
	advisedBytes, mappings := 0, string(require.Value(os.ReadFile("/proc/self/smaps")))
	for _, match := range regexp.MustCompile(`(?s)\nSize: +(\d+) kB.*?\nVmFlags:([^\n]*)`).FindAllStringSubmatch(mappings, -1) {
		if strings.Contains(match[2], " hg") {
			advisedBytes += require.Value(strconv.Atoi(match[1])) << 10
		}
	}
	if advisedBytes < hugePageHeapBytes {
		t.Errorf("%d bytes have MADV_HUGEPAGE, expected at least %d", advisedBytes, hugePageHeapBytes)
	}
}

// The limit applies to a whole process, so the test repeats itself in another one.
func TestHugePageAdviceSurvivesALimitOnMappings(t *testing.T) {
	const childVariable = "DOVETAIL_TEST_LIMITS_MAPPINGS"
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("the limited process ended with %v: %.200s", err, output)
		}
		return
	}
	mappedKiB := regexp.MustCompile(`VmData:\s+(\d+)`).FindSubmatch(require.Value(os.ReadFile("/proc/self/status")))[1]
	limitBytes := uint64(require.Value(strconv.Atoi(string(mappedKiB)))<<10 + hugePageHeapBytes/2)
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}))
	adviseHugePages()
}
