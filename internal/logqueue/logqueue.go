// Package logqueue decouples a server from the reader of its log, so that a blocked reader delays no task or response.
package logqueue

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// maxQueuedBytes bounds the memory of a Writer whose output is blocked.
	maxQueuedBytes = 1 << 20
	// flushTimeout bounds the delay that a blocked output adds to the exit of the process.
	flushTimeout = time.Second
)

// Writer passes lines to its output in order, in another goroutine. It is safe for concurrent use.
type Writer struct {
	output io.Writer

	mutex sync.Mutex
	// lines includes the one that is being written.
	lines            [][]byte
	queuedBytes      int
	droppedLineCount uint64
	// drained is closed once lines is empty.
	drained chan struct{}
}

// New returns a Writer for output. It has no goroutine while it is empty.
func New(output io.Writer) *Writer {
	w := &Writer{output: output, drained: make(chan struct{})}
	close(w.drained)
	return w
}

// Write queues one line, or drops all of it if the queue is full. It neither blocks nor fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedLineCount++
		return len(line), nil
	}
	if len(w.lines) == 0 {
		w.drained = make(chan struct{})
		go w.writeLines()
	}
	w.lines = append(w.lines, slices.Clone(line))
	w.queuedBytes += len(line)
	return len(line), nil
}

func (w *Writer) writeLines() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.mutex.Unlock()
		_, err := w.output.Write(line)
		w.mutex.Lock()
		if err != nil {
			w.droppedLineCount++
		}
		w.lines[0] = nil
		w.lines = w.lines[1:]
		w.queuedBytes -= len(line)
	}
	close(w.drained)
}

// Flush waits until the queue is empty, or for flushTimeout.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}

// CountDroppedLines returns the number of lines that found the queue full, or that the output refused.
func (w *Writer) CountDroppedLines() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedLineCount
}
