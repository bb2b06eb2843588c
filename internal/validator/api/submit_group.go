package api

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// outcomeRange is the elements of submission.outcomes from start to before end.
type outcomeRange struct{ start, end int }

// verifyApprovals refuses the groups among candidates that have an invalid approval.
func (s *submission) verifyApprovals(candidates []candidate) error {
	for _, transaction := range candidates {
		if transaction.GetKind() != protocol.TransferLeg {
			continue
		}
		if err := s.worker.yield(s.request.Context()); err != nil {
			return err
		}
		if !signature.VerifyApprovals(s.server.network, transaction.Transaction) {
			s.refuseTransaction(transaction, newProblem(wire.CodeInvalidSignature, "an approval does not verify for these legs and this expiry"))
		}
	}
	return nil
}

// mayRevealLookup reports whether the caller may learn that certified, or none if it is nil, has the ID of the transaction's transfer
// at index. Anyone can write another firm's ID into a leg, so that needs the same content, or the firm's approval.
func (s *submission) mayRevealLookup(transaction candidate, index int, certified *execution.Outcome) bool {
	if s.mayAccess(transaction.EntryKey(index).Firm) || certified != nil && certified.ContentHash == transaction.HashEntryContent(s.server.network, index) {
		return true
	}
	return s.isSignedByItsFirm(transaction)
}

func (s *submission) isSignedByItsFirm(transaction candidate) bool {
	isVerified := transaction.capacityErr == nil
	return isVerified && s.server.ledger.Head().Registry.IsAuthorized(transaction.Transaction)
}

// completeGroupLookup makes the outcomes of a group's legs agree, after lookUpResults.
func (s *submission) completeGroupLookup(transaction candidate) error {
	group := outcomeRange{transaction.offset, transaction.offset + transaction.EntryCount()}
	s.refuseConflictingGroup(group)
	if isPending(s.outcomes[group.start]) && s.outcomes[group.end-1].HasPosition() {
		return s.lookUpResults(transaction) // its block was committed between two lookups
	}
	return nil
}

// refuseConflictingGroup refuses the pending legs of a group in which a leg's ID was used with other content.
func (s *submission) refuseConflictingGroup(group outcomeRange) {
	legs := s.outcomes[group.start:group.end]
	usedIndex := slices.IndexFunc(legs, func(leg wire.Outcome) bool { return leg.Code == wire.CodeIDConflict })
	if usedIndex < 0 {
		return
	}
	for index := range legs {
		if isPending(legs[index]) {
			s.refuseTransfer(group.start+index, newProblem(wire.CodeGroupConflict, "the ID of leg %d was used with other content, so no leg takes a position", usedIndex))
		}
	}
}

// checkLegs returns the first reason why a leg cannot settle, or nil.
func (s *submission) checkLegs(legs []protocol.Transfer, registry *registry.Registry) *wire.Problem {
	for index := range legs {
		if problem := s.checkAccounts(&legs[index], registry); problem != nil {
			return newProblem(problem.Code, "leg %d: %s", index, problem.Detail)
		}
	}
	return nil
}
