package blocklog

import (
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// A block that an import finds missing has no batch addresses yet. Its entry rows keep an address with this bit,
	// the batch's index in the segment number, and the distance from the batch's record in the offset.
	relativeAddressBit store.Address = 1 << 63
	// AddressOffsetBits is the number of an address's bits below its segment number.
	AddressOffsetBits = 32
)

// GetRelativeAddress returns the address that stands for the record of the batch at batchIndex.
func GetRelativeAddress(batchIndex int) store.Address {
	return relativeAddressBit | store.Address(batchIndex)<<AddressOffsetBits
}

// ListRelativeAddresses returns GetRelativeAddress of each index below batchCount.
func ListRelativeAddresses(batchCount uint16) []store.Address {
	addresses := make([]store.Address, batchCount)
	for index := range addresses {
		addresses[index] = GetRelativeAddress(index)
	}
	return addresses
}

func isRelative(r execution.ContentRange) bool { return r.Address&relativeAddressBit != 0 }

// SplitRelative returns the batch of a relative address, and its distance from that batch's record.
func SplitRelative(r execution.ContentRange) (batchIndex uint64, distance store.Address) {
	return uint64(r.Address &^ relativeAddressBit >> AddressOffsetBits), store.Address(uint32(r.Address))
}

// ResolveAddress returns the log address of content in this block.
func (r *Record) ResolveAddress(content execution.ContentRange) store.Address {
	if !isRelative(content) {
		return content.Address
	}
	batchIndex, distance := SplitRelative(content)
	return r.BatchAddresses[batchIndex] + distance
}

// locateContent returns the log address of the content of row, or a *MissingBlockError.
func (l *Log) locateContent(row *execution.EntryRow) (store.Address, error) {
	if !isRelative(row.Content) {
		return row.Content.Address, nil
	}
	block, err := l.config.Index.ReadBlockRow(row.Height)
	if err != nil {
		return 0, err
	}
	if block.Address == 0 {
		return 0, l.Missing.RequestBlock(&MissingBlockError{Height: row.Height})
	}
	batchIndex, distance := SplitRelative(row.Content)
	addresses, err := l.config.Index.ReadBatchAddresses(block.FirstBatchRow+batchIndex, block.FirstBatchRow+batchIndex+1)
	if err != nil {
		return 0, err
	}
	return addresses[0] + distance, nil
}

// ReadContent decodes the transfer or operation of row into content.
func (l *Log) ReadContent(row *execution.EntryRow, content codec.Message) error {
	address, err := l.locateContent(row)
	if err != nil {
		return err
	}
	data, err := l.config.Records.ReadRange(address, int(row.Content.Length), row.Content.Checksum)
	if err == nil {
		return codec.Decode(data, content)
	}
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	record, recordErr := l.ReadRecord(row.Height)
	if recordErr != nil {
		return recordErr
	}
	damage := Damage{Height: row.Height}
	if index := record.findBatchIndex(address); index >= 0 {
		damage.Batch = record.Manifest[index]
	}
	return l.ReportDamage(damage, err)
}
