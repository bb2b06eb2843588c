package catchup

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	serverWorkers = 2
	// serveBytesPerSecond is shared by all peers. A request costs the bytes sent, requestCostBytes, and
	// the object's size over readCostDivisor.
	serveBytesPerSecond = 16 << 20
	serveBurstBytes     = 2 << 20
	requestCostBytes    = 2 << 10
	readCostDivisor     = 4

	maxPeerRequests = 256
	// Above maxQueuedRequests in total, each peer may queue only minPeerRequests.
	maxQueuedRequests = 4096
	minPeerRequests   = 4
	// maxRequestAge is the wait after which the requester has asked again or elsewhere.
	maxRequestAge = time.Second
)

// ServeFunc returns the object under key, or nil. It runs on a worker goroutine and may read the disk.
// It must check the key's length, and must not modify the object later.
type ServeFunc = func(key []byte) []byte

type queuedRequest struct {
	message
	from       protocol.ValidatorID
	receivedAt time.Time
}

// server answers peers in round-robin order, one request at a time.
type server struct {
	messenger transport.Messenger
	limiter   *rate.Limiter
	wake      chan struct{}

	mutex       sync.Mutex
	serveFuncs  map[Kind]ServeFunc
	queues      map[protocol.ValidatorID][]queuedRequest
	readyPeers  []protocol.ValidatorID
	queuedCount int
}

func newServer(messenger transport.Messenger) *server {
	return &server{
		messenger:  messenger,
		limiter:    rate.NewLimiter(serveBytesPerSecond, serveBurstBytes),
		wake:       make(chan struct{}, serverWorkers),
		serveFuncs: make(map[Kind]ServeFunc),
		queues:     make(map[protocol.ValidatorID][]queuedRequest),
	}
}

// Serve sets the source of the objects of kind that peers may fetch.
func (f *Fetcher) Serve(kind Kind, serve ServeFunc) {
	f.server.mutex.Lock()
	defer f.server.mutex.Unlock()
	f.server.serveFuncs[kind] = serve
}

func (s *server) enqueueRequest(from protocol.ValidatorID, request *message) {
	s.mutex.Lock()
	queue := s.queues[from]
	isFull := len(queue) >= maxPeerRequests || s.queuedCount >= maxQueuedRequests && len(queue) >= minPeerRequests
	if !isFull {
		if len(queue) == 0 {
			s.readyPeers = append(s.readyPeers, from)
		}
		request.key = bytes.Clone(request.key)
		s.queues[from] = append(queue, queuedRequest{*request, from, time.Now()})
		s.queuedCount++
	}
	s.mutex.Unlock()
	if isFull {
		s.refuseRequest(from, request)
	} else {
		signalWake(s.wake)
	}
}

func (s *server) dequeueRequest() (request queuedRequest, serve ServeFunc, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.readyPeers) == 0 {
		return request, nil, false
	}
	from := s.readyPeers[0]
	s.readyPeers = s.readyPeers[1:]
	queue := s.queues[from]
	if len(queue) == 1 {
		delete(s.queues, from)
	} else {
		s.queues[from], s.readyPeers = queue[1:], append(s.readyPeers, from)
	}
	s.queuedCount--
	return queue[0], s.serveFuncs[queue[0].kind], true
}

func (s *server) refuseRequest(from protocol.ValidatorID, request *message) {
	refusal := message{messageType: typeRefusal, downloadID: request.downloadID, requestIndex: request.requestIndex}
	s.messenger.Send(transport.Fetch, from, codec.Encode(&refusal))
}

func (s *server) runWorker(ctx context.Context) {
	for ctx.Err() == nil {
		request, serve, isFound := s.dequeueRequest()
		if !isFound {
			select {
			case <-ctx.Done():
			case <-s.wake:
			}
			continue
		}
		var object []byte
		if serve != nil && time.Since(request.receivedAt) < maxRequestAge {
			object = serve(request.key)
		}
		cost := requestCostBytes + len(object)/readCostDivisor + s.sendChunks(&request, object)
		// WaitN fails only when ctx ends.
		_ = s.limiter.WaitN(ctx, min(cost, serveBurstBytes))
	}
}

func (s *server) sendChunks(request *queuedRequest, object []byte) (sentBytes int) {
	if len(object) == 0 || len(object) > MaxObjectBytes {
		s.refuseRequest(request.from, &request.message)
		return 0
	}
	chunk := message{messageType: typeChunk, downloadID: request.downloadID, requestIndex: request.requestIndex, objectBytes: uint32(len(object))}
	for bit := range chunksPerRequest {
		index := int(request.chunkIndex) + bit
		if chunk.data = sliceChunk(object, index); len(chunk.data) > 0 && request.chunkMask&(1<<bit) != 0 {
			chunk.chunkIndex = uint16(index)
			s.messenger.Send(transport.Fetch, request.from, codec.Append(make([]byte, 0, chunkHeaderBytes+len(chunk.data)), &chunk))
			sentBytes += len(chunk.data)
		}
	}
	return sentBytes
}

// signalWake wakes a goroutine that receives from wake, without blocking.
func signalWake(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
