// Package statetable is an ordered map with deletion, for the state of execution other than balances. Changes holds one block's
// rows in memory, and Runs holds those of all flushed blocks on disk. See journal/decisions/state-table.md.
package statetable

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Kind determines what the other fields of a key mean, and the type of its value.
type Kind uint8

// Key identifies a row. Keys are ordered by their fields, in this order.
type Key struct {
	Kind               Kind
	Firm, Counterparty protocol.FirmID
	High, Low          uint64
}

// Lengths in the encoding of a row.
const (
	keyBytes      = 21
	MaxValueBytes = math.MaxUint8
)

// MaxKey is the highest key. No row has it, so it can end any range.
var MaxKey = Key{Kind: math.MaxUint8, Firm: math.MaxUint16, Counterparty: math.MaxUint16, High: math.MaxUint64, Low: math.MaxUint64}

func (k Key) getPrefix() uint64 {
	return uint64(k.Kind)<<32 | uint64(k.Firm)<<16 | uint64(k.Counterparty)
}

// Compare is cmp.Compare for keys.
func (k Key) Compare(other Key) int {
	if k.getPrefix() != other.getPrefix() {
		return cmp.Compare(k.getPrefix(), other.getPrefix())
	}
	if k.High != other.High {
		return cmp.Compare(k.High, other.High)
	}
	return cmp.Compare(k.Low, other.Low)
}

// Next returns the lowest key above k, which must not be MaxKey.
func (k Key) Next() Key {
	switch {
	case k.Low < math.MaxUint64:
		return Key{Kind: k.Kind, Firm: k.Firm, Counterparty: k.Counterparty, High: k.High, Low: k.Low + 1}
	case k.High < math.MaxUint64:
		return Key{Kind: k.Kind, Firm: k.Firm, Counterparty: k.Counterparty, High: k.High + 1}
	case k.Counterparty < math.MaxUint16:
		return Key{Kind: k.Kind, Firm: k.Firm, Counterparty: k.Counterparty + 1}
	case k.Firm < math.MaxUint16:
		return Key{Kind: k.Kind, Firm: k.Firm + 1}
	}
	return Key{Kind: k.Kind + 1}
}

func (k Key) String() string {
	return fmt.Sprintf("(%d, %d, %d, %#x, %#x)", k.Kind, k.Firm, k.Counterparty, k.High, k.Low)
}

// Range is the keys from Start to before End.
type Range struct{ Start, End Key }

// Contains reports whether key is in r.
func (r Range) Contains(key Key) bool { return key.Compare(r.Start) >= 0 && key.Compare(r.End) < 0 }

// AllKeys is the range of every row.
var AllKeys = Range{End: MaxKey}

// Row is a key and its value, of at most MaxValueBytes. A row with an empty value is a tombstone: it records the key's deletion.
type Row struct {
	Key   Key
	Value []byte
}

// IsTombstone reports whether the row records a deletion.
func (r *Row) IsTombstone() bool { return len(r.Value) == 0 }

// CountBytes returns the length of the encoding.
func (r *Row) CountBytes() int { return keyBytes + 1 + len(r.Value) }

// Code implements codec.Message. Headers commit to this encoding. A decoded value aliases the input.
func (r *Row) Code(c *codec.Coder) {
	codec.Uint8(c, &r.Key.Kind)
	codec.Uint16(c, &r.Key.Firm)
	codec.Uint16(c, &r.Key.Counterparty)
	codec.Uint64(c, &r.Key.High)
	codec.Uint64(c, &r.Key.Low)
	codec.ShortBytes(c, &r.Value)
}

// decodeValidKey returns the key of the row at the start of encoded, which Row.Code has accepted.
func decodeValidKey(encoded []byte) Key {
	return Key{
		Kind: Kind(encoded[0]), Firm: protocol.FirmID(binary.BigEndian.Uint16(encoded[1:])), Counterparty: protocol.FirmID(binary.BigEndian.Uint16(encoded[3:])),
		High: binary.BigEndian.Uint64(encoded[5:]), Low: binary.BigEndian.Uint64(encoded[13:]),
	}
}

// decodeValidRow is decodeValidKey for the whole row, whose value aliases encoded.
func decodeValidRow(encoded []byte) Row {
	row := Row{Key: decodeValidKey(encoded)}
	if length := int(encoded[keyBytes]); length > 0 {
		row.Value = encoded[keyBytes+1:][:length:length]
	}
	return row
}
