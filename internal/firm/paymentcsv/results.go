package paymentcsv

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// StatusValid is the status of a row that a dry run would send.
const StatusValid wire.TransferStatus = "valid"

// Result is the outcome of one row.
type Result struct {
	Status wire.TransferStatus `json:"status"`
	// Code is the result of a rejected row, or the code of a refusal.
	Code     string            `json:"code,omitzero"`
	Position protocol.Position `json:"position,omitzero"`
	Detail   string            `json:"detail,omitzero"`
	// IsEarlier is true if the row had Position before this run sent anything.
	IsEarlier bool `json:"-"`
	// IsRunUnknown is true if the validators failed before they showed which run's transaction took Position.
	IsRunUnknown bool `json:"-"`
}

// formatRun returns the run that gave the row its position: "this", "earlier", "unknown", or "" without a position.
func (r *Result) formatRun() string {
	switch {
	case r.IsEarlier:
		return "earlier"
	case r.IsRunUnknown:
		return "unknown"
	case r.Position.Height != 0:
		return "this"
	}
	return ""
}

var resultColumns = []string{"line", "id", "debit_account", "credit_account", "currency", "amount", "status", "code", "height", "index", "detail", "run", "reference"}

// listResultColumns returns resultColumns and then CopiedColumns, renamed where a name is empty or repeated.
func (f *File) listResultColumns() []string {
	names := slices.Clone(resultColumns)
	for index, name := range f.CopiedColumns {
		if name = strings.TrimSpace(name); name == "" {
			name = "column_" + strconv.Itoa(index+1)
		}
		for slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, name) }) {
			name = "input_" + name
		}
		names = append(names, name)
	}
	return names
}

// writeParts formats consecutive parts of the rows from startIndex up to rowCount on all cores, and writes them in order.
func writeParts(output io.Writer, startIndex, rowCount int, formatPart func(buffer *bytes.Buffer, start, end int)) error {
	const rowsPerPart, partsPerPass = 1024, 32
	buffers := make([]bytes.Buffer, partsPerPass)
	for passStart := startIndex; passStart < rowCount; passStart += partsPerPass * rowsPerPart {
		parallel.Run(partsPerPass, func(part int) {
			start := min(passStart+part*rowsPerPart, rowCount)
			formatPart(&buffers[part], start, min(start+rowsPerPart, rowCount))
		})
		for part := range buffers {
			if _, err := buffers[part].WriteTo(output); err != nil {
				return err
			}
		}
	}
	return nil
}

// WriteResults writes one CSV row for each element of results from startIndex on, and before the first a header. results is parallel
// to the start of Rows.
func (f *File) WriteResults(output io.Writer, results []Result, startIndex int) error {
	if startIndex == 0 {
		if err := csv.NewWriter(output).WriteAll([][]string{appendEscaped(nil, f.listResultColumns()...)}); err != nil {
			return err
		}
	}
	return writeParts(output, startIndex, len(results), func(buffer *bytes.Buffer, start, end int) {
		writer := csv.NewWriter(buffer)
		defer writer.Flush()
		var cells []string
		for index := start; index < end; index++ {
			row, result := &f.Rows[index], &results[index]
			var height, positionIndex string
			if result.Position.Height != 0 {
				height, positionIndex = formatInteger(result.Position.Height), formatInteger(result.Position.Index)
			}
			transfer := &row.Transfer
			cells = append(cells[:0], formatInteger(row.Line), transfer.ID.String(), transfer.Debit.String(), transfer.Credit.String(),
				transfer.Currency.String(), formatInteger(transfer.Amount), string(result.Status))
			cells = appendEscaped(cells, result.Code, height, positionIndex, result.Detail, result.formatRun(), string(transfer.Reference))
			cells = appendEscaped(cells, row.CopiedCells...)
			_ = writer.Write(cells) // a buffer has no write error
		}
	})
}

func appendEscaped(cells []string, texts ...string) []string {
	for _, text := range texts {
		cells = append(cells, EscapeText(text))
	}
	return cells
}

// WriteJSONResults is WriteResults with one JSON object on each line.
func (f *File) WriteJSONResults(output io.Writer, results []Result, startIndex int) error {
	names := f.listResultColumns()[len(resultColumns):]
	return writeParts(output, startIndex, len(results), func(buffer *bytes.Buffer, start, end int) {
		encoder, columns := json.NewEncoder(buffer), make(map[string]string, len(names))
		for index := start; index < end; index++ {
			row := &f.Rows[index]
			for cellIndex, name := range names {
				columns[name] = row.CopiedCells[cellIndex]
			}
			_ = encoder.Encode(struct { // these types always encode
				Line int `json:"line"`
				*protocol.Transfer
				*Result
				Run     string            `json:"run,omitzero"`
				Columns map[string]string `json:"columns,omitempty"`
			}{row.Line, &row.Transfer, &results[index], results[index].formatRun(), columns})
		}
	})
}
