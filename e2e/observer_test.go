package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive/archivetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// observerProcess is an observer of a test's network.
type observerProcess struct {
	*cluster.Process
	network   *network
	name, url string
	config    node.Config
}

// configureObserver returns an observer of the validators at urls, which does not run yet.
func (n *network) configureObserver(name string, urls ...string) *observerProcess {
	ports := reserveAddresses(n, 1)
	ports.Release()
	return &observerProcess{network: n, name: name, url: "http://" + ports.Addresses[0], config: node.Config{
		GenesisFile: n.genesisPath, DataDirectory: n.getPath("%s-data", name), APIAddress: ports.Addresses[0], Observer: &node.ObserverConfig{Validators: urls},
	}}
}

func (o *observerProcess) writeConfig() (path string) {
	path = o.network.getPath("%s.json", o.name)
	require.NoError(o.network, node.WriteConfig(path, o.config))
	return path
}

func (o *observerProcess) startProcess() *observerProcess {
	o.Process = o.network.startProcess(o.name, *binary, "node", "run", "--config", o.writeConfig())
	return o
}

func (o *observerProcess) killProcess() {
	o.Signal(syscall.SIGKILL)
	<-o.Exited
}

// get makes one request.
func (o *observerProcess) get(path string, result any) error {
	endpoint := client.Endpoint{URL: o.url, HTTPClient: &http.Client{Timeout: 5 * time.Second}}
	return endpoint.Get(context.Background(), path, nil, result)
}

func (o *observerProcess) waitUntilReady() {
	o.network.Helper()
	waitUntil(o.network, func() error { return o.get("/readyz", new(client.Health)) })
}

// waitForStatusLine returns once the output of 'dovetail status' has text.
func (o *observerProcess) waitForStatusLine(text string) {
	o.network.Helper()
	waitUntil(o.network, func() error {
		if output, _ := o.network.execute("status --node %s", o.url); !strings.Contains(output, text) {
			return fmt.Errorf("the status lacks %q:\n%s", text, output)
		}
		return nil
	})
}

func (o *observerProcess) readPage(path string) string {
	response, err := http.Get(o.url + path) //nolint:noctx // The test's timeout bounds it.
	require.NoError(o.network, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(o.network, err)
	return string(body)
}

// watchHistory fails the test if the observer ever shows a lower height than before, also with allow_stale.
func (o *observerProcess) watchHistory() {
	ctx, stop := context.WithCancel(o.network.Context())
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for highest := uint64(0); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			var status client.Status
			if o.get("/v1/status?allow_stale=true", &status) != nil {
				continue
			}
			if status.Height < highest {
				o.network.Errorf("the observer showed height %d after %d", status.Height, highest)
				return
			}
			highest = status.Height
		}
	})
	o.network.Cleanup(func() {
		stop()
		watcher.Wait()
	})
}

// waitForBlocks returns once the observer shows count blocks more than validator 0 does now.
func (o *observerProcess) waitForBlocks(count uint64) {
	o.network.Helper()
	o.network.waitForHeight(o.network.getStatus(o.network.urls[0]).Height+count, o.url)
}

func TestDevnetObserverServesCommandsConsoleAndMetrics(t *testing.T) {
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.runUp("--validators 1 --observers 1 " + fastTiming)
	observer := &observerProcess{network: n, url: n.manifest.Observers[0].APIURL}
	flags := "--devnet net --node " + observer.url
	var outcome client.Outcome
	n.runJSON(&outcome, "transfer send %s --from F0-1 --to F1-1 --currency USD --amount 1250", flags)
	n.urls = append(n.urls, observer.url)
	n.requirePositions(outcome)
	n.verifyLedger()
	n.run("audit export %s --out ledger.export", flags)
	n.run("audit --genesis net/genesis.json --file ledger.export")
	observer.waitForStatusLine("100.0% reachable")
	for text, expected := range map[string]string{
		n.run("status %s", flags):           "follows      " + n.urls[0] + " at height",
		n.run("account get F1-1 %s", flags): "100001250",
		observer.readPage("/metrics"):       fmt.Sprintf("dovetail_observer_validator_healthy{url=%q} 1", n.urls[0]),
		observer.readPage("/console/"):      "<title>",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in:\n%s", expected, text)
		}
	}
	for _, series := range []string{"\ndovetail_clock_synchronized ", `dovetail_round_phase_seconds_count{phase="applied"}`} {
		if !strings.Contains(observer.readPage("/metrics"), series) {
			t.Errorf("the observer's metrics lack %s", series)
		}
	}
	upgradePattern := regexp.MustCompile("(?m)" + regexp.MustCompile(`until .* grep (?:-E )?'(.*)';`).FindStringSubmatch(readText(t, "../docs/upgrades.md"))[1])
	for _, url := range n.urls {
		if status := n.run("status --node %s", url); !upgradePattern.MatchString(status) {
			t.Errorf("the manual's upgrade loop waits for %s, which this status lacks:\n%s", upgradePattern, status)
		}
	}
	n.requireFailure("observer's", "node recover --config net/observers/0/config.json --min-height 1 --accept-fork-risk")
}

func TestObserverLosesNothingWhenItOrItsValidatorFailsUnderLoad(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	observer := n.configureObserver("observer", n.urls[3], n.urls[2]).startProcess()
	observer.watchHistory()
	observer.waitUntilReady()
	const accountNumber = 1
	sender := n.newClient(client.Config{URLs: []string{observer.url}, Firm: 0, Signer: n.readSigner(0, protocol.RolePayment)})
	load := n.startLoad(sender, 0, 1, accountNumber)
	observer.waitForBlocks(4)

	n.killValidator(3)
	observer.waitForBlocks(4)
	observer.killProcess()
	observer.startProcess().waitForBlocks(4)
	n.restartValidator(3)
	n.waitForHeight(n.getStatus(n.urls[0]).Height+4, n.urls[3])

	require.NoError(t, syscall.Kill(n.manifest.Validators[3].PID, syscall.SIGSTOP))
	observer.waitForBlocks(12)
	require.NoError(t, syscall.Kill(n.manifest.Validators[3].PID, syscall.SIGCONT))

	observer.Signal(syscall.SIGSTOP)
	n.waitForHeight(n.getStatus(n.urls[0]).Height+12, n.urls...)
	observer.Signal(syscall.SIGCONT)
	observer.waitForBlocks(4)

	observer.killProcess()
	require.NoError(t, os.RemoveAll(observer.config.DataDirectory))
	observer.startProcess().waitForBlocks(4)

	n.urls = append(n.urls, observer.url)
	if settled, others := n.finishLoad(load, 0, accountNumber); len(others) > 0 {
		t.Fatalf("%d transfers settled and %d did not, such as %+v", len(settled), len(others), others[0])
	}
	n.verifyLedger()
}

func TestObserverOfAHaltedLedgerMarksItsAnswersAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	observer := n.configureObserver("observer", n.urls[0]).startProcess()
	observer.watchHistory()
	observer.waitUntilReady()
	n.killValidator(2)
	n.killValidator(3)
	waitForMark := func() {
		waitUntil(t, func() error {
			var status client.Status
			if err := observer.get("/v1/status", &status); err != nil || status.StaleMillis == 0 {
				return fmt.Errorf("the status is %+v (error %w), expected stale_ms", status, err)
			}
			return nil
		})
	}
	waitForMark()
	observer.killProcess()
	require.NoError(t, os.RemoveAll(observer.config.DataDirectory))
	observer.startProcess()
	waitForMark()
	observer.waitForStatusLine("of stake is reachable, and a block needs")
}

func TestEmptyObserverLoadsACheckpointAndThenTheHistory(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	first := n.sendTransfer(0, 1)
	n.waitForHeight(first.Position.Height+40, n.urls...)
	// Without valid batches, catch-up cannot overtake the checkpoint. The program itself waits for a lead of 256 blocks.
	validator := startFaultyValidator(t, n.urls[0])
	validator.damagedKind.Store(uint32(catchup.KindCertifiedBatch))
	observer := n.configureObserver("observer", validator.URL)
	log := observer.runInProcess(node.Options{MinCheckpointLead: 8})
	observer.waitUntilReady()
	if !strings.Contains(readText(t, log), "checkpoint download finished") {
		t.Fatalf("the observer loaded no checkpoint:\n%s", readText(t, log))
	}
	validator.damagedKind.Store(0)
	waitUntil(t, func() error {
		if !strings.Contains(observer.readPage("/metrics"), "dovetail_missing_history_height 0\n") {
			return errors.New("the observer lacks history")
		}
		return nil
	})
	n.urls = append(n.urls, observer.url)
	n.requirePositions(first, n.sendTransfer(0, 1))
	n.verifyLedger()
}

func TestObserverMovesOldBlocksToItsArchive(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	first := n.sendTransfer(0, 1)
	observer := n.configureObserver("observer", n.urls[0])
	observer.config.Archive = archivetest.NewConfig(t)
	observer.config.Archive.LocalBlocks = 16
	observer.startProcess().waitUntilReady()
	floorPattern := regexp.MustCompile(`\ndovetail_history_floor_height (\d+)`)
	waitUntil(t, func() error {
		if floor, _ := strconv.ParseUint(floorPattern.FindStringSubmatch(observer.readPage("/metrics"))[1], 10, 64); floor < first.Position.Height {
			return fmt.Errorf("the floor is %d, expected at least %d", floor, first.Position.Height)
		}
		return nil
	})
	n.urls = append(n.urls, observer.url)
	n.requirePositions(first)
	n.verifyLedger()
}

func TestObserverNeedsAListedKeyAndTrustsNoAccessKeyWhileCutOff(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.run("keys generate observer.pem")
	observerKey, err := keys.ReadSigner(n.getPath("observer.pem"))
	require.NoError(t, err)
	validatorURL, roots := n.restartWithTLS(3)
	observer := n.configureObserver("observer", validatorURL)
	observer.config.Observer.KeyFile, observer.config.Observer.TLSCAFile = "net/firms/3/payment.pem", "server.crt"
	n.requireFailure("is the payment key of firm 3", "node run --config %s", observer.writeConfig())

	ports := reserveAddresses(t, 1)
	ports.Release()
	memberURL := "https://" + ports.Addresses[0]
	observer.config.Observer.KeyFile, observer.config.TLSCertificateFile, observer.config.TLSKeyFile = "observer.pem", "server.crt", "server.key"
	observer.config.OperatorAddress, observer.config.APIAddress = observer.config.APIAddress, ports.Addresses[0]
	observer.startProcess().waitForStatusLine(fmt.Sprintf("add %s to its observer_keys", keys.GetPublicKey(observerKey)))
	// No firm's access key follows a validator, not even that of its own firm.
	for _, firm := range []protocol.FirmID{1, 3} {
		if err := requestWithKey(n, validatorURL, roots, n.readSigner(firm, protocol.RoleAccess), "/v1/observer/report"); client.GetCode(err) != client.CodeForbidden {
			t.Errorf("the access key of firm %d gave %v, expected %s", firm, err, client.CodeForbidden)
		}
	}

	command := n.manifest.Validators[3].Command
	config, err := node.ReadConfig(command[len(command)-1])
	require.NoError(t, err)
	config.ObserverKeys = []protocol.PublicKey{keys.GetPublicKey(observerKey)}
	require.NoError(t, node.WriteConfig(command[len(command)-1], config))
	n.killValidator(3)
	n.restartValidator(3)
	observer.waitUntilReady()
	member := "--genesis net/genesis.json --tls-ca server.crt --node " + memberURL + " --access-key net/firms/1/access.pem"
	n.run("transfer send %s --key net/firms/1/payment.pem --from F1-0 --to F2-0 --currency USD --amount 1", member)
	n.requireFailure(string(client.CodeForbidden), "account get F2-0 %s", member)
	oldKey := n.readSigner(1, protocol.RoleAccess)
	require.NoError(t, requestWithKey(n, memberURL, roots, n.readSigner(3, protocol.RoleAccess), "/v1/firms/3/transfers/"+client.NewTransferID().String()))
	if err := requestWithKey(n, memberURL, roots, oldKey, "/metrics"); client.GetCode(err) != client.CodeForbidden {
		t.Errorf("another firm's request for the metrics gave %v, expected %s", err, client.CodeForbidden)
	}
	if err := requestWithKey(n, validatorURL, roots, observerKey, "/v1/accounts/F1-0"); client.GetCode(err) != client.CodeUnauthenticated {
		t.Errorf("the observer's key gave %v for an account, expected %s", err, client.CodeUnauthenticated)
	}

	n.killValidator(3)
	n.run("keys generate access-2.pem")
	n.run("firm rotate-key --firm 1 --key net/firms/1/administration.pem --role access --old net/firms/1/access.pem --new access-2.pem --devnet net --node %s", n.urls[0])
	waitForCode := func(expected client.Code) {
		waitUntil(t, func() error {
			err := requestWithKey(n, memberURL, roots, oldKey, "/v1/accounts/F1-0")
			if client.GetCode(err) != expected {
				return fmt.Errorf("the revoked key gives %w, expected %s", err, expected)
			}
			return nil
		})
	}
	waitForCode(client.CodeUnavailable)
	observer.killProcess()
	observer.startProcess()
	waitForCode(client.CodeCatchingUp)
	n.restartValidator(3)
	waitUntil(t, func() error {
		err := requestWithKey(n, memberURL, roots, oldKey, "/v1/accounts/F1-0")
		if err == nil {
			t.Fatal("the restarted observer accepted the revoked key")
		} else if client.GetCode(err) == client.CodeUnauthenticated {
			return nil
		}
		return err
	})
	if balance := n.getBalance(observer.url, protocol.NewAccountID(1, 0)); balance != devnet.InitialBalance-1 {
		t.Errorf("the balance is %d, expected %d", balance, devnet.InitialBalance-1)
	}
}
