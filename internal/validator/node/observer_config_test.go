package node

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestObserverConfigErrorNamesItsKey(t *testing.T) {
	addObserver := func(fields string) string {
		return `{"format_version": 1, "genesis_file": "genesis.json", "data_directory": "data", "observer": ` + fields + `}`
	}
	for text, expectedPrefix := range map[string]string{
		addObserver(`{}`):   "observer.validators: has 0 URLs",
		addObserver(`null`): "key_directory: is required",
		addObserver(`{"validator": ["https://a:7443"]}`):                                 `observer: json: unknown field "validator"`,
		addObserver(`{"validators": ["a.example:7443"]}`):                                "observer.validators[0]: is \"a.example:7443\", expected a URL",
		addObserver(`{"validators": ["https://a:7443/v1"], "key_file": "k"}`):            "observer.validators[0]: is \"https://a:7443/v1\", expected a URL",
		addObserver(`{"validators": ["http://a:7443"]}`):                                 "observer.validators[0]: is \"http://a:7443\", expected https",
		addObserver(`{"validators": ["https://a:7443"]}`):                                "observer.key_file: is required",
		addObserver(`{"validators": ["http://localhost:1", "http://localhost:1/"]}`):     "observer.validators[1]: \"http://localhost:1\" occurs twice",
		addObserver(`{"validators": ["http://localhost:1"]}, "key_directory": "keys"`):   "key_directory: applies only to a validator",
		addObserver(`{"validators": ["http://localhost:1"]}, "peer_address": "[::]:74"`): "peer_address: applies only to a validator",
		addField(`"observer_keys": ["` + strings.Repeat("ab", 32) + `"]`):                "observer_keys: needs tls_certificate_file",
		addField(`"observer_keys": ["observer.pem"]`):                                    "observer_keys: ",
	} {
		if _, err := ParseConfig([]byte(text)); err == nil || !strings.HasPrefix(err.Error(), expectedPrefix) {
			t.Errorf("error is %v, expected prefix %q, for %s", err, expectedPrefix, text)
		}
	}
}

func TestDeployedObserverConfigIsValid(t *testing.T) {
	_, err := ReadConfig("../../../deploy/observer.json")
	require.NoError(t, err)
}
