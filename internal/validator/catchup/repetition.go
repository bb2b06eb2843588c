package catchup

import (
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// The last maxDoubledChunks of an object are requested twice, because a block waits for its slowest batch.
	maxDoubledChunks = 3
	// A lost request costs a whole timeout. So a lossy path gets up to maxRepetitions of it, which bring the
	// chance that all are lost below maxRequestLossRate. The server answers only the first that arrives.
	maxRepetitions, maxRequestLossRate = 3, 0.005
	// repetitionInterval keeps the transport from putting a request and its repetition in one packet.
	repetitionInterval = 15 * time.Millisecond
	// A server remembers at least the last requestGenerationLength requests.
	requestGenerationLength = 2048
)

// countCopies returns how often each of the last missingCount chunks of an object is requested. Loss raises that, unless
// the window is full: it does not count the copies, and they would sustain the loss of a congested link.
func (l *lane) countCopies(missingCount int) int {
	chunkLimit, copyLimit := 2*maxDoubledChunks, 2
	if !l.hasWaitingRequests() {
		chunkLimit, copyLimit = l.scaleRequestLimit(chunkLimit), l.scaleRequestLimit(copyLimit)
	}
	return min(max(chunkLimit/missingCount, 1), copyLimit)
}

func (l *lane) countRepetitions() int {
	if l.lossRate <= maxRequestLossRate {
		return 0
	}
	return min(int(math.Log(maxRequestLossRate)/math.Log(min(l.lossRate, maxLossRate))), maxRepetitions)
}

// getRepetitionTime returns when the outstanding request of d is repeated, or Never.
func (d *download) getRepetitionTime() Instant {
	if d.state != downloadRequested || d.receivedCount > 0 || d.pendingRepetitions == 0 {
		return Never
	}
	return d.repeatedAt + repetitionInterval
}

func (c *Core) repeatRequest(d *download) {
	repetition := *d.request
	if repetition.messageType = typeRepeatedRequest; d.requestType == typeDelegation {
		repetition.messageType = typeRepeatedDelegation
	}
	d.pendingRepetitions--
	d.repeatedAt = c.now
	c.emitAction(Send{d.source.id, &repetition})
}

type requestID struct {
	from         protocol.ValidatorID
	downloadID   uint32
	requestIndex uint8
}

// recentRequests has two generations. A value is true if a repetition was served, and its original has not arrived.
type recentRequests struct{ current, previous map[requestID]bool }

// filterRequest returns the request or delegation to serve for message, or nil if that has been done.
func (r *recentRequests) filterRequest(from protocol.ValidatorID, message *Message) *Message {
	id := requestID{from, message.downloadID, message.requestIndex}
	awaitsOriginal, isKnown := r.current[id]
	if !isKnown {
		awaitsOriginal, isKnown = r.previous[id]
	}
	isRepetition := message.messageType == typeRepeatedRequest || message.messageType == typeRepeatedDelegation
	if isRepetition && isKnown {
		return nil
	}
	if r.current == nil || len(r.current) >= requestGenerationLength {
		r.current, r.previous = make(map[requestID]bool), r.current
	}
	r.current[id] = isRepetition
	switch {
	case awaitsOriginal:
		return nil
	case !isRepetition:
		return message
	}
	original := *message
	if original.messageType = typeRequest; message.messageType == typeRepeatedDelegation {
		original.messageType = typeDelegation
	}
	return &original
}
