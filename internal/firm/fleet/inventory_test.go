package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

var (
	observerKey   = strings.Repeat("ab", 32)
	inventoryText = `{"format_version": 1, "observer_tls_ca_file": "ca.crt",
"settings": {"log_level": "warn", "firm_requests_per_second": 5}, "validator_settings": {"trust_clock": true, "firm_requests_per_second": 6},
"nodes": [
{"name": "a1", "role": "validator", "host": "a1.example", "site": "a", "settings": {"firm_requests_per_second": 7}},
{"name": "a2", "role": "validator", "host": "a2.example", "site": "a"},
{"name": "a3", "role": "validator", "host": "A3.example", "site": "a"},
{"name": "b1", "role": "validator", "host": "2001:db8::1", "site": "b", "peer_port": 9001, "api_port": 9002},
{"name": "o1", "role": "observer", "host": "o1.example", "site": "a", "observer_key": "` + observerKey + `"}
]}`
)

func writeInventory(text, outputDirectory string) (*WriteReport, error) {
	return require.Value(parseInventory([]byte(text))).WriteFiles(outputDirectory)
}

func TestInventoryYieldsConfigurationsAndTargets(t *testing.T) {
	outputDirectory := t.TempDir()
	require.Value(writeInventory(inventoryText, outputDirectory))
	readConfig := func(name string) node.Config {
		return require.Value(node.ReadConfig(filepath.Join(outputDirectory, "nodes", name, "node.json")))
	}
	first, remote, observer := readConfig("a1"), readConfig("b1"), readConfig("o1")
	actual := fmt.Sprintln(first.Site, first.PeerAddress, first.LogLevel, first.TrustClock, first.FirmRequestsPerSecond, remote.PeerAddress, remote.APIAddress,
		remote.FirmRequestsPerSecond, observer.FirmRequestsPerSecond, observer.TrustClock, filepath.Base(observer.Observer.TLSCAFile))
	if expected := "a 0.0.0.0:7401 WARN true 7 [::]:9001 [::]:9002 6 5 false ca.crt\n"; actual != expected {
		t.Errorf("values are %q, expected %q", actual, expected)
	}
	urls := observer.Observer.Validators
	if len(urls) != 3 || urls[2] != "https://[2001:db8::1]:9002" || len(remote.ObserverKeys) != 1 {
		t.Errorf("the observer follows %v, expected two validators of its site and then b1, which has its key", urls)
	}
	for _, name := range []string{"a1", "a2", "a3"} {
		if isFollowed := slices.Contains(urls, "https://"+name+".example:7443"); isFollowed != (len(readConfig(name).ObserverKeys) == 1) {
			t.Errorf("%s has observer_keys %v, but the observer follows %v", name, readConfig(name).ObserverKeys, urls)
		}
	}
	targets := strings.Join(strings.Fields(string(require.Value(os.ReadFile(filepath.Join(outputDirectory, targetsFileName))))), "")
	if expected := `{"targets":["o1.example:7443"],"labels":{"instance":"o1","role":"observer","site":"a"}}]`; !strings.HasSuffix(targets, expected) || strings.Count(targets, "targets") != 5 {
		t.Errorf("targets are %s, expected 5, ending with %s", targets, expected)
	}
}

func TestDefaultsEqualTheDeployedConfiguration(t *testing.T) {
	actual := require.Value(ReadInventory("../../../deploy/fleet.json")).Nodes[0].config
	expected := require.Value(node.ParseConfig(require.Value(os.ReadFile("../../../deploy/node.json"))))
	if expected.Site = "fra"; !reflect.DeepEqual(actual, expected) {
		t.Errorf("configuration is %+v, expected %+v", actual, expected)
	}
}

func TestEncodingAndNodeOrderDoNotChangeTheOutput(t *testing.T) {
	expected := require.Value(require.Value(parseInventory([]byte(inventoryText))).renderFiles())
	lines := strings.Split(inventoryText, "\n")
	slices.Reverse(lines[3:7])
	for name, text := range map[string]string{
		"byte order mark and CRLF": "\uFEFF" + strings.ReplaceAll(inventoryText, "\n", "\r\n"),
		"UTF-16":                   require.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(inventoryText)),
		"reversed validators":      strings.Join(lines, "\n"),
	} {
		if actual := require.Value(require.Value(parseInventory([]byte(text))).renderFiles()); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: files are %s, expected %s", name, actual, expected)
		}
	}
}

func TestInvalidInventoryNamesTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`"format_version": 1`, `"format_version": 2`, "version"},
		{`"a2.example",`, `"a2.example"`, "line 5: "},
		{`"host": "a2`, `"hots": "a2`, `unknown field "hots" at "/nodes/1/hots"`},
		{`"nodes": [`, `"nodes": [null,`, "nodes[0]: is null"},
		{`"name": "a2"`, `"name": "a1"`, `nodes[1] "a1": name: occurs twice`},
		{`"name": "a2"`, `"name": "../a2"`, "name: expected 1 to 63"},
		{`"role": "observer"`, `"role": "replica"`, `role: is "replica"`},
		{`"role": "observer"`, `"role": "validator"`, "apply only to an observer"},
		{`, "observer_key": "` + observerKey + `"`, ``, "observer_key: is required"},
		{`"a2.example"`, `"a2.example:7401"`, "without a scheme or port"},
		{`"a2.example"`, `"10.0.0.256"`, `host: is "10.0.0.256"`},
		{`"a2.example"`, `"0.0.0.0"`, `host: is "0.0.0.0"`},
		{`"a2.example"`, `"a3.example."`, `nodes[2] "a3": TCP port 7443 on a3.example is already used by "a2"`},
		{`"a2.example"`, `"a1.example", "api_port": 1, "operator_port": 2`, `UDP port 7401 on a1.example is already used by "a1"`},
		{`"o1.example"`, `"a1.example", "api_port": 1, "operator_port": 2`, `directory "/var/lib/dovetail/data" on a1.example is already used by "a1"`},
		{`9002`, `70000`, "/nodes/3/api_port"},
		{`"site": "b"`, `"site": "Berlin"`, `nodes[3] "b1": site: is "Berlin"`},
		{`"site": "b"`, `"listen_ip": "eth0"`, `listen_ip: is "eth0"`},
		{`"o1.example"`, `"o1.example", "follows": ["a9"]`, `follows: the inventory has no node named "a9"`},
		{`"o1.example"`, `"o1.example", "follows": ["o1"]`, `follows: "o1" is not a validator`},
		{`"o1.example"`, `"o1.example", "follows": []`, "validators: has 0 URLs"},
		{`"log_level": "warn"`, `"log_format": "warn"`, "log_format"},
		{`"log_level": "warn"`, `"site": "a"`, "settings: site: cannot be set"},
		{`"log_level": "warn"`, `"send_bytes_per_second": 10000000`, `nodes[4] "o1": configuration: send_bytes_per_second: applies only to a validator`},
		{`"log_level": "warn"`, `"operator_users": [` + strings.Repeat(`"a",`, 20000) + `"a"]`, "exceed the limit of 65536 bytes"},
		{`"nodes": [`, `"nodes": [` + strings.Repeat("{},", maxNodeCount), "expected at most 2048"},
		{inventoryText, `{"format_version": 1}`, `no element with the role "validator"`},
	} {
		if _, err := parseInventory([]byte(strings.Replace(inventoryText, test.original, test.replacement, 1))); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %.80s: error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestWriteFilesReplacesOnlyItsOwnContent(t *testing.T) {
	outputDirectory := t.TempDir()
	require.Value(writeInventory(inventoryText, outputDirectory))
	keyPath, editedPath := filepath.Join(outputDirectory, "nodes/a2/tls.key"), filepath.Join(outputDirectory, "nodes/o1/node.json")
	require.NoError(t, os.WriteFile(keyPath, []byte("secret"), 0o600))

	changed := strings.Replace(inventoryText, `second": 7`, `second": 8`, 1)
	if report := require.Value(writeInventory(changed, outputDirectory)); !slices.Equal(report.Written, []string{"nodes/a1/node.json"}) || report.UnchangedCount != 5 {
		t.Errorf("report is %+v, expected only a1 to be written", report)
	}
	changed = strings.Replace(changed, `"name": "a2"`, `"name": "a4"`, 1)
	for range 2 {
		if report := require.Value(writeInventory(changed, outputDirectory)); !slices.Equal(report.Obsolete, []string{"nodes/a2/node.json"}) {
			t.Errorf("report is %+v, expected a2 to be obsolete", report)
		}
	}
	require.NoError(t, os.WriteFile(editedPath, []byte("edited"), 0o644))
	if _, err := writeInventory(inventoryText, outputDirectory); err == nil || !strings.Contains(err.Error(), "refusing to overwrite "+editedPath) {
		t.Errorf("error is %v, expected a refusal to overwrite %s", err, editedPath)
	}
	for path, expected := range map[string]string{keyPath: "secret", editedPath: "edited", filepath.Join(outputDirectory, "nodes/a1/node.json"): `second": 8`} {
		if actual := string(require.Value(os.ReadFile(path))); !strings.Contains(actual, expected) {
			t.Errorf("%s contains %q, expected %q", path, actual, expected)
		}
	}
}
