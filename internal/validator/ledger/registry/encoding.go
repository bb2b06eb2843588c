package registry

import (
	"maps"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Formats of a stored registry. The first is only read.
const (
	firstRegistryFormat  = 1
	secondRegistryFormat = 2
	latestRegistryFormat = 3 // adds the fields of protocol version 5
)

// Code implements codec.Message. Checkpoints hold this encoding, so a field of a later protocol version is coded only
// once a block has set it. r.Version cannot decide that: a release that lacks a version still encodes the registry
// that precedes its first block.
func (r *Registry) Code(c *codec.Coder) {
	format := uint8(secondRegistryFormat)
	if len(r.roundIntervalMillis) > 0 || len(r.Supervisors) > 0 || slices.ContainsFunc(r.Firms, func(firm Firm) bool { return firm.AnswersInstantPayments }) {
		format = latestRegistryFormat
	}
	if codec.Uint8(c, &format); format < firstRegistryFormat || format > latestRegistryFormat {
		c.Fail(&codec.VersionError{Format: "registry", Actual: format, Expected: latestRegistryFormat})
	}
	codec.List(c, "firms", &r.Firms, protocol.MaxFirms, func(firm *Firm, c *codec.Coder) {
		firm.Code(c)
		c.Bool(&firm.IsSuspended)
		c.Bool(&firm.IsRemoved)
		codec.List(c, "account ranges", &firm.Accounts, math.MaxInt32, (*protocol.AccountRange).Code)
	})
	codec.List(c, "validators", &r.Validators, protocol.MaxValidators, func(validator *Validator, c *codec.Coder) {
		validator.Code(c)
		c.String("address", &validator.Address, protocol.MaxAddressBytes)
		c.Bool(&validator.IsRemoved)
	})
	r.Beacon.Code(c)
	codec.Uint64(c, &r.GovernanceSequence)
	if c.IsDecoding() {
		r.Snapshot, r.NextSnapshot = new(protocol.Snapshot), new(protocol.Snapshot)
		r.creditLimits = make(map[protocol.AccountID]protocol.Amount)
	}
	r.Snapshot.Code(c)
	r.NextSnapshot.Code(c)
	r.SnapshotHash.Code(c)
	r.NextSnapshotHash.Code(c)
	if c.IsDecoding() && r.SnapshotHash == r.NextSnapshotHash {
		r.NextSnapshot = r.Snapshot
	}
	codec.Uint64(c, &r.NextSnapshotEpoch)
	accounts := slices.Sorted(maps.Keys(r.creditLimits))
	codec.List(c, "credit limits", &accounts, math.MaxInt32, func(account *protocol.AccountID, c *codec.Coder) {
		codec.Uint64(c, account)
		limit := r.creditLimits[*account]
		codec.Uint64(c, &limit)
		if c.IsDecoding() {
			r.creditLimits[*account] = limit
		}
	})
	if format == firstRegistryFormat {
		return // The zero values of the remaining fields are those of protocol version 1.
	}
	r.Version.Code(c)
	r.Schedule.Code(c)
	r.blockLimits.code(c, "block limit changes", (*protocol.BlockLimits).Code)
	for index := range r.Firms {
		codec.List(c, "closed accounts", &r.Firms[index].closedAccounts, MaxFirmAccountRanges, (*accountInterval).code)
		c.Fixed(r.Firms[index].EncryptionKey[:])
		r.Firms[index].allowance.Code(c)
	}
	codec.List(c, "settlement agents", &r.SettlementAgents, protocol.MaxSettlementAgents, (*protocol.SettlementAgent).Code)
	if format == secondRegistryFormat {
		return
	}
	r.roundIntervalMillis.code(c, "round interval changes", func(millis *uint32, c *codec.Coder) { codec.Uint32(c, millis) })
	for index := range r.Firms {
		c.Bool(&r.Firms[index].AnswersInstantPayments)
	}
	codec.List(c, "supervisors", &r.Supervisors, protocol.MaxSupervisors, (*protocol.Supervisor).Code)
}
