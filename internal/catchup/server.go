package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxFirmRequests = 1024
	// maxRequestAge is the wait after which a request is refused, because its sender is asking elsewhere.
	maxRequestAge = 500 * time.Millisecond
	// No object is read while maxQueuedBytes wait in the transport, which is checked each backlogInterval.
	maxQueuedBytes  = 1 << 20
	backlogInterval = 2 * time.Millisecond
	// A request costs its firm the bytes sent, requestCostBytes, and the object's size over readCostDivisor.
	requestCostBytes = 2 << 10
	readCostDivisor  = 4
)

type queuedRequest struct {
	*Message
	from     protocol.ValidatorID
	firm     *firmQueue
	deadline Instant
}

// firmQueue holds the requests of one firm's validators.
type firmQueue struct {
	requests []queuedRequest
	// servedBytes is the firm's virtual time in start-time fair queueing.
	servedBytes int64
}

// server divides its reads and its share of the link equally between the firms that have requests.
// It keeps no state between the requests of a download.
type server struct {
	// firmQueues has a negative key for each peer of an unknown firm.
	firmQueues map[int]*firmQueue
	// readyFirms have a request.
	readyFirms     []*firmQueue
	virtualTime    int64
	reads          map[TaskID]queuedRequest
	serverDeadline Instant
	// unsentBytes counts the chunks among the current actions.
	unsentBytes int
}

func newServer() server {
	return server{firmQueues: make(map[int]*firmQueue), reads: make(map[TaskID]queuedRequest), serverDeadline: Never}
}

func (c *Core) receiveRequest(from protocol.ValidatorID, request *Message) {
	if request.messageType == typeDelegation && c.deferDelegation(from, request) {
		c.emitAction(Send{from, request.newReply(typeDeferral)})
		return
	}
	firmKey := -1 - int(from)
	if int(from) < len(c.firms) {
		firmKey = int(c.firms[from])
	}
	if c.firmQueues[firmKey] == nil {
		c.firmQueues[firmKey] = &firmQueue{}
	}
	firm := c.firmQueues[firmKey]
	queued := queuedRequest{request, from, firm, c.now + maxRequestAge}
	if len(firm.requests) >= maxFirmRequests {
		c.refuseRequest(queued)
		return
	}
	if len(firm.requests) == 0 {
		firm.servedBytes, c.readyFirms = max(firm.servedBytes, c.virtualTime), append(c.readyFirms, firm)
	}
	firm.requests = append(firm.requests, queued)
}

func (c *Core) refuseRequest(request queuedRequest) {
	c.statistics.SentRefusals++
	c.emitAction(Send{request.from, request.newReply(typeRefusal)})
}

func (s *server) dequeueRequest(firm *firmQueue) queuedRequest {
	request := firm.requests[0]
	firm.requests[0], firm.requests = queuedRequest{}, firm.requests[1:]
	if len(firm.requests) == 0 {
		s.readyFirms = slices.DeleteFunc(s.readyFirms, func(other *firmQueue) bool { return other == firm })
	}
	return request
}

// serveRequests starts as many requests as the reads and the link allow.
func (c *Core) serveRequests() {
	c.serverDeadline = Never
	for len(c.readyFirms) > 0 {
		firm := slices.MinFunc(c.readyFirms, func(a, b *firmQueue) int { return cmp.Compare(a.servedBytes, b.servedBytes) })
		if firm.requests[0].deadline <= c.now {
			c.refuseRequest(c.dequeueRequest(firm))
			continue
		}
		if len(c.reads) >= c.config.MaxReads {
			c.serverDeadline = firm.requests[0].deadline
			break
		}
		if c.unsentBytes+c.config.Host.GetQueuedBytes() >= maxQueuedBytes {
			c.serverDeadline = c.now + backlogInterval
			break
		}
		c.virtualTime = firm.servedBytes
		firm.servedBytes += requestCostBytes
		c.startRead(c.dequeueRequest(firm))
	}
	c.unsentBytes = 0
}

// startRead answers from memory for a batch that was downloaded ahead.
func (c *Core) startRead(request queuedRequest) {
	if entry := c.findEntry(request.key); request.kind == KindCertifiedBatch && entry != nil && entry.batch != nil {
		c.sendChunks(request, entry.batch.Encoded)
		return
	}
	task := c.allocateTask()
	c.reads[task] = request
	c.emitAction(ReadObject{task, request.kind, request.key})
}

func (c *Core) finishRead(event ObjectRead) {
	request := c.reads[event.Task]
	delete(c.reads, event.Task)
	c.sendChunks(request, event.Data)
}

func (c *Core) sendChunks(request queuedRequest, object []byte) {
	if len(object) == 0 || len(object) > MaxObjectBytes {
		c.refuseRequest(request)
		return
	}
	sentBytes := 0
	for index := range countChunks(len(object)) {
		if chunkMask(request.data).hasChunk(index) {
			chunk := request.newReply(typeChunk)
			chunk.chunkIndex, chunk.objectBytes = uint16(index), uint32(len(object))
			chunk.data = object[index*chunkBytes:][:getChunkLength(len(object), index)]
			c.emitAction(Send{request.from, chunk})
			sentBytes += len(chunk.data)
		}
	}
	c.unsentBytes += sentBytes
	request.firm.servedBytes += int64(sentBytes + len(object)/readCostDivisor)
}
