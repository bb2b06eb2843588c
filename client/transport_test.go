package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// net/http reads the proxy variables once, so no other test of this package may use an "https" URL.
func TestTLSIsTunneledThroughHTTPSProxy(t *testing.T) {
	validator := httptest.NewUnstartedServer(http.HandlerFunc(answerJSON(client.Status{Height: 5})))
	validator.EnableHTTP2 = true
	validator.StartTLS()
	defer validator.Close()
	// The proxy connects every tunnel to the validator, so the URL's host is never resolved.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		upstream := require.Value(net.Dial("tcp", validator.Listener.Addr().String()))
		defer upstream.Close()
		downstream, _, err := http.NewResponseController(writer).Hijack()
		require.NoError(t, err)
		defer downstream.Close()
		require.Value(io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n"))
		go func() { _, _ = io.Copy(downstream, upstream) }() // ends with either connection
		_, _ = io.Copy(upstream, downstream)
	}))
	defer proxy.Close()
	t.Setenv("HTTPS_PROXY", proxy.URL)
	t.Setenv("NO_PROXY", "other.invalid")
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AddCert(validator.Certificate())
	endpoint := client.Endpoint{URL: "https://validator.invalid", HTTPClient: client.NewHTTPClient(config)}
	defer endpoint.HTTPClient.CloseIdleConnections()
	if require.Value(http.ProxyFromEnvironment(httptest.NewRequest(http.MethodGet, endpoint.URL, nil))).String() != proxy.URL {
		t.Skip("an earlier run in this process has fixed the proxy")
	}
	var status client.Status
	if err := endpoint.Get(t.Context(), "/v1/status", nil, &status); err != nil || status.Height != 5 {
		t.Errorf("status is %+v with error %v, expected height 5", status, err)
	}
}
