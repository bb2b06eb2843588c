package catchup

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A request asks for a quarter of the window, and at least segmentChunks.
	segmentChunks = 32
	// minFirstChunks is the least that is requested of an object whose size is unknown.
	minFirstChunks = 8
	// A download may use spareRequests plus two for each segment, which ends one that a peer feeds slowly.
	spareRequests = 8
	// It also ends after maxUnansweredRequests in a row. Both limits grow with the loss of all downloads.
	maxUnansweredRequests = 4
	// maxRequests is the range of Message.requestIndex.
	maxRequests = 256
)

type downloadState uint8

const (
	// downloadRequested has one request outstanding.
	downloadRequested downloadState = iota
	// downloadQueued is in lane.continuations.
	downloadQueued
	// downloadSilent got no reply in time. It sends no further request unless one arrives late.
	downloadSilent
	downloadRemoved
)

// download is the transfer of one object from one peer.
type download struct {
	id          uint32
	fetch       *fetch
	source      *source
	lane        *lane
	requestType messageType
	state       downloadState
	startedAt   Instant
	isRetry     bool
	// duration is the time for each segment, once the download is complete.
	duration time.Duration

	// chunks is nil until the first one gives objectBytes.
	chunks                    [][]byte
	objectBytes, missingCount int

	// sentTimes has the time of each request. The other fields describe the latest one.
	sentTimes                 []Instant
	mask                      chunkMask
	firstChunkAt, lastChunkAt Instant
	// copyCount is how often the peer was asked to send each chunk.
	copyCount int
	// request, which was last sent at repeatedAt, has pendingRepetitions left.
	request            *Message
	repeatedAt         Instant
	pendingRepetitions int
	// awaitedCount chunks are reserved in the window, and receivedCount have arrived.
	awaitedCount, receivedCount int
	// unansweredCount counts the requests since the last new chunk.
	unansweredCount int
}

func (d *download) countSegments() int { return max((len(d.chunks)+segmentChunks-1)/segmentChunks, 1) }

func (d *download) getSentTime() Instant { return d.sentTimes[len(d.sentTimes)-1] }

// getDownloadDeadline returns when the missing chunks count as lost. Arriving chunks extend it, up to double.
func (c *Core) getDownloadDeadline(d *download) Instant {
	if d.state != downloadRequested {
		return Never
	}
	timeout := d.source.getTimeout()
	// maxTimeout keeps slow peers from holding a fetch, but no reply arrives within it if the local link is slow.
	if c.config.GetSlowRoundTrip != nil {
		timeout = max(timeout, c.config.GetSlowRoundTrip()*3/2)
	}
	return min(max(d.getSentTime()+timeout, d.lastChunkAt+timeout/8), d.getSentTime()+2*timeout)
}

func (d *download) setAwaitedCount(count int) {
	d.lane.window.inFlightBytes += (count - d.awaitedCount) * chunkBytes
	d.awaitedCount = count
}

func (c *Core) startDownload(f *fetch, from *source, l *lane, requestType messageType) {
	index := slices.IndexFunc(f.downloads, func(d *download) bool { return d.source == from })
	if index < 0 && len(f.downloads) == maxDownloads {
		index = slices.IndexFunc(f.downloads, func(d *download) bool { return d.state == downloadSilent })
	}
	if index >= 0 {
		c.removeDownload(f.downloads[index])
	}
	c.lastDownloadID++
	d := &download{id: c.lastDownloadID, fetch: f, source: from, lane: l, requestType: requestType, startedAt: c.now}
	c.downloads[d.id], f.downloads = d, append(f.downloads, d)
	f.attemptCount++
	from.downloadCount++
	if d.isRetry = f.wasRefused && !f.isHistory(); d.isRetry {
		c.getFlowSources(f).retryCount++
	}
	c.sendRequest(d)
}

// releaseRetry takes d out of flowSources.retryCount.
func (c *Core) releaseRetry(d *download) {
	if d.isRetry {
		d.isRetry = false
		c.getFlowSources(d.fetch).retryCount--
	}
}

func (c *Core) removeDownload(d *download) {
	d.setAwaitedCount(0)
	d.state, d.chunks = downloadRemoved, nil
	d.source.downloadCount--
	c.releaseRetry(d)
	delete(c.downloads, d.id)
	d.fetch.downloads = slices.DeleteFunc(d.fetch.downloads, func(other *download) bool { return other == d })
}

func (c *Core) removeDownloads(f *fetch) {
	for len(f.downloads) > 0 {
		c.removeDownload(f.downloads[0])
	}
}

// sendRequest asks for the first missing chunks, and reserves them in the window.
func (c *Core) sendRequest(d *download) {
	request, window := &d.fetch.request, &d.lane.window
	count := min(max(window.limitBytes/4/chunkBytes, segmentChunks), countChunks(request.MaxBytes))
	expectedCount := d.missingCount
	if d.chunks == nil {
		expectedCount = countChunks(c.getMeanBytes(request.Kind))
		count = min(count, max(2*expectedCount, minFirstChunks))
	} else {
		count = min(count, d.missingCount)
	}
	d.mask = nil
	for index, addedCount := 0, 0; addedCount < count; index++ {
		if d.chunks == nil || d.chunks[index] == nil {
			d.mask.addChunk(index)
			addedCount++
		}
	}
	if d.copyCount = 1; d.chunks != nil {
		d.copyCount = d.lane.countCopies(d.missingCount)
	}
	window.recordRequest(count*chunkBytes, min(count, expectedCount)*chunkBytes, c.now)
	d.state, d.awaitedCount, d.receivedCount = downloadRequested, count, 0
	d.unansweredCount++
	c.statistics.SentRequests++
	if d.fetch.batch != nil && d.lane == c.remoteLane {
		c.remoteActiveAt = c.now
	}
	send := Send{d.source.id, &Message{
		messageType: d.requestType, downloadID: d.id, requestIndex: uint8(len(d.sentTimes)), kind: request.Kind, key: request.Key, data: d.mask,
	}}
	for range d.copyCount {
		c.emitAction(send)
	}
	d.request, d.repeatedAt, d.pendingRepetitions = send.Message, c.now, d.lane.countRepetitions()
	d.sentTimes = append(d.sentTimes, c.now)
}

// expireRequest ends the outstanding request of d at its deadline.
func (c *Core) expireRequest(d *download) {
	if d.source.repliedAt <= d.getSentTime() && d.source.recordSilence(d.lane.scaleRequestLimit(1), c.now) {
		c.emitAction(Probe{d.source.id})
	}
	if d.chunks != nil {
		c.finishRequest(d)
		return
	}
	d.setAwaitedCount(0)
	d.state = downloadSilent
	c.releaseRetry(d)
	c.recordFailure(d.fetch, d.source.id)
}

// finishRequest releases the request's part of the window, and queues the next one if chunks are missing.
func (c *Core) finishRequest(d *download) {
	if d.receivedCount > 0 {
		d.source.peakDelay -= max(d.source.peakDelay-(d.lastChunkAt-d.getSentTime()), 0) / 16
		d.lane.window.recordChunks(d.getSentTime(), d.receivedCount+d.awaitedCount, d.awaitedCount, c.now)
		// The copies of a request hide its loss.
		if d.copyCount == 1 {
			d.lane.lossRate += (float64(d.awaitedCount)/float64(d.receivedCount+d.awaitedCount) - d.lane.lossRate) / 16
		}
	}
	d.setAwaitedCount(0)
	switch {
	case d.missingCount == 0:
		c.checkDownload(d)
	case d.unansweredCount < d.lane.scaleRequestLimit(maxUnansweredRequests) &&
		len(d.sentTimes) < min(d.lane.scaleRequestLimit(spareRequests+2*d.countSegments()), maxRequests):
		d.state, d.lane.continuations = downloadQueued, append(d.lane.continuations, d)
	default:
		c.abandonDownload(d, timeoutPenalty)
	}
}

func (c *Core) abandonDownload(d *download, penalty time.Duration) {
	d.source.avoidUntil = max(d.source.avoidUntil, c.now+penalty)
	c.removeDownload(d)
	c.recordFailure(d.fetch, d.source.id)
}

func (c *Core) receiveReply(from protocol.ValidatorID, reply *Message) {
	d := c.downloads[reply.downloadID]
	if d == nil || d.source.id != from || int(reply.requestIndex) >= len(d.sentTimes) {
		return
	}
	d.source.repliedAt, d.source.silenceCount = c.now, 0
	switch {
	case reply.messageType == typeChunk:
		c.receiveChunk(d, reply)
	case reply.messageType == typeDeferral && d.requestType == typeDelegation:
		c.removeDownload(d)
		d.fetch.attemptCount--
		d.fetch.retryAt = c.now + delegationPollInterval
	default:
		c.recordRefusal(d)
		c.abandonDownload(d, 0)
	}
	if d.state != downloadRequested {
		c.scheduleFetch(d.fetch)
	}
}

// setObjectBytes takes the size from the first chunk. A silent download becomes active again.
func (c *Core) setObjectBytes(d *download, objectBytes int) {
	d.objectBytes, d.missingCount = objectBytes, countChunks(objectBytes)
	d.chunks = make([][]byte, d.missingCount)
	count := 0
	for count < d.missingCount && d.mask.hasChunk(count) {
		count++
	}
	d.setAwaitedCount(count)
	d.state = downloadRequested
}

func (c *Core) receiveChunk(d *download, chunk *Message) {
	objectBytes, index, wasSilent := int(chunk.objectBytes), int(chunk.chunkIndex), d.state == downloadSilent
	if d.chunks == nil && objectBytes > 0 && objectBytes <= d.fetch.request.MaxBytes {
		c.setObjectBytes(d, objectBytes)
	}
	if objectBytes != d.objectBytes || index >= len(d.chunks) || len(chunk.data) != getChunkLength(objectBytes, index) {
		c.abandonDownload(d, invalidPenalty)
		return
	}
	if c.findSibling(d.source.id) != nil {
		c.statistics.SiblingBytes += uint64(len(chunk.data))
	} else {
		c.statistics.RemoteBytes += uint64(len(chunk.data))
	}
	sentAt := d.sentTimes[chunk.requestIndex]
	d.source.recordDelay(c.now - sentAt)
	if d.chunks[index] != nil {
		return
	}
	d.chunks[index], d.lastChunkAt, d.unansweredCount = chunk.data, c.now, 0
	d.missingCount--
	if d.state == downloadRequested && d.mask.hasChunk(index) {
		if d.receivedCount == 0 {
			d.lane.window.recordRoundTrip(sentAt, d.source, c.getLinkState(d.lane), d.mask.hasChunk(index-1), c.now)
			d.source.recordRoundTrip(c.now-sentAt, c.now)
			d.firstChunkAt = c.now
		}
		if window := &d.lane.window; index == 0 {
			window.reorderDelay += (c.now - d.firstChunkAt - window.reorderDelay) / 16
		}
		d.receivedCount++
		d.setAwaitedCount(d.awaitedCount - 1)
	}
	if d.missingCount == 0 || d.state == downloadRequested && d.awaitedCount == 0 {
		c.finishRequest(d)
	} else if wasSilent {
		c.scheduleFetch(d.fetch)
	}
}
