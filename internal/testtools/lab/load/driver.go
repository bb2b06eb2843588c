// Package load is the clients of one host: it submits that host's share of the workload through the
// public API, reads from its validators, and records every request and response.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

const (
	pollInterval = 100 * time.Millisecond
	// setupTimeout bounds a request that is no part of the measured load.
	setupTimeout = 10 * time.Second
)

// Options add load that the scenario format does not describe.
type Options struct {
	// QueriesEachTransfer looks up each transfer once, after its outcome.
	QueriesEachTransfer bool
	// FeedSubscribers is the number of feed streams in the whole run. Stream i follows firm i.
	FeedSubscribers int
}

// Driver runs one host's clients.
type Driver struct {
	plan       *plan.Plan
	hostIndex  int
	options    Options
	recorder   *history.Recorder
	validators []int
	endpoints  map[int]*client.Endpoint
	timeout    time.Duration
	// submitters has one element for the firms without a burst, then one for each other firm.
	submitters []*submitter
	// libraries has an element for each firm, or is nil unless the scenario has scenario.ClientLibrary.
	libraries []*library
	// connectors has an element for each firm, or is nil unless the scenario has scenario.ClientConnector.
	connectors []*firmConnector

	// Start sets these.
	clock    history.Clock
	identity *workload.Identity
	builders sync.Pool
	group    sync.WaitGroup

	// height is the highest height that any validator has shown.
	height atomic.Uint64
	// isResolved marks the transfers that an earlier process of this host finished.
	isResolved map[uint32]bool
	// answered has the transfers for which this process has recorded a final answer.
	answered transferSet
	// unresolvedCount counts valid transactions without an outcome, plus 1 for each submitter that
	// has more to send.
	unresolvedCount  atomic.Int64
	samples          itemSamples
	nextStoredHeight atomic.Uint64
	storedBlocks     sync.Map // by the hash of the encoded certified header
}

// NewDriver returns the clients of host hostIndex.
func NewDriver(p *plan.Plan, hostIndex int, options Options, recorder *history.Recorder) *Driver {
	d := &Driver{
		plan: p, hostIndex: hostIndex, options: options, recorder: recorder, validators: p.ListValidators(hostIndex),
		timeout: p.Scenario.Load.ClientTimeout.Duration(), isResolved: make(map[uint32]bool),
	}
	d.answered = newTransferSet(p.Workload.TransferCount)
	d.endpoints = d.newEndpoints()
	d.submitters = d.newSubmitters()
	return d
}

// startLibraries needs the clock, because a client with fallbacks reads in the background.
func (d *Driver) startLibraries() {
	if d.plan.Scenario.Load.Client != scenario.ClientLibrary {
		return
	}
	for firm := range d.plan.Layout.FirmValidators {
		firmLibrary, err := d.newLibrary(firm)
		if err != nil {
			panic(fmt.Sprintf("create the client of firm %d from the plan's URLs: %v", firm, err))
		}
		d.libraries = append(d.libraries, firmLibrary)
	}
}

// newEndpoints returns clients of the host's validators that share no connection with any other.
func (d *Driver) newEndpoints() map[int]*client.Endpoint {
	endpoints := make(map[int]*client.Endpoint)
	for _, validator := range d.validators {
		// A client for each validator keeps one connection pool's lock from serializing all requests.
		endpoints[validator] = &client.Endpoint{URL: d.plan.GetAPIURL(validator), HTTPClient: client.NewHTTPClient(nil), Network: d.plan.Network.String()}
	}
	return endpoints
}

// Resume takes a chunk of an earlier process of this host, whose finished transfers are not sent again.
func (d *Driver) Resume(chunk *history.Chunk) {
	for _, answer := range chunk.Answers {
		if !answer.IsLookup && !answer.IsIntermediate && isFinal(answer.Status) {
			d.isResolved[answer.Transfer] = true
		}
	}
}

// CountReadyValidators returns how many of the host's validators show height or more, and their total.
func (d *Driver) CountReadyValidators(ctx context.Context, height uint64) (readyCount, total int) {
	var count atomic.Int64
	parallel.Run(len(d.validators), func(index int) {
		var status client.Status
		if d.get(ctx, d.validators[index], "/v1/status", nil, &status, setupTimeout) == nil && status.Height >= height {
			count.Add(1)
		}
	})
	return int(count.Load()), len(d.validators)
}

// Start runs the clients until ctx ends. The warm-up begins at startTime.
func (d *Driver) Start(ctx context.Context, startTime time.Time) {
	d.clock, d.identity = history.NewClock(startTime), d.plan.BuildIdentity(startTime)
	d.builders.New = func() any { return d.plan.Workload.NewBuilder(d.identity) }
	d.startLibraries()
	d.unresolvedCount.Store(int64(len(d.submitters)))
	for _, sender := range d.submitters {
		d.group.Go(func() { d.scheduleTransactions(ctx, sender) })
		d.group.Go(func() { d.dispatchSubmissions(ctx, sender) })
	}
	d.group.Go(func() { d.scheduleReads(ctx) })
	d.group.Go(func() { d.storeChain(ctx) })
	for range headWatcherCount {
		d.group.Go(func() { d.watchHead(ctx) })
	}
	for subscriber := d.hostIndex; subscriber < d.options.FeedSubscribers; subscriber += len(d.plan.Hosts) {
		d.group.Go(func() { d.followFeed(ctx, subscriber%d.plan.Scenario.Validators.FirmCount) })
	}
}

// Wait returns once the context of Start has ended and every request is recorded.
func (d *Driver) Wait() {
	d.group.Wait()
	for _, firmLibrary := range d.libraries {
		firmLibrary.client.Close()
	}
	for _, sender := range d.submitters {
		for _, endpoint := range sender.endpoints {
			endpoint.HTTPClient.CloseIdleConnections()
		}
	}
}

// GetProgress returns the highest height seen and the number of transactions without an outcome.
func (d *Driver) GetProgress() (height uint64, unresolvedCount int64) {
	return d.height.Load(), d.unresolvedCount.Load()
}

// Drain waits until every valid transaction has an outcome, and every validator has then shown a new block.
func (d *Driver) Drain(ctx context.Context) {
	for d.unresolvedCount.Load() > 0 && history.Sleep(ctx, pollInterval) {
	}
	height := d.height.Load() + 1
	var group sync.WaitGroup
	for _, validator := range d.validators {
		group.Go(func() {
			for d.readStatus(ctx, validator, height, setupTimeout) < height && history.Sleep(ctx, pollInterval) {
			}
		})
	}
	group.Wait()
}

func (d *Driver) drawValidator() int { return d.validators[rand.IntN(len(d.validators))] }

func (d *Driver) get(ctx context.Context, validator int, path string, query url.Values, result any, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return d.endpoints[validator].Get(ctx, path, query, result)
}

func buildMinHeightQuery(height uint64) url.Values {
	if height == 0 {
		return nil
	}
	return url.Values{"min_height": {strconv.FormatUint(height, 10)}}
}

func (d *Driver) beginExchange(validator int) history.Exchange {
	return history.Exchange{Validator: uint16(validator), Start: d.clock.GetMillis()}
}

// finishExchange completes exchange with a response that shows height, or with err.
func (d *Driver) finishExchange(exchange history.Exchange, height uint64, err error) history.Exchange {
	exchange.End, exchange.Status = d.clock.GetMillis()+1, history.StatusOK
	if problem, isProblem := errors.AsType[*client.Problem](err); isProblem {
		exchange.Status, height = classifyCode(problem.Code), problem.Height
	} else if err != nil {
		exchange.Status, height = history.StatusNoAnswer, 0
	}
	exchange.Height = uint32(height)
	for known := d.height.Load(); height > known && !d.height.CompareAndSwap(known, height); known = d.height.Load() {
	}
	return exchange
}

func classifyCode(code client.Code) history.Status {
	switch {
	case code == client.CodeNotFound:
		return history.StatusAbsent
	case code == client.CodeInvalidSignature:
		return history.StatusBadSignature
	case code == client.CodeOverloaded || code == client.CodeRateLimited:
		return history.StatusOverloaded
	case code.IsRetryable():
		return history.StatusUnavailable
	}
	return history.StatusRefused
}

func isFinal(status history.Status) bool {
	return status == history.StatusOK || status == history.StatusExpired || status == history.StatusBadSignature
}
