package checker

import (
	"math"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

func (c *Checker) addAnswer(hostIndex int, answer *history.Answer) {
	if !c.isWellFormed(&answer.Exchange) {
		return
	}
	if int(answer.Transfer) >= len(c.Transfers) {
		c.reportViolation(PromiseRunCompleted, "history names transfer %d, but the workload has %d", answer.Transfer, len(c.Transfers))
		return
	}
	transfer := &c.Transfers[answer.Transfer]
	if answer.IsLookup {
		c.ReadCounts[answer.Status]++
	} else {
		transfer.lastStatus = answer.Status
		if !transfer.IsSent || answer.Start < transfer.SentTime {
			transfer.IsSent, transfer.SentTime = true, answer.Start
		}
	}
	if !answer.IsLookup && !answer.IsLibraryResult {
		c.SubmissionCounts[answer.Status]++
		c.addAttempt(history.Attempt{Exchange: answer.Exchange, Transfer: answer.Transfer})
	}
	observeHeight := func(isHead bool) {
		if answer.IsLibraryResult {
			return
		}
		exchange := answer.Exchange
		if c.Plan.GetHostIndex(int(exchange.Validator)) != hostIndex {
			// The validator's other responses have the times of its own host's clock.
			exchange.Start -= maxClockSkewMillis
			exchange.End += maxClockSkewMillis
		}
		c.observeHeight(&exchange, isHead)
	}
	switch answer.Status {
	case history.StatusOK:
		observeHeight(false)
		c.addPosition(transfer, answer)
	case history.StatusAbsent:
		observeHeight(true)
		transfer.absentHeight = max(transfer.absentHeight, answer.Height)
	case history.StatusExpired:
		observeHeight(false)
		if transfer.expiredHeight == 0 || answer.Height < transfer.expiredHeight {
			transfer.expiredHeight = max(answer.Height, 1)
		}
		transfer.IsExpired = transfer.IsExpired || c.isOutcome(answer)
	case history.StatusWrongContent:
		c.reportViolation(PromiseStablePosition, "validator %d showed other content for transfer %d", answer.Validator, answer.Transfer)
	}
}

// isOutcome reports whether the final answer reached the program that sent the transfer within DrainLimit.
func (c *Checker) isOutcome(answer *history.Answer) bool {
	return !answer.IsLookup && !answer.IsIntermediate && answer.End <= c.deadline
}

func (c *Checker) addPosition(transfer *Transfer, answer *history.Answer) {
	switch {
	case answer.Result == 0 || answer.Height == 0:
		c.reportViolation(PromiseStablePosition, "validator %d reported transfer %d as final without a position or a result", answer.Validator, answer.Transfer)
		return
	case transfer.Result == 0:
		transfer.Height, transfer.Index, transfer.Result = answer.Height, answer.Index, answer.Result
	case transfer.Height != answer.Height || transfer.Index != answer.Index || transfer.Result != answer.Result:
		c.reportViolation(PromiseStablePosition, "transfer %d is %s at (%d, %d), but validator %d showed %s at (%d, %d)",
			answer.Transfer, transfer.Result, transfer.Height, transfer.Index, answer.Validator, answer.Result, answer.Height, answer.Index)
	}
	if c.isOutcome(answer) && (!transfer.IsCertified || answer.End < transfer.CertifiedTime) {
		transfer.IsCertified, transfer.CertifiedTime = true, answer.End
	}
}

// checkTransfers checks each transfer's answers against each other.
func (c *Checker) checkTransfers() {
	builder := c.Plan.Workload.NewBuilder(c.Plan.BuildIdentity(c.StartTime))
	for _, item := range c.Items {
		for index := item.Index; index < item.Index+uint32(item.TransferCount); index++ {
			transfer := &c.Transfers[index]
			hasPosition := transfer.Result != 0
			if item.Kind == workload.KindInvalid {
				if hasPosition {
					c.reportViolation(PromiseSignature, "transfer %d has a bad signature, but got a position at height %d", index, transfer.Height)
				}
				continue
			}
			if hasPosition && transfer.absentHeight >= transfer.Height {
				c.reportViolation(PromiseStablePosition, "transfer %d is at height %d, but a validator at height %d did not have it", index, transfer.Height, transfer.absentHeight)
			}
			if hasPosition && transfer.expiredHeight > 0 {
				c.reportViolation(PromiseExpiry, "transfer %d was reported expired, but is %s at height %d", index, transfer.Result, transfer.Height)
			}
			expiry := builder.GetExpiry(item)
			if last := c.findSignedTransfer(index, math.MaxInt64); last != nil {
				expiry = last.Expiry
			}
			if transfer.expiredHeight > 0 && int(transfer.expiredHeight) < len(c.Chain) && c.Chain[transfer.expiredHeight].Header.Timestamp <= expiry {
				c.reportViolation(PromiseExpiry, "transfer %d was reported expired at height %d, whose time is not past the expiry %d", index, transfer.expiredHeight, expiry)
			}
			if hasPosition && int(transfer.Height) < len(c.Chain) && c.Chain[transfer.Height].Header.Timestamp > expiry {
				c.reportViolation(PromiseExpiry, "transfer %d is at height %d, whose time is past the expiry %d", index, transfer.Height, expiry)
			}
			if !hasPosition {
				blockCount := sort.Search(len(c.Chain), func(height int) bool { return c.Chain[height].Header.Timestamp > expiry })
				transfer.mayBeUnrecorded = !c.hasCompleteHistory(item)
				c.unanswered.addUnanswered(transfer, uint32(max(blockCount-1, 0)))
			}
			if !transfer.IsCertified && !transfer.IsExpired {
				c.reportViolation(PromiseResolved, "transfer %d, scheduled at %d ms for validator %d, has no outcome; the last response was %s", index, item.Time.Milliseconds(), item.Validator, transfer.lastStatus)
			}
		}
	}
}
