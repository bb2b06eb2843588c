package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const blocksPrefix = testDirectory + "/blocks/"

func flipByte(disk *memfs.FS, path string, offset int) {
	disk.Damage(path, func(data []byte) []byte {
		if len(data) > 0 {
			data[offset%len(data)] ^= 0x10
		}
		return data
	})
}

func getFileSize(t *testing.T, disk *memfs.FS, path string) int {
	data, err := vfs.ReadFile(disk, path)
	require.NoError(t, err)
	return len(data)
}

// repairDamage repairs every listed object from blocks, as the node does from its peers.
func repairDamage(f *fixture, blocks []testBlock) {
	for damaged := f.Repairer.ListDamage(); len(damaged) > 0; damaged = f.Repairer.ListDamage() {
		damage, block := damaged[0], blocks[damaged[0].Height-1]
		if damage.IsBlock() {
			// Another validator's certificate has another length.
			replacement := *block.CertifiedBlock
			replacement.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, 3)
			require.NoError(f.T, f.Repairer.RepairBlock(&replacement))
		} else {
			require.NoError(f.T, f.Repairer.RepairBatch(damage.Height, block.batches[slices.Index(block.Manifest, damage.Batch)].Encoded))
		}
	}
}

func scrubAll(f *fixture) {
	for height := range f.Head().Header.Height {
		f.blocks.ScrubBlock(height + 1)
	}
}

func TestLastRecordTruncatedAtEveryOffsetRecoversUnaided(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newFixture(t, largeLimits)
	blocks := []testBlock{f.commitBatches(f.BuildRandomBatch(2, 0))}
	segment := f.disk.ListFiles(blocksPrefix)[0]
	syncedBytes := getFileSize(t, f.disk, segment)
	var beforeSync *memfs.FS
	f.disk.SetHook(func(operation, path string) error {
		if operation == "sync" && path == segment {
			beforeSync = f.disk.Kill()
		}
		return nil
	})
	blocks = append(blocks, f.commitBatches(f.BuildRandomBatch(1, 0)))
	for length := syncedBytes; length < getFileSize(t, beforeSync, segment); length++ {
		disk := beforeSync.Kill()
		disk.Damage(segment, func(data []byte) []byte { return data[:length] })
		recovered := openFixture(t, disk, largeLimits)
		if recovered.GetStoredHeight() != 1 || len(recovered.Repairer.ListDamage()) != 0 {
			t.Fatalf("length %d gives stored height %d and damage %v, expected 1 and none", length, recovered.GetStoredHeight(), recovered.Repairer.ListDamage())
		}
		recovered.catchUp(blocks)
		recovered.reopen()
		require.NoError(t, errors.Join(checkBlocks(recovered, blocks), recovered.Close()))
	}
}

func TestCorruptSyncedRecordIsNeverTheEndOfTheLog(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newFixture(t, largeLimits)
	var blocks []testBlock
	for range 3 {
		blocks = append(blocks, f.commitBatches(f.BuildRandomBatch(1, 0)))
	}
	segment := f.disk.ListFiles(blocksPrefix)[0]
	size := getFileSize(t, f.disk, segment)
	for offset := range size {
		disk := f.disk.Crash(nil)
		flipByte(disk, segment, offset)
		recovered, damagedIndex := openFixture(t, disk, largeLimits), offset/(size/len(blocks))
		if head, stored := recovered.Head().Header.Height, recovered.GetStoredHeight(); head != uint64(damagedIndex) || stored != 3 {
			t.Fatalf("offset %d gives head %d and stored height %d, expected %d and 3", offset, head, stored, damagedIndex)
		}
		for index, block := range blocks {
			encoded, err := recovered.ReadBatch(uint64(index+1), block.Manifest[0])
			if isDamageError(err) != (index == damagedIndex) || err == nil && !bytes.Equal(encoded, block.batches[0].Encoded) {
				t.Fatalf("offset %d in block %d: reading block %d gives error %v", offset, damagedIndex+1, index+1, err)
			}
		}
		require.NoError(t, recovered.Close())
	}
}

func TestBlockThatOnlyARestartShowedIsNotTakenForTorn(t *testing.T) {
	f := newFixture(t, largeLimits)
	var beforeMark *memfs.FS
	f.disk.SetHook(func(operation, path string) error {
		if operation == "write" && strings.Contains(path, commitsName) {
			beforeMark = f.disk.Kill()
		}
		return nil
	})
	f.commitRandomBlocks(1)
	f = openFixture(t, beforeMark, largeLimits)
	flipByte(f.disk, f.disk.ListFiles(blocksPrefix)[0], 100)
	if f.reopen(); f.GetStoredHeight() != 1 {
		t.Fatalf("stored height is %d, expected 1", f.GetStoredHeight())
	}
}

func TestRandomDamageIsNeverServedAndIsRepaired(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newFixture(t, smallLimits)
	blocks := f.commitRandomBlocks(14)
	require.NoError(t, f.Close())
	expected := buildModel(blocks)
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 0)), f.disk.Crash(nil)
		segments := disk.ListFiles(blocksPrefix)
		for range 1 + random.IntN(1+int(seed)*4) {
			flipByte(disk, segments[random.IntN(len(segments))], random.Int())
		}
		switch victim := segments[random.IntN(len(segments))]; seed % 5 {
		case 1:
			disk.Damage(victim, func(data []byte) []byte { return data[:len(data)/2] })
		case 2:
			require.NoError(t, disk.Remove(victim))
		case 3:
			require.NoError(t, disk.Remove(testDirectory+"/index/"+restartPointName))
		}
		recovered := openFixture(t, disk, smallLimits)
		if height := recovered.GetStoredHeight(); height != 14 {
			t.Fatalf("seed %d gives stored height %d, expected 14", seed, height)
		}
		// A restart in the middle of catch-up must still find the stored blocks after it.
		recovered.catchUp(blocks[:min(14, recovered.Head().Header.Height+4)])
		recovered.reopen()
		recovered.catchUp(blocks)
		recovered.restoreBlocks(blocks)
		for key, entry := range expected.entries {
			if actual, _, err := recovered.GetEntry(key); !isDamageError(err) && (err != nil || actual.Outcome != entry.Outcome) {
				t.Fatalf("seed %d gives entry %+v and error %v, expected %+v", seed, actual, err, entry)
			}
		}
		scrubAll(recovered)
		repairDamage(recovered, blocks)
		recovered.reopen()
		require.NoError(t, errors.Join(checkBlocks(recovered, blocks), expected.compareHistory(recovered), recovered.Close()))
		// The repaired log alone is enough to rebuild the index.
		require.NoError(t, recovered.disk.Remove(testDirectory+"/index/"+restartPointName))
		require.NoError(t, checkBlocks(openFixture(t, recovered.disk, smallLimits), blocks))
	}
}

func TestEachRepairIsDurable(t *testing.T) {
	f := newFixture(t, smallLimits)
	blocks := f.commitRandomBlocks(3)
	f.reopen()
	record, err := f.blocks.ReadRecord(1)
	require.NoError(t, err)
	row, err := f.index.ReadBlockRow(1)
	require.NoError(t, err)
	for _, address := range []store.Address{record.BatchAddresses[0], row.Address} {
		flipByte(f.disk, f.disk.ListFiles(blocksPrefix)[0], int(uint32(address))+store.RecordHeaderBytes)
		scrubAll(f)
		if damaged := f.Repairer.ListDamage(); len(damaged) != 1 || damaged[0].Height != 1 || damaged[0].IsBlock() != (address == row.Address) {
			t.Fatalf("damage is %v, expected the object at %s", damaged, address)
		}
		repairDamage(f, blocks)
		f.reopen()
		require.NoError(t, checkBlocks(f, blocks))
	}
}

func TestRepairRefusesOtherContent(t *testing.T) {
	f := newFixture(t, smallLimits)
	blocks := f.commitRandomBlocks(2)
	otherHeader, otherManifest := *blocks[0].CertifiedBlock, *blocks[0].CertifiedBlock
	otherHeader.Header.Period++
	otherManifest.Manifest = blocks[1].Manifest
	for _, block := range []*protocol.CertifiedBlock{&otherHeader, &otherManifest} {
		if err := f.Repairer.RepairBlock(block); !errors.Is(err, execution.ErrInvalidBlock) {
			t.Errorf("RepairBlock gives %v, expected execution.ErrInvalidBlock", err)
		}
	}
	if err := f.Repairer.RepairBatch(1, blocks[1].batches[0].Encoded); !errors.Is(err, blocklog.ErrNotFound) {
		t.Errorf("RepairBatch gives %v, expected blocklog.ErrNotFound", err)
	}
	require.NoError(t, errors.Join(checkBlocks(f, blocks), f.Err()))
}

func TestScrubFindsDamageThatNobodyReads(t *testing.T) {
	f := newFixture(t, smallLimits)
	blocks := f.commitRandomBlocks(12)
	flipByte(f.disk, f.disk.ListFiles(blocksPrefix)[0], 100)
	f.limits.scrubBytesPerSecond = 1 << 30
	f.reopen()
	if height := f.Head().Header.Height; height != 12 {
		t.Fatalf("height is %d, expected 12, because block 1 is below the restart point", height)
	}
	require.WaitUntil(t, "the scrub finds damage", func() bool { return len(f.Repairer.DamageFound()) > 0 })
	if damaged := f.Repairer.ListDamage(); !slices.Equal(damaged, []blocklog.Damage{{Height: 1, Batch: blocks[0].Manifest[0]}}) {
		t.Fatalf("damage is %v, expected the first batch", damaged)
	}
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newFixture(t, smallLimits)
	blocks := append([]testBlock{f.commitBatches(f.BuildBatch(f.BuildValidRotation(1)))}, f.commitRandomBlocks(16)...)
	require.NoError(t, f.Close())
	expected := buildModel(blocks)
	check := func(f *fixture) error {
		_, err := f.GetSnapshot(2)
		return errors.Join(err, checkBlocks(f, blocks), expected.compareHistory(f))
	}
	failureCount := 0
	for index, path := range f.disk.Crash(nil).ListFiles(testDirectory + "/index/") {
		for variant := range 4 {
			disk := f.disk.Crash(nil)
			if variant == 0 {
				require.NoError(t, disk.Remove(path))
			} else {
				flipByte(disk, path, 7919*(index+1)*variant)
			}
			recovered := openFixture(t, disk, smallLimits)
			if err := check(recovered); err != nil {
				if failureCount++; !errors.Is(err, ErrIndexDamaged) || !errors.Is(recovered.Err(), ErrIndexDamaged) {
					t.Fatalf("damage of %s gives error %v, expected ErrIndexDamaged", path, err)
				}
				recovered.reopen()
				require.NoError(t, check(recovered))
			}
		}
	}
	if failureCount == 0 {
		t.Fatal("no damage was found after Open, so that path is not tested")
	}
}

func TestPowerLossDuringRebuildRecovers(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newFixture(t, smallLimits)
	blocks := f.commitRandomBlocks(7)
	require.NoError(t, f.Close())
	flipByte(f.disk, testDirectory+"/index/entries", 0)
	require.NoError(t, vfs.ReplaceFile(f.disk, testDirectory+"/index/"+rebuildMarkerName, nil))
	images := make(chan *memfs.FS, 10_000)
	f.disk.SetHook(func(string, string) error {
		for seed := range uint64(3) {
			images <- f.disk.Crash(rand.New(rand.NewPCG(uint64(len(images)), seed)))
		}
		return nil
	})
	require.NoError(t, openFixture(t, f.disk, smallLimits).Close())
	close(images)
	for disk := range images {
		recovered, err := openStrictly(t, disk)
		require.NoError(t, err)
		require.NoError(t, errors.Join(checkBlocks(recovered, blocks), recovered.Close()))
	}
}

func TestDamagedVoteRecordGivesTheEmptyStateAndNeverAnOlderVote(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newFixture(t, largeLimits)
	for number := 1; number <= 3; number++ {
		require.NoError(t, f.Votes.SaveVoteRecord(encodeVote(number)))
	}
	emptyCount := 0
	for _, path := range f.disk.ListFiles(testDirectory + "/" + votesName) {
		for offset := range getFileSize(t, f.disk, path) {
			disk := f.disk.Crash(nil)
			if offset%2 == 0 {
				flipByte(disk, path, offset)
			} else {
				disk.Damage(path, func(data []byte) []byte { return data[:offset] })
			}
			recovered := openFixture(t, disk, largeLimits)
			state := recovered.Votes.LoadVoteRecord()
			if state.IsEmpty {
				emptyCount++
				recovered.reopen()
				state = recovered.Votes.LoadVoteRecord()
			}
			if state.IsEmpty != (state.Record == nil) || !state.IsEmpty && !bytes.Equal(state.Record, encodeVote(3)) {
				t.Fatalf("damage at offset %d of %s gives %+v", offset, path, state)
			}
			require.NoError(t, recovered.Close())
		}
	}
	if emptyCount == 0 {
		t.Fatal("no damage gave the empty state")
	}
}

func TestDamagedRetainedBatchDoesNotBlockLaterVotes(t *testing.T) {
	f := newFixture(t, largeLimits)
	batch := f.BuildRandomBatch(3, 0)
	require.NoError(t, f.AddBatch(batch))
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{1}, protocol.Manifest{batch.Hash}))
	flipByte(f.disk, f.disk.ListFiles(blocksPrefix)[0], 100)
	f.reopen()
	if f.HasBatch(batch.Hash) {
		t.Fatal("the damaged batch is held")
	}
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{2}, protocol.Manifest{batch.Hash}))
	require.NoError(t, checkBlocks(f, []testBlock{f.commitBatches(batch)}))
}

func TestDamagedCommitRegisterOrIdentityCopyLosesNothing(t *testing.T) {
	f := newFixture(t, smallLimits)
	blocks := f.commitRandomBlocks(4)
	for _, name := range []string{commitsName + ".0", commitsName + ".1", identityName} {
		flipByte(f.disk, testDirectory+"/"+name, 9)
	}
	f.reopen()
	require.NoError(t, checkBlocks(f, blocks))
}

func TestUnusableDirectoryIsRefused(t *testing.T) {
	genesis, path := ledgertest.GetNetwork().Genesis, t.TempDir()
	first := openFixtureAt(t, vfs.OS{}, path, ledgertest.GetNetwork(), smallLimits)
	first.commitRandomBlocks(1)
	if _, err := Open(vfs.OS{}, path, genesis, nil); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("a second Open gives %v, expected ErrLocked", err)
	}
	require.NoError(t, first.Close())
	if err := Init(vfs.OS{}, path, genesis); !errors.Is(err, ErrAlreadyInitialized) {
		t.Errorf("Init gives %v, expected ErrAlreadyInitialized", err)
	}
	other, public := *genesis, *genesis
	other.Parameters.NetworkName, public.State = "other", nil
	if _, err := Open(vfs.OS{}, path, &other, nil); !errors.Is(err, ErrWrongGenesis) {
		t.Errorf("another genesis gives %v, expected ErrWrongGenesis", err)
	}
	if _, err := Open(vfs.OS{}, path, &public, nil); err == nil {
		t.Error("the public genesis was accepted")
	}
	future := []byte{StorageVersion + 1, 0, 0}
	future = binary.BigEndian.AppendUint32(future, store.ComputeChecksum(future))
	require.NoError(t, vfs.ReplaceFile(vfs.OS{}, path+"/"+identityName, bytes.Repeat(future, 2)))
	if _, err := Open(vfs.OS{}, path, genesis, nil); !errors.Is(err, ErrNewerStorage) || !strings.Contains(err.Error(), fmt.Sprint("storage version ", StorageVersion+1)) {
		t.Errorf("a later version gives %v, expected ErrNewerStorage with that version", err)
	}
	require.NoError(t, vfs.OS{}.Remove(path+"/"+identityName))
	if err := Init(vfs.OS{}, path, genesis); err == nil {
		t.Error("Init accepted a directory with blocks")
	}
}

func TestOnlyInitGivesADirectoryThatIsNotEmpty(t *testing.T) {
	if newFixture(t, smallLimits).Votes.LoadVoteRecord().IsEmpty {
		t.Error("an initialized directory is in the empty state")
	}
	f := openFixture(t, memfs.New(), smallLimits)
	f.commitRandomBlocks(1)
	f.reopen()
	if !f.Votes.LoadVoteRecord().IsEmpty {
		t.Error("a restart ended the empty state")
	}
}

func isDamageError(err error) bool {
	_, isDamage := errors.AsType[*blocklog.DamageError](err)
	return isDamage
}
