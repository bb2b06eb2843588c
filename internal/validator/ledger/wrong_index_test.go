package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestWrongBalanceWithAValidChecksumIsNeverServed(t *testing.T) {
	t.Parallel()
	h := newLongHistory(t)
	moved, unused := ledgertest.NewAccount(2, 7), ledgertest.NewAccount(4, 1_000_000)
	// Neither account has a movement above the floor then.
	h.blocks = append(h.blocks, h.commitBatches(h.BuildBatch(h.BuildAdministration(4, ledgertest.BuildOpening(unused, 1)))))
	for range 8 * ledgertest.EpochRounds {
		h.blocks = append(h.blocks, h.commitBatches(h.BuildBatch(h.BuildPayment(h.NewTransfer(ledgertest.NewAccount(0, 0), ledgertest.NewAccount(1, 0), 1)))))
	}
	for name, openLedger := range map[string]func() *fixture{
		"local":  h.openCopy,
		"synced": func() *fixture { return h.openSynced(0) },
		"archived": func() *fixture {
			f := h.openCopy()
			f.useStore(openTestStore(t, memfs.New(), "a"))
			f.Archiver.localBlocks = 5 * ledgertest.EpochRounds
			require.NoError(t, f.runHistorySteps(new(ledgerPeers)))
			return f
		},
	} {
		for _, id := range []protocol.AccountID{moved, unused} {
			for _, isList := range []bool{false, true} {
				f := openLedger()
				readBalance := func() (protocol.Amount, error) {
					if !isList {
						account, _, err := f.GetAccount(id)
						return account.Balance, err
					}
					page, err := f.ListAccounts(f.Head().Registry, id, f.Head().Header.Height, 1)
					if err != nil {
						return 0, err
					}
					return page.Accounts[0].Balance, nil
				}
				expected := require.Value(readBalance())
				require.NoError(t, f.index.AddBalances([]sortedruns.Record{{Key: uint64(id), Value: 7}}))
				if balance, err := readBalance(); err == nil && balance != expected || err != nil && !errors.Is(f.Err(), ErrIndexDamaged) {
					t.Errorf("%s, list %t: %s has balance %d with error %v, expected %d or ErrIndexDamaged", name, isList, id, balance, err, expected)
				}
			}
		}
	}
}

// alterEntryRow changes the row of a settled or rejected transfer, and gives it a valid checksum.
func (f *fixture) alterEntryRow(isSettled bool, alter func(row, other *execution.EntryRow)) (expected execution.Outcome) {
	rows := require.Value(f.index.ReadEntryRows(0, f.view.RowCount))
	rowNumber := slices.IndexFunc(rows, func(row execution.EntryRow) bool {
		return row.IsPayment() && row.Height > 2 && (row.Result == protocol.ResultSettled) == isSettled
	})
	row := &rows[rowNumber]
	entry, _, err := f.GetEntry(row.GetKey())
	require.NoError(f.T, err)
	alter(row, &rows[0])
	const rowBytes = 64
	file, data := require.Value(f.disk.Open(f.directory.getIndexPath("entries"))), make([]byte, rowBytes)
	codec.Append(data[:0], row)
	require.NoError(f.T, (&store.Table{File: file, RowBytes: rowBytes}).Write(uint64(rowNumber), data))
	return entry.Outcome
}

func TestWrongOutcomeWithAValidChecksumIsNeverServed(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	for name, alter := range map[string]func(row, other *execution.EntryRow){
		"result": func(row, _ *execution.EntryRow) {
			if row.Result == protocol.ResultSettled {
				row.Result = protocol.ResultInsufficientFunds
			} else {
				row.Result = protocol.ResultSettled
			}
		},
		"height":  func(row, _ *execution.EntryRow) { row.Height-- },
		"index":   func(row, _ *execution.EntryRow) { row.Index++ },
		"ID":      func(row, _ *execution.EntryRow) { row.ID[0]++ },
		"content": func(row, other *execution.EntryRow) { row.Content = other.Content },
	} {
		for _, isSettled := range []bool{true, false} {
			f := h.openCopy()
			expected := f.alterEntryRow(isSettled, alter)
			if entry, _, err := f.GetEntry(expected.Key); !errors.Is(err, ErrIndexDamaged) {
				t.Errorf("a wrong %s of %+v gives %+v and error %v, expected ErrIndexDamaged", name, expected, entry, err)
				continue
			}
			f.reopen()
			if entry, _, err := f.GetEntry(expected.Key); err != nil || entry.Outcome != expected {
				t.Errorf("after the rebuild the entry is %+v with error %v, expected %+v", entry, err, expected)
			}
		}
	}
}

// An absent record points to nothing that a read could compare it with.
func TestIDThatTheIndexHasLostIsNeverReportedAsUnused(t *testing.T) {
	t.Parallel()
	f := newVariedHistory(t).openCopy()
	key := require.Value(f.index.Keys.Read(0, 1))[0]
	require.NoError(t, f.index.Keys.Write(0, []protocol.TransferKey{{Firm: 1, ID: protocol.TransferID{1}}}))
	var violation error
	if _, _, err := f.GetEntry(key); errors.Is(err, blocklog.ErrNotFound) {
		violation = fmt.Errorf("the settled transfer %s is not found until the next comparison", key.ID)
	}
	require.ExpectFailure(t, "wrong-index-value", violation)
}

func TestRunOfAnotherIndexIsNeverRead(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	expected, other := describeHistory(t, h.fixture), h.openEmpty()
	other.catchUp(h.blocks)
	other.indexWriter.waitForWrite()
	require.NoError(t, errors.Join(h.Close(), other.Close()))
	replacedCount := 0
	for _, path := range h.disk.Crash(nil).ListFiles(h.directory.getIndexPath("postings-")) {
		if content, err := vfs.ReadFile(other.disk, path); err == nil {
			disk := h.disk.Crash(nil)
			require.NoError(t, vfs.ReplaceFile(disk, path, content))
			requireHistory(t, h.openDisk(disk), expected, "with another "+path)
			replacedCount++
		}
	}
	if replacedCount == 0 {
		t.Error("the two indexes have no run with one name")
	}
}

func TestRejectedDefundingOfAPostingKeyIsNoDivergence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, smallLimits)
	f.CommitTransactions(f.BuildGovernance(f.BuildAppointment(1000, 10_000)))
	for _, account := range []protocol.AccountID{index.GetRejectionList(ledgertest.AgentFirm), index.GetFeedKey(ledgertest.AgentFirm), index.ProposalList} {
		defunding := f.BuildFunding(account, -1)
		f.RequireResult(protocol.ResultUnknownDebitAccount, defunding)
		if _, _, err := f.GetEntry(defunding.EntryKey(0)); err != nil {
			t.Fatalf("the rejected defunding of %s gives error %v", account, err)
		}
	}
}

func TestRunThatIsReplacedWhileTheLedgerIsOpenGetsNoNewChecksum(t *testing.T) {
	t.Parallel()
	h := newVariedHistory(t)
	f, other := h.openEmpty(), h.openEmpty()
	// These are too few blocks for a merge of postings.
	for _, ledger := range []*fixture{f, other} {
		ledger.catchUp(h.blocks[:6])
		ledger.indexWriter.waitForWrite()
	}
	path := f.disk.ListFiles(f.directory.getIndexPath("postings-"))[0]
	require.NoError(t, vfs.ReplaceFile(f.disk, path, require.Value(vfs.ReadFile(other.disk, path))))
	f.catchUp(h.blocks[:9])
	f.reopen()
	f.catchUp(h.blocks)
	requireHistory(t, f, describeHistory(t, h.fixture), "with another "+path)
}
