package connector

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022/schematest"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	testToken = "a-token-of-the-connector-tests"
	// firmWithoutKey has published no encryption key.
	firmWithoutKey = 3
)

const testRoutingTable = routing.Header + `
bic,AAAAUS33,USD,F0-0
bic,BBBBUS33,USD,F1-0
bic,BBBBUS33NYC,USD,F1-7
bic,CCCCUS33,USD,F2-500
bic,DDDDUS33,USD,F3-0
iban,DE89 3704 0044 0532 0130 00,USD,F1-5
routing_number,011104238,USD,F0-0
routing_number,021040078,USD,F1-0
routing_number,091036164,USD,F2-0
routing_number,021307481,USD,F2-1
routing_number,231981435,USD,F0-1
`

func TestMain(m *testing.M) {
	// The compressor creates a channel on first use, which must not belong to one test's synctest bubble.
	require.Value(customerdata.EncodeMessage([]byte("a")))
	m.Run()
}

// fixture is a network of four validators in virtual time.
type fixture struct {
	*testing.T
	*nodetest.Cluster
	directory string
}

func runFixture(t *testing.T, test func(*fixture)) { runFixtureWithSpec(t, devnet.NewSpec(4), test) }

func runFixtureWithSpec(t *testing.T, spec devnet.Spec, test func(*fixture)) {
	runFixtureWithClockOffset(t, spec, 0, test)
}

// runFixtureWithClockOffset gives the validators clocks that are offset ahead of the connectors'.
func runFixtureWithClockOffset(t *testing.T, spec devnet.Spec, offset time.Duration, test func(*fixture)) {
	t.Parallel()
	// Virtual time starts in 2000, before the samples' settlement dates.
	advanceClock := func(_ protocol.ValidatorID, options *node.Options) {
		if offset != 0 {
			options.WallClock = func() time.Time { return time.Now().Add(offset) }
		}
		time.Sleep(time.Until(time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)))
	}
	nodetest.RunSpec(t, spec, advanceClock, func(t *testing.T, cluster *nodetest.Cluster) {
		f := &fixture{T: t, Cluster: cluster, directory: t.TempDir()}
		f.writeFile("token", testToken)
		f.writeFile("routing.csv", testRoutingTable)
		for firm := range protocol.FirmID(firmWithoutKey) {
			f.publishKey(firm, filepath.Join(f.getKeyDirectory(firm), "1.pem"))
		}
		test(f)
	})
}

func (f *fixture) writeFile(name, text string) {
	require.NoError(f, os.WriteFile(filepath.Join(f.directory, name), []byte(text), keys.SecretMode))
}

func (f *fixture) getKeyDirectory(firm protocol.FirmID) string {
	return filepath.Join(f.directory, fmt.Sprint(firm))
}

func (f *fixture) buildClientConfig(firm protocol.FirmID, validator int) client.Config {
	endpoint := f.Endpoints[validator]
	return client.Config{URLs: []string{endpoint.URL}, HTTPClient: endpoint.HTTPClient, Network: f.Network, Firm: firm, Signer: f.Secrets.Firms[firm].Payment, ReadAttempts: 2}
}

func (f *fixture) newClient(firm protocol.FirmID) *client.Client {
	return require.Value(client.New(f.buildClientConfig(firm, int(firm))))
}

func (f *fixture) publishKey(firm protocol.FirmID, path string) {
	f.administer(firm, protocol.Action{Type: protocol.ActionSetEncryptionKey, EncryptionKey: keys.GetEncryptionPublicKey(require.Value(keys.CreateEncryptionKey(path)))})
}

func (f *fixture) administer(firm protocol.FirmID, action protocol.Action) {
	config := f.buildClientConfig(firm, int(firm))
	config.Signer, config.MinLedgerTime = f.Secrets.Firms[firm].Administration, f.GetStatus(0).LedgerTime
	require.Value(require.Value(client.New(config)).SendOperation(f.Context(), protocol.Operation{
		ID: client.NewTransferID(), Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}}),
	}))
	time.Sleep(time.Second) // Every validator applies the block.
}

// getReceivedAmount returns the account's balance minus its initial one, once every validator has the latest block.
func (f *fixture) getReceivedAmount(firm protocol.FirmID, number uint64) protocol.Amount {
	time.Sleep(time.Second)
	return require.Value(f.newClient(firm).GetAccount(f.Context(), protocol.NewAccountID(firm, number))).Balance - devnet.InitialBalance
}

// testConnector calls a Connector's handler.
type testConnector struct {
	*Connector
	t       *testing.T
	handler http.Handler
	token   string
}

func (f *fixture) newConnector(firm protocol.FirmID) *testConnector {
	return f.newConnectorWith(f.buildClientConfig(firm, int(firm)))
}

func (f *fixture) newConnectorWith(config client.Config, options ...func(*Config)) *testConnector {
	settings := Config{
		Client: config, TokenFile: filepath.Join(f.directory, "token"), EncryptionKeyDirectory: f.getKeyDirectory(config.Firm),
		RoutingTableFile: filepath.Join(f.directory, "routing.csv"),
	}
	for _, apply := range options {
		apply(&settings)
	}
	created := require.Value(New(settings))
	f.Cleanup(func() { _ = created.close() }) // A test may have closed it.
	return &testConnector{Connector: created, t: f.T, handler: created.newHandler(), token: testToken}
}

func (c *testConnector) reloadFiles(ctx context.Context) {
	for _, task := range c.fileTasks {
		task.run(ctx)
	}
}

// newRequest uses GET if body is empty.
func (c *testConnector) newRequest(target, body string) *http.Request {
	request := httptest.NewRequestWithContext(c.t.Context(), http.MethodPost, target, strings.NewReader(body))
	if body == "" {
		request.Method = http.MethodGet
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	return request
}

func (c *testConnector) serveRequest(request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	c.handler.ServeHTTP(response, request)
	if err := validateResponse(request, response); err != nil {
		c.t.Errorf("the response of %s contradicts openapi.json: %.1000v", request.URL, err)
	}
	return response
}

func (c *testConnector) sendRequest(target, body string) *httptest.ResponseRecorder {
	return c.serveRequest(c.newRequest(target, body))
}

// requireResponse checks the status, and that the body contains each of expectedParts.
func (c *testConnector) requireResponse(target, body string, expectedStatus int, expectedParts ...string) *httptest.ResponseRecorder {
	c.t.Helper()
	response := c.sendRequest(target, body)
	if response.Code != expectedStatus {
		c.t.Fatalf("%s with %.200s: status is %d, expected %d: %s", target, body, response.Code, expectedStatus, response.Body)
	}
	for _, part := range expectedParts {
		if !strings.Contains(response.Body.String(), part) {
			c.t.Fatalf("%s with %.200s: the response lacks %q: %s", target, body, part, response.Body)
		}
	}
	if response.Header().Get("Content-Type") == mediaTypeXML {
		validateDocument(c.t, response.Body.Bytes())
	}
	return response
}

func decodeJSON[T any](response *httptest.ResponseRecorder) (value T) {
	if err := json.Unmarshal(response.Body.Bytes(), &value); err != nil {
		panic(err)
	}
	return value
}

func (c *testConnector) listIncomingPayments() []IncomingPayment {
	time.Sleep(time.Second)
	return decodeJSON[IncomingPage](c.requireResponse("/v1/incoming", "", http.StatusOK)).Payments
}

// requireStatuses sends a message, and compares the report's statuses, each with any reason code, to expected.
func (c *testConnector) requireStatuses(message, expected string) {
	c.t.Helper()
	c.requireStatusesAt("/v1/iso20022", message, expected)
}

func (c *testConnector) requireStatusesAt(target, message, expected string) {
	c.t.Helper()
	if statuses, body := c.listStatuses(target, message); strings.Join(statuses, ", ") != expected {
		c.t.Fatalf("statuses are %q, expected %q:\n%s\n%s", strings.Join(statuses, ", "), expected, message, body)
	}
}

// listStatuses sends a message, and returns the report's statuses, each with any reason code.
func (c *testConnector) listStatuses(target, message string) (statuses []string, body string) {
	c.t.Helper()
	response := c.requireResponse(target, message, http.StatusOK)
	var report struct {
		GroupStatus  string `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>GrpSts"`
		GroupReason  string `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>StsRsnInf>Rsn>Cd"`
		Transactions []struct {
			Status string `xml:"TxSts"`
			Reason string `xml:"StsRsnInf>Rsn>Cd"`
		} `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
	}
	require.NoError(c.t, xml.Unmarshal(response.Body.Bytes(), &report))
	if report.GroupStatus != "" {
		statuses = append(statuses, "group "+report.GroupStatus+" "+report.GroupReason)
	}
	for _, transaction := range report.Transactions {
		statuses = append(statuses, strings.TrimSpace(transaction.Status+" "+transaction.Reason))
	}
	return statuses, response.Body.String()
}

// validateDocument checks nothing without xmllint or the schema of the document's version;
// TestSchemaValidationRejectsAnInvalidDocument is then skipped, and says so.
func validateDocument(t *testing.T, document []byte) {
	t.Helper()
	if err := schematest.Validate(document); err != nil {
		t.Fatalf("%v\n%.5000s", err, document)
	}
}

func TestSchemaValidationRejectsAnInvalidDocument(t *testing.T) {
	if err := schematest.CheckAvailability("pacs.008.001.09"); err != nil {
		t.Skipf("no test validates messages against the schemas, which takes xmllint (libxml2-utils) and %s: %v", schematest.Directory, err)
	}
	valid := buildCreditTransfer(buildTransaction(1, "1"))
	validateDocument(t, []byte(valid))
	if schematest.Validate([]byte(strings.Replace(valid, "<ChrgBr>SLEV</ChrgBr>", "", 1))) == nil {
		t.Error("a pacs.008 without ChrgBr is valid")
	}
}

// The skipped subtests name the messages that the other tests write or deliver without validating them.
func TestSchemaOfEachMessageIsAvailable(t *testing.T) {
	for name := range strings.FieldsSeq(`pacs.002.001.10 pacs.002.001.11 pacs.004.001.10 pacs.008.001.08 pacs.008.001.09 pacs.009.001.09
		camt.052.001.08 camt.053.001.08 camt.054.001.08 head.001.001.02`) {
		t.Run(name, func(t *testing.T) {
			if err := schematest.CheckAvailability(name); err != nil {
				t.Skipf("no test validates this message: %v", err)
			}
			if schematest.Validate([]byte(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:`+name+`"></Document>`)) == nil {
				t.Error("an empty Document is valid")
			}
		})
	}
}
