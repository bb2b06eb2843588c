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
func (b *submission) growBody(body []byte, capacity int) []byte {
	class := bits.Len(uint(capacity - 1))
	buffer, isPooled := bodyBuffers[class].Get().(*[]byte)
	if !isPooled {
		buffer = new(make([]byte, 0, 1<<class))
	}
	b.bodyBuffer = buffer
	return append(*buffer, body...)
}

// readBody charges the body's memory to the caller until releaseBody. A body of unknown length is
// charged as it arrives.
func (b *submission) readBody() ([]byte, error) {
	var body []byte
	capacity := int(b.request.ContentLength)
	if capacity < 0 {
		capacity = initialBodyBytes
	}
	for {
		if err := b.acquireBodyBytes(capacity); err != nil {
			return nil, err
		}
		// The spare byte shows whether the body continues.
		body = b.growBody(body, capacity+1)
		count, err := readUntilFull(b.request.Body, body[len(body):capacity+1])
		body = body[:len(body)+count]
		switch {
		case len(body) > wire.MaxRequestBytes:
			return nil, newBodyTooLargeProblem()
		case errors.Is(err, io.EOF):
			b.hasReadBody = true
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
func (b *submission) acquireBodyBytes(byteCount int) error {
	return b.server.acquireLimit(b.call, func(limits *callerLimits) error {
		if !limits.bodyBytes.tryAcquire(byteCount - b.bodyBytes) {
			return newProblem(wire.CodeOverloaded, "too many request bodies are being processed")
		}
		b.holdPage(bodyExpansion * byteCount)
		b.bodyBytes, b.bodyQuota = byteCount, &limits.bodyBytes
		return nil
	})
}

func (b *submission) releaseBody() {
	b.holdPage(0)
	if b.bodyQuota != nil {
		b.bodyQuota.release(b.bodyBytes)
	}
	if b.bodyBuffer != nil {
		bodyBuffers[bits.Len(uint(cap(*b.bodyBuffer)-1))].Put(b.bodyBuffer)
		b.bodyBuffer = nil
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
