package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRequestsOfManySmallValidatorsCannotFillTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		messenger := new(countingMessenger)
		n := &node{messenger: messenger, messages: newSkewedQueue(), responses: newResponseLimiter()}
		n.metrics = newMetrics(&n.replica)
		trySend := func(peer protocol.ValidatorID, message consensus.Message) bool {
			count := messenger.messageCount.Load()
			n.performAction(t.Context(), consensus.Send{To: []protocol.ValidatorID{peer}, Message: message})
			return messenger.messageCount.Load() > count
		}
		quorum := &consensus.CommitteeQuorum{Quorum: protocol.CommitteeQuorum{Votes: make([]protocol.CommitteeSignature, 60)}}
		// The core answers 8 such requests of each peer in a second.
		const secondCount = 5
		floodBytes := 0
		for second := range secondCount {
			for range 8 {
				time.Sleep(time.Second / 8)
				for peer := range protocol.ValidatorID(faultyCount) {
					if trySend(peer, quorum) {
						floodBytes += len(consensus.EncodeMessage(quorum))
					}
				}
			}
			if !trySend(faultyCount, quorum) || !trySend(0, new(consensus.Request)) {
				t.Fatalf("second %d: a response to an honest validator, or a message that is no response, was dropped", second)
			}
		}
		if limit := 2*responseBytesPerSecond*secondCount + faultyCount*peerResponseBurstBytes; floodBytes > limit {
			t.Errorf("the faulty validators got %d bytes in %d s, expected at most %d", floodBytes, secondCount, limit)
		}
	})
}
