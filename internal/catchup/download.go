package catchup

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// A download ends after this many requests with no reply, or twice as many once it has a chunk.
	maxUnansweredRequests = 3
	// A download may use spareRequests plus one for each chunksPerAllowedRequest chunks, which ends one
	// that a peer feeds slowly.
	spareRequests           = 8
	chunksPerAllowedRequest = 16
)

type downloadState uint8

const (
	downloadActive downloadState = iota
	downloadComplete
	downloadRefused
	downloadMalformed
)

type sentRequest struct {
	sentAt time.Time
	// Chunks below repeatedBelow had been requested before.
	repeatedBelow int
}

// download is the transfer of one object from one peer, with one request outstanding. It is guarded by
// Fetcher.mutex, except that object is immutable once the download is complete.
type download struct {
	id                     uint32
	source                 *source
	request                *Request
	wake                   chan struct{}
	startedAt, completedAt time.Time
	state                  downloadState

	// object is nil until the first chunk gives its size.
	object       []byte
	isReceived   []bool
	missingCount int
	lostCount    int

	requests []sentRequest
	// requestedBelow is the end of the latest request's range.
	requestedBelow int
	// unansweredCount counts the requests since the last new chunk.
	unansweredCount int
}

// sendRequest asks for the missing chunks among the chunksPerRequest that start at the first one.
func (d *download) sendRequest(messenger transport.Messenger, now time.Time) {
	request := message{messageType: typeRequest, downloadID: d.id, requestIndex: uint8(len(d.requests)), kind: d.request.Kind, key: d.request.Key}
	first := max(slices.Index(d.isReceived, false), 0)
	request.chunkIndex = uint16(first)
	for bit := range chunksPerRequest {
		if index := first + bit; index >= len(d.isReceived) || !d.isReceived[index] {
			request.chunkMask |= 1 << bit
		}
	}
	d.requests = append(d.requests, sentRequest{sentAt: now, repeatedBelow: d.requestedBelow})
	d.requestedBelow = first + chunksPerRequest
	d.unansweredCount++
	messenger.Send(transport.Fetch, d.source.id, codec.Encode(&request))
}

func (d *download) getDeadline() time.Time {
	return d.requests[len(d.requests)-1].sentAt.Add(d.source.getTimeout())
}

// isRequestAnswered reports whether every requested chunk has arrived.
func (d *download) isRequestAnswered() bool {
	return d.object != nil && !slices.Contains(d.isReceived[:min(d.requestedBelow, len(d.isReceived))], false)
}

func (d *download) mayRequestAgain() bool {
	unansweredLimit := maxUnansweredRequests
	if d.object != nil {
		unansweredLimit *= 2
	}
	return d.unansweredCount < unansweredLimit && len(d.requests) < spareRequests+len(d.isReceived)/chunksPerAllowedRequest
}

// countMinimumRequests returns the requests that the object needs without loss.
func (d *download) countMinimumRequests() int {
	return max((len(d.isReceived)+chunksPerRequest-1)/chunksPerRequest, 1)
}

// receiveReply reports whether the download now needs its Fetch call to act.
func (d *download) receiveReply(reply *message, now time.Time) bool {
	if d.state != downloadActive || int(reply.requestIndex) >= len(d.requests) {
		return false
	}
	if reply.messageType != typeChunk {
		d.state = downloadRefused
		return true
	}
	objectBytes, index := int(reply.objectBytes), int(reply.chunkIndex)
	if d.object == nil && objectBytes > 0 && objectBytes <= d.request.MaxBytes {
		d.missingCount = countChunks(objectBytes)
		d.object, d.isReceived = make([]byte, objectBytes), make([]bool, d.missingCount)
	}
	if objectBytes != len(d.object) || index >= len(d.isReceived) || len(reply.data) != len(sliceChunk(d.object, index)) {
		d.state = downloadMalformed
		return true
	}
	if d.isReceived[index] {
		return false
	}
	copy(sliceChunk(d.object, index), reply.data)
	d.isReceived[index], d.unansweredCount = true, 0
	request := d.requests[reply.requestIndex]
	d.source.recordDelay(now.Sub(request.sentAt))
	if index < request.repeatedBelow {
		d.lostCount++
	}
	if d.missingCount--; d.missingCount == 0 {
		d.state, d.completedAt = downloadComplete, now
	}
	return d.isRequestAnswered()
}
