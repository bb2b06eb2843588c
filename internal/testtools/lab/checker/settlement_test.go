package checker_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/labtest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (r *recording) parseOperation(operation *history.Operation) *protocol.Transaction {
	return require.Value(protocol.ParseTransaction(r.checked.Plan.Network, slices.Clone(operation.Encoded)))
}

// findOperation returns the first recorded entry of kind with result.
func (r *recording) findOperation(kind protocol.TransferKind, result protocol.Result) history.Operation {
	return r.Operations[slices.IndexFunc(r.Operations, func(operation history.Operation) bool {
		if operation.LedgerEnding != nil {
			return operation.Result == result && operation.LedgerEnding.Kind == kind
		}
		transfers := r.parseOperation(&operation).Transfers
		return operation.Result == result && len(transfers) > 0 && transfers[operation.EntryIndex].Kind == kind
	})]
}

// changeResult makes every report of the first entry of kind with result say that it settled.
func (r *recording) changeResult(kind protocol.TransferKind, result protocol.Result) {
	position := r.findOperation(kind, result).Position
	for index := range r.Operations {
		if r.Operations[index].Position == position {
			r.Operations[index].Result = protocol.ResultSettled
		}
	}
}

// replaceTransaction changes the transaction of the first settled entry of kind, and signs it again for firm.
func (r *recording) replaceTransaction(kind protocol.TransferKind, alter func(*protocol.Transaction)) {
	target, plan := r.findOperation(kind, protocol.ResultSettled), r.checked.Plan
	transaction := r.parseOperation(&target)
	alter(transaction)
	if err := transaction.Sign(plan.Network, plan.Secrets.Firms[transaction.Firm].Payment); err != nil {
		panic(err)
	}
	for index := range r.Operations {
		if slices.Equal(r.Operations[index].Encoded, target.Encoded) {
			r.Operations[index].Encoded = transaction.Encoded
		}
	}
}

var settlementDefects = []struct {
	promise checker.Promise
	detail  string
	inject  func(r *recording)
}{
	{checker.PromiseReturns, "expected return_exceeds_original", func(r *recording) { r.changeResult(protocol.TransferReturn, protocol.ResultReturnExceedsOriginal) }},
	{checker.PromiseReturns, "expected unknown_original", func(r *recording) {
		r.replaceTransaction(protocol.TransferReturn, func(transaction *protocol.Transaction) {
			transaction.Transfers[0].ReturnOf[0]++
			transaction.Attachments.Originals[0].Transfer.ID[0]++
		})
	}},
	{checker.PromiseGroups, "expected group_rejected", func(r *recording) { r.changeResult(protocol.TransferLeg, protocol.ResultGroupRejected) }},
	{checker.PromiseGroups, "forged approval", func(r *recording) {
		r.replaceTransaction(protocol.TransferLeg, func(transaction *protocol.Transaction) { transaction.Attachments.Approvals[0].Signature[32] ^= 1 })
	}},
	{checker.PromiseGroups, "without leg", func(r *recording) {
		leg := r.findOperation(protocol.TransferLeg, protocol.ResultSettled)
		index := slices.IndexFunc(r.Operations, func(operation history.Operation) bool { return operation.Position == leg.Position })
		r.Operations[index].EntryIndex = 1 - leg.EntryIndex
	}},
	{checker.PromiseExpiry, "whose time is past", func(r *recording) {
		r.replaceTransaction(protocol.TransferLeg, func(transaction *protocol.Transaction) { transaction.Expiry = 1 })
	}},
	{checker.PromiseFunding, "expected agent_limit_exceeded", func(r *recording) { r.changeResult(protocol.TransferFunding, protocol.ResultAgentLimitExceeded) }},
	{checker.PromiseFunding, "not the agent's", func(r *recording) {
		r.replaceTransaction(protocol.TransferFunding, func(transaction *protocol.Transaction) { transaction.Firm = 1 })
	}},
	{checker.PromiseFunding, "second position", func(r *recording) {
		r.replaceTransaction(protocol.TransferFunding, func(transaction *protocol.Transaction) { transaction.Transfers[2].ID = transaction.Transfers[1].ID })
	}},
	{checker.PromisePending, "expected unknown_reservation", func(r *recording) { r.changeResult(protocol.TransferPost, protocol.ResultUnknownReservation) }},
	{checker.PromisePending, "expected queued", func(r *recording) { r.changeResult(protocol.TransferQueueable, protocol.ResultQueued) }},
	{checker.PromisePending, "past its deadline", func(r *recording) {
		index := slices.IndexFunc(r.Operations, func(operation history.Operation) bool { return operation.Result == protocol.ResultTimedOut })
		r.Operations[index].Result = protocol.ResultInsufficientFunds
	}},
}

func TestEachSettlementRuleFailsOnItsDefect(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	s := labtest.NewScenario(t, 3,
		scenario.Fault{At: 0, Action: scenario.ActionChangeStake, Target: scenario.Target{Firms: []int{0}}, Factor: 2},
		scenario.Fault{At: 1, Duration: 0.5, Action: scenario.ActionPowerLoss, Target: scenario.Target{All: true}})
	s.Load.SettlementsPerSecond = 12
	path := require.Value(lab.Run(t.Context(), s, labtest.NewOptions(t)))
	original := require.Value(checker.CheckFiles([]string{path}))
	if violations := checkAltered(t, path, original, func(*recording) {}); len(violations) > 0 {
		t.Fatalf("the unchanged history has violations: %v", violations)
	}
	for _, defect := range settlementDefects {
		violations := checkAltered(t, path, original, defect.inject)
		if !slices.ContainsFunc(violations, func(v checker.Violation) bool {
			return v.Promise == defect.promise && strings.Contains(v.Detail, defect.detail)
		}) {
			t.Errorf("violations are %v, expected %s with %q", violations, defect.promise, defect.detail)
		}
	}
}
