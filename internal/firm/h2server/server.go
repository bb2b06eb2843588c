// Package h2server serves HTTP/2 (RFC 9113) to an http.Handler that can detach from a request and answer it later.
//
// net/http keeps a goroutine and 9 KiB of heap for each open request, and takes them before a handler can refuse it.
// Here a detached request keeps about 500 bytes, and a Budget covers every connection and stream from its first frame.
// Frames and header compression are those of golang.org/x/net/http2. There is no push, priority, CONNECT or response
// trailer. See journal/decisions/connector-http2.md.
package h2server

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const (
	// maxStartingHandlers makes connections stop reading while the handlers are short of CPU time.
	maxStartingHandlers = 64
	maxIdleWorkers      = 256
)

// Budget bounds memory.
type Budget interface {
	// TryAcquire reports whether it has reserved byteCount.
	TryAcquire(byteCount int) bool
	Release(byteCount int)
}

// Server serves the HTTP/2 connections of an http.Server. Set every field before Attach.
type Server struct {
	// GetBudget returns the budget of a connection and its streams. The server closes a new connection that the budget
	// cannot cover, and refuses such a stream with REFUSED_STREAM.
	GetBudget func(net.Conn) Budget
	// BaseContext is the parent of each request's context. Its end also ends the idle workers.
	BaseContext context.Context
	// MaxStreams bounds the open requests of one connection.
	MaxStreams uint32
	// IOTimeout bounds the arrival of a request's body, and each Write of a response.
	IOTimeout time.Duration
	Logger    *slog.Logger

	handler        http.Handler
	connContext    func(context.Context, net.Conn) context.Context
	idleTimeout    time.Duration
	maxHeaderBytes int

	starting  chan struct{}
	tasks     chan *stream
	idleCount atomic.Int64

	mutex       sync.Mutex
	connections map[*connection]struct{}
	isStopping  bool
	running     sync.WaitGroup
}

// Attach makes server pass its HTTP/2 connections to s, with TLS or with prior knowledge. s takes the Handler,
// IdleTimeout and MaxHeaderBytes of server, which must be set, and its ConnContext.
func (s *Server) Attach(server *http.Server) {
	s.handler, s.idleTimeout, s.maxHeaderBytes = server.Handler, server.IdleTimeout, server.MaxHeaderBytes
	s.connContext = server.ConnContext
	s.starting, s.tasks, s.connections = make(chan struct{}, maxStartingHandlers), make(chan *stream), make(map[*connection]struct{})
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){
		http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, _ http.Handler) {
			s.serveConnection(socket, socket, http2.ClientPreface)
		},
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// net/http reads the first half of the preface as a request.
		if request.Method != "PRI" || request.RequestURI != "*" || request.ProtoMajor != 2 || request.TLS != nil {
			s.handler.ServeHTTP(writer, request)
		} else if socket, buffers, err := http.NewResponseController(writer).Hijack(); err == nil {
			_, rest, _ := strings.Cut(http2.ClientPreface, "\r\n\r\n")
			s.serveConnection(socket, io.MultiReader(io.LimitReader(buffers, int64(buffers.Reader.Buffered())), socket), rest)
		}
	})
	server.RegisterOnShutdown(s.startShutdown)
}

func (s *Server) serveConnection(socket net.Conn, input io.Reader, preface string) {
	defer socket.Close()
	budget := s.GetBudget(socket)
	if !budget.TryAcquire(connectionBytes) {
		return
	}
	defer budget.Release(connectionBytes)
	reader, received := bufio.NewReaderSize(input, maxFrameBytes), make([]byte, len(preface))
	_ = socket.SetReadDeadline(time.Now().Add(s.IOTimeout))
	if _, err := io.ReadFull(reader, received); err != nil || string(received) != preface {
		return
	}
	_ = socket.SetReadDeadline(time.Time{})
	c := newConnection(s, socket, reader)
	c.budget = budget
	s.mutex.Lock()
	if s.isStopping {
		s.mutex.Unlock()
		return
	}
	s.connections[c] = struct{}{}
	s.running.Add(1)
	s.mutex.Unlock()
	defer s.running.Done()
	c.serve()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

func (s *Server) startShutdown() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopping = true
	for c := range s.connections {
		c.mutex.Lock()
		c.sendGoAway(http2.ErrCodeNo)
		c.mutex.Unlock()
	}
}

// Shutdown refuses new requests, and returns once the open ones have their responses. If ctx ends first, it closes
// their connections. http.Server.Shutdown does not wait for connections without TLS.
func (s *Server) Shutdown(ctx context.Context) {
	s.startShutdown()
	defer context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for c := range s.connections {
			_ = c.socket.Close()
		}
	})()
	s.running.Wait()
}

// startHandler prefers a worker whose stack has already grown, and starts one if none is idle, so a handler may block.
func (s *Server) startHandler(opened *stream) {
	s.starting <- struct{}{}
	select {
	case s.tasks <- opened:
	default:
		go s.runWorker(opened)
	}
}

func (s *Server) runWorker(next *stream) {
	for next != nil {
		<-s.starting
		next.runHandler()
		if next = nil; s.idleCount.Add(1) <= maxIdleWorkers {
			select {
			case next = <-s.tasks:
			case <-s.BaseContext.Done():
			}
		}
		s.idleCount.Add(-1)
	}
}
