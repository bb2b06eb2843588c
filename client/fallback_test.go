package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// paymentTimeout is the time after which SEPA Instant rejects a payment.
const paymentTimeout = 7 * time.Second

func TestIdleClientPaysThroughAFallbackAfterItsValidatorStops(t *testing.T) {
	t.Parallel()
	for _, idleTime := range []time.Duration{time.Second, 3 * time.Hour} {
		runModelWithFallbacks(t, 1, 1, func(t *testing.T, m *model) {
			time.Sleep(12 * time.Second)
			m.update(func() { m.validators[0].isUnreachable = true })
			time.Sleep(idleTime)
			expectAtMost(t, "latency", m.sendLoad(1, time.Second), 3*time.Second)
		})
	}
}

// regionSize covers the firm's three validators and the first fallback.
const regionSize = 4

// checkRegionalOutages fails and restores each validator of the region by timers of its own, at its element of offsets.
func checkRegionalOutages(t *testing.T, fail func(*modelValidator, bool), offsets [regionSize]time.Duration) {
	runModelWithFallbacks(t, 3, 2, func(t *testing.T, m *model) {
		for index, v := range m.validators[:regionSize] {
			for startTime := 6*time.Second + offsets[index]; startTime < 40*time.Second; startTime += 11 * time.Second {
				m.schedule(startTime, func() { fail(v, true) })
				m.schedule(startTime+8*time.Second, func() { fail(v, false) })
			}
		}
		expectAtMost(t, "latency", m.sendLoad(1000, 30*time.Second), paymentTimeout)
		expectAtMost(t, "repeated transfers", m.receivedCount-30_000, 10_000)
	})
}

func TestRepeatedRegionalOutagesDelayNoPaymentPastItsTimeout(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for name, fail := range map[string]func(*modelValidator, bool){
		"cut off":               func(v *modelValidator, isFailed bool) { v.isCutOff = isFailed },
		"mute":                  func(v *modelValidator, isFailed bool) { v.isMute = isFailed },
		"cut off, then lagging": func(v *modelValidator, isFailed bool) { v.isCutOff, v.lagBlocks = isFailed, 4 },
	} {
		for offset := time.Duration(0); offset < modelRoundInterval; offset += 700 * time.Millisecond {
			t.Run(fmt.Sprint(name, " at ", offset), func(t *testing.T) {
				checkRegionalOutages(t, fail, [regionSize]time.Duration{offset, offset, offset, offset})
			})
		}
		for lateIndex := range regionSize {
			t.Run(fmt.Sprint(name, " a block later at validator ", lateIndex), func(t *testing.T) {
				offsets := [regionSize]time.Duration{-time.Nanosecond, -time.Nanosecond, -time.Nanosecond, -time.Nanosecond}
				offsets[lateIndex] = time.Nanosecond
				checkRegionalOutages(t, fail, offsets)
			})
		}
	}
}

func TestOneWorkingValidatorIsFoundAmongManyMuteOnes(t *testing.T) {
	t.Parallel()
	runModel(t, 4, func(t *testing.T, m *model) {
		for _, v := range m.validators[:3] {
			m.schedule(10*time.Second, func() { v.isMute = true })
		}
		expectAtMost(t, "latency", m.sendLoad(100, 30*time.Second), paymentTimeout)
	})
}

func TestOutcomeWithoutAProofIsRequestedFromAnotherFallback(t *testing.T) {
	t.Parallel()
	runModelWithFallbacks(t, 1, 2, func(t *testing.T, m *model) {
		m.validators[1].omitsProofs = true
		m.schedule(5*time.Second, func() { m.validators[0].isCutOff = true })
		m.schedule(time.Minute, func() { m.validators[0].isCutOff = false })
		expectAtMost(t, "latency", m.sendLoad(100, 20*time.Second), paymentTimeout)
	})
}

func TestFallbackThatOverstatesItsHeightGetsNoTransfer(t *testing.T) {
	t.Parallel()
	runModelWithFallbacks(t, 1, 1, func(t *testing.T, m *model) {
		m.validators[1].claimedHeight = 1 << 30
		expectAtMost(t, "latency", m.sendLoad(100, 20*time.Second), usualMaxLatency+10*time.Millisecond)
		expectAtMost(t, "transfers at the fallback", m.validators[1].receivedCount, 0)
	})
}

// redialingTransport is net/http after a GOAWAY that calls the request unprocessed: it returns only the error of its second connection.
type redialingTransport struct{ *model }

func (r redialingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method != http.MethodPost || request.URL.Host == "0" {
		return r.model.RoundTrip(request)
	}
	_, _ = r.model.RoundTrip(request)
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
}

func TestFallbackThatReadARequestMayHaveAcceptedIt(t *testing.T) {
	t.Parallel()
	for _, isFallbackReachable := range []bool{false, true} {
		runModelWithFallbacks(t, 1, 1, func(t *testing.T, m *model) {
			m.validators[0].isUnreachable, m.validators[1].isUnreachable = true, !isFallbackReachable
			ledger := require.Value(client.New(client.Config{
				URLs: []string{"http://0"}, FallbackURLs: []string{"http://1"}, Verifier: m, Network: modelGenesis.Hash(),
				HTTPClient: &http.Client{Transport: redialingTransport{m}},
			}))
			defer ledger.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			outcomes, err := ledger.Submit(ctx, []*protocol.Transaction{m.newTransaction()}, nil)
			if errors.Is(err, client.ErrOutcomeUnknown) != isFallbackReachable {
				t.Errorf("Submit returned %+v, %v with a reachable fallback %t", outcomes, err, isFallbackReachable)
			}
		})
	}
}
