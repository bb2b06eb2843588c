package memory

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/firm/h2server"
)

const (
	// anonymousPercent is the part of the budget that connections without a token keep while requests need memory. Each
	// connection starts without one, so an overloaded connector can still read its first request and refuse it.
	anonymousPercent = 5
	// MaxAnonymousBytes bounds one HTTP/2 connection without a token, with its streams.
	MaxAnonymousBytes = 2 << 20

	// No caller's connection takes the descriptors of the connector's files, or of its connections to each validator.
	fileDescriptors, descriptorsPerValidator = 64, 48
	// minConnections is the least number of callers' connections with which a connector starts.
	minConnections = 64
)

// ComputeMaxConnections returns the number of callers' connections that RLIMIT_NOFILE allows.
func ComputeMaxConnections(validatorCount int) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	descriptorLimit, reservedCount := int(min(limit.Cur, math.MaxInt32)), fileDescriptors+descriptorsPerValidator*validatorCount
	if descriptorLimit < reservedCount+minConnections {
		return 0, fmt.Errorf("RLIMIT_NOFILE is %d, expected at least %d with %d validators", descriptorLimit, reservedCount+minConnections, validatorCount)
	}
	return descriptorLimit - reservedCount, nil
}

// connectionBudget is the part of a Budget that one connection and its HTTP/2 streams hold. Until a request of
// the connection has shown a token, the connection is anonymous, and is closed when others need its memory or descriptor.
type connectionBudget struct {
	budget          *Budget
	socket          net.Conn
	host            string
	isAuthenticated atomic.Bool

	// budget.mutex guards these fields.
	byteCount int
	isEvicted bool
	// element and hostElement are in the lists of anonymousConnections, or nil.
	element, hostElement *list.Element
}

// anonymousConnections has the anonymous connections that hold memory, with the oldest first.
type anonymousConnections struct {
	all       list.List
	byHost    map[string]*list.List
	byteCount int
}

func (a *anonymousConnections) add(connection *connectionBudget) {
	if a.byHost == nil {
		a.byHost = make(map[string]*list.List)
	}
	if a.byHost[connection.host] == nil {
		a.byHost[connection.host] = list.New()
	}
	connection.element, connection.hostElement = a.all.PushBack(connection), a.byHost[connection.host].PushBack(connection)
}

func (a *anonymousConnections) remove(connection *connectionBudget) {
	if connection.element == nil {
		return
	}
	a.all.Remove(connection.element)
	ofHost := a.byHost[connection.host]
	if ofHost.Remove(connection.hostElement); ofHost.Len() == 0 {
		delete(a.byHost, connection.host)
	}
	connection.element, connection.hostElement, a.byteCount = nil, nil, a.byteCount-connection.byteCount
}

// selectVictim returns the oldest connection. A requester whose host has more than the mean count gets its host's
// oldest, so that one host's flood closes no connection of another.
func (a *anonymousConnections) selectVictim(requester *connectionBudget) *connectionBudget {
	candidates := &a.all
	if requester != nil {
		if ofHost := a.byHost[requester.host]; ofHost != nil && ofHost.Len()*len(a.byHost) > a.all.Len() {
			candidates = ofHost
		}
	}
	return candidates.Front().Value.(*connectionBudget)
}

// reclaimMemory reports whether addedBytes fit within percent of the budget. It closes anonymous connections if that
// makes them fit. requester is nil unless it is anonymous itself. It requires b.mutex.
func (b *Budget) reclaimMemory(addedBytes, percent int, requester *connectionBudget) bool {
	maxUsedBytes, reclaimableBytes := b.Limit/100*percent-addedBytes, b.anonymous.byteCount
	if requester == nil {
		reclaimableBytes = max(0, reclaimableBytes-b.Limit/100*anonymousPercent)
	}
	if b.usedBytes-reclaimableBytes > maxUsedBytes {
		return false
	}
	for b.usedBytes > maxUsedBytes {
		b.anonymous.selectVictim(requester).evict()
	}
	return true
}

// reclaimDescriptor reports whether the new connection requester fits MaxConnections. It closes an anonymous connection
// if that makes it fit. It requires b.mutex.
func (b *Budget) reclaimDescriptor(requester *connectionBudget) bool {
	if b.connectionCount >= b.MaxConnections && b.anonymous.all.Len() > 0 {
		b.anonymous.selectVictim(requester).evict()
	}
	return b.connectionCount < b.MaxConnections
}

// evict requires budget.mutex.
func (c *connectionBudget) evict() {
	c.budget.connectionCount--
	c.budget.anonymous.remove(c)
	c.budget.usedBytes, c.isEvicted = c.budget.usedBytes-c.byteCount, true
	socket := c.socket
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		socket = secured.NetConn() // The alert that closes TLS would wait for a peer that does not read.
	}
	_ = socket.Close()
}

func (b *Budget) getConnectionBudget(socket net.Conn) *connectionBudget {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.connections == nil {
		b.connections = make(map[net.Conn]*connectionBudget)
	}
	if b.connections[socket] == nil {
		host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
		b.connections[socket] = &connectionBudget{budget: b, socket: socket, host: host}
	}
	return b.connections[socket]
}

func (b *Budget) GetStreamBudget(socket net.Conn) h2server.Budget {
	return b.getConnectionBudget(socket)
}

// TryAcquire implements h2server.Budget.
func (c *connectionBudget) TryAcquire(byteCount int) bool {
	b := c.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isAnonymous := !c.isAuthenticated.Load()
	var requester *connectionBudget
	if isAnonymous {
		requester = c
	}
	if c.byteCount == 0 && !c.isEvicted && !b.reclaimDescriptor(c) {
		c.addBytes(0)
		return false
	}
	// reclaimMemory may evict c.
	if c.isEvicted || isAnonymous && c.byteCount+byteCount > MaxAnonymousBytes || !b.reclaimMemory(byteCount, connectionPercent, requester) || c.isEvicted {
		c.addBytes(0)
		return false
	}
	if isAnonymous && c.element == nil {
		b.anonymous.add(c)
	}
	c.addBytes(byteCount)
	return true
}

// Release implements h2server.Budget.
func (c *connectionBudget) Release(byteCount int) {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	c.addBytes(-min(byteCount, c.byteCount))
}

// addBytes forgets a connection that then holds no memory. It requires budget.mutex.
func (c *connectionBudget) addBytes(byteCount int) {
	b := c.budget
	if !c.isEvicted {
		b.usedBytes += byteCount
		// min gives 1 for a connection that holds memory.
		b.connectionCount += min(c.byteCount+byteCount, 1) - min(c.byteCount, 1)
	}
	c.byteCount += byteCount
	if c.element != nil {
		b.anonymous.byteCount += byteCount
	}
	if c.byteCount == 0 {
		b.anonymous.remove(c)
		delete(b.connections, c.socket)
	}
}

// TrackConnection is an http.Server.ConnState that closes a connection for which the budget has no room.
func (b *Budget) TrackConnection(socket net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if !b.getConnectionBudget(socket).TryAcquire(ConnectionBytes) {
			_ = socket.Close()
		}
	case http.StateClosed, http.StateHijacked:
		b.getConnectionBudget(socket).Release(ConnectionBytes)
	}
}

type connectionBudgetKey struct{}

// AddConnectionToContext is an http.Server.ConnContext.
func (b *Budget) AddConnectionToContext(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionBudgetKey{}, b.getConnectionBudget(socket))
}

// MarkAuthenticated protects the connection of a request with ctx from eviction.
func MarkAuthenticated(ctx context.Context) {
	if c, _ := ctx.Value(connectionBudgetKey{}).(*connectionBudget); c != nil && !c.isAuthenticated.Load() {
		c.budget.mutex.Lock()
		defer c.budget.mutex.Unlock()
		c.isAuthenticated.Store(true)
		c.budget.anonymous.remove(c)
	}
}
