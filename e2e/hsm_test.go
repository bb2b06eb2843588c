package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/testtools/softhsm"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// createToken gives the shell's later commands and processes the token acme.
func (s *shell) createToken() *softhsm.Store {
	store := softhsm.NewStore(s.TB, "acme")
	s.environment = append(s.environment, store.GetVariable())
	return store
}

// generateKey returns the public key.
func (s *shell) generateKey(uri string) string {
	fields := strings.Fields(s.run("keys generate %s", uri))
	return fields[len(fields)-1]
}

// addTokenKey generates and registers a key of firm 0, and returns its URI.
func (n *network) addTokenKey(store *softhsm.Store, role protocol.KeyRole) string {
	uri := store.FormatURI("token=acme;object=" + role.String())
	n.generateKey(uri)
	n.waitForHeight(n.administer(0, "add-key --role %s --new %s", role, uri).Position.Height, n.urls...)
	return uri
}

func (n *network) startConnector(name, flags string) *connectorCaller {
	ports := reserveAddresses(n, 1)
	ports.Release()
	tokenPath := n.getPath("%s.token", name)
	n.startProcess(name, append([]string{
		*binary, "connector", "--firm", "0", "--genesis", n.genesisPath, "--encryption-keys", n.getPath("net/firms/0/encryption"), "--token-file", tokenPath, "--listen", ports.Addresses[0],
	}, strings.Fields(flags)...)...)
	waitUntil(n, func() error { _, err := os.Stat(tokenPath); return err })
	caller := newConnectorCaller(devnet.ManifestConnector{URL: "http://" + ports.Addresses[0], TokenFile: tokenPath})
	n.Cleanup(caller.httpClient.CloseIdleConnections)
	waitUntil(n, func() error { _, err := caller.sendRequest(http.MethodGet, "/readyz", ""); return err })
	return caller
}

func TestFirmWorksWithAllKeysInAnHSM(t *testing.T) {
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	store := n.createToken()
	n.checkLogsAtEnd()
	n.runUp("--validators 4 --connectors " + fastTiming)
	payment, access, administration := n.addTokenKey(store, protocol.RolePayment), n.addTokenKey(store, protocol.RoleAccess), n.addTokenKey(store, protocol.RoleAdministration)
	submit := n.prepareProposal("suspension", "--action 'suspend_firm firm=3'", 1, 2)
	n.run("governance sign suspension.json --devnet net --firm 0 --key %s --out suspension.approval-0", administration)
	n.run("%s", submit)
	n.run("keys certificate --access-key %s --out access.crt", access)
	url, _ := n.restartWithTLS(3)
	member := fmt.Sprintf("--node %s --tls-ca %s --access-key %s", url, n.getPath("server.crt"), access)
	n.run("transfer send %s --genesis net/genesis.json --key %s --from F0-2 --to F2-0 --currency USD --amount 1", member, payment)

	observer := n.configureObserver("observer", url)
	observer.config.Observer.KeyFile, observer.config.Observer.TLSCAFile = store.FormatURI("token=acme;object=observer"), "server.crt"
	observerKey := n.generateKey(observer.config.Observer.KeyFile)
	observer.startProcess().waitForStatusLine(fmt.Sprintf("add %s to its observer_keys", observerKey))

	payer := n.startConnector("payer", member+" --key "+payment)
	var senders sync.WaitGroup
	var paymentCount, failureCount atomic.Int64
	var isStopping atomic.Bool
	defer senders.Wait()
	defer isStopping.Store(true)
	for range 20 {
		senders.Go(func() {
			for !isStopping.Load() {
				body := buildConnectorPayment(fmt.Sprint(paymentCount.Add(1)))
				waitUntil(t, func() error {
					response, err := payer.sendRequest(http.MethodPost, "/v1/payments", body)
					if err != nil {
						if failureCount.Add(1); !strings.Contains(string(response), `"status":"pending"`) || strings.Contains(string(response), softhsm.PIN) {
							t.Errorf("a payment failed with %v, expected the status pending", err)
						}
					}
					return err
				})
			}
		})
	}
	for range 2 {
		targetCount := paymentCount.Load() + 40
		require.WaitUntil(t, "payments settle", func() bool { return paymentCount.Load() >= targetCount })
		restore, earlierFailureCount := store.RemoveTokens(), failureCount.Load()
		require.WaitUntil(t, "the connector reports the outage", func() bool {
			response, _ := payer.sendRequest(http.MethodGet, "/readyz", "")
			return strings.Contains(string(response), "HSM") && failureCount.Load() > earlierFailureCount
		})
		restore()
	}
	isStopping.Store(true)
	senders.Wait()
	var account client.Account
	if n.runJSON(&account, "account get F0-1 %s", member); int64(devnet.InitialBalance-account.Balance) != paymentCount.Load() {
		t.Errorf("the payer's balance is %d after %d payments of 1", account.Balance, paymentCount.Load())
	}
	if log := string(require.Value(os.ReadFile(n.getPath("payer.log")))); strings.Contains(log, softhsm.PIN) || !strings.Contains(log, "pkcs11:token=acme;object=payment: ") {
		t.Error("the connector's log has the PIN, or lacks the failed key")
	}

	reader := n.startConnector("reader", member)
	require.Value(reader.sendRequest(http.MethodGet, "/v1/payments/1", ""))
	if _, err := reader.sendRequest(http.MethodPost, "/v1/payments", buildConnectorPayment("new")); err == nil || !strings.Contains(err.Error(), "only reads") {
		t.Errorf("a connector without --key answers a payment with %v, expected a refusal", err)
	}
}

func TestMemberFileHasTheKeysThatTheFirmDirectoryNames(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	store := s.createToken()
	require.NoError(t, os.Mkdir(s.getPath("acme"), 0o700))
	var publicKeys []string
	for _, role := range []string{"payment", "administration", "access"} {
		uri := store.FormatURI("token=acme;object=" + role)
		publicKeys = append(publicKeys, s.generateKey(uri))
		require.NoError(t, os.WriteFile(s.getPath("acme/%s.pem", role), []byte(uri+"\n"), 0o600))
	}
	s.run("keys init --firm-dir acme")
	s.run("genesis member --firm-dir acme --network clearing --name Acme --out acme.json --validator 'address=127.0.0.1:7401 stake=1'")
	for _, public := range publicKeys {
		if !strings.Contains(string(require.Value(os.ReadFile(s.getPath("acme.json")))), public) {
			t.Errorf("the member file lacks the token's key %s", public)
		}
	}
}

func TestNoCommandPrintsAPIN(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.createToken()
	uri := "pkcs11:token=acme;object=payment?module-path=" + softhsm.ModulePath + "&pin-value=" + softhsm.PIN
	for _, step := range []struct {
		line, expected string
		status         int
	}{
		{"keys generate URI", "public key", 0},
		{"keys show URI --json", "public_key", 0},
		{"keys generate URI", "has an object with this label", 1},
		{"keys show URI-wrong", "CKR_PIN_INCORRECT", 77},
		{"firm add-key --role payment --new URI-wrong", "CKR_PIN_INCORRECT", 77},
		{"keys encryption URI", "only a firm's Ed25519 keys can be in an HSM", 1},
		{"status --node URI --json", "URL", 1},
		{"status URI", "unknown command", 1},
	} {
		command := s.buildCommand("%s", strings.ReplaceAll(step.line, "URI", uri))
		output, err := command.CombinedOutput()
		if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
			require.NoError(t, err)
		}
		if status := command.ProcessState.ExitCode(); status != step.status || !strings.Contains(string(output), step.expected) || strings.Contains(string(output), softhsm.PIN) {
			t.Errorf("%s has status %d and output %s, expected %d, %q and no PIN", step.line, status, output, step.status, step.expected)
		}
	}
}
