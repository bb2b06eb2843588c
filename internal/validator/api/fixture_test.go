package api

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	startTime     protocol.Time = 1_800_000_000_000
	blockInterval protocol.Time = 1000
	farExpiry                   = startTime + 1_000_000_000_000
)

// testBackend queues transactions until the test commits them.
type testBackend struct {
	mutex       sync.Mutex
	queue       []*protocol.Transaction
	isGated     bool
	state       string // of the diagnosis
	capacityErr error
	deliveryErr error
	freshness   Freshness
	// afterFreshness, if not nil, runs under the mutex after each GetFreshness.
	afterFreshness func()
	// interceptSubmit, if not nil, runs instead of queueing a transaction.
	interceptSubmit func() error
}

func (b *testBackend) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

func (b *testBackend) CheckCapacity(protocol.FirmID) (err error) {
	b.update(func() { err = b.capacityErr })
	return err
}

func (b *testBackend) CheckDelivery() (err error) {
	b.update(func() { err = b.deliveryErr })
	return err
}

func (b *testBackend) GetFreshness() (freshness Freshness) {
	b.update(func() {
		if freshness = b.freshness; b.afterFreshness != nil {
			b.afterFreshness()
		}
	})
	return freshness
}

func (b *testBackend) SubmitAll(transactions []*protocol.Transaction) []error {
	errs := make([]error, len(transactions))
	b.update(func() {
		for index, transaction := range transactions {
			if b.interceptSubmit != nil {
				errs[index] = b.interceptSubmit()
			} else {
				b.queue = append(b.queue, transaction)
			}
		}
	})
	return errs
}

func (b *testBackend) FindPending(keys ...protocol.TransferKey) (results []bool) {
	b.update(func() {
		for _, key := range keys {
			results = append(results, slices.ContainsFunc(b.queue, func(transaction *protocol.Transaction) bool {
				return transaction.EntryKey(0) == key || slices.ContainsFunc(transaction.Transfers, func(transfer protocol.Transfer) bool {
					return transfer.ID == key.ID && transfer.Debit.Firm() == key.Firm
				})
			}))
		}
	})
	return results
}

func (b *testBackend) MayShowHead() (isOpen bool) {
	b.update(func() { isOpen = !b.isGated })
	return isOpen
}

func (b *testBackend) ReportVersions() client.Versions {
	return client.Versions{
		Pending:      &client.PendingActivation{Activation: protocol.Activation{Upgrade: protocol.Upgrade{Version: protocol.Version2}}},
		Releases:     []client.ReleaseGroup{{Validators: []protocol.ValidatorID{0}}},
		UnreadyFirms: []client.UnreadyFirm{{Validators: []protocol.ValidatorID{1}}},
	}
}

func (b *testBackend) Diagnose() (diagnosis client.Diagnosis) {
	b.update(func() {
		diagnosis = client.Diagnosis{
			Validator: new(protocol.ValidatorID(0)), State: cmp.Or(b.state, "voting"), Round: 7, Causes: []string{"firm 1 is unreachable"},
			UnreachableFirms: []client.UnreachableFirm{{Firm: 1, Name: "one"}}, Equivocators: []protocol.ValidatorID{2},
			Resources: []client.Resource{{Name: client.ResourceDisk}, {Name: client.ResourceAgentLimit, Firm: new(protocol.FirmID(3))}},
		}
	})
	return diagnosis
}

func (b *testBackend) ListEvidence() ([]client.Evidence, error) {
	return []client.Evidence{{Validator: 2, Round: 3, Kind: "priority", Proof: []byte{1}}}, nil
}

// fixture is a server on a real ledger, with an operator listener and a TLS listener on loopback.
type fixture struct {
	t       testing.TB
	secrets *devnet.Network
	network protocol.Network
	disk    *memfs.FS
	ledger  *ledger.Ledger
	backend *testBackend
	server  *Server
	stop    func()

	operator client.Endpoint
	tlsURL   string
	rootCAs  *x509.CertPool
	lastID   uint64
	// lacksOwnVote leaves the server's validator out of the following certificates.
	lacksOwnVote bool
}

func newFixture(t testing.TB, changes ...func(*Config)) *fixture {
	spec := devnet.NewSpec(4)
	spec.Seed, spec.Parameters.EpochRounds = 1, 4
	f := &fixture{t: t, secrets: require.Value(devnet.Generate(spec)), backend: new(testBackend), disk: memfs.New()}
	f.network = f.secrets.Genesis.Hash()
	f.ledger = require.Value(ledger.Open(f.disk, "/data", f.secrets.Genesis, nil))
	registry := prometheus.NewRegistry()
	config := Config{Ledger: f.ledger, Backend: f.backend, Registerer: registry, Metrics: promhttp.HandlerFor(registry, promhttp.HandlerOpts{})}
	for _, change := range changes {
		change(&config)
	}
	f.server = require.Value(New(config))
	f.server.submitWorkers.queueTimeout, f.server.historyWorkers.queueTimeout = time.Minute, time.Minute // the machine may be busy
	operatorListener, tlsListener := require.Value(httplistener.Listen(httplistener.Config{Address: "127.0.0.1:0"})), require.Value(httplistener.Listen(f.writeServerCertificate()))
	f.operator = client.Endpoint{URL: "http://" + operatorListener.Addr().String(), HTTPClient: client.NewHTTPClient(nil)}
	f.tlsURL = "https://" + tlsListener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error, 1)
	go func() { served <- f.server.Serve(ctx, operatorListener, tlsListener) }()
	f.stop = sync.OnceFunc(func() {
		f.operator.HTTPClient.CloseIdleConnections()
		cancel()
		if err := errors.Join(<-served, f.ledger.Close()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(f.stop)
	return f
}

func (f *fixture) writeServerCertificate() httplistener.Config {
	key, directory := require.Value(keys.GenerateSigner(rand.Reader)), f.t.TempDir()
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	encoded := require.Value(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	f.rootCAs = x509.NewCertPool()
	f.rootCAs.AddCert(require.Value(x509.ParseCertificate(encoded)))
	config := httplistener.Config{Address: "127.0.0.1:0", TLSCertificateFile: filepath.Join(directory, "server.crt"), TLSKeyFile: filepath.Join(directory, "server.key")}
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
	f.check(errors.Join(os.WriteFile(config.TLSCertificateFile, certificate, 0o600), keys.WriteSigner(config.TLSKeyFile, key)))
	return config
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// connectTLS returns an endpoint that presents accessKey, or no certificate if it is nil.
func (f *fixture) connectTLS(accessKey ed25519.PrivateKey) *client.Endpoint {
	config := &tls.Config{RootCAs: f.rootCAs}
	if accessKey != nil {
		config.Certificates = []tls.Certificate{require.Value(client.NewAccessCertificate(accessKey))}
	}
	endpoint := &client.Endpoint{URL: f.tlsURL, HTTPClient: client.NewHTTPClient(config)}
	f.t.Cleanup(endpoint.HTTPClient.CloseIdleConnections)
	return endpoint
}

func (f *fixture) newClient() *client.Client {
	return require.Value(client.New(client.Config{
		URLs: []string{f.operator.URL}, HTTPClient: f.operator.HTTPClient, Network: f.network, Signer: f.secrets.Firms[0].Payment,
		Expiry: 100 * 365 * 24 * time.Hour, ReadAttempts: 1, AttemptTimeout: time.Minute,
	}))
}

func (f *fixture) newID() (id protocol.TransferID) {
	f.lastID++
	binary.BigEndian.PutUint64(id[8:], f.lastID)
	return id
}

// newTransfer pays from F0-1 to F1-1.
func (f *fixture) newTransfer(amount protocol.Amount) protocol.Transfer {
	return protocol.Transfer{
		ID: f.newID(), Debit: protocol.NewAccountID(0, 1), Credit: protocol.NewAccountID(1, 1), Currency: devnet.Currency, Amount: amount,
	}
}

// signUnchecked signs any transaction, also one that Transaction.Sign refuses.
func (f *fixture) signUnchecked(transaction *protocol.Transaction, key ed25519.PrivateKey) *protocol.Transaction {
	transaction.NetworkTag, transaction.PublicKey = f.network.Tag(), keys.GetPublicKey(key)
	transaction.Encoded = codec.Encode(transaction)
	transaction.Signature = signature.Sign(key, transaction.SigningDigest(f.network))
	transaction.Encoded = codec.Encode(transaction)
	return transaction
}

func (f *fixture) sign(expiry protocol.Time, transfers ...protocol.Transfer) *protocol.Transaction {
	firm := transfers[0].Debit.Firm()
	return f.signUnchecked(&protocol.Transaction{Firm: firm, Expiry: expiry, Transfers: transfers}, f.secrets.Firms[firm].Payment)
}

// signRevocation returns firm 0's operation that revokes key.
func (f *fixture) signRevocation(role protocol.KeyRole, key ed25519.PrivateKey) *protocol.Transaction {
	action := protocol.Action{Type: protocol.ActionRevokeKey, Key: protocol.FirmKey{Role: role, PublicKey: keys.GetPublicKey(key)}}
	operation := &protocol.Operation{ID: f.newID(), Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}})}
	return f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Operation: operation}, f.secrets.Firms[0].Administration)
}

// commitBlock commits transactions as the next block, whose timestamp is startTime + height*blockInterval.
func (f *fixture) commitBlock(transactions ...*protocol.Transaction) {
	block := new(protocol.CertifiedBlock)
	for chunk := range slices.Chunk(transactions, 50) {
		batch := require.Value(protocol.ParseBatch(f.network, protocol.EncodeBatch(listEncodings(chunk))))
		f.check(f.ledger.AddBatch(batch))
		block.Manifest = append(block.Manifest, batch.Hash)
	}
	head := f.ledger.Head()
	execution := require.Value(f.ledger.Execute(nil, startTime+protocol.Time(head.Header.Height+1)*blockInterval, 0, block.Manifest))
	execution.FillHeader(&block.Header)
	block.Header.Parent = head.Hash
	if !f.lacksOwnVote {
		block.Certificate.Commit.Signers.Add(0)
	}
	block.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, 1)
	f.check(f.ledger.Commit(block, execution))
}

// takeQueue waits until at least count transactions are queued, and removes all of them.
func (f *fixture) takeQueue(count int) (queue []*protocol.Transaction) {
	f.t.Helper()
	require.WaitUntil(f.t, "the transactions are queued", func() bool {
		f.backend.update(func() { queue, f.backend.queue = append(queue, f.backend.queue...), nil })
		return len(queue) >= count
	})
	return queue
}

func listEncodings(transactions []*protocol.Transaction) (encoded [][]byte) {
	for _, transaction := range transactions {
		encoded = append(encoded, transaction.Encoded)
	}
	return encoded
}

func encodeBody(transactions ...*protocol.Transaction) string {
	return string(require.Value(json.Marshal(client.SubmitRequest{Transactions: listEncodings(transactions)})))
}

// startSubmit posts transactions with a wait, and returns the channel of their outcomes.
func (f *fixture) startSubmit(transactions ...*protocol.Transaction) <-chan client.Outcome {
	outcomes := make(chan client.Outcome, client.MaxRequestTransfers)
	go func() {
		defer close(outcomes)
		// An error closes the channel early, and the test then receives a zero Outcome.
		_ = f.operator.Submit(context.Background(), listEncodings(transactions), client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) { outcomes <- outcome })
	}()
	return outcomes
}

type reply struct {
	status  int
	header  http.Header
	body    string
	problem client.Problem
}

// request makes a GET, or a POST if body is not nil, and checks the response against the OpenAPI document.
func (f *fixture) request(endpoint *client.Endpoint, path string, body io.Reader, headers ...string) reply {
	f.t.Helper()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request := require.Value(http.NewRequest(method, endpoint.URL+path, body))
	for pair := range slices.Chunk(headers, 2) {
		if request.Header.Set(pair[0], pair[1]); pair[0] == "Host" {
			request.Host = pair[1]
		}
	}
	response, err := endpoint.HTTPClient.Do(request)
	f.check(err)
	defer response.Body.Close()
	result := reply{status: response.StatusCode, header: response.Header, body: string(require.Value(io.ReadAll(response.Body)))}
	if result.status >= 400 {
		f.check(json.Unmarshal([]byte(result.body), &result.problem))
	}
	if code := result.problem.Code; code != client.CodeUnknownRoute && code != client.CodeMethodNotAllowed {
		f.check(validateReply(request, result))
	}
	return result
}

func (f *fixture) get(path string, headers ...string) reply {
	f.t.Helper()
	return f.request(&f.operator, path, nil, headers...)
}

func (f *fixture) post(query string, transactions ...*protocol.Transaction) reply {
	f.t.Helper()
	return f.request(&f.operator, "/v1/transactions"+query, strings.NewReader(encodeBody(transactions...)))
}

func (f *fixture) expectProblem(actual reply, code client.Code) {
	f.t.Helper()
	if actual.problem.Code != code || actual.status != code.HTTPStatus() || (actual.header.Get("Retry-After") != "") != code.IsRetryable() {
		f.t.Errorf("response is %d %.300s with Retry-After %q, expected %s", actual.status, actual.body, actual.header.Get("Retry-After"), code)
	}
}

func decodeReply[T any](f *fixture, actual reply) (value T) {
	f.t.Helper()
	if actual.status/100 != 2 {
		f.t.Fatalf("response is %d %s, expected success", actual.status, actual.body)
	}
	f.check(json.Unmarshal([]byte(actual.body), &value))
	return value
}

func expectEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}
