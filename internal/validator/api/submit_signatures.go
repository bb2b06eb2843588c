package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/signature"
)

const (
	// signatureChunkLength is long enough for the full gain of batch verification, and short enough that a
	// large request yields the worker to others about every 10 ms.
	signatureChunkLength = 1024
	// A waiting request with under maxSharedSignatures shares its verification with the caller's requests of the next sharingDelay,
	// if those are on average under maxSharingGap apart. One signature alone costs three times its part of a batch.
	maxSharedSignatures = 64
	sharingDelay        = 5 * time.Millisecond
	maxSharingGap       = sharingDelay / 3
)

// verifySignatures refuses the candidates with an invalid signature or approval, and returns the others. It may release the worker.
func (s *submission) verifySignatures(candidates []candidate, willWait bool) ([]candidate, error) {
	unverified := slices.DeleteFunc(slices.Clone(candidates), func(transaction candidate) bool { return transaction.capacityErr != nil })
	if err := s.verifyApprovals(unverified); err != nil {
		return nil, err
	}
	findInvalid := signature.FindInvalid
	if willWait && len(unverified) < maxSharedSignatures && !areOperations(unverified) {
		findInvalid = s.findInvalidShared
	}
	items := make([]signature.Item, 0, min(len(unverified), signatureChunkLength))
	for chunk := range slices.Chunk(unverified, signatureChunkLength) {
		if len(items) > 0 {
			if err := s.worker.yield(s.request.Context()); err != nil {
				return nil, err
			}
		}
		items = items[:0]
		for _, transaction := range chunk {
			items = append(items, signature.NewTransactionItem(s.server.network, transaction.Transaction))
		}
		var invalidIndexes []int
		if s.usesCaches {
			invalidIndexes = s.server.signatures.FindInvalid(items, findInvalid)
		} else {
			invalidIndexes = findInvalid(items)
		}
		for _, index := range invalidIndexes {
			s.refuseTransaction(chunk[index], newProblem(wire.CodeInvalidSignature, "the signature does not verify under key %s", chunk[index].PublicKey))
		}
	}
	return slices.DeleteFunc(candidates, func(transaction candidate) bool {
		return s.outcomes[transaction.offset].Status == wire.StatusRefused
	}), nil
}

// signatureSharing joins the signatures of one caller's requests. Callers share nothing, so invalid signatures delay only their sender.
type signatureSharing struct {
	mutex       sync.Mutex
	open        *sharedVerification // or nil
	arrivalTime time.Time
	// meanOverlap is the moving average of the time from a request's arrival until sharingDelay after the previous one.
	meanOverlap time.Duration
}

// sharedVerification is one call of signature.FindInvalid, which the request with the first item makes.
type sharedVerification struct {
	items          []signature.Item
	invalidIndexes []int
	isVerified     bool
	done           chan struct{}
}

// addItems returns the verification that has items from offset on, or nil if requests are too rare to share one.
func (s *signatureSharing) addItems(items []signature.Item, now time.Time) (_ *sharedVerification, offset int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.meanOverlap += (sharingDelay - min(now.Sub(s.arrivalTime), sharingDelay) - s.meanOverlap) / 8
	s.arrivalTime = now
	if s.open == nil || len(s.open.items) >= signatureChunkLength {
		if s.meanOverlap < sharingDelay-maxSharingGap {
			return nil, 0
		}
		s.open = &sharedVerification{done: make(chan struct{})}
	}
	offset = len(s.open.items)
	s.open.items = append(s.open.items, items...)
	return s.open, offset
}

// runVerification ends the additions to shared, and verifies its items.
func (s *signatureSharing) runVerification(shared *sharedVerification) {
	defer close(shared.done)
	s.mutex.Lock()
	if s.open == shared {
		s.open = nil
	}
	s.mutex.Unlock()
	shared.invalidIndexes, shared.isVerified = signature.FindInvalid(shared.items), true
}

// findInvalidShared has the result of signature.FindInvalid. It may release the worker.
func (s *submission) findInvalidShared(items []signature.Item) (invalidIndexes []int) {
	if len(items) == 0 {
		return nil
	}
	sharing := &s.limits.signatures
	shared, offset := sharing.addItems(items, time.Now())
	switch {
	case shared == nil:
		return signature.FindInvalid(items)
	case offset == 0:
		// Other requests need the result even if this one is cancelled. Without cancellation, runBlocking cannot fail.
		_ = s.worker.runBlocking(context.WithoutCancel(s.request.Context()), func() error {
			time.Sleep(sharingDelay)
			return nil
		})
		sharing.runVerification(shared)
	default:
		s.worker.release()
		if <-shared.done; !shared.isVerified {
			panic(errors.New("the request that verified the shared signatures panicked"))
		}
	}
	for _, index := range shared.invalidIndexes {
		if index >= offset && index < offset+len(items) {
			invalidIndexes = append(invalidIndexes, index-offset)
		}
	}
	return invalidIndexes
}
