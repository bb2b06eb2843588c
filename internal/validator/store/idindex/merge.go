package idindex

import (
	"context"
	"math"
	"slices"
	"sort"
)

const (
	hotFanIn  = 4
	coldLevel = math.MaxUint8
	// A merge checks its context, and a cold merge also merges the new hot runs, after each recordsPerMergeStep.
	recordsPerMergeStep = 1 << 18
)

// Merge merges runs until none is due. It waits for any other Merge.
func (x *Index) Merge(ctx context.Context) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	if err := x.times.Merge(ctx); err != nil {
		return err
	}
	for {
		inputs := x.selectColdInputs()
		if inputs == nil {
			return x.mergeHotRuns(ctx, 0)
		}
		if err := x.mergeRuns(inputs, coldLevel, func() error { return x.mergeLaterRuns(ctx, inputs[len(inputs)-1].EndRow) }); err != nil {
			return err
		}
	}
}

// mergeLaterRuns merges the runs from firstRow on, which arrive during a cold merge. If that takes hours, they become a third
// cold run, so that neither filters nor reads grow.
func (x *Index) mergeLaterRuns(ctx context.Context, firstRow uint64) error {
	later := slices.DeleteFunc(slices.Clone(x.view.Load().runs), func(source *run) bool { return source.FirstRow < firstRow })
	if countRecords(later[countColdRuns(later):]) < x.options.HotRecordCount {
		return x.mergeHotRuns(ctx, firstRow)
	}
	return x.mergeRuns(later, coldLevel, func() error { return x.mergeHotRuns(ctx, later[len(later)-1].EndRow) })
}

// countColdRuns relies on their preceding the hot ones.
func countColdRuns(runs []*run) int {
	return sort.Search(len(runs), func(index int) bool { return runs[index].Level != coldLevel })
}

func countRecords(runs []*run) (recordCount uint64) {
	for _, source := range runs {
		recordCount += source.RecordCount
	}
	return recordCount
}

// selectColdInputs returns nil, or the hot runs and those cold runs whose merge leaves at most two.
func (x *Index) selectColdInputs() []*run {
	runs := x.view.Load().runs
	coldCount := countColdRuns(runs)
	hotRecordCount := countRecords(runs[coldCount:])
	if hotRecordCount < x.options.HotRecordCount && coldCount <= 2 {
		return nil
	}
	// This limit of the second cold run minimizes the writes for each ID, at about sqrt(2 * IDs / HotRecordCount).
	if coldCount > 0 && float64(countRecords(runs[1:])) < math.Sqrt(2*float64(runs[0].RecordCount)*float64(max(hotRecordCount, x.options.HotRecordCount))) {
		return runs[1:]
	}
	return runs
}

// mergeHotRuns merges the hot runs from firstRow on, hotFanIn of one level at a time.
func (x *Index) mergeHotRuns(ctx context.Context, firstRow uint64) error {
	for ctx.Err() == nil {
		var inputs []*run
		runs := x.view.Load().runs
		for first := 0; first+hotFanIn <= len(runs) && inputs == nil; first++ {
			candidates, level := runs[first:first+hotFanIn], runs[first].Level
			if level != coldLevel && runs[first].FirstRow >= firstRow && countRecords(candidates) <= x.options.HotRecordCount/2 &&
				!slices.ContainsFunc(candidates, func(source *run) bool { return source.Level != level }) {
				inputs = candidates
			}
		}
		if inputs == nil {
			return nil
		}
		if err := x.mergeRuns(inputs, inputs[0].Level+1, ctx.Err); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// mergeInput is an element of a binary heap, ordered by hash.
type mergeInput struct {
	hash    uint64 // of records[0], or the highest value after the last record
	records []record
	reader  *runReader
}

func (m *mergeInput) refillRecords() (err error) {
	if len(m.records) == 0 {
		if m.records, err = m.reader.readRecords(); len(m.records) == 0 {
			m.hash = math.MaxUint64
			return err
		}
	}
	m.hash = m.records[0].hash
	return nil
}

func siftDown(heap []*mergeInput, index int) {
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1].hash < heap[child].hash {
			child++
		}
		if heap[index].hash <= heap[child].hash {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}

// mergeRuns replaces the consecutive runs inputs by one of level, and calls finishStep as it goes.
func (x *Index) mergeRuns(inputs []*run, level uint8, finishStep func() error) error {
	heap := make([]*mergeInput, len(inputs))
	for index, source := range slices.Backward(inputs) {
		heap[index] = &mergeInput{reader: newRunReader(source)}
		if err := heap[index].refillRecords(); err != nil {
			return err
		}
		siftDown(heap, index)
	}
	info := RunInfo{Level: level, FirstRow: inputs[0].FirstRow, EndRow: inputs[len(inputs)-1].EndRow, RecordCount: countRecords(inputs)}
	return x.createRun(info, inputs, func(writer *runWriter) error {
		for recordCount := 1; heap[0].hash != math.MaxUint64 && writer.err == nil; recordCount++ {
			least := heap[0]
			writer.addRecord(least.records[0])
			least.records = least.records[1:]
			err := least.refillRecords()
			if err == nil && recordCount%recordsPerMergeStep == 0 {
				err = finishStep()
			}
			if err != nil {
				return err
			}
			siftDown(heap, 0)
		}
		return nil
	})
}
