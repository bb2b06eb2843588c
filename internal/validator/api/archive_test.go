package api

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// trustingPeers accept every certificate, and are asked for nothing else while the ledger is whole.
type trustingPeers struct{ ledger.HistoryPeers }

func (trustingPeers) VerifyCertificate(*protocol.CertifiedBlock) error { return nil }

// newArchiveOutageFixture returns the ID of a transfer of firm 1 that only the lost archive has.
func newArchiveOutageFixture(t *testing.T) (*fixture, protocol.TransferID) {
	f, directory := newFixture(t), t.TempDir()
	config := &archive.Config{Directory: "/archive", KeyFile: filepath.Join(directory, "key"), LocalBlocks: 16}
	f.check(f.disk.MakeDirectory(config.Directory))
	f.check(os.WriteFile(config.KeyFile, []byte(strings.Repeat("12", 32)), 0o600))
	f.check(f.ledger.Archiver.OpenArchive(config))
	used := f.signAsFirm1()
	f.commitBlock(used)
	var archiver sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	archiver.Go(func() { f.ledger.Archiver.RunHistory(ctx, trustingPeers{}, slog.New(slog.DiscardHandler)) })
	require.WaitUntil(t, "block 1 is archived", func() bool {
		f.commitBlock()
		return f.ledger.HasArchivedEntries()
	})
	cancel()
	archiver.Wait()
	for _, path := range f.disk.ListFiles(config.Directory) {
		f.check(f.disk.Remove(path))
	}
	return f, used.EntryKey(0).ID
}

func TestUnapprovedGroupDoesNotRevealAnIDWhileTheArchiveIsDown(t *testing.T) {
	f, usedID := newArchiveOutageFixture(t)
	answer := f.probeID(usedID, f.newID())
	expectEqual(t, "status for an archived ID", answer[:3], "503")
	expectEqual(t, "answer for an unused ID", f.probeID(f.newID(), f.newID()), answer)
}
