package client

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestUnknownOutcomeAfterAnotherCallsPositionIsNotExpired(t *testing.T) {
	c, outcome := &Client{unresolved: make(map[protocol.TransferKey]unresolvedID)}, &Outcome{ID: protocol.TransferID{1}, Status: StatusPending}
	c.updateUnresolved(outcome.Key(), 2000, 1)
	c.recordPosition(outcome.Key())
	if c.recordReturnedOutcome(outcome); c.hasExpired(outcome.Key(), 1000) {
		t.Error("hasExpired is true at ledger time 1000, expected false for an expiry of 2000")
	}
}

func TestReturnedPositionReleasesAnIDThatHadAnUnknownOutcome(t *testing.T) {
	c, outcome := &Client{unresolved: make(map[protocol.TransferKey]unresolvedID)}, &Outcome{ID: protocol.TransferID{1}, Status: StatusPending}
	c.updateUnresolved(outcome.Key(), 2000, 1)
	c.recordReturnedOutcome(outcome)
	c.recordPosition(outcome.Key())
	outcome.Status, outcome.Position = StatusSettled, protocol.Position{Height: 1}
	if c.recordReturnedOutcome(outcome); len(c.unresolved) != 0 {
		t.Errorf("the client retains %d IDs, expected none", len(c.unresolved))
	}
}
