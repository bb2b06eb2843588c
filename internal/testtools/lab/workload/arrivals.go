package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// drawPoissonTimes yields the times of a Poisson process of rate events a second, for duration from start.
func drawPoissonTimes(random *rand.Rand, start time.Duration, duration scenario.Seconds, rate float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for elapsed := 0.0; rate > 0; {
			elapsed += -math.Log1p(-random.Float64()) / rate
			if elapsed >= float64(duration) || !yield(start+scenario.Seconds(elapsed).Duration()) {
				return
			}
		}
	}
}

// Arrivals yields the times of a Poisson process whose rate is factor times that of the current phase,
// without its burst.
func Arrivals(s *scenario.Scenario, random *rand.Rand, factor float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		start := time.Duration(0)
		warmup := scenario.Phase{Duration: s.Warmup, TransfersPerS: s.Load.Phases[0].TransfersPerS}
		for _, phase := range append([]scenario.Phase{warmup}, s.Load.Phases...) {
			for arrival := range drawPoissonTimes(random, start, phase.Duration, phase.TransfersPerS*factor) {
				if !yield(arrival) {
					return
				}
			}
			start += phase.Duration.Duration()
		}
	}
}

// drawValidator returns the validator that takes the first attempt of a transaction of firm.
func (w *Workload) drawValidator(random *rand.Rand, firm int) int {
	validator := random.IntN(len(w.layout.Validators))
	if w.layout.Gateways != nil {
		validator = w.layout.Gateways[firm][random.IntN(len(w.layout.Gateways[firm]))]
	}
	return validator
}

// yieldRegularItems yields the transactions that all firms send, without indexes.
func (w *Workload) yieldRegularItems(yield func(Item) bool) {
	random := w.scenario.NewRandom("arrivals")
	validatorCount := len(w.layout.Validators)
	conflictCounts := make([]uint32, len(w.conflictCounts))
	for arrival := range Arrivals(w.scenario, random, w.arrivalsPerTransfer) {
		firm := drawIndex(random, w.firmThresholds)
		validator := w.drawValidator(random, firm)
		item := Item{Time: arrival, TransferCount: 1, Firm: uint16(firm), Validator: uint16(validator), Kind: Kind(drawIndex(random, w.kindThresholds))}
		item.SecondValidator = uint16((validator + 1 + random.IntN(max(validatorCount-1, 1))) % validatorCount)
		switch item.Kind {
		case KindPlain, KindDuplicate:
			item.TransferCount = uint16(w.scenario.Load.TransfersPerSignature)
		case KindConflict:
			item.conflictAccount = conflictCounts[firm]
			conflictCounts[firm]++
			if !yield(item) {
				return
			}
			item.Validator = item.SecondValidator
		}
		if !yield(item) {
			return
		}
	}
}

// yieldBurstItems yields the transactions of the bursts, without indexes. They have their own random
// stream, so a burst changes the time, firm and validator of no other transaction.
func (w *Workload) yieldBurstItems(yield func(Item) bool) {
	random, transferCount := w.scenario.NewRandom("bursts"), w.scenario.Load.TransfersPerSignature
	for start, phase := range w.scenario.Phases() {
		firm := phase.Burst.Firm
		for arrival := range drawPoissonTimes(random, start, phase.Duration, phase.Burst.TransfersPerS/float64(transferCount)) {
			if !yield(Item{Time: arrival, TransferCount: uint16(transferCount), Firm: uint16(firm), Validator: uint16(w.drawValidator(random, firm))}) {
				return
			}
		}
	}
}

// Items yields every transaction in order of time. It signs nothing.
func (w *Workload) Items() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		index := uint32(0)
		yieldWithIndex := func(item Item) bool {
			item.Index = index
			index += uint32(item.TransferCount)
			return yield(item)
		}
		pullBurstItem, stop := iter.Pull(w.yieldBurstItems)
		defer stop()
		burstItem, hasBurstItem := pullBurstItem()
		yieldBurstBefore := func(limit time.Duration) bool {
			for ; hasBurstItem && burstItem.Time < limit; burstItem, hasBurstItem = pullBurstItem() {
				if !yieldWithIndex(burstItem) {
					return false
				}
			}
			return true
		}
		for item := range w.yieldRegularItems {
			if !yieldBurstBefore(item.Time) || !yieldWithIndex(item) {
				return
			}
		}
		yieldBurstBefore(math.MaxInt64)
	}
}
