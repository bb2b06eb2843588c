package node_test

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// manifestWithholder drops the requests for manifests while isWithheld is set, after they have passed its Messenger's filter.
type manifestWithholder struct {
	transport.Messenger
	isWithheld *atomic.Bool
}

func (w *manifestWithholder) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	const kindOffset = 6
	if channel != transport.Fetch || data[0] != 1 || catchup.Kind(data[kindOffset]) != catchup.KindManifest || !w.isWithheld.Load() {
		w.Messenger.Send(channel, to, data)
	}
}

func TestValidatorThatCatchesUpDuringItsSearchLoadsNoCheckpoint(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		var isWithheld atomic.Bool
		isWithheld.Store(true)
		// The halt keeps the checkpoint available.
		s.Kill(1)
		s.withholdCatchUp()
		path := fmt.Sprint("/v1/blocks/", s.GetStatus(0).Height)
		s.Restart(syncingValidator, func(_ protocol.ValidatorID, options *node.Options) {
			options.FS, options.MinCheckpointLead, options.Logger = memfs.New(), 2*shortEpochRounds, slog.New(s.log)
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				return &blockWithholder{Messenger: &manifestWithholder{inner, &isWithheld}, test: s}
			}
		})
		s.waitUntil("the validator has caught up", func() bool {
			return s.Endpoints[syncingValidator].Get(s.t.Context(), path, nil, new(client.Block)) == nil
		})
		isWithheld.Store(false)
		if time.Sleep(30 * time.Second); s.log.getCount("checkpoint download started") > 0 {
			s.t.Error("a validator that had caught up left consensus for an older checkpoint")
		}
	})
}
