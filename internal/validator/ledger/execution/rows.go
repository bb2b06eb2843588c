package execution

import (
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// The sides of an entry row. A Cursor is twice the row number plus the side.
const (
	SideDebit = iota
	SideCredit
)

type rowKind uint8

const (
	KindTransfer rowKind = iota + 1
	KindOperation
	// The rows of a settled operation's funding and defunding follow its own, and share its position.
	kindDefunding
	kindFunding
	// The rows of the keys that a settled operation retired also follow its own.
	kindRetiredKey
	kindExtendedTransfer // a return, a leg, a queueable transfer that settled at once, or a rejected message or step of a pending transfer
	// A settled transfer of a settlement agent is followed by a row of kindDefunding or kindFunding with its content.
	kindAgentTransfer
	// A reservation, post or void has its own kind only if it was not rejected.
	KindReservation
	kindAnswer // a post or void, whose key is of the firm on the credit side
	// A release has the result of GetEndingKey as its key. For an answer, one of the block's last rows has that.
	kindRelease
	KindEnding
	kindQueueStep   // a queued payment, or a cancellation that was not rejected. Those are like a reservation and an answer
	kindQueueEnding // a settlement or discard, which is like a release
	// KindSettlementMovement follows the row of a settlement, shares its position, and has its ID, firms and balances.
	KindSettlementMovement
	KindMessage // a delivered message, whose firms are its sender and its recipient
)

// ContentRange locates the encoding of a transfer or operation, so that it is read without its batch.
type ContentRange struct {
	Address  store.Address
	Checksum uint32
	Length   uint16
}

// EntryRow is a row of the entry table.
type EntryRow struct {
	ID       protocol.TransferID // for funding and defunding: the account and the signed amount
	Balances [2]protocol.Amount  // by side, after the entry
	Content  ContentRange
	Height   uint64 // stored in 40 bits
	Index    uint32 // stored in 24 bits, which exceeds what protocol.HighestBlockBytes allows
	Firms    [2]protocol.FirmID
	Kind     rowKind
	Result   protocol.Result
}

func newAdjustmentRow(index uint32, change registry.Adjustment) Row {
	row := Row{EntryRow: EntryRow{Kind: kindFunding, Result: protocol.ResultSettled, Index: index}}
	side := SideCredit
	if change.Amount < 0 {
		row.Kind, side = kindDefunding, SideDebit
	}
	row.Accounts[side], row.Firms[side], row.Balances[side] = change.Account, change.Account.Firm(), change.Balance
	binary.BigEndian.PutUint64(row.ID[:], uint64(change.Account))
	binary.BigEndian.PutUint64(row.ID[8:], uint64(change.Amount))
	return row
}

// GetAdjustment returns the account and the signed amount of a row of funding or defunding.
func (r *EntryRow) GetAdjustment() (protocol.AccountID, protocol.Amount) {
	return protocol.AccountID(binary.BigEndian.Uint64(r.ID[:])), protocol.Amount(binary.BigEndian.Uint64(r.ID[8:]))
}

// IsEntry reports whether the row has a position of its own.
func (r *EntryRow) IsEntry() bool {
	return r.IsPayment() || r.Kind == KindOperation || r.Kind == kindAgentTransfer || r.IsLedgerEnding()
}

// IsPayment reports whether the row is of a signed transfer between two accounts, or of a message.
func (r *EntryRow) IsPayment() bool {
	return r.Kind == KindTransfer || r.Kind == kindExtendedTransfer || r.Kind == KindReservation || r.Kind == kindAnswer || r.Kind == kindQueueStep || r.Kind == KindMessage
}

// HasMovement reports whether the row changed the balance of its account on side.
func (r *EntryRow) HasMovement(side int) bool {
	return r.IsPayment() && r.Result == protocol.ResultSettled || r.Kind == kindDefunding+rowKind(side) || r.Kind == KindSettlementMovement
}

// GetKey returns the key of a row for which HasKey holds.
func (r *EntryRow) GetKey() protocol.TransferKey {
	key := protocol.TransferKey{Firm: r.GetOwner(), ID: r.ID}
	if r.IsLedgerEnding() {
		return GetEndingKey(key)
	}
	return key
}

// GetOwner returns the firm to which the ID of the row belongs. That of a ledger's ending is its payer.
func (r *EntryRow) GetOwner() protocol.FirmID {
	if r.Kind == kindAnswer {
		return r.Firms[SideCredit]
	}
	return r.Firms[SideDebit]
}

// GetPosition returns that of the row's entry.
func (r *EntryRow) GetPosition() protocol.Position {
	return protocol.Position{Height: r.Height, Index: r.Index}
}

// Code implements codec.Message for the entry table.
func (r *EntryRow) Code(c *codec.Coder) {
	c.Fixed(r.ID[:])
	position := r.Height<<24 | uint64(r.Index)
	codec.Uint64(c, &position)
	if c.IsDecoding() {
		r.Height, r.Index = position>>24, uint32(position&(1<<24-1))
	}
	codec.Uint8(c, &r.Kind)
	codec.Uint8(c, &r.Result)
	for side := range 2 {
		codec.Uint16(c, &r.Firms[side])
		codec.Uint64(c, &r.Balances[side])
	}
	codec.Uint64(c, &r.Content.Address)
	codec.Uint16(c, &r.Content.Length)
	codec.Uint32(c, &r.Content.Checksum)
}

// entryRowFirmOffsets are the offsets of EntryRow.Firms in the encoding.
var entryRowFirmOffsets = [2]int{26, 36}

// GetEncodedFirm lets a feed skip the rows of other firms, which are most, without decoding them.
func GetEncodedFirm(encodedRow []byte, side int) protocol.FirmID {
	return protocol.FirmID(binary.BigEndian.Uint16(encodedRow[entryRowFirmOffsets[side]:]))
}

// CodePortable omits the height, and the fields that the kind and result leave zero.
func (r *Row) CodePortable(c *codec.Coder) {
	codec.Uint8(c, &r.Kind)
	codec.Uint8(c, &r.Result)
	codec.Uint32(c, &r.Index)
	codec.Uint16(c, &r.Firms[SideDebit])
	c.Fixed(r.ID[:])
	if r.Kind == KindOperation {
		c.Bool(&r.IsProposal)
	}
	if r.IsPendingEvent() || r.Kind == KindMessage {
		codec.Uint16(c, &r.Firms[SideCredit])
	}
	if r.IsLedgerEnding() || r.Kind == KindEnding {
		codec.Uint64(c, &r.Balances[0])
		codec.Uint64(c, &r.Balances[1])
	}
	offset := uint32(r.Content.Address)
	codec.Uint16(c, &r.BatchIndex)
	codec.Uint32(c, &offset)
	codec.Uint16(c, &r.Content.Length)
	codec.Uint32(c, &r.Content.Checksum)
	if c.IsDecoding() {
		r.Content.Address = store.Address(offset)
	}
	for side := range 2 {
		if !r.HasMovement(side) {
			continue
		}
		codec.Uint64(c, &r.Accounts[side])
		codec.Uint64(c, &r.Balances[side])
		if c.IsDecoding() && side == SideCredit {
			r.Firms[side] = r.Accounts[side].Firm()
		}
	}
}

// HasKey reports whether the ID index finds the row.
func (r *EntryRow) HasKey() bool {
	return r.IsEntry() || r.Kind == kindRetiredKey || r.Kind == KindEnding
}

// Row is an entry row whose address is still relative to the payload of its batch.
type Row struct {
	EntryRow
	BatchIndex uint16
	IsProposal bool
	Accounts   [2]protocol.AccountID // by side
}

// IsRejectedTransfer reports whether the row is of a rejected transfer.
func (r *EntryRow) IsRejectedTransfer() bool {
	return r.Result.IsRejection() && r.Kind != KindOperation
}

// GetTransferMessage returns transfer in the encoding of the row's content.
func (r *EntryRow) GetTransferMessage(transfer *protocol.Transfer) codec.Message {
	if r.Kind == KindTransfer {
		return transfer
	}
	return (*protocol.ExtendedTransfer)(transfer)
}
