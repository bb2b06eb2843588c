package ledger

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxBytesPerCost is the most that a transaction can store for each unit of its cost.
const maxBytesPerCost = 2048

func (f *fixture) buildLargeTransfer(debit, credit protocol.AccountID) protocol.Transfer {
	transfer := f.NewTransfer(debit, credit, 1)
	transfer.Reference = bytes.Repeat([]byte{'x'}, protocol.MaxReferenceBytes)
	return transfer
}

// readStoredBlock returns the block at height as catch-up serves it.
func (f *fixture) readStoredBlock(height uint64) (block testBlock, byteCount int) {
	block.CertifiedBlock = require.Value(f.GetBlock(height))
	for _, hash := range block.Manifest {
		encoded := require.Value(f.ReadBatch(height, hash))
		block.batches, byteCount = append(block.batches, require.Value(protocol.ParseBatch(f.network, encoded))), byteCount+len(encoded)
	}
	return block, byteCount
}

func (f *fixture) countUsedAllowance(firm protocol.FirmID) int {
	state := f.GetAllowances().Get(registry.AllowanceKey{Firm: firm})
	return int(int64(state.Burst) - state.CountRemaining())
}

func TestEveryStoredByteIsChargedToItsSigner(t *testing.T) {
	payer, payee := ledgertest.NewAccount(1, 0), ledgertest.NewAccount(2, 0)
	for name, build := range map[string]func(f *fixture, settled protocol.Transfer, index int) *protocol.Transaction{
		"expired": func(f *fixture, _ protocol.Transfer, _ int) *protocol.Transaction {
			return f.FinishTransaction(protocol.Transaction{Firm: 3, Expiry: 1, Transfers: []protocol.Transfer{f.buildLargeTransfer(ledgertest.NewAccount(3, 0), payee)}}, f.Secrets.Firms[3].Payment)
		},
		"key of another firm": func(f *fixture, _ protocol.Transfer, _ int) *protocol.Transaction {
			return f.FinishTransaction(protocol.Transaction{Firm: 3, Transfers: []protocol.Transfer{f.buildLargeTransfer(ledgertest.NewAccount(3, 0), payee)}}, f.Secrets.Firms[4].Payment)
		},
		"one transfer with many expiries": func(f *fixture, settled protocol.Transfer, index int) *protocol.Transaction {
			return f.FinishTransaction(protocol.Transaction{Firm: 1, Expiry: math.MaxInt64 - protocol.Time(index), Transfers: []protocol.Transfer{settled}}, f.Secrets.Firms[1].Payment)
		},
		"groups that share a leg": func(f *fixture, settled protocol.Transfer, _ int) *protocol.Transaction {
			return f.BuildGroup(nil, f.buildLargeTransfer(payee, payer), settled)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, largeLimits)
			settled := f.buildLargeTransfer(payer, payee)
			var batches []*protocol.Batch
			for batchIndex := range 8 {
				var transactions []*protocol.Transaction
				for index := range 20 {
					transactions = append(transactions, build(f, settled, 20*batchIndex+index))
				}
				batches = append(batches, f.BuildBatch(transactions...))
			}
			block := f.commitBatches(append([]*protocol.Batch{f.BuildBatch(f.BuildPayment(settled))}, batches...)...)
			_, storedBytes := f.readStoredBlock(1)
			if cost := f.countUsedAllowance(1); block.Header.EntryCount != 1 || cost != 4 || storedBytes > cost*maxBytesPerCost {
				t.Errorf("a block of %d entries stores %d bytes at a cost of %d, expected one entry of cost 4", block.Header.EntryCount, storedBytes, cost)
			}
			for _, firm := range []protocol.FirmID{0, 2, 3, 4} {
				if cost := f.countUsedAllowance(firm); cost != 0 {
					t.Errorf("firm %d, which has no entry, was charged %d", firm, cost)
				}
			}
			f.CommitUntil(1 + batchstore.ReplacedBatchHeights)
			data := require.Value(vfs.ReadFile(f.disk, f.disk.ListFiles(blocksPrefix)[0]))
			// The file system releases whole pages, so the two ends of each batch remain.
			if actual, limit := len(data)-bytes.Count(data, []byte{0}), (1+2*len(batches))*4096+storedBytes; actual > limit {
				t.Errorf("the log keeps %d bytes, expected at most %d", actual, limit)
			}
		})
	}
}

func TestPrunedBlocksGiveTheSameLedgerAsTheirProposals(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(f.BuildAppointment(100, 10_000)))
	var earlier []*protocol.Transaction
	for range 12 {
		var batches []*protocol.Batch
		for range 4 {
			fresh := f.BuildRandomBatch(3, 40)
			transactions := []*protocol.Transaction{f.BuildFunding(ledgertest.NewAccount(1, 0), 1), f.BuildGroup(nil, f.BuildExchange(1, 1)...)}
			for index := range fresh.Transactions {
				transactions = append(transactions, &fresh.Transactions[index])
			}
			earlier = append(earlier, transactions...)
			for range f.Random.IntN(4) {
				transactions = append(transactions, earlier[f.Random.IntN(len(earlier))])
			}
			f.Random.Shuffle(len(transactions), func(i, j int) { transactions[i], transactions[j] = transactions[j], transactions[i] })
			batches = append(batches, f.BuildBatch(transactions...), f.BuildBatch(transactions[0], transactions[0]))
		}
		block := f.commitBatches(batches...)
		if proposed := getManifest(batches); block.Header.GetProposedManifestHash() != proposed.Hash(f.network) || block.Header.ManifestHash == proposed.Hash(f.network) {
			t.Fatalf("header %d does not commit to the proposed manifest and to another one", block.Header.Height)
		}
		// A validator that is one round behind still pulls the proposed batches.
		if index := slices.IndexFunc(batches, func(batch *protocol.Batch) bool { return !f.HasBatch(batch.Hash) }); index >= 0 || len(f.ListPendingBatches()) > 0 {
			t.Fatalf("the first unavailable batch has index %d and %d are pending, expected -1 and 0", index, len(f.ListPendingBatches()))
		}
	}
	f.reopen()
	var stored []testBlock
	for height := range f.Head().Header.Height {
		block, _ := f.readStoredBlock(height + 1)
		stored = append(stored, block)
	}
	follower := newFixture(t, largeLimits)
	follower.catchUp(stored)
	for _, transaction := range earlier {
		for _, ledger := range []*fixture{f, follower} {
			if proof := ledger.proveOriginal(transaction.EntryKey(0)); !bytes.Equal(proof.Transfer.Reference, transaction.Transfers[0].Reference) {
				t.Fatalf("transfer %s has reference %x, expected %x", proof.Transfer.ID, proof.Transfer.Reference, transaction.Transfers[0].Reference)
			}
		}
	}
	if actual, expected := require.Value(f.ReadFeed(1, 0, 500)), require.Value(follower.ReadFeed(1, 0, 500)); len(actual.Movements) != len(expected.Movements) {
		t.Errorf("the feeds have %d and %d movements, expected the same", len(actual.Movements), len(expected.Movements))
	}
}

// buildMixedBlock returns operations that change keys, accounts and balances, and the transactions that depend on them.
// Each occurs several times in random order, so that a copy without a position precedes and follows one that has it.
func (f *fixture) buildMixedBlock(round int) (batches []*protocol.Batch) {
	firm, opened := protocol.FirmID(1), ledgertest.NewAccount(1, uint64(1_000_000+round))
	secret, key := f.GenerateFirmKey(protocol.RolePayment)
	transactions := []*protocol.Transaction{
		f.BuildAdministration(firm, f.BuildProvenAddition(firm, protocol.RolePayment, secret)),
		f.BuildAdministration(firm, ledgertest.BuildKeyAction(protocol.ActionRevokeKey, key)),
		f.BuildAdministration(firm, ledgertest.BuildOpening(opened, 1)),
		f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(2, 0), 5)),
		f.BuildPayment(f.NewTransfer(ledgertest.NewAccount(2, 0), opened, 1)),
		f.FinishTransaction(protocol.Transaction{Firm: 3, Expiry: 1, Transfers: []protocol.Transfer{f.NewTransfer(ledgertest.NewAccount(3, 0), opened, 1)}}, f.Secrets.Firms[3].Payment),
	}
	shared := f.NewTransfer(ledgertest.NewAccount(firm, 0), ledgertest.NewAccount(2, 0), 1)
	for range 3 {
		transfers := []protocol.Transfer{shared, f.NewTransfer(ledgertest.NewAccount(firm, 0), opened, 1)}
		transactions = append(transactions, f.FinishTransaction(protocol.Transaction{Firm: firm, Transfers: transfers}, secret))
	}
	for length := 1; length <= 8; length++ {
		listed := make([]*protocol.Transaction, length)
		for index := range listed {
			listed[index] = transactions[f.Random.IntN(len(transactions))]
		}
		batches = append(batches, f.BuildBatch(listed...))
	}
	return batches
}

// Each header's CheckpointHash covers the rows of earlier blocks, with their batch indexes and addresses.
func TestPrunedOperationsGiveTheSameCheckpointsAcrossTheActivation(t *testing.T) {
	secrets := ledgertest.GetNetworkOfVersion(protocol.Version2)
	f := openFixtureAt(t, memfs.New(), "/data", secrets, smallLimits)
	blocks := []testBlock{f.commitBatches(f.BuildBatch(f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version3), len(secrets.Firms))))}
	prunedCount := 0
	for round := range 12 * ledgertest.EpochRounds {
		block := f.commitBatches(f.buildMixedBlock(round)...)
		if blocks = append(blocks, block); block.Header.ProposedManifestHash != (protocol.Hash{}) {
			prunedCount++
		}
	}
	if prunedCount == 0 || prunedCount == len(blocks)-1 {
		t.Fatalf("%d of %d blocks are pruned, expected only those after the activation", prunedCount, len(blocks)-1)
	}
	openFixtureAt(t, memfs.New(), "/data", secrets, largeLimits).catchUp(blocks)
}
