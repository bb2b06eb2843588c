package connector

import (
	"context"
	"net"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	throttleInterval = 20 * time.Millisecond
	// throttleMarginBytes is how far the runtime may exceed its soft limit before the connector stops reading.
	throttleMarginBytes = 40 << 20
)

// throttledListener stops reading requests while the process is above the Go runtime's memory limit. net/http holds
// memory for a request before the budget sees it and until its refusal is written, and a connector that is short of CPU
// time reads faster than it refuses.
type throttledListener struct {
	net.Listener
	isPaused atomic.Bool
}

func (l *throttledListener) checkMemory(context.Context) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	l.isPaused.Store(samples[0].Value.Uint64()-samples[1].Value.Uint64() > samples[2].Value.Uint64()+throttleMarginBytes)
}

func (l *throttledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &throttledConnection{TCPConn: connection.(*net.TCPConn), listener: l}, nil
}

type throttledConnection struct {
	*net.TCPConn
	listener *throttledListener
}

// Read waits at most ioTimeout, so that the connection's deadline and its closing take effect.
func (c *throttledConnection) Read(buffer []byte) (int, error) {
	for waited := time.Duration(0); c.listener.isPaused.Load() && waited < ioTimeout; waited += throttleInterval {
		time.Sleep(throttleInterval)
	}
	return c.TCPConn.Read(buffer)
}
