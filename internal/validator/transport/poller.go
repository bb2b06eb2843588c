package transport

import (
	"math"
	"runtime"
	"time"
)

const (
	// pollInterval is the longest that a packet waits in the socket while traffic is dense.
	pollInterval = 4 * time.Millisecond
	// arrivalTimeConstant is the time constant of the decaying count of arrivals.
	arrivalTimeConstant = 4 * pollInterval
	// minPacketsPerPoll is the density above which polling needs fewer wake-ups than waiting.
	minPacketsPerPoll = 1.5

	// Above minContendedWakeDelay, the CPU is contended: frequent reads then only add context switches,
	// so the interval becomes contendedPollFactor times the wake delay, up to maxContendedPollInterval.
	minContendedWakeDelay    = 3 * time.Millisecond
	contendedPollFactor      = 4
	maxContendedPollInterval = 40 * time.Millisecond
	// wakeDelayTimeConstant spans a round, in which bursts of work alternate with idle time.
	wakeDelayTimeConstant = 2 * time.Second
	// maxPacketsPerPoll shortens a contended interval, so that Linux's default socket buffer holds its packets.
	maxPacketsPerPoll = 32
)

// socketPoller reads a Socket. It wakes for each packet while traffic is sparse, every pollInterval while
// it is dense, and less often while the CPU is contended. See journal/decisions/socket-polling.md.
type socketPoller struct {
	socket       Socket
	packets      []Packet
	lastCount    int
	lastReadTime time.Time
	arrivalCount float64
	// wakeDelay is the moving average of the time from a due read to the read itself.
	wakeDelay time.Duration
}

// computeInterval returns the time between two reads, or 0 to wait for a packet.
func (s *socketPoller) computeInterval() time.Duration {
	switch {
	case s.wakeDelay > minContendedWakeDelay:
		fillTime := time.Duration(maxPacketsPerPoll * float64(arrivalTimeConstant) / max(s.arrivalCount, 1))
		return max(min(contendedPollFactor*s.wakeDelay, maxContendedPollInterval, fillTime), pollInterval)
	case s.lastCount > 0 && s.arrivalCount > minPacketsPerPoll*float64(arrivalTimeConstant/pollInterval):
		return pollInterval
	}
	return 0
}

// readPackets may return no packet. The result is valid until the next call.
func (s *socketPoller) readPackets() ([]Packet, error) {
	var err error
	dueTime, interval := time.Now(), s.computeInterval()
	isWaiting := false
	switch {
	case s.lastCount == len(s.packets):
		// Other goroutines run for 10 ms each, so a reader that always yields falls behind on a busy core.
		if dueTime.Sub(s.packets[s.lastCount-1].ArrivalTime) < maxReceiveDelay {
			runtime.Gosched()
		}
	case interval > 0:
		duration := max(interval-dueTime.Sub(s.lastReadTime), 0)
		dueTime, err = dueTime.Add(duration), s.socket.Sleep(duration)
	default:
		isWaiting, err = true, s.socket.Wait(time.Time{})
	}
	if err != nil {
		return nil, err
	}
	count, err := s.socket.Read(s.packets)
	if isWaiting && count > 0 && s.packets[0].ArrivalTime.After(dueTime) {
		dueTime = s.packets[0].ArrivalTime
	}
	now := time.Now()
	if !isWaiting || count > 0 {
		s.recordWakeDelay(now.Sub(dueTime), now.Sub(s.lastReadTime))
	}
	s.arrivalCount = s.arrivalCount*math.Exp(-float64(now.Sub(s.lastReadTime))/float64(arrivalTimeConstant)) + float64(count)
	s.lastCount, s.lastReadTime = count, now
	return s.packets[:count], err
}

// recordWakeDelay weighs sample by the time that it covers. Both are capped, so that one pause of the
// process does not count as contention.
func (s *socketPoller) recordWakeDelay(sample, elapsed time.Duration) {
	weight := float64(min(elapsed, maxContendedPollInterval)) / float64(wakeDelayTimeConstant)
	s.wakeDelay += time.Duration(weight * float64(min(max(sample, 0), maxContendedPollInterval)-s.wakeDelay))
}
