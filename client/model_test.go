package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/require"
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
	requestCount, receivedCount, refusedCount int
}

type modelValidator struct {
	isFrozen bool
	// isMute accepts transfers and applies blocks, but none of its transfers reaches a block.
	isMute bool
	// isCutOff is isMute, and applies no block.
	isCutOff bool
	// isUndelivering ends waiting requests at the next block, as a validator does that has noticed isMute.
	isUndelivering bool
	height         uint64
	capacity       int // of queue, if above 0
	queue          []queuedTransfer
	// receivedCount counts the transfers in its requests.
	receivedCount int
}

type queuedTransfer struct {
	id          protocol.TransferID
	arrivalTime time.Time
}

func runModel(t *testing.T, validatorCount int, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t, height: 1, positions: make(map[protocol.TransferID]protocol.Position)}
		m.changed = sync.NewCond(&m.mutex)
		config := client.Config{HTTPClient: &http.Client{Transport: m}}
		for index := range validatorCount {
			m.validators, config.URLs = append(m.validators, &modelValidator{height: 1}), append(config.URLs, fmt.Sprint("http://", index))
		}
		m.client = require.Value(client.New(config))
		go func() {
			for t.Context().Err() == nil {
				select {
				case <-time.After(modelRoundInterval):
					m.update(m.certifyBlock)
				case <-t.Context().Done():
				}
			}
		}()
		test(t, m)
		time.Sleep(2 * client.DefaultAttemptTimeout) // ends the probes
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
		if !v.isCutOff {
			v.height = m.height
		}
		for len(v.queue) > 0 && !v.isFrozen && !v.isMute && !v.isCutOff && time.Since(v.queue[0].arrivalTime) >= modelCutoff && (m.blockLimit == 0 || count < m.blockLimit) {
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
	time.Sleep(modelRoundTrip)
	ctx, v := request.Context(), m.validators[require.Value(strconv.Atoi(request.URL.Host))]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.waitUntil(ctx, func() bool { return !v.isFrozen }) {
		return nil, ctx.Err()
	}
	var lines bytes.Buffer
	encoder, response := json.NewEncoder(&lines), &http.Response{StatusCode: http.StatusOK, Request: request, Body: io.NopCloser(&lines)}
	if request.URL.Path == "/readyz" {
		return response, encoder.Encode(client.Health{Height: v.height})
	}
	var body client.SubmitRequest
	require.NoError(m.t, json.NewDecoder(request.Body).Decode(&body))
	m.requestCount++
	m.receivedCount += len(body.Transactions)
	v.receivedCount += len(body.Transactions)
	var waiting []client.Outcome
	for index, encoded := range body.Transactions {
		outcome := client.Outcome{TransactionIndex: index, ID: protocol.TransferID(encoded)}
		if v.capacity > 0 && len(v.queue) >= v.capacity {
			m.refusedCount++
			outcome.Status, outcome.Code = client.StatusRefused, client.CodeOverloaded
			require.NoError(m.t, encoder.Encode(outcome))
			continue
		}
		v.queue, waiting = append(v.queue, queuedTransfer{outcome.ID, time.Now()}), append(waiting, outcome)
	}
	lines.WriteByte('\n')
	response.Body = io.NopCloser(io.MultiReader(&lines, &outcomeReader{model: m, validator: v, ctx: ctx, waiting: waiting}))
	return response, nil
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
