package audit

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const (
	exportFormat = "dovetail-chain"
	// maxLineBytes holds a record with the largest snapshot, which is about 4.5 MB.
	maxLineBytes = 8 << 20
)

// exportPreamble is the first line of an export file. Each later line is a verify.Record.
type exportPreamble struct {
	Format        string           `json:"format"`
	FormatVersion int              `json:"format_version"`
	Network       protocol.Network `json:"genesis_hash"`
}

// WriteExportPreamble starts an export file.
func WriteExportPreamble(output io.Writer, network protocol.Network) error {
	return json.NewEncoder(output).Encode(exportPreamble{Format: exportFormat, FormatVersion: protocol.FormatVersion, Network: network})
}

// WriteExportRecords appends records to an export file.
func WriteExportRecords(output io.Writer, records []verify.Record) error {
	encoder := json.NewEncoder(output)
	for index := range records {
		if err := encoder.Encode(&records[index]); err != nil {
			return err
		}
	}
	return nil
}

func newLineScanner(input io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxLineBytes)
	return lines
}

// VerifyExport verifies the export file in input, whose name is source. It skips leading records up to
// the head, and compares the one at the head. A file that ends earlier is left to CompareLaggingExports.
func (a *Auditor) VerifyExport(ctx context.Context, source string, input io.Reader) error {
	a.recordHead()
	defer a.recordHead()
	lines := newLineScanner(input)
	var preamble exportPreamble
	if !lines.Scan() && errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%s: %w: line 1 exceeds the limit of %d bytes", source, verify.ErrMalformed, maxLineBytes)
	}
	if strictjson.Unmarshal(lines.Bytes(), &preamble) != nil || preamble.Format != exportFormat {
		return fmt.Errorf("%s: %w", source, cmp.Or(lines.Err(), fmt.Errorf("%w: line 1 is not the preamble of a %s file", verify.ErrMalformed, exportFormat)))
	}
	if err := a.Chain.CheckFormat(source, preamble.FormatVersion, preamble.Network); err != nil {
		return err
	}

	var page []verify.Record
	var lineErr error
	var lastSkipped *protocol.CertifiedHeader
	isSkipping := a.Chain.Height() > 0
	for lineNumber := 2; a.Chain.Height()+uint64(len(page)) < a.getLastHeight() && lines.Scan(); lineNumber++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		var record verify.Record
		if err := strictjson.UnmarshalBounded(lines.Bytes(), &record); err != nil {
			lineErr = fmt.Errorf("line %d: %w", lineNumber, err)
			break
		}
		if isSkipping && record.Header.Height <= a.Chain.Height() {
			if isSkipping = record.Header.Height < a.Chain.Height(); !isSkipping {
				if err := a.compareHead(source, &record.CertifiedHeader); err != nil {
					return err
				}
			}
			lastSkipped = &record.CertifiedHeader
			continue
		}
		isSkipping = false
		if page = append(page, record); len(page) == pageLength {
			if err := a.appendRecords(source, page, 0); err != nil {
				return err
			}
			page = page[:0]
		}
	}
	if isSkipping && lastSkipped != nil {
		a.addLaggingSource(source, lastSkipped)
	}
	if err := a.appendRecords(source, page, 0); err != nil {
		return err
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		lineErr = fmt.Errorf("line is longer than %d bytes", maxLineBytes)
	} else if err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	if lineErr != nil {
		return newFailure(source, a.Chain.Height()+1, verify.ErrMalformed, "%v", lineErr)
	}
	return nil
}
