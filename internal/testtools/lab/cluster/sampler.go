package cluster

import (
	"context"
	"os"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/timing"
)

// maxValidatorSamplesPerSecond bounds the lab's reads of /proc, about 15 for each validator and sample.
const maxValidatorSamplesPerSecond = 128

// ticksPerSecond is USER_HZ, which is 100 on every architecture that Go supports.
const ticksPerSecond = 100

// hostTicks are sums over cores. busy excludes steal.
type hostTicks struct{ busy, steal, total uint64 }

func toMicros(seconds float64) int64 { return int64(seconds * 1e6) }

func (c *Cluster) readHostMeasures() (measures history.Measures) {
	ticks := readHostTicks(c.cores.all)
	secondsPerTick := 1 / float64(ticksPerSecond*len(c.cores.all))
	measures[history.MeasureHostBusy] = toMicros(float64(ticks.busy) * secondsPerTick)
	measures[history.MeasureHostSteal] = toMicros(float64(ticks.steal) * secondsPerTick)
	measures[history.MeasureHostLabCPU] = toMicros(readConsumption(os.Getpid()).getCPUSeconds())
	measures[history.MeasureHostSocketDrops] = int64(readSocketDrops())
	return measures
}

func (c *Cluster) readValidatorMeasures() []history.Measures {
	measures := make([]history.Measures, len(c.members))
	for slot, consumed := range c.measureMembers() {
		record, counts := &c.timings[slot], counters.Sum(c.counters[slot:slot+1])
		measures[slot] = history.Measures{
			history.MeasureUser:          toMicros(consumed.userSeconds),
			history.MeasureKernel:        toMicros(consumed.kernelSeconds),
			history.MeasureRunQueue:      toMicros(consumed.runQueueSeconds),
			history.MeasureDiskSync:      record.GetTaskDuration(timing.TaskDiskSync).Microseconds(),
			history.MeasureSaveAndCommit: (record.GetTaskDuration(timing.TaskSaveVote) + record.GetTaskDuration(timing.TaskCommit)).Microseconds(),
			history.MeasureBatchWait:     record.GetTaskDuration(timing.TaskObtainBatches).Microseconds(),
			history.MeasureExecute:       record.GetTaskDuration(timing.TaskExecute).Microseconds(),
			history.MeasureSentBytes:     int64(counts[counters.SentBytes]),
			history.MeasureReceivedBytes: int64(counts[counters.ReceivedBytes]),
			history.MeasureQueueDrops:    int64(counts[counters.QueueDroppedPackets] + counts[counters.SiteLinkDroppedPackets] + counts[counters.FirmLinkDroppedPackets]),
		}
	}
	return measures
}

// computeGrowth gives 0 for a measure that fell: a process that exits by itself takes its accounting with it.
func computeGrowth(before, after history.Measures) (growth history.Measures) {
	for measure := range growth {
		growth[measure] = max(after[measure]-before[measure], 0)
	}
	return growth
}

// RecordSamples records where the time of each validator goes, from the end of the warm-up until ctx ends.
func (c *Cluster) RecordSamples(ctx context.Context) {
	clock := c.clock.Load()
	if !clock.SleepUntil(ctx, c.plan.Scenario.Warmup.Duration()) {
		return
	}
	interval := time.Duration((len(c.members)+maxValidatorSamplesPerSecond-1)/maxValidatorSamplesPerSecond) * time.Second
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	nextEvents := make([]uint64, len(c.members))
	start, previousHost, previous := clock.GetMillis(), c.readHostMeasures(), c.readValidatorMeasures()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		end, host, current := clock.GetMillis(), c.readHostMeasures(), c.readValidatorMeasures()
		sample := history.Sample{Start: start, End: end, Host: computeGrowth(previousHost, host), Validators: make([]history.ValidatorSample, len(c.members))}
		for slot, m := range c.members {
			part := &sample.Validators[slot]
			part.Validator, part.Measures = m.validator, computeGrowth(previous[slot], current[slot])
			part.Events, nextEvents[slot] = c.timings[slot].ReadEvents(nextEvents[slot])
		}
		c.config.Recorder.Record(func(chunk *history.Chunk) { chunk.Samples = append(chunk.Samples, sample) })
		start, previousHost, previous = end, host, current
	}
}
