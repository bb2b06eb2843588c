package chaintest

import (
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

var currency = protocol.Currency{'E', 'U', 'R'}

// Every block has EntryCount entries, of which only the one at RejectedIndex is not settled.
const (
	EntryCount    = 5
	RejectedIndex = 2
)

// Ledger is a chain with all of its secrets.
type Ledger struct {
	Genesis *protocol.Genesis
	Network protocol.Network
	// Records[i] is the block at height i+1.
	Records []verify.Record
	// Schedule gives the version of each new block.
	Schedule protocol.VersionSchedule
	// RoundIntervalMillis is that of the header that starts the next epoch.
	RoundIntervalMillis uint32
	registries          []*Registry
}

// NewLedger returns a ledger with no block. The first registry serves epochs 0 and 1, each later one the
// next epoch, and the last one all remaining epochs.
func NewLedger(parameters protocol.Parameters, registries ...*Registry) *Ledger {
	genesis := registries[0].BuildGenesis(parameters)
	return &Ledger{Genesis: genesis, Network: genesis.Hash(), registries: registries}
}

// NewSampleLedger returns 14 blocks in epochs of 4. Epoch 2 changes stake, removes validator 5, adds
// validator 9, rotates the keys of validator 1 and replaces the beacon key. In epochs 0 and 1,
// validators 0 to 2 hold exactly two thirds of stake, and validator 6 holds one unit.
func NewSampleLedger() *Ledger {
	parameters := protocol.NewParameters("test-vectors")
	parameters.EpochRounds = 4
	ledger := NewLedger(parameters,
		NewRegistry(1, []Member{{0, 0, 800, 0}, {1, 1, 700, 0}, {2, 2, 500, 0}, {3, 3, 500, 0}, {4, 4, 300, 0}, {5, 4, 199, 0}, {6, 4, 1, 0}}),
		NewRegistry(2, []Member{{0, 0, 5, 0}, {1, 1, 900, 1}, {2, 2, 900, 0}, {3, 3, 800, 0}, {4, 4, 700, 0}, {6, 4, 95, 0}, {9, 0, 600, 0}}),
	)
	// The gaps reach both limits of the round schedule.
	for _, gap := range []protocol.Time{0, 2000, 2100, 1900, 2000, 30_000, 1, 1, 1, 1, 1, 1, 2000, 2000} {
		draft := ledger.NewDraft(gap)
		if draft.Header.Height != 6 {
			ledger.Append(draft.Certify())
			continue
		}
		draft.Header.Period = 1
		draft.SelectProposer()
		record := draft.Certify()
		record.Certificate.Committee = buildQuorum(3, 2, draft.CollectVotes(3, 2))
		record.Certificate.CommitPeriod = 2
		record.Certificate.Commit = draft.Registry.SignAggregate(ledger.Network.DigestCommit(6, 2, draft.Hash()), 0, 1, 2, 6)
		ledger.Append(record)
	}
	return ledger
}

// Append adds record without checking it.
func (l *Ledger) Append(record verify.Record) { l.Records = append(l.Records, record) }

// Extend adds count valid blocks, gap milliseconds apart.
func (l *Ledger) Extend(count int, gap protocol.Time) *Ledger {
	for range count {
		l.Append(l.NewDraft(gap).Certify())
	}
	return l
}

// Fork returns an independent ledger with the blocks up to height.
func (l *Ledger) Fork(height uint64) *Ledger {
	fork := *l
	fork.Records = slices.Clone(l.Records[:height])
	return &fork
}

// GetRegistry returns the registry of epoch.
func (l *Ledger) GetRegistry(epoch uint64) *Registry {
	return l.registries[min(max(epoch, 1), uint64(len(l.registries)))-1]
}

// GetHead returns the last header.
func (l *Ledger) GetHead() protocol.Header {
	if len(l.Records) == 0 {
		return l.Genesis.BuildHeader()
	}
	return l.Records[len(l.Records)-1].Header
}

// GetPublicGenesis returns the genesis without State.
func (l *Ledger) GetPublicGenesis() *protocol.Genesis {
	public := *l.Genesis
	public.State = nil
	return &public
}

// BuildTransaction returns the only transaction of the block at height.
func (l *Ledger) BuildTransaction(height uint64) *protocol.Transaction {
	transaction := &protocol.Transaction{Firm: 1, Expiry: firstTimestamp + 120_000}
	for index := range EntryCount {
		transfer := protocol.Transfer{
			ID:       protocol.TransferID{0: byte(height >> 8), 1: byte(height), 6: 0x40, 8: 0x80, 15: byte(index)},
			Debit:    protocol.NewAccountID(1, uint64(index)),
			Credit:   protocol.NewAccountID(2, 7),
			Currency: currency,
			Amount:   protocol.Amount(1250 * (index + 1)),
		}
		if index == RejectedIndex {
			transfer.Amount = 1<<63 - 1
		}
		if index%2 == 1 {
			transfer.Reference = fmt.Appendf(nil, "invoice %d/%d", height, index)
		}
		transaction.Transfers = append(transaction.Transfers, transfer)
	}
	if err := transaction.Sign(l.Network, DeriveFirmKey(1, protocol.RolePayment)); err != nil {
		panic(err)
	}
	return transaction
}

func (l *Ledger) buildEntries(height uint64) (proofs []protocol.EntryProof, root protocol.Hash) {
	transaction := l.BuildTransaction(height)
	var leaves []protocol.Hash
	for index, transfer := range transaction.Transfers {
		proof := protocol.EntryProof{
			Firm: transaction.Firm, Transfer: transfer, Position: protocol.Position{Height: height, Index: uint32(index)},
			Result: protocol.ResultSettled, Salt: transaction.DeriveEntrySalt(l.Network, index),
		}
		if index == RejectedIndex {
			proof.Result = protocol.ResultInsufficientFunds
		}
		proofs = append(proofs, proof)
		leaves = append(leaves, protocol.HashEntry(l.Network, proof.Salt, transaction.HashEntryContent(l.Network, index), proof.Result))
	}
	for index := range proofs {
		proofs[index].Path = protocol.ComputeMerklePath(l.Network, leaves, index)
	}
	return proofs, protocol.ComputeMerkleRoot(l.Network, leaves)
}

// BuildReceipt returns the receipt of the entry at height and index.
func (l *Ledger) BuildReceipt(height uint64, index int) *protocol.Receipt {
	proofs, _ := l.buildEntries(height)
	receipt := &protocol.Receipt{
		FormatVersion: protocol.ReceiptWithHandoffs, Network: l.Network, Handoffs: []protocol.Handoff{},
		Block: l.Records[height-1].CertifiedHeader, Entry: proofs[index],
	}
	parameters := &l.Genesis.Parameters
	for epoch := range parameters.GetEpoch(height) {
		last := parameters.GetLastHeight(epoch)
		receipt.Handoffs = append(receipt.Handoffs, protocol.Handoff{CertifiedHeader: l.Records[last-1].CertifiedHeader, NextSnapshot: l.Records[last].Snapshot})
	}
	return receipt
}
