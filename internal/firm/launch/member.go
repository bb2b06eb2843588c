// Package launch builds a genesis file from the signed member files of firms that do not trust each
// other. Each firm runs the same deterministic steps on the same files, and they compare hashes.
package launch

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/internal/firm/dkg"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

const maxMemberAccountRanges = 1024

// Validator is a validator that a member will run.
type Validator struct {
	Stake   uint64 `json:"stake"`
	Address string `json:"address"`
	keys.Registration
}

func (v *Validator) code(c *codec.Coder) {
	codec.Uint64(c, &v.Stake)
	c.String("address", &v.Address, protocol.MaxAddressBytes)
	v.Keys.Code(c)
	c.Fixed(v.Possession[:])
}

// Accounts is a range of a member's accounts at genesis. The firm has no ID yet, so First is a number.
type Accounts struct {
	First       uint64            `json:"first"`
	Count       uint32            `json:"count"`
	Currency    protocol.Currency `json:"currency"`
	Balance     protocol.Amount   `json:"balance"`
	CreditLimit protocol.Amount   `json:"credit_limit"`
}

func (a *Accounts) buildRange(first protocol.AccountID) protocol.AccountRange {
	return protocol.AccountRange{First: first, Count: a.Count, Currency: a.Currency, Balance: a.Balance, CreditLimit: a.CreditLimit}
}

// code uses the layout of protocol.AccountRange, with the number in place of the account ID.
func (a *Accounts) code(c *codec.Coder) {
	r := a.buildRange(protocol.AccountID(a.First))
	if r.Code(c); c.IsDecoding() {
		*a = Accounts{First: uint64(r.First), Count: r.Count, Currency: r.Currency, Balance: r.Balance, CreditLimit: r.CreditLimit}
	}
}

// Member is the content of a member file. It holds no secret. Stakes and balances are the firm's
// claims, which the other firms accept by dealing for a member list that contains them.
type Member struct {
	FormatVersion uint8              `json:"format_version"`
	NetworkName   string             `json:"network_name"`
	Name          string             `json:"name"`
	Keys          []protocol.FirmKey `json:"keys"`
	Validators    []Validator        `json:"validators"`
	Accounts      []Accounts         `json:"accounts"` // ascending and disjoint
	// Signature is by the first administration key in Keys.
	Signature protocol.Signature `json:"signature"`
}

// Code implements codec.Message for the signed fields.
func (m *Member) Code(c *codec.Coder) {
	c.Version("member file", protocol.FormatVersion)
	c.String("network name", &m.NetworkName, protocol.MaxNameBytes)
	c.String("firm name", &m.Name, protocol.MaxNameBytes)
	codec.List(c, "firm keys", &m.Keys, protocol.MaxFirmKeys, (*protocol.FirmKey).Code)
	codec.List(c, "validators", &m.Validators, protocol.MaxValidators, (*Validator).code)
	codec.List(c, "account ranges", &m.Accounts, maxMemberAccountRanges, (*Accounts).code)
}

// Hash returns the digest that Signature covers.
func (m *Member) Hash() protocol.Hash {
	return protocol.NewPreGenesisNetwork(m.NetworkName).DigestMessage("member", m)
}

// Sign sets FormatVersion and Signature.
func (m *Member) Sign(administrationKey crypto.Signer) (err error) {
	m.FormatVersion = protocol.FormatVersion
	m.Signature, err = protocol.SignDigest(administrationKey, m.Hash())
	return err
}

// SumStake returns the stake of the member's validators.
func (m *Member) SumStake() (stake uint64) {
	for _, validator := range m.Validators {
		stake += validator.Stake
	}
	return stake
}

// ParseMember decodes a member file and checks it for networkName.
func ParseMember(networkName string, data []byte) (*Member, error) {
	member := new(Member)
	if err := inputfile.DecodeJSON("member file", data, member); err != nil {
		return nil, err
	}
	if err := member.Check(networkName); err != nil {
		return nil, err
	}
	return member, nil
}

// Check verifies the signature, every key and every proof of possession. The error names the firm.
func (m *Member) Check(networkName string) error {
	err := m.checkSignature(networkName)
	if err == nil {
		err = cmp.Or(m.checkFirm(), m.checkValidators(), m.checkAccounts())
	}
	if err != nil {
		return fmt.Errorf("firm %.64q: %w", m.Name, err)
	}
	return nil
}

func (m *Member) checkSignature(networkName string) error {
	if err := dkg.CheckLimits(m, new(Member)); err != nil {
		return err
	}
	if m.NetworkName != networkName {
		return fmt.Errorf("the member file is for network %q, expected %q", m.NetworkName, networkName)
	}
	index := slices.IndexFunc(m.Keys, func(key protocol.FirmKey) bool { return key.Role == protocol.RoleAdministration })
	if index < 0 {
		return errors.New("the member file has no administration key")
	}
	if !signature.Verify(m.Keys[index].PublicKey, m.Hash(), m.Signature) {
		return fmt.Errorf("the signature is invalid for administration key %s", m.Keys[index].PublicKey)
	}
	return nil
}

func (m *Member) checkFirm() error {
	if m.Name == "" || strings.TrimSpace(m.Name) != m.Name || !isPrintable(m.Name) {
		return errors.New("the name is empty, has a leading or trailing space, or has a character that is not printable")
	}
	for _, key := range m.Keys {
		if err := verify.CheckFirmKey(key); err != nil {
			return err
		}
	}
	seen := make(map[string]bool)
	for _, key := range m.listKeys() {
		if seen[key] {
			return fmt.Errorf("%w: key %x is listed twice", verify.ErrDuplicateKey, key)
		}
		seen[key] = true
	}
	return nil
}

// listKeys returns the bytes of every public key.
func (m *Member) listKeys() []string {
	var encoded []string
	for _, key := range m.Keys {
		encoded = append(encoded, string(key.PublicKey[:]))
	}
	for _, validator := range m.Validators {
		public := validator.Keys
		encoded = append(encoded, string(public.Signing[:]), string(public.VRF[:]), string(public.Transport[:]), string(public.BLS[:]))
	}
	return encoded
}

func (m *Member) checkValidators() error {
	var totalStake uint64
	for index, validator := range m.Validators {
		if validator.Stake == 0 || validator.Stake > protocol.MaxTotalStake-totalStake {
			return fmt.Errorf("validator %d has stake %d, expected at least 1 and a total of at most %d", index, validator.Stake, uint64(protocol.MaxTotalStake))
		}
		totalStake += validator.Stake
		if err := cmp.Or(protocol.CheckAddress(validator.Address), verify.CheckRegistration(m.NetworkName, &validator.Keys, validator.Possession)); err != nil {
			return fmt.Errorf("validator %d: %w", index, err)
		}
	}
	return nil
}

func (m *Member) checkAccounts() error {
	var nextFree uint64
	for _, accounts := range m.Accounts {
		var problem string
		switch {
		case accounts.Count == 0 || accounts.First > protocol.MaxAccountNumber+1-uint64(accounts.Count):
			problem = fmt.Sprintf("is empty or ends above account number %d", uint64(protocol.MaxAccountNumber))
		case accounts.First < nextFree:
			problem = "overlaps or precedes the previous range"
		case !accounts.Currency.IsValid():
			problem = "has no valid currency"
		case accounts.Balance < 0 || accounts.CreditLimit < 0:
			problem = "has a negative balance or credit limit"
		}
		if problem != "" {
			return fmt.Errorf("the range of %d accounts from number %d %s", accounts.Count, accounts.First, problem)
		}
		nextFree = accounts.First + uint64(accounts.Count)
	}
	return nil
}

// isPrintable excludes the control characters with which a file could alter what a terminal shows.
func isPrintable(text string) bool {
	return utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) })
}
