package site_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
	"github.com/dovetail-clearing/dovetail/internal/validator/site"
)

func TestSlowRoundTripsMakeASiblingRemoteOnlyWhileTheCPUIsFree(t *testing.T) {
	var distance site.Distance
	cpu := contention.NewMeter()
	runChecks := func(timerDelay, minRoundTrip time.Duration, checkCount int, isRemoteExpected bool) {
		t.Helper()
		for range checkCount {
			if cpu.RecordDelay(timerDelay); !distance.RecordRoundTrip(minRoundTrip) {
				distance.RecordSlowCheck(&cpu)
			}
		}
		if distance.IsRemote() != isRemoteExpected {
			t.Fatalf("IsRemote is %t after a round trip of %v with timers %v late", distance.IsRemote(), minRoundTrip, timerDelay)
		}
	}
	runChecks(30*time.Millisecond, 40*time.Millisecond, 500, false)
	runChecks(0, 40*time.Millisecond, 100, true)
	runChecks(30*time.Millisecond, time.Millisecond, 1, false)
}
