package mempool

import (
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
)

// One verification of many signatures has a fixed cost of about 1 ms, so the workers start one for all received batches in each
// gatherInterval, unless those reach jobsPerWorker or maxGatherBytes sooner. See journal/decisions/transfer-cpu.md.
const (
	gatherInterval = 25 * time.Millisecond
	jobsPerWorker  = 12
	maxGatherBytes = 1 << 20
)

// A validator that is short of CPU time saves more of that cost: its interval is gatherTimeFactor times the duration of its last
// validations, up to maxGatherInterval. See journal/decisions/ledger-cpu.md.
const gatherTimeFactor, maxGatherInterval = 3, 60 * time.Millisecond

// gathering is the validation jobs that wait for the next verification.
type gathering struct {
	jobs      []dataplane.Action
	byteCount int
	// dueTime is an interval after the start of the previous verification, or zero once a proposal waits.
	dueTime time.Time
	// lastDuration is a time.Duration, which a worker sets after its turn.
	lastDuration atomic.Int64
}

func (g *gathering) addJob(job *dataplane.ValidateBatch) {
	g.jobs, g.byteCount = append(g.jobs, job), g.byteCount+len(job.Encoded)
	if codeword, isBroadcast := job.Codeword.(*erasure.Codeword); isBroadcast {
		g.byteCount += codeword.Length
	}
	if job.IsRequired {
		g.dueTime = time.Time{}
	}
}

func (g *gathering) isFull() bool {
	return len(g.jobs) >= jobsPerWorker || g.byteCount >= maxGatherBytes
}

func (g *gathering) isDue() bool { return len(g.jobs) > 0 && !time.Now().Before(g.dueTime) }

func (g *gathering) takeJobs() []dataplane.Action {
	jobs := g.jobs
	interval := min(max(gatherTimeFactor*time.Duration(g.lastDuration.Load()), gatherInterval), maxGatherInterval)
	g.jobs, g.byteCount, g.dueTime = nil, 0, time.Now().Add(interval)
	return jobs
}

// waitForJobs returns a build at once, and the gathered validations when they are due. It returns no job after Close.
func (p *Pool) waitForJobs(gathered *gathering) []dataplane.Action {
	defer func() { p.gatherTurn <- gathered }()
	for !gathered.isFull() && (len(p.jobs) > 0 || !gathered.isDue()) {
		var deadline <-chan time.Time
		if len(gathered.jobs) > 0 && len(p.jobs) == 0 {
			deadline = time.After(time.Until(gathered.dueTime))
		}
		select {
		case job := <-p.jobs:
			switch validation, isValidation := job.(*dataplane.ValidateBatch); {
			case isValidation:
				gathered.addJob(validation)
			case gathered.isDue():
				return append(gathered.takeJobs(), job)
			default:
				return []dataplane.Action{job}
			}
		case <-p.gatherEnd:
			gathered.dueTime = time.Time{}
		case <-deadline:
		case <-p.ctx.Done():
			return nil
		}
	}
	return gathered.takeJobs()
}

// endGathering starts the next verification without a wait.
func (p *Pool) endGathering() {
	select {
	case p.gatherEnd <- struct{}{}:
	default:
	}
}
