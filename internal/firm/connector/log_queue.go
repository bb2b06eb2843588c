package connector

import "sync"

// maxQueuedLogCalls bounds the memory of a logQueue whose logger is blocked.
const maxQueuedLogCalls = 256

// logQueue runs calls of a logger in order, in another goroutine, so that a blocked output delays no task or response.
type logQueue struct {
	mutex sync.Mutex
	calls []func()
}

// addCall drops writeLog if the queue has maxQueuedLogCalls.
func (q *logQueue) addCall(writeLog func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.calls) == 0 {
		go q.runCalls()
	}
	if len(q.calls) < maxQueuedLogCalls {
		q.calls = append(q.calls, writeLog)
	}
}

func (q *logQueue) runCalls() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.calls) > 0; q.calls = q.calls[1:] {
		writeLog := q.calls[0]
		q.mutex.Unlock()
		writeLog()
		q.mutex.Lock()
	}
}
