package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

// Estimates of the CPU time for a client's input.
const (
	// socketCallCost is that of a read or a write, and frameCost that of an HTTP/2 frame.
	socketCallCost, frameCost = 10 * time.Microsecond, 10 * time.Microsecond
	// requestCost is that of a refusal. The limits on requests bound the rest.
	requestCost = 30 * time.Microsecond
	byteCost    = 10 * time.Nanosecond
	// recordCost is that of a TLS record, and fieldCost that of a header field, which can be one byte of HTTP/2.
	recordCost, fieldCost = 5 * time.Microsecond, 100 * time.Nanosecond
	// maxHeaderFields is the number after which net/http only skips the fields of an HTTP/2 request.
	maxHeaderFields = maxHeaderBytes / 32
)

// handshakeAnswerTimeout ends a handshake that the server has not answered, before it spends time on a client that gives up.
const handshakeAnswerTimeout = readHeaderTimeout / 2

// ciphertextSocket is below a connection's TLS. It charges the memory of the handshake for the life of the connection. The
// computations of the handshake, which are between its reads and writes, run within budget.
type ciphertextSocket struct {
	net.Conn
	origin       *connection
	budget       *cpuBudget
	hasHandshake atomic.Bool
	// answerDeadline applies until isAnswered, which the first write sets.
	answerDeadline time.Time
	isAnswered     bool
	// finishWork is not nil during a computation, which began at startTime.
	finishWork func(time.Duration)
	startTime  time.Time
}

func (s *ciphertextSocket) startComputation() (err error) {
	ctx := s.origin.lifetime
	if !s.isAnswered {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, s.answerDeadline)
		defer cancel()
	}
	if s.finishWork, err = s.budget.startWork(ctx, workSource{getHostPrefix(s.origin.address), s.isAnswered}); err != nil {
		return &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded} // net/http closes without a response
	}
	s.startTime = time.Now()
	return nil
}

func (s *ciphertextSocket) finishComputation() {
	if s.finishWork != nil {
		s.finishWork(socketCallCost + time.Since(s.startTime))
		s.finishWork = nil
	}
}

func (s *ciphertextSocket) Read(buffer []byte) (int, error) {
	s.finishComputation()
	count, err := s.Conn.Read(buffer)
	switch {
	case count == 0:
		return 0, err
	case s.hasHandshake.Load():
		return count, cmp.Or(err, s.origin.payForInput(socketCallCost+time.Duration(count)*byteCost))
	}
	s.origin.chargeMemory(handshakeExpansion * count)
	if err := s.startComputation(); err != nil {
		return 0, err
	}
	return count, err
}

func (s *ciphertextSocket) Write(data []byte) (int, error) {
	if s.hasHandshake.Load() {
		return s.Conn.Write(data)
	}
	s.finishComputation()
	count, err := s.Conn.Write(data)
	if s.isAnswered = true; err == nil {
		err = s.startComputation()
	}
	return count, err
}

// runHandshake answers an HTTP request without TLS as net/http does.
func (s *ciphertextSocket) runHandshake() error {
	err := s.origin.tls.Handshake()
	s.finishComputation()
	if cause, isRecordError := errors.AsType[tls.RecordHeaderError](err); isRecordError && cause.Conn != nil {
		// Write would start a computation that no call here finishes.
		_, _ = io.WriteString(s.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n") // the client is gone
		_ = cause.Conn.Close()
	}
	if err == nil {
		s.hasHandshake.Store(true)
		s.origin.table.identifyConnection(s.origin)
	}
	return err
}

// payForInput waits until the budget of TLS clients without a credential admits cost, or the connection is closed.
func (c *connection) payForInput(cost time.Duration) error {
	if cost == 0 || c.tls == nil || c.isMember.Load() {
		return nil
	}
	finish, err := c.table.publicInput.startWork(c.lifetime, workSource{host: getHostPrefix(c.address)})
	if err == nil {
		finish(cost)
	}
	return err
}

// bodyByteCredit exempts the frames of large bodies from yieldForInput. They wait for a worker instead.
const bodyByteCredit = 4 * time.Nanosecond

// yieldForInput lets the runnable goroutines run before net/http gets a member's request, or as much of other input. Otherwise a firm's
// thousands of requests would all be runnable at once, and each step of consensus would wait behind them.
func (s *meteredSocket) yieldForInput(byteCount int) error {
	budget := s.origin.firmInput.Load()
	if budget == nil {
		return nil
	}
	if s.unyieldedCost = max(s.unyieldedCost+s.inputCost-time.Duration(byteCount)*bodyByteCredit, 0); s.unyieldedCost < requestCost {
		return nil
	}
	finish, err := budget.startWork(s.origin.lifetime, workSource{host: getHostPrefix(s.origin.address)})
	if err == nil {
		runtime.Gosched()
		finish(s.unyieldedCost)
		s.unyieldedCost = 0
	}
	return err
}
