package api

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestObserverPassesOnARevocationWhileItsOtherRequestsUseItsLimit(t *testing.T) {
	key := require.Value(keys.GenerateSigner(rand.Reader))
	f := newFixture(t, func(config *Config) {
		config.Observers = &ObserverSource{Keys: []protocol.PublicKey{keys.GetPublicKey(key)}}
	})
	observer := f.connectTLS(key)
	submit := func(transaction *protocol.Transaction) reply {
		return f.request(observer, submitPath, strings.NewReader(encodeBody(transaction)))
	}
	expectEqual(t, "status of a payment", submit(f.sign(farExpiry, f.newTransfer(1))).status, http.StatusAccepted)
	requests := &f.server.limits.observer.requests
	require.WaitUntil(t, "the limit is used", func() bool { return requests.tryAcquire(requests.limit) })
	f.expectProblem(submit(f.sign(farExpiry, f.newTransfer(1))), client.CodeRateLimited)
	expectEqual(t, "status of a revocation", submit(f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment)).status, http.StatusAccepted)
}
