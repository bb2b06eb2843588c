package paymentcsv

import (
	"encoding/csv"
	"io"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// StatusValid is the status of a row in a dry run.
const StatusValid client.TransferStatus = "valid"

// Result is the outcome of one row.
type Result struct {
	Line int `json:"line"`
	protocol.Transfer
	Status client.TransferStatus `json:"status"`
	// Code is the result of a row with a position, or the code of a refusal.
	Code     string            `json:"code,omitzero"`
	Position protocol.Position `json:"position,omitzero"`
	Detail   string            `json:"detail,omitzero"`
}

// WriteResults writes a header and one row for each result.
func WriteResults(output io.Writer, results []Result) error {
	writer := csv.NewWriter(output)
	// Error returns the first write error.
	_ = writer.Write([]string{"line", "id", "debit_account", "credit_account", "currency", "amount", "status", "code", "height", "index", "detail"})
	for index := range results {
		result := &results[index]
		var height, positionIndex string
		if result.Position.Height != 0 {
			height, positionIndex = formatInteger(result.Position.Height), formatInteger(result.Position.Index)
		}
		_ = writer.Write([]string{
			formatInteger(result.Line), result.ID.String(), result.Debit.String(), result.Credit.String(), result.Currency.String(),
			formatInteger(result.Amount), string(result.Status), EscapeText(result.Code), height, positionIndex, EscapeText(result.Detail),
		})
	}
	writer.Flush()
	return writer.Error()
}
