package ledger

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

func TestTruncatedOrMissingIndexFileIsRebuiltBeforeOpenReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLimits)
	var blocks []testBlock
	for range 3 {
		blocks = append(blocks, f.commitBatches(f.BuildBatch(f.BuildValidRotation(1))))
		blocks = append(blocks, f.commitRandomBlocks(ledgertest.EpochRounds-1)...)
	}
	blocks = append(blocks, f.commitRandomBlocks(2*ledgertest.EpochRounds+1)...)
	f.indexWriter.waitForWrite()
	f.reopen()
	require.NoError(t, f.Close())
	paths := f.disk.ListFiles(testDirectory + "/" + indexName + "/")
	for _, kind := range []string{"ids-", "balances-", "postings-", "snapshot-"} {
		if !strings.Contains(strings.Join(paths, " "), kind) {
			t.Fatalf("the index has files %v, expected one that starts with %s", paths, kind)
		}
	}
	for _, path := range paths {
		for name, damage := range map[string]func(*memfs.FS){
			"without its last byte": func(disk *memfs.FS) { disk.Damage(path, func(data []byte) []byte { return data[:len(data)-1] }) },
			"halved":                func(disk *memfs.FS) { disk.Damage(path, func(data []byte) []byte { return data[:len(data)/2] }) },
			"removed":               func(disk *memfs.FS) { require.NoError(t, disk.Remove(path)) },
		} {
			disk := f.disk.Kill()
			damage(disk)
			reopened := openFixture(t, disk, smallLimits)
			err := checkBlocks(reopened, blocks)
			for epoch := uint64(0); epoch <= 6 && err == nil; epoch++ {
				_, err = reopened.GetSnapshot(epoch)
			}
			if err != nil || reopened.Err() != nil {
				t.Errorf("with %s %s, a read gives %v and the ledger's failure is %v", path, name, err, reopened.Err())
			}
			require.NoError(t, reopened.Close())
		}
	}
}
