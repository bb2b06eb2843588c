package client_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// refusedMark ends the ID of each transfer that refuseMarkedTransfers refuses.
var refusedMark = []byte("over quota")

func (m *model) refuseMarkedTransfers() {
	for _, v := range m.validators {
		v.isOverQuota = func(encoded []byte) bool { return bytes.Contains(encoded, refusedMark) }
	}
}

func newNumberedTransfer(index int, isRefused bool) protocol.Transfer {
	transfer := testTransfer
	transfer.ID = protocol.TransferID{1, byte(index), byte(index >> 8)}
	if isRefused {
		copy(transfer.ID[len(transfer.ID)-len(refusedMark):], refusedMark)
	}
	return transfer
}

// sendPeriodically makes callCount calls of Send, and returns the greatest latency once all have settled.
func sendPeriodically(t *testing.T, ledger *client.Client, callCount int, interval time.Duration) time.Duration {
	var calls sync.WaitGroup
	latencies := make([]time.Duration, callCount)
	for index := range callCount {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startTime := time.Now()
			transfer := newNumberedTransfer(index, false)
			if index%2 == 1 { // the two kinds cannot share a transaction
				transfer = protocol.NewQueueable(transfer, protocol.Time(startTime.Add(time.Hour).UnixMilli()), protocol.PriorityNormal)
			}
			if _, err := ledger.Send(ctx, transfer); err != nil && !t.Failed() {
				t.Errorf("Send %d returned %v, expected a settled transfer", index, err)
			}
			latencies[index] = time.Since(startTime)
		})
		time.Sleep(interval)
	}
	calls.Wait()
	return slices.Max(latencies)
}

func TestRefusedCallsDoNotLimitOtherCalls(t *testing.T) {
	t.Parallel()
	for _, refusedCallCount := range []int{1, 5} {
		for name, runOtherCalls := range map[string]func(*testing.T, *model) time.Duration{
			"Send": func(t *testing.T, m *model) time.Duration {
				return sendPeriodically(t, m.client, 30, 1013*time.Millisecond)
			},
			"Submit": func(_ *testing.T, m *model) time.Duration { return m.sendLoad(50, 20*time.Second) },
		} {
			t.Run(fmt.Sprint(refusedCallCount, " refused, ", name), func(t *testing.T) {
				runModel(t, 1, func(t *testing.T, m *model) {
					m.refuseMarkedTransfers()
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					for index := range refusedCallCount {
						go func() { _, _ = m.client.Send(ctx, newNumberedTransfer(index, true)) }()
						time.Sleep(2 * time.Second)
					}
					expectAtMost(t, "latency", runOtherCalls(t, m), map[string]time.Duration{"Send": 6 * time.Second, "Submit": 12 * time.Second}[name])
				})
			})
		}
	}
}

func TestPermanentRefusalDoesNotBlockTheRetryOfALaterCall(t *testing.T) {
	t.Parallel()
	runModel(t, 1, func(t *testing.T, m *model) {
		m.validators[0].isOverQuota = func([]byte) bool { return true }
		m.schedule(10*time.Second, m.refuseMarkedTransfers)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _, _ = m.client.Send(ctx, newNumberedTransfer(0, true)) }()
		time.Sleep(3 * time.Second)
		expectAtMost(t, "latency", sendPeriodically(t, m.client, 1, 0), 13*time.Second)
	})
}

// A fallback's outcome without a proof defers the transfer to the firm's own validator.
func TestRefusedDeferredTransfersDoNotBlockALaterCall(t *testing.T) {
	t.Parallel()
	runModelWithFallbacks(t, 1, 1, func(t *testing.T, m *model) {
		m.validators[0].isUnreachable, m.validators[1].omitsProofs = true, true
		m.validators[0].isOverQuota = func(encoded []byte) bool { return len(encoded) == modelBytes }
		deferred := make([]*protocol.Transaction, 100)
		for index := range deferred {
			deferred[index] = m.newTransaction()
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _, _ = m.client.Submit(ctx, deferred, nil) }()
		m.schedule(5*time.Second, func() { m.validators[0].isUnreachable = false })
		time.Sleep(time.Minute)
		expectAtMost(t, "latency", sendPeriodically(t, m.client, 1, 0), 6*time.Second)
	})
}

func TestArchivedRetryIsUnknownAndDelaysNoOtherCall(t *testing.T) {
	t.Parallel()
	runModel(t, 1, func(t *testing.T, m *model) {
		archived := newNumberedTransfer(0, true)
		m.validators[0].archivedID = archived.ID
		var retry sync.WaitGroup
		retry.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if outcome, err := m.client.Send(ctx, archived); !errors.Is(err, client.ErrOutcomeUnknown) {
				t.Errorf("Send of an archived ID returned %+v, %v, expected ErrOutcomeUnknown", outcome, err)
			}
		})
		expectAtMost(t, "latency", sendPeriodically(t, m.client, 200, 100*time.Millisecond), usualMaxLatency)
		retry.Wait()
		m.schedule(10*time.Second, func() { m.validators[0].archivedID = protocol.TransferID{} })
		require.Value(m.client.Send(t.Context(), archived))
	})
}

func TestOldestRefusedCallIsAcceptedFirst(t *testing.T) {
	t.Parallel()
	runModel(t, 1, func(t *testing.T, m *model) {
		m.validators[0].capacity = 1
		var calls sync.WaitGroup
		heights := make([]uint64, 20)
		for index := range heights {
			transaction := m.newTransaction()
			calls.Go(func() {
				heights[index] = require.Value(m.client.Submit(t.Context(), []*protocol.Transaction{transaction}, nil))[0].Position.Height
			})
			time.Sleep(300 * time.Millisecond)
		}
		calls.Wait()
		if !slices.IsSorted(heights) {
			t.Errorf("the calls settled at the heights %v, expected the order of the calls", heights)
		}
	})
}

// serialSigner signs one message in 100 ms, and fails after a wait of 10 s.
type serialSigner struct {
	ed25519.PrivateKey
	session chan struct{}
}

func (s serialSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	select {
	case s.session <- struct{}{}:
	case <-time.After(10 * time.Second):
		return nil, errors.New("the signer has not signed within 10s")
	}
	time.Sleep(100 * time.Millisecond)
	<-s.session
	return s.PrivateKey.Sign(random, message, options)
}

func TestSlowSignerOnlyDelaysPayments(t *testing.T) {
	t.Parallel()
	for _, hasCancelledCalls := range []bool{false, true} {
		t.Run(fmt.Sprint("cancelled calls ", hasCancelledCalls), func(t *testing.T) {
			runModel(t, 1, func(t *testing.T, m *model) {
				ledger := require.Value(client.New(client.Config{
					URLs: []string{"http://0"}, HTTPClient: &http.Client{Transport: m}, Network: modelGenesis.Hash(),
					Signer: serialSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make(chan struct{}, 1)},
				}))
				defer ledger.Close()
				const callCount, interval = 600, 25 * time.Millisecond
				for index := 0; hasCancelledCalls && index < callCount; index++ {
					time.AfterFunc(time.Duration(index)*interval, func() {
						ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+index%3)*300*time.Millisecond)
						defer cancel()
						_, _ = ledger.Send(ctx, newNumberedTransfer(callCount+index, false))
					})
				}
				expectAtMost(t, "latency", sendPeriodically(t, ledger, callCount, interval), 5*time.Second)
			})
		})
	}
}
