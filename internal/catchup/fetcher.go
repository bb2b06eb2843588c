// Package catchup pulls objects reliably from peers, and downloads missed blocks.
package catchup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Kind names a class of objects and its key format.
type Kind uint8

// The Syncer serves the first three kinds.
const (
	KindHeight Kind = iota + 1
	KindCertifiedBlock
	KindCertifiedBatch
	// KindBatch is a pending or recently certified batch, by hash.
	KindBatch
)

const (
	// MaxKeyBytes is the longest object key.
	MaxKeyBytes = 64
	// MaxObjectBytes is the largest object. An object is never empty.
	MaxObjectBytes = 1 << 20
)

var (
	// ErrUnavailable reports that Request.MaxAttempts peers did not deliver a valid object.
	ErrUnavailable = errors.New("no peer delivered the object")
	// ErrClosed reports a call of Fetcher.Close.
	ErrClosed = errors.New("fetcher is closed")
)

// Request describes an object to fetch.
type Request struct {
	Kind Kind
	Key  []byte
	// Hints are the peers to ask first, in order.
	Hints []protocol.ValidatorID
	// MaxBytes bounds what a peer can make this validator allocate; 0 means MaxObjectBytes.
	MaxBytes int
	// MaxAttempts bounds the peers asked; 0 continues until the context ends.
	MaxAttempts int
	// IsUrgent asks two peers at once from the start.
	IsUrgent bool
	// Verify runs on the caller's goroutine and may retain data. An error discards the object.
	Verify func(data []byte) error
}

// Fetcher owns the transport's Fetch channel. It is safe for concurrent use.
type Fetcher struct {
	messenger transport.Messenger
	server    *server
	closed    <-chan struct{}
	cancel    context.CancelFunc
	workers   sync.WaitGroup

	mutex          sync.Mutex
	downloads      map[uint32]*download
	nextDownloadID uint32
	sources        sourceTable
	congestion     congestionWindow
}

// NewFetcher starts serving requests.
func NewFetcher(messenger transport.Messenger) *Fetcher {
	ctx, cancel := context.WithCancel(context.Background())
	f := &Fetcher{
		messenger: messenger, server: newServer(messenger), closed: ctx.Done(), cancel: cancel,
		downloads: make(map[uint32]*download), nextDownloadID: rand.Uint32(),
		sources: newSourceTable(messenger), congestion: congestionWindow{limit: initialConcurrency},
	}
	for range serverWorkers {
		f.workers.Go(func() { f.server.runWorker(ctx) })
	}
	messenger.Handle(transport.Fetch, f.receiveMessage)
	return f
}

// Close ends every Fetch. No ServeFunc runs after it returns.
func (f *Fetcher) Close() {
	f.cancel()
	f.workers.Wait()
}

func (f *Fetcher) receiveMessage(from protocol.ValidatorID, data []byte) {
	var received message
	if codec.Decode(data, &received) != nil {
		return
	}
	if received.messageType == typeRequest {
		f.server.enqueueRequest(from, &received)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if d := f.downloads[received.downloadID]; d != nil && d.source.id == from && d.receiveReply(&received, time.Now()) {
		signalWake(d.wake)
	}
}

// Fetch returns the first object that request.Verify accepts. Each candidate comes whole from one peer,
// so a rejected one identifies a faulty peer. More peers are asked while the earlier ones are slow.
func (f *Fetcher) Fetch(ctx context.Context, request Request) ([]byte, error) {
	data, _, err := f.fetchWithSource(ctx, request)
	return data, err
}

func (f *Fetcher) fetchWithSource(ctx context.Context, request Request) ([]byte, protocol.ValidatorID, error) {
	if len(request.Key) > MaxKeyBytes {
		return nil, 0, &codec.LimitError{Field: "Request.Key", Length: len(request.Key), Limit: MaxKeyBytes}
	}
	if request.MaxBytes <= 0 || request.MaxBytes > MaxObjectBytes {
		request.MaxBytes = MaxObjectBytes
	}
	state := newFetchState(f, request)
	defer state.removeDownloads()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var verifyErr error
	for ctx.Err() == nil {
		complete, due, isExhausted := state.advanceDownloads()
		if complete != nil {
			if request.Verify != nil {
				verifyErr = request.Verify(complete.object)
			}
			state.recordVerdict(complete, verifyErr == nil)
			if verifyErr == nil {
				return complete.object, complete.source.id, nil
			}
			continue
		}
		if isExhausted {
			return nil, 0, errors.Join(fmt.Errorf("%w: kind %d, %d attempts", ErrUnavailable, request.Kind, state.attemptCount), verifyErr)
		}
		timer.Reset(time.Until(due))
		select {
		case <-ctx.Done():
		case <-f.closed:
			return nil, 0, ErrClosed
		case <-state.wake:
		case <-timer.C:
		}
	}
	return nil, 0, ctx.Err()
}

// penalizePeer records that peer delivered an object that later proved invalid.
func (f *Fetcher) penalizePeer(peer protocol.ValidatorID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sources.getSource(peer).avoidFor(invalidPenalty)
}

func (f *Fetcher) getConcurrencyLimit() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.congestion.limit
}
