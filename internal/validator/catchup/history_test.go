package catchup

import (
	"testing"
	"testing/synctest"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestValidatorWithGapAdvertisesStoredHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := newChain(t, []int{0, 0, 0}, 0)
		cluster, fetchers := startFetchers(t, 2, wanConditions)
		damaged := history.newReplica(1).newConfig(fetchers[1])
		damaged.GetStoredHeight = func() uint64 { return 3 }
		NewSyncer(damaged)
		heights := make(chan uint64)
		cluster.Transports[0].Handle(transport.Fetch, func(_ protocol.ValidatorID, data []byte) {
			var reply Message
			_ = codec.Decode(data, &reply)
			heights <- reply.height
		})
		cluster.Transports[0].Send(transport.Fetch, 1, codec.Encode(&Message{messageType: typeHeightQuery}))
		if height := <-heights; height != 3 {
			t.Errorf("advertised height is %d, expected 3", height)
		}
	})
}
