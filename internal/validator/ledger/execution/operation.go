package execution

import (
	"encoding/binary"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// executeOperation applies all of the transaction's actions, or none.
func (x *blockRun) executeOperation(transaction *protocol.Transaction) protocol.Result {
	if x.work == nil {
		x.work = newWorkMeter(x.rules, x.Registry.Snapshot)
	}
	if x.work.charge(transaction.Firm, OperationWork); x.work.isExceeded(transaction.Firm) {
		return protocol.ResultLimitExceeded
	}
	proposal, result := x.authorizeOperation(transaction)
	if result != protocol.ResultSettled {
		// The work of its actions, which covers their decoding, may not have been charged.
		x.work.charge(transaction.Firm, len(transaction.Operation.Payload)/payloadBytesPerWork)
		return result
	}
	effect, result := x.Registry.ApplyOperation(registry.Environment{
		Network: x.network, NetworkName: x.parameters.NetworkName, Epoch: x.parameters.GetEpoch(x.Height), Signer: transaction.Firm,
		ReadBalance: x.readBalance, ReadReservedAmount: x.readReservedAmount, IsKeyRetired: x.isKeyRetired,
	}, transaction.Operation.Kind, proposal)
	if result != protocol.ResultSettled {
		return result
	}
	x.Registry = effect.Registry
	x.notifyQueues(transaction.Firm, proposal.Actions)
	payload := transaction.Operation.Payload
	x.changes = binary.BigEndian.AppendUint32(append(x.changes, changeOperation), uint32(len(payload)))
	x.changes = append(x.changes, payload...)
	for _, key := range effect.RetiredKeys {
		x.retireKey(key)
	}
	for _, change := range effect.Adjustments {
		x.setBalance(change.Account, change.Balance)
		x.Rows = append(x.Rows, newAdjustmentRow(x.getLastPosition(), change))
	}
	return protocol.ResultSettled
}

// readBalance returns the balance of an account that was not prefetched.
func (x *blockRun) readBalance(account protocol.AccountID, accounts *protocol.AccountRange) protocol.Amount {
	stored, err := x.state.FindBalance(account)
	x.recordError(err)
	return x.getBalance(account, accounts, x.ancestors.FindBalance(x.HashAccount(account), account, stored))
}

// authorizeOperation decodes the operation and checks everything except its actions' own rules. For a firm's
// own administration, the returned proposal has only Actions.
func (x *blockRun) authorizeOperation(transaction *protocol.Transaction) (*protocol.Proposal, protocol.Result) {
	var administration protocol.Administration
	var governance protocol.Governance
	operation := transaction.Operation
	switch {
	case operation.Kind == protocol.OperationAdministration && codec.Decode(operation.Payload, &administration) == nil:
		governance.Proposal.Actions = administration.Actions
	case operation.Kind == protocol.OperationGovernance && codec.Decode(operation.Payload, &governance) == nil:
	default:
		return nil, protocol.ResultMalformedOperation
	}
	actions := governance.Proposal.Actions
	if slices.ContainsFunc(actions, func(action protocol.Action) bool { return action.Type > x.rules.LastActionType }) {
		return nil, protocol.ResultMalformedOperation
	}
	isGovernance := operation.Kind == protocol.OperationGovernance
	if slices.ContainsFunc(actions, func(action protocol.Action) bool { return action.Type.NeedsGovernance() != isGovernance }) {
		return nil, protocol.ResultActionNotPermitted
	}
	if isGovernance {
		if result := x.admitProposal(transaction.Firm, &governance); result != protocol.ResultSettled {
			return nil, result
		}
	}
	work := 0
	for index := range actions {
		work += getActionWork(&actions[index])
	}
	// An approved proposal may exceed the limit. It is still charged, because one firm could otherwise
	// submit an approved proposal that fails at its last action any number of times.
	if x.work.charge(transaction.Firm, work); x.work.isExceeded(transaction.Firm) && !isGovernance {
		return nil, protocol.ResultLimitExceeded
	}
	return &governance.Proposal, protocol.ResultSettled
}

// admitProposal checks and charges the approvals, and records an approved proposal as executed.
func (x *blockRun) admitProposal(submitter protocol.FirmID, governance *protocol.Governance) protocol.Result {
	proposal, approvals := &governance.Proposal, governance.Approvals
	for index := 1; index < len(approvals); index++ {
		if approvals[index].Firm <= approvals[index-1].Firm {
			return protocol.ResultMalformedOperation
		}
	}
	switch {
	case proposal.Sequence != x.Registry.GovernanceSequence:
		return protocol.ResultWrongSequence
	case proposal.Expiry < x.Timestamp:
		return protocol.ResultProposalExpired
	}
	x.work.charge(submitter, approvalWork*len(approvals))
	digest := proposal.Digest(x.network)
	isRefused := x.work.isExceeded(submitter)
	if x.rules.ExemptsProposalsFromWorkLimit {
		// Many firms could otherwise each submit one approved proposal that fails at its last action.
		isRefused = x.work.executedProposals[digest]
	}
	if isRefused {
		return protocol.ResultLimitExceeded
	}
	var approvedStake uint64
	// An invalid approval is ignored, so a firm cannot block a proposal by signing and then revoking its key.
	for _, approval := range approvals {
		if x.Registry.HasKey(approval.Firm, protocol.RoleAdministration, approval.PublicKey) && signature.Verify(approval.PublicKey, digest, approval.Signature) {
			approvedStake += x.work.stakeByFirm[approval.Firm]
		}
	}
	if !protocol.IsStakeQuorum(approvedStake, x.work.totalStake) {
		return protocol.ResultInsufficientApproval
	}
	x.work.executedProposals[digest] = true
	return protocol.ResultSettled
}
