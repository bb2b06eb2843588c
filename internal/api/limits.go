package api

import (
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// DefaultFirmRate is the default of Config.FirmRate.
const DefaultFirmRate = 10_000

const (
	// The limits of callers without a credential: for each source host, and for all together.
	hostRate, publicRate               = 500, 2000 // reads in a second
	maxHostRequests, maxPublicRequests = 64, 512
	maxHostStreams, maxPublicStreams   = 16, 128
	maxHosts                           = maxTLSConnections
	hostPruneInterval                  = time.Second

	maxFirmRequests     = 8192
	maxOperatorRequests = 16384
	maxFirmStreams      = 64
	maxOperatorStreams  = 1024
	maxFirmBodyBytes    = 4 * client.MaxRequestBytes
	maxTotalBodyBytes   = 16 * client.MaxRequestBytes
	maxFirmWaiters      = 1 << 16
	maxTotalWaiters     = 1 << 18
)

// quota bounds the concurrent use of a resource. It also counts against its parent, if any.
type quota struct {
	used   atomic.Int64
	limit  int64
	parent *quota
}

func (q *quota) tryAcquire(amount int) bool {
	if q.used.Add(int64(amount)) <= q.limit && (q.parent == nil || q.parent.tryAcquire(amount)) {
		return true
	}
	q.used.Add(-int64(amount))
	return false
}

func (q *quota) release(amount int) {
	for ; q != nil; q = q.parent {
		q.used.Add(-int64(amount))
	}
}

// callerLimits are the limits of one firm, of the operator, or of one public host. The rates are separate,
// so that a long statement blocks neither the firm's lookups nor its payments.
type callerLimits struct {
	reads, transfers *rate.Limiter
	records          *rate.Limiter // paces long responses
	shared           *callerLimits // of a public host: its rates also count against these
	reserve          *callerLimits // of a public host: for the operations of members that connect from it
	requests         quota
	probes           quota // health checks
	streams          quota // requests that hold a page of history
	bodyBytes        quota
	waiters          quota
}

type limitTable struct {
	firmRate         int
	public, operator callerLimits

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
		return newProblem(client.CodeRateLimited, "the caller exceeds %.0f reads per second", float64(l.reads.Limit()))
	}
	if l.shared != nil && !l.shared.reads.Allow() {
		return newProblem(client.CodeRateLimited, "callers without a credential together exceed %.0f reads per second", float64(l.shared.reads.Limit()))
	}
	return nil
}

// isIdle reports whether new limits would be equivalent.
func (l *callerLimits) isIdle() bool {
	return l.requests.used.Load() == 0 && l.probes.used.Load() == 0 &&
		isFull(l.reads) && isFull(l.records) &&
		l.reserve.requests.used.Load() == 0 && l.reserve.waiters.used.Load() == 0 && isFull(l.reserve.transfers)
}

func isFull(limiter *rate.Limiter) bool { return limiter.Tokens() >= float64(limiter.Burst()) }

// getHostPrefix returns the addresses that count as one host. An IPv6 host usually controls a whole /64.
func getHostPrefix(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	return netip.PrefixFrom(address, min(address.BitLen(), 64)).Masked()
}

func newLimitTable(firmRate int) *limitTable {
	unlimited := rate.NewLimiter(rate.Inf, 0)
	return &limitTable{
		firmRate: firmRate,
		firms:    make(map[protocol.FirmID]*callerLimits),
		hosts:    make(map[netip.Prefix]*callerLimits),
		public: callerLimits{
			reads: newLimiter(publicRate), records: newLimiter(publicRate),
			requests: quota{limit: maxPublicRequests},
			streams:  quota{limit: maxPublicStreams},
		},
		operator: callerLimits{
			reads: unlimited, transfers: unlimited, records: unlimited,
			probes:    quota{limit: maxHostRequests},
			requests:  quota{limit: maxOperatorRequests},
			streams:   quota{limit: maxOperatorStreams},
			bodyBytes: quota{limit: maxTotalBodyBytes},
			waiters:   quota{limit: maxTotalWaiters},
		},
	}
}

func (t *limitTable) getFirmLimits(firm protocol.FirmID) *callerLimits {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	limits := t.firms[firm]
	if limits == nil {
		limits = &callerLimits{
			reads: newLimiter(t.firmRate), transfers: newLimiter(t.firmRate), records: newLimiter(t.firmRate),
			probes:    quota{limit: maxHostRequests},
			requests:  quota{limit: maxFirmRequests},
			streams:   quota{limit: maxFirmStreams},
			bodyBytes: quota{limit: maxFirmBodyBytes, parent: &t.operator.bodyBytes},
			waiters:   quota{limit: maxFirmWaiters, parent: &t.operator.waiters},
		}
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
			reads: newLimiter(hostRate), records: newLimiter(hostRate), shared: &t.public, reserve: newReserveLimits(),
			requests: quota{limit: maxHostRequests, parent: &t.public.requests},
			probes:   quota{limit: maxHostRequests},
			streams:  quota{limit: maxHostStreams, parent: &t.public.streams},
		}
	}
	return t.hosts[host]
}
