package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxObservedValidators bounds the reports, each of which an observer requests for every block.
	maxObservedValidators = 16
	maxObserverKeys       = 256
)

// ObserverConfig makes a process an observer, which follows validators of its firm and does not vote.
type ObserverConfig struct {
	// Validators are the URLs of their APIs, in the order of preference.
	Validators []string `json:"validators"`
	// Firm owns the observer: its access keys export blocks and read the metrics. The default is the firm that all validators name.
	Firm *protocol.FirmID `json:"firm,omitempty"`
	// KeyFile is the path or PKCS #11 URI of an Ed25519 key that is in each validator's observer_keys. URLs with TLS need it.
	KeyFile string `json:"key_file,omitempty"`
	// TLSCAFile replaces the system's authorities for the validators' certificates.
	TLSCAFile string `json:"tls_ca_file,omitempty"`
}

// validateRole refuses the keys that have no effect in the role of c.
func (c *Config) validateRole() error {
	if count := len(c.ObserverKeys); count > maxObserverKeys {
		return fmt.Errorf("observer_keys: has %d elements, expected at most %d", count, maxObserverKeys)
	}
	if c.Observer == nil {
		if len(c.ObserverKeys) > 0 && c.TLSCertificateFile == "" {
			return errors.New("observer_keys: needs tls_certificate_file and tls_key_file, because an observer presents its key in TLS")
		}
		return nil
	}
	for _, field := range []struct {
		key   string
		isSet bool
	}{
		{"key_directory", c.KeyDirectory != ""}, {"peer_address", c.PeerAddress != ""}, {"bootstrap_peers", len(c.BootstrapPeers) > 0},
		{"site", c.Site != ""}, {"send_bytes_per_second", c.SendBytesPerSecond != 0}, {"observer_keys", len(c.ObserverKeys) > 0},
	} {
		if field.isSet {
			return fmt.Errorf("%s: applies only to a validator, and the key observer makes this an observer; remove one of the two", field.key)
		}
	}
	if err := c.Observer.validate(); err != nil {
		return fmt.Errorf("observer.%w", err)
	}
	return nil
}

func (c *ObserverConfig) validate() error {
	if count := len(c.Validators); count == 0 || count > maxObservedValidators {
		return fmt.Errorf("validators: has %d URLs, expected 1 to %d", count, maxObservedValidators)
	}
	if max(len(c.KeyFile), len(c.TLSCAFile)) > maxConfigValueBytes {
		return fmt.Errorf("key_file or tls_ca_file: exceeds the limit of %d bytes", maxConfigValueBytes)
	}
	for index := range c.Validators {
		address := strings.TrimSuffix(c.Validators[index], "/")
		c.Validators[index] = address
		parsed, err := url.Parse(address)
		switch {
		case err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Hostname() == "" || address != parsed.Scheme+"://"+parsed.Host:
			return fmt.Errorf("validators[%d]: is %.300q, expected a URL such as https://validator-1.example:7443", index, address)
		case parsed.Scheme == "http" && parsed.Hostname() != "localhost" && !net.ParseIP(parsed.Hostname()).IsLoopback():
			return fmt.Errorf("validators[%d]: is %.300q, expected https for any host but loopback", index, address)
		case parsed.Scheme == "https" && c.KeyFile == "":
			return fmt.Errorf("key_file: is required for validators[%d]; create it with 'dovetail keys generate'", index)
		case slices.Contains(c.Validators[:index], address):
			return fmt.Errorf("validators[%d]: %.300q occurs twice", index, address)
		}
	}
	return nil
}

// loadUpstreamConfig reads the files of c.
func (c *ObserverConfig) loadUpstreamConfig(network protocol.Network) (upstream.Config, error) {
	config, tlsConfig := upstream.Config{URLs: c.Validators, Network: network}, &tls.Config{MinVersion: tls.VersionTLS13}
	if c.KeyFile != "" {
		key, err := signers.Open(c.KeyFile)
		if err != nil {
			return config, fmt.Errorf("observer.key_file: %w", err)
		}
		certificate, err := client.NewAccessCertificate(key)
		if err != nil {
			return config, fmt.Errorf("observer.key_file: %w", err)
		}
		if config.PublicKey, err = protocol.GetSignerKey(key); err != nil {
			return config, fmt.Errorf("observer.key_file: %w", err)
		}
		tlsConfig.Certificates = []tls.Certificate{certificate}
	}
	if c.TLSCAFile != "" {
		certificates, err := inputfile.Read(c.TLSCAFile, inputfile.MaxSettingsBytes)
		if err != nil {
			return config, fmt.Errorf("observer.tls_ca_file: %w", err)
		}
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return config, fmt.Errorf("observer.tls_ca_file: %s contains no PEM certificate", c.TLSCAFile)
		}
	}
	config.HTTPClient = client.NewHTTPClient(tlsConfig)
	return config, nil
}

// RequireValidator returns an error if c configures an observer.
func (c *Config) RequireValidator() error {
	if c.Observer != nil {
		return errors.New(`the configuration is an observer's, which does not vote and needs only "dovetail node run"`)
	}
	return nil
}
