package e2e

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/firm/fleet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	fleetFlags    = "--inventory fleet.json --genesis genesis.json --access-key firm-0/access.pem --tls-ca server.crt --node-timeout 30s"
	fleetWaitFlag = "--wait 100s"
	fleetObserver = "reads"
)

// fleetNetwork has firm 0, whose nodes run from an inventory, and three firms with one validator each.
type fleetNetwork struct {
	*network
	validatorNames []string
	inventory      *fleet.Inventory
	processes      map[string]*cluster.Process
	roots          *x509.CertPool
}

func parsePort(address string) uint16 { return netip.MustParseAddrPort(address).Port() }

// startFleet gives firm 0 validatorCount validators with 30% of stake in all, in two sites, and one observer. The directory
// fleet/nodes/NAME stands for a host's /etc/dovetail.
func startFleet(t *testing.T, validatorCount int) *fleetNetwork {
	f := &fleetNetwork{network: &network{shell: newShell(t)}, processes: make(map[string]*cluster.Process)}
	f.checkLogsAtEnd()
	f.getFirmDirectory = func(firm protocol.FirmID) string { return f.getPath("firm-%d", firm) }
	f.roots, f.genesisPath = writeServerCertificate(f.shell), f.getPath("genesis.json")
	ports := reserveAddresses(t, 3*(validatorCount+4))
	getAddress := func(nodeIndex, offset int) string { return ports.Addresses[3*nodeIndex+offset] }

	spec := devnet.NewSpec(4)
	spec.Parameters.RoundIntervalMillis, spec.Parameters.EpochRounds, spec.Validators = 250, 6, nil
	for index := range validatorCount {
		spec.Validators = append(spec.Validators, devnet.ValidatorSpec{Stake: uint64(180 / validatorCount), Address: getAddress(index, 0)})
	}
	for index := range 3 {
		spec.Validators = append(spec.Validators, devnet.ValidatorSpec{Firm: protocol.FirmID(index + 1), Stake: 140, Address: getAddress(validatorCount+index, 0)})
	}
	generated := require.Value(devnet.Generate(spec))
	f.genesis = generated.Genesis
	require.NoError(t, errors.Join(generated.WriteGenesis(f.genesisPath), generated.WriteFirmKeys(f.getFirmDirectory(0), 0)))

	f.run("keys generate fleet/nodes/%s/keys/observer.pem", fleetObserver)
	observerKey := keys.GetPublicKey(require.Value(keys.ReadSigner(f.getPath("fleet/nodes/%s/keys/observer.pem", fleetObserver))))
	var nodes []string
	addNode := func(nodeIndex int, name, fields string) {
		nodes = append(nodes, fmt.Sprintf(`{"name": %q, "host": "127.0.0.1", "site": "site-%d", "api_port": %d, "operator_port": %d, %s}`,
			name, nodeIndex%2, parsePort(getAddress(nodeIndex, 1)), parsePort(getAddress(nodeIndex, 2)), fields))
	}
	for index := range validatorCount {
		name, keyDirectory := fmt.Sprint("v", index), f.getPath("firm-0/validators/%d", index)
		f.validatorNames = append(f.validatorNames, name)
		addNode(index, name, fmt.Sprintf(`"role": "validator", "peer_port": %d`, parsePort(getAddress(index, 0))))
		require.NoError(t, generated.WriteKeyDirectory(keyDirectory, protocol.ValidatorID(index)))
		copyFiles(t, keyDirectory+"/*", f.getPath("fleet/nodes/%s/keys", name))
	}
	addNode(validatorCount+3, fleetObserver, fmt.Sprintf(`"role": "observer", "observer_key": "%s"`, observerKey))
	require.NoError(t, os.WriteFile(f.getPath("fleet.json"), fmt.Appendf(nil, `{"format_version": 1, "observer_tls_ca_file": %[1]q, "nodes": [%[5]s], "settings": {
		"genesis_file": %[3]q, "data_directory": "data", "tls_certificate_file": %[1]q, "tls_key_file": %[2]q, "monitoring_keys": ["%[4]s"]}}`,
		f.getPath("server.crt"), f.getPath("server.key"), f.genesisPath, keys.GetPublicKey(generated.Firms[0].Access), strings.Join(nodes, ",")), 0o644))
	f.run("fleet configure --inventory fleet.json --out fleet")
	f.inventory = require.Value(fleet.ReadInventory(f.getPath("fleet.json")))

	configPaths := map[string]string{}
	for index := range spec.Validators {
		name := fmt.Sprint("v", index)
		configPaths[name] = f.getPath("fleet/nodes/%s/node.json", name)
		if index >= validatorCount {
			require.NoError(t, generated.WriteKeyDirectory(f.getPath("%s-keys", name), protocol.ValidatorID(index)))
			configPaths[name] = f.writeNodeConfig(name, f.genesisPath, name+"-keys", getAddress(index, 0), getAddress(index, 2))
		}
		f.urls = append(f.urls, "http://"+getAddress(index, 2))
		f.run("node init --config %s --launch-date %s", configPaths[name], time.Now().AddDate(0, 0, 1).Format(time.DateOnly))
	}
	ports.Release()
	for name, path := range configPaths {
		f.processes[name] = f.startProcess(name, *binary, "node", "run", "--config", path)
	}
	f.startNode(fleetObserver)
	f.waitUntilHealthy(f.validatorNames...)
	return f
}

func (f *fleetNetwork) startNode(name string) {
	f.processes[name] = f.startProcess(name, *binary, "node", "run", "--config", f.getPath("fleet/nodes/%s/node.json", name))
}

func (f *fleetNetwork) waitUntilHealthy(names ...string) (statuses []fleet.NodeStatus) {
	f.Helper()
	var report struct{ Nodes []fleet.NodeStatus }
	f.runJSON(&report, "fleet status %s %s %s", strings.Join(names, " "), fleetFlags, fleetWaitFlag)
	return report.Nodes
}

// waitForRefusal polls a fleet command until it exits with status 2 and prints expected. On a busy host, another refusal can come first.
func (f *fleetNetwork) waitForRefusal(expected, arguments string) {
	f.Helper()
	waitUntil(f, func() error {
		output, err := f.execute("fleet %s %s", arguments, fleetFlags)
		if exitErr, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || exitErr.ExitCode() != 2 || !strings.Contains(err.Error(), expected) {
			return errors.Join(fmt.Errorf("'fleet %s' printed %q, expected exit status 2 and %q", arguments, output, expected), err)
		}
		return nil
	})
}

// startFleetLoad pays through only the firm's own validators, over TLS. The returned function checks that each transfer settled once.
func (f *fleetNetwork) startFleetLoad() (finish func()) {
	const number = 1
	config := client.Config{Signer: f.readSigner(0, protocol.RolePayment), AccessKey: f.readSigner(0, protocol.RoleAccess), RootCAs: f.roots}
	for _, validator := range f.inventory.ListValidators() {
		config.URLs = append(config.URLs, validator.GetURL())
	}
	l := f.startLoad(f.newClient(config), 0, 1, number)
	return func() {
		f.Helper()
		l.stop()
		l.requests.Wait()
		f.requireSettledOnce(l.outcomes, protocol.NewAccountID(0, number))
		f.Logf("all %d transfers settled once", len(l.outcomes))
	}
}

// requireSettledOnce checks that every validator has each of outcomes settled at its position, and that account lost exactly their sum.
// It uses batched lookups, because a slow host lengthens the load and so raises the number of outcomes.
func (f *fleetNetwork) requireSettledOnce(outcomes []client.Outcome, account protocol.AccountID) {
	f.Helper()
	if len(outcomes) == 0 {
		f.Fatal("the load sent no transfer")
	}
	positions, lastHeight := make(map[protocol.TransferID]protocol.Position), uint64(0)
	for _, outcome := range outcomes {
		if outcome.Status != client.StatusSettled {
			f.Fatalf("outcome is %+v, expected it to be settled", outcome)
		}
		positions[outcome.ID], lastHeight = outcome.Position, max(lastHeight, outcome.Position.Height)
	}
	f.waitForHeight(lastHeight, f.urls...)
	for _, url := range f.urls {
		actual := make(map[protocol.TransferID]protocol.Position)
		for ids := range slices.Chunk(slices.Collect(maps.Keys(positions)), client.MaxLookupIDs) {
			for _, record := range require.Value(f.newReader(url).LookUpTransfers(newContext(f), 0, ids)).Transfers {
				if record.Status == client.StatusSettled {
					actual[record.ID] = record.Position
				}
			}
		}
		if !maps.Equal(actual, positions) {
			f.Fatalf("%s shows %d settled transfers, expected %d at the positions of their outcomes", url, len(actual), len(positions))
		}
		if balance, expected := f.getBalance(url, account), devnet.InitialBalance-protocol.Amount(len(outcomes)); balance != expected {
			f.Fatalf("%s shows balance %d, expected %d", url, balance, expected)
		}
	}
}

func TestFleetRollingRestartUnderLoadLosesNoPayment(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 6)
	finishLoad := f.startFleetLoad()
	f.waitForRefusal("no healthy validator would remain", "check-stop "+strings.Join(f.validatorNames, " "))
	f.waitForRefusal("would reach 75.0% of stake, expected at least 80%", "check-stop v0 v1 v2 v3 v4")
	for _, name := range f.validatorNames {
		f.run("fleet check-stop %s %s %s", name, fleetFlags, fleetWaitFlag)
		f.processes[name].Stop(stepTimeout)
		if name == "v0" {
			f.waitForRefusal("1 of 2 nodes are not healthy, such as v0", "status v0 v1")
			f.waitForRefusal("would reach 90.0% of stake, expected at least 91% (v0: ", "check-stop v1 --min-stake-percent 91")
		}
		f.startNode(name)
		f.waitUntilHealthy(name)
	}
	finishLoad()

	for index, status := range f.waitUntilHealthy()[:len(f.validatorNames)] {
		if status.Name != f.validatorNames[index] || int(*status.GetValidatorID()) != index || status.Height == 0 || status.Release == "" {
			t.Errorf("status %d is %+v, expected that validator with a height and a release", index, status)
		}
	}
	f.waitForRefusal("no healthy observer would remain", "check-stop "+fleetObserver)
	f.processes["v8"].Stop(stepTimeout)
	f.waitForRefusal("would reach 71.7% of stake", "check-stop v0")
}

func TestFleetRotationRegistersOnlyInstalledKeysAndResumes(t *testing.T) {
	t.Parallel()
	f := startFleet(t, 3)
	finishLoad := f.startFleetLoad()
	const script = "#!/bin/sh\nname=$1; shift 2\ntest ! -e \"down-$name\" && cp -p \"$@\" \"fleet/nodes/$name/\" && for path; do mv \"fleet/nodes/$name/${path##*/}\" \"fleet/nodes/$name/keys/\"; done\n"
	// A child process writes the script: a descriptor that a parallel test's fork inherits would make its execution fail with ETXTBSY.
	require.NoError(t, exec.Command("sh", "-c", `printf %s "$1" >"$2" && chmod 755 "$2"`, "sh", script, f.getPath("install-keys")).Run())
	const rotate = "fleet rotate-keys " + fleetFlags + " " + fleetWaitFlag + " --firm 0 --firm-dir firm-0 --key firm-0/administration.pem --out rotation --install ./install-keys"
	readRegistry := func() *client.Registry { return require.Value(f.newReader(f.urls[0]).GetRegistry(newContext(t))) }
	oldValidators := readRegistry().Validators

	require.NoError(t, os.WriteFile(f.getPath("down-v2"), nil, 0o644))
	f.requireFailure("v2: install the keys: exit status 1", rotate)
	if changes := readRegistry().PendingChanges; len(changes) > 0 {
		t.Fatalf("pending changes after a failed installation are %+v, expected none", changes)
	}
	require.NoError(t, os.Remove(f.getPath("down-v2")))
	f.run(rotate + " v1")
	f.waitForHeight(f.getStatus(f.urls[0]).Height+2, f.urls...)
	var results []fleet.RotationResult
	for line := range strings.Lines(f.run(rotate + " --json")) {
		results = append(results, fleet.RotationResult{})
		require.NoError(t, json.Unmarshal([]byte(line), &results[len(results)-1]))
	}
	if len(results) != 3 || results[0].WasRegistered || !results[1].WasRegistered || results[2].WasRegistered {
		t.Fatalf("results are %+v, expected 3, with only v1 registered earlier", results)
	}

	f.waitForEpochs(f.sendTransfer(0, 1).Position.Height, 2)
	for index, validator := range readRegistry().Validators[:3] {
		oldKey := oldValidators[index].Keys.Signing
		if validator.Keys.Signing != results[index].SigningKey || validator.Keys.Signing == oldKey {
			t.Errorf("validator %d has signing key %s, expected the new key %s", index, validator.Keys.Signing, results[index].SigningKey)
		}
		hasNewKey := func(height uint64) bool {
			snapshot := require.Value(f.newReader(f.urls[0]).GetSnapshot(newContext(t), f.genesis.Parameters.GetEpoch(height)))
			return snapshot.Validators[index].Keys.Signing == results[index].SigningKey
		}
		if height := results[index].FirstHeight; !hasNewKey(height) || hasNewKey(height-1) && !results[index].WasRegistered {
			t.Errorf("validator %d has first_height %d, expected the first height with its new key", index, height)
		}
		for _, directory := range []string{f.getPath("firm-0/validators/%d", index), f.getPath("fleet/nodes/v%d/keys", index)} {
			endorsements := require.Value(filepath.Glob(directory + "/endorsement-*"))
			if signingKeys := require.Value(keys.ListSigningKeys(directory)); len(signingKeys) != 2 || len(endorsements) != 1 {
				t.Errorf("%s has signing keys %v and endorsements %v, expected 2 and 1", directory, signingKeys, endorsements)
			}
		}
	}
	f.waitUntilHealthy(f.validatorNames...)
	finishLoad()
}
