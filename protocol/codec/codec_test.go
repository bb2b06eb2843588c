package codec

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
)

// sample has one field of each kind.
type sample struct {
	Small    uint8
	Medium   uint32
	Signed   int64
	Flag     bool
	Array    [2]byte
	Short    []byte
	Long     []byte
	Text     string
	Elements []uint16
	Present  *uint16
	Absent   *uint16
}

func codeElement(value *uint16, c *Coder) { Uint16(c, value) }

func (s *sample) Code(c *Coder) {
	c.Version("sample", 1)
	Uint8(c, &s.Small)
	Uint32(c, &s.Medium)
	Uint64(c, &s.Signed)
	c.Bool(&s.Flag)
	c.Fixed(s.Array[:])
	Bytes(c, "short", &s.Short, 4)
	Bytes(c, "long", &s.Long, 1<<20)
	c.String("text", &s.Text, 8)
	List(c, "elements", &s.Elements, 1<<30, codeElement)
	Optional(c, &s.Present, codeElement)
	Optional(c, &s.Absent, codeElement)
}

var testSample = sample{
	Small: 2, Medium: 0x03040506, Signed: -2, Flag: true, Array: [2]byte{7, 8}, Short: []byte{9}, Long: []byte{10},
	Text: "ab", Elements: []uint16{11, 12}, Present: new(uint16(13)),
}

const testEncoding = "01 02 03040506 fffffffffffffffe 01 0708 000109 000000010a 00026162 00000002000b000c 01000d 00"

func decodeHex(t testing.TB, text string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestEncodingOfEachFieldKind(t *testing.T) {
	expected := decodeHex(t, testEncoding)
	if actual := Encode(&testSample); !bytes.Equal(actual, expected) {
		t.Fatalf("encoding is %x, expected %x", actual, expected)
	}
	decoded := sample{Elements: []uint16{1, 2, 3}, Absent: new(uint16)}
	if err := Decode(expected, &decoded); err != nil || !reflect.DeepEqual(decoded, testSample) {
		t.Fatalf("decoded %+v: %v", decoded, err)
	}
	// A decoded slice aliases the input, so appending to it must not overwrite the next field.
	if cap(decoded.Short) != len(decoded.Short) {
		t.Errorf("decoded slice has capacity %d beyond its length", cap(decoded.Short))
	}
}

func TestDecodeRejectsEveryTruncation(t *testing.T) {
	data := decodeHex(t, testEncoding)
	for length := range data {
		if err := Decode(data[:length], new(sample)); !errors.Is(err, ErrTruncated) {
			t.Errorf("%d of %d bytes: error is %v", length, len(data), err)
		}
	}
}

func TestDecodeRejectsNonCanonicalInput(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{"01 02 ", "02 02 ", "sample has unknown format version 2"},
		{"01 0708", "02 0708", "boolean byte is 2"},
		{"000109", "00050909090909", "short has length 5, above the limit of 4"},
		{"00000002000b", "3fffffff000b", "elements has length 1073741823 at offset"}, // before any allocation
		{"01000d 00", "01000d 0000", "1 trailing bytes"},
	} {
		err := Decode(decodeHex(t, strings.Replace(testEncoding, test.original, test.replacement, 1)), new(sample))
		if err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("error is %v, expected %q", err, test.expectedError)
		}
	}
}

func TestOversizedFieldDoesNotWrapItsLength(t *testing.T) {
	oversized := testSample
	oversized.Short = make([]byte, 1<<16+1)
	if _, isLimitError := errors.AsType[*LimitError](Decode(Encode(&oversized), new(sample))); !isLimitError {
		t.Error("a field of 65,537 bytes did not fail with a LimitError")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(decodeHex(f, testEncoding))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded sample
		if Decode(data, &decoded) == nil && !bytes.Equal(Encode(&decoded), data) {
			t.Errorf("%x is a second encoding of %+v", data, decoded)
		}
	})
}
