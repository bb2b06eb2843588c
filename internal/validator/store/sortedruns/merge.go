package sortedruns

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
)

const (
	// baseLevel is that of a merge of all runs of a map.
	baseLevel = math.MaxUint8
	// Such a merge rewrites at most maxBaseRatio records of the oldest run for each later record.
	maxBaseRatio    = 8
	recordsPerChunk = 1 << 14
)

// Merge merges runs until none is due. It waits for any other Merge.
func (x *Index) Merge(ctx context.Context) error {
	x.mergeMutex.Lock()
	defer x.mergeMutex.Unlock()
	for inputs, level := x.selectMergeInputs(); inputs != nil; inputs, level = x.selectMergeInputs() {
		if err := x.mergeRuns(ctx, inputs, level); err != nil {
			return err
		}
	}
	return nil
}

// mergeRuns reads inputs on a second goroutine, because that takes as long as writing.
func (x *Index) mergeRuns(ctx context.Context, inputs []*run, level uint8) error {
	records, err := newMerger(inputs, x.options.KeepsNewest)
	if err != nil {
		return err
	}
	// Three buffers take turns: one is filled, one is queued, and one is written.
	chunks, isAbandoned := make(chan []Record, 1), make(chan struct{})
	var readErr error
	var reading sync.WaitGroup
	defer reading.Wait()
	defer close(isAbandoned)
	reading.Go(func() {
		defer close(chunks)
		var buffers [3][]Record
		for turn := 0; records.hasRecord() && readErr == nil; turn = (turn + 1) % len(buffers) {
			buffers[turn], readErr = records.appendRecords(buffers[turn][:0], recordsPerChunk)
			select {
			case chunks <- buffers[turn]:
			case <-isAbandoned:
				return
			}
		}
	})
	var chunk []Record
	recordCount, _ := sumRunSizes(inputs)
	return x.createRun(ctx, inputs, level, recordCount, func() (record Record, exists bool, _ error) {
		for len(chunk) == 0 {
			if chunk, exists = <-chunks; !exists {
				return record, false, readErr
			}
		}
		record, chunk = chunk[0], chunk[1:]
		return record, true, nil
	})
}

func sumRunSizes(runs []*run) (recordCount, filterBytes uint64) {
	for _, source := range runs {
		recordCount, filterBytes = recordCount+source.RecordCount, filterBytes+source.FilterBlockCount*filterBlockBytes
	}
	return recordCount, filterBytes
}

// selectMergeInputs returns the oldest runs of the lowest level that has FanIn of them, or nil, and the level of their merge.
//
// A map merges all runs once the filters after the oldest take three quarters of their memory. The rest is for the runs that
// arrive meanwhile. So only the oldest run lacks a resident filter, and a lookup reads one page.
func (x *Index) selectMergeInputs() (inputs []*run, outputLevel uint8) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.options.KeepsNewest && len(x.runs) > 1 {
		recordCount, filterBytes := sumRunSizes(x.runs[1:])
		if filterBytes > uint64(x.options.FilterMemoryBytes)/4*3 && recordCount*maxBaseRatio >= x.runs[0].RecordCount {
			return x.runs, baseLevel
		}
	}
	for first := 0; first+x.options.FanIn <= len(x.runs); first++ {
		level := x.runs[first].Level
		if (first == 0 || x.runs[first-1].Level != level) && x.runs[first+x.options.FanIn-1].Level == level {
			inputs, outputLevel = x.runs[first:first+x.options.FanIn], level+1
		}
	}
	return inputs, outputLevel
}

// mergeInput reads a run sequentially.
type mergeInput struct {
	source    *run
	buffer    []byte
	nextIndex uint64
	current   Record
}

// advance sets current to the next record, and reports whether there is one.
func (m *mergeInput) advance() (bool, error) {
	const bufferPages = bufferBytes / pageBytes
	if m.nextIndex == m.source.RecordCount {
		return false, nil
	}
	page, slot := m.nextIndex/recordsPerPage, int(m.nextIndex%recordsPerPage)
	if page%bufferPages == 0 && slot == 0 {
		if err := m.source.pages.Read(page, m.buffer[:min(bufferPages, m.source.countPages()-page)*pageBytes]); err != nil {
			return false, err
		}
	}
	m.current = getRecord(m.buffer[page%bufferPages*pageBytes:], slot)
	m.nextIndex++
	return true, nil
}

// contestant is the current key of an input, or math.MaxUint64 after its last record.
type contestant struct{ key, inputIndex uint64 }

// merger yields the records of several runs in ascending order. It is a tournament tree, so a record costs one comparison for each level.
type merger struct {
	inputs      []*mergeInput // oldest first; nil after the last record
	keepsNewest bool
	// Node n has the children 2n and 2n+1, and input i is the leaf len(inputs)+i. losers[0] is the winner.
	losers []contestant
}

func newMerger(sources []*run, keepsNewest bool) (*merger, error) {
	m := &merger{inputs: make([]*mergeInput, len(sources)), keepsNewest: keepsNewest, losers: make([]contestant, len(sources))}
	winners := make([]contestant, 2*len(sources))
	for index, source := range sources {
		m.inputs[index] = &mergeInput{source: source, buffer: make([]byte, bufferBytes)}
		var err error
		if winners[len(sources)+index], err = m.advanceInput(uint64(index)); err != nil {
			return nil, err
		}
	}
	for node := range slices.Backward(sources) {
		if node == 0 {
			m.losers[0] = winners[1]
		} else if left, right := winners[2*node], winners[2*node+1]; left.key < right.key || left.key == right.key && m.winsTie(left, right) {
			winners[node], m.losers[node] = left, right
		} else {
			winners[node], m.losers[node] = right, left
		}
	}
	return m, nil
}

func (m *merger) advanceInput(index uint64) (contestant, error) {
	exists, err := m.inputs[index].advance()
	if !exists {
		m.inputs[index] = nil
		return contestant{key: math.MaxUint64, inputIndex: index}, err
	}
	return contestant{key: m.inputs[index].current.Key, inputIndex: index}, nil
}

// winsTie orders equal keys: the newest first in a map, and otherwise the lowest value.
func (m *merger) winsTie(left, right contestant) bool {
	switch leftInput, rightInput := m.inputs[left.inputIndex], m.inputs[right.inputIndex]; {
	case leftInput == nil || rightInput == nil:
		return leftInput != nil
	case m.keepsNewest:
		return left.inputIndex > right.inputIndex
	default:
		return leftInput.current.Value < rightInput.current.Value
	}
}

// advanceWinner replaces the least record by the next of its input.
func (m *merger) advanceWinner() error {
	winner, err := m.advanceInput(m.losers[0].inputIndex)
	for node := (uint64(len(m.inputs)) + winner.inputIndex) / 2; node > 0; node /= 2 {
		// Masks swap the two without a branch, which uniform keys would mispredict every other time.
		other := m.losers[node]
		_, borrow := bits.Sub64(other.key, winner.key, 0)
		if other.key == winner.key && m.winsTie(other, winner) {
			borrow = 1
		}
		keyChange, indexChange := (other.key^winner.key)&-borrow, (other.inputIndex^winner.inputIndex)&-borrow
		m.losers[node] = contestant{key: other.key ^ keyChange, inputIndex: other.inputIndex ^ indexChange}
		winner = contestant{key: winner.key ^ keyChange, inputIndex: winner.inputIndex ^ indexChange}
	}
	m.losers[0] = winner
	return err
}

func (m *merger) hasRecord() bool {
	return len(m.inputs) > 0 && m.inputs[m.losers[0].inputIndex] != nil
}

func (m *merger) readNext() (Record, bool, error) {
	if !m.hasRecord() {
		return Record{}, false, nil
	}
	record := m.inputs[m.losers[0].inputIndex].current
	err := m.advanceWinner()
	for m.keepsNewest && err == nil && m.losers[0].key == record.Key && m.hasRecord() {
		err = m.advanceWinner()
	}
	return record, true, err
}

// appendRecords appends the next records, up to a length of maxLength.
func (m *merger) appendRecords(records []Record, maxLength int) ([]Record, error) {
	for len(records) < maxLength {
		record, exists, err := m.readNext()
		if !exists || err != nil {
			return records, err
		}
		records = append(records, record)
	}
	return records, nil
}
