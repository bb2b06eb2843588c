// Package codec implements the canonical binary encoding of all Dovetail messages.
//
// Integers are big-endian and fixed-width. A type describes its layout once, in a Code method that
// serves both directions, so its encoder and decoder cannot disagree.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrTruncated reports input that ends inside a field.
var ErrTruncated = errors.New("input is truncated")

// Message is a value with a canonical encoding. Code must not modify the value while encoding.
type Message interface {
	Code(c *Coder)
}

// Coder encodes into, or decodes from, one buffer. After the first decoding error, every later field
// is left unchanged.
type Coder struct {
	buffer   []byte
	offset   int
	decoding bool
	err      error
}

// Encode returns the encoding of message. It does not check limits; Decode does.
func Encode(message Message) []byte {
	return Append(nil, message)
}

// Append appends the encoding of message to buffer.
func Append(buffer []byte, message Message) []byte {
	c := Coder{buffer: buffer}
	message.Code(&c)
	return c.buffer
}

// Decode fills message from data and rejects trailing bytes. Byte slices in message alias data.
func Decode(data []byte, message Message) error {
	c := NewDecoder(data)
	message.Code(c)
	if c.err == nil && c.Remaining() != 0 {
		return fmt.Errorf("%d trailing bytes after offset %d", c.Remaining(), c.offset)
	}
	return c.err
}

// NewDecoder returns a Coder that decodes consecutive values from data.
func NewDecoder(data []byte) *Coder {
	return &Coder{buffer: data, decoding: true}
}

// Func adapts a function to Message.
type Func func(c *Coder)

// Code calls f.
func (f Func) Code(c *Coder) { f(c) }

// IsDecoding reports the direction.
func (c *Coder) IsDecoding() bool { return c.decoding }

// Remaining returns the number of bytes not yet decoded.
func (c *Coder) Remaining() int { return len(c.buffer) - c.offset }

// Err returns the first decoding error.
func (c *Coder) Err() error { return c.err }

// Fail records err as the decoding error, unless one exists. It has no effect while encoding.
func (c *Coder) Fail(err error) {
	if c.decoding && c.err == nil {
		c.err = err
	}
}

func (c *Coder) readBytes(length int) []byte {
	if c.err != nil {
		return nil
	}
	if length > c.Remaining() {
		c.err = fmt.Errorf("%w: %d bytes needed at offset %d", ErrTruncated, length, c.offset)
		return nil
	}
	c.offset += length
	return c.buffer[c.offset-length : c.offset : c.offset]
}

// Fixed codes len(value) bytes with no length prefix.
func (c *Coder) Fixed(value []byte) {
	if c.decoding {
		copy(value, c.readBytes(len(value)))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Uint8 codes one byte.
func Uint8[T ~uint8](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = append(c.buffer, uint8(*value))
	} else if data := c.readBytes(1); data != nil {
		*value = T(data[0])
	}
}

// Uint16 codes two bytes.
func Uint16[T ~uint16](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint16(c.buffer, uint16(*value))
	} else if data := c.readBytes(2); data != nil {
		*value = T(binary.BigEndian.Uint16(data))
	}
}

// Uint32 codes four bytes.
func Uint32[T ~uint32](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint32(c.buffer, uint32(*value))
	} else if data := c.readBytes(4); data != nil {
		*value = T(binary.BigEndian.Uint32(data))
	}
}

// Uint64 codes eight bytes. A signed value uses two's complement.
func Uint64[T ~uint64 | ~int64](c *Coder, value *T) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, uint64(*value))
	} else if data := c.readBytes(8); data != nil {
		*value = T(binary.BigEndian.Uint64(data))
	}
}

// Bool codes one byte that must be 0 or 1.
func (c *Coder) Bool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	Uint8(c, &encoded)
	if encoded > 1 {
		c.Fail(fmt.Errorf("boolean byte is %d, expected 0 or 1", encoded))
	}
	if c.decoding {
		*value = encoded == 1
	}
}

// VersionError reports a format version that this release cannot read.
type VersionError struct {
	Format           string
	Actual, Expected uint8
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("%s has unknown format version %d; this release reads version %d", e.Format, e.Actual, e.Expected)
}

// Version codes a one-byte format version and rejects any other than expected.
func (c *Coder) Version(format string, expected uint8) {
	actual := expected
	Uint8(c, &actual)
	if actual != expected {
		c.Fail(&VersionError{Format: format, Actual: actual, Expected: expected})
	}
}

// LimitError reports a length or count above its limit.
type LimitError struct {
	Field         string
	Length, Limit int
}

func (e *LimitError) Error() string {
	return fmt.Sprintf("%s has length %d, above the limit of %d", e.Field, e.Length, e.Limit)
}

// codeLength codes a length in two bytes if limit fits them, and otherwise in four. It returns 0 on
// a decoding error. Every element occupies at least one byte, which bounds allocation by input size.
func (c *Coder) codeLength(field string, length, limit int) int {
	if limit <= math.MaxUint16 {
		encoded := uint16(min(length, math.MaxUint16))
		Uint16(c, &encoded)
		length = int(encoded)
	} else {
		encoded := uint32(length)
		Uint32(c, &encoded)
		length = int(encoded)
	}
	if length > limit {
		c.Fail(&LimitError{Field: field, Length: length, Limit: limit})
	} else if c.decoding && length > c.Remaining() {
		c.Fail(fmt.Errorf("%w: %s has length %d at offset %d", ErrTruncated, field, length, c.offset))
	}
	if c.err != nil {
		return 0
	}
	return length
}

// Bytes codes a length-prefixed byte string. A decoded value aliases the input; an empty one is nil.
func Bytes[T ~[]byte](c *Coder, field string, value *T, limit int) {
	length := c.codeLength(field, len(*value), limit)
	switch {
	case !c.decoding:
		c.buffer = append(c.buffer, *value...)
	case length == 0:
		*value = nil
	default:
		*value = c.readBytes(length)
	}
}

// ShortBytes is Bytes with a length of one byte. The value must have at most 255 bytes.
func ShortBytes(c *Coder, value *[]byte) {
	length := uint8(len(*value))
	Uint8(c, &length)
	switch {
	case !c.decoding:
		c.buffer = append(c.buffer, *value...)
	case length == 0:
		*value = nil
	default:
		*value = c.readBytes(int(length))
	}
}

// String codes a length-prefixed string.
func (c *Coder) String(field string, value *string, limit int) {
	if length := c.codeLength(field, len(*value), limit); c.decoding {
		*value = string(c.readBytes(length))
	} else {
		c.buffer = append(c.buffer, *value...)
	}
}

// List codes a count followed by the elements. An empty decoded list is nil.
func List[T any](c *Coder, field string, values *[]T, limit int, codeElement func(*T, *Coder)) {
	count := c.codeLength(field, len(*values), limit)
	if c.decoding {
		*values = nil
		if count > 0 {
			*values = make([]T, count)
		}
	}
	for index := 0; index < len(*values) && c.err == nil; index++ {
		codeElement(&(*values)[index], c)
	}
}

// Optional codes a presence byte followed by the value, if it is not nil.
func Optional[T any](c *Coder, value **T, codeValue func(*T, *Coder)) {
	present := *value != nil
	c.Bool(&present)
	if c.decoding {
		*value = nil
		if present {
			*value = new(T)
		}
	}
	if present {
		codeValue(*value, c)
	}
}
