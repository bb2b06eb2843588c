package inputfile

import (
	"fmt"
	"os"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
)

// documentFormatVersion is that of every JSON document that firms exchange, and of the key files.
const documentFormatVersion = 1

// DecodeJSON decodes one JSON object whose format_version is 1 into value. It rejects unknown, repeated
// and wrong-case names: a field that is ignored could show a reader something that no signature covers.
func DecodeJSON(format string, data []byte, value any) error {
	return strictjson.UnmarshalFile(format, documentFormatVersion, data, value)
}

// IgnoredFile is a file from another firm that a command could not use.
type IgnoredFile struct {
	Path  string `json:"path"`
	Cause string `json:"cause"`
}

// ReadPublicFile reads a file that may come from another firm, and parses it. It accepts only a
// regular file of bounded size, so that such a firm cannot make the reader block or exhaust memory.
func ReadPublicFile[T any](path string, parse func(data []byte) (T, error)) (value T, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return value, err
	}
	if !info.Mode().IsRegular() {
		return value, fmt.Errorf("%s: expected a regular file", path)
	}
	data, err := Read(path, MaxDocumentBytes)
	if err != nil {
		return value, err
	}
	if value, err = parse(data); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}
