package catchup

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxFirmRequests = 1024
	// maxRequestAge is the wait after which a request is refused, because its sender is asking elsewhere.
	maxRequestAge = 500 * time.Millisecond
	// A read that takes slowReadTime no longer holds up other requests. maxSlowReads exceeds the ledger's reads of an archive.
	slowReadTime = 50 * time.Millisecond
	maxSlowReads = 512
	// maxRowReads includes slow reads, because each decodes a whole block, whose size its requester can choose.
	maxRowReads = 1
	// No object is read while maxQueuedBytes wait in the transport, which is checked each backlogInterval.
	maxQueuedBytes  = 1 << 20
	backlogInterval = 2 * time.Millisecond
	// A request costs its firm the bytes sent, requestCostBytes, the object's size over readCostDivisor, and a byte
	// for each readTimePerByte during which its read held up other requests.
	requestCostBytes = 2 << 10
	readCostDivisor  = 4
	readTimePerByte  = 10 * time.Nanosecond
)

type queuedRequest struct {
	*Message
	from protocol.ValidatorID
	// firmKey is negative for a peer of an unknown firm.
	firmKey  int
	deadline Instant
	// startTime is that of the read.
	startTime Instant
}

// A request is for a pending batch, which a round waits for, or for history or rows, which yield to the broadcast.
const (
	classPending = iota
	classHistory
	classRows
	classCount
)

func (r queuedRequest) getClass() int {
	switch r.kind {
	case KindBatch:
		return classPending
	case KindRowPart:
		return classRows
	}
	return classHistory
}

// server divides its reads and its share of the link equally between the firms that have requests.
// It keeps no state between the requests of a download.
type server struct {
	// The classes take turns, from nextClass.
	requests       [classCount]fairqueue.Queue[int, queuedRequest]
	nextClass      int
	reads          map[TaskID]queuedRequest
	rowReadCount   int
	serverDeadline Instant
	// unsentBytes counts the chunks among the current actions.
	unsentBytes    int
	recentRequests recentRequests
}

func newServer() server {
	return server{reads: make(map[TaskID]queuedRequest), serverDeadline: Never}
}

func (c *Core) receiveRequest(from protocol.ValidatorID, request *Message) {
	if request.messageType == typeDelegation && c.deferDelegation(from, request) {
		c.emitAction(Send{from, request.newReply(typeDeferral)})
		return
	}
	queued := queuedRequest{Message: request, from: from, firmKey: -1 - int(from), deadline: c.now + maxRequestAge}
	if int(from) < len(c.firms) {
		queued.firmKey = int(c.firms[from])
	}
	if queue := &c.requests[queued.getClass()]; queue.GetFlow(queued.firmKey).Len() < maxFirmRequests {
		queue.Push(queued.firmKey, 1, &fairqueue.Item[queuedRequest]{Value: queued, Cost: requestCostBytes})
	} else {
		c.refuseRequest(queued)
	}
}

func (c *Core) refuseRequest(request queuedRequest) {
	c.statistics.SentRefusals++
	c.emitAction(Send{request.from, request.newReply(typeRefusal)})
}

// serveRequests starts as many requests as the reads and the link allow.
func (c *Core) serveRequests() {
	for waitingCount := 0; waitingCount < classCount; {
		if waitingCount == 0 {
			c.serverDeadline = Never
		}
		class := (c.nextClass + waitingCount) % classCount
		if waitingCount++; c.serveRequest(class) {
			c.nextClass, waitingCount = (class+1)%classCount, 0
		}
	}
	c.unsentBytes = 0
}

// serveRequest reports whether it has started or refused a request of class. If not, it lowers serverDeadline.
func (c *Core) serveRequest(class int) bool {
	queue := &c.requests[class]
	switch first := queue.Peek(); {
	case first == nil:
	case first.Value.deadline <= c.now:
		queue.Remove(first)
		c.refuseRequest(first.Value)
		return true
	case class == classRows && c.rowReadCount >= maxRowReads:
		c.serverDeadline = min(c.serverDeadline, first.Value.deadline)
	case c.countBusyReads() >= c.config.MaxReads:
		c.serverDeadline = min(c.serverDeadline, first.Value.deadline, c.now+slowReadTime)
	case c.getBacklogBytes(class) >= maxQueuedBytes:
		c.serverDeadline = min(c.serverDeadline, c.now+backlogInterval)
	default:
		c.startRead(queue.Pop().Value)
		return true
	}
	return false
}

// getBacklogBytes returns the bytes that must leave this validator before a further reply of class.
func (c *Core) getBacklogBytes(class int) int {
	byteCount := c.unsentBytes + c.config.Host.GetQueuedBytes()
	if class != classPending && c.config.GetBroadcastBytes != nil {
		byteCount += c.config.GetBroadcastBytes()
	}
	return byteCount
}

// countBusyReads omits up to maxSlowReads reads that wait for something other than a core, such as an archive.
func (c *Core) countBusyReads() int {
	slowCount := 0
	for _, read := range c.reads {
		if c.now >= read.startTime+slowReadTime {
			slowCount++
		}
	}
	return len(c.reads) - min(slowCount, maxSlowReads)
}

// startRead answers from memory for a batch that was downloaded ahead.
func (c *Core) startRead(request queuedRequest) {
	if entry := c.findEntry(request.key); request.kind == KindCertifiedBatch && entry != nil && entry.batch != nil {
		c.sendChunks(request, entry.batch.Encoded)
		return
	}
	task := c.allocateTask()
	request.startTime = c.now
	c.reads[task] = request
	if request.getClass() == classRows {
		c.rowReadCount++
	}
	c.emitAction(ReadObject{task, request.kind, request.key})
}

func (c *Core) finishRead(event ObjectRead) {
	request := c.reads[event.Task]
	delete(c.reads, event.Task)
	readTime := c.now - request.startTime
	if request.getClass() == classRows {
		c.rowReadCount--
	} else {
		readTime = min(readTime, slowReadTime)
	}
	c.requests[request.getClass()].Charge(request.firmKey, 1, int(readTime/readTimePerByte))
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
	c.requests[request.getClass()].Charge(request.firmKey, 1, sentBytes+len(object)/readCostDivisor)
}
