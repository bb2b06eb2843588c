package checker

import (
	"bytes"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// recordedEntry is a transfer of load.settlements_per_s, with the result that its client got.
type recordedEntry struct {
	transaction *protocol.Transaction
	index       int
	result      protocol.Result
}

func (e *recordedEntry) getTransfer() *protocol.Transfer { return &e.transaction.Transfers[e.index] }

type agentDay struct {
	kind protocol.TransferKind
	date string
}

// settlementState is the part of the model ledger that only recorded entries use. It names an original by its key,
// and reads no proof.
type settlementState struct {
	usedKeys map[protocol.TransferKey]bool
	// returnable has what remains of each settled transfer that can be returned.
	returnable  map[protocol.TransferKey]protocol.Amount
	agentTotals map[agentDay]protocol.Amount
}

func newSettlementState() settlementState {
	return settlementState{make(map[protocol.TransferKey]bool), make(map[protocol.TransferKey]protocol.Amount), make(map[agentDay]protocol.Amount)}
}

// applyRecorded checks and applies the recorded entry at index of a block.
func (r *replay) applyRecorded(height uint32, payments []payment, index int) {
	entry, c := payments[index].recorded, r.checker
	transfer, key := entry.getTransfer(), entry.transaction.EntryKey(entry.index)
	timestamp := c.Chain[height].Header.Timestamp
	day := agentDay{transfer.Kind, time.UnixMilli(int64(timestamp)).UTC().Format(time.DateOnly)}
	promise, expected := PromiseMoney, r.predictDebit(transfer, 0)
	var original protocol.TransferKey
	switch transfer.Kind {
	case protocol.TransferReturn:
		promise, original = PromiseReturns, protocol.TransferKey{Firm: transfer.Credit.Firm(), ID: *transfer.ReturnOf}
		if remaining, exists := r.returnable[original]; !exists {
			expected = protocol.ResultUnknownOriginal
		} else if transfer.Amount > remaining {
			expected = protocol.ResultReturnExceedsOriginal
		}
	case protocol.TransferLeg:
		promise, expected = PromiseGroups, entry.result
		r.checkLeg(height, payments, index)
	case protocol.TransferFunding, protocol.TransferDefunding:
		promise = PromiseFunding
		if agent := c.Plan.Agent; agent == nil || agent.PublicKey != entry.transaction.PublicKey {
			c.reportViolation(promise, "%s %s at height %d is signed by key %s, which is not the agent's", transfer.Kind, key.ID, height, entry.transaction.PublicKey)
		} else if transfer.Amount > agent.MaxAmount || r.agentTotals[day]+transfer.Amount > agent.DailyLimit {
			expected = protocol.ResultAgentLimitExceeded
		}
	default:
		if transfer.Kind != protocol.TransferPlain {
			promise, expected = PromisePending, r.predictPending(transfer, timestamp)
			r.applyPending(transfer, entry.result)
		}
	}
	if entry.result != expected {
		c.reportViolation(promise, "%s transfer %s of %d is %s at height %d, expected %s", transfer.Kind, key.ID, transfer.Amount, entry.result, height, expected)
	}
	if r.usedKeys[key] && !transfer.Kind.IsLedgerEnding() {
		c.reportViolation(promise, "ID %s of firm %d takes a second position at height %d", key.ID, key.Firm, height)
	}
	if timestamp > entry.transaction.Expiry {
		c.reportViolation(PromiseExpiry, "%s transfer %s is at height %d, whose time is past the expiry %d", transfer.Kind, key.ID, height, entry.transaction.Expiry)
	}
	if r.usedKeys[key] = true; entry.result != protocol.ResultSettled {
		return
	}
	r.changes[transfer.Debit] -= transfer.Amount
	r.changes[transfer.Credit] += transfer.Amount
	switch transfer.Kind {
	case protocol.TransferPlain, protocol.TransferLeg:
		r.returnable[key] = transfer.Amount
	case protocol.TransferReturn:
		r.returnable[original] -= transfer.Amount
	case protocol.TransferFunding, protocol.TransferDefunding:
		r.agentTotals[day] += transfer.Amount
	}
}

// predictDebit returns the result that the debit account's unreserved balance, plus change, gives transfer.
func (r *replay) predictDebit(transfer *protocol.Transfer, change protocol.Amount) protocol.Result {
	if transfer.Kind != protocol.TransferFunding && r.getBalance(transfer.Debit)-r.reserved[transfer.Debit]+change < transfer.Amount {
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultSettled
}

// checkLeg checks that the leg at index has the other legs around it. For a first leg, it checks the group's results.
func (r *replay) checkLeg(height uint32, payments []payment, index int) {
	entry, c := payments[index].recorded, r.checker
	legs, first, hash := entry.transaction.Transfers, index-entry.index, entry.getTransfer().Group.Hash
	for offset := range legs {
		var other *recordedEntry
		if first+offset >= 0 && first+offset < len(payments) {
			other = payments[first+offset].recorded
		}
		if other == nil || other.index != offset || !bytes.Equal(other.transaction.Encoded, entry.transaction.Encoded) {
			c.reportViolation(PromiseGroups, "leg %d of group %s is at height %d without leg %d", entry.index, hash, height, offset)
			return
		}
	}
	if entry.index != 0 {
		return
	}
	if !signature.VerifyApprovals(c.Plan.Network, entry.transaction) {
		c.reportViolation(PromiseGroups, "group %s has a forged approval, but is at height %d", hash, height)
	}
	for offset, expected := range r.predictGroup(legs) {
		if actual := payments[first+offset].recorded.result; actual != expected {
			c.reportViolation(PromiseGroups, "leg %d of group %s is %s at height %d, expected %s", offset, hash, actual, height, expected)
		}
	}
}

func (r *replay) predictGroup(legs []protocol.Transfer) []protocol.Result {
	results, changes := make([]protocol.Result, len(legs)), make(map[protocol.AccountID]protocol.Amount)
	for index := range legs {
		leg := &legs[index]
		if results[index] = r.predictDebit(leg, changes[leg.Debit]); results[index] != protocol.ResultSettled {
			for other := range results {
				if other != index {
					results[other] = protocol.ResultGroupRejected
				}
			}
			break
		}
		changes[leg.Debit] -= leg.Amount
		changes[leg.Credit] += leg.Amount
	}
	return results
}
