package catchup

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	maxDownloadsPerFetch = 4
	// After immediateAttempts peers, each further one waits attemptDelayStep longer than the last.
	immediateAttempts = 4
	attemptDelayStep  = 10 * time.Millisecond
	maxAttemptDelay   = 500 * time.Millisecond
	// A peer that failed is not asked for the same object for minPeerRetry, doubling with each failure.
	minPeerRetry = 100 * time.Millisecond
	maxPeerRetry = 1600 * time.Millisecond
	// noPeerDelay is the wait when no peer may be asked.
	noPeerDelay = 50 * time.Millisecond
)

type peerRetry struct {
	allowedAt time.Time
	delay     time.Duration
}

// fetchState belongs to one call of Fetch.
type fetchState struct {
	fetcher      *Fetcher
	request      Request
	wake         chan struct{}
	downloads    []*download
	retries      map[protocol.ValidatorID]peerRetry
	attemptCount int
	lastAttempt  time.Time
}

func newFetchState(fetcher *Fetcher, request Request) *fetchState {
	return &fetchState{fetcher: fetcher, request: request, wake: make(chan struct{}, 1), retries: make(map[protocol.ValidatorID]peerRetry)}
}

// advanceDownloads returns a complete download, or else the time of the next timeout.
func (s *fetchState) advanceDownloads() (complete *download, due time.Time, isExhausted bool) {
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	now := time.Now()
	for _, d := range slices.Clone(s.downloads) {
		if d.state == downloadComplete {
			return d, now, false
		}
		s.advanceDownload(d, now)
	}
	due = s.startDownloads(now)
	for _, d := range s.downloads {
		if deadline := d.getDeadline(); deadline.Before(due) {
			due = deadline
		}
	}
	return nil, due, len(s.downloads) == 0 && !s.mayAttempt()
}

func (s *fetchState) advanceDownload(d *download, now time.Time) {
	switch {
	case d.state == downloadRefused:
		// The peer may be behind or overloaded.
		d.source.recordDuration(3 * d.source.meanDuration)
	case d.state == downloadMalformed:
		d.source.avoidFor(invalidPenalty)
	case !d.isRequestAnswered() && now.Before(d.getDeadline()):
		return
	case d.mayRequestAgain():
		if d.unansweredCount > 0 {
			d.source.recordSilence()
			s.fetcher.messenger.Probe(d.source.id)
		}
		d.sendRequest(s.fetcher.messenger, now)
		return
	default:
		d.source.avoidFor(timeoutPenalty)
	}
	s.removeDownload(d)
}

func (s *fetchState) mayAttempt() bool {
	return s.request.MaxAttempts == 0 || s.attemptCount < s.request.MaxAttempts
}

// getAttemptTime returns when another peer should be asked.
func (s *fetchState) getAttemptTime() time.Time {
	delay := min(time.Duration(max(s.attemptCount-immediateAttempts, 0))*attemptDelayStep, maxAttemptDelay)
	responsiveCount, requestCount := 0, 1
	for _, d := range s.downloads {
		if d.unansweredCount <= 1 {
			responsiveCount++
			requestCount = max(requestCount, d.countMinimumRequests())
		}
	}
	if responsiveCount >= 2 || responsiveCount == 1 && !s.request.IsUrgent {
		delay = max(delay, s.fetcher.sources.getHedgeDelay()*time.Duration(requestCount))
	}
	return s.lastAttempt.Add(delay)
}

// startDownloads returns the time at which it should run again.
func (s *fetchState) startDownloads(now time.Time) time.Time {
	for len(s.downloads) < maxDownloadsPerFetch && s.mayAttempt() {
		if attemptTime := s.getAttemptTime(); attemptTime.After(now) {
			return attemptTime
		}
		selected := s.fetcher.sources.selectSource(s.request.Hints, now, func(id protocol.ValidatorID) bool {
			return !s.retries[id].allowedAt.After(now) && !slices.ContainsFunc(s.downloads, func(d *download) bool { return d.source.id == id })
		})
		if selected == nil {
			// This counts as an attempt, so that a bounded Fetch ends even if there is no peer.
			if len(s.downloads) == 0 {
				s.attemptCount++
			}
			return now.Add(noPeerDelay)
		}
		s.attemptCount++
		s.lastAttempt = now
		s.fetcher.nextDownloadID++
		d := &download{id: s.fetcher.nextDownloadID, source: selected, request: &s.request, wake: s.wake, startedAt: now}
		s.fetcher.downloads[d.id] = d
		s.downloads = append(s.downloads, d)
		selected.downloadCount++
		d.sendRequest(s.fetcher.messenger, now)
	}
	return now.Add(maxTimeout)
}

func (s *fetchState) removeDownload(d *download) {
	delete(s.fetcher.downloads, d.id)
	d.source.downloadCount--
	s.downloads = slices.DeleteFunc(s.downloads, func(other *download) bool { return other == d })
	delay := min(max(2*s.retries[d.source.id].delay, minPeerRetry), maxPeerRetry)
	s.retries[d.source.id] = peerRetry{allowedAt: time.Now().Add(delay), delay: delay}
}

func (s *fetchState) removeDownloads() {
	s.fetcher.mutex.Lock()
	defer s.fetcher.mutex.Unlock()
	for len(s.downloads) > 0 {
		s.removeDownload(s.downloads[0])
	}
}

// recordVerdict removes complete and updates what is known about its peer and the others.
func (s *fetchState) recordVerdict(complete *download, isValid bool) {
	f := s.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.removeDownload(complete)
	if !isValid {
		complete.source.avoidFor(invalidPenalty)
		return
	}
	duration := complete.completedAt.Sub(complete.startedAt) / time.Duration(complete.countMinimumRequests())
	f.sources.recordSuccess(complete.source, duration)
	f.congestion.recordDownload(len(complete.isReceived), complete.lostCount)
	for _, slower := range s.downloads {
		if slower.startedAt.Before(complete.startedAt) {
			slower.source.recordDuration(2 * time.Since(slower.startedAt))
		}
	}
}
