package launch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/firm/dkg"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

// MemberList is a genesis without its beacon key. A member's index is its firm ID.
type MemberList struct {
	FormatVersion   uint8               `json:"format_version"`
	ProtocolVersion protocol.Version    `json:"protocol_version,omitzero"`
	Parameters      protocol.Parameters `json:"parameters"`
	Members         []Member            `json:"members"` // in strictly ascending name order
}

// Assemble builds the member list from the member files at paths, in any order. Its error names each
// invalid file.
func Assemble(parameters protocol.Parameters, paths []string) (*MemberList, error) {
	if err := parameters.Validate(); err != nil {
		return nil, err
	}
	list := &MemberList{FormatVersion: protocol.FormatVersion, ProtocolVersion: protocol.GetLatestVersion(), Parameters: parameters, Members: make([]Member, len(paths))}
	failures := parallel.CollectErrors(len(paths), func(index int) error {
		member, err := ReadMember(parameters.NetworkName, paths[index])
		if err == nil {
			list.Members[index] = *member
		}
		return err
	})
	if err := errors.Join(failures...); err != nil {
		return nil, fmt.Errorf("correct or leave out these member files:\n%w", err)
	}
	indexesByName := make(map[string]int)
	for index, member := range list.Members {
		if other, exists := indexesByName[member.Name]; exists && list.Members[other].Hash() != member.Hash() {
			return nil, fmt.Errorf("%s and %s are different member files with the name %.64q; leave one out", paths[other], paths[index], member.Name)
		}
		indexesByName[member.Name] = index
	}
	slices.SortFunc(list.Members, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	list.Members = slices.CompactFunc(list.Members, func(a, b Member) bool { return a.Hash() == b.Hash() })
	return list, list.checkCombination()
}

// ReadMember reads the file at path with ParseMember.
func ReadMember(networkName, path string) (*Member, error) {
	return inputfile.ReadPublicFile(path, func(data []byte) (*Member, error) { return ParseMember(networkName, data) })
}

// ParseMemberList decodes a member list and repeats every check of Assemble.
func ParseMemberList(data []byte) (*MemberList, error) {
	list := new(MemberList)
	if err := inputfile.DecodeJSON("member list", data, list); err != nil {
		return nil, err
	}
	if err := cmp.Or(list.ProtocolVersion.CheckSupported(), list.Parameters.Validate(), list.checkCombination()); err != nil {
		return nil, err
	}
	failures := parallel.CollectErrors(len(list.Members), func(index int) error { return list.Members[index].Check(list.Parameters.NetworkName) })
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	return list, nil
}

// checkCombination checks the rules that involve several members. The files cannot show which of two
// firms copied a name or a key, so both are named and the choice is left to the operators.
func (l *MemberList) checkCombination() error {
	if len(l.Members) == 0 || len(l.Members) > protocol.MaxFirms {
		return fmt.Errorf("the list has %d valid members, expected 1 to %d", len(l.Members), protocol.MaxFirms)
	}
	owners := make(map[string]string)
	validatorCount, totalStake := 0, uint64(0)
	for index, member := range l.Members {
		if index > 0 && member.Name <= l.Members[index-1].Name {
			return fmt.Errorf("firm %.64q follows firm %.64q, expected one member file for each name, in ascending order", member.Name, l.Members[index-1].Name)
		}
		for _, key := range member.listKeys() {
			if owner, isTaken := owners[key]; isTaken {
				return fmt.Errorf("%w: firms %.64q and %.64q both register key %x; leave out the member file of the firm that does not own it", verify.ErrDuplicateKey, owner, member.Name, key)
			}
			owners[key] = member.Name
		}
		validatorCount += len(member.Validators)
		if member.SumStake() > protocol.MaxTotalStake-totalStake {
			return fmt.Errorf("stake %d of firm %.64q raises the total above %d", member.SumStake(), member.Name, uint64(protocol.MaxTotalStake))
		}
		totalStake += member.SumStake()
	}
	if validatorCount == 0 || validatorCount > protocol.MaxValidators {
		return fmt.Errorf("the members have %d validators, expected 1 to %d", validatorCount, protocol.MaxValidators)
	}
	return nil
}

// Hash identifies the list. Firms compare it before they deal.
func (l *MemberList) Hash() protocol.Hash {
	parts := [][]byte{codec.Encode(&l.Parameters)}
	for index := range l.Members {
		hash := l.Members[index].Hash()
		parts = append(parts, hash[:])
	}
	if l.ProtocolVersion != protocol.Version1 {
		parts = append(parts, codec.Encode(&l.ProtocolVersion))
	}
	return protocol.NewPreGenesisNetwork(l.Parameters.NetworkName).Digest("member-list", parts...)
}

// BuildGenesis returns the genesis of the list and beacon.
func (l *MemberList) BuildGenesis(beacon protocol.BeaconKey) *protocol.Genesis {
	listHash := l.Hash()
	// Outsiders never see the firms' keys, so they cannot guess a hash of them.
	state := &protocol.GenesisState{Salt: protocol.Network{}.Digest("genesis-salt", listHash[:]), Accounts: []protocol.AccountRange{}, ProtocolVersion: l.ProtocolVersion}
	genesis := &protocol.Genesis{FormatVersion: protocol.FormatVersion, Parameters: l.Parameters, State: state}
	genesis.Snapshot.Beacon = beacon
	for index, member := range l.Members {
		firm := protocol.FirmID(index)
		state.Firms = append(state.Firms, protocol.Firm{ID: firm, Name: member.Name, Keys: member.Keys})
		for _, validator := range member.Validators {
			id := protocol.ValidatorID(len(state.Registrations))
			genesis.Snapshot.Validators = append(genesis.Snapshot.Validators, protocol.Validator{ID: id, Firm: firm, Stake: validator.Stake, Keys: validator.Keys})
			state.Registrations = append(state.Registrations, protocol.Registration{Address: validator.Address, Possession: validator.Possession})
		}
		for _, accounts := range member.Accounts {
			state.Accounts = append(state.Accounts, accounts.buildRange(protocol.NewAccountID(firm, accounts.First)))
		}
	}
	genesis.StateHash = state.Hash()
	return genesis
}

// NewCeremony returns the key generation of the genesis beacon key.
func (l *MemberList) NewCeremony() (*dkg.Ceremony, error) {
	genesis := l.BuildGenesis(protocol.BeaconKey{})
	return dkg.NewCeremony(l.Hash(), dkg.ListParticipants(genesis.State.Firms, genesis.Snapshot.Validators))
}
