package simulation

import (
	"cmp"
	"slices"
	"time"
)

// Unit costs in CPU time. journal/decisions/data-plane-simulation.md has their sources.
const (
	receiveCost, sendCost = 10 * time.Microsecond, 8 * time.Microsecond // for each packet
	openCodewordCost      = 50 * time.Microsecond
	objectCost            = 100 * time.Microsecond // to read or hash a fetched object
	consensusEventCost    = 10 * time.Microsecond  // without its cryptography
	syncCost              = 400 * time.Microsecond
	certificateCost       = 5 * time.Millisecond

	// These are for each transfer.
	signatureCost, decodeCost   = 14 * time.Microsecond, 5 * time.Microsecond
	executeCost, commitCost     = 600 * time.Nanosecond, 3 * time.Microsecond
	submissionCost, refusalCost = 60 * time.Microsecond, 5 * time.Microsecond
)

// timeSlice is the resolution of CPU scheduling.
const timeSlice = 5 * time.Millisecond

// thread is CPU work that waits for a core.
type thread struct {
	remaining time.Duration
	// granted is its CPU time in the current time slice.
	granted time.Duration
	// finish, if it is not nil, runs once nothing remains.
	finish func()
	// isJob reports that it is a job of the data plane, which runs on a worker.
	isJob bool
}

func (t *thread) consumeGrant() { t.remaining, t.granted = t.remaining-t.granted, 0 }

// host has the resources that its validators share.
type host struct {
	nodes    []*node
	sorter   packetSorter
	runnable []*thread
	busyTime time.Duration
	// coreTime is what one core gives it of a time slice.
	coreTime time.Duration
	// It does not run for pauseShare of the time, and drops lossRate of the packets for it.
	pauseShare, lossRate float64
	isPaused             bool
}

// updatePause reports whether the host is paused in the next time slice. A pause lasts for meanTime on average.
func (h *host) updatePause(meanTime time.Duration) bool {
	if h.pauseShare == 0 {
		return false
	}
	probability := float64(timeSlice) / float64(meanTime)
	if !h.isPaused {
		probability *= h.pauseShare / (1 - h.pauseShare)
	}
	h.isPaused = h.isPaused != (h.nodes[0].random.Float64() < probability)
	return h.isPaused
}

func (s *simulator) scaleCost(cost time.Duration, count int) time.Duration {
	return time.Duration(float64(cost) * float64(count) * s.CostFactor)
}

// computeTimerDelay returns a time slice for each thread that is ahead of a waking one on its core, and the time by
// which a pause of the host has overrun deadline.
func (n *node) computeTimerDelay(deadline time.Duration) time.Duration {
	if !n.simulator.ReportsTimerDelay {
		return 0
	}
	delay := time.Duration(float64(len(n.host.runnable))/n.simulator.CoresPerHost) * timeSlice
	if n.host.pauseShare > 0 {
		delay += n.now - deadline
	}
	return delay
}

// addOverhead forgets what exceeds a second. The API's own limits are not modelled, so only the Core refuses.
func (n *node) addOverhead(cost time.Duration) {
	n.overhead.remaining = min(n.overhead.remaining+n.simulator.scaleCost(cost, 1), time.Second)
}

// startThread runs finish after cost of CPU time, unless the process is killed first.
func (n *node) startThread(cost time.Duration, finish func()) {
	n.threads = append(n.threads, &thread{remaining: cost, finish: finish})
}

// startJob is startThread for a job of the data plane. As in package mempool, one worker for each core runs those.
func (n *node) startJob(cost time.Duration, finish func()) {
	n.threads = append(n.threads, &thread{remaining: cost, finish: finish, isJob: true})
}

// scheduleThreads divides one time slice of the host's cores among the runnable threads, max-min fairly.
func (h *host) scheduleThreads(coreCount float64) {
	h.runnable = h.runnable[:0]
	for _, n := range h.nodes {
		if !n.isRunning() {
			continue
		}
		n.receiver = thread{remaining: max(n.simulator.scaleCost(receiveCost, n.readyCount)-n.receiveCredit, 0)}
		for _, t := range [...]*thread{&n.receiver, &n.sender, &n.consensusThread, &n.overhead} {
			if t.remaining > 0 {
				h.runnable = append(h.runnable, t)
			}
		}
		clear(n.workers)
		jobCount := 0
		for _, t := range n.threads {
			if !t.isJob {
				h.runnable = append(h.runnable, t)
				continue
			}
			n.workers[jobCount%len(n.workers)].remaining += t.remaining
			jobCount++
		}
		for index := range n.workers[:min(jobCount, len(n.workers))] {
			h.runnable = append(h.runnable, &n.workers[index])
		}
	}
	slices.SortStableFunc(h.runnable, func(a, b *thread) int { return cmp.Compare(a.remaining, b.remaining) })
	capacity := time.Duration(float64(h.coreTime) * coreCount)
	for index, t := range h.runnable {
		t.granted = min(t.remaining, h.coreTime, capacity/time.Duration(len(h.runnable)-index))
		capacity -= t.granted
		h.busyTime += t.granted
	}
}

func (n *node) runThreads() {
	n.sender.consumeGrant()
	n.consensusThread.consumeGrant()
	n.overhead.consumeGrant()
	jobCount := 0
	for _, t := range n.threads {
		if t.isJob {
			worker := &n.workers[jobCount%len(n.workers)]
			t.granted = min(t.remaining, worker.granted)
			worker.granted -= t.granted
			jobCount++
		}
	}
	// A finish function may append threads, which have no grant yet.
	for index := range len(n.threads) {
		t := n.threads[index]
		if t.consumeGrant(); t.remaining == 0 {
			t.finish()
			t.finish = nil
		}
	}
	n.threads = slices.DeleteFunc(n.threads, func(t *thread) bool { return t.finish == nil })
}
