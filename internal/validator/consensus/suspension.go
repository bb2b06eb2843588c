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
	// lastExtended is the latest period whose timeout vote an extension has postponed.
	lastExtended RoundPeriod
	// inheritedExtension applies to every period after a head that needed an extension. Late periods have empty blocks, so
	// a slow quorum would settle nothing if each round had to reach a long period again.
	inheritedExtension time.Duration
}

// getExtension returns the time by which the timeout vote of period follows the end of its timer.
func (s *suspension) getExtension(now time.Duration, period uint32) time.Duration {
	if now < s.end {
		return 0
	}
	return max(computeExtension(period), s.inheritedExtension)
}

// useExtension is getExtension for a period whose timer and ticks have ended.
func (s *suspension) useExtension(now time.Duration, roundPeriod RoundPeriod) time.Duration {
	extension := s.getExtension(now, roundPeriod.Period)
	if extension > 0 {
		s.lastExtended = roundPeriod
	}
	return extension
}

// inheritExtension is called when a block that was certified in roundPeriod becomes the head. The extension of a long period
// is doubled, because the first one that succeeds is barely enough.
func (s *suspension) inheritExtension(roundPeriod RoundPeriod) {
	if s.lastExtended == roundPeriod {
		s.inheritedExtension = max(s.inheritedExtension, min(2*computeExtension(roundPeriod.Period), maxExtension))
	} else {
		s.inheritedExtension = 0
	}
}

func (s *suspension) begin(now time.Duration) { s.end = now + suspensionDuration }

// addReturn notes the return of peer in period. A validator can suspend long periods for its stake's share of the time.
func (s *suspension) addReturn(now time.Duration, period uint32, epoch *epochState, peer protocol.ValidatorID) {
	stake := epoch.getStake(peer)
	if stake == 0 || now < s.nextReturnTimes[peer] {
		return
	}
	s.begin(now)
	if period >= firstLongPeriod || s.inheritedExtension > 0 {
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
