package e2e

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// connectorCaller is a firm's system that knows only a connector's URL and token.
type connectorCaller struct {
	httpClient *http.Client
	url, token string
}

func newConnectorCaller(process devnet.ManifestConnector) *connectorCaller {
	return &connectorCaller{httpClient: client.NewHTTPClient(nil), url: process.URL, token: strings.TrimSpace(string(require.Value(os.ReadFile(process.TokenFile))))}
}

// sendRequest returns the body of a response with status 200.
func (c *connectorCaller) sendRequest(method, path, body string) ([]byte, error) {
	request := require.Value(http.NewRequest(method, c.url+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("status %d: %.300s", response.StatusCode, data)
	}
	return data, err
}

func buildConnectorPayment(key string) string {
	return `{"idempotency_key": "` + key + `", "debit_account": "F0-1", "credit_account": "F1-1", "currency": "USD", "amount": "0.01",
		"debtor": {"name": "Corporation A", "account": "DE89370400440532013000"}, "creditor": {"name": "Corporation B", "account": "FR1420041010050500013M02606"},
		"remittance": "Invoice ` + key + `"}`
}

func TestConnectorsPayOnceThroughCrashesAndAKeyRotation(t *testing.T) {
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.runUp("--validators 4 --connectors " + fastTiming)
	first, ports := n.manifest.Connectors[0], reserveAddresses(t, 1)
	ports.Release()
	n.requireFailure("--tls-certificate", "connector --devnet net --firm 0 --listen 0.0.0.0:0")
	n.startProcess("second", *binary, "connector", "--devnet", n.getPath("net"), "--firm", "0", "--node", n.urls[2], "--listen", ports.Addresses[0])
	callers := []*connectorCaller{newConnectorCaller(first), newConnectorCaller(devnet.ManifestConnector{URL: "http://" + ports.Addresses[0], TokenFile: first.TokenFile})}

	// Each sender gives every payment to both connectors at once, and repeats it until each has answered.
	var senders sync.WaitGroup
	var paymentCount atomic.Int64
	var isStopping atomic.Bool
	defer senders.Wait()
	defer isStopping.Store(true)
	for range 50 {
		senders.Go(func() {
			for !isStopping.Load() {
				payment := buildConnectorPayment(fmt.Sprint(paymentCount.Add(1)))
				var responses [2][]byte
				var attempts sync.WaitGroup
				for index, caller := range callers {
					attempts.Go(func() {
						waitUntil(t, func() (err error) {
							responses[index], err = caller.sendRequest(http.MethodPost, "/v1/payments", payment)
							return err
						})
					})
				}
				if attempts.Wait(); string(responses[0]) != string(responses[1]) {
					t.Errorf("the connectors answer %s and %s", responses[0], responses[1])
				}
			}
		})
	}
	for crash, pid := 0, first.PID; crash < 3; crash++ {
		targetCount := paymentCount.Load() + 100
		require.WaitUntil(t, "more payments are open", func() bool { return paymentCount.Load() >= targetCount })
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
		waitForExit(t, pid)
		n.run("keys encryption net/firms/%d/encryption/%d.pem", crash%2, 2+crash)
		n.run("firm set-encryption-key --devnet net --firm %d --new net/firms/%[1]d/encryption/%d.pem", crash%2, 2+crash)
		pid = n.startProcess(fmt.Sprint("restarted-", crash), first.Command...).PID()
	}
	isStopping.Store(true)
	senders.Wait()

	remittances, payee := make(map[string]int), newConnectorCaller(n.manifest.Connectors[1])
	var page connector.IncomingPage
	for len(remittances) < int(paymentCount.Load()) || page.HasMore {
		data := require.Value(payee.sendRequest(http.MethodGet, "/v1/incoming?wait_ms=60000&cursor="+page.Next.String(), ""))
		page = connector.IncomingPage{}
		if require.NoError(t, json.Unmarshal(data, &page)); len(page.Payments) == 0 {
			t.Fatalf("the payee has %d payments, expected %d", len(remittances), paymentCount.Load())
		}
		for _, incoming := range page.Payments {
			if remittances[incoming.Remittance]++; remittances[incoming.Remittance] > 1 || !strings.HasPrefix(incoming.Remittance, "Invoice ") {
				t.Fatalf("the payment %+v is repeated or unreadable", incoming)
			}
		}
	}
	var account client.Account
	if n.runJSON(&account, "account get F1-1 --devnet net --min-height %d", page.Payments[len(page.Payments)-1].Position.Height); int64(account.Balance-devnet.InitialBalance) != paymentCount.Load() {
		t.Errorf("the payee's balance is %d after %d payments of 1", account.Balance, paymentCount.Load())
	}
	if feed := n.run("transfer feed --node %s --firm 1", n.urls[0]); strings.Contains(feed, "Invoice") {
		t.Errorf("a validator shows remittance text: %.500s", feed)
	}
	n.requireOutput(",Invoice ", "account statement F1-1 --devnet net")
}

func TestConnectorPaysAndReturnsOverTLSWithAMemberCredential(t *testing.T) {
	require.KeepInShortMode(t)
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.runUp("--validators 4 --connectors " + fastTiming)
	url, roots := n.restartWithTLS(3)
	ports := reserveAddresses(t, 1)
	ports.Release()
	n.startProcess("member", *binary, "connector", "--firm", "1", "--node", url, "--tls-ca", n.getPath("server.crt"), "--genesis", n.genesisPath,
		"--key", n.getPath("net/firms/1/payment.pem"), "--access-key", n.getPath("net/firms/1/access.pem"), "--encryption-keys", n.getPath("net/firms/1/encryption"),
		"--token-file", n.getPath("new.token"), "--listen", ports.Addresses[0], "--tls-certificate", n.getPath("server.crt"), "--tls-key", n.getPath("server.key"))
	waitUntil(t, func() error { _, err := os.Stat(n.getPath("new.token")); return err })
	payee := newConnectorCaller(devnet.ManifestConnector{URL: "https://" + ports.Addresses[0], TokenFile: n.getPath("new.token")})
	payee.httpClient = client.NewHTTPClient(&tls.Config{RootCAs: roots})
	defer payee.httpClient.CloseIdleConnections()
	requireResponse := func(method, path, body, expected string) {
		t.Helper()
		waitUntil(t, func() error {
			if data, err := payee.sendRequest(method, path, body); !bytes.Contains(data, []byte(expected)) {
				return errors.Join(fmt.Errorf("the response is %s, expected %s", data, expected), err)
			}
			return nil
		})
	}

	id := client.NewTransferID().String()
	paymentReturn := `{"idempotency_key": "r", "debit_account": "F1-1", "credit_account": "F0-1", "currency": "USD", "amount": "0.01", "remittance": "Closed", "return_of": "` + id + `"}`
	requireResponse(http.MethodPost, "/v1/payments", paymentReturn, `"unknown_original"`)
	require.Value(newConnectorCaller(n.manifest.Connectors[0]).sendRequest(http.MethodPost, "/v1/payments", buildConnectorPayment(id)))
	requireResponse(http.MethodGet, "/v1/incoming", "", "Invoice "+id)
	requireResponse(http.MethodPost, "/v1/payments", paymentReturn, `"status":"settled"`)
	requireResponse(http.MethodGet, "/v1/iso20022/camt.053?account=F1-1", "", "RRTN")
}

func TestConnectorAnswersWaitingRequestsAtTheirTimeoutAndAtShutdown(t *testing.T) {
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.runUp("--validators 4 --connectors " + fastTiming)
	caller := newConnectorCaller(n.manifest.Connectors[0])
	require.Value(caller.sendRequest(http.MethodPost, "/v1/payments", buildConnectorPayment("first")))
	n.killValidator(2)
	n.killValidator(3)
	requirePending := func(key, waitMillis string) {
		if response, err := caller.sendRequest(http.MethodPost, "/v1/payments?wait_ms="+waitMillis, buildConnectorPayment(key)); !bytes.Contains(response, []byte(`"status":"pending"`)) {
			t.Errorf("on a halted ledger, payment %s has the response %s and error %v, expected pending", key, response, err)
		}
	}
	requirePending("short", "0")
	requirePending("short", "100")
	var waiting sync.WaitGroup
	defer waiting.Wait()
	waiting.Go(func() { requirePending("long", "60000") })
	waitUntil(t, func() error { _, err := caller.sendRequest(http.MethodGet, "/v1/payments/long", ""); return err })
	require.NoError(t, syscall.Kill(n.manifest.Connectors[0].PID, syscall.SIGTERM))
	waitForExit(t, n.manifest.Connectors[0].PID)
}
