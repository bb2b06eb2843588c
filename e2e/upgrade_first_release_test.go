package e2e

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var firstReleaseDirectory = flag.String("first-release", "", "absolute path of the output of scripts/build-first-release, whose clients are then tested too")

// restartFirstReleaseNetwork runs the network of testdata/make-first-release-network on this release.
func restartFirstReleaseNetwork(t *testing.T) *network {
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	archive := require.Value(zip.OpenReader("testdata/first-release-network.zip"))
	defer archive.Close()
	require.NoError(t, os.CopyFS(n.directory, archive))
	for _, file := range archive.File {
		require.NoError(t, os.Chmod(n.getPath("%s", file.Name), file.Mode()))
	}

	// The ports of the genesis file may be in use here.
	validators := require.Value(protocol.ReadGenesis(devnet.GetGenesisPath(n.getPath("net")))).Snapshot.Validators
	ports := reserveAddresses(t, 2*len(validators))
	var peers []node.BootstrapPeer
	for _, validator := range validators {
		peers = append(peers, node.BootstrapPeer{Validator: validator.ID, Address: ports.Addresses[validator.ID], TransportKey: validator.Keys.Transport})
	}
	for id := range validators {
		path := n.getPath("net/validators/%d/config.json", id)
		config := require.Value(node.ReadConfig(path))
		config.PeerAddress, config.APIAddress, config.BootstrapPeers = ports.Addresses[id], ports.Addresses[len(validators)+id], peers
		require.NoError(t, os.Remove(path))
		require.NoError(t, node.WriteConfig(path, config))
	}
	ports.Release()
	n.runUp("")
	return n
}

// findDifference returns the location of a value of expected that actual lacks, or "". An object may gain fields.
func findDifference(expected, actual any) string {
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		for name, value := range expected {
			if difference := findDifference(value, fields[name]); difference != "" {
				return "." + name + difference
			}
		}
	case []any:
		elements, _ := actual.([]any)
		if len(elements) != len(expected) {
			return fmt.Sprintf(" has %d elements, expected %d", len(elements), len(expected))
		}
		for index, value := range expected {
			if difference := findDifference(value, elements[index]); difference != "" {
				return fmt.Sprintf("[%d]%s", index, difference)
			}
		}
	default:
		if expected != actual {
			return fmt.Sprintf(" is %v, expected %v", actual, expected)
		}
	}
	return ""
}

func TestResponseComparisonFindsChanges(t *testing.T) {
	const expected = `{"blocks": [{"hash": "a"}]}`
	for actual, isChanged := range map[string]bool{
		`{"blocks": [{"hash": "a", "new": 1}]}`: false, `{"blocks": [{"hash": "b"}]}`: true, `{"blocks": [{"hash": "a"}, {}]}`: true, `{"blocks": [{}]}`: true, `{}`: true,
	} {
		var values []any
		require.NoError(t, json.Unmarshal([]byte("["+expected+","+actual+"]"), &values))
		if difference := findDifference(values[0], values[1]); (difference != "") != isChanged {
			t.Errorf("%s has the difference %q, expected a change: %t", actual, difference, isChanged)
		}
	}
}

// requireRecordedResponses checks that every validator answers as release 0.1 did.
func (n *network) requireRecordedResponses() {
	n.Helper()
	httpClient := client.NewHTTPClient(nil)
	defer httpClient.CloseIdleConnections()
	lines := strings.Split(strings.TrimSpace(string(require.Value(os.ReadFile(n.getPath("responses.ndjson"))))), "\n")
	if len(lines) < 100 {
		n.Fatalf("the archive has %d responses, expected at least 100", len(lines))
	}
	for _, line := range lines {
		var recorded struct {
			Path     string
			Response any
		}
		require.NoError(n, json.Unmarshal([]byte(line), &recorded))
		for _, url := range n.urls {
			var actual any
			endpoint := client.Endpoint{URL: url, HTTPClient: httpClient}
			waitUntil(n, func() error { return endpoint.Get(n.Context(), recorded.Path, nil, &actual) })
			if difference := findDifference(recorded.Response, actual); difference != "" {
				n.Fatalf("%s%s: response%s", url, recorded.Path, difference)
			}
		}
	}
}

func TestFirstReleaseNetworkRestartsAndActivatesVersion2(t *testing.T) {
	t.Parallel()
	n := restartFirstReleaseNetwork(t)
	finishLoad := n.startCheckedLoad()
	earlier := n.sendTransfer(1, 0)
	n.waitForEpochs(earlier.Position.Height, 2)
	n.requireRecordedResponses()
	n.waitForStatusText(n.urls[0], "version 1; 100.0% of stake is ready for version 2")

	const limitChange = "--action 'set_block_limits bytes=2000000 batch_count=500'"
	n.requireFailure("version 1, which lacks this action", "governance propose %s --out limits.json %s", n.getNodeFlags(), limitChange)

	var activation client.Outcome
	n.runJSON(&activation, "%s --node %s", n.prepareActivation(protocol.Version2, 0, 1, 2), n.urls[0])
	n.waitForEpochs(activation.Position.Height, 3)
	parameters := &n.genesis.Parameters
	lastOldHeight := parameters.GetLastHeight(parameters.GetEpoch(activation.Position.Height) + 1)
	for _, url := range n.urls {
		blocks := require.Value(n.newReader(url).GetBlocks(newContext(t), lastOldHeight, 2))
		if before, after := blocks[0].Header.Version, blocks[1].Header.Version; before != protocol.Version1 || after != protocol.Version2 {
			t.Fatalf("%s has version %s at height %d and then %s, expected 1 and 2", url, before, lastOldHeight, after)
		}
	}

	limitHeight := n.govern("limits", limitChange, 0, 1, 2)

	// An index rebuild, and then a sync from an empty disk, each execute both versions.
	for id, removedPath := range []string{"data/index", "data"} {
		n.killValidator(id)
		require.NoError(t, os.RemoveAll(n.getPath("net/validators/%d/%s", id, removedPath)))
		n.restartValidator(id)
		n.waitUntilVoting(id)
	}
	if log := require.Value(os.ReadFile(n.getPath("restarted-0.log"))); !strings.Contains(string(log), "index rebuild finished") {
		t.Errorf("validator 0 did not rebuild its index:\n%s", log)
	}
	n.waitForEpochs(limitHeight, 2)
	if limits := require.Value(n.newReader(n.urls[1]).GetRegistry(newContext(t))).BlockLimits; limits != (protocol.BlockLimits{Bytes: 2_000_000, BatchCount: 500}) {
		t.Errorf("block limits are %+v, expected those of the proposal", limits)
	}
	later := n.sendTransfer(1, 0)
	finishLoad()
	n.requirePositions(earlier, later)
	n.requireRecordedResponses()
	n.verifyLedger()
	n.auditLedger()
	n.run("transfer receipt %s --firm 1 --out receipts/later.json %s", later.ID, n.getNodeFlags())
	for _, path := range require.Value(fs.Glob(os.DirFS(n.directory), "receipts/*.json")) {
		// One receipt proves a rejection.
		if output, _ := n.execute("verify receipt --genesis public.json --trust-retired-keys %s", path); !strings.Contains(output, "The receipt is valid") {
			t.Errorf("%s does not verify: %s", path, output)
		}
	}

	t.Run("clients of release 0.1", func(t *testing.T) {
		if *firstReleaseDirectory == "" {
			t.Skip("needs -first-release")
		}
		n.checkFirstReleaseClients(t, earlier)
	})
}

// checkFirstReleaseClients needs a transfer of firm 1 in a block of version 1.
func (n *network) checkFirstReleaseClients(t *testing.T, earlier client.Outcome) {
	requireOutput := func(expected, commandLine string) {
		t.Helper()
		words := strings.Fields(commandLine)
		command := exec.CommandContext(newContext(t), filepath.Join(*firstReleaseDirectory, words[0]), words[1:]...)
		command.Dir = n.directory
		if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
			t.Fatalf("%s: error %v, expected %q in:\n%s", commandLine, err, expected, output)
		}
	}
	rows := fmt.Sprintf("id,debit_account,credit_account,currency,amount\n%s,F1-5,F0-5,USD,20\n", client.NewTransferID())
	require.NoError(t, os.WriteFile(n.getPath("payments.csv"), []byte(rows), 0o644))
	// One validator answers all commands, so each sees the payments before it.
	connection := " --devnet net --node " + n.urls[0]
	requireOutput("settled", "dovetail transfer send --from F1-5 --to F0-5 --currency USD --amount 100"+connection)
	requireOutput("settled", "dovetail transfer send --file payments.csv"+connection)
	balance := devnet.InitialBalance - 100 - 20 - 7
	requireOutput(fmt.Sprintf("settled %d\n", balance), fmt.Sprintf("first-release-client %s net/firms/1/payment.pem", n.urls[0]))
	requireOutput(fmt.Sprintf(`"closing_balance":"%d"`, balance), "dovetail account statement F1-5 --json"+connection)
	requireOutput(fmt.Sprint(balance), "dovetail account statement F1-5"+connection)
	requireOutput(fmt.Sprint(balance), "dovetail account get F1-5 --json"+connection)
	requireOutput("F1-5", "dovetail transfer feed --firm 1"+connection)
	requireOutput("advancing", "dovetail status"+connection)
	// This command verifies the receipt before it writes it.
	requireOutput("handoffs", fmt.Sprintf("dovetail transfer receipt %s --firm 1%s", earlier.ID, connection))
}
