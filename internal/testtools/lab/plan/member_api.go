package plan

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"math/big"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// serverName is the name in the one certificate that all validators of a run serve.
const serverName = "dovetail-lab.invalid"

// HasMemberAPI reports whether clients use validators of other hosts, which then also serve the API with TLS.
func (p *Plan) HasMemberAPI() bool {
	return len(p.Hosts) > 1 && p.Scenario.Load.Client != scenario.ClientBasic
}

// FormatMemberAddress returns the address on host of the API with TLS of validator.
func (p *Plan) FormatMemberAddress(host string, validator int) string {
	return p.FormatAddress(host, len(p.Layout.Validators)+validator)
}

// GetClientURL returns the URL at which a client on host hostIndex reaches validator.
func (p *Plan) GetClientURL(hostIndex, validator int) string {
	if p.GetHostIndex(validator) == hostIndex {
		return p.GetAPIURL(validator)
	}
	return "https://" + p.FormatMemberAddress(p.Hosts[p.GetHostIndex(validator)], validator)
}

// BuildServerCertificate returns the validators' self-signed certificate and its key. All hosts derive the same.
func (p *Plan) BuildServerCertificate() (certificatePEM, keyPEM []byte, err error) {
	seed := p.Scenario.DeriveSeed("server certificate")
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{serverName}, NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), errors.Join(certificateErr, keyErr)
}

// BuildClientTLSConfig returns the configuration with which the clients of firm authenticate at any validator.
func (p *Plan) BuildClientTLSConfig(firm int) (*tls.Config, error) {
	serverPEM, _, serverErr := p.BuildServerCertificate()
	access, accessErr := client.NewAccessCertificate(p.Secrets.Firms[firm].Access)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(serverPEM)
	return &tls.Config{MinVersion: tls.VersionTLS13, ServerName: serverName, RootCAs: roots, Certificates: []tls.Certificate{access}}, errors.Join(serverErr, accessErr)
}
