// Package strictjson decodes JSON so that every other parser reads the same values from the same bytes.
// encoding/json matches names in any case and keeps the last of a repeated name, so a file could show
// one amount to its verifier and another to jq, JavaScript or a person.
package strictjson

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Unmarshal decodes exactly one JSON value. It rejects invalid UTF-8 and, at any depth, a repeated name
// and a name that is not exactly that of a field. Use it for all input that is verified, signed or hashed.
func Unmarshal(data []byte, value any) error {
	return describeError(json.Unmarshal(data, value, json.RejectUnknownMembers(true)))
}

// UnmarshalResponse is Unmarshal for an API response, to which a later version may add fields. It skips
// a name that is not exactly that of a field.
func UnmarshalResponse(data []byte, value any) error {
	return describeError(json.Unmarshal(data, value))
}

// UnmarshalFile is UnmarshalBounded for an object whose format_version must be expectedVersion. It checks the
// version first, because another version may have other fields.
func UnmarshalFile(format string, expectedVersion uint8, data []byte, value any) error {
	var envelope struct {
		FormatVersion uint8 `json:"format_version"`
	}
	err := UnmarshalResponse(data, &envelope)
	if err == nil && envelope.FormatVersion != expectedVersion {
		return &codec.VersionError{Format: format, Actual: envelope.FormatVersion, Expected: expectedVersion}
	}
	if err == nil {
		err = UnmarshalBounded(data, value)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", format, err)
	}
	return nil
}

func describeError(err error) error {
	if cause, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic && errors.Is(err, jsontext.ErrDuplicateName) {
		return fmt.Errorf("repeated field %.64q at %.200q", cause.JSONPointer.LastToken(), cause.JSONPointer)
	}
	if cause, isSemantic := errors.AsType[*json.SemanticError](err); isSemantic && errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("unknown field %.64q at %.200q; names are case-sensitive", cause.JSONPointer.LastToken(), cause.JSONPointer)
	}
	return err
}
