package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestTotalOmitsRowsOfAnUnknownRun(t *testing.T) {
	file := require.Value(paymentcsv.Read(strings.NewReader(minorHeader+"F0-1,F1-1,USD,5,\nF0-1,F1-1,USD,70,\n"), paymentcsv.Options{BatchName: "run"}))
	settled := paymentcsv.Result{Status: client.StatusSettled, Position: protocol.Position{Height: 1}}
	results := []paymentcsv.Result{settled, settled}
	results[1].IsRunUnknown = true
	summary := summarizeResults(file.Rows, results)
	var output strings.Builder
	require.NoError(t, json.NewEncoder(&output).Encode(summary))
	require.NoError(t, file.WriteJSONResults(&output, results, 0))
	require.NoError(t, summary.getExitError(nil))
	summary.writeText(&output)
	for _, expected := range []string{
		`"paid_by_this_run":1`, `"paid_by_unknown_run":1`, `"totals":{"USD":"5"}`, `"unknown_run_totals":{"USD":"70"}`, `"run":"this"`, `"run":"unknown"`,
		"total: 0.05 USD", "paid by this or another run: 0.70 USD",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output is %s, expected %s in it", output.String(), expected)
		}
	}
}
