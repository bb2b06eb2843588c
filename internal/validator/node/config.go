// Package node connects consensus, the data plane, the ledger and the API into one validator, or the last two into an observer.
package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	configFormatVersion = 1
	defaultAPIAddress   = "127.0.0.1:7400"
	maxConfigValueBytes = 4096
	byteOrderMark       = "\uFEFF"
	// The lower bound refuses a value in Mbit/s or MB/s, at which no vote would leave in time.
	minSendBytesPerSecond    = 1_000_000
	maxSendBytesPerSecond    = 10_000_000_000
	maxFirmRequestsPerSecond = 10_000_000
)

// Config is the content of a validator's configuration file. Relative paths in the file are relative
// to its directory.
type Config struct {
	FormatVersion uint8  `json:"format_version"`
	GenesisFile   string `json:"genesis_file"`
	KeyDirectory  string `json:"key_directory,omitempty"`
	DataDirectory string `json:"data_directory"`
	// PeerAddress is the local UDP address for the peer network.
	PeerAddress string `json:"peer_address,omitempty"`
	// APIAddress is the local TCP address of the API. Any host but loopback needs the TLS files.
	APIAddress         string `json:"api_address,omitempty"`
	TLSCertificateFile string `json:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `json:"tls_key_file,omitempty"`
	// OperatorAddress is a second, loopback-only API listener without TLS, for metrics and operator
	// commands on a validator whose APIAddress serves members.
	OperatorAddress string `json:"operator_address,omitempty"`
	// OperatorUsers are names or IDs of local users with operator access, besides root and the validator's own.
	OperatorUsers []string `json:"operator_users,omitempty"`
	// MonitoringKeys is api.Config.MonitoringKeys.
	MonitoringKeys []protocol.PublicKey `json:"monitoring_keys,omitempty"`
	// ObserverKeys are the keys with which observers may follow this validator over TLS.
	ObserverKeys []protocol.PublicKey `json:"observer_keys,omitempty"`
	// Observer, unless nil, replaces KeyDirectory and PeerAddress.
	Observer *ObserverConfig `json:"observer,omitempty"`
	// Archive, unless nil, takes the old blocks, which then leave the data directory.
	Archive *archive.Config `json:"archive,omitempty"`
	// BootstrapPeers are contacted in addition to the registry's validators. A validator with an empty
	// disk needs them only if the genesis validators have all changed address or keys.
	BootstrapPeers []BootstrapPeer `json:"bootstrap_peers,omitempty"`
	// Site names the LAN that this validator shares with others of its firm, or is empty.
	Site string `json:"site,omitempty"`
	// SendBytesPerSecond fixes the sustained sending rate on the peer network; 0 lets it follow the link.
	SendBytesPerSecond int `json:"send_bytes_per_second,omitzero"`
	// TrustClock declares the wall clock synchronized, on a host whose kernel does not report that.
	TrustClock bool `json:"trust_clock,omitzero"`
	// FirmRequestsPerSecond is api.Config.FirmRate; 0 selects the default.
	FirmRequestsPerSecond int        `json:"firm_requests_per_second,omitzero"`
	LogLevel              slog.Level `json:"log_level,omitzero"`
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
	data, err := inputfile.Read(path, inputfile.MaxSettingsBytes)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	config, err := ParseConfig(data)
	if err != nil {
		return Config{}, fmt.Errorf("configuration %s: %w", path, err)
	}
	paths := []*string{&config.GenesisFile, &config.KeyDirectory, &config.DataDirectory, &config.TLSCertificateFile, &config.TLSKeyFile}
	if config.Archive != nil {
		paths = append(paths, config.Archive.ListPaths()...)
	}
	if config.Observer != nil {
		paths = append(paths, &config.Observer.KeyFile, &config.Observer.TLSCAFile)
	}
	for _, field := range paths {
		if *field != "" && !filepath.IsAbs(*field) && !keys.IsTokenURI(*field) {
			*field = filepath.Join(filepath.Dir(path), *field)
		}
	}
	return config, nil
}

// ParseConfig validates the content of a configuration file, and leaves its paths relative. It decodes one key at a time, so that every
// error names its key.
func ParseConfig(data []byte) (Config, error) {
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(data, &fields); err != nil {
		if syntaxErr, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
			return Config{}, fmt.Errorf("line %d: %w", 1+bytes.Count(data[:syntaxErr.Offset], []byte("\n")), err)
		}
		return Config{}, errors.New("line 1: expected a JSON object")
	}
	config := Config{APIAddress: defaultAPIAddress}
	if err := json.Unmarshal(fields["format_version"], &config.FormatVersion); err != nil {
		return Config{}, fmt.Errorf("format_version: is missing or invalid, expected %d", configFormatVersion)
	}
	if config.FormatVersion != configFormatVersion {
		return Config{}, &codec.VersionError{Format: "format_version: the file", Actual: config.FormatVersion, Expected: configFormatVersion}
	}
	// fields has lost the order of the keys, and all but the last value of a repeated key.
	decoder := json.NewDecoder(bytes.NewReader(data))
	if _, err := decoder.Token(); err != nil {
		return Config{}, err
	}
	var seenKeys []string
	for decoder.More() {
		token, err := decoder.Token()
		if err := errors.Join(err, decoder.Decode(new(json.RawMessage))); err != nil {
			return Config{}, err
		}
		key := token.(string)
		if slices.Contains(seenKeys, key) {
			return Config{}, fmt.Errorf("%s: occurs twice", key)
		}
		if err := config.setField(key, fields[key]); err != nil {
			return Config{}, fmt.Errorf("%.64s: %w", key, err)
		}
		seenKeys = append(seenKeys, key)
	}
	return config, config.validate()
}

func (c *Config) setField(key string, value json.RawMessage) error {
	// encoding/json folds case, which would let a second spelling override a key.
	if strings.ContainsFunc(key, func(r rune) bool { return r != '_' && (r < 'a' || r > 'z') }) {
		return errors.New("unknown key; keys consist of lowercase letters and underscores")
	}
	decoder := json.NewDecoder(bytes.NewReader(fmt.Appendf(nil, "{%q: %s}", key, value)))
	decoder.DisallowUnknownFields()
	return decoder.Decode(c)
}

// listOperatorUserIDs returns the value of api.Config.OperatorUserIDs.
func (c *Config) listOperatorUserIDs() ([]int, error) {
	userIDs := api.ListDefaultOperators()
	for index, name := range c.OperatorUsers {
		if account, err := user.Lookup(name); err == nil {
			name = account.Uid
		}
		userID, err := strconv.ParseUint(name, 10, 32)
		if err != nil {
			return nil, fmt.Errorf("operator_users[%d]: is %.64q, expected the name or ID of a local user", index, name)
		}
		userIDs = append(userIDs, int(userID))
	}
	return userIDs, nil
}

func checkAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("is %.300q, expected host:port with a port up to 65535", address)
	}
	return nil
}

func (c *Config) validate() error {
	for _, field := range []struct {
		key, value            string
		isRequired, isAddress bool
	}{
		{"genesis_file", c.GenesisFile, true, false},
		{"key_directory", c.KeyDirectory, c.Observer == nil, false},
		{"data_directory", c.DataDirectory, true, false},
		{"peer_address", c.PeerAddress, c.Observer == nil, true},
		{"api_address", c.APIAddress, true, true},
		{"operator_address", c.OperatorAddress, false, true},
		{"tls_certificate_file", c.TLSCertificateFile, c.TLSKeyFile != "", false},
		{"tls_key_file", c.TLSKeyFile, c.TLSCertificateFile != "", false},
	} {
		if field.value == "" && field.isRequired {
			return fmt.Errorf("%s: is required", field.key)
		}
		if len(field.value) > maxConfigValueBytes {
			return fmt.Errorf("%s: exceeds the limit of %d bytes", field.key, maxConfigValueBytes)
		}
		if field.value != "" && field.isAddress {
			if err := checkAddress(field.value); err != nil {
				return fmt.Errorf("%s: %w", field.key, err)
			}
		}
	}
	if err := c.validateRole(); err != nil {
		return err
	}
	if err := site.CheckName(c.Site); err != nil {
		return fmt.Errorf("site: %w", err)
	}
	if rate := int64(c.SendBytesPerSecond); rate != 0 && (rate < minSendBytesPerSecond || rate > maxSendBytesPerSecond) {
		return fmt.Errorf("send_bytes_per_second: is %d, expected %d to %d", rate, minSendBytesPerSecond, int64(maxSendBytesPerSecond))
	}
	if rate := c.FirmRequestsPerSecond; rate < 0 || rate > maxFirmRequestsPerSecond {
		return fmt.Errorf("firm_requests_per_second: is %d, expected 1 to %d", rate, maxFirmRequestsPerSecond)
	}
	if c.Archive != nil {
		if err := c.Archive.Validate(); err != nil {
			return fmt.Errorf("archive.%w", err)
		}
	}
	if count := len(c.BootstrapPeers); count > protocol.MaxValidators {
		return fmt.Errorf("bootstrap_peers: has %d elements, expected at most %d", count, protocol.MaxValidators)
	}
	for index, peer := range c.BootstrapPeers {
		if err := checkAddress(peer.Address); err != nil {
			return fmt.Errorf("bootstrap_peers[%d].address: %w", index, err)
		}
		if int(peer.Validator) >= protocol.MaxValidators {
			return fmt.Errorf("bootstrap_peers[%d].validator: is %d, expected less than %d", index, peer.Validator, protocol.MaxValidators)
		}
		if peer.TransportKey == (protocol.PublicKey{}) {
			return fmt.Errorf("bootstrap_peers[%d].transport_key: is required", index)
		}
	}
	return nil
}
