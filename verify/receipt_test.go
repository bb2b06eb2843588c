package verify_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const yearEpochCount = 9000

// buildYearReceipt returns a receipt of epoch 9,000 at 2,000 validators. Each change rotates one validator's keys.
func buildYearReceipt(changeCount int) (*protocol.Genesis, *protocol.Receipt) {
	members := make([]chaintest.Member, 2000)
	for id := range members {
		members[id] = chaintest.Member{ID: protocol.ValidatorID(id), Firm: protocol.FirmID(id % 60), Stake: 1000}
	}
	var registries []*chaintest.Registry
	for index := range changeCount + 1 {
		registries = append(registries, slices.Repeat([]*chaintest.Registry{chaintest.NewRegistry(1, members)}, yearEpochCount/(changeCount+1))...)
		members[index].KeyVersion++
	}
	ledger := chaintest.NewLedger(protocol.NewParameters("year"), registries...)
	return ledger.GetPublicGenesis(), ledger.BuildAgedReceipt(yearEpochCount)
}

func TestReceiptOfAYearOldLedgerIsSmall(t *testing.T) {
	require.SkipInShortMode(t)
	genesis, receipt := buildYearReceipt(1)
	require.NoError(t, verify.VerifyReceipt(genesis, copyThroughJSON(t, receipt), verify.TrustRetiredKeys))
	byteCount, changeBytes := len(require.Value(json.Marshal(receipt))), len(require.Value(json.Marshal(receipt.Changes)))
	if len(receipt.Changes) != 1 || byteCount > 50_000 || changeBytes > 3000 {
		t.Errorf("the receipt has %d bytes, of which %d are its %d changes; expected at most 50,000, 3,000 and 1", byteCount, changeBytes, len(receipt.Changes))
	}
}

func TestTrustedHeadKeepsCheckingHistoryRootsAndAnEarlierOneStillResumes(t *testing.T) {
	ledger := chaintest.NewHistoryLedger()
	chain := newChain(t, ledger)
	require.NoError(t, chain.Append(ledger.Records[:26]...))
	altered := ledger.Fork(26).NewDraft(2000)
	altered.Header.HistoryRoot[0] ^= 1
	trusted := copyThroughJSON(t, chain.BuildCheckpoint())
	require.NoError(t, chain.Resume(trusted))
	requireCause(t, chain.Append(altered.Certify()), verify.ErrWrongHistoryRoot)

	trusted.Frontier.Peaks[0][0] ^= 1
	requireCause(t, chain.Resume(trusted), verify.ErrWrongHistoryRoot)
	trusted.Frontier.Peaks = trusted.Frontier.Peaks[1:]
	requireCause(t, chain.Resume(trusted), verify.ErrMalformed)
	trusted.Frontier = protocol.HistoryFrontier{}
	require.NoError(t, chain.Resume(trusted))
	require.NoError(t, chain.Append(ledger.Records[26:]...))
}

// BenchmarkYearReceipt decodes and verifies a receipt, with no key decompressed in advance.
func BenchmarkYearReceipt(b *testing.B) {
	for _, changeCount := range []int{0, 12} {
		genesis, receipt := buildYearReceipt(changeCount)
		data := require.Value(json.Marshal(receipt))
		b.Run(fmt.Sprint("changes=", changeCount), func(b *testing.B) {
			for b.Loop() {
				var decoded protocol.Receipt
				require.NoError(b, json.Unmarshal(data, &decoded))
				require.NoError(b, verify.VerifyReceipt(genesis, &decoded, verify.TrustRetiredKeys))
			}
			b.ReportMetric(float64(len(data)), "bytes")
		})
	}
}

// FuzzReceipt requires that an accepted receipt proves an entry of the ledger, from genesis and from a trusted head.
func FuzzReceipt(f *testing.F) {
	ledger := chaintest.NewHistoryLedger()
	chains := [2]*verify.Chain{require.Value(verify.NewChain(ledger.Genesis)), require.Value(verify.NewChain(ledger.Genesis))}
	require.NoError(f, chains[1].Append(ledger.Records[:34]...))
	for _, receipt := range []*protocol.Receipt{ledger.BuildSmallReceipt(10, 1), ledger.BuildSmallReceipt(38, 1), ledger.BuildReceipt(5, 1)} {
		receipt.History = ledger.BuildHistoryProof(min(receipt.Block.Header.Height, 33), 34)
		f.Add(require.Value(json.Marshal(receipt)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var receipt protocol.Receipt
		if json.Unmarshal(data, &receipt) != nil {
			return
		}
		for _, chain := range chains {
			if chain.VerifyReceipt(&receipt, verify.TrustRetiredKeys) != nil {
				continue
			}
			actual := &receipt.Entry
			expected := &ledger.BuildReceipt(actual.Position.Height, int(actual.Position.Index)).Entry
			if actual.Result != expected.Result || protocol.HashTransfer(ledger.Network, actual.Firm, &actual.Transfer) != protocol.HashTransfer(ledger.Network, expected.Firm, &expected.Transfer) {
				t.Errorf("the accepted entry is %+v, expected %+v", actual, expected)
			}
		}
	})
}

func TestOversizedSnapshotChangeIsInvalid(t *testing.T) {
	ledger := chaintest.NewHistoryLedger()
	for _, alter := range []func(*protocol.SnapshotChange){
		func(c *protocol.SnapshotChange) { c.Beacon.ShareFirms = make([]protocol.FirmID, 1<<16+1) },
		func(c *protocol.SnapshotChange) { c.Beacon.Commitments = nil },
		func(c *protocol.SnapshotChange) { c.Validators[0].ID = protocol.MaxValidators },
	} {
		receipt := copyThroughJSON(t, ledger.BuildSmallReceipt(10, 1))
		alter(&receipt.Changes[0])
		requireCause(t, verify.VerifyReceipt(ledger.Genesis, receipt, verify.TrustRetiredKeys), verify.ErrInvalidSnapshot)
	}
}
