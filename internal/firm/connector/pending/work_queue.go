package pending

import "sync"

// WorkQueue runs tasks that read the ledger, oldest first. A block can end tens of thousands of transfers, whose goroutines would
// exceed a connector's memory. The zero value is ready for use.
type WorkQueue struct {
	mutex       sync.Mutex
	tasks       []func()
	workerCount int
}

// Add does not block.
func (q *WorkQueue) Add(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks = append(q.tasks, task); q.workerCount < maxConcurrentReads {
		q.workerCount++
		go q.runWorker()
	}
}

func (q *WorkQueue) runWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.tasks) > 0 {
		task := q.tasks[0]
		q.tasks[0], q.tasks = nil, q.tasks[1:]
		q.mutex.Unlock()
		task()
		q.mutex.Lock()
	}
	q.workerCount--
}
