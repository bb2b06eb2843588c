package mempool

import (
	"maps"

	"github.com/dovetail-clearing/dovetail/internal/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/erasure"
	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// environment implements dataplane.Environment. Its methods run under Pool.mutex.
type environment Pool

func (e *environment) OpenCodeword(batcher *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
	if codeword := erasure.Open(e.network, batcher.Keys.Signing, shard); codeword != nil {
		return codeword
	}
	return nil
}

// obtainDraw reports false if the block with the seed is unreadable.
func (e *environment) obtainDraw(ticket dataplane.TicketDraw) (sortition.Draw, bool) {
	seed, isCached := e.ticketSeeds[ticket.Term]
	if !isCached {
		var signature protocol.BLSSignature
		if ticket.SeedHeight > 0 {
			block, err := e.config.Ledger.GetBlock(ticket.SeedHeight)
			if err != nil {
				return sortition.Draw{}, false
			}
			signature = block.Header.SeedSignature
		}
		seed = e.network.DeriveRoundSeed(signature, ticket.Term)
		maps.DeleteFunc(e.ticketSeeds, func(term uint64, _ protocol.Hash) bool { return term+2 < ticket.Term })
		e.ticketSeeds[ticket.Term] = seed
	}
	return sortition.Draw{RoundSeed: seed, Role: sortition.RoleBatcher}, true
}

func (e *environment) ProveTicket(ticket dataplane.TicketDraw) (proof protocol.VRFProof, result protocol.Hash, isProven bool) {
	draw, isProven := e.obtainDraw(ticket)
	if isProven {
		identity := e.identity.Load()
		proof, result = sortition.Prove(e.network, identity.VRFKey, identity.ID, draw)
	}
	return proof, result, isProven
}

func (e *environment) VerifyTicket(validator *protocol.Validator, ticket dataplane.TicketDraw, proof protocol.VRFProof) (protocol.Hash, bool) {
	draw, hasSeed := e.obtainDraw(ticket)
	if !hasSeed {
		return protocol.Hash{}, false
	}
	result, err := sortition.Verify(e.network, validator.Keys.VRF, validator.ID, draw, proof)
	return result, err == nil
}

func (e *environment) CanTakePosition(transaction *dataplane.Transaction) bool {
	return (*Pool)(e).canTakePosition(transaction.Body)
}

func (p *Pool) canTakePosition(transaction *protocol.Transaction) bool {
	if !p.config.Ledger.Head().Registry.IsAuthorized(transaction) {
		return false
	}
	if p.config.Ledger.GetAllowances().Get(ledger.GetAllowanceKey(transaction)).IsExhausted(ledger.StageBatching) {
		return false
	}
	// One used ID decides for a group, and one unused ID for any other transaction.
	isGroup := transaction.GetKind() == protocol.TransferLeg
	for index := range transaction.EntryCount() {
		if isUsed := p.config.Ledger.HasEntry(transaction.EntryKey(index)); isUsed == isGroup {
			return !isUsed
		}
	}
	return isGroup
}
