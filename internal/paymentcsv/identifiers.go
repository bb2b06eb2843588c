package paymentcsv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// deriveIDs gives each row an ID that survives saving the file in a spreadsheet: the hash of batchName,
// the parsed accounts, currency and amount, and a counter among the rows that share those.
//
// The file's bytes and the row order take no part. Neither does the reference, which a spreadsheet may
// rewrite ("007" to "7"): a changed reference then gives id_conflict instead of a second payment. It only
// orders the counter, so that sorting the file does not exchange the IDs of two rows.
func deriveIDs(rows []Row, batchName string) {
	transfers := make([]*protocol.Transfer, len(rows))
	for index := range rows {
		transfers[index] = &rows[index].Transfer
	}
	slices.SortStableFunc(transfers, func(left, right *protocol.Transfer) int { return bytes.Compare(left.Reference, right.Reference) })
	counters := make(map[string]uint32, len(rows))
	for _, transfer := range transfers {
		fields := codec.Encode(&protocol.Transfer{Debit: transfer.Debit, Credit: transfer.Credit, Currency: transfer.Currency, Amount: transfer.Amount})
		counter := counters[string(fields)]
		counters[string(fields)]++
		digest := protocol.Network{}.Digest("payment-file-id", fields, binary.BigEndian.AppendUint32(nil, counter), []byte(batchName))
		transfer.ID = protocol.TransferID(digest[:16])
		// The version and variant bits of a UETR.
		transfer.ID[6] = transfer.ID[6]&0x0f | 0x40
		transfer.ID[8] = transfer.ID[8]&0x3f | 0x80
	}
}
