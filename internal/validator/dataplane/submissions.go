package dataplane

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
)

// submission is a transaction that this validator accepted. It is deferred, queued, forwarded or in one held batch.
type submission struct {
	*Transaction
	acceptTime             time.Duration
	isForwarded, isBatched bool
	forwardCount           uint8
	// firstBatcher, unless it is nil, got its first forward at forwardTime.
	firstBatcher *peer
	forwardTime  time.Duration
	// wasRequeued reports that a batch with it has failed, and that it has not been forwarded since.
	wasRequeued, wasDeferred bool
}

// submissions holds each accepted transaction until it is certified or can take no position.
type submissions struct {
	*environment
	byFingerprint map[uint64]*submission
	// keyCounts counts the entries of the unbatched ones by key hash. The batch store finds the others.
	keyCounts  map[uint64]int32
	entryCount int
}

func newSubmissions(e *environment) *submissions {
	return &submissions{environment: e, byFingerprint: make(map[uint64]*submission), keyCounts: make(map[uint64]int32)}
}

func (t *submissions) find(fingerprint uint64) *submission { return t.byFingerprint[fingerprint] }

func (t *submissions) hasKey(keyHash uint64) bool { return t.keyCounts[keyHash] > 0 }

func (t *submissions) hasUnbatched() bool { return len(t.keyCounts) > 0 }

func (t *submissions) add(now time.Duration, transaction *Transaction) *submission {
	s := &submission{Transaction: transaction, acceptTime: now}
	t.byFingerprint[s.Fingerprint] = s
	t.entryCount += 1 + len(s.FurtherKeyHashes)
	t.updateState(s, false)
	return s
}

// setBatched moves s into a held batch, or out of one.
func (t *submissions) setBatched(s *submission, isBatched bool) {
	if t.updateState(s, isBatched); isBatched {
		t.reportProgress(timeline.Batched, s)
	} else {
		t.reportProgress(timeline.Requeued, s)
	}
}

func (t *submissions) updateState(s *submission, isBatched bool) {
	s.isForwarded, s.isBatched = false, isBatched
	t.countKeys(isBatched, s.KeyHash)
	t.countKeys(isBatched, s.FurtherKeyHashes...)
}

func (t *submissions) remove(s *submission) {
	if !s.isBatched {
		t.updateState(s, true)
		t.reportProgress(timeline.Dropped, s)
	}
	t.entryCount -= 1 + len(s.FurtherKeyHashes)
	delete(t.byFingerprint, s.Fingerprint)
}

func (t *submissions) countKeys(isBatched bool, keyHashes ...uint64) {
	for _, keyHash := range keyHashes {
		if !isBatched {
			t.keyCounts[keyHash]++
		} else if t.keyCounts[keyHash] > 1 {
			t.keyCounts[keyHash]--
		} else {
			delete(t.keyCounts, keyHash)
		}
	}
}
