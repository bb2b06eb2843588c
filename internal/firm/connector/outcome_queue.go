package connector

import (
	"cmp"
	"slices"
	"sync"
)

// outcomeQueue finishes the oldest payments first. A block resolves tens of thousands at once, and their responses take
// most of a second of CPU time. In any other order, that time adds to the longest waits.
type outcomeQueue struct {
	maxWorkerCount int

	mutex sync.Mutex
	// ready has the groups with tasks, newest first.
	ready        []*outcomeGroup
	workerCount  int
	lastSequence uint64
}

// outcomeGroup has the outcomes of payments that were sent together.
type outcomeGroup struct {
	queue      *outcomeQueue
	sequence   uint64
	tasks      []func()
	unfinished sync.WaitGroup
}

func (q *outcomeQueue) newGroup() *outcomeGroup {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lastSequence++
	return &outcomeGroup{queue: q, sequence: q.lastSequence}
}

// addTask runs task, which must not block, after the queued tasks of older groups have started.
func (g *outcomeGroup) addTask(task func()) {
	q := g.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if g.tasks = append(g.tasks, task); len(g.tasks) > 1 {
		return
	}
	g.unfinished.Add(1)
	index, _ := slices.BinarySearchFunc(q.ready, g, func(a, b *outcomeGroup) int { return cmp.Compare(b.sequence, a.sequence) })
	if q.ready = slices.Insert(q.ready, index, g); q.workerCount < q.maxWorkerCount {
		q.workerCount++
		go q.runWorker()
	}
}

// waitForTasks must not run concurrently with addTask.
func (g *outcomeGroup) waitForTasks() { g.unfinished.Wait() }

func (q *outcomeQueue) runWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.ready) > 0 {
		lastIndex := len(q.ready) - 1
		oldest := q.ready[lastIndex]
		tasks := oldest.tasks
		q.ready, oldest.tasks = slices.Delete(q.ready, lastIndex, lastIndex+1), nil
		q.mutex.Unlock()
		for _, task := range tasks {
			task()
		}
		oldest.unfinished.Done()
		q.mutex.Lock()
	}
	q.workerCount--
}
