package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestValidatorThatMissedTwoRotationsRejoins(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	const failed, returning = 2, 3
	urls := slices.Clone(n.urls)
	n.stopUsingValidator(returning)
	for rotation := range 2 {
		var oldPaths []string
		var height uint64
		for id := range protocol.FirmID(failed) {
			directory := n.getKeyDirectory(int(id))
			oldPaths = append(oldPaths, require.Value(filepath.Glob(filepath.Join(directory, "validator-*.key")))...)
			n.run("keys validator --key-dir %s --network devnet --out rotation-%d-%d.json", directory, rotation, id)
			height = n.administer(id, "rotate-validator-keys --validator %[2]d --registration rotation-%[1]d-%[2]d.json", rotation, id).Position.Height
		}
		parameters := &n.genesis.Parameters
		n.waitForHeight(parameters.GetFirstHeight(parameters.GetEpoch(height)+2), n.urls...)
		for _, path := range oldPaths {
			require.NoError(t, os.Remove(path))
		}
	}
	for id := range failed {
		n.killValidator(id)
		n.restartValidator(id)
	}
	n.waitForHeight(n.getStatus(n.urls[failed]).Height+1, n.urls...)
	n.killValidator(failed)
	height := n.getStatus(n.urls[0]).Height
	n.restartValidator(returning)
	n.waitForHeight(height+3, urls[0], urls[returning])
}
