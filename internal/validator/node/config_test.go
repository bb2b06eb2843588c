package node

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

const minimalConfig = `{
  "format_version": 1,
  "genesis_file": "genesis.json",
  "key_directory": "keys",
  "data_directory": "/var/lib/data",
  "peer_address": "127.0.0.1:7401"
}`

func addField(field string) string { return strings.TrimSuffix(minimalConfig, "}") + "," + field + "}" }

func replaceText(old, replacement string) string {
	return strings.Replace(minimalConfig, old, replacement, 1)
}

var invalidConfigs = []struct{ text, expectedPrefix string }{
	{"", "line 1: "},
	{"[]", "line 1: expected a JSON object"},
	{replaceText(`"keys",`, `"keys"`), "line 5: "},
	{minimalConfig + "{}", "line 7: "},
	{"null", "format_version: is missing"},
	{replaceText(`1,`, `"1",`), "format_version: is missing or invalid"},
	{replaceText(`1,`, `2, "future_key": true,`), "format_version: the file has unknown format version 2; this release reads version 1"},
	{replaceText(`"genesis.json"`, `""`), "genesis_file: is required"},
	{replaceText(`"keys"`, `null`), "key_directory: is required"},
	{replaceText(`"/var/lib/data"`, `5`), "data_directory: "},
	{replaceText(`:7401`, ``), "peer_address: "},
	{replaceText(`:7401`, `:74010`), "peer_address: "},
	{addField(`"data_dir": "x"`), "data_dir: "},
	{addField(`"Data_Directory": "x"`), "Data_Directory: unknown key"},
	{addField(`"data_directory": "x"`), "data_directory: occurs twice"},
	{addField(`"api_address": "http://127.0.0.1:7400"`), "api_address: "},
	{addField(`"operator_address": "7400"`), "operator_address: "},
	{addField(`"tls_key_file": "x"`), "tls_certificate_file: is required"},
	{addField(`"tls_certificate_file": "x"`), "tls_key_file: is required"},
	{addField(`"log_level": "verbose"`), "log_level: "},
	{addField(`"site": "London 1"`), `site: is "London 1"`},
	{addField(`"site": "` + strings.Repeat("a", 33) + `"`), "site: "},
	{addField(`"send_bytes_per_second": 200`), "send_bytes_per_second: is 200"},
	{addField(`"firm_requests_per_second": -1`), "firm_requests_per_second: is -1"},
	{addField(`"send_bytes_per_second": -1`), "send_bytes_per_second: is -1"},
	{addField(`"bootstrap_peers": [{"address": "x"}]`), "bootstrap_peers[0].address: "},
	{addField(`"bootstrap_peers": [{"address": "x:1"}]`), "bootstrap_peers[0].transport_key: "},
	{addField(`"bootstrap_peers": [{"address": "x:1", "validator": 65535}]`), "bootstrap_peers[0].validator: "},
	{addField(`"bootstrap_peers": [{"host": "x"}]`), "bootstrap_peers: "},
}

func TestConfigErrorNamesItsKey(t *testing.T) {
	for _, test := range invalidConfigs {
		if _, err := ParseConfig([]byte(test.text)); err == nil || !strings.HasPrefix(err.Error(), test.expectedPrefix) {
			t.Errorf("error is %v, expected prefix %q, for %s", err, test.expectedPrefix, test.text)
		}
	}
}

func TestConfigWithByteOrderMarkAndCRLFIsRead(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "node.json")
	text := addField(`"log_level": "debug", "send_bytes_per_second": 100000000`)
	require.NoError(t, os.WriteFile(path, []byte(byteOrderMark+strings.ReplaceAll(text, "\n", "\r\n")), 0o644))
	expected := Config{
		FormatVersion: 1, GenesisFile: filepath.Join(directory, "genesis.json"), KeyDirectory: filepath.Join(directory, "keys"), DataDirectory: "/var/lib/data",
		PeerAddress: "127.0.0.1:7401", APIAddress: defaultAPIAddress, LogLevel: slog.LevelDebug, SendBytesPerSecond: 100_000_000,
	}
	if config, err := ReadConfig(path); err != nil || !reflect.DeepEqual(config, expected) {
		t.Errorf("configuration is %+v (error %v), expected %+v", config, err, expected)
	}
}

func TestDeployedConfigIsValid(t *testing.T) {
	_, err := ReadConfig("../../../deploy/node.json")
	require.NoError(t, err)
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(byteOrderMark + minimalConfig))
	f.Add([]byte(addField(`"log_level": "warn", "bootstrap_peers": [{"validator": 1, "address": "x:1", "transport_key": "` + strings.Repeat("ab", 32) + `"}]`)))
	for _, test := range invalidConfigs {
		f.Add([]byte(test.text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		config, err := ParseConfig(data)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(config)
		require.NoError(t, err)
		reparsed, err := ParseConfig(encoded)
		require.NoError(t, err)
		if reencoded, _ := json.Marshal(reparsed); string(reencoded) != string(encoded) {
			t.Errorf("%s became %s", encoded, reencoded)
		}
	})
}
