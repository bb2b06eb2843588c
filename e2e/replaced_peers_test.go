package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestValidatorThatMissedTheReplacementOfItsPeersRejoins(t *testing.T) {
	t.Parallel()
	checkRejoinAfterPeerReplacement(t, false)
}

func TestValidatorThatNoAddedPeerContactsRejoinsByBootstrapPeers(t *testing.T) {
	t.Parallel()
	checkRejoinAfterPeerReplacement(t, true)
}

// With usesBootstrapPeer, the validator returns at an unregistered address, so that it gets no handshake from an added validator.
func checkRejoinAfterPeerReplacement(t *testing.T, usesBootstrapPeer bool) {
	n := startDevnet(t, 4)
	const replacedCount, failed, returning, firstAdded = 2, 2, 3, 4
	returningURL := n.urls[returning]
	n.stopUsingValidator(returning)
	ports := reserveAddresses(t, 2*replacedCount)
	var additions, replacements, configPaths, addedURLs []string
	for id := range replacedCount {
		name, peerAddress, apiAddress := fmt.Sprint("added-", id), ports.Addresses[id], ports.Addresses[replacedCount+id]
		keyDirectory := keys.GetValidatorDirectory(n.getFirmDirectory(protocol.FirmID(id)), name)
		n.run("keys validator --key-dir %s --network devnet --out %s.json", keyDirectory, name)
		copyFiles(t, n.getKeyDirectory(id)+"/beacon-*.key", keyDirectory)
		additions = append(additions, fmt.Sprintf("--action 'add_validator firm=%d stake=1 address=%s file=%s.json'", id, peerAddress, name))
		replacements = append(replacements, fmt.Sprintf("--action 'set_stake validator=%d stake=%d' --action 'remove_validator validator=%d'",
			firstAdded+id, n.genesis.Snapshot.Validators[id].Stake, id))
		configPaths, addedURLs = append(configPaths, n.writeNodeConfig(name, n.genesisPath, keyDirectory, peerAddress, apiAddress)), append(addedURLs, "http://"+apiAddress)
	}
	// The added validators get their stake once they vote, because the ledger halts if a third of stake is empty at a boundary.
	height := n.govern("addition", strings.Join(additions, " "), 0, 1, 2)
	ports.Release()
	for id, path := range configPaths {
		n.startProcess(fmt.Sprint("added-", id), *binary, "node", "run", "--config", path)
	}
	n.urls = append(addedURLs, n.urls[failed])
	n.waitForEpochs(height, 3)
	n.waitForEpochs(n.govern("replacement", strings.Join(replacements, " "), 0, 1, 2), 3)
	for id := range failed + 1 {
		n.killValidator(id)
	}
	height = n.getStatus(addedURLs[0]).Height

	if usesBootstrapPeer {
		command := n.manifest.Validators[returning].Command
		config := require.Value(node.ReadConfig(command[slices.Index(command, "--config")+1]))
		registration := require.Value(inputfile.ReadPublicFile(n.getPath("added-0.json"), keys.ParseRegistration))
		config.PeerAddress = "127.0.0.1:0"
		config.BootstrapPeers = []node.BootstrapPeer{{Validator: firstAdded, Address: ports.Addresses[0], TransportKey: registration.Keys.Transport}}
		configPath := n.getPath("bootstrap.config.json")
		require.NoError(t, node.WriteConfig(configPath, config))
		n.startProcess("bootstrap", *binary, "node", "run", "--config", configPath)
	} else {
		n.restartValidator(returning)
	}
	n.waitForHeight(height+3, addedURLs[0], returningURL)
}
