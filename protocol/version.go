package protocol

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Version is a protocol version, from 1 to 255. Its JSON and binary forms are that number. The zero value
// is version 1, whose files and headers have no field for it.
type Version struct{ index uint8 }

// Protocol versions.
var (
	Version1 = Version{0}
	Version2 = Version{1}
	Version3 = Version{2}
	Version4 = Version{3}
	Version5 = Version{4}
	Version6 = Version{5}
)

// ParseVersion returns the version with a decimal number, which this release need not support.
func ParseVersion(text string) (Version, error) {
	number, err := strconv.ParseUint(text, 10, 8)
	if err != nil || number == 0 {
		return Version{}, fmt.Errorf("protocol version is %.40q, expected a number from 1 to %d", text, math.MaxUint8)
	}
	return Version{uint8(number - 1)}, nil
}

// GetLatestVersion returns the version of new networks. This release supports it and every earlier one.
func GetLatestVersion() Version { return Version{uint8(len(rulesByVersion) - 1)} }

// Number returns 1 for Version1, and so on.
func (v Version) Number() int { return int(v.index) + 1 }

// Next returns the following version.
func (v Version) Next() Version { return Version{v.index + 1} }

// Previous returns the preceding version. v must not be Version1.
func (v Version) Previous() Version { return Version{v.index - 1} }

// IsAfter reports whether v is later than other.
func (v Version) IsAfter(other Version) bool { return v.index > other.index }

// IsSupported reports whether this release has the rules of v.
func (v Version) IsSupported() bool { return !v.IsAfter(GetLatestVersion()) }

// ErrUnsupportedVersion reports a protocol version that only a later release has.
var ErrUnsupportedVersion = errors.New("unsupported protocol version")

// CheckSupported returns ErrUnsupportedVersion unless IsSupported.
func (v Version) CheckSupported() error {
	if v.IsSupported() {
		return nil
	}
	return fmt.Errorf("%w %s: this release supports versions 1 to %s", ErrUnsupportedVersion, v, GetLatestVersion())
}

// Rules returns the rules of v, which must not be modified. For an unsupported version they are the latest
// ones, so that a header from untrusted JSON can be encoded. Verification and execution reject such a version.
func (v Version) Rules() *Rules { return &rulesByVersion[min(v.index, GetLatestVersion().index)] }

func (v Version) String() string { return strconv.Itoa(v.Number()) }

// MarshalJSON implements json.Marshaler.
func (v Version) MarshalJSON() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (v *Version) UnmarshalJSON(data []byte) (err error) {
	*v, err = ParseVersion(string(data))
	return err
}

// Code implements codec.Message. It accepts unsupported versions.
func (v *Version) Code(c *codec.Coder) {
	number := v.index + 1
	codec.Uint8(c, &number)
	if number == 0 {
		c.Fail(errors.New("protocol version is 0, expected at least 1"))
	} else if c.IsDecoding() {
		v.index = number - 1
	}
}
