package api

import (
	"net/netip"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A client with an access key can exhaust its firm's limits, but not the reserve of another source host.
// That reserve admits small operations and the reads that precede one, so that the firm can still revoke the key.
const (
	maxReserveBodyBytes = 2 << 10
	maxReserveRequests  = 16
	reserveRate         = 10 // operations, and separately reads, in a second
	maxReserveWaiters   = 256
)

// getReserveLimits returns firm's reserve at a source host. Firms share a host behind a load balancer.
func (t *limitTable) getReserveLimits(address netip.Addr, firm protocol.FirmID) *callerLimits {
	host := t.getHostLimits(address)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if host.reserves[firm] == nil {
		host.reserves[firm] = newReserveLimits()
	}
	return host.reserves[firm]
}

// hasSmallBody reports whether the request may be one that the reserve admits.
func (c *call) hasSmallBody() bool {
	return c.request.ContentLength >= 0 && c.request.ContentLength <= maxReserveBodyBytes
}

func newReserveLimits() *callerLimits {
	return &callerLimits{
		transfers: newLimiter(reserveRate), reads: newLimiter(reserveRate), records: newLimiter(hostRate),
		requests:  quota{limit: maxReserveRequests},
		probes:    quota{limit: maxReserveRequests},
		bodyBytes: quota{limit: maxReserveRequests * maxReserveBodyBytes},
		waiters:   quota{limit: maxReserveWaiters},
	}
}

// tryReserveRead moves a member's read that precedes an operation to the reserve of its source host, and returns the quota
// of which it has taken one, or nil. The reserve comes first, because the firm's limits can make a read wait as well as fail.
func (s *Server) tryReserveRead(route *route, c *call) *quota {
	if !c.isMember || route.path != versionsPath && route.path != statusPath {
		return nil
	}
	reserve := s.limits.getReserveLimits(c.connection.address, c.firm)
	if !reserve.reads.Allow() || !reserve.probes.tryAcquire(1) {
		return nil
	}
	c.limits = reserve
	return &reserve.probes
}

// selectQueue returns the queue in which the request waits for a worker. Operations within the reserve's rate do not wait
// behind the firm's other requests.
func (s *submission) selectQueue(candidates []candidate) *workQueue {
	if s.mayUseReserve && s.firmRefusal == nil && areOperations(candidates) {
		if reserve := s.server.limits.getReserveLimits(s.connection.address, s.firm); reserve.transfers.Allow() {
			return &reserve.submitQueue
		}
	}
	return &s.limits.submitQueue
}

func areOperations(candidates []candidate) bool {
	return len(candidates) > 0 && !slices.ContainsFunc(candidates, func(transaction candidate) bool { return transaction.Operation == nil })
}

// acquireLimit calls acquire with the caller's limits. If those refuse a member's small submission, it moves
// the request to the reserve of its source host and calls acquire again. An error is the first refusal.
func (s *Server) acquireLimit(c *call, acquire func(*callerLimits) error) error {
	err := acquire(c.limits)
	if err == nil {
		return nil
	}
	if c.firmRefusal == nil && c.mayUseReserve {
		c.firmRefusal, c.limits = err, s.limits.getReserveLimits(c.connection.address, c.firm)
		if acquire(c.limits) == nil {
			return nil
		}
	}
	if c.firmRefusal != nil {
		return c.firmRefusal
	}
	return err
}

// checkReserveUse returns the firm's refusal if the request is in the reserve, and is not only operations.
func (c *call) checkReserveUse(candidates []candidate) error {
	if !areOperations(candidates) {
		return c.firmRefusal
	}
	return nil
}
