package ledger

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// describeStoredData returns one line for each block, entry, account and retained batch, and the vote record.
func describeStoredData(t *testing.T, l *Ledger) string {
	t.Helper()
	var text strings.Builder
	hashMessage := func(message codec.Message) [32]byte { return sha256.Sum256(codec.Encode(message)) }
	for height := uint64(1); height <= l.Head().Header.Height; height++ {
		block, err := l.GetBlock(height)
		require.NoError(t, err)
		fmt.Fprintf(&text, "block %d %.8x\n", height, hashMessage(block))
		outcomes, err := l.ListOutcomes(height)
		require.NoError(t, err)
		for _, outcome := range outcomes {
			entry, _, err := l.GetEntry(outcome.Key)
			require.NoError(t, err)
			fmt.Fprintf(&text, "entry %s at %d.%d: %s", entry.Key.ID, entry.Position.Height, entry.Position.Index, entry.Result)
			if entry.Transfer != nil {
				proof, err := l.GetEntryProof(outcome.Key)
				require.NoError(t, err)
				fmt.Fprintf(&text, ", transfer %.8x, salt %s, path %v", hashMessage(&proof.Transfer), proof.Salt, proof.Path)
			}
			text.WriteString("\n")
		}
	}
	for _, accounts := range l.Genesis().State.Accounts {
		for offset := range protocol.AccountID(accounts.Count) {
			account, _, err := l.GetAccount(accounts.First + offset)
			require.NoError(t, err)
			fmt.Fprintf(&text, "account %s: %d\n", account.ID, account.Balance)
		}
	}
	for _, batch := range l.ListPendingBatches() {
		fmt.Fprintf(&text, "retained batch %s\n", batch.Hash)
	}
	votes := l.Votes.LoadVoteRecord()
	fmt.Fprintf(&text, "vote record %q, empty %t\n", votes.Record, votes.IsEmpty)
	return text.String()
}

// Release 0.1 wrote the archive, so it must never be regenerated. It has a data directory with 8 blocks,
// a restart point at height 6 and a vote record that retains a batch, and that release's describeStoredData of it.
func TestDataDirectoryOfFirstReleaseOpensUnchanged(t *testing.T) {
	archive, err := zip.OpenReader("testdata/first-release.zip")
	require.NoError(t, err)
	defer archive.Close()
	for _, removesIndex := range []bool{false, true} {
		root := t.TempDir()
		require.NoError(t, os.CopyFS(root, archive))
		if removesIndex {
			require.NoError(t, os.RemoveAll(filepath.Join(root, "data", indexName)))
		}
		var log bytes.Buffer
		genesis := require.Value(protocol.ReadGenesis(filepath.Join(root, "genesis.json")))
		l, err := Open(vfs.OS{}, filepath.Join(root, "data"), genesis, slog.New(slog.NewTextHandler(&log, nil)))
		require.NoError(t, err)
		t.Cleanup(func() { l.Close() })
		// Release 0.1 wrote no change log, so only an execution of its blocks gives one.
		if !strings.Contains(log.String(), "index rebuild finished") || strings.Contains(log.String(), "damaged") {
			t.Errorf("the log is:\n%s\nexpected an index rebuild and no damage", &log)
		}
		expected := string(require.Value(os.ReadFile(filepath.Join(root, "expected.txt"))))
		if actual := describeStoredData(t, l); actual != expected {
			t.Errorf("with the index removed %t, the ledger has:\n%s\nexpected:\n%s", removesIndex, actual, expected)
		}
	}
}
