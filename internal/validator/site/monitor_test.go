package site

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var testDistributors = []validatorID{0, 1, 2, 3}

// monitorFixture is validator 0 in a site of testDistributors.
type monitorFixture struct {
	Monitor
	now    time.Duration
	random *rand.Rand
}

func newMonitorFixture() *monitorFixture {
	f := &monitorFixture{random: rand.New(rand.NewPCG(1, 2))}
	f.SetSiblings(0, []Sibling{{ID: 3}, {ID: 1}, {ID: 2}})
	return f
}

// runInterval has a heartbeat of each sibling, and 400 shards through random distributors. Validator 1 drops lossRatio of its.
func (f *monitorFixture) runInterval(lossRatio float64) []validatorID {
	f.now += HeartbeatInterval
	for _, id := range testDistributors {
		f.RecordHeartbeat(id)
	}
	for range 400 {
		if id := testDistributors[f.random.IntN(len(testDistributors))]; id != 1 || f.random.Float64() >= lossRatio {
			f.RecordShard(id)
		}
	}
	return f.ListSuspects(f.now, testDistributors, SilenceTimeout)
}

func TestChanceAndSmallLossMakeNoSuspect(t *testing.T) {
	f := newMonitorFixture()
	for range 3000 {
		if suspects := f.runInterval(0.2); len(suspects) > 0 {
			t.Fatalf("at %v the suspects are %v, expected none", f.now, suspects)
		}
	}
}

func TestWithholdingSiblingIsRarelyTrustedAndReturnsOnceItWorks(t *testing.T) {
	f, trustedCount := newMonitorFixture(), 0
	for range 1000 {
		if !slices.Equal(f.runInterval(0.8), []validatorID{1}) {
			trustedCount++
		}
	}
	if trustedCount > 50 {
		t.Errorf("it was trusted in %d of 1000 intervals, expected at most 50", trustedCount)
	}
	for range maxSuspicionDuration / HeartbeatInterval {
		f.runInterval(0)
	}
	if suspects := f.runInterval(0); len(suspects) > 0 {
		t.Errorf("the suspects are %v, expected none", suspects)
	}
}

func TestForeignShardsThroughChosenDistributorsMakeAtMostAMinoritySuspect(t *testing.T) {
	for _, favored := range [][]validatorID{{0}, {1}, {1, 2}, {0, 1, 2}} {
		f := newMonitorFixture()
		for range 50 {
			for index := range 2000 {
				f.RecordShard(favored[index%len(favored)])
			}
			if suspects := f.runInterval(0); len(suspects) > 1 {
				t.Fatalf("with extra shards through %v, the suspects are %v, expected at most one", favored, suspects)
			}
		}
	}
}

func TestMajorityThatPassesNothingIsSuspect(t *testing.T) {
	f := newMonitorFixture()
	var suspects []validatorID
	for range 5 {
		f.now += HeartbeatInterval
		for range 200 {
			f.RecordShard(0)
		}
		suspects = f.ListSuspects(f.now, testDistributors, time.Hour)
	}
	if len(suspects) != 3 {
		t.Errorf("the suspects are %v, expected all three siblings", suspects)
	}
}

func TestOwnPauseMakesNoSiblingSilent(t *testing.T) {
	f := newMonitorFixture()
	f.runInterval(0)
	if suspects := f.ListSuspects(f.now+time.Minute, testDistributors, SilenceTimeout); len(suspects) > 0 {
		t.Errorf("the suspects are %v, expected none", suspects)
	}
}

func TestFlappingSuspectsCauseFewListsAndANewOneIsNotDelayedByAWithdrawal(t *testing.T) {
	const validatorCount, duration = 2000, 100 * time.Second
	var publisher Publisher
	listCount := 0
	for now := time.Duration(0); now < duration; now += HeartbeatInterval {
		suspects := []validatorID{1}[:now/HeartbeatInterval%2]
		isNew := len(suspects) > len(publisher.published)
		isPublished := publisher.ShouldPublish(now, suspects, validatorCount)
		if isNew && !isPublished {
			t.Fatalf("at %v a new suspect was not published", now)
		}
		if isPublished {
			listCount++
		}
	}
	if limit := changeBurst + int(duration/(validatorCount*changeIntervalPerValidator)); listCount > limit {
		t.Errorf("%d lists were published, expected at most %d", listCount, limit)
	}
}
