package dataplane

import "testing"

func TestFlightIsChargedForHints(t *testing.T) {
	const transactionCount, transactionBytes, hintBytes = 400, 168, 32
	computeFlightCharge := func(transactionBytes, hintBytes int) int {
		c := newTestCore(8, 2)
		c.chain.head.HintBytes = hintBytes
		c.startBuild(make([]QueuedTransaction, transactionCount), transactionCount*transactionBytes)
		return c.window.totalCharge
	}
	if actual, expected := computeFlightCharge(transactionBytes, hintBytes), computeFlightCharge(transactionBytes+hintBytes, 0); actual != expected || actual == 0 {
		t.Errorf("the charge is %d bytes, expected the %d of an equally long payload without hints", actual, expected)
	}
}
