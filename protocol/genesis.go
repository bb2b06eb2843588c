package protocol

import (
	"errors"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// KeyRole says what a firm's key may do. Its text form is its name.
type KeyRole uint8

// Key roles.
const (
	RolePayment        KeyRole = iota + 1 // signs transfers
	RoleAdministration                    // signs operations and governance approvals
	RoleAccess                            // authenticates to the API as a TLS client
)

var keyRoleNames = []string{"payment", "administration", "access"}

func (r KeyRole) String() string { return formatEnum(keyRoleNames, r) }

// MarshalText implements encoding.TextMarshaler.
func (r KeyRole) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *KeyRole) UnmarshalText(text []byte) error {
	return parseEnum("key role", keyRoleNames, r, text)
}

// FirmKey is one of a firm's Ed25519 keys.
type FirmKey struct {
	Role      KeyRole   `json:"role"`
	PublicKey PublicKey `json:"public_key"`
}

// Code implements codec.Message.
func (k *FirmKey) Code(c *codec.Coder) {
	codec.Uint8(c, &k.Role)
	c.Fixed(k.PublicKey[:])
}

// Firm is a member of the consortium.
type Firm struct {
	ID   FirmID    `json:"id"`
	Name string    `json:"name"`
	Keys []FirmKey `json:"keys"`
}

// Code implements codec.Message.
func (f *Firm) Code(c *codec.Coder) {
	codec.Uint16(c, &f.ID)
	c.String("firm name", &f.Name, MaxNameBytes)
	codec.List(c, "firm keys", &f.Keys, MaxFirmKeys, (*FirmKey).Code)
}

// Registration is the part of a validator's registry record that snapshots omit.
type Registration struct {
	Address    string       `json:"address"` // UDP host:port
	Possession BLSSignature `json:"possession_proof"`
}

// Code implements codec.Message.
func (r *Registration) Code(c *codec.Coder) {
	c.String("address", &r.Address, MaxAddressBytes)
	c.Fixed(r.Possession[:])
}

// AccountRange is Count consecutive accounts of one firm, each with the same initial state.
type AccountRange struct {
	First       AccountID `json:"first"`
	Count       uint32    `json:"count"`
	Currency    Currency  `json:"currency"`
	Balance     Amount    `json:"balance"`
	CreditLimit Amount    `json:"credit_limit"`
}

// Code implements codec.Message.
func (r *AccountRange) Code(c *codec.Coder) {
	codec.Uint64(c, &r.First)
	codec.Uint32(c, &r.Count)
	c.Fixed(r.Currency[:])
	codec.Uint64(c, &r.Balance)
	codec.Uint64(c, &r.CreditLimit)
}

// GenesisState is the part of genesis that only members see.
type GenesisState struct {
	// Salt keeps Genesis.StateHash from confirming a guess of the other fields.
	Salt  Hash   `json:"salt"`
	Firms []Firm `json:"firms"` // Firms[i].ID is i
	// Registrations has one element for each validator of Genesis.Snapshot, in the same order.
	Registrations []Registration `json:"registrations"`
	Accounts      []AccountRange `json:"accounts"` // ascending and disjoint
	// ProtocolVersion is the version of height 1. Version 1 is omitted from both encodings. It is here, and not
	// in Genesis, so that a client derives the genesis hash from the public file in one way for all versions.
	ProtocolVersion Version `json:"protocol_version,omitzero"`
	// BlockLimits, unless nil, replace the default ones from height 1. They need a ProtocolVersion with Rules.AllowsGenesisBlockLimits.
	BlockLimits *BlockLimits `json:"block_limits,omitempty"`
}

// Code implements codec.Message.
func (s *GenesisState) Code(c *codec.Coder) {
	c.Fixed(s.Salt[:])
	codec.List(c, "firms", &s.Firms, MaxFirms, (*Firm).Code)
	codec.List(c, "registrations", &s.Registrations, MaxValidators, (*Registration).Code)
	codec.List(c, "account ranges", &s.Accounts, maxGenesisAccountRanges, (*AccountRange).Code)
	isPresent := s.ProtocolVersion != Version1
	if c.IsDecoding() {
		isPresent = c.Remaining() > 0
	}
	if !isPresent {
		return
	}
	if s.ProtocolVersion.Code(c); s.ProtocolVersion == Version1 {
		c.Fail(errors.New("protocol version 1 is encoded, expected it to be omitted"))
	}
	if c.IsDecoding() && c.Remaining() > 0 {
		s.BlockLimits = new(BlockLimits)
	}
	if s.BlockLimits != nil {
		s.BlockLimits.Code(c)
	}
}

// Hash returns the value of Genesis.StateHash.
func (s *GenesisState) Hash() Hash { return Network{}.DigestMessage("genesis-state", s) }

// Genesis is the content of the genesis file. The public copy omits State and has the same hash.
type Genesis struct {
	FormatVersion uint8         `json:"format_version"`
	Parameters    Parameters    `json:"parameters"`
	Snapshot      Snapshot      `json:"snapshot"` // of epochs 0 and 1; Validators[i].ID is i
	StateHash     Hash          `json:"state_hash"`
	State         *GenesisState `json:"state,omitempty"`
}

// Hash returns the genesis hash.
func (g *Genesis) Hash() Network {
	return Network(Network{}.Digest("genesis", []byte{g.FormatVersion}, codec.Encode(&g.Parameters), codec.Encode(&g.Snapshot), g.StateHash[:]))
}

// BuildHeader returns the header that stands for genesis as the parent of height 1.
func (g *Genesis) BuildHeader() Header {
	snapshotHash := g.Snapshot.Hash(g.Hash())
	return Header{SnapshotHash: snapshotHash, NextSnapshotHash: snapshotHash, StateHash: g.StateHash}
}
