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

// newEndingRow returns the row with the ending key of the answer at index, whose own row is distance rows earlier.
func newEndingRow(key protocol.TransferKey, index uint32, distance uint64) Row {
	return Row{EntryRow: EntryRow{
		Kind: KindEnding, Result: protocol.ResultSettled, ID: key.ID, Firms: [2]protocol.FirmID{key.Firm}, Index: index,
		Balances: [2]protocol.Amount{protocol.Amount(distance)},
	}}
}

// GetAnswerDistance returns how many rows the post or void precedes its row of KindEnding.
func (r *EntryRow) GetAnswerDistance() uint64 { return uint64(r.Balances[0]) }

// No batch has the content of a release, so its row does: the amount, and the two 48-bit account numbers in the second balance and
// the checksum.
const checksumBits, numberBitsInBalance = 32, 16

func newReleaseRow(reservation *Reservation, index uint32, result protocol.Result) Row {
	creditNumber := reservation.Credit.Number()
	numbers := reservation.Debit.Number()<<numberBitsInBalance | creditNumber>>checksumBits
	return Row{EntryRow: EntryRow{
		Kind: KindRelease, Result: result, ID: reservation.ID, Firms: [2]protocol.FirmID{reservation.Debit.Firm(), reservation.Credit.Firm()}, Index: index,
		Balances: [2]protocol.Amount{reservation.Amount, protocol.Amount(numbers)}, Content: ContentRange{Checksum: uint32(creditNumber)},
	}}
}

// GetRelease returns the content of a row of KindRelease. current is the registry of its block, or a later one.
func (r *EntryRow) GetRelease(current *registry.Registry) protocol.Transfer {
	numbers := uint64(r.Balances[1])
	release := protocol.Transfer{
		ID: r.ID, Kind: protocol.TransferRelease, Amount: r.Balances[0],
		Debit:  protocol.NewAccountID(r.Firms[SideDebit], numbers>>numberBitsInBalance),
		Credit: protocol.NewAccountID(r.Firms[SideCredit], numbers%(1<<numberBitsInBalance)<<checksumBits|uint64(r.Content.Checksum)),
	}
	if accounts := current.FindAccountRange(release.Debit); accounts != nil {
		release.Currency = accounts.Currency
	}
	return release
}

// HashRelease returns the hashes of a row of KindRelease in the block at height. current is as for GetRelease.
func (r *EntryRow) HashRelease(network protocol.Network, genesisSalt protocol.Hash, current *registry.Registry, height uint64) (salt, contentHash, leaf protocol.Hash) {
	salt = protocol.DeriveLedgerSalt(network, genesisSalt, protocol.Position{Height: height, Index: r.Index})
	contentHash = protocol.HashTransfer(network, r.GetOwner(), new(r.GetRelease(current)))
	return salt, contentHash, protocol.HashEntry(network, salt, contentHash, r.Result)
}

// IsPendingEvent reports whether the row is of an entry that started or ended a pending transfer. Its Firms are the payer and the payee.
func (r *EntryRow) IsPendingEvent() bool {
	return r.Kind == KindReservation || r.Kind == kindAnswer || r.Kind == KindRelease
}
