package strictjson

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// maxValueBytes bounds one name, string or number.
	maxValueBytes = 64 << 10
	// A document may have baseElementCount array elements, and one more for each bytesPerElement bytes.
	// An element as short as {} decodes to a whole struct, so the size alone does not bound the memory.
	baseElementCount = 1 << 16
	bytesPerElement  = 64
)

// UnmarshalBounded is Unmarshal for a file or one of its lines. It first checks the length of each value,
// and the number of array elements.
func UnmarshalBounded(data []byte, value any) error {
	if err := checkLimits(data); err != nil {
		return err
	}
	return Unmarshal(data, value)
}

// UnmarshalBoundedResponse is UnmarshalResponse with the checks of UnmarshalBounded, for a response of an untrusted server.
func UnmarshalBoundedResponse(data []byte, value any) error {
	if err := checkLimits(data); err != nil {
		return err
	}
	return UnmarshalResponse(data, value)
}

func checkLimits(data []byte) error {
	if len(data) <= maxValueBytes {
		return nil
	}
	maxElementCount, elementCount := baseElementCount+len(data)/bytesPerElement, 0
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data))
	for {
		container, _ := decoder.StackIndex(decoder.StackDepth())
		kind := decoder.PeekKind()
		if container == '[' && kind != ']' {
			elementCount++
		}
		var value jsontext.Value
		var err error
		if kind == '"' || kind == '0' {
			value, err = decoder.ReadValue()
		} else {
			_, err = decoder.ReadToken()
		}
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return describeError(err)
		case len(value) > maxValueBytes:
			return fmt.Errorf("the value at %.200q exceeds the limit of %d bytes", decoder.StackPointer(), maxValueBytes)
		case elementCount > maxElementCount:
			return fmt.Errorf("the value at %.200q exceeds the limit of %d array elements for %d bytes of input", decoder.StackPointer(), maxElementCount, len(data))
		}
	}
}
