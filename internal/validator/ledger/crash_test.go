package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// promises are what the ledger had acknowledged or shown when a crash happened.
type promises struct {
	isInitialized bool
	shownHeight   uint64
	voteNumber    int // 0 before the first vote
	evidenceCount int
}

type crashImage struct {
	promises
	disk        *memfs.FS
	description string
}

// crashScenario is a run of votes and commits, with the disk's content before each of its operations.
type crashScenario struct {
	blocks   []testBlock
	retained [][]*protocol.Batch // by vote number

	mutex    sync.Mutex
	promises promises
	images   []crashImage
}

func (s *crashScenario) updatePromises(update func(*promises)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.promises)
}

// encodeVote returns records whose length grows and shrinks across sector boundaries.
func encodeVote(number int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint16(nil, uint16(number)), 1+number%5*number*40)
}

func (s *crashScenario) saveVote(f *fixture, batches []*protocol.Batch) {
	s.retained = append(s.retained, batches)
	number := len(s.retained) - 1
	require.NoError(f.T, f.Votes.SaveVoteRecord(encodeVote(number), getManifest(batches)))
	s.updatePromises(func(p *promises) { p.voteNumber = number })
}

func runCrashScenario(t *testing.T, takeImages func(*memfs.FS) []*memfs.FS) *crashScenario {
	s, disk := &crashScenario{retained: [][]*protocol.Batch{nil}}, memfs.New()
	var running atomic.Pointer[Ledger]
	disk.SetHook(func(operation, path string) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if ledger := running.Load(); ledger != nil {
			s.promises.shownHeight = ledger.Head().Header.Height
		}
		for _, image := range takeImages(disk) {
			s.images = append(s.images, crashImage{s.promises, image, fmt.Sprintf("image %d, before %s of %s", len(s.images), operation, path)})
		}
		return nil
	})
	require.NoError(t, Init(disk, testDirectory, ledgertest.GetNetwork().Genesis))
	s.updatePromises(func(p *promises) { p.isInitialized = true })
	limits := smallLimits
	limits.flushBlocks = 2
	f := openFixture(t, disk, limits)
	running.Store(f.Ledger)
	for height := 1; height <= 12; height++ {
		loser, batches := f.BuildRandomBatch(5, 4000), []*protocol.Batch{f.BuildRandomBatch(5, 4000), f.BuildRandomBatch(3, 10)}
		if height == 2 {
			batches = append(batches, f.BuildBatch(f.BuildValidRotation(1)))
		}
		require.NoError(t, f.AddBatch(loser))
		if height%4 == 1 {
			s.saveVote(f, []*protocol.Batch{loser})
		}
		f.DropBatch(loser.Hash)
		execution, err := f.executeBlock(nil, batches...)
		require.NoError(t, err)
		// Every third block arrives by catch-up, without votes.
		if height%3 != 0 {
			s.saveVote(f, batches)
			s.saveVote(f, batches)
		}
		s.blocks = append(s.blocks, testBlock{f.buildBlock(execution), batches})
		require.NoError(t, f.Commit(s.blocks[height-1].CertifiedBlock, execution))
		if height == 5 {
			require.NoError(t, f.Evidence.SaveEvidence(7, []byte("proof")))
			s.updatePromises(func(p *promises) { p.evidenceCount = 1 })
		}
		// The waits put restart points and a merge inside the scenario on a loaded machine too.
		f.indexWriter.waitForWrite()
		if height == 8 {
			const balanceFanIn = 4
			require.WaitUntil(t, "a merge starts", func() bool {
				return len(disk.ListFiles(testDirectory+"/index/balances-")) > balanceFanIn
			})
		}
	}
	require.NoError(t, f.Close())
	return s
}

// openStrictly opens disk without the retry that rebuilds the index: no crash may need a rebuild.
func openStrictly(t *testing.T, disk *memfs.FS) (*fixture, error) {
	if data := disk.ListFiles(testDirectory + "/index/" + restartPointName); len(data) > 0 && !strings.HasSuffix(data[0], ".tmp") {
		if err := store.ReadSealedFile(disk, data[0], new(restartPoint)); err != nil {
			return nil, err
		}
	}
	ledger, err := attemptOpen(disk, testDirectory, ledgertest.GetNetwork().Genesis, smallLimits, Options{Logger: slog.New(slog.DiscardHandler)}, false)
	if err != nil {
		return nil, err
	}
	f := &fixture{Ledger: ledger, disk: disk}
	f.Builder = ledgertest.NewBuilder(t, ledgertest.GetNetwork(), f)
	f.SetSeed(1)
	return f, nil
}

// checkRecovery opens disk, checks expected, and returns what the recovered ledger shows.
func (s *crashScenario) checkRecovery(t *testing.T, disk *memfs.FS, expected promises) (shown promises, err error) {
	f, err := openStrictly(t, disk)
	if err != nil {
		return shown, err
	}
	defer f.Close()
	votes := f.Votes.LoadVoteRecord()
	evidence, err := f.Evidence.ListEvidence()
	shown = promises{isInitialized: !votes.IsEmpty, shownHeight: f.Head().Header.Height, evidenceCount: min(len(evidence), expected.evidenceCount)}
	if votes.Record != nil {
		if shown.voteNumber = int(binary.BigEndian.Uint16(votes.Record)); !bytes.Equal(votes.Record, encodeVote(shown.voteNumber)) {
			return shown, errors.New("the vote record is none that was saved")
		}
	}
	if err != nil || expected.isInitialized && !shown.isInitialized || shown.shownHeight < expected.shownHeight ||
		shown.voteNumber < expected.voteNumber || shown.evidenceCount < expected.evidenceCount || f.GetStoredHeight() != shown.shownHeight {
		return shown, fmt.Errorf("recovered %+v with stored height %d, expected at least %+v: %w", shown, f.GetStoredHeight(), expected, err)
	}
	for _, batch := range s.retained[shown.voteNumber] {
		if encoded, err := f.GetBatch(batch.Hash); err != nil || !bytes.Equal(encoded, batch.Encoded) {
			return shown, fmt.Errorf("a batch of vote %d is lost: %w", shown.voteNumber, err)
		}
	}
	if err := checkBlocks(f, s.blocks[:shown.shownHeight]); err != nil {
		return shown, err
	}
	if shown.shownHeight >= ledgertest.EpochRounds {
		if snapshot, err := f.GetSnapshot(2); err != nil || snapshot.Hash(f.network) == f.genesis.Snapshot.Hash(f.network) {
			return shown, fmt.Errorf("the snapshot of epoch 2 is lost: %w", err)
		}
	}
	return shown, f.Err()
}

// checkBlocks checks that the ledger serves exactly blocks, and the state after them.
func checkBlocks(f *fixture, blocks []testBlock) error {
	for _, expected := range blocks {
		height := expected.Header.Height
		if block, err := f.GetBlock(height); err != nil || block.Header != expected.Header {
			return fmt.Errorf("block %d differs: %w", height, err)
		}
		for _, batch := range expected.batches {
			if encoded, err := f.ReadBatch(height, batch.Hash); err != nil || !bytes.Equal(encoded, batch.Encoded) {
				return fmt.Errorf("a batch of block %d differs: %w", height, err)
			}
		}
	}
	return buildModel(blocks).compareState(f)
}

func TestPowerLossAtEveryOperationKeepsAcknowledgedData(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	s := runCrashScenario(t, func(disk *memfs.FS) []*memfs.FS {
		return []*memfs.FS{disk.Crash(nil), disk.Crash(random), disk.Crash(random)}
	})
	for index, image := range s.images {
		s.images[index].disk = nil
		if _, err := s.checkRecovery(t, image.disk, image.promises); err != nil {
			t.Fatalf("%s: %v", image.description, err)
		}
		if index%10 == 0 {
			f := openFixture(t, image.disk, smallLimits)
			f.catchUp(s.blocks)
			require.NoError(t, errors.Join(checkBlocks(f, s.blocks), f.Close()))
		}
	}
}

// A killed process leaves unsynced writes in the page cache. What its successor shows must survive a power loss.
func TestPowerLossAfterKillKeepsWhatTheRestartShowed(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(2, 2))
	s := runCrashScenario(t, func(disk *memfs.FS) []*memfs.FS { return []*memfs.FS{disk.Kill()} })
	for index, image := range s.images {
		s.images[index].disk = nil
		shown, err := s.checkRecovery(t, image.disk, image.promises)
		if err != nil {
			t.Fatalf("%s: %v", image.description, err)
		}
		for _, disk := range []*memfs.FS{image.disk.Crash(nil), image.disk.Crash(random)} {
			if _, err := s.checkRecovery(t, disk, shown); err != nil {
				t.Fatalf("%s, after the power loss: %v", image.description, err)
			}
		}
	}
}

// After a failed sync the page cache still shows the data, and the next process's sync succeeds without writing it.
func TestPowerLossAfterFailedSyncKeepsWhatTheRestartShowed(t *testing.T) {
	t.Parallel()
	blocks := newFixture(t, smallLimits).commitRandomBlocks(3)
	s := &crashScenario{blocks: blocks, retained: [][]*protocol.Batch{nil}}
	for _, block := range blocks {
		s.retained = append(s.retained, block.batches)
	}
	for failingIndex := int64(1); ; failingIndex++ {
		f := newFixture(t, smallLimits)
		var syncCount atomic.Int64
		f.disk.SetHook(func(operation, _ string) error {
			if strings.HasPrefix(operation, "sync") && syncCount.Add(1) == failingIndex {
				return syscall.EIO
			}
			return nil
		})
		acknowledged := promises{isInitialized: true}
		for index, block := range blocks {
			execution, err := f.executeBlock(nil, block.batches...)
			if err != nil || f.Votes.SaveVoteRecord(encodeVote(index+1), block.Manifest) != nil {
				break
			}
			if acknowledged.voteNumber++; f.Commit(block.CertifiedBlock, execution) != nil {
				break
			}
			acknowledged.shownHeight++
		}
		if f.indexWriter.waitForWrite(); syncCount.Load() < failingIndex {
			return
		}
		disk := f.disk.Kill()
		shown, err := s.checkRecovery(t, disk, acknowledged)
		if err == nil {
			_, err = s.checkRecovery(t, disk.Crash(nil), shown)
		}
		if err != nil {
			t.Errorf("after sync %d failed: %v", failingIndex, err)
		}
	}
}

func TestFullDiskOrFailedSyncIsFatalAndNamesTheCause(t *testing.T) {
	t.Parallel()
	blocks := newFixture(t, smallLimits).commitRandomBlocks(5)
	for failingIndex := int64(1); ; failingIndex++ {
		f := newFixture(t, smallLimits)
		var operationCount atomic.Int64
		// Only one operation fails, so the ledger itself must refuse the later ones.
		f.disk.SetHook(func(operation, _ string) error {
			if operation == "discard" || operationCount.Add(1) != failingIndex {
				return nil
			}
			if strings.HasPrefix(operation, "sync") {
				return syscall.EIO
			}
			return syscall.ENOSPC
		})
		var committedHeight uint64
		for _, block := range blocks {
			execution, err := f.executeBlock(nil, block.batches...)
			if err != nil || f.Votes.SaveVoteRecord([]byte{1}, block.Manifest) != nil || f.Commit(block.CertifiedBlock, execution) != nil {
				break
			}
			committedHeight++
		}
		f.indexWriter.waitForWrite()
		if operationCount.Load() < failingIndex {
			return
		}
		<-f.Failed()
		if err := f.Votes.SaveVoteRecord([]byte{2}); !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), testDirectory) {
			t.Fatalf("after operation %d failed, a vote gives error %v, expected the cause and the path", failingIndex, err)
		}
		f.reopen()
		if height := f.Head().Header.Height; height < committedHeight || f.Votes.LoadVoteRecord().IsEmpty {
			t.Fatalf("after operation %d failed, the height is %d, expected at least %d and a vote record", failingIndex, height, committedHeight)
		}
		f.catchUp(blocks)
		require.NoError(t, checkBlocks(f, blocks))
	}
}

// countSyncs returns the number of syncs that run makes.
func (f *fixture) countSyncs(run func() error) (syncCount int) {
	f.T.Helper()
	f.disk.SetHook(func(operation, _ string) error {
		if strings.HasPrefix(operation, "sync") {
			syncCount++
		}
		return nil
	})
	defer f.disk.SetHook(nil)
	require.NoError(f.T, run())
	return syncCount
}

func TestPrepareVoteAfterSyncBatchesNeedsOneSync(t *testing.T) {
	f := newFixture(t, largeLimits)
	f.commitRandomBlocks(1)
	execution, err := f.executeBlock(nil, f.BuildRandomBatch(10, 4000), f.BuildRandomBatch(1, 0))
	require.NoError(t, err)
	require.NoError(t, f.SyncBatches(execution.Manifest))
	require.NoError(t, f.AddBatch(f.BuildRandomBatch(10, 4000)))
	if count := f.countSyncs(func() error { return f.Votes.SaveVoteRecord([]byte("prepare"), execution.Manifest) }); count != 1 {
		t.Errorf("the prepare vote made %d syncs, expected 1", count)
	}
	restarted := openFixture(t, f.disk.Crash(nil), largeLimits)
	for _, hash := range execution.Manifest {
		if _, err := restarted.GetBatch(hash); err != nil {
			t.Errorf("a batch of the vote is lost after a power loss: %v", err)
		}
	}
}

func TestShortRoundsShareAWriteOfTheCommitRegister(t *testing.T) {
	f := newFixture(t, largeLimits)
	f.commitRandomBlocks(1)
	syncCount := 0
	for range 10 {
		batch := f.BuildRandomBatch(3, 10)
		require.NoError(t, f.AddBatch(batch))
		execution, err := f.Execute(nil, f.Head().Header.Timestamp+250, 0, protocol.Manifest{batch.Hash})
		require.NoError(t, err)
		block := f.buildBlock(execution)
		syncCount += f.countSyncs(func() error { return f.Commit(block, execution) })
		if head := openFixture(t, f.disk.Crash(nil), largeLimits).Head(); head.Header != block.Header {
			t.Errorf("the head has height %d after a power loss, expected %d", head.Header.Height, block.Header.Height)
		}
	}
	if syncCount != 12 || f.mark.height != 9 {
		t.Errorf("10 commits made %d syncs and marked height %d, expected 12 and 9", syncCount, f.mark.height)
	}
	require.NoError(t, f.Close())
	var mark commitMark
	register, err := store.OpenRegister(f.disk.Crash(nil), testDirectory+"/"+commitsName, &mark)
	require.NoError(t, err)
	require.NoError(t, register.Close())
	if mark.height != 11 {
		t.Errorf("the commit register has height %d after Close, expected 11", mark.height)
	}
}

func TestRoundNeedsFiveSyncs(t *testing.T) {
	f := newFixture(t, largeLimits)
	var syncCount int
	for range 2 {
		syncCount = f.countSyncs(func() error {
			execution, err := f.executeBlock(nil, f.BuildRandomBatch(10, 4000), f.BuildRandomBatch(1, 0))
			require.NoError(t, err)
			require.NoError(t, f.Votes.SaveVoteRecord([]byte("prepare"), execution.Manifest))
			require.NoError(t, f.AddBatch(f.BuildRandomBatch(10, 4000)))
			require.NoError(t, f.Votes.SaveVoteRecord([]byte("commit"), execution.Manifest))
			return f.Commit(f.buildBlock(execution), execution)
		})
	}
	if syncCount != 5 {
		t.Fatalf("a round made %d syncs, expected 5", syncCount)
	}
}
