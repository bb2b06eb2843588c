package broadcast

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// controlLoop drives a controller with batchers that obey its capacity.
type controlLoop struct {
	congestion
	now     time.Time
	packets transport.PacketCounts
	// areLinksLossless attributes all missing shards to their relays.
	areLinksLossless bool
	// isLocal means that the batchers do not see the congestion, and ignore the capacity.
	isLocal bool
}

func newControlLoop() *controlLoop {
	now := time.Unix(1e9, 0)
	return &controlLoop{congestion: newCongestion(now), now: now}
}

// run offers offeredRate from two batchers, and returns the mean rate sent. computeLoss gets that rate.
func (l *controlLoop) run(duration time.Duration, offeredRate float64, delay time.Duration, computeLoss func(batcher protocol.ValidatorID, rate float64) float64) float64 {
	const step, shardCount = 50 * time.Millisecond, 100
	sentBytes := 0.0
	for range duration / step {
		l.now = l.now.Add(step)
		rate := offeredRate
		if !l.isLocal {
			rate = min(rate, l.capacity)
		}
		sentBytes += rate * step.Seconds()
		l.addLoad(int(rate*step.Seconds()), l.now)
		for batcher := range protocol.ValidatorID(2) {
			a := &assembly{startTime: l.now, arrivalCount: int(shardCount * (1 - computeLoss(batcher, rate)))}
			a.batcher, a.shardCount = batcher, shardCount
			l.recordLoss(a)
			l.packets.Received += uint64(a.arrivalCount)
			if l.areLinksLossless {
				l.packets.Expected += uint64(a.arrivalCount)
			} else {
				l.packets.Expected += shardCount
			}
		}
		l.recordDelay(delay)
		l.update(l.now, 0, l.packets)
	}
	return sentBytes / duration.Seconds()
}

func computeNormalLoss(protocol.ValidatorID, float64) float64 { return 0.02 }

func TestCapacityFollowsBottleneckAndRecovers(t *testing.T) {
	const offeredRate, linkRate = 8e6, 2e6
	l := newControlLoop()
	computeLoss := func(_ protocol.ValidatorID, rate float64) float64 { return max(1-linkRate/rate, 0) }
	l.run(5*time.Second, offeredRate, 0, computeLoss)
	if rate := l.run(time.Minute, offeredRate, 0, computeLoss); rate < 0.7*linkRate || rate > 1.1*linkRate {
		t.Errorf("the mean rate is %.0f bytes/s, expected 70%% to 110%% of the link's %.0f", rate, linkRate)
	}
	if l.run(15*time.Second, offeredRate, 0, computeNormalLoss); l.capacity < offeredRate {
		t.Errorf("the capacity is %.0f bytes/s 15 s after the bottleneck ended, expected at least %.0f", l.capacity, offeredRate)
	}
}

func TestCapacityFallsWhenValidationIsDelayed(t *testing.T) {
	l := newControlLoop()
	if l.run(2*time.Second, 8e6, time.Second, computeNormalLoss); l.capacity > 6e6 || !l.isEconomizing(l.now) {
		t.Errorf("the capacity is %.0f bytes/s, expected economy mode below the load of 8 MB/s", l.capacity)
	}
}

func TestLossThatIsNotCongestionKeepsTheRate(t *testing.T) {
	const offeredRate = 2e6
	l := newControlLoop()
	l.run(time.Second, offeredRate, 0, func(protocol.ValidatorID, float64) float64 { return 0.7 })
	l.run(time.Second, offeredRate, 0, computeNormalLoss)
	if l.capacity != MaxCapacity {
		t.Errorf("one second of dead relays lowered the capacity to %.0f bytes/s", l.capacity)
	}
	l.run(10*time.Second, offeredRate, 0, func(batcher protocol.ValidatorID, _ float64) float64 { return 0.9 * float64(batcher) })
	if l.capacity != MaxCapacity {
		t.Errorf("one batcher's missing shards lowered the capacity to %.0f bytes/s", l.capacity)
	}
	if rate := l.run(time.Minute, offeredRate, 0, func(protocol.ValidatorID, float64) float64 { return 0.25 }); rate < 0.6*offeredRate {
		t.Errorf("the mean rate under constant loss is %.0f bytes/s, expected at least 60%% of %.0f", rate, offeredRate)
	}
}

func TestShardsThatRelaysWithholdAreNotCongestion(t *testing.T) {
	l := newControlLoop()
	l.areLinksLossless = true
	l.run(10*time.Second, 2e6, 0, func(protocol.ValidatorID, float64) float64 { return 0.35 })
	if l.capacity != MaxCapacity {
		t.Errorf("withheld shards lowered the capacity to %.0f bytes/s", l.capacity)
	}
}

func TestLossOnOneLinkDoesNotDrainTheCapacity(t *testing.T) {
	const offeredRate = 2e6
	l := newControlLoop()
	l.isLocal = true
	if l.run(time.Minute, offeredRate, 0, func(protocol.ValidatorID, float64) float64 { return 0.15 }); l.capacity < offeredRate/4 {
		t.Errorf("the capacity is %.0f bytes/s under a load of %.0f, expected at least a quarter of it", l.capacity, offeredRate)
	}
}
