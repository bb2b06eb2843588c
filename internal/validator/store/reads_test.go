package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestSlowReadsOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count, cachedCount, latency = 10 * maxStartedReads, 100, 200 * time.Microsecond
		endTimes, startTime, readCount := make(map[int]time.Time), time.Now(), 0
		startRead := func(index int) {
			if _, isStarted := endTimes[index]; isStarted || index < cachedCount || index >= readCount+maxStartedReads {
				t.Errorf("read %d is started after %d reads: again, although it is cached, or too early", index, readCount)
			}
			endTimes[index] = time.Now().Add(latency)
		}
		require.NoError(t, RunReads(count, startRead, func(index int) error {
			if _, isStarted := endTimes[index]; !isStarted && index >= cachedCount {
				startRead(index)
			}
			time.Sleep(time.Until(endTimes[index]))
			readCount++
			return nil
		}))
		if elapsed, limit := time.Since(startTime), (count/maxStartedReads+minSlowReads)*latency; readCount != count || elapsed > limit {
			t.Errorf("%d reads take %s, expected %d in at most %s", readCount, elapsed, count, limit)
		}
	})
}

func TestReadsEndAtTheFirstError(t *testing.T) {
	readCount := 0
	if err := RunReads(5, func(int) {}, func(int) error { readCount++; return ErrDamaged }); !errors.Is(err, ErrDamaged) || readCount != 1 {
		t.Errorf("%d reads end with %v, expected 1 and %v", readCount, err, ErrDamaged)
	}
}

func TestInterruptedCachedReadsStartNoRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, RunReads(2000, func(index int) { t.Fatalf("read %d is started", index) }, func(index int) error {
			if index%200 == 0 {
				time.Sleep(time.Millisecond)
			}
			return nil
		}))
	})
}
