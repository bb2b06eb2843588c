package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetEndingKey returns the key under which the ID index has the ending of the pending transfer with key. Its firm is MaxFirms above
// the payer, so no firm can use it. The payer must be below MaxFirms.
func GetEndingKey(key protocol.TransferKey) protocol.TransferKey {
	return protocol.TransferKey{Firm: key.Firm + protocol.MaxFirms, ID: key.ID}
}

// newEndingRow returns the row with the ending key of the signed ending at index, whose own row is distance rows earlier.
func newEndingRow(key protocol.TransferKey, index uint32, distance uint64) Row {
	return Row{EntryRow: EntryRow{
		Kind: KindEnding, Result: protocol.ResultSettled, ID: key.ID, Firms: [2]protocol.FirmID{key.Firm}, Index: index,
		Balances: [2]protocol.Amount{protocol.Amount(distance)},
	}}
}

// GetEndingDistance returns how many rows the post, void or cancellation precedes its row of KindEnding.
func (r *EntryRow) GetEndingDistance() uint64 { return uint64(r.Balances[0]) }

// No batch has the content of a ledger's ending, so its row does: the amount, and the two 48-bit account numbers in the second balance and
// the checksum.
const checksumBits, numberBitsInBalance = 32, 16

// appendRows appends the rows of the ending at index. A settlement has a second one, because the first has no room for its balances.
func (e *ledgerEnding) appendRows(rows []Row, index uint32) []Row {
	creditNumber := e.Credit.Number()
	numbers := e.Debit.Number()<<numberBitsInBalance | creditNumber>>checksumBits
	row := EntryRow{
		Kind: kindRelease, Result: e.result, ID: e.ID, Firms: [2]protocol.FirmID{e.Debit.Firm(), e.Credit.Firm()}, Index: index,
		Balances: [2]protocol.Amount{e.Amount, protocol.Amount(numbers)}, Content: ContentRange{Checksum: uint32(creditNumber)},
	}
	if e.Queue != nil {
		row.Kind = kindQueueEnding
	}
	rows = append(rows, Row{EntryRow: row})
	if e.result != protocol.ResultSettled {
		return rows
	}
	row.Kind, row.Balances, row.Content = KindSettlementMovement, e.balances, ContentRange{}
	return append(rows, Row{EntryRow: row, Accounts: [2]protocol.AccountID{e.Debit, e.Credit}})
}

// IsLedgerEnding reports whether the row is of a release, settlement or discard.
func (r *EntryRow) IsLedgerEnding() bool { return r.Kind == kindRelease || r.Kind == kindQueueEnding }

func (r *EntryRow) getEndingKind() protocol.TransferKind {
	switch {
	case r.Kind == kindRelease:
		return protocol.TransferRelease
	case r.Result == protocol.ResultSettled:
		return protocol.TransferSettlement
	}
	return protocol.TransferDiscard
}

// GetEndingAccounts returns the accounts, by side, of a row for which IsLedgerEnding holds.
func (r *EntryRow) GetEndingAccounts() [2]protocol.AccountID {
	numbers := uint64(r.Balances[1])
	return [2]protocol.AccountID{
		protocol.NewAccountID(r.Firms[SideDebit], numbers>>numberBitsInBalance),
		protocol.NewAccountID(r.Firms[SideCredit], numbers%(1<<numberBitsInBalance)<<checksumBits|uint64(r.Content.Checksum)),
	}
}

// GetLedgerEnding returns the content of a row for which IsLedgerEnding holds. current is the registry of its block, or a later one.
func (r *EntryRow) GetLedgerEnding(current *registry.Registry) protocol.Transfer {
	accounts := r.GetEndingAccounts()
	ending := protocol.Transfer{ID: r.ID, Kind: r.getEndingKind(), Amount: r.Balances[0], Debit: accounts[SideDebit], Credit: accounts[SideCredit]}
	if accountRange := current.FindAccountRange(ending.Debit); accountRange != nil {
		ending.Currency = accountRange.Currency
	}
	return ending
}

// HashLedgerEnding returns the hashes of the result of GetLedgerEnding in the block at height.
func (r *EntryRow) HashLedgerEnding(network protocol.Network, genesisSalt protocol.Hash, current *registry.Registry, height uint64) (salt, contentHash, leaf protocol.Hash) {
	salt = protocol.DeriveLedgerSalt(network, genesisSalt, protocol.Position{Height: height, Index: r.Index})
	contentHash = protocol.HashTransfer(network, r.GetOwner(), new(r.GetLedgerEnding(current)))
	return salt, contentHash, protocol.HashEntry(network, salt, contentHash, r.Result)
}

// IsPendingEvent reports whether the row is of an entry that started or ended a pending transfer. Its first firm is the payer.
func (r *EntryRow) IsPendingEvent() bool {
	return r.IsReservationEvent() || r.Kind == kindQueueStep || r.Kind == kindQueueEnding
}

// IsReservationEvent is IsPendingEvent for reservations, which their payee may see. Its second firm is the payee.
func (r *EntryRow) IsReservationEvent() bool {
	return r.Kind == KindReservation || r.Kind == kindAnswer || r.Kind == kindRelease
}
