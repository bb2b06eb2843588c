package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestEveryInputFileHasALimit(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	generated := require.Value(devnet.Generate(devnet.NewSpec(4)))
	require.NoError(t, generated.WriteGenesis(s.getPath("genesis.json")))
	require.NoError(t, generated.WriteKeyDirectory(s.getPath("keys"), 0))
	require.NoError(t, os.Mkdir(s.getPath("net"), 0o700))
	for _, name := range []string{"large", "net/devnet.json"} {
		require.NoError(t, os.WriteFile(s.getPath("%s", name), nil, 0o600))
		require.NoError(t, os.Truncate(s.getPath("%s", name), 300<<20))
	}
	require.NoError(t, os.WriteFile(s.getPath("tls.json"), []byte(`{"format_version": 1, "genesis_file": "genesis.json", "key_directory": "keys", "data_directory": "data",
		"peer_address": "127.0.0.1:0", "api_address": "127.0.0.1:0", "tls_certificate_file": "large", "tls_key_file": "large"}`), 0o600))
	for _, line := range []string{
		"node run --config large",
		"node run --config tls.json",
		"keys show large",
		"genesis inspect large",
		"genesis assemble --network test --out members.json large",
		"genesis status --members large --exchange keys",
		"governance inspect large",
		"status --devnet net",
		"status --node https://127.0.0.1:1 --tls-ca large",
		"verify --genesis genesis.json --file genesis.json --state large",
		"verify --genesis genesis.json --file large",
		"verify receipt --genesis genesis.json large",
	} {
		s.requireFailure("exceeds the limit of", "%s", line)
	}

	// Each of these elements takes 3 bytes in the file, and over 400 in memory.
	actions := `{"format_version": 1, "proposal": {"actions": [` + strings.Repeat("{},", 200_000) + `{}]}}`
	require.NoError(t, os.WriteFile(s.getPath("actions.json"), []byte(actions), 0o600))
	s.requireFailure("array elements", "governance inspect actions.json")
}
