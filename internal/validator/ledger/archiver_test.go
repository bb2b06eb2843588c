package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	archiveDirectory = "/archive"
	testLocalBlocks  = 6
)

// ledgerPeers is a HistoryPeers with one peer, or with none if that is nil.
type ledgerPeers struct {
	peer *Ledger
	// fetchCount counts blocks.
	fetchCount atomic.Int64
}

var errNoPeer = errors.New("no peer answers")

// VerifyCertificate accepts the certificates of the fixtures, which have an even period.
func (*ledgerPeers) VerifyCertificate(block *protocol.CertifiedBlock) error {
	if block.Certificate.CommitPeriod%2 == 1 {
		return errors.New("odd period")
	}
	return nil
}

func (p *ledgerPeers) FetchBlock(_ context.Context, height uint64) (block *protocol.CertifiedBlock, batches []*protocol.Batch, err error) {
	if p.fetchCount.Add(1); p.peer == nil {
		return nil, nil, errNoPeer
	}
	block, err = p.peer.GetBlock(height)
	for index := 0; err == nil && index < len(block.Manifest); index++ {
		batches = append(batches, new(protocol.Batch))
		batches[index].Encoded, err = p.peer.ReadBatch(height, block.Manifest[index])
	}
	return block, batches, err
}

// FetchHandoff offers another block first.
func (p *ledgerPeers) FetchHandoff(_ context.Context, epoch uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error) {
	if p.peer == nil {
		return nil, errNoPeer
	}
	block, err := p.peer.FindHandoff(epoch)
	if err != nil {
		return nil, err
	}
	altered := *block
	if altered.Header.Timestamp++; verify(&altered) == nil {
		panic("an altered handoff was accepted")
	}
	return block, verify(block)
}

// FetchRowPart offers a wrong part first.
func (p *ledgerPeers) FetchRowPart(_ context.Context, height, partIndex uint64, verify func([]byte) error) error {
	if p.peer == nil {
		return errNoPeer
	}
	part, err := p.peer.ReadRowPart(height, partIndex)
	if err != nil {
		return err
	}
	altered := append([]byte(nil), part...)
	if altered[len(altered)-1]++; verify(altered) == nil {
		panic("altered rows were accepted")
	}
	return verify(part)
}

// faultyStore lets a test replace the calls of a store.
type faultyStore struct {
	archive.Store
	beforeRead func(ctx context.Context) error
	put        func(ctx context.Context, name string, content io.Reader, replaces bool) error
}

func (s *faultyStore) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if s.beforeRead != nil {
		if err := s.beforeRead(ctx); err != nil {
			return nil, err
		}
	}
	return s.Store.ReadRange(ctx, name, offset, length)
}

func (s *faultyStore) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	if s.put != nil {
		return s.put(ctx, name, content, replaces)
	}
	return s.Store.Put(ctx, name, content, replaces)
}

func openTestStore(t testing.TB, disk *memfs.FS, writerName string) archive.Store {
	require.NoError(t, errors.Join(disk.MakeDirectory(archiveDirectory), disk.SyncDirectory("/")))
	return archive.NewDirectory(disk, archiveDirectory, writerName)
}

func (f *fixture) useStore(store archive.Store) {
	f.Archiver.useArchive(archive.New(store, archive.Key{1}, f.network), testLocalBlocks)
}

func (f *fixture) newWorker(peers HistoryPeers) *historyWorker {
	return &historyWorker{Archiver: f.Archiver, History: f.Archiver.history, peers: peers, logger: slog.New(slog.DiscardHandler), scrubTime: time.Now().Add(time.Hour)}
}

// runHistorySteps does the work of RunHistory until none is left, or a step fails.
func (f *fixture) runHistorySteps(peers HistoryPeers) error {
	f.indexWriter.waitForWrite()
	w := f.newWorker(peers)
	for {
		if hasWorked, err := w.runStep(context.Background()); !hasWorked || err != nil {
			return err
		}
	}
}

// newLongHistory is newVariedHistory with the further blocks that a summary needs. Some accounts move only rarely.
func newLongHistory(t *testing.T) *variedHistory {
	h := newVariedHistory(t)
	for height := variedHeight + 1; height <= 88; height++ {
		batches := []*protocol.Batch{h.BuildRandomBatch(2, 10)}
		switch {
		case height == 50:
			batches = []*protocol.Batch{h.BuildRandomBatch(700, 0), h.BuildRandomBatch(500, 0)}
		case height == 53:
			batches = []*protocol.Batch{h.BuildBatch(h.BuildDescribedProposal(h.DescribeUpgrade(protocol.Version3), 5))}
		case height%5 < 2:
			batches = nil
		}
		h.blocks = append(h.blocks, h.commitBatches(batches...))
	}
	return h
}

// describeHistory is describeAnswers, with pages and past balances on both sides of any floor.
func describeHistory(t *testing.T, f *fixture) string {
	t.Helper()
	var text strings.Builder
	text.WriteString(describeAnswers(t, f))
	head := f.Head()
	for firm := range protocol.FirmID(2) {
		for height := uint64(0); height <= head.Header.Height; height += 5 {
			fmt.Fprintln(&text, "accounts", height, require.Value(f.ListAccounts(head.Registry, ledgertest.NewAccount(firm, 0), height, 30)))
		}
		for page := (&query.MovementPage{HasMore: true}); page.HasMore; {
			page = require.Value(f.ReadFeed(firm, page.Next, 37))
			fmt.Fprintln(&text, "feed", len(page.Movements), page.Next, page.Movements[0].Cursor)
		}
		for page := (&query.EntryPage{HasMore: true}); page.HasMore; {
			page = require.Value(f.ListRejections(firm, page.Next, 20))
			fmt.Fprintln(&text, "rejections", len(page.Entries), page.Next)
		}
		for height := uint64(1); height <= head.Header.Height; height += 7 {
			statement := require.Value(f.ReadStatement(query.StatementQuery{Account: ledgertest.NewAccount(firm, height%20), FromHeight: height, ToHeight: head.Header.Height, Limit: 3}))
			fmt.Fprintln(&text, "page", statement.OpeningBalance, statement.ClosingBalance, len(statement.Movements), statement.Next, statement.HasMore)
		}
	}
	return text.String()
}

func requireHistory(t *testing.T, f *fixture, expected, occasion string) {
	t.Helper()
	actualLines := strings.Split(describeHistory(t, f), "\n")
	for index, line := range strings.Split(expected, "\n") {
		if actualLines[index] != line {
			t.Fatalf("%s: answer is %.300q, expected %.300q", occasion, actualLines[index], line)
		}
	}
}

func (h *variedHistory) openCopy() *fixture {
	h.indexWriter.waitForWrite()
	return h.openDisk(h.disk.Crash(nil))
}

func countBytes(t *testing.T, disk *memfs.FS, prefix string) (byteCount int) {
	for _, path := range disk.ListFiles(prefix) {
		byteCount += getFileSize(t, disk, path)
	}
	return byteCount
}

func TestArchivedHistoryGivesTheSameAnswers(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newLongHistory(t)
	expected, shared, f := describeHistory(t, h.fixture), memfs.New(), h.openEmpty()
	f.useStore(openTestStore(t, shared, "a"))
	for _, height := range []int{45, 88} {
		f.catchUp(h.blocks[:height])
		require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
	}
	if floorHeight := f.floor.getHeight(); floorHeight < 72 || !strings.Contains(strings.Join(shared.ListFiles("/"), " "), "summaries-1") {
		t.Fatalf("the floor is %d and the archive has %v, expected at least 72 and a summary", floorHeight, shared.ListFiles("/"))
	}
	if local, whole := countBytes(t, f.disk, blocksPrefix), countBytes(t, h.disk, blocksPrefix); local > whole/5 {
		t.Errorf("the log has %d of %d bytes, expected the archived blocks to be removed", local, whole)
	}
	requireHistory(t, f, expected, "after the upload")
	for _, rebuildsIndex := range []bool{false, true} {
		if rebuildsIndex {
			require.NoError(t, errors.Join(f.Close(), f.directory.removeIndexFiles(restartPointName)))
		}
		f.reopen()
		f.useStore(openTestStore(t, shared.Crash(nil), "a"))
		requireHistory(t, f, expected, fmt.Sprint("after a restart with rebuild ", rebuildsIndex))
		if scrubAll(f); len(f.Repairer.ListDamage()) > 0 || f.Repairer.GetMissingRange().Last > 0 {
			t.Fatalf("damage is %v and missing blocks are %v, expected none", f.Repairer.ListDamage(), f.Repairer.GetMissingRange())
		}
	}
}

func TestValidatorWithoutAnArchiveDeletesNothing(t *testing.T) {
	h := newVariedHistory(t)
	if require.NoError(t, h.runHistorySteps(new(ledgerPeers))); h.floor.getHeight() != 0 {
		t.Fatalf("the floor is %d, expected 0", h.floor.getHeight())
	}
}

func TestDirectoryOfStorageVersion2IsArchived(t *testing.T) {
	stored := loadDirectoryOfVersion(t, 2)
	f := &fixture{Ledger: require.Value(openWithLimits(stored.disk, testDirectory, stored.genesis, smallLimits, Options{}))}
	defer f.Close()
	f.useStore(openTestStore(t, memfs.New(), "a"))
	require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
	if f.floor.getHeight() < 32 || describeAnswers(t, f) != stored.description {
		t.Fatalf("the floor is %d, expected at least 32 and the answers of release 0.2", f.floor.getHeight())
	}
}

func TestPowerLossAtEachStepOfAnUploadLosesNothing(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	h := newVariedHistory(t)
	expected, f, random := describeAnswers(t, h.fixture), h.openCopy(), rand.New(rand.NewPCG(5, 5))
	// The archive is on the validator's disk, so one power loss hits both.
	f.useStore(openTestStore(t, f.disk, "a"))
	f.indexWriter.waitForWrite()
	var mutex sync.Mutex
	var images []crashImage
	f.disk.SetHook(func(operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		// The steps repeat for each segment, and the last one is followed by the removal of the log.
		if floorHeight := f.floor.getHeight(); (floorHeight == 0 || floorHeight >= 28) && (operation != "write" || random.IntN(8) == 0) {
			for _, image := range []*memfs.FS{f.disk.Kill(), f.disk.Crash(random)} {
				images = append(images, crashImage{disk: image, description: fmt.Sprintf("before %s of %s", operation, path)})
			}
		}
		return nil
	})
	require.NoError(t, errors.Join(f.runHistorySteps(new(ledgerPeers)), f.Close()))
	for _, image := range images {
		recovered := h.openDisk(image.disk)
		recovered.useStore(openTestStore(t, recovered.disk, "a"))
		if err := recovered.runHistorySteps(new(ledgerPeers)); err != nil || recovered.floor.getHeight() != f.floor.getHeight() {
			t.Fatalf("%s: the floor is %d with error %v, expected %d", image.description, recovered.floor.getHeight(), err, f.floor.getHeight())
		}
		recovered.reopen()
		recovered.useStore(openTestStore(t, recovered.disk, "a"))
		if describeAnswers(t, recovered) != expected {
			t.Fatalf("%s: the answers differ", image.description)
		}
		require.NoError(t, recovered.Close())
	}
	t.Log(len(images), "images")
}

func withoutCertificates(answers string) string {
	return regexp.MustCompile(`(?m)^block .*$`).ReplaceAllString(answers, "")
}

func getError[Value any](_ Value, err error) error { return err }

func TestTwoValidatorsUploadTheSameSegments(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	for _, keepsFirstUpload := range []bool{true, false} {
		shared, validators := memfs.New(), []*fixture{h.openEmpty(), h.openEmpty()}
		var arrivals, uploads sync.WaitGroup
		arrivals.Add(len(validators))
		for index, f := range validators {
			// Each validator has its own certificates, of its own length.
			for _, block := range h.blocks {
				certified := *block.CertifiedBlock
				certified.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, index)
				require.NoError(t, f.Commit(&certified, require.Value(f.executeBlock(nil, block.batches...))))
			}
			store := openTestStore(t, shared, fmt.Sprint(index))
			waitForOther := sync.OnceFunc(func() { arrivals.Done(); arrivals.Wait() })
			f.useStore(&faultyStore{Store: store, put: func(ctx context.Context, name string, content io.Reader, replaces bool) error {
				waitForOther()
				return store.Put(ctx, name, content, replaces || !keepsFirstUpload)
			}})
			// A read-back fails if the other upload replaces the object meanwhile.
			uploads.Go(func() {
				for attempt := 0; f.runHistorySteps(new(ledgerPeers)) != nil && attempt < 100; attempt++ {
				}
			})
		}
		uploads.Wait()
		for _, f := range validators {
			if withoutCertificates(describeAnswers(t, f)) != withoutCertificates(describeAnswers(t, h.fixture)) || f.floor.getHeight() < 32 || len(shared.ListFiles("/")) != int(f.floor.getHeight()/ledgertest.EpochRounds) {
				t.Fatalf("the floor is %d with objects %v, expected the same answers and one object for each segment", f.floor.getHeight(), shared.ListFiles("/"))
			}
		}
	}
}

func TestArchiveThatLosesOrAltersUploadsFreesNothing(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	for name, alter := range map[string]func([]byte) []byte{
		"drops":     nil,
		"truncates": func(data []byte) []byte { return data[:len(data)-1] },
		"alters":    func(data []byte) []byte { data[len(data)/3]++; return data },
	} {
		f, store := h.openCopy(), openTestStore(t, memfs.New(), "a")
		f.useStore(&faultyStore{Store: store, put: func(ctx context.Context, name string, content io.Reader, replaces bool) error {
			if data := require.Value(io.ReadAll(content)); alter != nil {
				return store.Put(ctx, name, strings.NewReader(string(alter(data))), replaces)
			}
			return nil
		}})
		if err := f.runHistorySteps(new(ledgerPeers)); !archive.NeedsReplacement(err) || f.floor.getHeight() != 0 {
			t.Errorf("an archive that %s uploads gives floor %d and error %v, expected 0 and a failed read-back", name, f.floor.getHeight(), err)
		}
		requireHistory(t, f, describeHistory(t, h.fixture), name)
	}
}

// A faulty validator of the firm has the key, so its objects pass authentication.
func TestAuthenticObjectWithOtherContentIsNeverServed(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	expected := describeAnswers(t, h.fixture)
	const height = 26
	for name, alter := range map[string]func(*history.Block){
		"balance": func(block *history.Block) { block.Rows[0].Balances[0]++; block.Rows[0].ID[0]++ },
		"batch": func(block *history.Block) {
			block.Batches[0][200]++
			block.Manifest[0] = protocol.HashBatch(h.network, block.Batches[0])
			block.Header.ManifestHash = block.Manifest.Hash(h.network)
		},
		"certificate": func(block *history.Block) { block.Certificate.CommitPeriod = 1 },
	} {
		f, store := h.openCopy(), openTestStore(t, memfs.New(), "a")
		f.useStore(store)
		forged := require.Value(h.Archiver.readLocalBlock(t.Context(), height))
		alter(forged)
		uploadForgery(t, h.Ledger, f.Archiver.history.Archive, height, forged)
		if require.NoError(t, f.runHistorySteps(new(ledgerPeers))); f.Archiver.GetHistoryStatus().RepairedCount != 1 || describeAnswers(t, f) != expected {
			t.Fatalf("a wrong %s before the upload gives status %+v, expected one repair and the right answers", name, f.Archiver.GetHistoryStatus())
		}
		if name == "certificate" {
			continue // A read does not verify it; its receiver does.
		}
		uploadForgery(t, h.Ledger, f.Archiver.history.Archive, height, forged)
		f.useStore(store)
		if _, err := f.GetBlock(height); !errors.Is(err, query.ErrHistoryUnavailable) {
			t.Fatalf("a wrong %s gives error %v, expected query.ErrHistoryUnavailable", name, err)
		}
		if require.NoError(t, f.runHistorySteps(&ledgerPeers{peer: h.Ledger})); describeAnswers(t, f) != expected {
			t.Fatalf("the answers differ after the repair of a wrong %s", name)
		}
	}
}

func TestMissingAndDamagedObjectsAreReplacedFromPeers(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	expected, archived, intact := describeHistory(t, h.fixture), h.openCopy(), memfs.New()
	archived.useStore(openTestStore(t, intact, "a"))
	require.NoError(t, archived.runHistorySteps(new(ledgerPeers)))
	// The second peer serves from its own archive.
	for seed, peer := range []*Ledger{h.Ledger, archived.Ledger} {
		random, shared, f := rand.New(rand.NewPCG(uint64(seed), 6)), intact.Crash(nil), h.openDisk(archived.disk.Crash(nil))
		paths := shared.ListFiles("/")
		for index, path := range paths {
			switch (index + seed) % 4 {
			case 0:
				require.NoError(t, shared.Remove(path))
			case 1:
				shared.Damage(path, func(data []byte) []byte { return data[:len(data)/2] })
			case 2:
				flipByte(shared, path, random.Int())
			case 3:
				shared.Damage(path, func([]byte) []byte { return require.Value(vfs.ReadFile(intact, paths[(index+1)%len(paths)])) })
			}
		}
		f.useStore(openTestStore(t, shared, "a"))
		if _, err := f.GetBlock(1); !errors.Is(err, query.ErrHistoryUnavailable) || f.Err() != nil {
			t.Fatalf("a read gives error %v and the ledger's failure is %v, expected only query.ErrHistoryUnavailable", err, f.Err())
		}
		if err := f.runHistorySteps(new(ledgerPeers)); !errors.Is(err, errNoPeer) || f.Archiver.GetHistoryStatus().DamagedCount == 0 {
			t.Fatalf("a repair without peers gives error %v and status %+v", err, f.Archiver.GetHistoryStatus())
		}
		peers := &ledgerPeers{peer: peer}
		w := &historyWorker{Archiver: f.Archiver, History: f.Archiver.history, peers: peers, logger: slog.New(slog.DiscardHandler)}
		for attempt := 0; f.Archiver.GetHistoryStatus().RepairedCount < uint64(len(paths)); attempt++ {
			if attempt == 2000 {
				t.Fatalf("the status is %+v, expected the scrub to repair %d objects", f.Archiver.GetHistoryStatus(), len(paths))
			}
			_ = errors.Join(w.scrubSegment(t.Context(), f.floor.getHeight()), f.runHistorySteps(peers))
		}
		requireHistory(t, f, expected, "after the repairs")
	}
}

func TestRemovedArchiveIsRestoredLocallyAndThenMovedToANewOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h := newLongHistory(t)
		expected, f := describeHistory(t, h.fixture), h.openCopy()
		f.useStore(openTestStore(t, memfs.New(), "a"))
		require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
		f.reopen()
		if _, err := f.GetBlock(1); !errors.Is(err, query.ErrHistoryUnavailable) {
			t.Fatalf("error is %v, expected query.ErrHistoryUnavailable", err)
		}
		peers := &ledgerPeers{peer: h.Ledger}
		if require.NoError(t, f.runHistorySteps(peers)); uint64(peers.fetchCount.Load()) > f.floor.getHeight() {
			t.Errorf("%d blocks were fetched, expected each of %d at most once", peers.fetchCount.Load(), f.floor.getHeight())
		}
		requireHistory(t, f, expected, "without an archive")
		f.reopen()
		f.useStore(openTestStore(t, memfs.New(), "b"))
		require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
		requireHistory(t, f, expected, "with a new archive")
		if files := f.disk.ListFiles(testDirectory + "/" + historyName); len(files) > 0 {
			t.Errorf("the data directory still has %v", files)
		}
	})
}

func TestHungArchiveDelaysNoCommitAndFailsReadsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newVariedHistory(t)
		f, store := h.openEmpty(), &faultyStore{Store: openTestStore(t, memfs.New(), "a")}
		f.catchUp(h.blocks[:34])
		f.useStore(store)
		require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
		// This store ignores its context, as a hung mount does.
		recovery := make(chan struct{})
		store.beforeRead = func(context.Context) error { <-recovery; return nil }
		f.useStore(store)
		ctx, cancel := context.WithCancel(t.Context())
		var worker sync.WaitGroup
		worker.Go(func() { f.Archiver.RunHistory(ctx, new(ledgerPeers), slog.New(slog.DiscardHandler)) })
		startTime, floorHeight, archivedBatch := time.Now(), f.floor.getHeight(), h.blocks[0].batches[0]
		f.catchUp(h.blocks)
		if outcomes := f.CommitBlock(archivedBatch); len(outcomes) > 0 {
			t.Errorf("a repeated archived transfer gives %v, expected no position", outcomes)
		}
		key := archivedBatch.Transactions[0].EntryKey(0)
		_, statementErr := f.ReadStatement(query.StatementQuery{Account: ledgertest.NewAccount(2, 7), FromHeight: floorHeight + 1, ToHeight: variedHeight, Limit: 10})
		if _, _, err := f.GetLocalEntry(key); !errors.Is(err, query.ErrArchived) || statementErr != nil || !f.HasEntry(key) || time.Since(startTime) > 0 {
			t.Fatalf("local reads give errors %v and %v after %v, expected query.ErrArchived and none, at once", err, statementErr, time.Since(startTime))
		}
		var slowCount, finishedCount atomic.Int64
		f.HandleSlowArchiveReads(func() func() { slowCount.Add(1); return func() { finishedCount.Add(1) } })
		for range 20 {
			if _, _, err := f.GetEntry(key); !errors.Is(err, query.ErrHistoryUnavailable) || time.Since(startTime) > 5*time.Second {
				t.Fatalf("a lookup gives error %v after %v, expected query.ErrHistoryUnavailable within 5 s for all", err, time.Since(startTime))
			}
		}
		if synctest.Wait(); slowCount.Load() != 1 || finishedCount.Load() != 1 {
			t.Errorf("%d slow reads were reported and %d finished, expected the first lookup only", slowCount.Load(), finishedCount.Load())
		}
		if err := f.ReadDecoyEntry(protocol.TransferKey{Firm: 1}); !errors.Is(err, query.ErrHistoryUnavailable) {
			t.Errorf("the decoy of an unused ID gives error %v, expected that of a used one", err)
		}
		time.Sleep(time.Minute)
		if status := f.Archiver.GetHistoryStatus(); status.Err == nil || status.FloorHeight != floorHeight || status.BacklogBlocks == 0 || status.DamagedCount > 0 {
			t.Errorf("status is %+v, expected an error and a backlog at floor %d", status, floorHeight)
		}
		close(recovery)
		time.Sleep(time.Minute)
		if status := f.Archiver.GetHistoryStatus(); status.Err != nil || status.BacklogBlocks > 0 || getError(f.GetEntryProof(key)) != nil {
			t.Errorf("status is %+v after the recovery, expected no error and no backlog", status)
		}
		cancel()
		worker.Wait()
	})
}

func TestReadsContinueWhileTheFloorRises(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	expected, f := describeHistory(t, h.fixture), h.openCopy()
	store := &faultyStore{Store: openTestStore(t, memfs.New(), "a")}
	store.put = func(ctx context.Context, name string, content io.Reader, replaces bool) error {
		time.Sleep(20 * time.Millisecond)
		return store.Store.Put(ctx, name, content, replaces)
	}
	f.useStore(store)
	result := make(chan error, 1)
	go func() { result <- f.runHistorySteps(new(ledgerPeers)) }()
	for len(result) == 0 {
		requireHistory(t, f, expected, "during the upload")
	}
	require.NoError(t, errors.Join(<-result, f.Err()))
}

// uploadForgery stores the segment of the block at height, as a validator would whose ledger has forged there.
func uploadForgery(t *testing.T, l *Ledger, objects *archive.Archive, height uint64, forged *history.Block) {
	forger := l.Archiver.newHistory(objects, func(history.ObjectID) {})
	forger.ReadBlockRow = func(rowHeight uint64) (*index.BlockRow, error) {
		row, err := l.index.ReadBlockRow(rowHeight)
		if rowHeight == height {
			row.Hash, row.RowsHash = forged.Header.Hash(l.network), index.HashRows(l.network, forged.Rows)
		}
		return row, err
	}
	require.NoError(t, forger.Upload(t.Context(), forger.GetSegment(height), func(ctx context.Context, blockHeight uint64) (*history.Block, error) {
		if blockHeight == height {
			return forged, nil
		}
		return l.Archiver.readLocalBlock(ctx, blockHeight)
	}, true))
}
