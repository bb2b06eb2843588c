// Package httplistener opens the TCP listeners of validators and connectors, and reloads their TLS certificates.
package httplistener

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
)

// Config describes one listener. Without the two files, it has no TLS.
type Config struct {
	Address            string
	TLSCertificateFile string
	TLSKeyFile         string
	// Logger reports a failed reload of the two files, and must not block. The default is slog.Default.
	Logger *slog.Logger
	// Previous, unless nil, is an earlier listener for the same files. Its certificate is served while they are invalid.
	Previous *Listener
}

// Listener is a TCP listener and its TLS settings.
type Listener struct {
	net.Listener
	tlsConfig    *tls.Config
	certificates *certificateLoader
}

// Listen opens a listener. It refuses any address but loopback without TLS, before it binds.
func Listen(config Config) (*Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("API address %q: %w", config.Address, err)
	}
	var tlsConfig *tls.Config
	var certificates *certificateLoader
	if config.TLSCertificateFile != "" || config.TLSKeyFile != "" {
		if certificates, err = obtainCertificateLoader(config); err != nil {
			return nil, err
		}
		tlsConfig = &tls.Config{
			GetCertificate: certificates.getCertificate,
			MinVersion:     tls.VersionTLS13,
			NextProtos:     []string{"h2", "http/1.1"},
			// The handshake proves possession of the certificate's key. The registry, not a certificate
			// authority, says whose key it is, and is consulted on every request.
			ClientAuth: tls.RequestClientCert,
		}
	} else if !address.IP.IsLoopback() {
		return nil, fmt.Errorf("API address %q is not a loopback address, so it requires tls_certificate_file and tls_key_file", config.Address)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("API address %q: %w", config.Address, err)
	}
	return &Listener{Listener: listener, tlsConfig: tlsConfig, certificates: certificates}, nil
}

// GetTLSConfig returns nil without TLS.
func (l *Listener) GetTLSConfig() *tls.Config { return l.tlsConfig }

// GetCertificate returns the certificate of the served chain that expires first, or nil without TLS.
func (l *Listener) GetCertificate() *x509.Certificate {
	if l.certificates == nil {
		return nil
	}
	chain, _ := l.certificates.getCertificate(nil)
	first := chain.Leaf
	for _, encoded := range chain.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(encoded); err == nil && issuer.NotAfter.Before(first.NotAfter) {
			first = issuer
		}
	}
	return first
}

// Serve runs server on the listener. Exactly the connections of a TLS listener reach it as *tls.Conn.
func (l *Listener) Serve(server *http.Server) error {
	if l.tlsConfig == nil {
		return server.Serve(l.Listener)
	}
	return server.Serve(tls.NewListener(l.Listener, l.tlsConfig))
}

// certificateReloadInterval is the least time between two reads of the certificate and key files.
const certificateReloadInterval = 10 * time.Second

// certificateLoader lets an operator renew the certificate without a restart.
type certificateLoader struct {
	config Config

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

func obtainCertificateLoader(config Config) (*certificateLoader, error) {
	if config.Previous != nil {
		return config.Previous.certificates, nil
	}
	loader := &certificateLoader{config: config}
	return loader, loader.load()
}

func (l *certificateLoader) load() error {
	l.loadTime = time.Now()
	chainPEM, chainErr := inputfile.Read(l.config.TLSCertificateFile, inputfile.MaxSettingsBytes)
	keyPEM, keyErr := inputfile.Read(l.config.TLSKeyFile, inputfile.MaxSettingsBytes)
	certificate, err := tls.X509KeyPair(chainPEM, keyPEM)
	if err := cmp.Or(chainErr, keyErr, err); err != nil {
		return fmt.Errorf("tls_certificate_file and tls_key_file: %w", err)
	}
	l.certificate = &certificate
	return nil
}

// getCertificate keeps the previous pair while the files are invalid, as they are between the two writes of a renewal.
func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadTime) >= certificateReloadInterval {
		if err := l.load(); err != nil {
			cmp.Or(l.config.Logger, slog.Default()).Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return l.certificate, nil
}
