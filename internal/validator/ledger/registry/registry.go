// Package registry is the state of the ledger other than balances and entries: firms, keys, validators, accounts and
// settings. It has the rules of the actions that change them, and uses no storage.
package registry

import (
	"errors"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/protocol"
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
	// AnswersInstantPayments asks payers' connectors to send instant payments as reservations. No rule of execution reads it.
	AnswersInstantPayments bool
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
	Supervisors        []protocol.Supervisor      // in the order of their registration

	// Version is the protocol version of the following block, which this release may not support.
	Version             protocol.Version
	Schedule            protocol.VersionSchedule
	blockLimits         delayedSetting[protocol.BlockLimits]
	roundIntervalMillis delayedSetting[uint32]

	// Snapshot is that of the epoch of the following block, and NextSnapshot that of the epoch after it.
	// Equal consecutive snapshots share one pointer.
	Snapshot, NextSnapshot         *protocol.Snapshot
	SnapshotHash, NextSnapshotHash protocol.Hash

	// NextSnapshotEpoch is the first of the consecutive epochs that have NextSnapshot.
	NextSnapshotEpoch uint64
	creditLimits      map[protocol.AccountID]protocol.Amount // overrides of the ranges' initial limits
}

// NewFromGenesis returns the registry at height 0. It needs the members' copy of genesis.
func NewFromGenesis(genesis *protocol.Genesis) (*Registry, error) {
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
	if state.BlockLimits != nil {
		registry.blockLimits = delayedSetting[protocol.BlockLimits]{{value: *state.BlockLimits}}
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
	index := CountRangesUpTo(firm.Accounts, account) - 1
	if index < 0 || uint64(account-firm.Accounts[index].First) >= uint64(firm.Accounts[index].Count) {
		return nil
	}
	return &firm.Accounts[index]
}

// CountRangesUpTo returns the number of ranges that start at or before account.
func CountRangesUpTo(ranges []protocol.AccountRange, account protocol.AccountID) int {
	return sort.Search(len(ranges), func(index int) bool { return ranges[index].First > account })
}

// GetCreditLimit returns the limit of account, whose range is accounts.
func (r *Registry) GetCreditLimit(account protocol.AccountID, accounts *protocol.AccountRange) protocol.Amount {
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

// AdvanceEpoch returns the registry after the last block of epoch.
func (r *Registry) AdvanceEpoch(network protocol.Network, epoch uint64) *Registry {
	snapshot := r.BuildSnapshot()
	isChanged := !slices.Equal(snapshot.Validators, r.NextSnapshot.Validators) || !snapshot.Beacon.IsEqual(&r.NextSnapshot.Beacon)
	version := r.Schedule.GetVersion(epoch + 1)
	if !isChanged && r.SnapshotHash == r.NextSnapshotHash && version == r.Version {
		return r
	}
	next := *r
	next.Version = version
	next.Snapshot, next.SnapshotHash = r.NextSnapshot, r.NextSnapshotHash
	if isChanged {
		next.NextSnapshot, next.NextSnapshotHash, next.NextSnapshotEpoch = snapshot, snapshot.Hash(network), epoch+2
	}
	return &next
}

// CanTransfer reports whether transfers may debit and credit the firm's accounts.
func (f *Firm) CanTransfer() bool { return !f.IsSuspended && !f.IsRemoved }
