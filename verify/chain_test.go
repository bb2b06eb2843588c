package verify_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

var getSample = sync.OnceValue(chaintest.NewSampleLedger)

// requireCause requires err to have the expected cause, or to be nil if that is empty.
func requireCause(t testing.TB, err error, expected verify.Cause) {
	t.Helper()
	if verify.GetCause(err) != expected || (err == nil) != (expected == "") {
		t.Fatalf("error is %v, expected cause %q", err, expected)
	}
}

func newChain(t testing.TB, ledger *chaintest.Ledger) *verify.Chain {
	chain, err := verify.NewChain(ledger.GetPublicGenesis())
	require.NoError(t, err)
	return chain
}

// copyThroughJSON returns a deep copy of value.
func copyThroughJSON[T any](t testing.TB, value T) (result T) {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &result))
	return result
}

func TestChainFollowsStakeKeyAndBeaconChanges(t *testing.T) {
	sample := getSample()
	chain := newChain(t, sample)
	require.NoError(t, chain.Append(sample.Records...))
	if chain.Head() != sample.GetHead() || chain.Validators().Get(5) != nil || chain.Validators().Get(9).Stake != 600 {
		t.Errorf("chain ended at height %d with the wrong head or validator set", chain.Height())
	}
}

func TestChainRejectsForgeries(t *testing.T) {
	sample := getSample()
	for _, chainCase := range chaintest.BuildChainCases(sample) {
		t.Run(chainCase.Name, func(t *testing.T) {
			chain := newChain(t, sample)
			err := chain.Append(slices.Concat(sample.Records[:chainCase.PrefixLength], chainCase.Records)...)
			requireCause(t, err, chainCase.Cause)
			if err == nil {
				return
			}
			if blockErr, _ := errors.AsType[*verify.BlockError](err); blockErr.Height != chainCase.Height || chain.Height() != chainCase.Height-1 {
				t.Errorf("failure at height %d with the head at %d, expected a failure at %d", blockErr.Height, chain.Height(), chainCase.Height)
			}
			require.NoError(t, chain.Append(sample.Records[chain.Height()]))
		})
	}
}

func TestChainReportsLowestInvalidHeight(t *testing.T) {
	sample := getSample()
	records := slices.Clone(sample.Records)
	records[3].Certificate.CommitPeriod++
	records[6].Certificate.Committee.Step = 4
	records[10].Header.Timestamp = 0
	chain := newChain(t, sample)
	requireCause(t, chain.Append(records...), verify.ErrInvalidAggregate)
	if chain.Height() != 3 {
		t.Errorf("head is at height %d, expected 3", chain.Height())
	}
}

// Swapping leaves the sum of the signatures unchanged, so only the batch's random coefficients expose it.
func TestChainRejectsCommitSignaturesSwappedBetweenBlocks(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // one worker, so one batch
	records := slices.Clone(getSample().Records)
	first, second := &records[1].Certificate.Commit, &records[2].Certificate.Commit
	first.Signature, second.Signature = second.Signature, first.Signature
	requireCause(t, newChain(t, getSample()).Append(records...), verify.ErrInvalidAggregate)
}

func TestEveryByteOfCertifiedHeaderIsChecked(t *testing.T) {
	sample := getSample()
	encoded := codec.Encode(&sample.Records[0].CertifiedHeader)
	start := newChain(t, sample)
	for offset := range encoded {
		altered := slices.Clone(encoded)
		altered[offset] ^= 1 << (offset % 8)
		var record verify.Record
		if chain := *start; codec.Decode(altered, &record.CertifiedHeader) == nil && chain.Append(record) == nil {
			t.Errorf("block was accepted with byte %d altered", offset)
		}
	}
}

func TestChainResumesFromEveryHeight(t *testing.T) {
	sample := getSample()
	chain := newChain(t, sample)
	for _, record := range sample.Records {
		trusted := copyThroughJSON(t, chain.BuildCheckpoint())
		chain = newChain(t, sample)
		require.NoError(t, chain.Resume(trusted))
		require.NoError(t, chain.Append(record))
	}
	for cause, damage := range map[verify.Cause]func(*verify.Checkpoint){
		verify.ErrWrongNetwork:  func(c *verify.Checkpoint) { c.Network[0] ^= 1 },
		verify.ErrMalformed:     func(c *verify.Checkpoint) { c.Header.Height++ },
		verify.ErrWrongSnapshot: func(c *verify.Checkpoint) { c.Snapshot.Validators[0].Stake++ },
	} {
		trusted := copyThroughJSON(t, chain.BuildCheckpoint())
		damage(trusted)
		requireCause(t, newChain(t, sample).Resume(trusted), cause)
	}
}

func TestReceiptRejectsForgeries(t *testing.T) {
	sample := getSample()
	for _, receiptCase := range slices.Concat(chaintest.BuildReceiptCases(sample), chaintest.BuildBlockReceiptCases(sample)) {
		t.Run(receiptCase.Name, func(t *testing.T) {
			requireCause(t, verify.VerifyReceipt(sample.GetPublicGenesis(), copyThroughJSON(t, receiptCase.Receipt), verify.TrustRetiredKeys), receiptCase.Cause)
		})
	}
}

func TestReceiptVerifiesAtEveryHeight(t *testing.T) {
	sample := getSample()
	for index := range sample.Records {
		require.NoError(t, verify.VerifyReceipt(sample.GetPublicGenesis(), sample.BuildReceipt(uint64(index+1), index%chaintest.EntryCount), verify.TrustRetiredKeys))
	}
}

func FuzzVerifyReceipt(f *testing.F) {
	sample := getSample()
	for _, height := range []uint64{1, 9} {
		data, err := json.Marshal(sample.BuildReceipt(height, 1))
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var receipt protocol.Receipt
		if strictjson.Unmarshal(data, &receipt) != nil || verify.VerifyReceipt(sample.Genesis, &receipt, verify.TrustRetiredKeys) != nil {
			return
		}
		genuine := sample.BuildReceipt(receipt.Entry.Position.Height, int(receipt.Entry.Position.Index)).Entry
		if !slices.Equal(codec.Encode(&receipt.Entry.Transfer), codec.Encode(&genuine.Transfer)) || receipt.Entry.Result != genuine.Result || receipt.Entry.Firm != genuine.Firm {
			t.Errorf("receipt proves %+v, but the ledger has %+v", receipt.Entry, genuine)
		}
	})
}

// buildLargeLedger returns blocks of 2,000 validators in 60 firms. Equal stake is the worst case: the
// committee has the most members, so certificates are largest and slowest to verify.
func buildLargeLedger(blockCount int) *chaintest.Ledger {
	members := make([]chaintest.Member, 2000)
	for id := range members {
		members[id] = chaintest.Member{ID: protocol.ValidatorID(id), Firm: protocol.FirmID(id % 60), Stake: 1}
	}
	return chaintest.NewLedger(protocol.NewParameters("large"), chaintest.NewRegistry(1, members)).Extend(blockCount, 2000)
}

func TestCertificateOf2000ValidatorsIsUnder12kB(t *testing.T) {
	require.SkipInShortMode(t)
	ledger := buildLargeLedger(1)
	require.NoError(t, newChain(t, ledger).Append(ledger.Records...))
	if size := len(codec.Encode(&ledger.Records[0].Certificate)); size >= 12_000 {
		t.Errorf("certificate has %d bytes", size)
	}
}

// BenchmarkChain2000 decodes and verifies one page of dovetail verify. Run it with -cpu 1 for the rate
// of one core. Signing the 200 blocks takes about a minute and a half.
func BenchmarkChain2000(b *testing.B) {
	ledger := buildLargeLedger(201)
	start := newChain(b, ledger)
	require.NoError(b, start.Append(ledger.Records[0]))
	data, err := json.Marshal(ledger.Records[1:])
	require.NoError(b, err)
	for _, appendLength := range []int{1, 200} {
		b.Run(fmt.Sprintf("blocks_per_append=%d", appendLength), func(b *testing.B) {
			var records []verify.Record
			for b.Loop() {
				chain := *start
				records = nil
				require.NoError(b, strictjson.Unmarshal(data, &records))
				for page := range slices.Chunk(records, appendLength) {
					require.NoError(b, chain.Append(page...))
				}
			}
			certificateBytes := 0
			for index := range records {
				certificateBytes = max(certificateBytes, len(codec.Encode(&records[index].Certificate)))
			}
			b.ReportMetric(float64(b.N*len(records))/b.Elapsed().Seconds(), "blocks/s")
			b.ReportMetric(float64(certificateBytes), "max-certificate-bytes")
		})
	}
}
