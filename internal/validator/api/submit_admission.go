package api

import (
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A wait under shortWait usually ends before the outcome, so most requests with one are retries, and their clients time out soon.
const shortWait = 2 * time.Second

func isShortWait(wait time.Duration) bool { return wait > 0 && wait < shortWait }

// computeMaxQueueDelay returns the delay in a worker queue above which a request with wait is refused. A client that times
// out in the queue retries at once, and one that is refused backs off (journal/decisions/cheap-retries.md).
func computeMaxQueueDelay(queueTimeout, wait time.Duration) time.Duration {
	if isShortWait(wait) {
		return max(wait/4, queueTimeout/10)
	}
	return queueTimeout / 2
}

// checkEntry makes the refusals of a submission that need no byte of its body.
func (s *submission) checkEntry(wait time.Duration) error {
	server, c := s.server, s.call
	if c.request.ContentLength > wire.MaxRequestBytes {
		return newBodyTooLargeProblem()
	}
	if err := server.checkDelivery(); err != nil {
		return err
	}
	// A small body may be a key revocation or the retry of a certified transfer, and costs less to
	// decode than its request did to receive.
	mayBeRetry := c.hasPreference(wire.PreferResults) || isShortWait(wait)
	if c.request.ContentLength > maxReserveBodyBytes && !mayBeRetry {
		if err := server.checkCallerCapacity(c); err != nil {
			return convertBackendError(err)
		}
	}
	return s.checkLimits(wait, mayBeRetry)
}

// checkLimits applies the caller's limits. If mayBeRetry is set and only the worker queue is late, it sets s.queueErr instead of refusing.
func (s *submission) checkLimits(wait time.Duration, mayBeRetry bool) error {
	server, c := s.server, s.call
	s.queueErr = nil
	return server.acquireLimit(c, func(limits *callerLimits) error {
		if c.isMember && limits.transfers.Tokens() < 1 {
			return newProblem(wire.CodeRateLimited, "firm %d exceeds %.0f transfers per second", c.firm, float64(limits.transfers.Limit()))
		}
		if wait > 0 && !c.hasSmallBody() && !limits.waiters.hasRoom(estimateTransferCount(c.request.ContentLength)) {
			return newWaiterLimitProblem()
		}
		maxDelay := computeMaxQueueDelay(server.submitWorkers.queueTimeout, wait)
		err := server.submitWorkers.checkQueueDelay(&limits.submitQueue, maxDelay)
		// A settled transfer returns until it is answered, so refusing it unread prolongs the overload. The caches answer it in a queue of its own.
		if err != nil && mayBeRetry && c.firmRefusal == nil && server.submitWorkers.checkQueueDelay(&limits.retryQueue, maxDelay) == nil {
			s.queueErr, err = err, nil
		}
		return err
	})
}

// minTransferBodyBytes is a transfer without a reference, in base64.
const minTransferBodyBytes = execution.TransferFixedBytes * 4 / 3

// estimateTransferCount returns the most transfers that a body of contentLength has, or 1 if its length is unknown.
func estimateTransferCount(contentLength int64) int {
	return int(min(max(contentLength/minTransferBodyBytes, 1), wire.MaxRequestTransfers))
}

func newWaiterLimitProblem() *wire.Problem {
	return newProblem(wire.CodeOverloaded, "too many transfers are waiting for their outcome")
}

// checkCallerCapacity returns an error of the backend unless a firm for which the caller may submit has capacity.
func (s *Server) checkCallerCapacity(c *call) (err error) {
	if c.isMember {
		return s.backend.CheckCapacity(c.firm)
	}
	firms := s.ledger.Head().Registry.Firms
	for index := range firms {
		if firms[index].IsRemoved {
			continue
		}
		if err = s.backend.CheckCapacity(firms[index].ID); err == nil {
			return nil
		}
	}
	return err
}

func (s *Server) checkDelivery() error {
	if err := s.backend.CheckDelivery(); err != nil {
		return newDeliveryProblem(err)
	}
	return nil
}

func newDeliveryProblem(cause error) *wire.Problem {
	return newProblem(wire.CodeUnavailable, "this validator cannot deliver transactions: %v; use another validator", cause)
}

func convertBackendError(err error) error {
	problem := newProblem(wire.CodeOverloaded, "%v", err)
	if errors.Is(err, ErrFirmQuota) {
		problem.Code = wire.CodeRateLimited
	}
	if delayer, hasDelay := errors.AsType[RetryDelayer](err); hasDelay {
		problem.RetryAfterMillis = max(delayer.RetryDelay().Milliseconds(), 1)
	}
	return problem
}

// checkCapacity refuses the candidates for which the backend has no capacity, except those whose
// outcome needs none. With s.queueErr it refuses all.
func (s *submission) checkCapacity(candidates []candidate) []candidate {
	if s.queueErr != nil {
		for _, transaction := range candidates {
			s.refuseTransaction(transaction, s.queueErr)
		}
		return nil
	}
	refusals := make(map[protocol.FirmID]error)
	var refused []*candidate
	for index := range candidates {
		transaction := &candidates[index]
		// SubmitAll decides on an operation, so that a flood with a stolen payment key cannot block its revocation.
		if transaction.Operation != nil {
			continue
		}
		refusal, isChecked := refusals[transaction.Firm]
		if !isChecked {
			if err := s.server.backend.CheckCapacity(transaction.Firm); err != nil {
				refusal = convertBackendError(err)
			}
			refusals[transaction.Firm] = refusal
		}
		if transaction.capacityErr = refusal; refusal != nil {
			refused = append(refused, transaction)
		}
	}
	for chunk := range slices.Chunk(refused, backendChunkLength) {
		s.refuseNew(chunk)
	}
	return slices.DeleteFunc(candidates, func(transaction candidate) bool { return !isPending(s.outcomes[transaction.offset]) })
}

// refuseNew decides on candidates without capacity, by the IDs that the caller may read. The retry of queued transfers goes
// to the backend, because only that can make it pending. One that is expired, or has an ID with a position, stays a lookup.
func (s *submission) refuseNew(candidates []*candidate) {
	var keys []protocol.TransferKey
	keyCounts := make([]int, len(candidates))
	for index, transaction := range candidates {
		for entryIndex := range transaction.EntryCount() {
			if key := transaction.EntryKey(entryIndex); s.mayAccess(key.Firm) {
				keys = append(keys, key)
				keyCounts[index]++
			}
		}
	}
	// In the other order, a commit between the two reads would hide an ID from both.
	isQueued := s.server.backend.FindPending(keys...)
	isUsed, err := s.server.ledger.FindEntries(keys)
	ledgerTime := s.server.ledger.Head().Header.Timestamp
	for index, transaction := range candidates {
		queuedCount, usedCount := 0, 0
		for keyIndex := range keyCounts[index] {
			if isUsed[keyIndex] {
				usedCount++
			} else if isQueued[keyIndex] {
				queuedCount++
			}
		}
		isQueued, isUsed = isQueued[keyCounts[index]:], isUsed[keyCounts[index]:]
		if isRetry := queuedCount > 0 && queuedCount+usedCount == keyCounts[index]; isRetry || keyCounts[index] == 0 {
			transaction.capacityErr = nil
		} else if usedCount == 0 && err == nil && ledgerTime <= transaction.Expiry {
			s.refuseTransaction(*transaction, transaction.capacityErr)
		}
	}
}
