package dataplane

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func isAnyPeer(*peer) bool { return true }

// newTestForwarder has seen blocks of validators 1, 2 and 3.
func newTestForwarder() *forwarder {
	f := newForwarder(newTestEnvironment(8, 1))
	for id := range protocol.ValidatorID(3) {
		f.applyTestBlock(id + 1)
	}
	return f
}

func TestOneMissedDeadlineReturnsAllForwardsOfThatBatcher(t *testing.T) {
	f := newTestForwarder()
	batcher := f.selectBatcher(1, isAnyPeer)
	var sent []*submission
	for fingerprint := range uint64(3) {
		sent = append(sent, &submission{Transaction: newTestTransaction(fingerprint, 0, 500)})
		f.forwardSubmission(sent[fingerprint], batcher)
		f.now += time.Second
	}
	sent[0].isForwarded = false // A batch has it.
	if overdue := f.takeOverdue(time.Second); batcher.id != 2 || len(overdue) > 0 {
		t.Fatalf("validator %d is the batcher and %d forwards are overdue, expected 2 and 0", batcher.id, len(overdue))
	}
	if overdue := f.takeOverdue(time.Second + 1); !slices.Equal(overdue, sent[1:]) || f.selectBatcher(1, isAnyPeer).id != 3 {
		t.Errorf("%d forwards are overdue, expected 2 and a substitute batcher", len(overdue))
	}
}

func TestForwardsShareDatagramsAndCopiesDoNot(t *testing.T) {
	f := newTestForwarder()
	for fingerprint := range uint64(3) {
		f.forwardSubmission(&submission{Transaction: newTestTransaction(fingerprint, 0, 500)}, f.findPeer(2))
	}
	var counts []int
	for f.getFlushTime() != never {
		f.flush(0)
		messages, _ := takeMessages[*Forward](f.environment)
		counts = append(counts, len(messages))
	}
	if !slices.Equal(counts, []int{2, 2}) {
		t.Errorf("the flushes sent %v datagrams, expected two flushes of two", counts)
	}
}
