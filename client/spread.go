package client

import (
	"math"
	"slices"
	"time"
)

const (
	// spreadBytesPerSecond is the rate above which new requests use one more validator. Half of it still fills a validator's own
	// batches, so spreading causes no forward (journal/decisions/client-spread.md).
	spreadBytesPerSecond = 512 << 10
	// spreadHysteresis is the part of the capacity of one validator less to which the rate must fall before that validator is dropped.
	spreadHysteresis = 0.875
	rateTimeConstant = time.Second
)

// spread derives the number of validators that get new requests from the rate of submitted bytes.
type spread struct {
	bytesPerSecond float64
	updateTime     time.Time
	// extraCount is the number of validators beyond the first.
	extraCount int
}

func (s *spread) addBytes(byteCount int, now time.Time) {
	decay := math.Exp(-float64(now.Sub(s.updateTime)) / float64(rateTimeConstant))
	s.bytesPerSecond, s.updateTime = s.bytesPerSecond*decay+float64(byteCount)/rateTimeConstant.Seconds(), now
	load := s.bytesPerSecond / spreadBytesPerSecond
	s.extraCount = min(max(s.extraCount, int(load)), int(load/spreadHysteresis))
}

func (s *spread) getValidatorCount() int { return 1 + s.extraCount }

// selectValidator returns the validator for the next request, or nil. It considers only the best class, so a pause never sends load to a
// worse one. Requests rotate among the result of selectFastest.
func (d *dispatcher) selectValidator(now time.Time) *validator {
	candidates := d.listBestClass(now)
	if len(candidates) == 0 {
		return nil
	}
	candidates = d.selectFastest(candidates, now)
	for offset := range candidates {
		if v := candidates[(d.requestCount+offset)%len(candidates)]; v.getAllowedBytes() > 0 || v.isPaused(now) {
			return v
		}
	}
	return nil
}

// listBestClass returns the validators of the best class that are not silent, from the preferred one on. It reuses d.candidates.
func (d *dispatcher) listBestClass(now time.Time) []*validator {
	candidates, bestClass, startIndex := d.candidates[:0], classCount, d.getPreferredIndex()
	for offset := range d.validators {
		v := d.validators[(startIndex+offset)%len(d.validators)]
		switch class := d.classifyValidator(v, now); {
		case v.isSilent(now):
		case class < bestClass:
			candidates, bestClass = append(candidates[:0], v), class
		case class == bestClass:
			candidates = append(candidates, v)
		}
	}
	d.candidates = candidates
	return candidates
}

// selectFastest returns as many of the first candidates as the rate needs. It omits those that are paused, or whose delay clearly exceeds
// the median of that many lowest delays. At least half remain, so one fast validator does not get the whole load.
// If all are paused, it returns the one whose pause ends first.
func (d *dispatcher) selectFastest(candidates []*validator, now time.Time) []*validator {
	first := slices.MinFunc(candidates, func(a, b *validator) int { return getLater(a.resumeTime, now).Compare(getLater(b.resumeTime, now)) })
	if first.isPaused(now) {
		return append(candidates[:0], first)
	}
	// The delay of a validator without a recent answer is unknown.
	candidates = slices.DeleteFunc(candidates, func(v *validator) bool { return v.isPaused(now) || v != first && !v.hasAnsweredLately(now) })
	count, delays := d.spread.getValidatorCount(), make([]time.Duration, len(candidates))
	for index, v := range candidates {
		delays[index] = v.delay.get(now)
	}
	slices.Sort(delays)
	maxDelay := delays[(min(count, len(delays))-1)/2] + drawDelayMargin()
	candidates = slices.DeleteFunc(candidates, func(v *validator) bool { return v.delay.get(now) > maxDelay })
	return candidates[:min(len(candidates), count)]
}
