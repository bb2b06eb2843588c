package verify

import (
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// checkHeaderFormat checks that this release has the rules of header, and that its hash covers every field.
// JSON could otherwise give a value to a field that only another version encodes.
func checkHeaderFormat(header *protocol.Header) error {
	if err := header.Version.CheckSupported(); err != nil {
		return ErrUnsupportedVersion.wrap("%w; a later release can verify this block", err)
	}
	var decoded protocol.Header
	if err := codec.Decode(codec.Encode(header), &decoded); err != nil || decoded != *header {
		return ErrMalformed.wrap("header has a field that protocol version %s does not have", header.Version)
	}
	return nil
}

// checkVersion is checkHeaderFormat, and checks header against earlier, a header of the same or the previous epoch.
// Neither the first version nor proposals are public, so the certificate vouches for the rest.
func checkVersion(parameters *protocol.Parameters, earlier, header *protocol.Header) error {
	if err := checkHeaderFormat(header); err != nil {
		return err
	}
	if earlier.Height == 0 || header.Version == earlier.Version {
		return nil
	}
	if parameters.GetEpoch(header.Height) == parameters.GetEpoch(earlier.Height) {
		return ErrWrongVersion.wrap("version is %s, but the epoch has version %s", header.Version, earlier.Version)
	}
	if header.Version != earlier.Version.Next() {
		return ErrWrongVersion.wrap("version is %s, expected %s or %s", header.Version, earlier.Version, earlier.Version.Next())
	}
	return nil
}
