package simulation

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// task is a message delivery or, if run is set, a function call.
type task struct {
	at       time.Duration
	sequence uint64
	// process is nil for a task of the simulator. Otherwise the task waits while the process is paused.
	process *process
	run     func()
	message consensus.Message
	size    int32
	from    protocol.ValidatorID
}

func (t *task) isBefore(other *task) bool {
	return t.at < other.at || t.at == other.at && t.sequence < other.sequence
}

// taskQueue is a 4-ary min-heap. Unlike container/heap, it allocates nothing for each task.
type taskQueue struct {
	tasks    []task
	sequence uint64
}

func (q *taskQueue) push(added task) {
	q.sequence++
	added.sequence = q.sequence
	q.tasks = append(q.tasks, added)
	index := len(q.tasks) - 1
	for ; index > 0 && added.isBefore(&q.tasks[(index-1)/4]); index = (index - 1) / 4 {
		q.tasks[index] = q.tasks[(index-1)/4]
	}
	q.tasks[index] = added
}

func (q *taskQueue) pop() task {
	count := len(q.tasks) - 1
	first, moved := q.tasks[0], q.tasks[count]
	index := 0
	for 4*index+1 < count {
		earliest := 4*index + 1
		for child := earliest + 1; child < min(4*index+5, count); child++ {
			if q.tasks[child].isBefore(&q.tasks[earliest]) {
				earliest = child
			}
		}
		if !q.tasks[earliest].isBefore(&moved) {
			break
		}
		q.tasks[index], index = q.tasks[earliest], earliest
	}
	q.tasks[index] = moved
	q.tasks[count] = task{}
	q.tasks = q.tasks[:count]
	return first
}
