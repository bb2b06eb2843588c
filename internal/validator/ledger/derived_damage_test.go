package ledger

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// damageRandomFile returns a description of the damage.
func damageRandomFile(t *testing.T, disk *memfs.FS, random *rand.Rand, paths []string) string {
	path := paths[random.IntN(len(paths))]
	if !slices.Contains(disk.ListFiles(path), path) {
		return ""
	}
	switch random.IntN(4) {
	case 0:
		require.NoError(t, disk.Remove(path))
		return "removed " + path
	case 1:
		disk.Damage(path, func(data []byte) []byte { return data[:random.IntN(len(data)+1)] })
		return "truncated " + path
	}
	flipByte(disk, path, random.Int())
	return "changed " + path
}

func TestNoDamageOfDerivedFilesStopsAStart(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newLongHistory(t)
	for range 60 {
		h.blocks = append(h.blocks, h.commitBatches(h.BuildRandomBatch(2, 10)))
	}
	archived := h.openCopy()
	archived.useStore(openTestStore(t, memfs.New(), "a"))
	require.NoError(t, archived.runHistorySteps(new(ledgerPeers)))
	for name, original := range map[string]*fixture{"local": h.openCopy(), "archived": archived, "synced": h.openSynced(20)} {
		require.NoError(t, original.Close())
		for seed := range uint64(10) {
			random, disk := rand.New(rand.NewPCG(seed, 0)), original.disk.Crash(nil)
			var damage []string
			for range 3 {
				for range 1 + random.IntN(3) {
					damage = append(damage, damageRandomFile(t, disk, random, disk.ListFiles(testDirectory+"/"+changesName+"/")))
				}
				if random.IntN(2) == 0 {
					damage = append(damage, damageRandomFile(t, disk, random, slices.Concat(disk.ListFiles(testDirectory+"/"+indexName+"/"), disk.ListFiles(testDirectory+"/"+idsName+"/"))))
				}
				l, err := openWithLimits(disk, testDirectory, h.genesis, smallLimits, Options{})
				if err != nil {
					t.Errorf("%s, seed %d: after the damage %q: %v", name, seed, damage, err)
					break
				}
				_ = l.Close() // The compactor may have found damage, which the next start repairs.
				disk = disk.Crash(nil)
			}
		}
	}
}

func TestStartRebuildsForAsLongAsItFindsNewDamage(t *testing.T) {
	const faultCount = 5
	for _, isSameFault := range []bool{false, true} {
		disk, attemptCount := newFixture(t, smallLimits).disk.Crash(nil), 0
		disk.SetHook(func(operation, path string) error {
			if operation != "create" || !strings.HasSuffix(path, indexName+"/blocks") || attemptCount == faultCount {
				return nil
			}
			if attemptCount++; isSameFault {
				return syscall.EIO
			}
			return fmt.Errorf("sector %d: %w", attemptCount, syscall.EIO)
		})
		l, err := openWithLimits(disk, testDirectory, ledgertest.GetNetwork().Genesis, smallLimits, Options{})
		if err == nil {
			require.NoError(t, l.Close())
		}
		if errors.Is(err, ErrIndexDamaged) != isSameFault {
			t.Errorf("with the same fault in each attempt: %v, the error after %d faults is %v", isSameFault, attemptCount, err)
		}
	}
}

func TestWrongRowOfTheStateTableRebuildsTheIndex(t *testing.T) {
	for _, isReplay := range []bool{false, true} {
		f := newFixture(t, largeLimits)
		f.CommitTransactions(f.BuildPayment(f.NewReservation(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 5, 2)))
		rows := require.Value(f.view.ListStateRows(statetable.Range{End: statetable.MaxKey}, 99, nil))
		reservationIndex := slices.IndexFunc(rows, func(row statetable.Row) bool { return row.Key.Firm == 2 && row.Key.Counterparty == 1 })
		wrong := statetable.Row{Key: rows[reservationIndex].Key, Value: slices.Clone(rows[reservationIndex].Value)}
		wrong.Value[0] ^= 1
		saveIndex := func() {
			f.commitMutex.Lock()
			f.startRestartPoint(f.log.GetEnd())
			f.commitMutex.Unlock()
			f.indexWriter.waitForWrite()
		}
		saveIndex()
		source := openFixture(t, f.disk.Crash(nil), largeLimits)
		require.NoError(t, f.index.AddStateRows([]statetable.Row{wrong}))
		f.CommitBlock()
		saveIndex()
		f.reopen()
		if isReplay {
			source.CommitBlock()
			require.Value(f.blocks.AppendRecord(&blocklog.Record{CertifiedBlock: *source.commitBatches().CertifiedBlock}))
		} else if _, err := f.executeBlock(nil); !errors.Is(err, ErrIndexDamaged) {
			t.Fatalf("the execution has the error %v, expected ErrIndexDamaged", err)
		}
		f.reopen()
		f.CommitUntil(3)
		if outcomes := require.Value(f.ListOutcomes(3)); len(outcomes) != 1 || outcomes[0].Result != protocol.ResultTimedOut {
			t.Errorf("block 3 has the outcomes %v, expected the release", outcomes)
		}
	}
}

func TestOldChunkThatNoPeerHasIsDropped(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		expected, peer := describeHistory(t, h.fixture), h.openSynced(0)
		require.NoError(t, h.Close())
		flipByte(h.disk, changeDataPath, 0)
		f := h.openDisk(h.disk.Kill())
		if f.checkpoints.Scrub(func(int) bool { return true }); f.GetStatistics().DamagedCount != 1 {
			t.Fatalf("the damage count is %d, expected 1", f.GetStatistics().DamagedCount)
		}
		require.NoError(t, f.RepairCheckpoints(t.Context(), ledgerRemote{peer: peer.checkpoints}.GetSource))
		if f.checkpoints.Scrub(func(int) bool { return true }); f.GetStatistics().DamagedCount != 0 {
			t.Errorf("after the repair the damage count is %d, expected 0", f.GetStatistics().DamagedCount)
		}
		requireHistory(t, f, expected, "after the repair")
		f.removeAndReopen(restartPointPath)
		f.runHistoryFor(time.Hour, new(ledgerPeers))
		requireHistory(t, f, expected, "after a rebuild without peers")
	})
}

func TestLocalCopyFreesTheLogHoweverLongTheSearchTakes(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newLongHistory(t)
	f := h.openSynced(70)
	f.indexWriter.waitForWrite()
	initialBytes, w := countBytes(t, f.disk, blocksPrefix), f.newWorker(newNetworkPeers(h.fixture))
	for len(f.floor.getFloor().unchecked) > 0 {
		w.nextReleaseTime = time.Now().Add(time.Hour)
		require.Value(w.runStep(context.Background()))
		if logBytes, copiedBytes := countBytes(t, f.disk, blocksPrefix), countBytes(t, f.disk, testDirectory+"/"+historyName); logBytes > initialBytes*3/2-copiedBytes {
			t.Fatalf("the log has %d of %d bytes, and history/ has %d", logBytes, initialBytes, copiedBytes)
		}
	}
}
