package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// trustingPeers accept every certificate, and are asked for nothing else while the ledger is whole.
type trustingPeers struct{ ledger.HistoryPeers }

func (trustingPeers) VerifyCertificate(*protocol.CertifiedBlock) error { return nil }

const archiveDirectory = "/archive"

// newArchiveFixture returns the ID of a transfer of firm 1 in each of the first two segments, which only the archive has.
func newArchiveFixture(t *testing.T) (*fixture, [2]protocol.TransferID) {
	f := newFixture(t)
	return f, f.archiveHistory()
}

// archiveHistory is newArchiveFixture for a ledger that may have blocks, which then leave the log too.
func (f *fixture) archiveHistory() [2]protocol.TransferID {
	t, directory := f.t, f.t.TempDir()
	config := &archive.Config{Directory: archiveDirectory, KeyFile: filepath.Join(directory, "key"), LocalBlocks: 16}
	f.check(f.disk.MakeDirectory(config.Directory))
	f.check(os.WriteFile(config.KeyFile, []byte(strings.Repeat("12", 32)), 0o600))
	f.check(f.ledger.Archiver.OpenArchive(config))
	var usedIDs [2]protocol.TransferID
	for index := range usedIDs {
		used := f.signAsFirm1()
		usedIDs[index] = used.EntryKey(0).ID
		f.commitBlock(used)
		for range f.getSegmentBlocks() {
			f.commitBlock()
		}
	}
	var archiver sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	archiver.Go(func() { f.ledger.Archiver.RunHistory(ctx, trustingPeers{}, slog.New(slog.DiscardHandler)) })
	require.WaitUntil(t, "the floor is above the second segment", func() bool {
		f.commitBlock()
		return f.ledger.Archiver.GetHistoryStatus().FloorHeight > 2*f.getSegmentBlocks()
	})
	cancel()
	archiver.Wait()
	return usedIDs
}

func (f *fixture) getSegmentBlocks() uint64 {
	return f.server.genesis.Parameters.GetCheckpointInterval()
}

// removeArchiveObjects removes those whose path contains pathPart.
func (f *fixture) removeArchiveObjects(pathPart string) {
	for _, path := range f.disk.ListFiles(archiveDirectory) {
		if strings.Contains(path, pathPart) {
			f.check(f.disk.Remove(path))
		}
	}
}

// newArchiveOutageFixture returns the ID of a transfer of firm 1 that only the lost archive has.
func newArchiveOutageFixture(t *testing.T) (*fixture, protocol.TransferID) {
	f, usedIDs := newArchiveFixture(t)
	f.removeArchiveObjects("/")
	return f, usedIDs[0]
}

func TestBlockPageEndsBeforeAnUnavailableBlock(t *testing.T) {
	f, _ := newArchiveFixture(t)
	f.removeArchiveObjects("/0000000001-")
	expectedCount := int(f.getSegmentBlocks())
	expectEqual(t, "block count", len(decodeReply[client.BlockPage](f, f.get("/v1/blocks?limit=1000")).Blocks), expectedCount)
	f.expectProblem(f.get(fmt.Sprintf("/v1/blocks?from=%d", expectedCount+1)), client.CodeUnavailable)
}

func TestUnapprovedGroupDoesNotRevealAnIDWhileTheArchiveIsDown(t *testing.T) {
	f, usedID := newArchiveOutageFixture(t)
	answer := f.probeID(usedID, f.newID())
	expectEqual(t, "status for an archived ID", answer[:3], "503")
	expectEqual(t, "answer for an unused ID", f.probeID(f.newID(), f.newID()), answer)
}

// silentPeers never send a block or its rows.
type silentPeers struct{ trustingPeers }

func (silentPeers) FetchBlock(ctx context.Context, _ uint64) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	<-ctx.Done()
	return nil, nil, ctx.Err()
}

func (silentPeers) FetchRowPart(ctx context.Context, _, _ uint64, _ func([]byte) error) error {
	<-ctx.Done()
	return ctx.Err()
}

// Any firm can make a connector read such an ID, with a recall.
func TestPreferRecentRefusesAnotherFirmsIDWhileHistoryIsMissing(t *testing.T) {
	f, usedIDs := newArchiveFixture(t)
	config := &archive.Config{Directory: "/empty", KeyFile: filepath.Join(t.TempDir(), "key"), LocalBlocks: 16}
	f.check(errors.Join(f.disk.MakeDirectory(config.Directory), os.WriteFile(config.KeyFile, []byte(strings.Repeat("12", 32)), 0o600)))
	f.check(f.ledger.Archiver.OpenArchive(config))
	var archiver sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	archiver.Go(func() { f.ledger.Archiver.RunHistory(ctx, silentPeers{}, slog.New(slog.DiscardHandler)) })
	require.WaitUntil(t, "the segments are found missing", func() bool { return f.ledger.GetMissingHeight() > 0 })
	cancel()
	archiver.Wait()
	for _, id := range []protocol.TransferID{usedIDs[0], f.newID()} {
		f.expectProblem(f.request(f.connectTLS(f.secrets.Firms[3].Access), fmt.Sprint("/v1/transfers/1/", id), nil, "Prefer", client.PreferRecent), client.CodeArchived)
	}
}
