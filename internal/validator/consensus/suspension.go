package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// suspensionDuration covers a restart, and the periods of its fence in two rounds.
	suspensionDuration = 15 * time.Second
	// minMissedPeriodCount is the number of consecutive periods after which a validator announces its return.
	minMissedPeriodCount = 2
)

// suspension cancels the extension of long periods when absent stake returns. Faulty stake can make any number of periods
// fail until then, and would otherwise decide how long the recovery takes.
type suspension struct {
	end time.Duration
	// nextReturnTimes has the time before which a validator's return does not count.
	nextReturnTimes    map[protocol.ValidatorID]time.Duration
	missedPeriodCount  uint32
	nextAnnouncementAt time.Duration
}

func (s *suspension) isActive(now time.Duration) bool { return now < s.end }

func (s *suspension) begin(now time.Duration) { s.end = now + suspensionDuration }

// addReturn notes the return of peer. While periods are long, a validator can suspend them for its stake's share of the time.
func (s *suspension) addReturn(now time.Duration, arePeriodsLong bool, epoch *epochState, peer protocol.ValidatorID) {
	stake := epoch.getStake(peer)
	if stake == 0 || now < s.nextReturnTimes[peer] {
		return
	}
	s.begin(now)
	if arePeriodsLong {
		const maxIntervalFactor = 1 << 16 // prevents an overflow
		s.nextReturnTimes[peer] = now + suspensionDuration*time.Duration(min(epoch.GetTotalStake()/stake, maxIntervalFactor))
	}
}

// countMissedPeriods reports whether the local validator must announce its return, now that the others have left p for
// nextPeriod. A validator that was cut off skips periods, and one that was paused leaves each at once.
func (s *suspension) countMissedPeriods(now time.Duration, p *period, nextPeriod uint32) (hasReturned bool) {
	if p.timeout.message != nil || now >= p.start+minStepTimeout {
		s.missedPeriodCount = 0
	} else {
		s.missedPeriodCount++
	}
	s.missedPeriodCount += nextPeriod - p.Period - 1
	if s.missedPeriodCount < minMissedPeriodCount || now < s.nextAnnouncementAt {
		return false
	}
	s.begin(now)
	s.nextAnnouncementAt = s.end
	return true
}
