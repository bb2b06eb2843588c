package paymentrun

import (
	"net/http"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

// hostRouter sends each request to the transport of its host.
type hostRouter map[string]http.RoundTripper

func (h hostRouter) RoundTrip(request *http.Request) (*http.Response, error) {
	return h[request.URL.Host].RoundTrip(request)
}

func TestValidatorThatIsCutOffDoesNotMakeARetriedRowRejected(t *testing.T) {
	require.SkipInShortMode(t)
	const text = "id," + testHeader + "6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa,F0-1,F0-7,USD,100000001\n"
	for expected, urls := range map[client.TransferStatus][]string{
		client.StatusSettled: {"http://127.0.0.1:3", "http://127.0.0.1:0"},
		client.StatusPending: {"http://127.0.0.1:3"},
	} {
		nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
			m, reader := newMachine(t, c), newMachine(t, c)
			reader.options.Client.URLs = urls
			reader.options.Client.HTTPClient = &http.Client{Transport: hostRouter{"127.0.0.1:3": c.Endpoints[3].HTTPClient.Transport, "127.0.0.1:0": m}}
			m.expectError("", text, "")
			m.expectError("funding", testHeader+"F0-2,F0-1,USD,1000\n", "")
			c.Isolate(3)
			m.options.ShouldRetryRejected = true
			if results := require.Value(m.payFile(t.Context(), "", text)); results[0].Status != client.StatusSettled {
				t.Fatalf("the retry has the result %+v, expected settled", results[0])
			}
			if results, err := reader.payFile(t.Context(), "", text); len(results) != 1 || results[0].Status != expected {
				t.Errorf("with %v, the results are %+v with error %v, expected %s", urls, results, err, expected)
			}
		})
	}
}
