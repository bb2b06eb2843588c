package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestReplayToARestartedValidatorDoesNotSilenceTheSender(t *testing.T) {
	const sender, relay = 2, 1
	c := newTestCore(8, 1)
	c.clockOrigin = uint64(time.Hour.Microseconds())
	// isAccepted delivers one shard of a small batch that the sender cut age ago.
	isAccepted := func(from protocol.ValidatorID, kind Kind, age time.Duration) bool {
		id := erasure.ID{Batcher: sender, Sequence: c.getClockSequence() - uint64(age.Microseconds())}
		header := erasure.Header{ID: id, Length: 3000, ShardCount: 5, HashPrefix: id.Sequence}
		c.reception.handleShard(c.findPeer(from), &ShardMessage{Kind: kind, Shard: erasure.Shard{Header: header}})
		return c.reception.byID[id] != nil
	}
	for age := 50 * time.Second; age > 0; age -= 200 * time.Millisecond {
		isAccepted(relay, KindRelayed, age)
	}
	if c.now += 200 * time.Millisecond; !isAccepted(relay, KindRelayed, 0) {
		t.Fatal("the sender's new broadcast is ignored after the replay")
	}
	// The sender's own shard shows that its clock is slow.
	const clockLag = 30 * time.Second
	if c.now += 200 * time.Millisecond; !isAccepted(sender, KindAssigned, clockLag) {
		t.Fatal("the sender's own shard is ignored")
	}
	if c.now += 200 * time.Millisecond; !isAccepted(relay, KindRelayed, clockLag) {
		t.Error("a relayed broadcast of a sender with a slow clock is ignored")
	}
}
