package node

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestCheckpointLeadKeepsItsDurationAtShortRounds(t *testing.T) {
	parameters := protocol.NewParameters("test")
	for _, test := range []struct {
		head     protocol.Header
		expected uint64
	}{
		{protocol.Header{Height: 1_000_000}, 256},
		{protocol.Header{Height: 1_000_000, RoundIntervalMillis: 10_000}, 256},
		{protocol.Header{Height: 1_000_000, RoundIntervalMillis: 250}, 2048},
		{protocol.Header{Height: 4000, RoundIntervalMillis: 250}, 500},
		{protocol.Header{Height: 2000, RoundIntervalMillis: 50}, 256},
		{protocol.Header{Height: 10, RoundIntervalMillis: 250}, 256},
	} {
		if actual := computeCheckpointLead(&parameters, &test.head, defaultMinCheckpointLead); actual != test.expected {
			t.Errorf("lead at height %d and round_interval_ms %d is %d, expected %d", test.head.Height, test.head.RoundIntervalMillis, actual, test.expected)
		}
	}
}
