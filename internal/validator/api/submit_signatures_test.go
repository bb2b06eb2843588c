package api

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOnlyFrequentRequestsShareAVerification(t *testing.T) {
	for gap, expectsSharing := range map[time.Duration]bool{time.Millisecond: true, 2 * time.Millisecond: false, time.Second: false} {
		var sharing signatureSharing
		var shared *sharedVerification
		for index, startTime := 0, time.Now(); index < 100; index++ {
			shared, _ = sharing.addItems(make([]signature.Item, 1), startTime.Add(time.Duration(index)*gap))
		}
		expectEqual(t, "sharing at a gap of "+gap.String(), shared != nil, expectsSharing)
	}
}

func TestSharedVerificationReturnsEachRequestsOwnInvalidSignatures(t *testing.T) {
	f := newFixture(t)
	valid := signature.NewTransactionItem(f.network, f.sign(farExpiry, f.newTransfer(1)))
	invalid := valid
	invalid.Digest[0] ^= 1
	synctest.Test(t, func(t *testing.T) {
		limits, pool := new(callerLimits), &workerPool{queueTimeout: time.Minute, freeCount: 1}
		var requests sync.WaitGroup
		// More than signatureChunkLength items arrive within one sharingDelay.
		for requestIndex := range 500 {
			items, expected := []signature.Item{valid, valid, valid}, []int(nil)
			if requestIndex%7 == 0 {
				items[requestIndex%3], expected = invalid, []int{requestIndex % 3}
			}
			requests.Go(func() {
				b := &submission{call: &call{caller: caller{limits: limits}, request: new(http.Request)}}
				defer b.worker.release()
				if err := b.worker.acquire(t.Context(), pool, &limits.submitQueue); err != nil {
					t.Error(err)
				}
				if actual := b.findInvalidShared(items); !slices.Equal(actual, expected) {
					t.Errorf("request %d has the invalid indexes %v, expected %v", requestIndex, actual, expected)
				}
			})
		}
		startTime := time.Now()
		requests.Wait()
		expectEqual(t, "duration", time.Since(startTime), sharingDelay)
		expectEqual(t, "free workers", pool.freeCount, 1)
	})
}

func TestConcurrentSmallRequestsQueueOnlyValidSignatures(t *testing.T) {
	f := newFixture(t)
	const requestCount = 100
	requests := make([][]*protocol.Transaction, requestCount)
	for index := range requests {
		requests[index] = []*protocol.Transaction{forgeSignature(f.sign(farExpiry, f.newTransfer(1))), f.sign(farExpiry, f.newTransfer(1))}
	}
	var outcomes []<-chan client.Outcome
	for _, transactions := range requests {
		outcomes = append(outcomes, f.startSubmit(transactions...))
	}
	for _, reported := range outcomes {
		expectEqual(t, "code of the forged transaction", (<-reported).Code, client.CodeInvalidSignature)
	}
	queue := f.takeQueue(requestCount)
	expectEqual(t, "queued transactions", len(queue), requestCount)
	f.commitBlock(queue...)
	for _, reported := range outcomes {
		expectEqual(t, "status of the valid transaction", (<-reported).Status, client.StatusSettled)
	}
}
