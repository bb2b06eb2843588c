package nodetest

import (
	"context"
	"net"
	"sync"
)

// pipeListener is an in-memory net.Listener. A goroutine that waits for a real socket would stop virtual time.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

var loopbackAddress = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}

// loopbackConnection has the peer address that gives operator access.
type loopbackConnection struct{ net.Conn }

func (loopbackConnection) RemoteAddr() net.Addr { return loopbackAddress }

func newPipeListener() *pipeListener {
	return &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *pipeListener) dial(ctx context.Context, _, _ string) (net.Conn, error) {
	clientEnd, serverEnd := net.Pipe()
	select {
	case l.connections <- loopbackConnection{serverEnd}:
		return clientEnd, nil
	case <-l.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) isClosed() bool {
	select {
	case <-l.closed:
		return true
	default:
		return false
	}
}

func (l *pipeListener) Addr() net.Addr { return loopbackAddress }
