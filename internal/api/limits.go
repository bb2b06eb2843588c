package api

import (
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// DefaultFirmRate is the default of Config.FirmRate.
const DefaultFirmRate = 10_000

const (
	publicRate          = 500 // reads in a second, shared by all callers without a credential
	maxPublicRequests   = 256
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

// callerLimits are the limits of one firm, of the operator, or of all public callers together.
// Reads and transfers are separate, so that a firm's reporting cannot block its payments.
type callerLimits struct {
	reads, transfers *rate.Limiter
	requests         quota
	streams          quota // requests that hold a page of history
	bodyBytes        quota
	waiters          quota
}

type limitTable struct {
	firmRate         int
	public, operator callerLimits

	mutex sync.Mutex
	firms map[protocol.FirmID]*callerLimits // only firms in the registry
}

func newLimitTable(firmRate int) *limitTable {
	unlimited := rate.NewLimiter(rate.Inf, 0)
	return &limitTable{
		firmRate: firmRate,
		firms:    make(map[protocol.FirmID]*callerLimits),
		public: callerLimits{
			reads:    rate.NewLimiter(publicRate, 2*publicRate),
			requests: quota{limit: maxPublicRequests},
			streams:  quota{limit: maxFirmStreams},
		},
		operator: callerLimits{
			reads: unlimited, transfers: unlimited,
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
			reads:     rate.NewLimiter(rate.Limit(t.firmRate), 2*t.firmRate),
			transfers: rate.NewLimiter(rate.Limit(t.firmRate), 2*t.firmRate),
			requests:  quota{limit: maxFirmRequests},
			streams:   quota{limit: maxFirmStreams},
			bodyBytes: quota{limit: maxFirmBodyBytes, parent: &t.operator.bodyBytes},
			waiters:   quota{limit: maxFirmWaiters, parent: &t.operator.waiters},
		}
		t.firms[firm] = limits
	}
	return limits
}
