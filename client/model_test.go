package client_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	modelRoundInterval = 2 * time.Second
	// A block has the transfers that arrived modelCutoff before it.
	modelCutoff    = 500 * time.Millisecond
	modelRoundTrip = 20 * time.Millisecond
	modelBytes     = 500 // of a transaction
)

// model is a ledger with validators in virtual time, behind an http.RoundTripper. The host of a URL is a validator's index.
type model struct {
	t      *testing.T
	client *client.Client

	mutex      sync.Mutex
	changed    *sync.Cond
	height     uint64
	isHalted   bool
	blockLimit int // transfers, if above 0
	positions  map[protocol.TransferID]protocol.Position
	validators []*modelValidator
	lastID     uint64
	// Each validator's counts are summed.
	requestCount, receivedCount, refusedCount, signatureCount int
	verifiedBlockCount                                        int
}

type modelValidator struct {
	isFrozen bool
	// applyDelay is the time from a block's certificate until it applies that.
	applyDelay time.Duration
	// isMute accepts transfers and applies blocks, but none of its transfers reaches a block.
	isMute bool
	// isCutOff is isMute, and applies no block.
	isCutOff bool
	// isUndelivering ends waiting requests at the next block, as a validator does that has noticed isMute.
	isUndelivering bool
	// lagBlocks is the number of blocks by which it applies each block late. claimedHeight, if above 0, replaces its height in /readyz.
	lagBlocks, claimedHeight uint64
	// announcesEarly adds 1 to its height in /readyz, and answers the read of that block once it exists.
	announcesEarly bool
	// outcomeDelay is the time from a block to its outcomes.
	outcomeDelay time.Duration
	// broadcastDelay is added to modelCutoff, and headerDelay to the round trip of a block's read.
	broadcastDelay, headerDelay time.Duration
	// isUnreachable refuses connections at once, and omitsProofs answers as an overloaded validator does.
	isUnreachable, omitsProofs bool
	height                     uint64
	capacity                   int // of queue, if above 0
	queue                      []queuedTransfer
	blockLimit                 int // its transfers in a block, if above 0
	// receivedCount counts the transfers in its requests.
	receivedCount int
	// isOverQuota, unless nil, selects transactions that it refuses while it accepts others.
	isOverQuota func(encoded []byte) bool
	// archivedID has a position that it cannot read.
	archivedID protocol.TransferID
}

type queuedTransfer struct {
	id          protocol.TransferID
	arrivalTime time.Time
}

var (
	modelGenesis  = &protocol.Genesis{Parameters: protocol.Parameters{EpochRounds: 1000}}
	modelSnapshot = new(protocol.Snapshot)
)

// VerifyBlock implements client.Verifier.
func (m *model) VerifyBlock(_ *protocol.Genesis, _ *protocol.Snapshot, block *protocol.CertifiedHeader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.verifiedBlockCount++; block.Header.Height > m.height {
		return fmt.Errorf("block %d is not certified", block.Header.Height)
	}
	return nil
}

// VerifyEntry implements client.Verifier.
func (m *model) VerifyEntry(protocol.Network, *protocol.Header, *protocol.EntryProof) error {
	return nil
}

func runModel(t *testing.T, validatorCount int, test func(*testing.T, *model)) {
	runModelWithFallbacks(t, validatorCount, 0, test)
}

// runModelWithFallbacks gives the client ownCount validators of its firm, followed by fallbackCount of other firms.
func runModelWithFallbacks(t *testing.T, ownCount, fallbackCount int, test func(*testing.T, *model)) {
	runModelAtInterval(t, ownCount, fallbackCount, modelRoundInterval, test)
}

func runModelAtInterval(t *testing.T, ownCount, fallbackCount int, roundInterval time.Duration, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t, height: 1, positions: make(map[protocol.TransferID]protocol.Position)}
		m.changed = sync.NewCond(&m.mutex)
		var urls []string
		for index := range ownCount + fallbackCount {
			m.validators, urls = append(m.validators, &modelValidator{height: 1}), append(urls, fmt.Sprint("http://", index))
		}
		m.client = require.Value(client.New(client.Config{
			URLs: urls[:ownCount], FallbackURLs: urls[ownCount:], Verifier: m, HTTPClient: &http.Client{Transport: m},
			Network: modelGenesis.Hash(), Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
		}))
		go func() {
			for t.Context().Err() == nil {
				select {
				case <-time.After(roundInterval):
					m.update(m.certifyBlock)
				case <-t.Context().Done():
				}
			}
		}()
		test(t, m)
		m.client.Close()
		time.Sleep(4 * client.DefaultAttemptTimeout) // ends the probes
	})
}

func (m *model) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	m.changed.Broadcast()
}

func (m *model) certifyBlock() {
	if m.isHalted {
		return
	}
	m.height++
	count := 0
	for _, v := range m.validators {
		if height := m.height; v.applyDelay > 0 {
			m.schedule(v.applyDelay, func() { v.height = height })
		} else if !v.isCutOff {
			v.height = max(v.height, m.height-v.lagBlocks)
		}
		endLength := max(len(v.queue)-cmp.Or(v.blockLimit, len(v.queue)), 0)
		for len(v.queue) > endLength && !v.isFrozen && !v.isMute && !v.isCutOff && time.Since(v.queue[0].arrivalTime) >= modelCutoff+v.broadcastDelay && (m.blockLimit == 0 || count < m.blockLimit) {
			if _, isCertified := m.positions[v.queue[0].id]; !isCertified {
				m.positions[v.queue[0].id] = protocol.Position{Height: m.height, Index: uint32(count)}
				count++
			}
			v.queue = v.queue[1:]
		}
	}
}

// waitUntil requires m.mutex. It returns false if ctx ends first.
func (m *model) waitUntil(ctx context.Context, isMet func() bool) bool {
	defer context.AfterFunc(ctx, func() { m.update(func() {}) })()
	for !isMet() && ctx.Err() == nil {
		m.changed.Wait()
	}
	return ctx.Err() == nil
}

func (m *model) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, v := request.Context(), m.validators[require.Value(strconv.Atoi(request.URL.Host))]
	m.mutex.Lock()
	isUnreachable, roundTrip := v.isUnreachable, modelRoundTrip
	if strings.HasPrefix(request.URL.Path, "/v1/blocks/") {
		roundTrip += v.headerDelay
	}
	m.mutex.Unlock()
	if isUnreachable {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}
	time.Sleep(roundTrip)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.waitUntil(ctx, func() bool { return !v.isFrozen }) {
		return nil, ctx.Err()
	}
	if text, isBlock := strings.CutPrefix(request.URL.Path, "/v1/blocks/"); isBlock && v.announcesEarly {
		m.waitUntil(ctx, func() bool { return m.height >= require.Value(strconv.ParseUint(text, 10, 64)) })
	}
	var lines bytes.Buffer
	encoder, response := json.NewEncoder(&lines), &http.Response{StatusCode: http.StatusOK, Request: request, Body: io.NopCloser(&lines)}
	if request.Method == http.MethodGet {
		return response, encoder.Encode(v.answerRead(request.URL.Path))
	}
	var body client.SubmitRequest
	require.NoError(m.t, json.NewDecoder(request.Body).Decode(&body))
	m.requestCount++
	m.signatureCount += len(body.Transactions)
	var waiting []client.Outcome
	for transactionIndex, encoded := range body.Transactions {
		transfers := []protocol.Transfer{{ID: protocol.TransferID(encoded)}} // of newTransaction
		if transaction, err := protocol.ParseTransaction(modelGenesis.Hash(), encoded); err == nil {
			transfers = transaction.Transfers
		}
		m.receivedCount += len(transfers)
		v.receivedCount += len(transfers)
		isFull := v.capacity > 0 && len(v.queue) >= v.capacity || v.isOverQuota != nil && v.isOverQuota(encoded)
		for index, transfer := range transfers {
			outcome := client.Outcome{TransactionIndex: transactionIndex, TransferIndex: index, ID: transfer.ID}
			if transfer.ID == v.archivedID {
				outcome.Status, outcome.Code, outcome.IsArchived = client.StatusRefused, client.CodeUnavailable, true
				require.NoError(m.t, encoder.Encode(outcome))
				continue
			}
			if isFull {
				m.refusedCount++
				outcome.Status, outcome.Code = client.StatusRefused, client.CodeOverloaded
				require.NoError(m.t, encoder.Encode(outcome))
				continue
			}
			v.queue, waiting = append(v.queue, queuedTransfer{outcome.ID, time.Now()}), append(waiting, outcome)
		}
	}
	lines.WriteByte('\n')
	response.Body = io.NopCloser(io.MultiReader(&lines, &outcomeReader{model: m, validator: v, ctx: ctx, waiting: waiting}))
	return response, nil
}

func (v *modelValidator) answerRead(path string) any {
	switch heightText, isBlock := strings.CutPrefix(path, "/v1/blocks/"); {
	case isBlock:
		header := protocol.Header{Height: require.Value(strconv.ParseUint(heightText, 10, 64)), SnapshotHash: modelSnapshot.Hash(modelGenesis.Hash())}
		return client.Block{Height: header.Height, CertifiedHeader: protocol.CertifiedHeader{Header: header}}
	case path == "/v1/genesis":
		return modelGenesis
	case path == "/v1/status":
		return client.Status{Height: v.height}
	case path == "/readyz" && v.announcesEarly:
		return client.Health{Height: v.height + 1}
	case path == "/readyz":
		return client.Health{Height: cmp.Or(v.claimedHeight, v.height)}
	default:
		return client.EpochSnapshot{Snapshot: modelSnapshot}
	}
}

// outcomeReader streams the outcomes of accepted transfers.
type outcomeReader struct {
	model     *model
	validator *modelValidator
	ctx       context.Context
	waiting   []client.Outcome
	height    uint64
	lines     bytes.Buffer
}

func (r *outcomeReader) Read(buffer []byte) (int, error) {
	m, v := r.model, r.validator
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for r.lines.Len() == 0 && len(r.waiting) > 0 {
		if !m.waitUntil(r.ctx, func() bool { return !v.isFrozen && v.height > r.height }) {
			return 0, r.ctx.Err()
		}
		r.height = v.height
		if delay := v.outcomeDelay; delay > 0 {
			m.mutex.Unlock()
			time.Sleep(delay)
			m.mutex.Lock()
		}
		r.waiting = slices.DeleteFunc(r.waiting, func(outcome client.Outcome) bool {
			position, isCertified := m.positions[outcome.ID]
			if !isCertified && v.isUndelivering {
				outcome.Status, outcome.Code = client.StatusPending, client.CodeUnavailable
				return json.NewEncoder(&r.lines).Encode(outcome) == nil
			}
			if !isCertified || position.Height > r.height {
				return false
			}
			outcome.Status, outcome.Result, outcome.Position = client.StatusSettled, protocol.ResultSettled, position
			if !v.omitsProofs {
				outcome.Proof = new(client.OutcomeProof)
			}
			return json.NewEncoder(&r.lines).Encode(outcome) == nil
		})
	}
	return r.lines.Read(buffer)
}

func (m *model) newTransaction() *protocol.Transaction {
	transfer, encoded := testTransfer, make([]byte, modelBytes)
	m.lastID++
	binary.BigEndian.PutUint64(transfer.ID[8:], m.lastID)
	copy(encoded, transfer.ID[:])
	return &protocol.Transaction{Transfers: []protocol.Transfer{transfer}, Encoded: encoded}
}

// sendLoad makes one call for each transfer, at ratePerSecond for duration. It returns the greatest
// latency once all have settled.
func (m *model) sendLoad(ratePerSecond int, duration time.Duration) (maxLatency time.Duration) {
	var calls sync.WaitGroup
	var latencyMutex sync.Mutex
	for range int(duration.Seconds()) * ratePerSecond {
		transaction, startTime := m.newTransaction(), time.Now()
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(m.t.Context(), 5*time.Minute)
			defer cancel()
			if outcomes, err := m.client.Submit(ctx, []*protocol.Transaction{transaction}, nil); err != nil || outcomes[0].Status != client.StatusSettled {
				m.t.Errorf("Submit returned %+v, %v, expected a settled transfer", outcomes, err)
			}
			latencyMutex.Lock()
			defer latencyMutex.Unlock()
			maxLatency = max(maxLatency, time.Since(startTime))
		})
		time.Sleep(time.Second / time.Duration(ratePerSecond))
	}
	calls.Wait()
	return maxLatency
}

func (m *model) schedule(delay time.Duration, change func()) {
	time.AfterFunc(delay, func() { m.update(change) })
}
