package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestValidatorCatchesUpIfNoPeerDeliversTheChunks(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		s.withholdsChunks.Store(true)
		s.wipeDisk()
		s.waitForMessage("checkpoint download started")
		endpoint := s.Endpoints[syncingValidator]
		require.NoError(s.t, endpoint.Get(s.t.Context(), "/healthz", nil, new(client.Health)))
		if _, err := s.lookUpPayment(&s.payments[0]); client.GetCode(err) != client.CodeUnavailable || !strings.Contains(err.Error(), "loading the checkpoint") {
			s.t.Errorf("a lookup during the download gives error %v, expected unavailable with its cause", err)
		}
		for _, series := range []string{"dovetail_ready", "dovetail_voting", "dovetail_checkpoint_downloaded_bytes_total"} {
			if value := s.ReadMetric(syncingValidator, series); value != 0 {
				s.t.Errorf("%s is %v during a download without chunks, expected 0", series, value)
			}
		}
		s.waitForMessage("checkpoint download failed, and will continue later")
		if s.requireCompleteValidator(); s.log.getCount("checkpoint download started") != 1 {
			s.t.Errorf("%d downloads interrupted catch-up, expected 1", s.log.getCount("checkpoint download started"))
		}
	})
}

func TestSyncedValidatorReadsHistoryFromItsArchiveAndVotesWithoutIt(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		config, directory := s.GetConfig(syncingValidator), s.t.TempDir()
		config.Archive = &archive.Config{Directory: filepath.Join(directory, "archive"), KeyFile: filepath.Join(directory, "key")}
		require.NoError(s.t, os.WriteFile(config.Archive.KeyFile, []byte(strings.Repeat("5a", 32)), 0o600))
		require.NoError(s.t, os.Mkdir(config.Archive.Directory, 0o700))
		syncEmptyDisk := func() {
			s.Kill(syncingValidator)
			require.NoError(s.t, os.RemoveAll(config.DataDirectory))
			s.Isolate()
			s.withholdCatchUp()
			s.startOnDisk(vfs.OS{})
			s.waitUntilCurrent()
		}
		// The first sync fills the archive from peers. They withhold those blocks from the later ones.
		syncEmptyDisk()
		s.waitForMessage("history is complete")
		archivedHeight := uint64(s.ReadMetric(syncingValidator, "dovetail_history_floor_height"))
		if s.withheldHistoryHeight.Store(archivedHeight + 1); archivedHeight < s.payments[0].Position.Height {
			s.t.Fatalf("the floor is %d, expected it to cover the payment at %v", archivedHeight, s.payments[0].Position)
		}
		time.Sleep(3 * shortEpochRounds * nodetest.RoundInterval)

		require.NoError(s.t, os.Rename(config.Archive.Directory, config.Archive.Directory+".offline"))
		require.NoError(s.t, os.WriteFile(config.Archive.Directory, nil, 0o600))
		syncEmptyDisk()
		if _, err := s.lookUpPayment(&s.payments[0]); client.GetCode(err) != client.CodeUnavailable {
			s.t.Errorf("without the archive an old payment gives error %v, expected unavailable", err)
		}
		s.Isolate(1)
		if blockCount, _ := s.MeasureBlockGaps(0, 10*nodetest.RoundInterval); blockCount < 5 {
			s.t.Errorf("%d blocks were certified with its vote, expected at least 5", blockCount)
		}
		s.Isolate()
		require.NoError(s.t, os.Remove(config.Archive.Directory))
		require.NoError(s.t, os.Rename(config.Archive.Directory+".offline", config.Archive.Directory))
		s.requireCompleteValidator()
		if entries := require.Value(os.ReadDir(filepath.Join(config.DataDirectory, "history"))); len(entries) > 0 {
			s.t.Errorf("history/ has %v, expected no local copy", entries)
		}
	})
}

// Peers have such blocks only in their archives, which may be down.
func TestValidatorLoadsANearCheckpointIfNoPeerServesItsNextBlock(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		s.Kill(syncingValidator)
		stopHeight := s.GetStatus(0).Height
		s.waitUntil("later checkpoints", func() bool { return s.GetStatus(0).Height > stopHeight+4*shortEpochRounds })
		s.Kill(2)
		haltHeight := s.GetStatus(0).Height
		s.withheldHistoryHeight.Store(stopHeight + 3)
		s.Restart(syncingValidator, func(_ protocol.ValidatorID, options *node.Options) {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				return &blockWithholder{Messenger: inner, test: s}
			}
		})
		s.waitUntil("the ledger advances", func() bool { return s.GetStatus(0).Height > haltHeight+2 })
	})
}
