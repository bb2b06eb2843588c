package api

import (
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/recent"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// outcomeCacheLength is 5 s of 20,000 transfers a second. Two generations of it take 21 MB.
const outcomeCacheLength = 100_000

// outcomeCache holds outcomes of the latest blocks, which are durable and visible. A miss proves nothing.
type outcomeCache = recent.Map[protocol.TransferKey, cachedOutcome]

// cachedOutcome is an execution.Outcome without its key.
type cachedOutcome struct {
	contentHash protocol.Hash
	position    protocol.Position
	result      protocol.Result
}

func cacheOutcomes(cache *outcomeCache, outcomes []execution.Outcome) {
	cache.PutAll(len(outcomes), func(index int) (protocol.TransferKey, cachedOutcome) {
		outcome := &outcomes[index]
		return outcome.Key, cachedOutcome{outcome.ContentHash, outcome.Position, outcome.Result}
	})
}

// recordUnanswered notes a request that ended with a pending transfer, whose client will retry.
func (t *waiterTable) recordUnanswered() { t.unansweredTime.Store(new(time.Now())) }

// expectsRetries reports a recent recordUnanswered. Active caches take every signature and outcome of the ledger, which is
// wasted while each request gets its outcomes.
func (t *waiterTable) expectsRetries() bool {
	unansweredTime := t.unansweredTime.Load()
	return unansweredTime != nil && time.Since(*unansweredTime) < recent.IdleTimeout
}

// findCachedOutcome misses for a key that the caller may not read, so that the time of its lookup does not depend on the cache.
func (s *submission) findCachedOutcome(key protocol.TransferKey) (_ execution.Outcome, exists bool) {
	if !s.usesCaches || !s.mayAccess(key.Firm) {
		return execution.Outcome{}, false
	}
	cached, exists := s.server.waiters.outcomes.Get(key)
	return execution.Outcome{Key: key, Position: cached.position, Result: cached.result, ContentHash: cached.contentHash}, exists
}

// readOutcome returns the certified outcome of key, or an error of readEntry. With isLocalOnly, that may be query.ErrArchived.
func (s *submission) readOutcome(key protocol.TransferKey, isLocalOnly bool) (*execution.Outcome, error) {
	if outcome, isCached := s.findCachedOutcome(key); isCached {
		return &outcome, nil
	}
	entry, _, err := s.server.ledger.GetLocalEntry(key)
	if errors.Is(err, query.ErrArchived) && !isLocalOnly {
		entry, _, err = s.server.readEntry(s.call, key)
	}
	if err != nil {
		return nil, err
	}
	return &entry.Outcome, nil
}

// answerRetries decides the candidates whose signature and outcomes are all cached, and returns the others. The caller must then call
// recheckAccess. An operation remains for checkReserveUse, and a group for the check of its approvals.
func (s *submission) answerRetries(candidates []candidate) []candidate {
	var outcomes []execution.Outcome
	return slices.DeleteFunc(candidates, func(transaction candidate) bool {
		if transaction.Operation != nil || transaction.GetKind() == protocol.TransferLeg {
			return false
		}
		outcomes = outcomes[:0]
		for index := range transaction.EntryCount() {
			outcome, isCached := s.findCachedOutcome(transaction.EntryKey(index))
			if !isCached {
				return false
			}
			outcomes = append(outcomes, outcome)
		}
		if !s.server.signatures.Contains(signature.NewTransactionItem(s.server.network, transaction.Transaction)) {
			return false
		}
		for index := range outcomes {
			s.applyResult(transaction.offset+index, &outcomes[index], transaction.HashEntryContent(s.server.network, index))
		}
		return true
	})
}
