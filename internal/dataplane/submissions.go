package dataplane

// submission is a transaction that this validator accepted. It is forwarded, in the batch queue, or in one held batch.
type submission struct {
	*Transaction
	isForwarded, isBatched bool
}

// submissions holds each accepted transaction until it is certified or can take no position.
type submissions struct {
	byFingerprint map[uint64]*submission
	// keyCounts counts their entries by key hash.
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
	t.unbatchedCount++
	t.countKeys(transaction, 1)
	return s
}

// setBatched moves s into a held batch, or out of one.
func (t *submissions) setBatched(s *submission, isBatched bool) {
	if s.isForwarded, s.isBatched = false, isBatched; isBatched {
		t.unbatchedCount--
	} else {
		t.unbatchedCount++
	}
}

func (t *submissions) remove(s *submission) {
	if !s.isBatched {
		t.setBatched(s, true)
	}
	t.countKeys(s.Transaction, -1)
	delete(t.byFingerprint, s.Fingerprint)
}

func (t *submissions) countKeys(transaction *Transaction, change int32) {
	t.entryCount += int(change) * (1 + len(transaction.FurtherKeyHashes))
	countKey(t.keyCounts, transaction.KeyHash, change)
	for _, keyHash := range transaction.FurtherKeyHashes {
		countKey(t.keyCounts, keyHash, change)
	}
}
