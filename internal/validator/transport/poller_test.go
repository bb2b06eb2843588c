package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// lateSocket receives a packet every spacing, and returns from Sleep and Wait wakeDelay late.
type lateSocket struct {
	Socket
	spacing, wakeDelay time.Duration
	nextArrival        time.Time
}

func (s *lateSocket) Sleep(duration time.Duration) error {
	time.Sleep(duration + s.wakeDelay)
	return nil
}

func (s *lateSocket) Wait(time.Time) error { return s.Sleep(max(time.Until(s.nextArrival), 0)) }

func (s *lateSocket) Read(packets []Packet) (count int, _ error) {
	for ; count < len(packets) && !s.nextArrival.After(time.Now()); count++ {
		packets[count].ArrivalTime, s.nextArrival = s.nextArrival, s.nextArrival.Add(s.spacing)
	}
	return count, nil
}

// pollFor returns the interval that poller has chosen after duration.
func pollFor(t *testing.T, poller *socketPoller, duration time.Duration) time.Duration {
	for start := time.Now(); time.Since(start) < duration; {
		_, err := poller.readPackets()
		require.NoError(t, err)
	}
	return poller.computeInterval()
}

func TestPollIntervalFollowsPacketRateAndContention(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct{ spacing, wakeDelay, minInterval, maxInterval time.Duration }{
		"sparse":            {10 * millisecond, millisecond, 0, 0},
		"dense":             {millisecond, millisecond, pollInterval, pollInterval},
		"contended":         {10 * millisecond, 6 * millisecond, 20 * millisecond, 24 * millisecond},
		"heavily contended": {10 * millisecond, 30 * millisecond, maxContendedPollInterval, maxContendedPollInterval},
		"contended, dense":  {millisecond / 4, 6 * millisecond, pollInterval, maxPacketsPerPoll * millisecond / 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				socket := &lateSocket{spacing: test.spacing, wakeDelay: test.wakeDelay, nextArrival: time.Now()}
				poller := &socketPoller{socket: socket, packets: NewPackets(ReadBatchPackets)}
				if interval := pollFor(t, poller, 10*time.Second); interval < test.minInterval || interval > test.maxInterval {
					t.Errorf("interval is %s, expected %s to %s", interval, test.minInterval, test.maxInterval)
				}
				socket.wakeDelay = 0
				if interval := pollFor(t, poller, 10*time.Second); interval > pollInterval {
					t.Errorf("interval is %s after the contention, expected at most %s", interval, pollInterval)
				}
			})
		})
	}
}

func TestOnePauseIsNotContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &lateSocket{spacing: time.Second, wakeDelay: 10 * time.Second, nextArrival: time.Now()}
		if interval := pollFor(t, &socketPoller{socket: socket, packets: NewPackets(ReadBatchPackets)}, time.Second); interval > pollInterval {
			t.Errorf("interval is %s after one pause, expected at most %s", interval, pollInterval)
		}
	})
}
