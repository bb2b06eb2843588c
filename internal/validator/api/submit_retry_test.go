package api

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// certifyAndCache submits and commits transactions, and waits until their outcomes are cached.
func (f *fixture) certifyAndCache(transactions ...*protocol.Transaction) {
	f.t.Helper()
	f.post("", transactions...)
	f.commitBlock(f.takeQueue(len(transactions))...)
	last := transactions[len(transactions)-1]
	require.WaitUntil(f.t, "the outcomes are cached", func() bool {
		_, isCached := f.server.waiters.outcomes.Get(last.EntryKey(last.EntryCount() - 1))
		return isCached
	})
}

func forgeSignature(transaction *protocol.Transaction) *protocol.Transaction {
	encoded := bytes.Clone(transaction.Encoded)
	encoded[len(encoded)-20] ^= 1
	return &protocol.Transaction{Encoded: encoded}
}

func TestCachedRetryEqualsTheLedgersAnswer(t *testing.T) {
	f := newFixture(t)
	settled, overdraft := f.newTransfer(1), f.newTransfer(devnet.InitialBalance+1)
	original := f.sign(startTime+blockInterval, settled, overdraft)
	f.certifyAndCache(original)
	conflicting := settled
	conflicting.Amount++
	retries := []*protocol.Transaction{original, forgeSignature(original), f.sign(farExpiry, overdraft), f.sign(farExpiry, conflicting), f.sign(farExpiry, settled, f.newTransfer(1))}
	f.commitBlock(f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment))

	uncached := newFixture(t)
	uncached.commitBlock(original)
	uncached.commitBlock()
	uncached.commitBlock(f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment))
	f.commitBlock()
	expected := decodeReply[client.SubmitResponse](uncached, uncached.post("", retries...)).Results
	expectEqual(t, "result of the overdraft", expected[1].Result, protocol.ResultInsufficientFunds)
	expectEqual(t, "code of the forged copy", expected[2].Code, client.CodeInvalidSignature)
	expectEqual(t, "code of the conflict", expected[5].Code, client.CodeIDConflict)
	expectEqual(t, "code of the new transfer", expected[7].Code, client.CodeUnauthorizedKey)
	// The second request finds every valid signature cached.
	for range 2 {
		if actual := decodeReply[client.SubmitResponse](f, f.post("", retries...)).Results; !slices.Equal(actual, expected) {
			t.Errorf("outcomes are %+v, expected %+v", actual, expected)
		}
	}
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 0)
}

func TestCachedRetryNeedsNoCapacityAndNoWaiter(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	f.certifyAndCache(transaction)
	f.server.limits.operator.waiters.tryAcquire(maxSharedWaiters)
	for _, capacityErr := range []error{nil, ErrFirmQuota} {
		f.backend.update(func() { f.backend.capacityErr = capacityErr })
		expectEqual(t, "position", (<-f.startSubmit(transaction)).Position, protocol.Position{Height: 1})
	}
}

func TestCachedSignatureOfAPendingTransactionBypassesNoCheck(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	for range 2 {
		expectEqual(t, "status", decodeReply[client.SubmitResponse](f, f.post("", transaction)).Results[0].Status, client.StatusPending)
		f.expectProblem(f.post("", forgeSignature(transaction)), client.CodeInvalidSignature)
		// Only the backend can tell whether it still holds these bytes.
		expectEqual(t, "queued transactions", len(f.takeQueue(0)), 1)
	}
	f.commitBlock(f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment))
	f.expectProblem(f.post("", transaction), client.CodeUnauthorizedKey)
}

func TestCachedRetryNeedsTheFirmsCurrentAccessKey(t *testing.T) {
	f := newFixture(t)
	transaction := f.sign(farExpiry, f.newTransfer(1))
	f.certifyAndCache(transaction)
	owner, other := f.connectTLS(f.secrets.Firms[0].Access), f.connectTLS(f.secrets.Firms[1].Access)
	retry := func(endpoint *client.Endpoint) reply {
		return f.request(endpoint, submitPath, strings.NewReader(encodeBody(transaction)))
	}
	f.expectProblem(retry(other), client.CodeForbidden)
	expectEqual(t, "status", decodeReply[client.SubmitResponse](f, retry(owner)).Results[0].Status, client.StatusSettled)
	f.commitBlock(f.signRevocation(protocol.RoleAccess, f.secrets.Firms[0].Access))
	f.expectProblem(retry(owner), client.CodeUnauthenticated)
}

func TestUnapprovedGroupDoesNotRevealACachedID(t *testing.T) {
	f := newFixture(t)
	ownUsed, used := f.sign(farExpiry, f.newTransfer(1)), f.signAsFirm1()
	f.certifyAndCache(ownUsed, used)
	for _, ownID := range []protocol.TransferID{ownUsed.EntryKey(0).ID, f.newID()} {
		expectEqual(t, "answer for a cached ID", f.probeID(used.EntryKey(0).ID, ownID), f.probeID(f.newID(), ownID))
	}
}

func TestLargeRetryWithAShortWaitGetsItsResultsDuringOverload(t *testing.T) {
	f := newFixture(t)
	var transactions []*protocol.Transaction
	for range 100 {
		transactions = append(transactions, f.sign(farExpiry, f.newTransfer(1)))
	}
	f.certifyAndCache(transactions[1:]...)
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	f.expectProblem(f.post("?wait_ms=2000", transactions...), client.CodeRateLimited)
	results := decodeReply[client.SubmitResponse](f, f.post("?wait_ms=500", transactions...)).Results
	expectEqual(t, "code of the new transfer", results[0].Code, client.CodeRateLimited)
	expectEqual(t, "status of the last retry", results[99].Status, client.StatusSettled)
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 0)
}

func TestShortWaitLowersTheLimitOfQueueDelay(t *testing.T) {
	for wait, expected := range map[time.Duration]time.Duration{
		0: 500 * time.Millisecond, time.Millisecond: 100 * time.Millisecond, time.Second: 250 * time.Millisecond, time.Minute: 500 * time.Millisecond,
	} {
		expectEqual(t, "limit with a wait of "+wait.String(), computeMaxQueueDelay(submitQueueTimeout, wait), expected)
	}
	f := newFixture(t)
	pool := f.server.submitWorkers
	oldest := &fairqueue.Item[queuedRequest]{Value: queuedRequest{arrivalTime: time.Now().Add(-pool.queueTimeout / 9)}}
	pool.mutex.Lock()
	new(fairqueue.Queue[struct{}, queuedRequest]).PushToFlow(&f.server.limits.operator.submitQueue, callerWeight, oldest)
	pool.mutex.Unlock()
	f.expectProblem(f.post("?wait_ms=500", f.sign(farExpiry, f.newTransfer(1))), client.CodeOverloaded)
}

// delayQueue makes the oldest request of queue seem to have waited for the pool's whole timeout.
func (f *fixture) delayQueue(queue *workQueue) {
	pool := f.server.submitWorkers
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	oldest := &fairqueue.Item[queuedRequest]{Value: queuedRequest{arrivalTime: time.Now().Add(-pool.queueTimeout)}}
	new(fairqueue.Queue[struct{}, queuedRequest]).PushToFlow(queue, callerWeight, oldest)
}

func TestSettledRetryGetsItsResultWhileTheWorkersAreSaturated(t *testing.T) {
	f := newFixture(t)
	settled, unsent := f.sign(farExpiry, f.newTransfer(1)), f.sign(farExpiry, f.newTransfer(1))
	f.certifyAndCache(settled)
	f.delayQueue(&f.server.limits.operator.submitQueue)
	results := decodeReply[client.SubmitResponse](f, f.post("?wait_ms=500", unsent, forgeSignature(settled), settled)).Results
	expectEqual(t, "code of the new transfer", results[0].Code, client.CodeOverloaded)
	expectEqual(t, "code of the forged copy", results[1].Code, client.CodeOverloaded)
	expectEqual(t, "position of the retry", results[2].Position, protocol.Position{Height: 1})
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 0)

	f.expectProblem(f.post("?wait_ms=5000", settled), client.CodeOverloaded)
	f.delayQueue(&f.server.limits.operator.retryQueue)
	f.expectProblem(f.post("?wait_ms=500", settled), client.CodeOverloaded)
}

func TestCachesAreActiveOnlyAfterARequestWithoutItsOutcome(t *testing.T) {
	f := newFixture(t)
	settleTransfer := func() {
		outcomes := f.startSubmit(f.sign(farExpiry, f.newTransfer(1)))
		f.commitBlock(f.takeQueue(1)...)
		expectEqual(t, "status", (<-outcomes).Status, client.StatusSettled)
	}
	settleTransfer()
	expectEqual(t, "activity of the cache", f.server.waiters.outcomes.IsActive(), false)

	ctx, cancel := context.WithCancel(t.Context())
	abandoned := listEncodings([]*protocol.Transaction{f.sign(farExpiry, f.newTransfer(1))})
	_ = f.operator.Submit(ctx, abandoned, client.SubmitOptions{Wait: time.Minute, OnAcknowledge: cancel}, func(client.Outcome) {})
	f.takeQueue(1)
	require.WaitUntil(t, "the request has ended", f.server.waiters.expectsRetries)
	settleTransfer()
	expectEqual(t, "activity of the cache after a cancelled request", f.server.waiters.outcomes.IsActive(), true)
}

func TestLateQueueAnswersAMembersSmallRetryAndAdmitsItsRevocation(t *testing.T) {
	f := newFixture(t)
	settled, member := f.sign(farExpiry, f.newTransfer(1)), f.connectTLS(f.secrets.Firms[0].Access)
	f.certifyAndCache(settled)
	f.delayQueue(&f.server.limits.getFirmLimits(0).submitQueue)
	post := func(transaction *protocol.Transaction) reply {
		return f.request(member, submitPath, strings.NewReader(encodeBody(transaction)), "Prefer", client.PreferResults)
	}
	f.expectProblem(post(f.sign(farExpiry, f.newTransfer(1))), client.CodeOverloaded)
	expectEqual(t, "status of the retry", decodeReply[client.SubmitResponse](f, post(settled)).Results[0].Status, client.StatusSettled)
	revocation := post(f.signRevocation(protocol.RolePayment, f.secrets.Firms[0].Payment))
	expectEqual(t, "status of the revocation", decodeReply[client.SubmitResponse](f, revocation).Results[0].Status, client.StatusPending)
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 1)
}
