package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math"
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

	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The bounds on connections, where the limit on file descriptors allows them.
const (
	maxPublicConnections   = 2048
	maxMemberConnections   = 4096
	maxOperatorConnections = 16384
)

// The bounds on the memory that connections and their requests hold. The operator has none.
const (
	maxPublicMemoryBytes = 256 << 20
	maxMemberMemoryBytes = 1280 << 20
	// MaxMemoryBytes is the highest Config.MemoryBytes, and its default.
	MaxMemoryBytes = maxPublicMemoryBytes + maxMemberMemoryBytes
	maxHeaderBytes = 16 << 10
	// maxFrameBytes is the buffer that each HTTP/2 connection keeps for reading.
	maxFrameBytes = 16 << 10
)

// connection is the origin of requests. Its listener decides the access, never a request's own fields.
type connection struct {
	table     *connectionTable
	socket    net.Conn
	plaintext *meteredSocket
	// tls is nil on the listener without TLS.
	tls     *tls.Conn
	address netip.Addr
	// lifetime ends when the server closes the connection.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// operatorErr is nil for a connection without TLS that has operator access, and otherwise says why it has none.
	operatorErr error

	// isMember is set while the connection counts against a firm.
	isMember atomic.Bool
	// firmInput is that firm's ownerUse.input, or nil.
	firmInput atomic.Pointer[cpuBudget]
	// The table's mutex guards the rest. pool is nil once the connection is closed.
	pool      *connectionPool
	owner     connectionOwner
	element   *list.Element
	heldBytes int
}

type connectionKey struct{}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}

// connectionTable keeps the API under half of the process's file descriptors; storage needs the others.
// A TLS connection is in the public pool unless its handshake, or its latest request, has authenticated a firm.
type connectionTable struct {
	logger      *slog.Logger
	getRegistry func() *registry.Registry
	// operatorUserIDs are the local users whose connections without TLS have operator access.
	operatorUserIDs []int
	observerKeys    []protocol.PublicKey
	openCounts      *prometheus.GaugeVec
	closedCounts    *prometheus.CounterVec
	// The budgets are separate, so that no flood uses up another's.
	memberHandshakes, publicHandshakes, publicInput *cpuBudget

	mutex                     sync.Mutex
	public, members, operator *connectionPool
	memberHosts               memberHosts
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
		logger: logger, publicInput: newCPUBudget(publicInputCores),
		memberHandshakes: newHandshakeBudget(memberHandshakeShare), publicHandshakes: newHandshakeBudget(publicHandshakeShare),
		openCounts: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "dovetail_api_connections",
			Help: "Open API connections, by pool: public, member or operator.",
		}, []string{"pool"}),
		closedCounts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dovetail_api_evicted_connections_total",
			Help: "API connections that were closed because their pool was out of connections or memory.",
		}, []string{"pool"}),
	}
	newPool := func(name string, limit uint64, memoryLimit int) *connectionPool {
		t.openCounts.WithLabelValues(name)
		t.closedCounts.WithLabelValues(name)
		return &connectionPool{name: name, limit: int(limit), memoryLimit: memoryLimit, owners: make(map[connectionOwner]*ownerUse), warnings: rate.Sometimes{Interval: time.Minute}}
	}
	t.public = newPool("public", min(descriptorLimit/8, maxPublicConnections), maxPublicMemoryBytes)
	t.members = newPool("member", min(descriptorLimit/4, maxMemberConnections), maxMemberMemoryBytes)
	t.operator = newPool("operator", min(descriptorLimit/8, maxOperatorConnections), math.MaxInt)
	return t
}

// limitMemory scales the pools to byteCount in all. It precedes the first connection.
func (t *connectionTable) limitMemory(byteCount int) {
	t.public.memoryLimit = byteCount / (MaxMemoryBytes / maxPublicMemoryBytes)
	t.members.memoryLimit = byteCount - t.public.memoryLimit
}

// meteredListener adds each connection to a table. It does the TLS itself, so that net/http gets a meteredSocket.
type meteredListener struct {
	*httplistener.Listener
	table *connectionTable
}

func (l meteredListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.table.addConnection(accepted, l.GetTLSConfig()).plaintext, nil
}

// configureServer sets up server for the results of wrapListener.
func (t *connectionTable) configureServer(server *http.Server) {
	server.Protocols, server.MaxHeaderBytes = new(http.Protocols), maxHeaderBytes
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	server.HTTP2 = &http.HTTP2Config{
		MaxConcurrentStreams: maxConnectionStreams, MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerConnection: receiveWindowBytes, WriteByteTimeout: ioTimeout,
	}
	server.ConnContext = func(ctx context.Context, accepted net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, accepted.(*meteredSocket).origin)
	}
	server.ConnState = func(accepted net.Conn, state http.ConnState) {
		if c := accepted.(*meteredSocket).origin; state == http.StateClosed {
			t.updateConnection(c, func() { t.removeConnection(c) })
		}
	}
}

func (t *connectionTable) wrapListener(listener *httplistener.Listener) net.Listener {
	return meteredListener{listener, t}
}

// addConnection takes a nil tlsConfig for the listener without TLS.
func (t *connectionTable) addConnection(accepted net.Conn, tlsConfig *tls.Config) *connection {
	peer, _ := netip.ParseAddrPort(accepted.RemoteAddr().String()) // the zero address is not loopback
	c, pool := &connection{table: t, socket: accepted, address: peer.Addr()}, t.public
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.plaintext = &meteredSocket{Conn: accepted, origin: c, streams: make(map[uint32]openStream)}
	if tlsConfig != nil {
		c.plaintext.ciphertext = &ciphertextSocket{Conn: accepted, origin: c, budget: t.selectHandshakeBudget(c.address), answerDeadline: time.Now().Add(handshakeAnswerTimeout)}
		c.tls = tls.Server(c.plaintext.ciphertext, tlsConfig)
		c.plaintext.Conn = c.tls
	} else if c.operatorErr = t.checkOperator(accepted); c.operatorErr == nil {
		pool = t.operator
	}
	c.pool = pool
	t.updateConnection(c, func() { t.insertConnection(c, pool, connectionOwner{host: getHostPrefix(c.address)}) })
	return c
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

// identifyConnection moves a TLS connection to the pool that its key is entitled to now, and returns that key's firm, or observerOwner.
func (t *connectionTable) identifyConnection(c *connection) (firm protocol.FirmID, isMember bool) {
	if firm, isMember = findAccessFirm(c.tls, t.getRegistry()); !isMember && hasListedKey(c, t.observerKeys) {
		firm, isMember = observerOwner, true
	}
	if c.isMember.Load() == isMember {
		return firm, isMember
	}
	pool, owner := t.public, connectionOwner{host: getHostPrefix(c.address)}
	if isMember {
		pool, owner = t.members, connectionOwner{firm: firm}
	}
	t.updateConnection(c, func() {
		if c.isMember.Store(isMember); isMember {
			t.memberHosts.addHost(firm, getHostPrefix(c.address))
		}
		t.removeConnection(c)
		t.insertConnection(c, pool, owner)
	})
	return firm, isMember
}

// chargeMemory adds byteCount, which may be negative, to the memory that the connection holds.
func (c *connection) chargeMemory(byteCount int) {
	if byteCount != 0 {
		c.table.updateConnection(c, func() {
			c.heldBytes += byteCount
			c.pool.addBytes(c.owner, byteCount)
		})
	}
}

// updateConnection calls change under the mutex unless c is closed, and then closes connections until its pool is within its limits.
func (t *connectionTable) updateConnection(c *connection, change func()) {
	var evicted []*connection
	t.mutex.Lock()
	if c.pool != nil {
		change()
	}
	pool := c.pool
	for pool != nil && (pool.count > pool.limit || pool.heldBytes > pool.memoryLimit) {
		victim := pool.selectVictim(c)
		t.removeConnection(victim)
		evicted = append(evicted, victim)
	}
	t.mutex.Unlock()
	for _, victim := range evicted {
		t.closeEvicted(pool, victim)
	}
}

func (t *connectionTable) insertConnection(c *connection, pool *connectionPool, owner connectionOwner) {
	if pool.owners[owner] == nil {
		if pool.owners[owner] = new(ownerUse); pool == t.members {
			pool.owners[owner].input = newFirmInputBudget()
		}
	}
	c.firmInput.Store(pool.owners[owner].input)
	c.pool, c.owner, c.element = pool, owner, pool.owners[owner].connections.PushBack(c)
	pool.count++
	pool.addBytes(owner, c.heldBytes)
	t.openCounts.WithLabelValues(pool.name).Inc()
}

func (t *connectionTable) removeConnection(c *connection) {
	c.pool.addBytes(c.owner, -c.heldBytes)
	connections := &c.pool.owners[c.owner].connections
	connections.Remove(c.element)
	if connections.Len() == 0 {
		delete(c.pool.owners, c.owner)
	}
	c.pool.count--
	t.openCounts.WithLabelValues(c.pool.name).Dec()
	c.pool = nil
}

func (t *connectionTable) closeEvicted(pool *connectionPool, evicted *connection) {
	evicted.endLifetime()
	_ = evicted.socket.Close() // the descriptor is free after an error too
	t.closedCounts.WithLabelValues(pool.name).Inc()
	pool.warnings.Do(func() {
		attributes := []any{"pool", pool.name, "limit", pool.limit, "memory_limit", pool.memoryLimit, "address", evicted.address.String()}
		if pool == t.members {
			attributes = append(attributes, "firm", evicted.owner.firm)
		}
		t.logger.Warn("API connection pool is full; closing a connection of the caller that uses the most", attributes...)
	})
}
