package api

import (
	"bufio"
	"encoding/json"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

const streamBufferBytes = 32 << 10

// stream writes a response of any length in bounded memory. Its status is written with the first
// full buffer, so an early error still becomes a problem response.
type stream struct {
	*bufio.Writer
	call      *call
	mediaType string
}

// streamOutput is the unbuffered side of a stream.
type streamOutput stream

func (o *streamOutput) Write(data []byte) (int, error) {
	if !o.call.hasStarted {
		o.call.startResponse(http.StatusOK, o.mediaType)
	}
	// A reader that stalls loses its connection; it holds no lock in the meantime.
	if err := http.NewResponseController(o.call.writer).SetWriteDeadline(time.Now().Add(ioTimeout)); err != nil {
		return 0, err
	}
	return o.call.writer.Write(data)
}

// acquireStream counts the request against the caller's streams until it ends. A route calls it before it
// reads a page of history, so that the quota bounds the memory of those pages.
func (c *call) acquireStream() error {
	if c.hasStream = c.hasStream || c.limits.streams.tryAcquire(1); !c.hasStream {
		return newProblem(client.CodeRateLimited, "too many concurrent feeds, statements, receipts and lists; the caller's limit is %d", c.limits.streams.limit)
	}
	return nil
}

func (c *call) releaseStream() {
	if c.hasStream {
		c.limits.streams.release(1)
	}
}

// writeStream responds with what writeBody writes.
func (c *call) writeStream(mediaType string, writeBody func(*stream) error) error {
	if err := c.acquireStream(); err != nil {
		return err
	}
	output := &stream{call: c, mediaType: mediaType}
	output.Writer = bufio.NewWriterSize((*streamOutput)(output), streamBufferBytes)
	if err := writeBody(output); err != nil {
		return err
	}
	return output.Flush()
}

// writeJSONList responds with the JSON object fields, plus the array listName of the elements that
// produceElements emits.
func (c *call) writeJSONList(fields any, listName string, produceElements func(emit func(any) error) error) error {
	return c.writeStream(client.MediaTypeJSON, func(output *stream) error {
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
			return encoder.Encode(element)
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
		if err := limits.records.WaitN(c.request.Context(), min(readCount, limits.records.Burst())); err != nil {
			return err
		}
	}
	return nil
}
