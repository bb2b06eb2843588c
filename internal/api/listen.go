package api

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// ListenConfig describes one listener. With TLS it serves members and the public; without, the operator.
type ListenConfig struct {
	Address            string
	TLSCertificateFile string
	TLSKeyFile         string
}

// Listen opens a listener. It refuses any address but loopback without TLS, before it binds.
func Listen(config ListenConfig) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("API address %q: %w", config.Address, err)
	}
	var tlsConfig *tls.Config
	if config.TLSCertificateFile != "" || config.TLSKeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(config.TLSCertificateFile, config.TLSKeyFile)
		if err != nil {
			return nil, fmt.Errorf("tls_certificate_file and tls_key_file: %w", err)
		}
		tlsConfig = &tls.Config{
			Certificates: []tls.Certificate{certificate},
			MinVersion:   tls.VersionTLS13,
			NextProtos:   []string{"h2", "http/1.1"},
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
	if tlsConfig != nil {
		return tls.NewListener(listener, tlsConfig), nil
	}
	return listener, nil
}

// Bounds on TLS connections, which anyone can open. They keep file descriptors free for the ledger.
const (
	maxTLSConnections        = 4096
	maxTLSConnectionsPerHost = 256
)

type connectionTable struct {
	mutex      sync.Mutex
	totalCount int
	hostCounts map[netip.Addr]int
}

func newConnectionTable() *connectionTable {
	return &connectionTable{hostCounts: make(map[netip.Addr]int)}
}

// trackConnection is an http.Server.ConnState that closes the TLS connections above the bounds.
func (t *connectionTable) trackConnection(connection net.Conn, state http.ConnState) {
	tlsConnection, isTLS := connection.(*tls.Conn)
	address, isTCP := connection.RemoteAddr().(*net.TCPAddr)
	if !isTLS || !isTCP || (state != http.StateNew && state != http.StateClosed) {
		return
	}
	host := address.AddrPort().Addr()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state == http.StateClosed {
		t.totalCount--
		if t.hostCounts[host]--; t.hostCounts[host] == 0 {
			delete(t.hostCounts, host)
		}
		return
	}
	t.totalCount++
	t.hostCounts[host]++
	if t.totalCount > maxTLSConnections || t.hostCounts[host] > maxTLSConnectionsPerHost {
		_ = tlsConnection.NetConn().Close()
	}
}
