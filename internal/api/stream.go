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

// writeStream responds with what writeBody writes.
func (c *call) writeStream(mediaType string, writeBody func(*stream) error) error {
	if !c.limits.streams.tryAcquire(1) {
		return newProblem(client.CodeRateLimited, "the caller has more than %d concurrent feeds, statements and lists", c.limits.streams.limit)
	}
	defer c.limits.streams.release(1)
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
	return c.limits.reads.WaitN(c.request.Context(), min(readCount, c.limits.reads.Burst()))
}
