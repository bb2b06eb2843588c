package paymentcsv

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits of a payment file. Lengths count UTF-8 bytes.
const (
	MaxRows      = 5_000_000
	maxFileBytes = 512 << 20
	// maxRowBytes bounds one line, and the lines that quotes join into one row.
	maxRowBytes = 64 << 10
	maxColumns  = 256
	// maxTitleLines bounds the lines above the header.
	maxTitleLines = 50
	// MaxLineErrors is the number of defective rows at which a check stops.
	MaxLineErrors = 1000
)

// lineReader decodes a file, enforces its byte limits and replaces each line ending with LF. One Read returns at most
// one line, so the fields describe the last line of the record that a csv.Reader has just returned.
type lineReader struct {
	scanner *bufio.Scanner
	number  int
	// text is the current line, without its ending.
	text         []byte
	isTerminated bool
	unread       []byte
	fileBytes    int
	// rowBytes counts the bytes since the caller last reset it, from rowLine on.
	rowBytes, rowLine int
}

func newLineReader(input io.Reader, encodingName string) (*lineReader, error) {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("--encoding %.40q is unknown, expected a name such as utf-8, windows-1252 or shift_jis", encodingName)
	}
	r := &lineReader{scanner: bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(encoding.NewDecoder())))}
	r.scanner.Buffer(make([]byte, maxRowBytes+len("\r\n")), 0)
	r.scanner.Split(splitLines)
	return r, nil
}

// splitLines is a bufio.SplitFunc for lines that end with LF, CRLF or CR. A token includes the first byte of its ending.
func splitLines(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	end := bytes.IndexAny(data, "\r\n")
	switch {
	case end < 0 && isAtEOF && len(data) > 0:
		return len(data), data, nil
	case end < 0:
		return 0, nil, nil
	case bytes.HasPrefix(data[end:], []byte("\r\n")):
		return end + 2, data[:end+1], nil
	case string(data[end:]) == "\r" && !isAtEOF:
		return 0, nil, nil
	}
	return end + 1, data[:end+1], nil
}

// readLine advances to the next line, or returns io.EOF.
func (r *lineReader) readLine() error {
	if !r.scanner.Scan() {
		if errors.Is(r.scanner.Err(), bufio.ErrTooLong) {
			return fmt.Errorf("line %d exceeds the limit of %d bytes", r.number+1, maxRowBytes)
		}
		return cmp.Or(r.scanner.Err(), io.EOF)
	}
	token := r.scanner.Bytes()
	r.number++
	r.text = bytes.TrimRight(token, "\r\n")
	r.isTerminated = len(r.text) < len(token)
	if r.rowBytes == 0 {
		r.rowLine = r.number
	}
	r.rowBytes += len(r.text)
	r.fileBytes += len(token)
	switch {
	case r.fileBytes > maxFileBytes:
		return fmt.Errorf("line %d: the file exceeds the limit of %d bytes", r.number, maxFileBytes)
	case r.rowBytes > maxRowBytes:
		return fmt.Errorf("line %d: the row exceeds the limit of %d bytes; check for an unclosed quote", r.rowLine, maxRowBytes)
	}
	return nil
}

// Read implements io.Reader.
func (r *lineReader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.readLine(); err != nil {
			return 0, err
		}
		r.unread = append(r.text, '\n') // in the scanner's buffer, this overwrites the line's ending
		if r.rowBytes > 0 {
			r.rowBytes++
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
