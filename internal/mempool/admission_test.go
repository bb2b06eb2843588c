package mempool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/broadcast"
)

// newAdmissionPool returns a Pool that has only the state of admission.
func newAdmissionPool(t *testing.T, now time.Time) *Pool {
	return &Pool{
		ctx: t.Context(), config: Config{RoundInterval: testRoundInterval}, isMember: true,
		progress: newProgress(now), quotas: newQuotas(now), network: broadcast.Status{Capacity: broadcast.MaxCapacity},
	}
}

func TestAdmissionDoesNotOvershootWhenUsageIsSeenLate(t *testing.T) {
	const offeredRate, transactionBytes = 5 * firmByteRate, 1000
	const ticksPerSecond = int(time.Second / busyTickInterval)
	now := time.Unix(1e9, 0)
	p := newAdmissionPool(t, now)
	admittedBytes := make([]int, 12*ticksPerSecond)
	for tick := range admittedBytes {
		now = now.Add(busyTickInterval)
		p.progress.lastCommitTime = now
		if earlier := tick - ticksPerSecond/2; earlier >= 0 {
			p.quotas.rate.add(0, admittedBytes[earlier])
		}
		p.updateQuotas(now)
		for range int(offeredRate) / ticksPerSecond / transactionBytes {
			if p.CheckCapacity(0) == nil {
				admittedBytes[tick] += transactionBytes
			}
		}
	}
	settled, byteCount := admittedBytes[4*ticksPerSecond:], 0
	for _, tickBytes := range settled {
		byteCount += tickBytes
	}
	meanRate, maxRate := float64(byteCount*ticksPerSecond/len(settled)), float64(slices.Max(settled)*ticksPerSecond)
	if meanRate < 0.7*firmByteRate || maxRate > 2*firmByteRate {
		t.Errorf("the admitted rate has mean %.0f and maximum %.0f bytes/s, expected 0.7 to 2 times the firm's %.0f", meanRate, maxRate, firmByteRate)
	}
}

func TestBacklogOfOneFirmRefusesOnlyThatFirm(t *testing.T) {
	const heavyFirm, otherFirm = 0, 1
	now := time.Now()
	p := newAdmissionPool(t, now)
	p.quotas.evenWeight = 0.1
	p.quotas.rate.add(heavyFirm, 5e6)
	p.quotas.rate.add(otherFirm, 1e6)
	p.quotas.pending.add(otherFirm, 4e6)
	checkAdmission := func(cause string, expected error) {
		p.updateQuotas(now)
		if heavyErr, otherErr := p.checkAdmission(heavyFirm), p.checkAdmission(otherFirm); !errors.Is(heavyErr, expected) || otherErr != nil {
			t.Errorf("%s, the heavy firm got %v and the other %v, expected %v and nil", cause, heavyErr, otherErr, expected)
		}
	}
	checkAdmission("without a backlog", nil)
	p.network.BacklogBytes = 2 * maxBacklogBytes
	checkAdmission("with batches that wait for the CPU", ErrFirmQuota)
	p.network.BacklogBytes, p.network.Spread, p.progress.usualSpread = 0, time.Second, 100*time.Millisecond
	checkAdmission("with late relays", ErrFirmQuota)
	p.network.Spread, p.progress.admittedRate = 0, minAdmittedRate
	p.quotas.rate.scale(0)
	p.quotas.pending.add(heavyFirm, 30e6)
	checkAdmission("with uncertified transactions above the limit", ErrFirmQuota)
}
