package api

import (
	"cmp"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
)

// streamClass selects one of a caller's quotas of streams, so that slow requests cannot take the permits of fast ones.
type streamClass uint8

const (
	// streamPages reads the state or recent blocks, and may wait for the next block.
	streamPages streamClass = iota
	// streamEntries reads or proves single entries of recent blocks, as a return needs.
	streamEntries
	// streamHistory reads the archive, or has a range of any length.
	streamHistory
	streamClassCount
)

var streamClassNames = [streamClassCount]string{"feeds and lists", "lookups, proofs and receipts", "statements, reports and reads of the archive"}

type streamQuotas [streamClassCount]quota

// setLimit gives each class limit streams, which also count against that class of parent, unless parent is nil.
func (q *streamQuotas) setLimit(limit int, parent *streamQuotas) {
	for class := range q {
		if q[class].limit = limit; parent != nil {
			q[class].parent = &parent[class]
		}
	}
}

// setStreamClass counts the request against the caller's streams of class, instead of any other class.
func (c *call) setStreamClass(class streamClass) error {
	streams := &c.limits.streams[class]
	if streams == c.streams {
		return nil
	} else if !streams.tryAcquire(1) {
		return newProblem(wire.CodeRateLimited, "too many concurrent %s; the caller's limit is %d", streamClassNames[class], streams.limit)
	}
	c.releaseStream()
	c.streams = streams
	return nil
}

func (c *call) releaseStream() {
	if c.streams != nil {
		c.streams.release(1)
	}
}

// acquireStreamOfClass counts the request against the caller's streams, and gives it a history worker, until it
// ends. A route calls it before it reads a page of history, and afterwards waits only in runBlocking.
func (s *Server) acquireStreamOfClass(c *call, class streamClass) error {
	if err := c.setStreamClass(class); err != nil {
		return err
	}
	return s.acquireHistoryWorker(c)
}

// acquireStream is acquireStreamOfClass for a request that never reads the archive.
func (s *Server) acquireStream(c *call) error { return s.acquireStreamOfClass(c, streamPages) }

// acquireStreamAtHeight is acquireStreamOfClass for a request that starts at height. It has class unless that block is archived.
func (s *Server) acquireStreamAtHeight(c *call, class streamClass, height uint64) error {
	if height <= s.ledger.GetFloorHeight() {
		return s.acquireArchiveStream(c)
	}
	return s.acquireStreamOfClass(c, class)
}

// acquireStreamAtCursor is acquireStreamAtHeight for a feed or list that starts at cursor.
func (s *Server) acquireStreamAtCursor(c *call, cursor wire.Cursor) error {
	floorCursor, err := s.ledger.GetFloorCursor()
	if err != nil {
		return err
	} else if cursor < wire.Cursor(floorCursor) {
		return s.acquireArchiveStream(c)
	}
	return s.acquireStream(c)
}

func (s *Server) acquireArchiveStream(c *call) error {
	if err := c.checkArchivePreference(); err != nil {
		return err
	}
	return s.acquireStreamOfClass(c, streamHistory)
}

// checkArchivePreference precedes a read of the archive. It refuses any request but a submission that has wire.PreferRecent.
func (c *call) checkArchivePreference() error {
	if c.request.Pattern != submitPath && c.hasPreference(wire.PreferRecent) {
		return newProblem(wire.CodeArchived, "the answer needs this validator's archive; send the request without Prefer: %s", wire.PreferRecent)
	}
	return nil
}

// getReader returns the ledger's reader for every read of c that may need the archive.
func (s *Server) getReader(c *call) *query.Reader { return s.ledger.WithArchiveHook(c.enterArchive) }

// enterArchive precedes each read of the archive, which any element of any response may need. It ends those of an abandoned
// request, and moves the request's stream, if it has one, to streamHistory. It is safe for concurrent use.
func (c *call) enterArchive() error {
	c.archiveMutex.Lock()
	defer c.archiveMutex.Unlock()
	if err := cmp.Or(c.request.Context().Err(), c.checkArchivePreference()); err != nil || c.streams == nil {
		return err
	}
	return c.setStreamClass(streamHistory)
}
