package client_test

import (
	"testing"
	"time"
)

const shortRoundInterval = 250 * time.Millisecond

func TestLagAtShortRoundsRepeatsOnlyTheTransfersThatItDelaysLong(t *testing.T) {
	t.Parallel()
	// Only the transfers that are open when a lag of three blocks begins are repeated, and none while it lasts.
	for lagBlocks, maxRepeatedCount := range map[uint64]int{1: 0, 2: 0, 3: 120} {
		runModelAtInterval(t, 3, 0, shortRoundInterval, func(t *testing.T, m *model) {
			m.schedule(2*time.Second, func() { m.validators[0].lagBlocks, m.validators[2].isFrozen = lagBlocks, true })
			m.sendLoad(100, 4*time.Second)
			expectAtMost(t, "repeated transfers", m.receivedCount-400, maxRepeatedCount)
			receivedCount := m.receivedCount
			m.sendLoad(100, 16*time.Second)
			expectAtMost(t, "later repeated transfers", m.receivedCount-receivedCount-1600, 0)
		})
	}
}

func TestDelayOfTheOnlyWorkingValidatorRepeatsNoTransfer(t *testing.T) {
	t.Parallel()
	runModelAtInterval(t, 2, 0, shortRoundInterval, func(t *testing.T, m *model) {
		m.schedule(2*time.Second, func() { m.validators[0].lagBlocks, m.validators[1].isFrozen = 3, true })
		m.sendLoad(100, 20*time.Second)
		expectAtMost(t, "repeated transfers", m.receivedCount-2000, 0)
	})
}

func TestTransfersAvoidASlowValidatorUntilItRecovers(t *testing.T) {
	t.Parallel()
	runModelAtInterval(t, 2, 0, shortRoundInterval, func(t *testing.T, m *model) {
		slow, other := m.validators[0], m.validators[1]
		m.sendLoad(100, 5*time.Second)
		expectAtMost(t, "transfers at the second of two equal validators", other.receivedCount, 0)

		m.update(func() { slow.lagBlocks = 2 })
		m.sendLoad(100, time.Second)
		expectAtMost(t, "latency", m.sendLoad(100, 10*time.Second), modelCutoff+shortRoundInterval+modelRoundTrip)

		m.update(func() { slow.lagBlocks = 0 })
		m.sendLoad(100, 10*time.Second)
		receivedCount := other.receivedCount
		m.sendLoad(100, 5*time.Second)
		expectAtMost(t, "transfers at the second validator after the recovery", other.receivedCount-receivedCount, 0)
	})
}

func TestFrozenValidatorIsLeftSoonerAtShortRounds(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < shortRoundInterval; offset += 60 * time.Millisecond {
		runModelAtInterval(t, 2, 0, shortRoundInterval, func(t *testing.T, m *model) {
			m.schedule(4*time.Second+offset, func() { m.validators[0].isFrozen = true })
			// The model drops a frozen validator's queue, so a transfer waits for two cutoffs and one round. The detection takes two more.
			expectAtMost(t, "latency", m.sendLoad(100, 7*time.Second), 2*modelCutoff+3*shortRoundInterval+modelRoundTrip)
		})
	}
}

func TestClientLeavesFailedValidatorsAtShortRounds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fail       func(*modelValidator)
		maxLatency time.Duration
	}{
		"mute":    {func(v *modelValidator) { v.isMute = true }, 3 * time.Second},
		"lagging": {func(v *modelValidator) { v.lagBlocks = 24 }, 3500 * time.Millisecond},
		"cut off": {func(v *modelValidator) { v.isCutOff = true }, 3500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runModelAtInterval(t, 4, 0, shortRoundInterval, func(t *testing.T, m *model) {
				m.schedule(10*time.Second, func() { test.fail(m.validators[0]) })
				expectAtMost(t, "latency", m.sendLoad(100, 30*time.Second), test.maxLatency)
				expectAtMost(t, "repeated transfers", m.receivedCount-3000, 300)
			})
		})
	}
}
