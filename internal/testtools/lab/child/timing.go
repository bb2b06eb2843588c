package child

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/faultfs"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/timing"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

// MapTimings maps the file beside counterFile that has a record for each of its count slots.
func MapTimings(counterFile string, count int) ([]timing.Record, error) {
	return counters.Map[timing.Record](counterFile+"-timings", count)
}

// attachTiming makes fs and options report to the validator's record. A second twin reports nothing.
func attachTiming(spec *Spec, fs *faultfs.FS, options *node.Options) error {
	records, err := MapTimings(spec.CounterFile, spec.CounterCount)
	if err != nil || spec.Shaper.IsSecondTwin {
		return err
	}
	writer := &timing.Writer{Record: &records[spec.CounterSlot]}
	fs.OnSync = func(duration time.Duration) { writer.AddDuration(timing.TaskDiskSync, duration) }
	options.OnTask, options.OnPhase = writer.ObserveTask, writer.ObservePhase
	return nil
}
