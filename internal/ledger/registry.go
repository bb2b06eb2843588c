package ledger

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Firm is a firm's registry record.
type Firm struct {
	protocol.Firm
	IsSuspended bool
	IsRemoved   bool // a removed firm has no keys
	// Accounts are ascending and disjoint. Balance and CreditLimit are the initial values.
	Accounts []protocol.AccountRange
	// closedAccounts are ascending, and neither overlap nor adjoin.
	closedAccounts []accountInterval
	// EncryptionKey is the X25519 key for customer data, or zero.
	EncryptionKey protocol.PublicKey
	// allowance is zero until governance sets one.
	allowance protocol.Allowance
}

// Validator is a validator's registry record. A removed validator keeps its address, because it
// stays in the snapshots for up to two epochs.
type Validator struct {
	protocol.Validator
	Address   string
	IsRemoved bool
}

// Registry is the whole state after one block, except balances and entries. It is immutable, and
// consecutive heads share one pointer until something in it changes.
type Registry struct {
	Firms      []Firm      // indexed by ID
	Validators []Validator // indexed by ID; stake and keys apply only once they are in a snapshot
	Beacon     protocol.BeaconKey
	// GovernanceSequence is the Proposal.Sequence of the next proposal.
	GovernanceSequence uint64
	SettlementAgents   []protocol.SettlementAgent // in ascending currency order

	// Version is the protocol version of the following block, which this release may not support.
	Version           protocol.Version
	Schedule          protocol.VersionSchedule
	blockLimitChanges []blockLimitChange // in ascending epoch order

	// Snapshot is that of the epoch of the following block, and NextSnapshot that of the epoch after it.
	// Equal consecutive snapshots share one pointer.
	Snapshot, NextSnapshot         *protocol.Snapshot
	SnapshotHash, NextSnapshotHash protocol.Hash

	// nextSnapshotEpoch is the first of the consecutive epochs that have NextSnapshot.
	nextSnapshotEpoch uint64
	creditLimits      map[protocol.AccountID]protocol.Amount // overrides of the ranges' initial limits
}

func newGenesisRegistry(genesis *protocol.Genesis) (*Registry, error) {
	state := genesis.State
	if state == nil {
		return nil, errors.New("genesis has no state: a validator needs the members' genesis file, not the public one")
	}
	if len(state.Registrations) != len(genesis.Snapshot.Validators) {
		return nil, errors.New("genesis must have one registration for each validator")
	}
	hash := genesis.Snapshot.Hash(genesis.Hash())
	registry := &Registry{
		Version: state.ProtocolVersion, Schedule: protocol.VersionSchedule{Initial: state.ProtocolVersion},
		Beacon:   genesis.Snapshot.Beacon,
		Snapshot: &genesis.Snapshot, NextSnapshot: &genesis.Snapshot,
		SnapshotHash: hash, NextSnapshotHash: hash,
		Validators: make([]Validator, len(state.Registrations)),
	}
	for _, firm := range state.Firms {
		registry.Firms = append(registry.Firms, Firm{Firm: firm})
	}
	for index, validator := range genesis.Snapshot.Validators {
		registry.Validators[index] = Validator{Validator: validator, Address: state.Registrations[index].Address}
	}
	for _, accounts := range state.Accounts {
		firm := registry.GetFirm(accounts.First.Firm())
		if firm == nil {
			return nil, errors.New("genesis account " + accounts.First.String() + " belongs to an unknown firm")
		}
		firm.Accounts = append(firm.Accounts, accounts)
	}
	return registry, nil
}

// GetFirm returns the firm with id, removed or not, or nil.
func (r *Registry) GetFirm(id protocol.FirmID) *Firm {
	if int(id) >= len(r.Firms) {
		return nil
	}
	return &r.Firms[id]
}

// HasKey reports whether key is a current key of firm with the given role.
func (r *Registry) HasKey(firm protocol.FirmID, role protocol.KeyRole, key protocol.PublicKey) bool {
	return int(firm) < len(r.Firms) && slices.Contains(r.Firms[firm].Keys, protocol.FirmKey{Role: role, PublicKey: key})
}

// FindKey returns the firm that currently holds key, and the key's role.
func (r *Registry) FindKey(key protocol.PublicKey) (protocol.FirmID, protocol.KeyRole, bool) {
	for index := range r.Firms {
		for _, candidate := range r.Firms[index].Keys {
			if candidate.PublicKey == key {
				return protocol.FirmID(index), candidate.Role, true
			}
		}
	}
	return 0, 0, false
}

// FindAccountRange returns the range that contains account, or nil if the account does not exist.
func (r *Registry) FindAccountRange(account protocol.AccountID) *protocol.AccountRange {
	firm := r.GetFirm(account.Firm())
	if firm == nil {
		return nil
	}
	index := countRangesUpTo(firm.Accounts, account) - 1
	if index < 0 || uint64(account-firm.Accounts[index].First) >= uint64(firm.Accounts[index].Count) {
		return nil
	}
	return &firm.Accounts[index]
}

// countRangesUpTo returns the number of ranges that start at or before account.
func countRangesUpTo(ranges []protocol.AccountRange, account protocol.AccountID) int {
	return sort.Search(len(ranges), func(index int) bool { return ranges[index].First > account })
}

func (r *Registry) getCreditLimit(account protocol.AccountID, accounts *protocol.AccountRange) protocol.Amount {
	if limit, isSet := r.creditLimits[account]; isSet {
		return limit
	}
	return accounts.CreditLimit
}

// BuildSnapshot returns the snapshot that the registry would give if the epoch ended now.
func (r *Registry) BuildSnapshot() *protocol.Snapshot {
	snapshot := &protocol.Snapshot{Beacon: r.Beacon, Validators: make([]protocol.Validator, 0, len(r.Validators))}
	for index := range r.Validators {
		if !r.Validators[index].IsRemoved {
			snapshot.Validators = append(snapshot.Validators, r.Validators[index].Validator)
		}
	}
	return snapshot
}

func isSameBeacon(left, right *protocol.BeaconKey) bool {
	return slices.Equal(left.Commitments, right.Commitments) && slices.Equal(left.ShareFirms, right.ShareFirms)
}

// advanceEpoch returns the registry after the last block of epoch.
func (r *Registry) advanceEpoch(network protocol.Network, epoch uint64) *Registry {
	snapshot := r.BuildSnapshot()
	isChanged := !slices.Equal(snapshot.Validators, r.NextSnapshot.Validators) || !isSameBeacon(&snapshot.Beacon, &r.NextSnapshot.Beacon)
	version := r.Schedule.GetVersion(epoch + 1)
	if !isChanged && r.SnapshotHash == r.NextSnapshotHash && version == r.Version {
		return r
	}
	next := *r
	next.Version = version
	next.Snapshot, next.SnapshotHash = r.NextSnapshot, r.NextSnapshotHash
	if isChanged {
		next.NextSnapshot, next.NextSnapshotHash, next.nextSnapshotEpoch = snapshot, snapshot.Hash(network), epoch+2
	}
	return &next
}

// PendingChange is a difference between two consecutive snapshots that is not yet in force.
// Type is add_validator, remove_validator, set_stake, rotate_validator_keys or set_beacon_key.
type PendingChange struct {
	Epoch     uint64 // the first epoch with the change
	Type      protocol.ActionType
	Validator protocol.Validator // the record after the change, or before a removal; zero for a beacon key
}

// ListPendingChanges returns the changes that take effect after epoch, which must be the epoch of the
// following block.
func (r *Registry) ListPendingChanges(epoch uint64) []PendingChange {
	changes := appendChanges(nil, epoch+1, r.Snapshot, r.NextSnapshot)
	return appendChanges(changes, epoch+2, r.NextSnapshot, r.BuildSnapshot())
}

func appendChanges(changes []PendingChange, epoch uint64, before, after *protocol.Snapshot) []PendingChange {
	find := func(snapshot *protocol.Snapshot, id protocol.ValidatorID) (int, bool) {
		return slices.BinarySearchFunc(snapshot.Validators, id, func(v protocol.Validator, id protocol.ValidatorID) int { return cmp.Compare(v.ID, id) })
	}
	for _, validator := range before.Validators {
		if _, remains := find(after, validator.ID); !remains {
			changes = append(changes, PendingChange{epoch, protocol.ActionRemoveValidator, validator})
		}
	}
	for _, validator := range after.Validators {
		index, existed := find(before, validator.ID)
		if !existed {
			changes = append(changes, PendingChange{epoch, protocol.ActionAddValidator, validator})
			continue
		}
		if before.Validators[index].Stake != validator.Stake {
			changes = append(changes, PendingChange{epoch, protocol.ActionSetStake, validator})
		}
		if before.Validators[index].Keys != validator.Keys {
			changes = append(changes, PendingChange{epoch, protocol.ActionRotateValidatorKeys, validator})
		}
	}
	if !isSameBeacon(&before.Beacon, &after.Beacon) {
		changes = append(changes, PendingChange{Epoch: epoch, Type: protocol.ActionSetBeaconKey})
	}
	return changes
}

// Formats of a stored registry. Only the latest is written.
const (
	firstRegistryFormat  = 1
	latestRegistryFormat = 2
)

// Code implements codec.Message. Checkpoints hold this encoding, so a field of a later protocol version must be coded
// only under a rule of r.Version.
func (r *Registry) Code(c *codec.Coder) {
	format := uint8(latestRegistryFormat)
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
	codec.Uint64(c, &r.nextSnapshotEpoch)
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
	codec.List(c, "block limit changes", &r.blockLimitChanges, maxBlockLimitChanges, (*blockLimitChange).Code)
	for index := range r.Firms {
		codec.List(c, "closed accounts", &r.Firms[index].closedAccounts, maxFirmAccountRanges, (*accountInterval).code)
		c.Fixed(r.Firms[index].EncryptionKey[:])
		r.Firms[index].allowance.Code(c)
	}
	codec.List(c, "settlement agents", &r.SettlementAgents, protocol.MaxSettlementAgents, (*protocol.SettlementAgent).Code)
}
