package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
)

const (
	streamBufferBytes = 32 << 10
	// streamFlushInterval is the time after which a response that is still reading sends what it has, so that the client does not take
	// a slow archive for a dead validator.
	streamFlushInterval = 500 * time.Millisecond
)

// stream writes a response of any length in bounded memory. Its status is written with the first
// full buffer or flushIfDue, so an early error still becomes a problem response.
type stream struct {
	*bufio.Writer
	call      *call
	mediaType string
	flushTime time.Time
}

func (s *stream) isFlushDue() bool { return time.Since(s.flushTime) >= streamFlushInterval }

// flushIfDue sends the buffered bytes once streamFlushInterval has passed.
func (s *stream) flushIfDue() error {
	if !s.isFlushDue() {
		return nil
	}
	s.flushTime = time.Now()
	if err := s.Flush(); err != nil {
		return err
	}
	return s.call.runBlocking(s.call.flush)
}

// streamOutput is the unbuffered side of a stream.
type streamOutput stream

func (o *streamOutput) Write(data []byte) (int, error) {
	if err := o.call.recheckAccess(); err != nil {
		return 0, err
	}
	if !o.call.hasStarted {
		o.call.startResponse(http.StatusOK, o.mediaType)
	}
	// A large element bypasses the buffer.
	o.call.holdMemory(encodingExpansion * len(data))
	defer o.call.holdMemory(-encodingExpansion * len(data))
	var count int
	err := o.call.runBlocking(func() (err error) {
		// A reader that stalls loses its connection; it holds no lock or worker in the meantime.
		if err = http.NewResponseController(o.call.writer).SetWriteDeadline(time.Now().Add(ioTimeout)); err == nil {
			count, err = o.call.writer.Write(data)
		}
		return err
	})
	return count, err
}

// runBlocking calls wait without the request's worker.
func (c *call) runBlocking(wait func() error) error {
	return c.worker.runBlocking(c.request.Context(), wait)
}

// acquireHistoryWorker is for a route whose response grows with the ledger or the consortium.
func (s *Server) acquireHistoryWorker(c *call) error {
	queue := &cmp.Or(c.limits.shared, c.limits).historyQueue
	if err := s.historyWorkers.checkQueue(queue); err != nil {
		return err
	}
	return c.worker.acquire(c.request.Context(), s.historyWorkers, queue)
}

func (c *call) newStream(mediaType string) *stream {
	output := &stream{call: c, mediaType: mediaType, flushTime: time.Now()}
	output.Writer = bufio.NewWriterSize((*streamOutput)(output), streamBufferBytes)
	return output
}

// writeStream responds with what writeBody writes. It follows acquireStream.
func (c *call) writeStream(mediaType string, writeBody func(*stream) error) error {
	c.holdMemory(streamBufferBytes)
	output := c.newStream(mediaType)
	c.output = output
	if err := writeBody(output); err != nil {
		return err
	}
	c.worker.release()
	return output.Flush()
}

// writeJSONList responds with the JSON object fields, plus the array listName of the elements that
// produceElements emits.
func (c *call) writeJSONList(fields any, listName string, produceElements func(emit func(any) error) error) error {
	return c.writeStream(wire.MediaTypeJSON, func(output *stream) error {
		prefix, err := json.Marshal(fields)
		if err != nil {
			return err
		}
		prefix = prefix[:len(prefix)-1]
		if len(prefix) > 1 {
			prefix = append(prefix, ',')
		}
		// A bufio.Writer keeps its first error, which Encode or Flush returns.
		_, _ = output.WriteString(string(prefix) + `"` + listName + `":[`)
		encoder, separator := json.NewEncoder(output), ""
		err = produceElements(func(element any) error {
			_, _ = output.WriteString(separator)
			separator = ","
			if err := encoder.Encode(element); err != nil {
				return err
			}
			return output.flushIfDue()
		})
		if err == nil {
			_, err = output.WriteString("]}\n")
		}
		return err
	})
}

// chargeReads paces a long response at the caller's read rate.
func (c *call) chargeReads(readCount int) error {
	for limits := c.limits; limits != nil; limits = limits.shared {
		tokenCount := min(readCount, limits.records.Burst())
		if limits.records.AllowN(time.Now(), tokenCount) {
			continue
		}
		if err := c.runBlocking(func() error { return limits.records.WaitN(c.request.Context(), tokenCount) }); err != nil {
			return err
		}
	}
	return nil
}
