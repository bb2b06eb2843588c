package cluster

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// buildProcessAttributes gives a child its own process group, so that Ctrl-C reaches only the lab.
func buildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func listCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func buildCPUSet(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}

// setThreadCores applies to the calling thread.
func setThreadCores(cores []int) error { return unix.SchedSetaffinity(0, buildCPUSet(cores)) }

// setProcessCores applies to every thread of pid. A thread that has not been moved yet can create
// another, so it repeats until a pass finds no new thread.
func setProcessCores(pid int, cores []int) error {
	set, isMoved := buildCPUSet(cores), make(map[int]bool)
	for movedCount := -1; movedCount < len(isMoved); {
		movedCount = len(isMoved)
		entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // fails only after an exit
		for _, entry := range entries {
			thread := int(findNumber(entry.Name(), ""))
			if err := unix.SchedSetaffinity(thread, set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			isMoved[thread] = true
		}
	}
	return nil
}

// setBatchScheduling applies to the calling thread. A refusal only costs CPU time, so it is ignored.
// Linux before 6.12 ignores timeSlice.
func setBatchScheduling(timeSlice, timerSlack time.Duration) {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Policy, attributes.Runtime = unix.SCHED_BATCH, uint64(timeSlice)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
}

// readText returns "" for a missing file, such as that of a process that has exited.
func readText(path string) string {
	data, _ := os.ReadFile(path)
	return string(data)
}

// findNumber returns the number after key in text, or 0.
func findNumber(text, key string) (number uint64) {
	_, rest, _ := strings.Cut(text, key)
	_, _ = fmt.Sscan(rest, &number)
	return number
}

// readStatFields returns the fields of a stat file from the third, the state, on.
func readStatFields(path string) []string {
	text := readText(path)
	return strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
}

func readConsumption(pid int) consumption {
	directory := fmt.Sprint("/proc/", pid)
	status := readText(directory + "/status")
	reading := consumption{
		residentBytes: findNumber(status, "VmRSS:") << 10, maxResidentBytes: findNumber(status, "VmHWM:") << 10,
		writtenBytes: findNumber(readText(directory+"/io"), "\nwrite_bytes:"),
	}
	if fields := readStatFields(directory + "/stat"); len(fields) > 12 {
		reading.userSeconds = float64(findNumber(fields[11], "")) / ticksPerSecond
		reading.kernelSeconds = float64(findNumber(fields[12], "")) / ticksPerSecond
	}
	threads, _ := os.ReadDir(directory + "/task") // fails only after an exit
	for _, thread := range threads {
		// The second field is the thread's wait on a run queue, in nanoseconds.
		reading.runQueueSeconds += float64(findNumber(readText(directory+"/task/"+thread.Name()+"/schedstat"), " ")) / 1e9
	}
	return reading
}

// isProcessStopped reports whether no thread of pid can still change a file.
func isProcessStopped(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range paths {
		if fields := readStatFields(path); len(fields) > 0 && !strings.Contains("TZX", fields[0]) {
			return false
		}
	}
	return true
}

func readHostTicks(cores []int) (ticks hostTicks) {
	stat := readText("/proc/stat")
	for _, core := range cores {
		_, line, _ := strings.Cut(stat, fmt.Sprintf("\ncpu%d ", core))
		var user, nice, system, idle, ioWait, interrupt, softInterrupt, steal uint64
		_, _ = fmt.Sscan(line, &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &steal)
		coreBusy := user + nice + system + interrupt + softInterrupt
		ticks.busy += coreBusy
		ticks.steal += steal
		ticks.total += coreBusy + steal + idle + ioWait
	}
	return ticks
}

// readSocketDrops returns the number of UDP datagrams that found a receive buffer full, in this network namespace.
func readSocketDrops() uint64 {
	// One line has the names, and the next the values.
	_, table, _ := strings.Cut(readText("/proc/net/snmp"), "\nUdp:")
	names, values, _ := strings.Cut(table, "\nUdp:")
	column := slices.Index(strings.Fields(names), "RcvbufErrors")
	if column < 0 {
		return 0
	}
	return findNumber(strings.Fields(values)[column], "")
}

func readAvailableMemory() uint64 {
	limit, err := strconv.ParseUint(strings.TrimSpace(readText("/sys/fs/cgroup/memory.max")), 10, 64)
	if err != nil {
		limit = math.MaxUint64
	}
	return min(limit, findNumber(readText("/proc/meminfo"), "MemAvailable:")<<10)
}
