// Package node connects consensus, the data plane, the ledger and the API into one validator.
package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	configFormatVersion = 1
	defaultAPIAddress   = "127.0.0.1:7400"
)

// Config is the content of a validator's configuration file. Relative paths in the file are relative
// to its directory.
type Config struct {
	FormatVersion uint8  `json:"format_version"`
	GenesisFile   string `json:"genesis_file"`
	KeyDirectory  string `json:"key_directory"`
	DataDirectory string `json:"data_directory"`
	// PeerAddress is the local UDP address for the peer network.
	PeerAddress string `json:"peer_address"`
	// APIAddress is the local TCP address of the API. Any host but loopback needs the TLS files.
	APIAddress         string `json:"api_address,omitempty"`
	TLSCertificateFile string `json:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `json:"tls_key_file,omitempty"`
	// OperatorAddress is a second, loopback-only API listener without TLS, for metrics and operator
	// commands on a validator whose APIAddress serves members.
	OperatorAddress string `json:"operator_address,omitempty"`
	// BootstrapPeers are contacted in addition to the registry's validators. A validator with an empty
	// disk needs them only if the genesis validators have all changed address or keys.
	BootstrapPeers []BootstrapPeer `json:"bootstrap_peers,omitempty"`
	LogLevel       slog.Level      `json:"log_level,omitzero"`
}

// BootstrapPeer is a validator's current contact data.
type BootstrapPeer struct {
	Validator    protocol.ValidatorID `json:"validator"`
	Address      string               `json:"address"`
	TransportKey protocol.PublicKey   `json:"transport_key"`
}

// WriteConfig writes config to path, in the current format version.
func WriteConfig(path string, config Config) error {
	config.FormatVersion = configFormatVersion
	data, err := json.MarshalIndent(config, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// ReadConfig reads and validates the configuration file at path.
func ReadConfig(path string) (Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	config, err := parseConfig(data)
	if err != nil {
		return Config{}, fmt.Errorf("configuration %s: %w", path, err)
	}
	for _, field := range []*string{&config.GenesisFile, &config.KeyDirectory, &config.DataDirectory, &config.TLSCertificateFile, &config.TLSKeyFile} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return config, nil
}

// parseConfig decodes one key at a time, so that every error names its key.
func parseConfig(data []byte) (Config, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		if syntaxErr, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
			return Config{}, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntaxErr.Offset], []byte("\n")), err)
		}
		return Config{}, err
	}
	config := Config{APIAddress: defaultAPIAddress}
	if err := json.Unmarshal(fields["format_version"], &config.FormatVersion); err != nil {
		return Config{}, fmt.Errorf("format_version: is missing or invalid, expected %d", configFormatVersion)
	}
	if config.FormatVersion != configFormatVersion {
		return Config{}, &codec.VersionError{Format: "format_version: the file", Actual: config.FormatVersion, Expected: configFormatVersion}
	}
	for key, value := range fields {
		object, err := json.Marshal(map[string]json.RawMessage{key: value})
		if err == nil {
			decoder := json.NewDecoder(bytes.NewReader(object))
			decoder.DisallowUnknownFields()
			err = decoder.Decode(&config)
		}
		if err != nil {
			return Config{}, fmt.Errorf("%.64s: %w", key, err)
		}
	}
	return config, config.validate()
}

func (c *Config) validate() error {
	for _, field := range []struct {
		key, value            string
		isRequired, isAddress bool
	}{
		{"genesis_file", c.GenesisFile, true, false},
		{"key_directory", c.KeyDirectory, true, false},
		{"data_directory", c.DataDirectory, true, false},
		{"peer_address", c.PeerAddress, true, true},
		{"api_address", c.APIAddress, true, true},
		{"operator_address", c.OperatorAddress, false, true},
		{"tls_certificate_file", c.TLSCertificateFile, c.TLSKeyFile != "", false},
		{"tls_key_file", c.TLSKeyFile, c.TLSCertificateFile != "", false},
	} {
		if field.value == "" && field.isRequired {
			return fmt.Errorf("%s: is required", field.key)
		}
		if field.value != "" && field.isAddress {
			if _, _, err := net.SplitHostPort(field.value); err != nil {
				return fmt.Errorf("%s: expected host:port: %w", field.key, err)
			}
		}
	}
	for index, peer := range c.BootstrapPeers {
		if _, _, err := net.SplitHostPort(peer.Address); err != nil {
			return fmt.Errorf("bootstrap_peers[%d].address: expected host:port: %w", index, err)
		}
	}
	return nil
}
