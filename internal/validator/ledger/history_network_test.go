package ledger

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	historySeedCount = flag.Int("history-seeds", 6, "the number of seeds of each TestInterleaved test")
	firstHistorySeed = flag.Int("first-history-seed", 0, "the first seed of each TestInterleaved test")
)

// networkPeers is a HistoryPeers that asks each of its ledgers.
type networkPeers struct {
	*ledgerPeers
	validators []*fixture
}

func newNetworkPeers(validators ...*fixture) networkPeers {
	return networkPeers{ledgerPeers: new(ledgerPeers), validators: validators}
}

func (p networkPeers) FetchBlock(ctx context.Context, height uint64) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	for _, f := range p.validators {
		if block, batches, err := (&ledgerPeers{peer: f.Ledger}).FetchBlock(ctx, height); err == nil {
			return block, batches, nil
		}
	}
	return nil, nil, errNoPeer
}

func (p networkPeers) FetchHandoff(ctx context.Context, epoch uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error) {
	for _, f := range p.validators {
		if block, err := (&ledgerPeers{peer: f.Ledger}).FetchHandoff(ctx, epoch, verify); err == nil {
			return block, nil
		}
	}
	return nil, errNoPeer
}

func (p networkPeers) FetchRowPart(ctx context.Context, height, partIndex uint64, verify func([]byte) error) error {
	for _, f := range p.validators {
		if (&ledgerPeers{peer: f.Ledger}).FetchRowPart(ctx, height, partIndex, verify) == nil {
			return nil
		}
	}
	return errNoPeer
}

// runHistoryFor runs RunHistory for duration, which passes at once in a synctest bubble.
func (f *fixture) runHistoryFor(duration time.Duration, peers HistoryPeers) {
	f.indexWriter.waitForWrite()
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	f.Archiver.RunHistory(ctx, peers, slog.New(slog.DiscardHandler))
	require.NoError(f.T, f.Err())
}

// testArchive is a firm's archive, with outages.
type testArchive struct {
	disk   *memfs.FS
	isDown atomic.Bool
	// backup is an earlier copy of disk, or nil.
	backup *memfs.FS
}

func newTestArchive() *testArchive { return &testArchive{disk: memfs.New()} }

// connectValidator makes f use the archive, unless that is nil.
func (a *testArchive) connectValidator(f *fixture) {
	if a == nil {
		return
	}
	store := openTestStore(f.T, a.disk, fmt.Sprintf("%x", f.directory.secret[:4]))
	checkOutage := func(context.Context) error {
		if a.isDown.Load() {
			return errors.New("the archive is unreachable")
		}
		return nil
	}
	f.useStore(&faultyStore{Store: store, beforeRead: checkOutage, put: func(ctx context.Context, name string, content io.Reader, replaces bool) error {
		if err := checkOutage(ctx); err != nil {
			return err
		}
		return store.Put(ctx, name, content, replaces)
	}})
}

// testValidator is a ledger with the model of its blocks.
type testValidator struct {
	*fixture
	archive *testArchive
	// holds has, by height, the blocks that the validator has executed or reported as stored, and has not lost to a fault since.
	holds []bool
	// backup is a copy of the disk, whose log has backupHolds.
	backup      *memfs.FS
	backupHolds []bool
}

// testNetwork applies faults that never destroy the last copy of a block.
type testNetwork struct {
	*variedHistory
	random     *rand.Rand
	validators []*testValidator
	// height is that of the last certified block.
	height int
}

const networkHeight = 160

// listOthers returns the peers of v, of which one may be down.
func (n *testNetwork) listOthers(v *testValidator, downIndex int) (others []*fixture) {
	for index, other := range n.validators {
		if other != v && index != downIndex {
			others = append(others, other.fixture)
		}
	}
	return others
}

func (n *testNetwork) listUsers(objects *testArchive) []*testValidator {
	return slices.DeleteFunc(slices.Clone(n.validators), func(v *testValidator) bool { return v.archive != objects })
}

func (n *testNetwork) catchUpValidator(v *testValidator) {
	for height := int(v.Head().Header.Height) + 1; height <= n.height; height++ {
		v.holds[height] = true
	}
	v.catchUp(n.blocks[:n.height])
}

// runValidator does the background work of v for duration.
func (n *testNetwork) runValidator(v *testValidator, duration time.Duration, downIndex int) {
	peers := newNetworkPeers(n.listOthers(v, downIndex)...)
	for _, height := range require.Value(v.Repairer.TakeMissingBlocks(networkHeight)) {
		if block, _, err := peers.FetchBlock(context.Background(), height); err == nil && height > v.floor.getHeight() {
			require.NoError(n.T, v.Repairer.RestoreBlock(block, n.blocks[height-1].batches))
		}
	}
	require.Value(v.Repairer.TakeMissingBlocks(1))
	v.runHistoryFor(duration, peers)
	if v.GetMissingHeight() == 0 && (v.archive == nil || !v.archive.isDown.Load()) {
		if segmentCount := v.floor.getHeight() / ledgertest.EpochRounds; v.archive != nil && segmentCount > 0 {
			if segments := v.archive.listSegments(); uint64(len(segments)) < segmentCount || !strings.Contains(segments[segmentCount-1], history.ObjectID{Number: segmentCount - 1}.String()) {
				n.T.Fatalf("the history is reported complete at floor %+v, and the archive has %v", *v.floor.getFloor(), segments)
			}
		}
		for height := range v.Head().Header.Height {
			v.holds[height+1] = true
		}
	}
}

// replaceHolds sets the holds of affected, and reports whether every block is still held. Otherwise it changes nothing.
func (n *testNetwork) replaceHolds(holds []bool, affected ...*testValidator) bool {
	for height := 1; height <= n.height; height++ {
		if !holds[height] && !slices.ContainsFunc(n.validators, func(v *testValidator) bool { return v.holds[height] && !slices.Contains(affected, v) }) {
			return false
		}
	}
	for _, v := range affected {
		v.holds = slices.Clone(holds)
	}
	return true
}

func (n *testNetwork) startValidator(v *testValidator, disk *memfs.FS) {
	if v.fixture != nil {
		require.NoError(n.T, v.Close())
	}
	v.fixture = n.openDisk(disk)
	v.archive.connectValidator(v.fixture)
}

// copyDisk stops v, and returns its disk after a power loss.
func (n *testNetwork) copyDisk(v *testValidator) *memfs.FS {
	require.NoError(n.T, v.Close())
	return v.disk.Crash(nil)
}

// applyRandomEvent returns what it did to v. source is at the network's height.
func (n *testNetwork) applyRandomEvent(v *testValidator, source *variedHistory) string {
	// Every event draws the same count of numbers, so the later events do not depend on the ledgers.
	duration, downIndex := time.Duration(1+n.random.IntN(40))*time.Second, n.random.IntN(2*len(n.validators))
	switch draw := n.random.IntN(20); {
	case draw < 7 && source.checkpoints.FindCertifiedCheckpoint(source.Head()).Height > v.Head().Header.Height:
		source.importCheckpoint(v.fixture)
		v.archive.connectValidator(v.fixture)
		n.catchUpValidator(v)
		return "syncs"
	case draw < 9 && v.archive != nil:
		v.archive.isDown.Store(!v.archive.isDown.Load())
		return fmt.Sprint("has an archive that is down: ", v.archive.isDown.Load())
	case draw == 9 && v.archive != nil:
		if !n.replaceHolds(make([]bool, networkHeight+1), n.listUsers(v.archive)...) {
			return "keeps its archive"
		}
		for _, path := range v.archive.disk.ListFiles("/") {
			require.NoError(n.T, v.archive.disk.Remove(path))
		}
		return "loses its archive"
	case draw == 10:
		v.backup, v.backupHolds = n.copyDisk(v), slices.Clone(v.holds)
		clear(v.backupHolds[:v.floor.getHeight()+1])
		n.startValidator(v, v.backup.Crash(nil))
		return "is backed up"
	case (draw == 11 || draw == 12) && v.backup != nil && n.replaceHolds(v.backupHolds, v):
		n.startValidator(v, v.backup.Crash(nil))
		return "is restored"
	case draw == 13 && n.replaceHolds(make([]bool, networkHeight+1), v):
		n.startValidator(v, memfs.New())
		return "loses its disk"
	case draw == 14 || draw == 15:
		disk, path := n.copyDisk(v), []string{restartPointPath, testDirectory + "/" + floorName}[draw-14]
		_ = disk.Remove(path) // It may not exist.
		n.startValidator(v, disk)
		return "loses " + path
	case draw == 16:
		n.startValidator(v, n.copyDisk(v))
		return "restarts"
	}
	n.runValidator(v, duration, downIndex)
	return "runs"
}

// applyArchiveEvent returns what it did to objects.
func (n *testNetwork) applyArchiveEvent(objects *testArchive, random *rand.Rand) string {
	replaceDisk := func(disk *memfs.FS) {
		objects.disk = disk
		for _, v := range n.listUsers(objects) {
			objects.connectValidator(v.fixture)
		}
	}
	switch draw := random.IntN(12); {
	case draw < 2:
		objects.backup = objects.disk.Crash(nil)
		return "is backed up"
	case draw < 4 && objects.backup != nil && n.replaceHolds(make([]bool, networkHeight+1), n.listUsers(objects)...):
		replaceDisk(objects.backup.Crash(nil))
		return "is restored"
	case draw == 4 || draw == 5:
		objects.failNextSync([]string{"segments/000000", "segments"}[draw-4])
		return "will fail a sync"
	case draw == 6 || draw == 7:
		replaceDisk(objects.disk.Crash(nil))
		return "loses power"
	}
	return "is unchanged"
}

func TestInterleavedFaultsLoseNoBlock(t *testing.T) { runHistorySeeds(t, false) }

func TestInterleavedFaultsWithArchiveRestoresAndPowerLossesLoseNoBlock(t *testing.T) {
	runHistorySeeds(t, true)
}

func runHistorySeeds(t *testing.T, hasArchiveEvents bool) {
	require.SkipInShortMode(t)
	t.Parallel()
	for seed := *firstHistorySeed; seed < *firstHistorySeed+*historySeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			var archiveRandom *rand.Rand
			if hasArchiveEvents {
				archiveRandom = rand.New(rand.NewPCG(uint64(seed), 29))
			}
			synctest.Test(t, func(t *testing.T) { runInterleavedFaults(t, rand.New(rand.NewPCG(uint64(seed), 28)), archiveRandom) })
		})
	}
}

// Two validators share an archive, one has its own, and one has none. archiveRandom, unless nil, adds applyArchiveEvent.
func runInterleavedFaults(t *testing.T, random, archiveRandom *rand.Rand) {
	n, shared := &testNetwork{variedHistory: newLongHistory(t), random: random, height: 30}, newTestArchive()
	for _, objects := range []*testArchive{shared, shared, newTestArchive(), nil} {
		v := &testValidator{archive: objects, holds: make([]bool, networkHeight+1)}
		n.startValidator(v, memfs.New())
		n.catchUpValidator(v)
		if n.validators = append(n.validators, v); objects != nil {
			objects.isDown.Store(random.IntN(2) == 0)
		}
	}
	for {
		// One validator executes the new blocks, and the others are down meanwhile.
		n.height = len(n.blocks)
		n.catchUpValidator(n.validators[random.IntN(len(n.validators))])
		for range 12 {
			index := random.IntN(len(n.validators))
			event := n.applyRandomEvent(n.validators[index], n.variedHistory)
			t.Logf("height %d: validator %d %s; its floor is %+v", n.height, index, event, *n.validators[index].floor.getFloor())
			if v := n.validators[index]; archiveRandom != nil && v.archive != nil {
				t.Logf("its archive %s", n.applyArchiveEvent(v.archive, archiveRandom))
			}
		}
		if n.height == networkHeight {
			break
		}
		for range 18 {
			n.blocks = append(n.blocks, n.commitBatches(n.BuildRandomBatch(2, 10)))
		}
	}
	for _, v := range n.validators {
		if n.catchUpValidator(v); v.archive != nil {
			v.archive.isDown.Store(false)
			v.archive.disk.SetHook(nil)
		}
	}
	for range 2 {
		for _, v := range n.validators {
			n.runValidator(v, 5*time.Minute, -1)
		}
	}
	expected := describeHistory(t, n.fixture)
	for index, v := range n.validators {
		// The restart empties the cache.
		n.startValidator(v, n.copyDisk(v))
		for height := range uint64(networkHeight) {
			if _, err := v.ListOutcomes(height + 1); err != nil {
				t.Fatalf("validator %d does not serve block %d: %v", index, height+1, err)
			}
		}
		requireHistory(t, v.fixture, expected, fmt.Sprint("validator ", index))
	}
}
