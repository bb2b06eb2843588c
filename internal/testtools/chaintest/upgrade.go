package chaintest

import (
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// NewUpgradedLedger returns the blocks of NewSampleLedger and 8 more. Heights from 17 have protocol version 2.
func NewUpgradedLedger() *Ledger {
	ledger := NewSampleLedger()
	ledger.Schedule = ledger.Schedule.AddUpgrade(protocol.Upgrade{Version: protocol.Version2}, 2)
	return ledger.Extend(8, 2000)
}

func setVersion(version protocol.Version) func(*Draft) {
	return func(d *Draft) {
		d.Header.Version = version
		d.setVersionFields()
	}
}

func setPeriods(committeePeriod, commitPeriod uint32) func(*Draft, *verify.Record) {
	return func(d *Draft, r *verify.Record) {
		r.Certificate.Committee, r.Certificate.CommitPeriod = buildQuorum(committeePeriod, 0, d.CollectVotes(committeePeriod, 0)), commitPeriod
		r.Certificate.Commit = d.Registry.SignAggregate(d.ledger.Network.DigestCommit(d.Header.Height, commitPeriod, d.Hash()), 1, 2, 3, 4)
	}
}

func setFallbackSeed(epoch uint64) func(*Draft) {
	return func(d *Draft) { d.SetSeed(d.Header.Version.DeriveFallbackSeed(d.ledger.Network, epoch, &d.parent)) }
}

// upgradeCases replace a block of NewUpgradedLedger. Those at heights from 17 test the rules of version 2.
var upgradeCases = []blockCase{
	{name: "version_2_at_height_1", height: 1, alterDraft: setVersion(protocol.Version2)},
	{name: "version_raised_inside_epoch", height: 15, cause: verify.ErrWrongVersion, needsParent: true, alterDraft: setVersion(protocol.Version2)},
	{name: "version_lowered_inside_epoch", height: 18, cause: verify.ErrWrongVersion, needsParent: true, alterDraft: setVersion(protocol.Version1)},
	{name: "version_lowered_in_next_epoch", height: 21, cause: verify.ErrWrongVersion, alterDraft: setVersion(protocol.Version1)},
	{name: "unsupported_version", height: 21, cause: verify.ErrUnsupportedVersion, alterDraft: setVersion(require.Value(protocol.ParseVersion("255")))},
	{name: "version_removed_from_certified_header", height: 17, cause: verify.ErrInvalidVote, alterRecord: func(_ *Draft, r *verify.Record) {
		r.Header.Version, r.Header.CheckpointHash = protocol.Version1, protocol.Hash{}
	}},
	{name: "committee_after_commit_in_version_1", height: 15, alterRecord: setPeriods(1, 0)},
	{name: "committee_after_commit", height: 18, cause: verify.ErrInvalidPeriod, alterRecord: setPeriods(1, 0)},
	{name: "committee_in_commit_period", height: 18, alterRecord: setPeriods(2, 2)},
	{name: "committee_before_commit", height: 18, alterRecord: setPeriods(1, 2)},
	{name: "fallback_seed_in_version_1", height: 13, cause: verify.ErrInvalidSeed, alterDraft: setFallbackSeed(3)},
	{name: "fallback_seed", height: 17, alterDraft: setFallbackSeed(4)},
	{name: "fallback_seed_of_other_epoch", height: 17, cause: verify.ErrInvalidSeed, alterDraft: setFallbackSeed(5)},
	{name: "fallback_seed_inside_epoch", height: 18, cause: verify.ErrInvalidSeed, alterDraft: setFallbackSeed(4)},
}

// BuildUpgradeChainCases returns chains that differ from upgraded, the result of NewUpgradedLedger.
func BuildUpgradeChainCases(upgraded *Ledger) []ChainCase {
	return buildChainCases(upgraded, upgradeCases)
}

// BuildUpgradeReceiptCases returns valid receipts across the activation, and one for each block of
// BuildUpgradeChainCases that needs no parent.
func BuildUpgradeReceiptCases(upgraded *Ledger) []ReceiptCase {
	return append([]ReceiptCase{
		{Name: "first_block_of_version_2", Receipt: upgraded.BuildReceipt(17, 1)},
		{Name: "handoffs_of_both_versions", Receipt: upgraded.BuildReceipt(22, RejectedIndex)},
	}, buildBlockReceiptCases(upgraded, upgradeCases)...)
}
