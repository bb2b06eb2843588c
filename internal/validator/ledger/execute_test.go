package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRejectedTransferKeepsItsResultAfterFunding(t *testing.T) {
	f := newFixture(t, smallLimits)
	transfer := f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), ledgertest.InitialBalance+1)
	f.RequireResult(protocol.ResultInsufficientFunds, f.BuildPayment(transfer))
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, transfer.Debit, 5000)))
	conflicting := transfer
	conflicting.Amount = 1
	// The ID moves from the memtables to a run, and then to a merged run.
	for range 20 {
		f.RequireNoPosition(f.BuildPayment(transfer, conflicting))
		f.commitBatches(f.BuildBatch(f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(3, 0), ledgertest.NewAccount(4, 0), 1))))
		entry, _, err := f.GetEntry(protocol.TransferKey{Firm: 1, ID: transfer.ID})
		require.NoError(t, err)
		if entry.Result != protocol.ResultInsufficientFunds || entry.Position != (protocol.Position{Height: 1}) ||
			entry.ContentHash != protocol.HashTransfer(f.network, 1, &transfer) || entry.ContentHash == protocol.HashTransfer(f.network, 1, &conflicting) {
			t.Fatalf("entry is %+v, expected the first result and content", entry)
		}
	}
	f.RequireBalance(transfer.Debit, ledgertest.InitialBalance+5000)
	// Another firm has its own IDs.
	transfer.Debit, transfer.Amount = ledgertest.NewAccount(5, 0), 1
	f.RequireResult(protocol.ResultSettled, f.BuildPayment(transfer))
}

const determinismVariable = "DOVETAIL_TEST_DETERMINISM_VARIANT"

// executeEveryResult returns the hash of a block whose ancestors have every result.
func executeEveryResult(t *testing.T, limits limits, restarts bool) protocol.Hash {
	f := newFixture(t, limits)
	var transactions []*protocol.Transaction
	for _, rejection := range f.BuildRejections() {
		transactions = append(transactions, rejection.Transaction)
	}
	transactions = append(transactions,
		f.BuildAdministration(1, f.BuildProvenAddition(1, protocol.RoleAccess, f.Secrets.Firms[2].Payment)), f.BuildAdministration(1, ledgertest.BuildClosure(ledgertest.NewAccount(1, 0), 1)))
	transactions = append(transactions, f.BuildGovernance(protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 5}), f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(5, 0), ledgertest.NewAccount(1, 0), 1)))
	var results []protocol.Result
	for index, transaction := range transactions {
		results = append(results, f.CommitTransactions(transaction)...)
		if restarts && index%5 == 0 {
			f.reopen()
		}
	}
	f.commitRandomBlocks(12)
	for result := protocol.ResultSettled; result <= protocol.ResultAccountNotEmpty; result++ {
		if !slices.Contains(results, result) {
			t.Errorf("no entry has result %s", result)
		}
	}
	return f.Head().Hash
}

func TestEveryResultHashesAlikeAcrossProcessesCoreCountsAndCacheStates(t *testing.T) {
	if variant := os.Getenv(determinismVariable); variant != "" {
		fmt.Println("head", executeEveryResult(t, smallLimits, variant == "restarts"))
		return
	}
	expected := executeEveryResult(t, largeLimits, false)
	for coreCount, variant := range map[int]string{1: "restarts", 2: "restart points", 8: "restarts"} {
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), determinismVariable+"="+variant, fmt.Sprint("GOMAXPROCS=", coreCount))
		if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "head "+expected.String()) {
			t.Errorf("%d cores with %s give error %v and output %s, expected head %s", coreCount, variant, err, output, expected)
		}
	}
}

func TestInvalidOrStaleBlockIsRefusedWithoutFailure(t *testing.T) {
	f := newFixture(t, smallLimits)
	batch, absent := f.BuildRandomBatch(2, 0), f.BuildRandomBatch(2, 0)
	loser, err := f.executeBlock(nil, batch)
	require.NoError(t, err)
	loserBlock := f.buildBlock(loser)
	altered := *loserBlock
	altered.Header.EntriesRoot[0]++
	requireError := func(name string, err, expected error) {
		if !errors.Is(err, expected) {
			t.Errorf("%s gives %v, expected %v", name, err, expected)
		}
	}
	requireError("altered header", f.Commit(&altered, loser), execution.ErrInvalidBlock)
	f.commitBatches()
	requireError("commit of a competing block", f.Commit(loserBlock, loser), execution.ErrStaleExecution)
	_, err = f.Execute(loser, 5000, 0, nil)
	requireError("child of a competing block", err, execution.ErrStaleExecution)
	_, err = f.Execute(nil, ledgertest.GetTimestamp(1), 0, nil)
	requireError("timestamp of the parent", err, execution.ErrInvalidBlock)
	_, err = f.Execute(nil, 5000, 0, protocol.Manifest{batch.Hash, batch.Hash})
	requireError("repeated batch", err, execution.ErrInvalidBlock)
	var missing *batchstore.MissingBatchesError
	if _, err = f.Execute(nil, 5000, 0, protocol.Manifest{batch.Hash, absent.Hash}); !errors.As(err, &missing) || !slices.Equal(missing.Hashes, []protocol.Hash{absent.Hash}) {
		t.Errorf("a missing batch gives %v", err)
	}
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildLimitChange(protocol.LowestBlockBytes, 1024)))
	f.CommitUntil(2 * ledgertest.EpochRounds)
	var oversized []*protocol.Batch
	for byteCount := 0; byteCount <= protocol.LowestBlockBytes; byteCount += len(oversized[0].Encoded) {
		oversized = append(oversized, f.BuildRandomBatch(60, protocol.MaxReferenceBytes))
	}
	_, err = f.executeBlock(nil, oversized...)
	requireError("oversized block", err, execution.ErrInvalidBlock)
	require.NoError(t, f.Err())
}

func TestHasNewTransferIgnoresCertifiedAndExpiredEntries(t *testing.T) {
	f := newFixture(t, smallLimits)
	transaction := f.FinishTransaction(protocol.Transaction{Firm: 1, Expiry: 5000, Transfers: []protocol.Transfer{f.NewTransfer(ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0), 1)}}, f.Secrets.Firms[1].Payment)
	batch := f.BuildBatch(transaction)
	require.NoError(t, f.AddBatch(batch))
	if !f.HasNewTransfer(batch.Hash, 5000) || f.HasNewTransfer(batch.Hash, 5001) {
		t.Error("the transfer must be new exactly until its expiry")
	}
	f.CommitTransactions(f.BuildPayment(transaction.Transfers...))
	if f.HasNewTransfer(batch.Hash, 5000) {
		t.Error("a transfer that another batch certified is new")
	}
}

func TestDroppedBatchReleasesItsSpaceUnlessRetainedOrCertified(t *testing.T) {
	f := newFixture(t, largeLimits)
	batch := f.BuildRandomBatch(20, 4000)
	isOnDisk := func() bool {
		data, err := vfs.ReadFile(f.disk, f.disk.ListFiles(blocksPrefix)[0])
		require.NoError(t, err)
		return bytes.Contains(data, batch.Encoded[40_000:41_000])
	}
	execution, err := f.executeBlock(nil, batch)
	require.NoError(t, err)
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{1}, execution.Manifest))
	if f.DropBatch(batch.Hash); !f.HasBatch(batch.Hash) || !isOnDisk() {
		t.Fatal("a retained batch was dropped")
	}
	if require.NoError(t, f.Votes.SaveVoteRecord([]byte{2})); f.HasBatch(batch.Hash) || isOnDisk() {
		t.Fatal("the batch was not dropped after the vote record released it")
	}
	block := testBlock{f.buildBlock(execution), []*protocol.Batch{batch}}
	require.NoError(t, f.Commit(block.CertifiedBlock, execution))
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{3}, execution.Manifest))
	// After a restart, a retained batch of an old block is pending again, at the address that the block uses.
	f.CommitUntil(2 * recentBlocksAtOpen)
	f.limits = smallLimits
	f.reopen()
	f.reopen()
	require.NoError(t, f.Votes.SaveVoteRecord([]byte{4}))
	if len(f.ListPendingBatches()) != 1 {
		t.Fatal("the retained batch is not pending")
	}
	f.DropBatch(batch.Hash)
	if encoded, err := f.ReadBatch(1, batch.Hash); err != nil || !bytes.Equal(encoded, batch.Encoded) {
		t.Fatalf("a certified batch was released: %v", err)
	}
}

func TestReadsDuringCommitsAreConsistentAtOneHeight(t *testing.T) {
	blocks := newFixture(t, largeLimits).commitRandomBlocks(60)
	expected, f := buildModel(blocks), newFixture(t, smallLimits)
	var readers sync.WaitGroup
	for firm := range protocol.FirmID(3) {
		readers.Go(func() {
			var feed []query.Movement
			for cursor, height := query.Cursor(0), uint64(0); height < 60; {
				if _, err := f.WaitForHeight(context.Background(), height+1); err != nil {
					t.Error(err)
					return
				}
				account, head, accountErr := f.GetAccount(ledgertest.NewAccount(firm, 0))
				statement, statementErr := f.ReadStatement(query.StatementQuery{Account: account.ID, ToHeight: head.Header.Height})
				page, pageErr := f.ReadFeed(firm, cursor, query.MaxPageMovements)
				balance := expected.getBalanceBefore(account.ID, head.Header.Height+1)
				if err := errors.Join(accountErr, statementErr, pageErr); err != nil || account.Balance != balance || statement.ClosingBalance != balance {
					t.Errorf("balance at height %d is %d with error %v, expected %d", head.Header.Height, account.Balance, err, balance)
					return
				}
				feed, cursor, height = append(feed, page.Movements...), page.Next, page.Head.Header.Height
			}
			if !slices.EqualFunc(feed, expected.selectMovements(func(m query.Movement) bool { return m.Account.Firm() == firm }), func(left, right query.Movement) bool { return left.Position == right.Position }) {
				t.Errorf("the feed of firm %d has a gap or a repetition", firm)
			}
		})
	}
	readers.Go(func() {
		for _, block := range blocks {
			if err := f.AddBatch(block.batches[0]); err != nil {
				t.Error(err)
			}
		}
	})
	f.catchUp(blocks)
	readers.Wait()
}

func TestEvidenceKeepsTheFirstRecordOfEachKey(t *testing.T) {
	f := newFixture(t, smallLimits)
	require.NoError(t, errors.Join(f.Evidence.SaveEvidence(2, []byte("b")), f.Evidence.SaveEvidence(1, []byte("a")), f.Evidence.SaveEvidence(2, []byte("c"))))
	f.reopen()
	if records, err := f.Evidence.ListEvidence(); err != nil || string(bytes.Join(records, nil)) != "ab" {
		t.Fatalf("records are %q with error %v, expected a and b", records, err)
	}
}
