// Package workload derives a run's transactions from the scenario's seed. Each host and the checker
// compute the same signed bytes, so a history names a transaction by its index alone.
package workload

import (
	"crypto"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Kind says what a transaction tests.
type Kind uint8

// Kinds.
const (
	KindPlain     Kind = iota
	KindDuplicate      // sent to two validators
	KindConflict       // one of a pair of which the account can fund only one
	KindOverdraft
	KindInvalid // has a bad signature
	kindCount
)

const (
	// initialBalance outlasts any run's debits, and its sum over 50 million accounts fits an Amount.
	initialBalance  protocol.Amount = 1e11
	maxAmount                       = 10_000
	overdraftAmount                 = 1000 * initialBalance
	conflictBalance protocol.Amount = 1000
	conflictAmount  protocol.Amount = 600
)

var currency = protocol.Currency{'E', 'U', 'R'}

// Item is one scheduled transaction.
type Item struct {
	Time time.Duration // scheduled send time
	// Index is the index of the first transfer among all transfers of the run.
	Index           uint32
	conflictAccount uint32
	TransferCount   uint16
	Firm            uint16
	Validator       uint16 // takes the first attempt
	SecondValidator uint16 // takes the copy of a KindDuplicate
	Kind            Kind
}

// IsSecondOfPair reports whether the item is the later of two conflicting transactions.
func (i Item) IsSecondOfPair() bool {
	return i.Kind == KindConflict && i.Validator == i.SecondValidator
}

// SuitsConnector reports whether a connector signs the item in a scenario with connectors.
func (i Item) SuitsConnector() bool { return i.Kind != KindInvalid && !i.IsSecondOfPair() }

// Workload is the transactions of one scenario. It is safe for concurrent use.
type Workload struct {
	scenario       *scenario.Scenario
	layout         *scenario.Layout
	seed           [32]byte
	firmThresholds []float64
	kindThresholds []float64
	// arrivalsPerTransfer is the number of arrivals of all kinds for each transfer of a phase's rate.
	arrivalsPerTransfer float64
	accountThresholds   []float64
	conflictCounts      []uint32
	transferBytes       int // encoded size of a transfer without a reference
	envelopeBytes       int // encoded size of a transaction without transfers

	// TransferCount is the number of transfers of all kinds.
	TransferCount int
}

// New scans the schedule of s once, to size the accounts.
func New(s *scenario.Scenario, layout *scenario.Layout) *Workload {
	load, firmCount := &s.Load, s.Validators.FirmCount
	perSignature := 1 / float64(load.TransfersPerSignature)
	w := &Workload{
		scenario: s, layout: layout, seed: s.DeriveSeed("transfers"),
		firmThresholds:    accumulateWeights(scenario.ComputeZipfShares(firmCount, load.FirmZipf)),
		accountThresholds: accumulateWeights(scenario.ComputeZipfShares(load.AccountCount/firmCount, load.AccountZipf)),
		kindThresholds: accumulateWeights([]float64{
			KindPlain: perSignature, KindDuplicate: perSignature * load.DuplicatePercent / 100, KindConflict: load.ConflictPercent / 100,
			KindOverdraft: load.OverdraftPercent / 100, KindInvalid: load.InvalidPercent / 100,
		}),
		conflictCounts: make([]uint32, firmCount),
		transferBytes:  len(codec.Encode(&protocol.Transfer{})),
		envelopeBytes:  len(codec.Encode(&protocol.Transaction{})),
	}
	w.arrivalsPerTransfer = w.kindThresholds[kindCount-1]
	for item := range w.Items() {
		w.TransferCount += int(item.TransferCount)
		if item.Kind == KindConflict {
			w.conflictCounts[item.Firm] = item.conflictAccount + 1
		}
	}
	return w
}

func accumulateWeights(weights []float64) []float64 {
	for index := 1; index < len(weights); index++ {
		weights[index] += weights[index-1]
	}
	return weights
}

// drawIndex samples the distribution whose cumulative weights are thresholds.
func drawIndex(random *rand.Rand, thresholds []float64) int {
	index, _ := slices.BinarySearch(thresholds, random.Float64()*thresholds[len(thresholds)-1])
	return index
}

// GetAccountRanges returns the genesis accounts: each firm's share of account_count, followed by one
// account for each of its conflicting pairs, and its settlement accounts.
func (w *Workload) GetAccountRanges() (ranges []protocol.AccountRange) {
	for firm, conflictCount := range w.conflictCounts {
		ranges = append(ranges, protocol.AccountRange{First: protocol.NewAccountID(protocol.FirmID(firm), 0), Count: uint32(len(w.accountThresholds)), Currency: currency, Balance: initialBalance})
		if conflictCount > 0 {
			ranges = append(ranges, protocol.AccountRange{First: w.getConflictAccount(uint16(firm), 0), Count: conflictCount, Currency: currency, Balance: conflictBalance})
		}
		ranges = append(ranges, w.getSettlementRanges(firm)...)
	}
	return ranges
}

func (w *Workload) getConflictAccount(firm uint16, index uint32) protocol.AccountID {
	return protocol.NewAccountID(protocol.FirmID(firm), uint64(len(w.accountThresholds))+uint64(index))
}

// GetInitialBalance returns the genesis balance of account.
func (w *Workload) GetInitialBalance(account protocol.AccountID) protocol.Amount {
	if account.Number() >= uint64(len(w.accountThresholds)) {
		return conflictBalance
	}
	return initialBalance
}

// Builder turns items into transactions. It is not safe for concurrent use.
type Builder struct {
	workload *Workload
	identity *Identity
	source   *rand.ChaCha8
	random   *rand.Rand
}

// Identity is what ties a workload to one running network.
type Identity struct {
	Network     protocol.Network
	StartTime   time.Time
	PaymentKeys []crypto.Signer // by firm
}

// NewBuilder returns a Builder whose transactions are valid for identity.
func (w *Workload) NewBuilder(identity *Identity) *Builder {
	source := rand.NewChaCha8(w.seed)
	return &Builder{workload: w, identity: identity, source: source, random: rand.New(source)}
}

// BuildTransfer returns the transfer at offset in item.
func (b *Builder) BuildTransfer(item Item, offset int) protocol.Transfer {
	w, load := b.workload, &b.workload.scenario.Load
	seed := w.seed
	binary.BigEndian.PutUint32(seed[:], item.Index+uint32(offset))
	b.source.Seed(seed)
	transfer := protocol.Transfer{Currency: currency, Amount: protocol.Amount(1 + b.random.IntN(maxAmount))}
	transfer.Debit = protocol.NewAccountID(protocol.FirmID(item.Firm), uint64(drawIndex(b.random, w.accountThresholds)))
	transfer.Credit = protocol.NewAccountID(protocol.FirmID(b.random.IntN(len(w.firmThresholds))), uint64(drawIndex(b.random, w.accountThresholds)))
	if transfer.Credit == transfer.Debit {
		transfer.Credit = protocol.NewAccountID(transfer.Credit.Firm(), (transfer.Credit.Number()+1)%uint64(len(w.accountThresholds)))
	}
	switch item.Kind {
	case KindConflict:
		transfer.Debit, transfer.Amount = w.getConflictAccount(item.Firm, item.conflictAccount), conflictAmount
	case KindOverdraft:
		transfer.Amount = overdraftAmount
	}
	size := load.TransferBytes[0] + b.random.IntN(load.TransferBytes[1]-load.TransferBytes[0]+1)
	envelopeShare := (w.envelopeBytes + int(item.TransferCount) - 1) / int(item.TransferCount)
	transfer.Reference = make([]byte, min(max(size-w.transferBytes-envelopeShare, 0), protocol.MaxReferenceBytes))
	_, _ = b.source.Read(transfer.ID[:]) // ChaCha8.Read never fails
	_, _ = b.source.Read(transfer.Reference)
	return transfer
}

// GetExpiry returns the expiry that item is signed with.
func (b *Builder) GetExpiry(item Item) protocol.Time {
	return protocol.Time(b.identity.StartTime.Add(item.Time + b.workload.scenario.Load.Expiry.Duration()).UnixMilli())
}

// BuildTransaction returns the signed transaction of item.
func (b *Builder) BuildTransaction(item Item) (*protocol.Transaction, error) {
	transaction := &protocol.Transaction{Firm: protocol.FirmID(item.Firm), Expiry: b.GetExpiry(item), Transfers: make([]protocol.Transfer, item.TransferCount)}
	for offset := range transaction.Transfers {
		transaction.Transfers[offset] = b.BuildTransfer(item, offset)
	}
	if err := transaction.Sign(b.identity.Network, b.identity.PaymentKeys[item.Firm]); err != nil {
		return nil, err
	}
	if item.Kind == KindInvalid {
		// A low bit of the scalar: the signature still decodes, so only the group equation rejects it.
		transaction.Signature[32] ^= 1
		copy(transaction.Encoded[len(transaction.Encoded)-len(transaction.Signature):], transaction.Signature[:])
	}
	return transaction, nil
}
