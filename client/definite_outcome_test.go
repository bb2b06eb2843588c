package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func expectUnknownOutcome(t *testing.T, outcome client.Outcome, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrOutcomeUnknown) || outcome.Status != client.StatusPending {
		t.Errorf("the outcome is %s with error %v, expected an unknown outcome", outcome.Status, err)
	}
}

func TestDialErrorOfAProbeDoesNotRefuseOpenRequests(t *testing.T) {
	runFaultyLedger(t, 1, func(t *testing.T, l *faultyLedger) {
		l.schedule(time.Second, func() { l.links[0] = linkDropsPackets })
		outcome, err := l.send(testTransfer, 15*time.Second)
		expectUnknownOutcome(t, outcome, err)
	})
}

func TestRetryIsNotRefusedAfterASharedTransactionSettled(t *testing.T) {
	runFaultyLedger(t, 1, func(t *testing.T, l *faultyLedger) {
		transfers := newTransfers(3)
		var others sync.WaitGroup
		for _, other := range transfers[1:] { // the first has its own transaction
			others.Go(func() { require.Value(l.send(other, time.Minute)) })
			time.Sleep(time.Millisecond)
		}
		outcome, err := l.send(transfers[0], time.Second)
		expectUnknownOutcome(t, outcome, err)
		others.Wait()
		time.Sleep(time.Second)
		l.update(func() { l.links[0] = linkRefusesConnections })
		outcome, err = l.send(transfers[0], time.Second)
		expectUnknownOutcome(t, outcome, err)
	})
}

func TestUnknownOutcomeSurvivesPruning(t *testing.T) {
	runFaultyLedger(t, 1, func(t *testing.T, l *faultyLedger) {
		outcome, err := l.send(testTransfer, time.Second)
		expectUnknownOutcome(t, outcome, err)
		time.Sleep(time.Hour)
		for transfers := range slices.Chunk(newTransfers(70_000), 1000) {
			require.Value(l.client.Sign(transfers...))
		}
		l.update(func() { l.links[0] = linkRefusesConnections })
		outcome, err = l.send(testTransfer, time.Second)
		expectUnknownOutcome(t, outcome, err)
	})
}

func TestReturnWithAnUnknownOutcomeStaysUnknownWithoutItsProof(t *testing.T) {
	runFaultyLedger(t, 1, func(t *testing.T, l *faultyLedger) {
		outcome, err := l.send(testTransfer, time.Second)
		expectUnknownOutcome(t, outcome, err)
		outcome, err = l.client.SendReturn(t.Context(), client.Return{ID: testTransfer.ID})
		expectUnknownOutcome(t, outcome, err)
	})
}

func TestSubmitRefusesNoTransferOfATransactionThatItRepeats(t *testing.T) {
	for _, laterFault := range []linkFault{linkWorks, linkRefusesConnections} {
		runFaultyLedger(t, 1, func(t *testing.T, l *faultyLedger) {
			transfers := newTransfers(2)
			transfers[0].Credit, transfers[1].Credit = closedAccount, closedAccount
			l.update(func() { l.links[0] = linkLosesResponses })
			outcome, err := l.send(transfers[1], time.Second)
			expectUnknownOutcome(t, outcome, err)
			l.update(func() { l.links[0] = linkWorks })
			l.schedule(5*time.Second, func() { l.isAccountOpen, l.links[0] = true, laterFault })
			outcomes := l.submit(transfers, 15*time.Second)
			if outcomes[0].Status != outcomes[1].Status || outcomes[0].Status == client.StatusRefused {
				t.Errorf("the outcomes are %s and %s, expected equal ones that are not refused", outcomes[0].Status, outcomes[1].Status)
			}
		})
	}
}

func TestCancelledCallDoesNotGetAnotherTransfersCode(t *testing.T) {
	// The timeouts surround the time at which the refusal arrives.
	for timeout := 30 * time.Millisecond; timeout < 60*time.Millisecond; timeout += 250 * time.Microsecond {
		runFaultyLedger(t, 1, func(t *testing.T, l *faultyLedger) {
			transfers := newTransfers(4)
			transfers[2].Credit = closedAccount
			var calls sync.WaitGroup
			for index, transfer := range transfers { // the first has its own transaction
				calls.Go(func() {
					outcome, err := l.send(transfer, timeout-time.Duration(index)*time.Millisecond)
					if index != 2 && (outcome.Code == client.CodeUnknownCreditAccount || client.GetCode(err) == client.CodeUnknownCreditAccount) {
						t.Errorf("with a timeout of %s, a valid transfer has error %v", timeout, err)
					}
				})
				time.Sleep(time.Millisecond)
			}
			calls.Wait()
		})
	}
}

func TestTransfersSettleWhileLedgerTimeIsAhead(t *testing.T) {
	runFaultyLedger(t, 1, func(t *testing.T, l *faultyLedger) {
		jump := func() { l.update(func() { l.ledgerTime += protocol.Time(4 * time.Hour.Milliseconds()) }) }
		transfers := newTransfers(4)
		jump()
		if _, err := l.send(transfers[0], time.Minute); err != nil {
			t.Errorf("Send has error %v, expected none", err)
		}
		if outcomes := l.submit(transfers[1:2], time.Minute); outcomes[0].Status != client.StatusSettled {
			t.Errorf("a transaction of Sign is %s, expected settled", outcomes[0].Status)
		}
		jump()
		transfers[2].Credit = closedAccount
		if outcome, _ := l.send(transfers[2], time.Minute); outcome.Code != client.CodeUnknownCreditAccount {
			t.Errorf("a transfer to a closed account is %+v, expected its refusal", outcome)
		}
		deadline := protocol.Time(time.Now().Add(time.Second).UnixMilli())
		if transaction := require.Value(l.client.SignWithDeadline(deadline, transfers[3])); transaction.Expiry != deadline {
			t.Errorf("the expiry is %d, expected the deadline %d", transaction.Expiry, deadline)
		}
	})
}

// Each caller repeats its transfers while their outcome is unknown, as docs/api.md says, and then believes the answer.
func TestNoTransferThatWasReportedAsUnpaidSettles(t *testing.T) {
	require.SkipInShortMode(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFaultyLedger(t, 1+int(seed%3), func(t *testing.T, l *faultyLedger) {
				random := rand.New(rand.NewPCG(seed, 0))
				const duration = time.Minute
				l.scheduleRandomFaults(random, duration)
				var finalOutcomes sync.Map
				var callers sync.WaitGroup
				for startTime := time.Now(); time.Since(startTime) < duration; time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second)))) {
					for range 1 + random.IntN(4) {
						callerRandom := rand.New(rand.NewPCG(seed, random.Uint64()))
						callers.Go(func() { l.runCaller(callerRandom, &finalOutcomes) })
					}
				}
				callers.Wait()
				time.Sleep(time.Minute)
				counts := make(map[bool]int)
				for id, value := range finalOutcomes.Range {
					outcome, isSettled := value.(client.Outcome), l.isSettled(id.(protocol.TransferID))
					if counts[isSettled]++; isSettled != (outcome.Status == client.StatusSettled) {
						t.Errorf("%s was reported as %s (%s), but isSettled is %t", id, outcome.Status, outcome.Detail, isSettled)
					}
				}
				if len(counts) < 2 {
					t.Errorf("the counts by isSettled are %v, expected transfers of both kinds", counts)
				}
			})
		})
	}
}

func (l *faultyLedger) scheduleRandomFaults(random *rand.Rand, duration time.Duration) {
	for delay := time.Duration(0); delay < duration; delay += time.Duration(random.Int64N(int64(8 * time.Second))) {
		linkIndex, fault, isHalted, isAccountOpen := random.IntN(len(l.links)), linkFault(random.IntN(int(linkFaultCount)+2)), random.IntN(4) == 0, random.IntN(3) == 0
		l.schedule(delay, func() {
			l.links[linkIndex], l.isHalted, l.isAccountOpen = fault%linkFaultCount, isHalted, isAccountOpen
		})
	}
	l.schedule(duration, func() { l.links, l.isHalted = make([]linkFault, len(l.links)), false })
}

// runCaller pays one transfer with Send or Submit. With Submit, it adds a new transfer to some of its retries.
func (l *faultyLedger) runCaller(random *rand.Rand, finalOutcomes *sync.Map) {
	transfer, usesSubmit := testTransfer, random.IntN(3) == 0
	if random.IntN(3) == 0 {
		transfer.Credit = closedAccount
	}
	var open []protocol.Transfer
	for addedCount := 0; addedCount == 0 || len(open) > 0; {
		if addedCount == 0 || usesSubmit && addedCount < 3 {
			transfer.ID, addedCount = client.NewTransferID(), addedCount+1
			open = append(open, transfer)
		}
		timeout := 10 * time.Millisecond << random.IntN(13)
		var outcomes []client.Outcome
		if usesSubmit {
			outcomes = l.submit(open, timeout)
		} else {
			outcome, _ := l.send(open[0], timeout) // the error only repeats the status
			outcomes = append(outcomes, outcome)
		}
		for _, outcome := range outcomes {
			if outcome.Status != client.StatusPending {
				finalOutcomes.Store(outcome.ID, outcome)
				open = slices.DeleteFunc(open, func(transfer protocol.Transfer) bool { return transfer.ID == outcome.ID })
			}
		}
		time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
	}
}
