package client

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// NewHTTPClient returns an HTTP/2 client that multiplexes its requests over a few connections to each
// validator. An "http" URL uses HTTP/2 without TLS. tlsConfig may be nil. An "https" URL is tunneled
// as HTTPS_PROXY and NO_PROXY say. It follows no redirect, so that only the configured validators can read a request.
func NewHTTPClient(tlsConfig *tls.Config) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Protocols:           protocols,
			Proxy:               selectProxy,
			TLSClientConfig:     tlsConfig,
			DialContext:         (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
			TLSHandshakeTimeout: 5 * time.Second,
			IdleConnTimeout:     90 * time.Second,
			DisableCompression:  true,
			// Without a bound, each request of a burst dials its own connection while none has a free stream.
			MaxConnsPerHost: 40,
			// Pings close a connection to a host that lost power; new requests would otherwise reuse it.
			HTTP2: &http.HTTP2Config{SendPingTimeout: 10 * time.Second, PingTimeout: 5 * time.Second},
		},
	}
}

// selectProxy ignores HTTP_PROXY, because the listener without TLS refuses forwarded requests.
func selectProxy(request *http.Request) (proxy *url.URL, err error) {
	if request.URL.Scheme == "https" {
		proxy, err = http.ProxyFromEnvironment(request)
	}
	return proxy, err
}

// NewAccessCertificate returns a self-signed TLS client certificate for a firm's access key.
// Validators look only at the certificate's public key.
func NewAccessCertificate(accessKey crypto.Signer) (tls.Certificate, error) {
	if _, err := protocol.GetSignerKey(accessKey); err != nil {
		return tls.Certificate{}, fmt.Errorf("access key: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "dovetail access key"},
		NotBefore:   time.Unix(0, 0),
		NotAfter:    time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiration date
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, accessKey.Public(), accessKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create access certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: accessKey}, nil
}
