package dataplane

// submission is a transaction that this validator accepted. It is forwarded, in the batch queue, or in one held batch.
type submission struct {
	*Transaction
	isForwarded, isBatched bool
	forwardCount           uint8
	// wasRequeued reports that a batch with it has failed.
	wasForwarded, wasRequeued bool
}

// submissions holds each accepted transaction until it is certified or can take no position.
type submissions struct {
	byFingerprint map[uint64]*submission
	// keyCounts counts the entries of the unbatched ones by key hash. The batch store finds the others.
	keyCounts                  map[uint64]int32
	entryCount, unbatchedCount int
}

func newSubmissions() *submissions {
	return &submissions{byFingerprint: make(map[uint64]*submission), keyCounts: make(map[uint64]int32)}
}

func (t *submissions) find(fingerprint uint64) *submission { return t.byFingerprint[fingerprint] }

func (t *submissions) hasKey(keyHash uint64) bool { return t.keyCounts[keyHash] > 0 }

func (t *submissions) hasUnbatched() bool { return t.unbatchedCount > 0 }

func (t *submissions) add(transaction *Transaction) *submission {
	s := &submission{Transaction: transaction}
	t.byFingerprint[s.Fingerprint] = s
	t.entryCount += 1 + len(s.FurtherKeyHashes)
	t.countUnbatched(s, 1)
	return s
}

// setBatched moves s into a held batch, or out of one.
func (t *submissions) setBatched(s *submission, isBatched bool) {
	s.isForwarded, s.isBatched = false, isBatched
	if isBatched {
		t.countUnbatched(s, -1)
	} else {
		t.countUnbatched(s, 1)
	}
}

func (t *submissions) remove(s *submission) {
	if !s.isBatched {
		t.setBatched(s, true)
	}
	t.entryCount -= 1 + len(s.FurtherKeyHashes)
	delete(t.byFingerprint, s.Fingerprint)
}

func (t *submissions) countUnbatched(s *submission, change int32) {
	t.unbatchedCount += int(change)
	countKey(t.keyCounts, s.KeyHash, change)
	for _, keyHash := range s.FurtherKeyHashes {
		countKey(t.keyCounts, keyHash, change)
	}
}
