package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Peers' requests are read on one goroutine for each coresPerRead cores, and on at least minReads.
const (
	coresPerRead = 4
	minReads     = 2
)

var (
	// ErrUnavailable reports that Request.MaxAttempts peers did not deliver a valid object.
	ErrUnavailable = errors.New("no peer delivered the object")
	// ErrClosed reports a call of Fetcher.Close.
	ErrClosed = errors.New("fetcher is closed")
)

// ServeFunc returns the object under key, or nil. It runs on a worker goroutine and may read the disk.
// It must check the key's length, and must not modify the object later.
type ServeFunc = func(key []byte) []byte

// Fetcher runs a Core on the transport's Fetch channel. It is safe for concurrent use.
type Fetcher struct {
	messenger  transport.Messenger
	origin     time.Time
	closed     chan struct{}
	workers    sync.WaitGroup
	lastFetch  atomic.Uint64
	isOutpaced atomic.Bool

	// firmsMutex orders the FirmsChanged events, which combine firms and distant.
	firmsMutex sync.Mutex
	firms      FirmsChanged
	distant    []protocol.ValidatorID

	mutex    sync.Mutex
	core     *Core
	isClosed bool
	timer    *time.Timer
	timerDue Instant
	// isContended caches the verdict of contention. A validator that is far behind gets no broadcasts, so only its timers show a shortage of CPU time.
	contention  contention.Meter
	isContended bool
	serveFuncs  map[Kind]ServeFunc
	// callers receive the CheckObject and FailFetch actions of each call of Fetch.
	callers    map[FetchID]chan Action
	syncer     *Syncer
	sendBuffer []byte
}

// NewFetcher starts serving requests.
func NewFetcher(messenger transport.Messenger) *Fetcher {
	f := &Fetcher{
		messenger: messenger, origin: time.Now(), closed: make(chan struct{}), timerDue: Never, contention: contention.NewMeter(),
		serveFuncs: make(map[Kind]ServeFunc), callers: make(map[FetchID]chan Action),
	}
	f.core = NewCore(Config{
		Host: host{f}, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), MaxReads: max(runtime.GOMAXPROCS(0)/coresPerRead, minReads),
		GetBroadcastBytes: func() int { return messenger.GetQueuedBytes(transport.Data) }, GetLinkRate: messenger.GetSendRate,
		GetSlowRoundTrip: messenger.GetSlowRoundTrip, IsOutpaced: func() bool { return f.isContended || f.isOutpaced.Load() },
	})
	f.timer = time.AfterFunc(time.Hour, func() { f.handleEvent(TimerExpired{}) })
	f.timer.Stop()
	messenger.Handle(transport.Fetch, f.receiveMessage)
	return f
}

// Close ends every Fetch. No ServeFunc runs after it returns.
func (f *Fetcher) Close() {
	f.mutex.Lock()
	if !f.isClosed {
		f.isClosed = true
		f.timer.Stop()
		close(f.closed)
	}
	f.mutex.Unlock()
	f.workers.Wait()
}

// Serve sets the source of the objects of kind that peers may fetch.
func (f *Fetcher) Serve(kind Kind, serve ServeFunc) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.serveFuncs[kind] = serve
}

// ReadObject returns what a peer's request for kind and key would get, or nil. It may read the disk.
func (f *Fetcher) ReadObject(kind Kind, key []byte) []byte {
	f.mutex.Lock()
	serve := f.serveFuncs[kind]
	f.mutex.Unlock()
	if serve == nil {
		return nil
	}
	return serve(key)
}

// SetFirms tells which validators belong together.
func (f *Fetcher) SetFirms(firms FirmsChanged) {
	f.firmsMutex.Lock()
	defer f.firmsMutex.Unlock()
	f.firms = firms
	f.publishFirms()
}

// SetDistantValidators tells which validators of this firm are at another site, and therefore no siblings.
func (f *Fetcher) SetDistantValidators(distant []protocol.ValidatorID) {
	f.firmsMutex.Lock()
	defer f.firmsMutex.Unlock()
	f.distant = distant
	f.publishFirms()
}

func (f *Fetcher) publishFirms() {
	firms := f.firms
	firms.Siblings = slices.DeleteFunc(slices.Clone(firms.Siblings), func(id protocol.ValidatorID) bool { return slices.Contains(f.distant, id) })
	f.handleEvent(firms)
}

// SetOutpaced gives the value of Config.IsOutpaced. It takes no lock.
func (f *Fetcher) SetOutpaced(isOutpaced bool) { f.isOutpaced.Store(isOutpaced) }

// GetStatistics returns the current gauges and counters.
func (f *Fetcher) GetStatistics() Statistics {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.core.GetStatistics()
}

// Fetch returns the first object that request.Verify accepts. Any number of calls may wait at once: they
// share one congestion window and one budget of retries.
func (f *Fetcher) Fetch(ctx context.Context, request Request) ([]byte, error) {
	if len(request.Key) > MaxKeyBytes {
		return nil, &codec.LimitError{Field: "Request.Key", Length: len(request.Key), Limit: MaxKeyBytes}
	}
	// The Core gives a fetch no further action until its CheckObject is answered.
	id, actions := FetchID(f.lastFetch.Add(1)), make(chan Action, 1)
	f.mutex.Lock()
	f.callers[id] = actions
	f.mutex.Unlock()
	f.handleEvent(FetchRequested{id, request})
	defer f.handleEvent(FetchCanceled{id})
	var verifyErr error
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-f.closed:
			return nil, ErrClosed
		case action := <-actions:
			check, isCheck := action.(CheckObject)
			if !isCheck {
				return nil, errors.Join(fmt.Errorf("%w: kind %d, %d attempts", ErrUnavailable, request.Kind, request.MaxAttempts), verifyErr)
			}
			data := bytes.Join(check.Chunks, nil)
			if request.Verify != nil {
				verifyErr = request.Verify(data)
			}
			if f.handleEvent(ObjectChecked{Task: check.Task, IsValid: verifyErr == nil}); verifyErr == nil {
				return data, nil
			}
		}
	}
}

func (f *Fetcher) receiveMessage(from protocol.ValidatorID, data []byte) {
	if message := new(Message); codec.Decode(bytes.Clone(data), message) == nil {
		f.handleEvent(MessageReceived{from, message})
	}
}

func (f *Fetcher) handleEvent(event Event) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return
	}
	now := time.Since(f.origin)
	switch event := event.(type) {
	case TimerExpired:
		f.contention.RecordDelay(max(now-f.timerDue, 0))
		f.isContended = f.contention.IsContended()
		f.timerDue = Never
	case FetchCanceled:
		delete(f.callers, event.Fetch)
	}
	for _, action := range f.core.Handle(now, event) {
		f.performAction(action)
	}
	if deadline := f.core.GetDeadline(); deadline < f.timerDue {
		f.timerDue = deadline
		f.timer.Reset(deadline - now)
	}
}

// performAction does not block. The caller holds f.mutex.
func (f *Fetcher) performAction(action Action) {
	switch action := action.(type) {
	case Send:
		f.sendBuffer = codec.Append(f.sendBuffer[:0], action.Message)
		f.messenger.Send(transport.Fetch, action.To, f.sendBuffer)
	case Probe:
		f.messenger.Probe(action.Peer)
	case ReadObject:
		serve := f.serveFuncs[action.Kind]
		f.startWorker(func() Event {
			if serve == nil {
				return ObjectRead{Task: action.Task}
			}
			return ObjectRead{action.Task, serve(action.Key)}
		})
	case LoadBatch:
		syncer := f.syncer
		f.startWorker(func() Event { return syncer.loadBatch(action) })
	case CheckObject:
		if syncer := f.syncer; action.Fetch == 0 {
			f.startWorker(func() Event { return syncer.checkObject(action) })
		} else {
			f.callers[action.Fetch] <- action
		}
	case FailFetch:
		f.callers[action.Fetch] <- action
	case VerifyBlock, ApplyBlock:
		f.syncer.blockActions <- action
	}
}

func (f *Fetcher) startWorker(work func() Event) {
	f.workers.Go(func() { f.handleEvent(work()) })
}

// host implements Host. The Core calls it under Fetcher.mutex.
type host struct{ *Fetcher }

func (h host) GetHeight() uint64 {
	if h.syncer == nil {
		return 0
	}
	return h.syncer.config.GetHeight()
}

func (h host) GetStoredHeight() uint64 {
	if h.syncer == nil {
		return 0
	}
	return max(h.GetHeight(), h.syncer.storedHeight.Load())
}

func (h host) ListPeers() []protocol.ValidatorID { return h.messenger.ListPeers() }

func (h host) GetQueuedBytes() int { return h.messenger.GetQueuedBytes(transport.Fetch) }

func (h host) GetPeerStatus(id protocol.ValidatorID) PeerStatus {
	status := h.messenger.GetPeerStatus(id)
	return PeerStatus{IsReachable: status.IsReachable, RoundTrip: status.RoundTrip, Silence: time.Since(status.LastHeard)}
}
