package client_test

import (
	"fmt"
	"testing"
	"time"
)

const usualShortRoundLatency = modelCutoff + shortRoundInterval + modelRoundTrip

// scheduleStarvation makes v apply every second block from startTime on, and delays its broadcasts by its lag, for 5 s.
func (m *model) scheduleStarvation(v *modelValidator, startTime time.Duration) {
	for lagBlocks := range uint64(11) {
		lag := time.Duration(lagBlocks) * shortRoundInterval
		m.schedule(startTime+2*lag, func() { v.lagBlocks, v.broadcastDelay = lagBlocks, lag })
	}
}

func TestClientLeavesGatewaysThatAreStarvedTogether(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, 330 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint("the second after ", offset), func(t *testing.T) {
			runModelAtInterval(t, 2, 2, shortRoundInterval, func(t *testing.T, m *model) {
				m.scheduleStarvation(m.validators[0], 4*time.Second+offset/3)
				m.scheduleStarvation(m.validators[1], 4*time.Second+offset)
				expectAtMost(t, "latency", m.sendLoad(2000, 10*time.Second), 3*time.Second)
				expectAtMost(t, "repeated transfers", m.receivedCount-20_000, 6000)
			})
		})
	}
}

func TestTransfersUseAFallbackOnlyWhileTheGatewaysAreSlower(t *testing.T) {
	t.Parallel()
	runModelAtInterval(t, 2, 2, shortRoundInterval, func(t *testing.T, m *model) {
		countAtFallbacks := func() int {
			counts := m.countTransfersByValidator(func() { m.sendLoad(100, 4*time.Second) })
			return counts[2] + counts[3]
		}
		m.update(func() { m.validators[0].lagBlocks, m.validators[1].lagBlocks = 1, 1 })
		expectAtMost(t, "transfers at fallbacks that are one block ahead", countAtFallbacks(), 0)

		m.update(func() { m.validators[0].lagBlocks, m.validators[1].lagBlocks = 3, 3 })
		m.sendLoad(100, time.Second)
		expectAtMost(t, "latency", m.sendLoad(100, 5*time.Second), usualShortRoundLatency+modelRoundTrip)

		m.update(func() { m.validators[0].lagBlocks, m.validators[1].lagBlocks = 0, 0 })
		m.sendLoad(100, 6*time.Second)
		expectAtMost(t, "transfers at fallbacks after the recovery", countAtFallbacks(), 0)
	})
}

func TestSpreadOmitsAValidatorWhoseBroadcastsAreSlow(t *testing.T) {
	t.Parallel()
	runModelAtInterval(t, 8, 0, shortRoundInterval, func(t *testing.T, m *model) {
		m.schedule(4*time.Second, func() { m.validators[1].broadcastDelay = time.Second })
		var receivedCount int
		m.schedule(5500*time.Millisecond, func() { receivedCount = m.validators[1].receivedCount })
		m.sendLoad(4000, 8*time.Second)
		expectAtMost(t, "later transfers at the slow validator", m.validators[1].receivedCount-receivedCount, 0)
	})
}

func TestDelayOfTheWholeLedgerMovesAndRepeatsNoTransfer(t *testing.T) {
	t.Parallel()
	runModelAtInterval(t, 2, 2, shortRoundInterval, func(t *testing.T, m *model) {
		for _, v := range m.validators {
			m.schedule(3*time.Second, func() { v.broadcastDelay = 500 * time.Millisecond })
			m.schedule(6*time.Second, func() { v.broadcastDelay = 0 })
		}
		m.sendLoad(2000, 9*time.Second)
		expectAtMost(t, "repeated transfers", m.receivedCount-18_000, 0)
		expectAtMost(t, "transfers at fallbacks", m.validators[2].receivedCount+m.validators[3].receivedCount, 0)
	})
}

func TestDistantFallbacksHeadersAreFetchedConcurrentlyAndVerifiedOnce(t *testing.T) {
	t.Parallel()
	const headerDelay = 400 * time.Millisecond
	runModelAtInterval(t, 1, 2, shortRoundInterval, func(t *testing.T, m *model) {
		m.sendLoad(100, time.Second)
		m.update(func() {
			m.validators[0].isUnreachable = true
			m.validators[1].headerDelay, m.validators[2].headerDelay = headerDelay, headerDelay
		})
		m.sendLoad(2000, 2*time.Second)
		expectAtMost(t, "latency", m.sendLoad(2000, 5*time.Second), usualShortRoundLatency+headerDelay+100*time.Millisecond)
		m.update(func() { expectAtMost(t, "verified blocks", m.verifiedBlockCount, int(m.height)) })
	})
}

func TestBacklogThatDrainsUnevenlyAtShortRoundsIsNotHedged(t *testing.T) {
	t.Parallel()
	runModelAtInterval(t, 2, 2, shortRoundInterval, func(t *testing.T, m *model) {
		m.schedule(3*time.Second, func() { m.isHalted = true })
		m.schedule(13*time.Second, func() { m.isHalted, m.validators[0].blockLimit, m.validators[1].blockLimit = false, 750, 500 })
		m.sendLoad(2000, 25*time.Second)
		expectAtMost(t, "repeated transfers", m.receivedCount-50_000, 0)
	})
}
