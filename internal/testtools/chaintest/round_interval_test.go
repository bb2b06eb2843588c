package chaintest

import (
	"crypto/ed25519"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// setRoundInterval keeps NextRoundTime consistent with the new interval.
func setRoundInterval(millis uint32) func(*Draft) {
	return func(d *Draft) {
		d.Header.RoundIntervalMillis = millis
		d.Header.NextRoundTime = d.parameters.ComputeNextRoundTime(&d.parent, &d.Header)
	}
}

func setFirstCommittee(seatCount uint32) func(*Draft, *verify.Record) {
	return func(d *Draft, r *verify.Record) {
		if r.Certificate.Committee = d.buildQuorumWithSeats(seatCount); r.Certificate.Committee.Period > 0 {
			panic(fmt.Sprintf("no votes of period 0 at height %d have exactly %d seats", d.Header.Height, seatCount))
		}
	}
}

func buildVersion5Vectors(ledger *Ledger) []section {
	cases := []blockCase{
		{name: "round_interval_in_version_4", height: 41, cause: verify.ErrMalformed, alterDraft: setRoundInterval(250)},
		{name: "round_interval_changed_inside_epoch", height: 50, cause: verify.ErrInvalidRoundInterval, needsParent: true, alterDraft: setRoundInterval(500)},
		{name: "round_interval_below_range", height: 49, cause: verify.ErrInvalidRoundInterval, needsParent: true, alterDraft: setRoundInterval(protocol.LowestRoundIntervalMillis - 1)},
		{name: "round_interval_above_range", height: 49, cause: verify.ErrInvalidRoundInterval, needsParent: true, alterDraft: setRoundInterval(protocol.HighestRoundIntervalMillis + 1)},
		{name: "round_interval_back_to_zero", height: 53, cause: verify.ErrInvalidRoundInterval, needsParent: true, alterDraft: setRoundInterval(0)},
		{name: "schedule_of_previous_round_interval", height: 49, cause: verify.ErrInvalidTimestamp, needsParent: true, alterDraft: func(d *Draft) {
			setRoundInterval(0)(d)
			d.Header.RoundIntervalMillis = 250
		}},
		{name: "lowest_round_interval", height: 49, alterDraft: setRoundInterval(protocol.LowestRoundIntervalMillis)},
		{name: "highest_round_interval", height: 53, alterDraft: setRoundInterval(protocol.HighestRoundIntervalMillis)},
		{name: "first_committee_at_threshold", height: 46, alterRecord: setFirstCommittee(30)},
		{name: "first_committee_one_seat_below_threshold", height: 47, cause: verify.ErrCommitteeThreshold, alterRecord: setFirstCommittee(29)},
		{name: "threshold_of_first_committee_in_version_4", height: 43, cause: verify.ErrCommitteeThreshold, alterRecord: setFirstCommittee(30)},
		{name: "threshold_of_first_committee_in_step_1", height: 46, cause: verify.ErrCommitteeThreshold, alterRecord: func(d *Draft, r *verify.Record) {
			votes := d.CollectVotes(0, 1)
			r.Certificate.Committee = buildQuorum(0, 1, votes[:len(votes)-1])
		}},
	}
	altered := ledger.BuildSmallReceipt(50, 1)
	altered.Block.Header.RoundIntervalMillis++
	action := &protocol.Action{Type: protocol.ActionSetRoundInterval, RoundIntervalMillis: 250}
	instantPayments := &protocol.Action{Type: protocol.ActionSetInstantPayments, AnswersInstantPayments: true}
	supervisorKey := keys.GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	addition := &protocol.Action{Type: protocol.ActionAddSupervisor, Name: "central-bank", SupervisorKey: supervisorKey}
	removal := &protocol.Action{Type: protocol.ActionRemoveSupervisor, SupervisorKey: supervisorKey}
	return []section{
		{"version_5_actions", []object{
			{"firm": 1, "action": action, "encoded": encodeHex(action)},
			{"firm": 1, "action": instantPayments, "encoded": encodeHex(instantPayments)},
			{"firm": 1, "action": addition, "encoded": encodeHex(addition)},
			{"firm": 1, "action": removal, "encoded": encodeHex(removal)},
		}},
		{"version_5_chain", ledger.Records[42:]},
		{"version_5_chain_digests", buildChainDigests(ledger, 45, 49)},
		{"version_5_chain_cases", buildChainCases(ledger, cases)},
		{"version_5_receipt_cases", []ReceiptCase{
			{Name: "block_with_round_interval", Receipt: ledger.BuildSmallReceipt(50, 1)},
			{Name: "altered_round_interval", Cause: verify.ErrInvalidVote, Receipt: altered},
		}},
	}
}
