package mempool

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestAdmittedRateFollowsRoundDurations(t *testing.T) {
	now := time.Unix(1e9, 0)
	p := newAdmissionPool(t, now)
	// runRounds certifies blocks at byteRate, each one gap after the last and duration after its timestamp.
	runRounds := func(count int, gap, duration time.Duration, byteRate float64) float64 {
		for range count {
			now = now.Add(gap)
			p.recordCommit(&protocol.Header{Timestamp: protocol.Time(now.Add(-duration).UnixMilli())}, int(byteRate*testRoundInterval.Seconds()), now)
		}
		return p.computeAdmittedRate(now)
	}
	const usual, slow = 400 * time.Millisecond, 1500 * time.Millisecond
	for range 10 {
		runRounds(1, testRoundInterval, -4*time.Second, 8e6) // a faulty proposer's future timestamp
		runRounds(2, testRoundInterval, usual, 8e6)
	}
	if rate := runRounds(1, testRoundInterval, slow, 8e6); rate != totalByteRate {
		t.Errorf("the rate is %.0f after wrong timestamps and one slow round, expected %.0f", rate, totalByteRate)
	}
	if rate := runRounds(2, testRoundInterval, slow, 8e6); rate >= 8e6 {
		t.Errorf("the rate is %.0f after three slow rounds, expected less than the load of 8 MB/s", rate)
	}
	if rate := runRounds(10, testRoundInterval, slow, 2e6); rate != minAdmittedRate {
		t.Errorf("the rate is %.0f after many slow rounds, expected %.0f", rate, minAdmittedRate)
	}
	if rate := runRounds(8, testRoundInterval, usual, 2e6); rate != totalByteRate {
		t.Errorf("the rate is %.0f after eight usual rounds, expected %.0f", rate, totalByteRate)
	}
	if rate := runRounds(1, time.Minute, usual, 0); rate > 2*2e6 {
		t.Errorf("the rate is %.0f after a stall, expected under twice the 2 MB/s from before it", rate)
	}
}

func TestRequiredBatchIsValidatedFirstAndAdvertisedBatchLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pool{pins: map[protocol.Hash]pin{{2}: {}}}
		for range runtime.GOMAXPROCS(0) {
			p.startValidation(protocol.Hash{}, routeBroadcast)
		}
		started := make(chan int, 3)
		for index, r := range []route{routeAdvertisement, routeBroadcast, routeAdvertisement} {
			go func() {
				p.startValidation(protocol.Hash{byte(index)}, r)
				started <- index
			}()
			synctest.Wait()
		}
		if len(started) > 0 {
			t.Fatalf("%d validations started while every core was busy", len(started))
		}
		var order []int
		for range cap(started) {
			p.finishValidation()
			order = append(order, <-started)
		}
		if expected := []int{2, 1, 0}; !slices.Equal(order, expected) {
			t.Errorf("the order is %v, expected %v", order, expected)
		}
	})
}

func TestSaturationAboveThePeakLoadStartsEconomyMode(t *testing.T) {
	now := time.Now()
	for load, expected := range map[float64]bool{minAdmittedRate / 2: false, 2 * minAdmittedRate: true} {
		p := newAdmissionPool(t, now)
		p.network.Load, p.network.BacklogBytes = load, 2*maxBacklogBytes
		if p.economizeWhileSaturated(now); p.network.IsEconomizing != expected {
			t.Errorf("IsEconomizing is %t at %.0f bytes/s, expected %t", p.network.IsEconomizing, load, expected)
		}
	}
}
