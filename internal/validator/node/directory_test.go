package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func requireErrorText(t testing.TB, err error, expected ...string) {
	t.Helper()
	for _, text := range expected {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Fatalf("error is %v, expected %q", err, text)
		}
	}
}

// writeValidator writes the genesis file and the keys of validator 0 of a new network.
func writeValidator(t testing.TB, validatorCount int) (Config, *devnet.Network) {
	reservation, err := devnet.ReserveAddresses(validatorCount)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	spec := devnet.NewSpec(validatorCount)
	for index := range spec.Validators {
		spec.Validators[index].Address = reservation.Addresses[index]
	}
	network, err := devnet.Generate(spec)
	require.NoError(t, err)
	directory := t.TempDir()
	config := Config{
		GenesisFile: filepath.Join(directory, "genesis.json"), KeyDirectory: filepath.Join(directory, "keys"), DataDirectory: filepath.Join(directory, "data"),
		PeerAddress: "127.0.0.1:0", APIAddress: "127.0.0.1:0",
	}
	require.NoError(t, errors.Join(network.WriteGenesis(config.GenesisFile), network.WriteKeyDirectory(config.KeyDirectory, 0)))
	return config, network
}

// startAndStop returns the error of a validator that is stopped as soon as it has started.
func startAndStop(config Config) error {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return Run(ctx, config, Options{Logger: slog.New(slog.DiscardHandler)})
}

func TestDataDirectoryOfLaterReleaseIsRefused(t *testing.T) {
	config, network := writeValidator(t, 1)
	require.NoError(t, Init(config, network.Genesis))
	identity := store.SealWithVersion(ledger.StorageVersion+1, codec.Func(func(*codec.Coder) {}))
	require.NoError(t, os.WriteFile(filepath.Join(config.DataDirectory, "identity"), bytes.Repeat(identity, 2), 0))
	requireErrorText(t, startAndStop(config), "data_directory", "belongs to a later release", fmt.Sprint("storage version ", ledger.StorageVersion+1))
}

func TestIndexDamageWhileRunningIsRebuiltWithoutAnExit(t *testing.T) {
	require.KeepInShortMode(t)
	config, network := writeValidator(t, 1)
	require.NoError(t, Init(config, network.Genesis))
	var address atomic.Value
	options := Options{Logger: slog.New(slog.DiscardHandler), WrapListener: func(listener net.Listener) net.Listener {
		address.Store(listener.Addr().String())
		return listener
	}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config, options) }()
	isBlockServed := func() bool {
		endpoint := client.Endpoint{URL: fmt.Sprint("http://", address.Load()), HTTPClient: http.DefaultClient}
		return address.Load() != nil && endpoint.Get(ctx, "/v1/blocks/1", nil, new(client.Block)) == nil
	}
	require.WaitUntil(t, "block 1 is served", isBlockServed)
	require.NoError(t, os.Truncate(filepath.Join(config.DataDirectory, "index", "blocks"), 0))
	if isBlockServed() {
		t.Fatal("block 1 is served from a truncated index")
	}
	require.WaitUntil(t, "block 1 is served again", isBlockServed)
	cancel()
	require.NoError(t, <-result)
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	config, network := writeValidator(t, 1)
	require.NoError(t, Init(config, network.Genesis))
	editJSON := func(data []byte) []byte {
		return regexp.MustCompile(`"format_version": *1`).ReplaceAll(data, []byte(`"format_version": 2`))
	}
	for _, test := range []struct {
		key, pattern string
		edit         func([]byte) []byte
	}{
		{"genesis_file", config.GenesisFile, editJSON},
		{"key_directory", config.KeyDirectory + "/validator-*.key", editJSON},
		{"key_directory", config.KeyDirectory + "/beacon-*.key", editJSON},
	} {
		paths, err := filepath.Glob(test.pattern)
		require.NoError(t, err)
		original, err := os.ReadFile(paths[0])
		require.NoError(t, errors.Join(err, os.WriteFile(paths[0], test.edit(original), 0)))
		requireErrorText(t, startAndStop(config), test.key, filepath.Base(paths[0]), "unknown format version 2; this release reads version 1")
		require.NoError(t, os.WriteFile(paths[0], original, 0))
		require.NoError(t, startAndStop(config))
	}
}

func TestStartErrorNamesItsKey(t *testing.T) {
	valid, _ := writeValidator(t, 1)
	other, _ := writeValidator(t, 1)
	require.NoError(t, errors.Join(startAndStop(valid), startAndStop(other)))
	for key, edit := range map[string]func(*Config){
		"genesis_file":         func(c *Config) { c.GenesisFile += ".absent" },
		"key_directory":        func(c *Config) { c.KeyDirectory = t.TempDir() },
		"data_directory":       func(c *Config) { c.DataDirectory = other.DataDirectory },
		"peer_address":         func(c *Config) { c.PeerAddress = "127.0.0.1:70000" },
		"api_address":          func(c *Config) { c.APIAddress = "0.0.0.0:0" },
		"operator_address: is": func(c *Config) { c.OperatorAddress = "0.0.0.0:0" },
		"tls_certificate_file": func(c *Config) { c.TLSCertificateFile, c.TLSKeyFile = c.GenesisFile, c.GenesisFile },
	} {
		config := valid
		edit(&config)
		requireErrorText(t, startAndStop(config), key)
	}
}

func TestInitRefusesKeysThatMayHaveVoted(t *testing.T) {
	config, network := writeValidator(t, 1)
	other, _ := writeValidator(t, 1)
	launchDate := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	initialize := func(config Config, hoursAfterLaunch time.Duration) error {
		return InitBeforeLaunch(config, network.Genesis, launchDate, launchDate.Add(hoursAfterLaunch*time.Hour))
	}
	requireErrorText(t, initialize(config, 37), "2027-03-01 has passed")
	requireErrorText(t, initialize(config, -31*24), "more than 30 days ahead")
	other.DataDirectory = config.DataDirectory
	requireErrorText(t, initialize(other, 0), "no genesis validator")
	// A failed attempt leaves no marker.
	unusable := config
	unusable.DataDirectory = config.GenesisFile
	requireErrorText(t, initialize(unusable, 0), "data_directory")
	require.NoError(t, initialize(config, 23))

	require.NoError(t, os.RemoveAll(config.DataDirectory))
	requireErrorText(t, initialize(config, 23), "initialized before")
	_, err := AuthorizeRecovery(config, 0)
	requireErrorText(t, err, "has no ledger")
	if _, err := os.Stat(config.DataDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a refused command created the data directory: %v", err)
	}
}
