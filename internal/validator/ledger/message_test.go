package ledger

import (
	"errors"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// requireMessages checks that each firm's message feed has the IDs of expected, each with a valid proof.
func (f *fixture) requireMessageFeeds(expected map[protocol.FirmID][]protocol.TransferID) {
	f.T.Helper()
	for firm := range protocol.FirmID(ledgertest.FirmCount) {
		var ids []protocol.TransferID
		for page := (&query.EntryPage{HasMore: true}); page.HasMore; {
			page = require.Value(f.ReadMessageFeed(firm, page.Next, 7))
			for _, entry := range page.Entries {
				proof := require.Value(f.GetEntryProof(entry.Key))
				require.NoError(f.T, verify.VerifyEntryProof(f.network, &require.Value(f.GetBlock(proof.Position.Height)).Header, proof))
				found, _, err := f.GetEntry(entry.Key)
				if err != nil || found.Outcome != entry.Outcome || entry.Result != protocol.ResultDelivered {
					f.T.Fatalf("the feed has %+v, and its key has %+v with error %v", entry, found, err)
				}
				ids = append(ids, entry.Key.ID)
			}
		}
		if !slices.Equal(ids, expected[firm]) {
			f.T.Fatalf("the feed of firm %d has the messages %v, expected %v", firm, ids, expected[firm])
		}
	}
}

// requireMessages is requireMessageFeeds for a ledger on which no money has moved.
func (f *fixture) requireMessages(expected map[protocol.FirmID][]protocol.TransferID) {
	f.T.Helper()
	f.requireMessageFeeds(expected)
	for firm := range protocol.FirmID(ledgertest.FirmCount) {
		if count := len(require.Value(f.ReadFeed(firm, 0, 10)).Movements) + len(f.readPendingFeed(firm)); count > 0 {
			f.T.Fatalf("the other feeds of firm %d have %d elements, expected 0", firm, count)
		}
	}
}

func TestMessageFeedsSurviveRebuildsSyncsAndArchives(t *testing.T) {
	t.Parallel()
	h := &variedHistory{fixture: newFixture(t, smallLimits)}
	builder, expected := ledgertest.NewBuilder(t, h.Secrets, recordingChain{h}), make(map[protocol.FirmID][]protocol.TransferID)
	var first *protocol.Transaction
	for step := range protocol.FirmID(44) {
		sender, recipient := step%3, (step+1)%3
		message := builder.BuildPayment(builder.NewMessage(sender, recipient, 1+90*int(step)))
		builder.RequireResults([]protocol.Result{protocol.ResultUnknownFirm, protocol.ResultDelivered}, builder.BuildPayment(builder.NewMessage(sender, 900, 1)), message)
		for _, firm := range []protocol.FirmID{sender, recipient} {
			expected[firm] = append(expected[firm], message.Transfers[0].ID)
		}
		if step == 0 {
			first = message
		}
	}
	h.requireMessages(expected)
	h.indexWriter.waitForWrite()
	require.NoError(t, errors.Join(h.disk.Remove(restartPointPath), h.disk.SyncDirectory(testDirectory+"/"+indexName)))
	h.reopen()
	h.requireMessages(expected)

	synced := h.openEmpty()
	h.importCheckpoint(synced)
	synced.catchUp(h.blocks)
	if !synced.HasEntry(first.EntryKey(0)) {
		t.Error("the checkpoint lacks the ID of the first message, so a retry would be delivered again")
	}
	synced.restoreBlocks(h.blocks)
	require.NoError(t, synced.runHistorySteps(&ledgerPeers{peer: h.Ledger}))
	synced.requireMessages(expected)
	h.useStore(openTestStore(t, memfs.New(), "a"))
	require.NoError(t, h.runHistorySteps(new(ledgerPeers)))
	if h.requireMessages(expected); h.floor.getHeight() < 24 {
		t.Errorf("the floor is at height %d, expected at least 24", h.floor.getHeight())
	}
}
