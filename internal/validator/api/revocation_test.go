package api

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRevocationIsAcceptedWhilePaymentsExhaustTheFirmsQuota(t *testing.T) {
	f := newFixture(t)
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	expectEqual(t, "status", f.post("", f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment)).status, http.StatusAccepted)
}

func TestRevocationIsAcceptedWhileAStolenAccessKeyExhaustsTheFirmsLimits(t *testing.T) {
	for name, limit := range map[string]struct {
		exhaust      func(*callerLimits)
		expectedCode client.Code
	}{
		"rate":       {func(l *callerLimits) { l.transfers.SetBurst(0) }, client.CodeRateLimited},
		"requests":   {func(l *callerLimits) { l.requests.tryAcquire(maxFirmRequests) }, client.CodeRateLimited},
		"body bytes": {func(l *callerLimits) { l.bodyBytes.tryAcquire(maxFirmBodyBytes) }, client.CodeOverloaded},
		"waiters":    {func(l *callerLimits) { l.waiters.tryAcquire(maxFirmWaiters) }, client.CodeOverloaded},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			member, table := f.connectTLS(f.secrets.Firms[0].Access), f.server.limits
			post := func(transactions ...*protocol.Transaction) reply {
				return f.request(member, "/v1/transactions?wait_ms=1", strings.NewReader(encodeBody(transactions...)))
			}
			limit.exhaust(table.getFirmLimits(0))
			table.getReserveLimits(netip.MustParseAddr("192.0.2.1"), 0).requests.tryAcquire(maxReserveRequests)
			table.getReserveLimits(netip.MustParseAddr("127.0.0.1"), 1).requests.tryAcquire(maxReserveRequests)
			reserve := table.getReserveLimits(netip.MustParseAddr("127.0.0.1"), 0)
			reserve.transfers.SetLimit(1e-9) // no token returns

			revocation := f.signRevocation(protocol.RoleAccess, f.secrets.Firms[0].Access)
			for range 4 * reserveRate {
				f.expectProblem(post(f.sign(farExpiry, f.newTransfer(1)), revocation), limit.expectedCode)
			}
			expectEqual(t, "status of the revocation", post(revocation).status, http.StatusAccepted)
			expectEqual(t, "queued transaction count", len(f.takeQueue(0)), 1)

			reserve.transfers.SetBurst(0)
			require.WaitUntil(t, "the reserve is full", func() bool { return reserve.waiters.tryAcquire(maxReserveWaiters) })
			f.expectProblem(post(revocation), limit.expectedCode)
		})
	}
}
