package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

// writeServerCertificate writes server.crt and server.key for 127.0.0.1, and returns a pool that trusts them.
func writeServerCertificate(s *shell) *x509.CertPool {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(s, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	require.NoError(s, errors.Join(certificateErr, keyErr,
		keys.CreateFile(s.getPath("server.crt"), certificatePEM, keys.PublicMode),
		keys.CreateFile(s.getPath("server.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), keys.SecretMode)))
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(certificatePEM)
	return pool
}

// restartWithTLS gives a validator's API the certificate of writeServerCertificate.
func (n *network) restartWithTLS(id int) (url string, roots *x509.CertPool) {
	roots = writeServerCertificate(n.shell)
	validator := n.manifest.Validators[id]
	configPath := validator.Command[len(validator.Command)-1]
	config, err := node.ReadConfig(configPath)
	require.NoError(n, err)
	config.TLSCertificateFile, config.TLSKeyFile = n.getPath("server.crt"), n.getPath("server.key")
	require.NoError(n, node.WriteConfig(configPath, config))
	n.stopUsingValidator(id)
	n.restartValidator(id)
	return strings.Replace(validator.APIURL, "http:", "https:", 1), roots
}

func TestAccessKeyAuthenticatesOverTLSUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	url, roots := n.restartWithTLS(3)
	anonymous := "--genesis net/genesis.json --tls-ca server.crt --node " + url
	member := anonymous + " --access-key net/firms/1/access.pem"
	n.run("transfer send %s --key net/firms/1/payment.pem --from F1-0 --to F2-0 --currency USD --amount 1", member)
	n.run("verify %s", anonymous)
	n.requireFailure(string(client.CodeUnauthenticated), "account get F1-0 %s", anonymous)
	n.requireFailure(string(client.CodeForbidden), "account get F2-0 %s", member)
	n.requireFailure(string(client.CodeUnauthenticated), "account get F1-0 %s --access-key net/firms/1/payment.pem", anonymous)

	// Any HTTPS client can use the certificate file.
	n.run("keys certificate --access-key net/firms/1/access.pem --out access.crt")
	certificate, err := tls.LoadX509KeyPair(n.getPath("access.crt"), n.getPath("net/firms/1/access.pem"))
	require.NoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{certificate}}}}
	defer httpClient.CloseIdleConnections()
	endpoint := client.Endpoint{URL: url, HTTPClient: httpClient}
	require.NoError(t, endpoint.Get(newContext(t), "/v1/accounts/F1-0", nil, new(client.Account)))

	n.run("keys generate access-2.pem")
	var rotation client.Outcome
	n.runJSON(&rotation, "firm rotate-key --firm 1 --key net/firms/1/administration.pem --role access --old net/firms/1/access.pem --new access-2.pem --devnet net --node %s", n.urls[0])
	_, err = n.newClient(client.Config{URLs: []string{url}, RootCAs: roots, MinHeight: rotation.Position.Height}).GetStatus(newContext(t))
	require.NoError(t, err)
	n.run("account get F1-0 %s --access-key access-2.pem", anonymous)
	// The connection is still open, so the validator must check the key on each request.
	if err := endpoint.Get(newContext(t), "/v1/accounts/F1-0", nil, new(client.Account)); client.GetCode(err) != client.CodeUnauthenticated {
		t.Errorf("the revoked access key gave %v, expected %s", err, client.CodeUnauthenticated)
	}
}
