package cluster

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

const (
	mebibyte = 1 << 20
	// A validator needs the base amounts plus an amount that follows the load.
	baseMemoryBytes    = 40 * mebibyte
	maxLoadMemoryBytes = 600 * mebibyte
	heldLoadSeconds    = 50
	baseDiskBytes      = 4 * mebibyte
	roundDiskBytes     = 16 << 10
	diskBytesPerByte   = 1.25
)

// consumption is the operating system's accounting of a process, or of a member's processes in turn.
type consumption struct {
	userSeconds, kernelSeconds float64
	// runQueueSeconds is the time for which threads were runnable without a core.
	runQueueSeconds                 float64
	writtenBytes                    uint64
	residentBytes, maxResidentBytes uint64
}

func (c consumption) getCPUSeconds() float64 { return c.userSeconds + c.kernelSeconds }

func (m *member) measure() consumption {
	total := m.consumed
	total.residentBytes = 0
	if m.process != nil && !m.process.isStopping {
		current := readConsumption(m.process.command.Process.Pid)
		total.userSeconds += current.userSeconds
		total.kernelSeconds += current.kernelSeconds
		total.runQueueSeconds += current.runQueueSeconds
		total.writtenBytes += current.writtenBytes
		total.residentBytes, total.maxResidentBytes = current.residentBytes, max(total.maxResidentBytes, current.maxResidentBytes)
	}
	return total
}

func (c *Cluster) measureMembers() []consumption {
	readings := make([]consumption, len(c.members))
	for index, m := range c.members {
		m.mutex.Lock()
		readings[index] = m.measure()
		m.mutex.Unlock()
	}
	return readings
}

func (c *Cluster) setProfiling(isProfiling bool) {
	c.mutex.Lock()
	c.isProfiling = isProfiling
	c.mutex.Unlock()
	if err := runOnMembers(c.findMembers(c.config.ProfiledValidators), (*member).reconcile); err != nil {
		c.config.Recorder.RecordFailure("switch profiling: %v", err)
	}
}

// MeasureUsage records what the validators consume in the measured window, and profiles them meanwhile.
// A process that started inside the window records nothing, because its part is not comparable.
func (c *Cluster) MeasureUsage(ctx context.Context) {
	clock, start, end := c.clock.Load(), c.plan.Scenario.Warmup.Duration(), c.plan.Scenario.GetLoadEnd()
	if clock.GetElapsed() > start+history.ResidentSampleInterval || !clock.SleepUntil(ctx, start) {
		return
	}
	c.setProfiling(true)
	defer c.setProfiling(false)
	usage := history.Usage{ValidatorCount: len(c.members), Seconds: (end - start).Seconds(), Packets: make(map[string]uint64)}
	firstCounts, firstLab := counters.Sum(c.counters), readConsumption(os.Getpid())
	firstTicks := readHostTicks(c.cores.all)
	first := c.measureMembers()
	last := first
	for sampleTime := start; sampleTime < end; {
		residentBytes, runningCount := uint64(0), uint64(0)
		for _, reading := range last {
			residentBytes, runningCount = residentBytes+reading.residentBytes, runningCount+min(reading.residentBytes, 1)
		}
		usage.MeanResidentBytes = append(usage.MeanResidentBytes, residentBytes/max(runningCount, 1))
		if sampleTime = min(sampleTime+history.ResidentSampleInterval, end); !clock.SleepUntil(ctx, sampleTime) {
			return
		}
		last = c.measureMembers()
	}
	lastCounts := counters.Sum(c.counters)
	for counter := range counters.Counter(len(lastCounts)) {
		if !counter.IsFaultEffect() {
			usage.Packets[counter.String()] = lastCounts[counter] - firstCounts[counter]
		}
	}
	for index := range last {
		// A process that exits by itself takes its accounting with it.
		cpuSeconds := max(last[index].getCPUSeconds()-first[index].getCPUSeconds(), 0)
		usage.CPUSeconds, usage.MaxCPUSeconds = usage.CPUSeconds+cpuSeconds, max(usage.MaxCPUSeconds, cpuSeconds)
		usage.WrittenBytes += last[index].writtenBytes - min(first[index].writtenBytes, last[index].writtenBytes)
		usage.MaxResidentBytes = max(usage.MaxResidentBytes, last[index].maxResidentBytes)
	}
	lastTicks := readHostTicks(c.cores.all)
	usage.HostCPUPercent = 100 * float64(lastTicks.busy+lastTicks.steal-firstTicks.busy-firstTicks.steal) / float64(max(lastTicks.total-firstTicks.total, 1))
	usage.LabCPUSeconds = readConsumption(os.Getpid()).getCPUSeconds() - firstLab.getCPUSeconds()
	c.config.Recorder.Record(func(chunk *history.Chunk) { chunk.Usages = append(chunk.Usages, usage) })
}

// CheckResources refuses a scenario whose share for one of hostCount hosts exceeds this machine's free
// memory, or the free space at directory. It needs no plan, which can take long to derive.
func CheckResources(s *scenario.Scenario, hostCount int, directory string) error {
	payloadBytes, peakRate := s.EstimatePayloadBytes()
	processCount := float64((s.Validators.Count + hostCount - 1) / hostCount)
	diskCopies, memoryCopies := 1.0, 1.0
	for _, fault := range s.Faults {
		if fault.Action == scenario.ActionTwins || fault.Action == scenario.ActionRestoreOldDisk {
			diskCopies = 1.5
		}
		if fault.Action == scenario.ActionTwins {
			memoryCopies = 1.5
		}
	}
	roundCount := float64(s.GetLoadEnd() / s.Validators.RoundInterval.Duration())
	neededDisk := processCount * diskCopies * (baseDiskBytes + roundDiskBytes*roundCount + diskBytesPerByte*payloadBytes)
	neededMemory := processCount * memoryCopies * (baseMemoryBytes + min(heldLoadSeconds*peakRate, maxLoadMemoryBytes))
	var stat unix.Statfs_t
	if err := unix.Statfs(directory, &stat); err != nil {
		return fmt.Errorf("read the free space of %s: %w", directory, err)
	}
	for _, resource := range []struct {
		name              string
		needed, available float64
	}{
		{"disk space in " + directory, neededDisk, float64(stat.Bavail) * float64(stat.Bsize)},
		{"memory", neededMemory, float64(readAvailableMemory())},
	} {
		if resource.needed > resource.available {
			return fmt.Errorf("%.0f validators need about %.1f GiB of %s, but %.1f GiB is available; use more hosts or less load",
				processCount, resource.needed/(1<<30), resource.name, resource.available/(1<<30))
		}
	}
	return nil
}
