package connector

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"
)

const maxIdleWorkers = 256

// workerPool runs functions on goroutines whose stacks have already grown. It starts a worker whenever none is idle,
// so a function may block.
type workerPool struct {
	tasks     chan *task
	stopped   <-chan struct{}
	idleCount atomic.Int64
}

type task struct {
	run  func()
	done chan struct{}
	// panicValue is set if run panicked.
	panicValue any
}

// run returns after function, and repeats its panic, so that net/http ends only that request.
func (p *workerPool) run(function func()) {
	next := &task{run: function, done: make(chan struct{})}
	select {
	case p.tasks <- next:
	default:
		go p.serveTasks(next)
	}
	if <-next.done; next.panicValue != nil {
		panic(next.panicValue)
	}
}

func (p *workerPool) serveTasks(next *task) {
	for next != nil {
		next.execute()
		if next = nil; p.idleCount.Add(1) <= maxIdleWorkers {
			select {
			case next = <-p.tasks:
			case <-p.stopped:
			}
		}
		p.idleCount.Add(-1)
	}
}

func (t *task) execute() {
	defer close(t.done)
	defer func() {
		if cause := recover(); cause != nil {
			t.panicValue = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
	}()
	t.run()
}
