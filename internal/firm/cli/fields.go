package cli

import (
	"encoding"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
)

// Fields holds a flag value of the form "key=value key=value". Parse stores the first error.
type Fields struct {
	values map[string]string
	err    error
}

// NewFields splits text at spaces and commas.
func NewFields(text string) *Fields {
	fields := &Fields{values: make(map[string]string)}
	for _, pair := range strings.Fields(strings.ReplaceAll(text, ",", " ")) {
		key, value, hasValue := strings.Cut(pair, "=")
		if _, isRepeated := fields.values[key]; !hasValue || isRepeated {
			fields.fail(fmt.Errorf("%q is not a key=value pair with a new key", pair))
		}
		fields.values[key] = value
	}
	return fields
}

func (f *Fields) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

// Has reports whether key is present and not parsed yet.
func (f *Fields) Has(key string) bool {
	_, exists := f.values[key]
	return exists
}

// Parse consumes the required field key. destination is a *string, an encoding.TextUnmarshaler or a
// pointer to an unsigned integer.
func (f *Fields) Parse(key string, destination any) {
	if !f.Has(key) {
		f.fail(fmt.Errorf("%s= is required", key))
		return
	}
	if err := parseText(f.values[key], destination); err != nil {
		f.fail(fmt.Errorf("%s: %w", key, err))
	}
	delete(f.values, key)
}

// ParseOptional is Parse, except that it leaves destination unchanged if key is absent.
func (f *Fields) ParseOptional(key string, destination any) {
	if f.Has(key) {
		f.Parse(key, destination)
	}
}

// Finish returns the first error, or else an error for fields that were not parsed.
func (f *Fields) Finish() error {
	if len(f.values) > 0 {
		f.fail(fmt.Errorf("unknown fields %v", slices.Sorted(maps.Keys(f.values))))
	}
	return f.err
}

func parseText(text string, destination any) error {
	switch destination := destination.(type) {
	case *string:
		*destination = text
		return nil
	case encoding.TextUnmarshaler:
		return destination.UnmarshalText([]byte(text))
	}
	integer := reflect.ValueOf(destination).Elem()
	value, err := strconv.ParseUint(text, 10, integer.Type().Bits())
	if err != nil {
		return fmt.Errorf("%.40q is not a whole number that fits %d bits", text, integer.Type().Bits())
	}
	integer.SetUint(value)
	return nil
}

// WriteTable writes rows whose cells are separated by tabs, in aligned columns.
func WriteTable(output io.Writer, rows []string) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(table, row)
	}
	table.Flush()
}

// Sanitize replaces the characters with which text from another firm could control a terminal.
func Sanitize(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return unicode.ReplacementChar
	}, text)
}
