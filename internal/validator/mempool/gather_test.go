package mempool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
)

func TestValidationsWaitForOthersUnlessAProposalNeedsThem(t *testing.T) {
	const elapsed = 5 * time.Millisecond
	for name, test := range map[string]struct {
		followingJobs     []dataplane.Action
		isProposalWaiting bool
		expectedDelay     time.Duration
		expectedJobCount  int
	}{
		"validation":          {followingJobs: []dataplane.Action{&dataplane.ValidateBatch{}}, expectedDelay: gatherInterval, expectedJobCount: 2},
		"required validation": {followingJobs: []dataplane.Action{&dataplane.ValidateBatch{IsRequired: true}}, expectedDelay: elapsed, expectedJobCount: 2},
		"large validation":    {followingJobs: []dataplane.Action{&dataplane.ValidateBatch{Encoded: make([]byte, maxGatherBytes)}}, expectedDelay: elapsed, expectedJobCount: 2},
		"build":               {followingJobs: []dataplane.Action{&dataplane.BuildBatch{}}, expectedDelay: elapsed, expectedJobCount: 1},
		"proposal":            {isProposalWaiting: true, expectedDelay: elapsed, expectedJobCount: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &Pool{ctx: t.Context(), jobs: make(chan dataplane.Action, jobsPerWorker), gatherTurn: make(chan *gathering, 1), gatherEnd: make(chan struct{}, 1)}
			startTime := time.Now()
			p.jobs <- &dataplane.ValidateBatch{}
			if jobs := p.waitForJobs(new(gathering)); len(jobs) != 1 || time.Since(startTime) != 0 {
				t.Fatalf("an idle worker took %d jobs after %s, expected 1 at once", len(jobs), time.Since(startTime))
			}
			p.jobs <- &dataplane.ValidateBatch{}
			time.AfterFunc(elapsed, func() {
				for _, job := range test.followingJobs {
					p.jobs <- job
				}
				if test.isProposalWaiting {
					p.endGathering()
				}
			})
			if jobs := p.waitForJobs(<-p.gatherTurn); len(jobs) != test.expectedJobCount || time.Since(startTime) != test.expectedDelay {
				t.Errorf("%s: took %d jobs after %s, expected %d after %s", name, len(jobs), time.Since(startTime), test.expectedJobCount, test.expectedDelay)
			}
		})
	}
}

func TestSlowValidationsLengthenTheGatherInterval(t *testing.T) {
	for lastDuration, expected := range map[time.Duration]time.Duration{
		time.Millisecond: gatherInterval, 15 * time.Millisecond: 45 * time.Millisecond, time.Second: maxGatherInterval,
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &Pool{ctx: t.Context(), jobs: make(chan dataplane.Action, jobsPerWorker), gatherTurn: make(chan *gathering, 1)}
			gathered, startTime := new(gathering), time.Now()
			gathered.lastDuration.Store(int64(lastDuration))
			for range 2 {
				p.jobs <- &dataplane.ValidateBatch{}
				p.waitForJobs(gathered)
				<-p.gatherTurn
			}
			if actual := time.Since(startTime); actual != expected {
				t.Errorf("validations of %s were followed by an interval of %s, expected %s", lastDuration, actual, expected)
			}
		})
	}
}
