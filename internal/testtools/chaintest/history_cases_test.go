package chaintest

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// causeHistoryProofNeeded stands for verify.ErrHistoryProofNeeded in the vectors.
const causeHistoryProofNeeded verify.Cause = "history_proof_needed"

// historyCases replace a block of NewHistoryLedger.
var historyCases = []blockCase{
	{name: "altered_history_root", height: 27, cause: verify.ErrWrongHistoryRoot, alterDraft: func(d *Draft) { d.Header.HistoryRoot[0] ^= 1 }},
	{name: "history_root_in_version_2", height: 24, cause: verify.ErrMalformed, alterDraft: func(d *Draft) { d.Header.HistoryRoot[0] = 1 }},
	{name: "fallback_seed_of_version_3", height: 29, alterDraft: setFallbackSeed(7)},
	{name: "fallback_seed_without_accumulator", height: 29, cause: verify.ErrInvalidSeed, alterDraft: func(d *Draft) {
		d.SetSeed(d.ledger.Network.DeriveFallbackSeed(7, d.parent.SeedSignature))
	}},
}

// buildHistoryReceiptCases needs the result of NewHistoryLedger, whose snapshot changes after heights 8 and 32.
func buildHistoryReceiptCases(ledger *Ledger) (cases []ReceiptCase) {
	// The holders of the keys that are retired after height 32 sign other blocks from height 26, and never rotate.
	forged := ledger.Fork(25)
	forged.registries = ledger.registries[:2]
	forged.Extend(13, 1000)
	add := func(name string, receipt *protocol.Receipt, trustedHeight uint64, cause verify.Cause, alter ...func(*protocol.Receipt)) {
		for _, change := range alter {
			change(receipt)
		}
		cases = append(cases, ReceiptCase{Name: name, Receipt: receipt, TrustedHeight: trustedHeight, Cause: cause})
	}
	genuine := func(height uint64) *protocol.Receipt { return ledger.BuildSmallReceipt(height, 1) }
	attachProof := func(source *Ledger, trustedHeight uint64) func(*protocol.Receipt) {
		return func(r *protocol.Receipt) {
			r.History = source.BuildHistoryProof(r.Block.Header.Height, trustedHeight)
		}
	}
	add("no_change", genuine(7), 0, "")
	add("two_changes", genuine(38), 0, "")
	add("handoffs_of_three_versions", ledger.BuildReceipt(26, 1), 0, "")
	add("changes_in_format_1", genuine(10), 0, verify.ErrMalformed, func(r *protocol.Receipt) { r.FormatVersion = protocol.ReceiptWithHandoffs })
	add("handoffs_in_format_2", ledger.BuildReceipt(5, 1), 0, verify.ErrMalformed, func(r *protocol.Receipt) { r.FormatVersion = protocol.ReceiptWithChanges })
	add("missing_change", genuine(38), 0, verify.ErrWrongSnapshot, func(r *protocol.Receipt) { r.Changes = r.Changes[:1] })
	add("repeated_change", genuine(10), 0, verify.ErrWrongHeight, func(r *protocol.Receipt) { r.Changes = slices.Repeat(r.Changes, 2) })
	add("change_after_block", genuine(7), 0, verify.ErrWrongHeight, func(r *protocol.Receipt) { r.Changes = genuine(10).Changes })
	add("change_with_other_stake", genuine(10), 0, verify.ErrWrongSnapshot, func(r *protocol.Receipt) { r.Changes[0].Validators[0].Stake++ })
	add("change_without_removal", genuine(10), 0, verify.ErrWrongSnapshot, func(r *protocol.Receipt) { r.Changes[0].Removed = nil })
	add("change_with_altered_header", genuine(10), 0, verify.ErrInvalidAggregate, func(r *protocol.Receipt) { r.Changes[0].Header.EntryCount++ })
	add("change_with_exactly_two_thirds", genuine(10), 0, verify.ErrInsufficientStake, func(r *protocol.Receipt) {
		r.Changes[0].Commit = ledger.GetRegistry(0).SignAggregate(ledger.Network.DigestCommit(8, 0, r.Changes[0].Header.Hash(ledger.Network)), 0, 1, 2)
	})
	add("block_with_altered_header", genuine(10), 0, verify.ErrInvalidVote, func(r *protocol.Receipt) { r.Block.Header.Timestamp++ })

	add("after_trusted_head", genuine(38), 26, "")
	add("after_trusted_head_before_change", genuine(38), 30, "")
	add("after_trusted_head_at_change", genuine(38), 32, "")
	add("at_trusted_head", genuine(34), 34, "")
	add("before_trusted_head_with_current_keys", genuine(33), 37, "")
	add("before_trusted_head_with_history_proof", genuine(27), 37, "", attachProof(ledger, 37))
	add("version_1_with_history_proof", ledger.BuildReceipt(3, 1), 37, "", attachProof(ledger, 37))
	add("before_trusted_head_of_version_2", genuine(3), 20, "")
	add("history_proof_for_other_trusted_head", genuine(27), 37, causeHistoryProofNeeded, attachProof(ledger, 36))

	add("retired_keys_without_trusted_head", forged.BuildSmallReceipt(38, 1), 0, "")
	add("retired_keys_after_trusted_head", forged.BuildSmallReceipt(38, 1), 34, verify.ErrWrongSnapshot)
	add("retired_keys_after_trusted_head_that_announces_it", forged.BuildSmallReceipt(38, 1), 30, verify.ErrWrongSnapshot)
	add("retired_keys_in_handoffs", forged.BuildReceipt(38, 1), 30, verify.ErrWrongSnapshot)
	add("retired_keys_at_trusted_head", forged.BuildSmallReceipt(28, 1), 28, verify.ErrInvalidHistoryProof)
	add("retired_keys_for_their_own_epoch", forged.BuildSmallReceipt(27, 1), 37, causeHistoryProofNeeded)
	add("retired_keys_with_genuine_path", forged.BuildSmallReceipt(27, 1), 37, verify.ErrInvalidHistoryProof, attachProof(ledger, 37))
	add("retired_keys_with_forged_path", forged.BuildSmallReceipt(27, 1), 37, verify.ErrInvalidHistoryProof, attachProof(forged, 37))
	return cases
}
