package api

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"math/bits"
	"sync"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
)

func newBodyTooLargeProblem() *wire.Problem {
	return newProblem(wire.CodeBodyTooLarge, "the body exceeds %d bytes; send fewer transactions in each request", wire.MaxRequestBytes)
}

// initialBodyBytes is the first buffer for a body of unknown length.
const initialBodyBytes = 4 << 10

// bodyExpansion covers a body's buffer, and the transactions that are decoded from it.
const bodyExpansion = 4

// bodyBuffers has a pool for each power of two of capacity. Nothing decoded from a body aliases it.
var bodyBuffers [32]sync.Pool

// growBody moves body to a pooled buffer with room for capacity bytes.
func (s *submission) growBody(body []byte, capacity int) []byte {
	class := bits.Len(uint(capacity - 1))
	buffer, isPooled := bodyBuffers[class].Get().(*[]byte)
	if !isPooled {
		buffer = new(make([]byte, 0, 1<<class))
	}
	s.bodyBuffer = buffer
	return append(*buffer, body...)
}

// readBody charges the body's memory to the caller until releaseBody. A body of unknown length is
// charged as it arrives.
func (s *submission) readBody() ([]byte, error) {
	var body []byte
	capacity := int(s.request.ContentLength)
	if capacity < 0 {
		capacity = initialBodyBytes
	}
	for {
		if err := s.acquireBodyBytes(capacity); err != nil {
			return nil, err
		}
		// The spare byte shows whether the body continues.
		body = s.growBody(body, capacity+1)
		count, err := readUntilFull(s.request.Body, body[len(body):capacity+1])
		body = body[:len(body)+count]
		switch {
		case len(body) > wire.MaxRequestBytes:
			return nil, newBodyTooLargeProblem()
		case errors.Is(err, io.EOF):
			s.hasReadBody = true
			return body, nil
		case err != nil:
			return nil, newProblem(wire.CodeUnavailable, "the body did not arrive: %v", err)
		}
		capacity = min(2*capacity, wire.MaxRequestBytes)
	}
}

// readUntilFull is io.ReadFull, but returns the reader's own error: that function reports both the end
// of a short body and a truncated body as io.ErrUnexpectedEOF.
func readUntilFull(reader io.Reader, buffer []byte) (count int, err error) {
	for count < len(buffer) && err == nil {
		var readCount int
		readCount, err = reader.Read(buffer[count:])
		count += readCount
	}
	return count, err
}

// acquireBodyBytes raises the request's charge to byteCount.
func (s *submission) acquireBodyBytes(byteCount int) error {
	return s.server.acquireLimit(s.call, func(limits *callerLimits) error {
		if !limits.bodyBytes.tryAcquire(byteCount - s.bodyBytes) {
			return newProblem(wire.CodeOverloaded, "too many request bodies are being processed")
		}
		s.holdPage(bodyExpansion * byteCount)
		s.bodyBytes, s.bodyQuota = byteCount, &limits.bodyBytes
		return nil
	})
}

func (s *submission) releaseBody() {
	s.holdPage(0)
	if s.bodyQuota != nil {
		s.bodyQuota.release(s.bodyBytes)
	}
	if s.bodyBuffer != nil {
		bodyBuffers[bits.Len(uint(cap(*s.bodyBuffer)-1))].Put(s.bodyBuffer)
		s.bodyBuffer = nil
	}
}

// decodeSubmitRequest returns the encoded transactions of a request body.
func decodeSubmitRequest(body []byte) ([][]byte, error) {
	// Base64 has no comma, so this bounds the length of the array before it is allocated.
	if bytes.Count(body, []byte(",")) >= wire.MaxRequestTransactions {
		return nil, newProblem(wire.CodeBodyTooLarge, "the body has more than %d elements", wire.MaxRequestTransactions)
	}
	var request wire.SubmitRequest
	err := strictjson.Unmarshal(body, &request)
	_, isBase64Error := errors.AsType[base64.CorruptInputError](err)
	const expectedForm = `{"transactions": ["<base64 of a signed transaction>", ...]}`
	switch {
	case err != nil && !json.Valid(body):
		return nil, newProblem(wire.CodeMalformedJSON, "the body is not one JSON value: %.200v", err)
	case isBase64Error:
		return nil, newProblem(wire.CodeInvalidRequest, "an element of transactions is not standard base64 with padding: %v", err)
	case err != nil:
		return nil, newProblem(wire.CodeInvalidRequest, "the body is not of the form %s: %.200v", expectedForm, err)
	case len(request.Transactions) == 0:
		return nil, newProblem(wire.CodeInvalidRequest, "the body has no transaction, expected %s", expectedForm)
	}
	return request.Transactions, nil
}
