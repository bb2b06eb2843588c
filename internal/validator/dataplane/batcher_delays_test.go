package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// newTestCoreAfterBlocks has applied a block of each of proposers, and each block starts a turn.
func newTestCoreAfterBlocks(proposers ...protocol.ValidatorID) *Core {
	c := newTestCore(128, 1)
	c.chain.head.RoundInterval = 250 * time.Millisecond
	for _, proposer := range proposers {
		c.applyTestBlock(proposer)
	}
	return c
}

func TestForwardGoesToThePreviousBatcherIfTheCurrentOneIsClearlySlower(t *testing.T) {
	const previousID, currentID, nextID = 1, 2, 3
	for name, test := range map[string]struct {
		delayMillis map[protocol.ValidatorID]uint16
		expectedID  protocol.ValidatorID
	}{
		"no notice":               {nil, currentID},
		"only the current one":    {map[protocol.ValidatorID]uint16{currentID: 60}, previousID},
		"similar delays":          {map[protocol.ValidatorID]uint16{previousID: 100, currentID: 200}, currentID},
		"different delays":        {map[protocol.ValidatorID]uint16{previousID: 100, currentID: 300}, previousID},
		"all but the current one": {map[protocol.ValidatorID]uint16{previousID: 300, nextID: 300, 4: 300}, currentID},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCoreAfterBlocks(previousID, currentID, nextID)
			for id, delayMillis := range test.delayMillis {
				c.handleMessage(id, &DelayNotice{DelayMillis: delayMillis})
			}
			c.Handle(c.now, TransactionSubmitted{Transaction: newTestTransaction(1, 0, 500)})
			if _, recipients := takeMessages[*Forward](c.environment); !slices.Equal(recipients, []protocol.ValidatorID{test.expectedID}) {
				t.Errorf("the forward went to %v, expected validator %d", recipients, test.expectedID)
			}
		})
	}
}

func TestDelayNoticeCoversOneTermOfItsSender(t *testing.T) {
	const slowID = 9
	c := newTestCoreAfterBlocks(1, 2)
	// The notice precedes the block that gives its sender the role, and a shorter one follows it.
	c.handleMessage(slowID, &DelayNotice{DelayMillis: 200})
	c.handleMessage(slowID, &DelayNotice{DelayMillis: 1})
	var batchers []protocol.ValidatorID
	for _, proposer := range []protocol.ValidatorID{slowID, 3, 4, slowID, 5} {
		c.applyTestBlock(proposer)
		batchers = append(batchers, c.forwarder.selectBatcher(isAnyPeer).id)
	}
	if expected := []protocol.ValidatorID{2, 2, 3, 4, slowID}; !slices.Equal(batchers, expected) {
		t.Errorf("the batchers were %v, expected %v", batchers, expected)
	}
}

func TestOnlyASlowBatcherStatesItsDelay(t *testing.T) {
	for name, test := range map[string]struct {
		proposer       protocol.ValidatorID
		timerMillis    []time.Duration
		expectedMillis []uint16
	}{
		"no batcher":     {1, []time.Duration{50}, nil},
		"short delay":    {0, []time.Duration{10}, nil},
		"changing delay": {0, []time.Duration{50, 100, 200, 50}, []uint16{50, 200}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCoreAfterBlocks(1, 2, test.proposer)
			for _, millis := range test.timerMillis {
				for range 32 {
					c.recordTimerDelay(millis * time.Millisecond)
					c.maintainRouting()
				}
			}
			notices, _ := takeMessages[*DelayNotice](c.environment)
			var statedMillis []uint16
			for _, notice := range notices {
				statedMillis = append(statedMillis, notice.DelayMillis)
			}
			if !slices.Equal(statedMillis, test.expectedMillis) {
				t.Errorf("it stated %v ms, expected %v", statedMillis, test.expectedMillis)
			}
		})
	}
}

func TestReplacementOfASlowBatcherTakesForwardsForOneMoreTurn(t *testing.T) {
	for delayMillis, expected := range map[uint16][]bool{0: {true, false, false}, 200: {true, true, false}} {
		c := newTestCoreAfterBlocks(0, 1, 2)
		c.handleMessage(1, &DelayNotice{DelayMillis: delayMillis})
		var areQueued []bool
		for fingerprint := range uint64(len(expected)) {
			c.maintainRouting()
			c.handleMessage(5, &Forward{Transactions: []*Transaction{newTestTransaction(fingerprint, 5, 500)}})
			areQueued = append(areQueued, c.queue.hasTransaction(fingerprint))
			c.applyTestBlock(4)
		}
		if !slices.Equal(areQueued, expected) {
			t.Errorf("after a notice of %d ms, the turns' forwards are queued: %v, expected %v", delayMillis, areQueued, expected)
		}
	}
}

func TestCertifiedTurnAvoidsASlowBatcherBeforeItsBlockIsApplied(t *testing.T) {
	c := newTestCoreAfterBlocks(1, 2, 3)
	c.handleMessage(3, &DelayNotice{DelayMillis: 200})
	c.chain.recordCertificate(c.now, c.chain.head.Height+1)
	if batcher := c.forwarder.selectBatcher(isAnyPeer); batcher.id != 2 {
		t.Errorf("validator %d is the batcher, expected 2", batcher.id)
	}
}
