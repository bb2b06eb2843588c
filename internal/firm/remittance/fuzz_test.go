package remittance

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// FuzzRewriteStatement checks that a rewritten statement is still well-formed.
func FuzzRewriteStatement(f *testing.F) {
	f.Add([]byte(`{"account":"F0-1","entries":[{"transfer":{"amount":"5","reference":"AAE="}},{}]}`))
	f.Add([]byte("debit,F0-1,USD,1,0,,-5,0,,,F1-1,6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa,,AAE=\n"))
	decrypt := func(transfer *protocol.Transfer) {
		if transfer != nil {
			transfer.Reference = []byte("=text")
		}
	}
	f.Fuzz(func(t *testing.T, statement []byte) {
		var csvOutput, jsonOutput bytes.Buffer
		if RewriteCSVStatement(&csvOutput, bytes.NewReader(statement), decrypt) == nil {
			if err := RewriteCSVStatement(io.Discard, bytes.NewReader(csvOutput.Bytes()), decrypt); err != nil {
				t.Errorf("%q is rewritten to %q, which gives the error %v", statement, &csvOutput, err)
			}
		}
		if RewriteJSONStatement(&jsonOutput, bytes.NewReader(statement), decrypt) == nil && json.Valid(statement) && !json.Valid(jsonOutput.Bytes()) {
			t.Errorf("%q is rewritten to %q, expected valid JSON", statement, &jsonOutput)
		}
	})
}
