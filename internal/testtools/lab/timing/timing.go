// Package timing passes a validator's task durations and round phases to the lab through mapped memory.
// That costs the validator no system call, and what it recorded outlives it.
package timing

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Task is work, or a wait, whose durations add up.
type Task uint8

// Tasks.
const (
	TaskObtainBatches Task = iota
	TaskExecute
	TaskSaveVote
	TaskCommit
	TaskDiskSync
	TaskCount
)

// taskNames are the labels of the validator's metrics.
var taskNames = []string{TaskObtainBatches: "obtain_batches", TaskExecute: "execute", TaskSaveVote: "save_vote", TaskCommit: "commit"}

// Phase is a step of a round at one validator.
type Phase uint8

// Phases.
const (
	PhasePrepareSent Phase = iota
	PhaseCommitSent
	PhaseCertified
	PhaseApplied
	PhaseCount
)

var (
	phaseNames = []string{"prepare_sent", "commit_sent", "certified", "applied"}
	// observedPhaseNames are the validator's. Its "applied" omits the blocks of catch-up.
	observedPhaseNames = []string{"prepare_sent", "commit_sent", "certified", "committed"}
)

func (p Phase) String() string { return phaseNames[p] }

// Event is the end of one phase of one block.
type Event struct {
	BlockTimestamp protocol.Time
	// DelayMillis counts from BlockTimestamp.
	DelayMillis uint32
	Phase       Phase
}

const (
	// ringLength holds 12 s of the shortest rounds.
	ringLength           = 1024
	phaseBits, delayBits = 2, 20
	maxDelayMillis       = 1<<delayBits - 1
)

// Record is the mapped state of one validator.
type Record struct {
	taskNanos  [TaskCount]atomic.Int64
	eventCount atomic.Uint64
	events     [ringLength]atomic.Uint64
}

// GetTaskDuration returns the sum of all durations of task.
func (r *Record) GetTaskDuration(task Task) time.Duration {
	return time.Duration(r.taskNanos[task].Load())
}

// ReadEvents returns the events from index first on that the ring still has, and the index of the next one.
func (r *Record) ReadEvents(first uint64) (events []Event, next uint64) {
	next = r.eventCount.Load()
	for index := max(first, next-min(next, ringLength)); index < next; index++ {
		packed := r.events[index%ringLength].Load()
		events = append(events, Event{
			BlockTimestamp: protocol.Time(packed >> (delayBits + phaseBits)), DelayMillis: uint32(packed >> phaseBits & maxDelayMillis), Phase: Phase(packed % (1 << phaseBits)),
		})
	}
	return events, next
}

// Writer is the validator's side of a Record. It is safe for concurrent use.
type Writer struct {
	Record *Record
	mutex  sync.Mutex
}

// AddDuration adds duration to task.
func (w *Writer) AddDuration(task Task, duration time.Duration) {
	w.Record.taskNanos[task].Add(int64(duration))
}

// ObserveTask is node.Options.OnTask.
func (w *Writer) ObserveTask(name string, duration time.Duration) {
	if task := slices.Index(taskNames, name); task >= 0 {
		w.AddDuration(Task(task), duration)
	}
}

// ObservePhase is node.Options.OnPhase. It reads the host's clock, which no fault skews.
func (w *Writer) ObservePhase(name string, blockTimestamp protocol.Time) {
	phase := slices.Index(observedPhaseNames, name)
	if phase < 0 {
		return
	}
	delay := min(max(time.Now().UnixMilli()-int64(blockTimestamp), 0), maxDelayMillis)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := w.Record.eventCount.Load()
	w.Record.events[index%ringLength].Store(uint64(blockTimestamp)<<(delayBits+phaseBits) | uint64(delay)<<phaseBits | uint64(phase))
	w.Record.eventCount.Store(index + 1)
}
