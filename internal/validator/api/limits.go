package api

import (
	"cmp"
	"maps"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The limits of callers without a credential: for each source host, and for all together.
	hostRate, publicRate               = 500, 2000 // reads in a second
	maxHostRequests, maxPublicRequests = 64, 512
	maxHostStreams, maxPublicStreams   = 16, 128
	maxHosts                           = 4096
	hostPruneInterval                  = time.Second

	defaultFirmTransferRate = 200_000
	defaultFirmReadRate     = 10_000
	maxFirmRequests         = 8192
	maxOperatorRequests     = 16384
	maxFirmStreams          = 64
	maxOperatorStreams      = 1024
	// Each firm, and the operator, is guaranteed the memory of one request of the maximum size. It takes
	// more from a shared pool.
	maxFirmBodyBytes   = 4 * wire.MaxRequestBytes
	maxSharedBodyBytes = 16 * wire.MaxRequestBytes
	maxFirmWaiters     = 1 << 18
	maxSharedWaiters   = 1 << 19
)

// quota bounds the concurrent use of a resource. The use above guaranteed also counts against its parent, if any.
type quota struct {
	limit, guaranteed int
	parent            *quota

	mutex sync.Mutex
	used  int
}

// getBorrowed returns the part of used that counts against the parent.
func (q *quota) getBorrowed(used int) int { return max(used-q.guaranteed, 0) }

func (q *quota) tryAcquire(amount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.used+amount > q.limit {
		return false
	}
	if q.parent != nil && !q.parent.tryAcquire(q.getBorrowed(q.used+amount)-q.getBorrowed(q.used)) {
		return false
	}
	q.used += amount
	return true
}

// hasRoom reports whether tryAcquire would succeed.
func (q *quota) hasRoom(amount int) bool {
	hasAcquired := q.tryAcquire(amount)
	if hasAcquired {
		q.release(amount)
	}
	return hasAcquired
}

func (q *quota) release(amount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.parent != nil {
		q.parent.release(q.getBorrowed(q.used) - q.getBorrowed(q.used-amount))
	}
	q.used -= amount
}

func (q *quota) isUnused() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.used == 0
}

// callerLimits are the limits of one firm, of the operator, of all observers, of all monitoring keys, or of one public host. The rates are separate,
// so that a long statement blocks neither the firm's lookups nor its payments.
type callerLimits struct {
	reads, transfers *rate.Limiter
	records          *rate.Limiter // paces long responses
	traces           *rate.Limiter // of a caller with a credential
	shared           *callerLimits // of a public host: its rates also count against these
	requests         quota
	probes           quota        // health checks, or the reads of a reserve
	streams          streamQuotas // requests that hold a page of history
	bodyBytes        quota
	waiters          quota
	// submitQueue and historyQueue belong to the server's worker pools.
	submitQueue, historyQueue workQueue
	cursors                   cursorArrivals
	// retryQueue has the submissions that only the caches may answer, because submitQueue is late.
	retryQueue workQueue
	signatures signatureSharing
	// reserves, of a public host, are for the operations of members that connect from it. The table's mutex guards the map.
	reserves map[protocol.FirmID]*callerLimits
}

type limitTable struct {
	firmRate                            int
	public, operator, observer, monitor callerLimits
	sharedBodyBytes, sharedWaiters      quota

	mutex sync.Mutex
	firms map[protocol.FirmID]*callerLimits // only firms in the registry
	// hosts has at most maxHosts entries. Further hosts share the entry of the zero prefix.
	hosts         map[netip.Prefix]*callerLimits
	lastPruneTime time.Time
}

// newLimiter allows a burst of two seconds.
func newLimiter(eventsPerSecond int) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(eventsPerSecond), 2*eventsPerSecond)
}

// checkReadRate counts one request.
func (l *callerLimits) checkReadRate() error {
	if !l.reads.Allow() {
		return newProblem(wire.CodeRateLimited, "the caller exceeds %.0f reads per second", float64(l.reads.Limit()))
	}
	if l.shared != nil && !l.shared.reads.Allow() {
		return newProblem(wire.CodeRateLimited, "callers without a credential together exceed %.0f reads per second", float64(l.shared.reads.Limit()))
	}
	return nil
}

// isIdle reports whether new limits would be equivalent.
func (l *callerLimits) isIdle() bool {
	for _, reserve := range l.reserves {
		if !reserve.requests.isUnused() || !reserve.probes.isUnused() || !reserve.waiters.isUnused() || !isFull(reserve.transfers) || !isFull(reserve.reads) {
			return false
		}
	}
	return l.requests.isUnused() && l.probes.isUnused() && isFull(l.reads) && isFull(l.records)
}

func isFull(limiter *rate.Limiter) bool { return limiter.Tokens() >= float64(limiter.Burst()) }

// getHostPrefix returns the addresses that count as one host. An IPv6 host usually controls a whole /64.
func getHostPrefix(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

func newLimitTable(firmRate int) *limitTable {
	unlimited := rate.NewLimiter(rate.Inf, 0)
	t := &limitTable{
		sharedBodyBytes: quota{limit: maxSharedBodyBytes},
		sharedWaiters:   quota{limit: maxSharedWaiters},
		firmRate:        firmRate,
		firms:           make(map[protocol.FirmID]*callerLimits),
		hosts:           make(map[netip.Prefix]*callerLimits),
		public: callerLimits{
			reads: newLimiter(publicRate), records: newLimiter(publicRate),
			requests: quota{limit: maxPublicRequests},
		},
		monitor: callerLimits{
			reads: newLimiter(hostRate), records: newLimiter(hostRate),
			requests: quota{limit: maxHostRequests},
		},
	}
	t.public.streams.setLimit(maxPublicStreams, nil)
	t.monitor.streams.setLimit(maxHostStreams, nil)
	for _, limits := range []*callerLimits{&t.operator, &t.observer} {
		limits.reads, limits.transfers, limits.records, limits.traces = unlimited, unlimited, unlimited, unlimited
		limits.probes.limit, limits.requests.limit = maxHostRequests, maxOperatorRequests
		limits.streams.setLimit(maxOperatorStreams, nil)
		t.setMemoryQuotas(limits, maxSharedBodyBytes, maxSharedWaiters)
	}
	return t
}

func (t *limitTable) setMemoryQuotas(limits *callerLimits, maxBodyBytes, maxWaiters int) {
	limits.bodyBytes = quota{limit: maxBodyBytes, guaranteed: wire.MaxRequestBytes, parent: &t.sharedBodyBytes}
	limits.waiters = quota{limit: maxWaiters, guaranteed: wire.MaxRequestTransfers, parent: &t.sharedWaiters}
}

func (t *limitTable) getFirmLimits(firm protocol.FirmID) *callerLimits {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	limits := t.firms[firm]
	if limits == nil {
		readRate := cmp.Or(t.firmRate, defaultFirmReadRate)
		limits = &callerLimits{
			traces: newLimiter(firmTraceRate),
			reads:  newLimiter(readRate), records: newLimiter(readRate), transfers: newLimiter(cmp.Or(t.firmRate, defaultFirmTransferRate)),
			probes:   quota{limit: maxHostRequests},
			requests: quota{limit: maxFirmRequests},
		}
		limits.streams.setLimit(maxFirmStreams, nil)
		t.setMemoryQuotas(limits, maxFirmBodyBytes, maxFirmWaiters)
		t.firms[firm] = limits
	}
	return limits
}

func (t *limitTable) getHostLimits(address netip.Addr) *callerLimits {
	host := getHostPrefix(address)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hosts[host] == nil && time.Since(t.lastPruneTime) > hostPruneInterval {
		maps.DeleteFunc(t.hosts, func(_ netip.Prefix, limits *callerLimits) bool { return limits.isIdle() })
		t.lastPruneTime = time.Now()
	}
	if t.hosts[host] == nil && len(t.hosts) >= maxHosts-1 {
		host = netip.Prefix{}
	}
	if t.hosts[host] == nil {
		t.hosts[host] = &callerLimits{
			reads: newLimiter(hostRate), records: newLimiter(hostRate), shared: &t.public, reserves: make(map[protocol.FirmID]*callerLimits),
			requests: quota{limit: maxHostRequests, parent: &t.public.requests},
			probes:   quota{limit: maxHostRequests},
		}
		t.hosts[host].streams.setLimit(maxHostStreams, &t.public.streams)
	}
	return t.hosts[host]
}
