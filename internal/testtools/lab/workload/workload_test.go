package workload

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

func newTestWorkload(t testing.TB, transfersPerSignature int) (*Workload, *Identity) {
	s, err := scenario.Read("../../../../scenarios/partition-64.json")
	if err != nil {
		t.Fatal(err)
	}
	s.Load.Phases = []scenario.Phase{{Duration: 10, TransfersPerS: 4000}, {Duration: 5}, {Duration: 10, TransfersPerS: 2000}}
	s.Load.TransfersPerSignature = transfersPerSignature
	signer := signature.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	return New(s, s.BuildLayout()), &Identity{StartTime: time.Unix(1e9, 0), PaymentKeys: slices.Repeat([]crypto.Signer{signer}, s.Validators.FirmCount)}
}

func TestRatesFollowThePhasesAndPercentages(t *testing.T) {
	for _, transfersPerSignature := range []int{1, 4} {
		w, _ := newTestWorkload(t, transfersPerSignature)
		var counts [kindCount]float64
		nextIndex, firmZeroCount := uint32(0), 0.0
		for item := range w.Items() {
			if item.Index != nextIndex || item.Time > 20*time.Second && item.Time < 25*time.Second {
				t.Fatalf("item %+v has another index than %d, or is in the idle phase", item, nextIndex)
			}
			nextIndex += uint32(item.TransferCount)
			counts[item.Kind] += float64(item.TransferCount)
			if item.Firm == 0 {
				firmZeroCount += float64(item.TransferCount)
			}
		}
		for kind, expected := range [kindCount]float64{100_000, 2000, 4000, 1000, 500} {
			if math.Abs(counts[kind]-expected) > 8*math.Sqrt(expected) {
				t.Errorf("there are %v transfers of kind %d, expected about %v", counts[kind], kind, expected)
			}
		}
		if share := firmZeroCount / float64(w.TransferCount); math.Abs(share-0.2137) > 0.01 {
			t.Errorf("firm 0 sends %v of the transfers, expected 1 over the 60th harmonic number", share)
		}
	}
}

func TestBurstAddsOneFirmsTransfersAndMovesNoOther(t *testing.T) {
	w, _ := newTestWorkload(t, 4)
	regularItems := slices.Collect(w.Items())
	w.scenario.Load.Phases[2].Burst = scenario.Burst{Firm: 7, TransfersPerS: 9000}
	var previous Item
	burstCount := 0.0
	for item := range New(w.scenario, w.layout).Items() {
		if item.Time < previous.Time || item.Index != previous.Index+uint32(previous.TransferCount) {
			t.Fatalf("item %+v follows %+v", item, previous)
		}
		previous = item
		if len(regularItems) > 0 {
			if item.Index = regularItems[0].Index; item == regularItems[0] {
				regularItems = regularItems[1:]
				continue
			}
		}
		if item.Firm != 7 || item.Time < 25*time.Second || !slices.Contains(w.layout.Gateways[7], int(item.Validator)) {
			t.Fatalf("item %+v is neither a regular one nor part of the burst", item)
		}
		burstCount += float64(item.TransferCount)
	}
	if len(regularItems) > 0 || math.Abs(burstCount-90_000) > 3000 {
		t.Errorf("%d regular items are missing, and the burst has %v transfers, expected about 90000", len(regularItems), burstCount)
	}
}

func TestTransactionsAreReproducibleAndHaveTheirSize(t *testing.T) {
	for _, transfersPerSignature := range []int{1, 4} {
		w, identity := newTestWorkload(t, transfersPerSignature)
		builder := w.NewBuilder(identity)
		for _, item := range slices.Collect(w.Items())[:1000] {
			transaction, err := builder.BuildTransaction(item)
			again, _ := w.NewBuilder(identity).BuildTransaction(item)
			if err != nil || !bytes.Equal(transaction.Encoded, again.Encoded) {
				t.Fatalf("item %d differs between builders, or has error %v", item.Index, err)
			}
			if size := len(transaction.Encoded) / len(transaction.Transfers); size < 399 || size > 600 {
				t.Errorf("item %d has %d bytes for each transfer", item.Index, size)
			}
			if signature.VerifyTransaction(identity.Network, transaction) == (item.Kind == KindInvalid) {
				t.Errorf("item %d of kind %d has the wrong signature validity", item.Index, item.Kind)
			}
			transfer := transaction.Transfers[0]
			if balance := w.GetInitialBalance(transfer.Debit); (item.Kind == KindConflict) != (transfer.Amount <= balance && 2*transfer.Amount > balance) {
				t.Errorf("item %d of kind %d moves %d from a balance of %d", item.Index, item.Kind, transfer.Amount, balance)
			}
		}
	}
}

func BenchmarkBuildTransaction(b *testing.B) {
	w, identity := newTestWorkload(b, 1)
	builder := w.NewBuilder(identity)
	for index := uint32(0); b.Loop(); index++ {
		_, _ = builder.BuildTransaction(Item{Index: index, TransferCount: 1})
	}
}
