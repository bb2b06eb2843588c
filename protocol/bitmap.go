package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"math/bits"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Bitmap is a set of validators: ID i is bit i%8 (least significant first) of byte i/8. The last byte
// is never zero. Its text form is hexadecimal.
type Bitmap []byte

// Add inserts id.
func (b *Bitmap) Add(id ValidatorID) {
	for int(id/8) >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[id/8] |= 1 << (id % 8)
}

// Contains reports whether id is in the set.
func (b Bitmap) Contains(id ValidatorID) bool {
	return int(id/8) < len(b) && b[id/8]&(1<<(id%8)) != 0
}

// All yields the members in ascending order.
func (b Bitmap) All() iter.Seq[ValidatorID] {
	return func(yield func(ValidatorID) bool) {
		for index, remaining := range b {
			for ; remaining != 0; remaining &= remaining - 1 {
				if !yield(ValidatorID(8*index + bits.TrailingZeros8(remaining))) {
					return
				}
			}
		}
	}
}

// Validate checks that the bitmap is in canonical form.
func (b Bitmap) Validate() error {
	if len(b) > MaxValidators/8 {
		return &codec.LimitError{Field: "signer bitmap", Length: len(b), Limit: MaxValidators / 8}
	}
	if len(b) > 0 && b[len(b)-1] == 0 {
		return errors.New("signer bitmap ends in a zero byte")
	}
	return nil
}

// Code implements codec.Message.
func (b *Bitmap) Code(c *codec.Coder) {
	codec.Bytes(c, "signer bitmap", b, MaxValidators/8)
	c.Fail(b.Validate())
}

// MarshalText implements encoding.TextMarshaler.
func (b Bitmap) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bitmap) UnmarshalText(text []byte) (err error) {
	if *b, err = hex.AppendDecode(nil, text); err != nil {
		return fmt.Errorf("signer bitmap: %w", err)
	}
	return b.Validate()
}
