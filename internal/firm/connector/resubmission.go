package connector

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxResubmissions bounds the lookups of a payee, who cannot see the rejected attempts before the one that settled.
const maxResubmissions = 3

// deriveAttemptID returns the transfer ID of a message's resubmission with number, or firstID for 0. An attempt is signed
// only after the ledger has rejected the one before it, so at most one settles.
func (c *Connector) deriveAttemptID(firstID protocol.TransferID, number int) protocol.TransferID {
	if number == 0 {
		return firstID
	}
	return c.hashTransferID("resubmission", firstID.String(), strconv.Itoa(number))
}

func (c *Connector) isAttemptOf(firstID, id protocol.TransferID) bool {
	for number := range maxResubmissions + 1 {
		if c.deriveAttemptID(firstID, number) == id {
			return true
		}
	}
	return false
}

// resolveResubmission gives in the ID of its resubmission with number. If an earlier attempt did not end with
// insufficient funds, it sets in.payment instead.
func (c *Connector) resolveResubmission(ctx context.Context, in *instruction, number int) {
	firstID := in.transfer.ID
	for earlier := range number {
		result, isFound := c.payer.readFirstOutcome(ctx, in.transfer.ID, in.fingerprint)
		if result.result == protocol.ResultInsufficientFunds {
			in.transfer.ID = c.deriveAttemptID(firstID, earlier+1)
			continue
		}
		if !isFound {
			result = newFailure(CodeNotRejected, "resubmission %d needs the rejection of attempt %d with AM04, which the ledger does not show; the first submission is attempt 0", number, earlier)
		}
		in.payment = newFinishedPayment(result)
		return
	}
}

const (
	// currentBlockTimeout covers the longest gap between blocks while a quorum is connected.
	currentBlockTimeout      = 10 * time.Second
	currentBlockPollInterval = 200 * time.Millisecond
)

var errNoCurrentBlock = errors.New("an attempt was rejected with insufficient funds, but no block since this request shows whether it was resubmitted")

// waitForCurrentBlock makes later reads reflect a block that was proposed after the call. A rejection with AM04 is a
// message's status only then: its resubmission may have settled at a validator that is ahead, or be in the next block.
func (c *Connector) waitForCurrentBlock(call *call) error {
	ctx, cancel := call.newContext(currentBlockTimeout)
	defer cancel()
	for startTime := protocol.Time(time.Now().UnixMilli()); ; {
		if status, err := c.ledger.GetStatus(ctx); err == nil && status.LedgerTime >= startTime {
			return nil
		}
		select {
		case <-ctx.Done():
			return errNoCurrentBlock
		case <-time.After(currentBlockPollInterval):
		}
	}
}

// mayBeResubmitted reports whether p is the rejected attempt of a message that has resubmissions left.
func (p *ledgerPayment) mayBeResubmitted() bool {
	return p.record.Result == protocol.ResultInsufficientFunds && p.description.MessageID != "" && p.attempt < maxResubmissions
}

// readLatestAttempt is readPayment for the first ID of a message that may have been resubmitted.
func (c *Connector) readLatestAttempt(ctx context.Context, caller *token, first protocol.TransferKey) (latest *ledgerPayment, _ error) {
	for number := range maxResubmissions + 1 {
		found, err := c.readPayment(ctx, caller, protocol.TransferKey{Firm: first.Firm, ID: c.deriveAttemptID(first.ID, number)})
		switch {
		case err != nil:
			return nil, err
		case found == nil && first.Firm == c.firm:
			return latest, nil
		case found != nil && found.record.Result != protocol.ResultInsufficientFunds:
			return found, nil
		}
		if latest = found; found != nil {
			found.attempt = number
		}
	}
	return latest, nil
}
