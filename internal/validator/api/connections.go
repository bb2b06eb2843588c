package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// The bounds on connections, where the limit on file descriptors allows them.
const (
	maxPublicConnections   = 2048
	maxMemberConnections   = 4096
	maxOperatorConnections = 16384
)

// connection is the origin of requests. Its listener decides the access, never a request's own fields.
type connection struct {
	socket net.Conn
	// tls is nil on the listener without TLS.
	tls     *tls.Conn
	address netip.Addr
	// operatorErr is nil for a connection without TLS that has operator access, and otherwise says why it has none.
	operatorErr error

	// isMember is set once the connection counts against a firm.
	isMember atomic.Bool
	// The table's mutex guards the rest. pool is nil once the connection is closed.
	pool    *connectionPool
	owner   connectionOwner
	element *list.Element
}

type connectionKey struct{}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// connectionOwner is a firm in the members' pool, and a host in the others.
type connectionOwner struct {
	firm protocol.FirmID
	host netip.Prefix
}

// connectionPool divides a number of connections among owners. Above that number, the owner with the
// most connections loses its oldest. So no owner can keep out one that has fewer.
type connectionPool struct {
	name         string
	limit, count int
	owners       map[connectionOwner]*list.List // of *connection, oldest first
	warnings     rate.Sometimes
}

// connectionTable keeps the API under half of the process's file descriptors; storage needs the others.
// A TLS connection is in the public pool until a request on it authenticates a firm.
type connectionTable struct {
	logger *slog.Logger
	// operatorUserIDs are the local users whose connections without TLS have operator access.
	operatorUserIDs []int
	openCounts      *prometheus.GaugeVec
	closedCounts    *prometheus.CounterVec

	mutex                     sync.Mutex
	public, members, operator *connectionPool
	connections               map[net.Conn]*connection
}

func readDescriptorLimit() (uint64, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return limit.Cur, nil
}

func newConnectionTable(descriptorLimit uint64, logger *slog.Logger) *connectionTable {
	t := &connectionTable{
		logger: logger, connections: make(map[net.Conn]*connection),
		openCounts: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "dovetail_api_connections",
			Help: "Open API connections, by pool: public, member or operator.",
		}, []string{"pool"}),
		closedCounts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dovetail_api_evicted_connections_total",
			Help: "API connections that were closed because their pool was full.",
		}, []string{"pool"}),
	}
	newPool := func(name string, limit uint64) *connectionPool {
		t.openCounts.WithLabelValues(name)
		t.closedCounts.WithLabelValues(name)
		return &connectionPool{name: name, limit: int(limit), owners: make(map[connectionOwner]*list.List), warnings: rate.Sometimes{Interval: time.Minute}}
	}
	t.public = newPool("public", min(descriptorLimit/8, maxPublicConnections))
	t.members = newPool("member", min(descriptorLimit/4, maxMemberConnections))
	t.operator = newPool("operator", min(descriptorLimit/8, maxOperatorConnections))
	return t
}

// addConnection is an http.Server.ConnContext.
func (t *connectionTable) addConnection(ctx context.Context, accepted net.Conn) context.Context {
	peer, _ := netip.ParseAddrPort(accepted.RemoteAddr().String()) // the zero address is not loopback
	c, pool := &connection{socket: accepted, address: peer.Addr()}, t.operator
	if tlsConnection, isTLS := accepted.(*tls.Conn); isTLS {
		c.socket, c.tls, pool = tlsConnection.NetConn(), tlsConnection, t.public
	} else if c.operatorErr = t.checkOperator(accepted); c.operatorErr != nil {
		pool = t.public
	}
	t.mutex.Lock()
	t.connections[accepted] = c
	evicted := t.insertConnection(c, pool, connectionOwner{host: getHostPrefix(c.address)})
	t.mutex.Unlock()
	t.closeEvicted(pool, evicted)
	return context.WithValue(ctx, connectionKey{}, c)
}

// checkOperator returns an error unless the kernel names an operator as the owner of the connection's other end.
func (t *connectionTable) checkOperator(accepted net.Conn) error {
	socket, isTCP := accepted.(*net.TCPConn)
	if !isTCP {
		return nil // a connection within this process
	}
	userID, err := findSocketOwner(socket.RemoteAddr().(*net.TCPAddr).AddrPort(), socket.LocalAddr().(*net.TCPAddr).AddrPort())
	if err != nil {
		return fmt.Errorf("the local user is unknown: %w", err)
	}
	if !slices.Contains(t.operatorUserIDs, userID) {
		return fmt.Errorf("local user %d is not root, the validator's user or in operator_users", userID)
	}
	return nil
}

// assignToFirm moves a connection to the members' pool.
func (t *connectionTable) assignToFirm(c *connection, firm protocol.FirmID) {
	if !c.isMember.CompareAndSwap(false, true) {
		return
	}
	var evicted *connection
	t.mutex.Lock()
	if c.pool != nil {
		t.removeConnection(c)
		evicted = t.insertConnection(c, t.members, connectionOwner{firm: firm})
	}
	t.mutex.Unlock()
	t.closeEvicted(t.members, evicted)
}

// updateState is an http.Server.ConnState.
func (t *connectionTable) updateState(accepted net.Conn, state http.ConnState) {
	if state != http.StateClosed {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.connections[accepted]; c.pool != nil {
		t.removeConnection(c)
	}
	delete(t.connections, accepted)
}

// insertConnection returns the connection that it evicted for c, or nil.
func (t *connectionTable) insertConnection(c *connection, pool *connectionPool, owner connectionOwner) *connection {
	if pool.owners[owner] == nil {
		pool.owners[owner] = list.New()
	}
	c.pool, c.owner, c.element = pool, owner, pool.owners[owner].PushBack(c)
	pool.count++
	t.openCounts.WithLabelValues(pool.name).Inc()
	if pool.count <= pool.limit {
		return nil
	}
	var largest *list.List
	for _, connections := range pool.owners {
		isOnlyNewConnection := connections.Front() == c.element
		if largest == nil || connections.Len() > largest.Len() || (connections.Len() == largest.Len() && !isOnlyNewConnection) {
			largest = connections
		}
	}
	evicted := largest.Front().Value.(*connection)
	t.removeConnection(evicted)
	return evicted
}

func (t *connectionTable) removeConnection(c *connection) {
	connections := c.pool.owners[c.owner]
	connections.Remove(c.element)
	if connections.Len() == 0 {
		delete(c.pool.owners, c.owner)
	}
	c.pool.count--
	t.openCounts.WithLabelValues(c.pool.name).Dec()
	c.pool = nil
}

func (t *connectionTable) closeEvicted(pool *connectionPool, evicted *connection) {
	if evicted == nil {
		return
	}
	_ = evicted.socket.Close() // the descriptor is free after an error too
	t.closedCounts.WithLabelValues(pool.name).Inc()
	pool.warnings.Do(func() {
		attributes := []any{"pool", pool.name, "limit", pool.limit, "address", evicted.address.String()}
		if pool == t.members {
			attributes = append(attributes, "firm", evicted.owner.firm)
		}
		t.logger.Warn("API connection pool is full; closing the oldest connection of the caller with the most", attributes...)
	})
}
