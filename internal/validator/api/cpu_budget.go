package api

import (
	"context"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The shares of the cores for handshakes. Each budget has at most one core.
	memberHandshakeShare, publicHandshakeShare = 0.25, 0.125
	// publicInputCores is the budget for what clients without a credential send after their handshake. It admits twice publicRate.
	publicInputCores = 0.25
	// firmInputConcurrency is the number of a firm's connections that get input in one pass through the scheduler's run queue.
	firmInputConcurrency = 4
	// maxMemberHosts is the number of source hosts that are remembered for each firm.
	maxMemberHosts = 256
)

// cpuBudget paces the work that clients cause before any limit on requests applies. It runs as many pieces of work at a time as
// worker allows, and the waiting hosts get equal shares.
type cpuBudget struct {
	worker workerPool
	// microseconds allows a burst of one second. It is negative while the work so far is not paid for.
	microseconds *rate.Limiter

	mutex  sync.Mutex
	queues map[workSource]*sourceQueue // only those with work
}

// workSource names a queue. A host's answered handshakes have their own, so that they do not time out behind its new ones.
type workSource struct {
	host       netip.Prefix
	isAnswered bool
}

type sourceQueue struct {
	workQueue
	userCount int
}

func newCPUBudget(coreCount float64) *cpuBudget {
	limit := coreCount * float64(time.Second/time.Microsecond)
	return &cpuBudget{worker: workerPool{freeCount: 1}, microseconds: rate.NewLimiter(rate.Limit(limit), int(limit)), queues: make(map[workSource]*sourceQueue)}
}

func newHandshakeBudget(share float64) *cpuBudget {
	return newCPUBudget(min(share*float64(runtime.GOMAXPROCS(0)), 1))
}

// newFirmInputBudget has no rate. Its work is a wait for the scheduler, which lasts as long as the validator is short of CPU time.
func newFirmInputBudget() *cpuBudget {
	budget := newCPUBudget(1)
	budget.microseconds.SetLimit(rate.Inf)
	budget.worker.freeCount = firmInputConcurrency
	return budget
}

// addUsers changes the number of the source's pieces of work that wait or run, and returns its queue.
func (b *cpuBudget) addUsers(source workSource, count int) *workQueue {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[source]
	if queue == nil {
		queue = new(sourceQueue)
		b.queues[source] = queue
	}
	if queue.userCount += count; queue.userCount == 0 {
		delete(b.queues, source)
	}
	return &queue.workQueue
}

// startWork waits for the turn of source, until ctx ends. The work must not block, and ends with a call of finish.
func (b *cpuBudget) startWork(ctx context.Context, source workSource) (finish func(cost time.Duration), _ error) {
	queue := b.addUsers(source, 1)
	if err := b.worker.acquireWorker(ctx, queue, nil); err != nil {
		b.addUsers(source, -1)
		return nil, err
	}
	finish = func(cost time.Duration) {
		b.microseconds.ReserveN(time.Now(), min(int(cost.Microseconds()), b.microseconds.Burst()))
		b.worker.releaseWorker(queue, cost)
		b.addUsers(source, -1)
	}
	if err := b.microseconds.Wait(ctx); err != nil {
		finish(0)
		return nil, err
	}
	return finish, nil
}

// memberHosts are the latest hosts from which each firm has connected. Their handshakes have a budget of their own.
type memberHosts struct {
	byFirm     map[protocol.FirmID][]netip.Prefix // oldest first
	firmCounts map[netip.Prefix]int
}

func (m *memberHosts) addHost(firm protocol.FirmID, host netip.Prefix) {
	if m.byFirm == nil {
		m.byFirm, m.firmCounts = make(map[protocol.FirmID][]netip.Prefix), make(map[netip.Prefix]int)
	}
	hosts := m.byFirm[firm]
	if index := slices.Index(hosts, host); index >= 0 {
		hosts = slices.Delete(hosts, index, index+1)
	} else {
		m.firmCounts[host]++
	}
	if len(hosts) == maxMemberHosts {
		if m.firmCounts[hosts[0]]--; m.firmCounts[hosts[0]] == 0 {
			delete(m.firmCounts, hosts[0])
		}
		hosts = hosts[1:]
	}
	m.byFirm[firm] = append(hosts, host)
}

// selectHandshakeBudget returns the budget for a handshake from address.
func (t *connectionTable) selectHandshakeBudget(address netip.Addr) *cpuBudget {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.memberHosts.firmCounts[getHostPrefix(address)] > 0 {
		return t.memberHandshakes
	}
	return t.publicHandshakes
}
