package client_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const usualMaxLatency = modelRoundInterval + modelCutoff + modelRoundTrip

func expectAtMost[T cmp.Ordered](t *testing.T, name string, actual, limit T) {
	t.Helper()
	if t.Logf("%s is %v", name, actual); actual > limit {
		t.Errorf("expected at most %v", limit)
	}
}

func TestConcurrentCallsShareRequests(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for _, test := range []struct {
		ratePerSecond, maxRequestsPerSecond int
		maxDelay                            time.Duration
	}{{100, 100, 2 * time.Millisecond}, {4000, 35, 40 * time.Millisecond}} {
		runModel(t, 2, func(t *testing.T, m *model) {
			expectAtMost(t, "latency", m.sendLoad(test.ratePerSecond, 10*time.Second), usualMaxLatency+test.maxDelay)
			expectAtMost(t, "request rate", m.requestCount/10, test.maxRequestsPerSecond)
			expectAtMost(t, "received transfers", m.receivedCount, 10*test.ratePerSecond)
		})
	}
}

func TestClientLeavesValidatorsThatMakeNoProgress(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for name, test := range map[string]struct {
		fail       func([]*modelValidator)
		maxLatency time.Duration
	}{
		"frozen":     {func(v []*modelValidator) { v[0].isFrozen = true }, 5 * time.Second},
		"two frozen": {func(v []*modelValidator) { v[0].isFrozen, v[1].isFrozen = true, true }, 5 * time.Second},
		"mute":       {func(v []*modelValidator) { v[0].isMute = true }, 7 * time.Second},
		"two mute":   {func(v []*modelValidator) { v[0].isMute, v[1].isMute = true, true }, 7 * time.Second},
		"lagging":    {func(v []*modelValidator) { v[0].lagBlocks = 3 }, 7 * time.Second},
		"cut off":    {func(v []*modelValidator) { v[0].isCutOff = true }, 7 * time.Second},
	} {
		for offset := time.Duration(0); offset < modelRoundInterval; offset += 450 * time.Millisecond {
			t.Run(fmt.Sprint(name, " at ", offset), func(t *testing.T) {
				runModel(t, 4, func(t *testing.T, m *model) {
					m.schedule(10*time.Second+offset, func() { test.fail(m.validators) })
					expectAtMost(t, "latency", m.sendLoad(100, 30*time.Second), test.maxLatency)
					expectAtMost(t, "repeated transfers", m.receivedCount-3000, 600)
				})
			})
		}
	}
}

func TestHedgesSkipValidatorsThatFrozeTogether(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for offset := time.Duration(0); offset < modelRoundInterval; offset += 450 * time.Millisecond {
		t.Run(fmt.Sprint("at ", offset), func(t *testing.T) {
			runModel(t, 3, func(t *testing.T, m *model) {
				m.schedule(10*time.Second+offset, func() { m.validators[0].isFrozen, m.validators[1].isFrozen = true, true })
				expectAtMost(t, "latency", m.sendLoad(500, 14*time.Second), 5*time.Second)
			})
		})
	}
}

func TestHaltCausesNoRetryStormAndRefusedTransfersReturnPromptly(t *testing.T) {
	t.Parallel()
	const ratePerSecond, capacity, haltEnd = 500, 2000, 35 * time.Second
	runModel(t, 2, func(t *testing.T, m *model) {
		m.validators[0].capacity, m.validators[1].capacity = capacity, capacity
		m.schedule(5*time.Second, func() { m.isHalted = true })
		m.schedule(haltEnd, func() {
			expectAtMost(t, "refusals during the halt", m.refusedCount, 200)
			m.isHalted, m.validators[0].capacity, m.validators[1].capacity = false, 0, 0
		})
		m.schedule(haltEnd+2*time.Second, func() {
			expectAtMost(t, "transfers still at the client", 37*ratePerSecond-(m.receivedCount-m.refusedCount), ratePerSecond/10)
		})
		m.sendLoad(ratePerSecond, 40*time.Second)
		expectAtMost(t, "accepted transfers", m.receivedCount-m.refusedCount, 40*ratePerSecond)
	})
}

func TestBacklogThatDrainsIsNotHedged(t *testing.T) {
	t.Parallel()
	runModel(t, 2, func(t *testing.T, m *model) {
		m.blockLimit = 600
		m.schedule(5*time.Second, func() { m.isHalted = true })
		m.schedule(25*time.Second, func() { m.isHalted = false })
		m.sendLoad(200, 40*time.Second)
		expectAtMost(t, "received transfers", m.receivedCount, 8000)
	})
}

func TestOverloadGetsFewerRefusalsThanAcceptances(t *testing.T) {
	t.Parallel()
	runModel(t, 1, func(t *testing.T, m *model) {
		m.validators[0].capacity, m.blockLimit = 1000, 500
		startTime := time.Now()
		m.sendLoad(1000, 20*time.Second)
		expectAtMost(t, "refusals", m.refusedCount, 20_000)
		expectAtMost(t, "duration at 250 transfers a second", time.Since(startTime), 84*time.Second)
	})
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	t.Parallel()
	runModel(t, 4, func(t *testing.T, m *model) {
		for _, v := range m.validators {
			v.isMute = true
		}
		m.schedule(30*time.Second, func() {
			expectAtMost(t, "hedges", m.receivedCount-5000, 1024)
			for _, v := range m.validators {
				v.isMute = false
			}
		})
		m.sendLoad(500, 10*time.Second)
	})
}

func TestOperationAndSmallCallDoNotWaitBehindALargeCall(t *testing.T) {
	t.Parallel()
	runModel(t, 1, func(t *testing.T, m *model) {
		m.validators[0].capacity = 1000
		large, small, operation := make([]*protocol.Transaction, 20_000), m.newTransaction(), m.newTransaction()
		for index := range large {
			large[index] = m.newTransaction()
		}
		operation.Operation, operation.Transfers = &protocol.Operation{ID: operation.Transfers[0].ID}, nil
		errs := make(chan error)
		go func() {
			_, err := m.client.Submit(t.Context(), large, nil)
			errs <- err
		}()
		time.Sleep(5 * time.Second)
		for _, transaction := range []*protocol.Transaction{small, operation} {
			startTime := time.Now()
			require.Value(m.client.Submit(t.Context(), []*protocol.Transaction{transaction}, nil))
			expectAtMost(t, "latency", time.Since(startTime), 12*time.Second)
		}
		require.NoError(t, <-errs)
	})
}

func TestValidatorThatCannotDeliverIsAvoidedLongerThanOneThatFroze(t *testing.T) {
	t.Parallel()
	runModel(t, 3, func(t *testing.T, m *model) {
		m.schedule(5*time.Second, func() { m.validators[0].isMute, m.validators[0].isUndelivering = true, true })
		for index, startTime := range map[int]time.Duration{1: 12 * time.Second, 2: 22 * time.Second} {
			m.schedule(startTime, func() { m.validators[index].isFrozen = true })
			m.schedule(startTime+2*time.Second, func() { m.validators[index].isFrozen = false })
		}
		receivedCount := 0
		m.schedule(10*time.Second, func() { receivedCount = m.validators[0].receivedCount })
		m.sendLoad(100, 30*time.Second)
		expectAtMost(t, "later transfers at validator 0", m.validators[0].receivedCount-receivedCount, 0)
	})
}

func TestClientReturnsToItsValidatorAfterSlowOutcomes(t *testing.T) {
	t.Parallel()
	runModelWithFallbacks(t, 1, 2, func(t *testing.T, m *model) {
		m.schedule(9*time.Second, func() { m.validators[0].outcomeDelay = 800 * time.Millisecond })
		hedgedCount := 0
		m.schedule(11*time.Second, func() {
			m.validators[0].outcomeDelay, hedgedCount = 0, m.validators[1].receivedCount+m.validators[2].receivedCount
		})
		m.sendLoad(100, 30*time.Second)
		expectAtMost(t, "transfers at other firms' validators", m.validators[1].receivedCount+m.validators[2].receivedCount, 300)
		expectAtMost(t, "later transfers at other firms' validators", m.validators[1].receivedCount+m.validators[2].receivedCount-hedgedCount, 0)
	})
}

func TestClientStaysWithItsValidatorInTheFirstBlocksAfterAHalt(t *testing.T) {
	t.Parallel()
	runModelWithFallbacks(t, 1, 2, func(t *testing.T, m *model) {
		m.schedule(9*time.Second, func() { m.isHalted, m.validators[0].isMute = true, true })
		m.schedule(29*time.Second, func() { m.isHalted = false })
		m.schedule(33*time.Second, func() { m.validators[0].isMute = false })
		m.sendLoad(100, 40*time.Second)
		expectAtMost(t, "transfers at other firms' validators", m.validators[1].receivedCount+m.validators[2].receivedCount, 0)
	})
}
