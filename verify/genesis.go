package verify

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// CheckGenesis checks every rule of genesis. Proofs of possession, firms and accounts are in State, so
// a public copy is checked without them. It takes about 1.5 ms of CPU time for each validator: call it
// when a genesis file is created or adopted, not at every start.
func CheckGenesis(genesis *protocol.Genesis) error {
	if genesis.FormatVersion != protocol.FormatVersion {
		return ErrInvalidGenesis.wrap("%w", &codec.VersionError{Format: "genesis", Actual: genesis.FormatVersion, Expected: protocol.FormatVersion})
	}
	if err := genesis.Parameters.Validate(); err != nil {
		return ErrInvalidGenesis.wrap("%w", err)
	}
	if err := CheckSnapshot(&genesis.Snapshot); err != nil {
		return err
	}
	validators := genesis.Snapshot.Validators
	if lastID := validators[len(validators)-1].ID; int(lastID) != len(validators)-1 {
		return ErrInvalidGenesis.wrap("%d validators have IDs up to %d, expected consecutive IDs from 0", len(validators), lastID)
	}
	if err := CheckBeaconKey(&genesis.Snapshot.Beacon); err != nil {
		return err
	}
	if genesis.State != nil {
		if err := checkGenesisState(genesis); err != nil {
			return err
		}
	}
	id, err := findFirstFailure(len(validators), func(id int) error {
		if genesis.State == nil {
			return CheckValidatorKeys(&validators[id].Keys)
		}
		return CheckRegistration(genesis.Parameters.NetworkName, &validators[id].Keys, genesis.State.Registrations[id].Possession)
	})
	if err != nil {
		return fmt.Errorf("validator %d: %w", id, err)
	}
	return nil
}

func checkGenesisState(genesis *protocol.Genesis) error {
	state, snapshot := genesis.State, &genesis.Snapshot
	if err := state.ProtocolVersion.CheckSupported(); err != nil {
		return ErrUnsupportedVersion.wrap("state: %w", err)
	}
	if limits := state.BlockLimits; limits != nil {
		if !state.ProtocolVersion.Rules().AllowsGenesisBlockLimits {
			return ErrInvalidGenesis.wrap("state has block_limits, which protocol version %s lacks", state.ProtocolVersion)
		} else if err := limits.Validate(); err != nil {
			return ErrInvalidGenesis.wrap("state.block_limits: %w", err)
		}
	}
	// Decoding applies every length limit.
	if err := codec.Decode(codec.Encode(state), new(protocol.GenesisState)); err != nil {
		return ErrInvalidGenesis.wrap("state: %w", err)
	}
	if hash := state.Hash(); hash != genesis.StateHash {
		return ErrInvalidGenesis.wrap("state has hash %s, but state_hash is %s", hash, genesis.StateHash)
	}
	if len(state.Registrations) != len(snapshot.Validators) {
		return ErrInvalidGenesis.wrap("%d registrations for %d validators", len(state.Registrations), len(snapshot.Validators))
	}
	for index, validator := range snapshot.Validators {
		if err := protocol.CheckAddress(state.Registrations[index].Address); err != nil {
			return ErrInvalidGenesis.wrap("validator %d: %w", validator.ID, err)
		}
		if int(validator.Firm) >= len(state.Firms) {
			return ErrInvalidGenesis.wrap("validator %d belongs to unknown firm %d", validator.ID, validator.Firm)
		}
	}
	if firm := slices.Max(snapshot.Beacon.ShareFirms); int(firm) >= len(state.Firms) {
		return ErrInvalidGenesis.wrap("a beacon share belongs to unknown firm %d", firm)
	}
	seen, err := collectValidatorKeys(snapshot)
	if err != nil {
		return err
	}
	for index := range state.Firms {
		name := state.Firms[index].Name
		if name == "" || slices.ContainsFunc(state.Firms[:index], func(firm protocol.Firm) bool { return firm.Name == name }) {
			return ErrInvalidGenesis.wrap("firm %d has name %q, expected a nonempty name that no other firm has", index, name)
		}
		if err := checkGenesisFirm(&state.Firms[index], index, seen); err != nil {
			return fmt.Errorf("firm %d: %w", index, err)
		}
	}
	return checkGenesisAccounts(state)
}

func checkGenesisFirm(firm *protocol.Firm, index int, seen keySet) error {
	if int(firm.ID) != index {
		return ErrInvalidGenesis.wrap("ID is %d, expected consecutive IDs from 0", firm.ID)
	}
	for _, key := range firm.Keys {
		if err := cmp.Or(CheckFirmKey(key), seen.insertKey(key.PublicKey[:])); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(firm.Keys, func(key protocol.FirmKey) bool { return key.Role == protocol.RoleAdministration }) {
		return ErrInvalidGenesis.wrap("no administration key")
	}
	return nil
}

func checkGenesisAccounts(state *protocol.GenesisState) error {
	var nextFree protocol.AccountID
	for _, accounts := range state.Accounts {
		var problem string
		switch {
		case int(accounts.First.Firm()) >= len(state.Firms):
			problem = "belongs to an unknown firm"
		case accounts.Count == 0 || accounts.First.Number()+uint64(accounts.Count)-1 > protocol.MaxAccountNumber:
			problem = fmt.Sprintf("is empty or ends above account number %d", uint64(protocol.MaxAccountNumber))
		case accounts.First < nextFree:
			problem = "overlaps or precedes the previous range"
		case !accounts.Currency.IsValid():
			problem = fmt.Sprintf("has invalid currency %q", accounts.Currency.String())
		case accounts.Balance < 0 || accounts.CreditLimit < 0:
			problem = fmt.Sprintf("has balance %d and credit limit %d, expected 0 to %d", accounts.Balance, accounts.CreditLimit, int64(math.MaxInt64))
		}
		if problem != "" {
			return ErrInvalidGenesis.wrap("range of %d accounts from %s %s", accounts.Count, accounts.First, problem)
		}
		nextFree = accounts.First + protocol.AccountID(accounts.Count)
	}
	return nil
}
