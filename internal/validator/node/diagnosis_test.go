package node_test

import (
	"math"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The validator has no data directory, and the ledger advances normally.
func TestDiagnosisOfAnEmptyValidatorDoesNotAdviseAbandoningTheBeaconKey(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		s.withheldHistoryHeight.Store(math.MaxUint64)
		s.Restart(syncingValidator, func(_ protocol.ValidatorID, options *node.Options) {
			options.FS = memfs.New()
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				return &blockWithholder{Messenger: inner, test: s}
			}
		})
		if blockCount, _ := s.MeasureBlockGaps(0, 6*nodetest.RoundInterval); blockCount < 5 {
			s.t.Fatalf("%d blocks were certified, expected at least 5", blockCount)
		}
		var diagnosis client.Diagnosis
		require.NoError(s.t, s.Endpoints[syncingValidator].Get(s.t.Context(), "/v1/diagnosis", nil, &diagnosis))
		for _, cause := range diagnosis.Causes {
			if strings.Contains(cause, "abandon-beacon-key") {
				s.t.Errorf("diagnosis has cause %q, expected none about the beacon key", cause)
			}
		}
	})
}
