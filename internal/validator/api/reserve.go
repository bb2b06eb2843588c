package api

import (
	"net/http"
	"net/netip"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A client with an access key can exhaust its firm's limits, but not the reserve of another source host.
// That reserve admits small operations, so that the firm can still revoke the key.
const (
	maxReserveBodyBytes = 2 << 10
	maxReserveRequests  = 16
	reserveRate         = 10 // operations in a second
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
		transfers: newLimiter(reserveRate),
		requests:  quota{limit: maxReserveRequests},
		bodyBytes: quota{limit: maxReserveRequests * maxReserveBodyBytes},
		waiters:   quota{limit: maxReserveWaiters},
	}
}

// acquireLimit calls acquire with the caller's limits. If those refuse a member's small submission, it moves
// the request to the reserve of its source host and calls acquire again. An error is the first refusal.
func (s *Server) acquireLimit(c *call, acquire func(*callerLimits) error) error {
	err := acquire(c.limits)
	if err == nil {
		return nil
	}
	if c.firmRefusal == nil && c.isMember && c.request.Method == http.MethodPost && c.hasSmallBody() {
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
	if len(candidates) == 0 || slices.ContainsFunc(candidates, func(transaction candidate) bool { return transaction.Operation == nil }) {
		return c.firmRefusal
	}
	return nil
}
