package protocol

import (
	"cmp"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ActionType selects the fields of an Action. Its text form is its name.
type ActionType uint8

// Action types, with the fields that each uses. Values are stored and signed, so they never change.
const (
	// A firm's own administration.
	ActionOpenAccounts        ActionType = iota + 1 // Account (the first), Count, Currency
	ActionAddKey                                    // Key
	ActionRevokeKey                                 // Key
	ActionSetAddress                                // Validator, Address
	ActionRotateValidatorKeys                       // Validator, Keys, Possession

	// Governance.
	ActionAdmitFirm       // Firm (the next unused ID), Name, FirmKeys
	ActionRemoveFirm      // Firm; also removes its validators
	ActionAddValidator    // Validator (the next unused ID), Firm, Stake, Keys, Possession, Address
	ActionRemoveValidator // Validator
	ActionSetStake        // Validator, Stake
	ActionSetBeaconKey    // Beacon
	ActionFund            // Account, Currency, Amount
	ActionDefund          // Account, Currency, Amount
	ActionSetCreditLimit  // Account, Currency, Amount
	ActionSuspendFirm     // Firm
	ActionResumeFirm      // Firm

	// From protocol version 2.
	ActionSetBlockLimits        // BlockLimits; governance
	ActionAddProvenKey          // Key, KeyProof
	ActionReplaceValidatorKeys  // Validator, Keys, Rotation
	ActionCloseAccounts         // Account (the first), Count
	ActionSetEncryptionKey      // EncryptionKey
	ActionSetSettlementAgent    // Agent; governance
	ActionRemoveSettlementAgent // Currency; governance
	ActionSetAllowance          // Firm, Allowance; governance

	// From protocol version 5.
	ActionSetRoundInterval   // RoundIntervalMillis; governance
	ActionSetInstantPayments // AnswersInstantPayments
	ActionAddSupervisor      // Name, SupervisorKey; governance
	ActionRemoveSupervisor   // SupervisorKey; governance
)

var actionTypeNames = []string{
	"open_accounts", "add_key", "revoke_key", "set_address", "rotate_validator_keys",
	"admit_firm", "remove_firm", "add_validator", "remove_validator", "set_stake", "set_beacon_key",
	"fund", "defund", "set_credit_limit", "suspend_firm", "resume_firm",
	"set_block_limits",
	"add_proven_key", "replace_validator_keys", "close_accounts",
	"set_encryption_key",
	"set_settlement_agent", "remove_settlement_agent",
	"set_allowance",
	"set_round_interval", "set_instant_payments", "add_supervisor", "remove_supervisor",
}

// NeedsGovernance reports whether the action belongs in a Proposal rather than an Administration.
func (t ActionType) NeedsGovernance() bool {
	return t >= ActionAdmitFirm && t <= ActionSetBlockLimits || t >= ActionSetSettlementAgent && t <= ActionSetRoundInterval ||
		t == ActionAddSupervisor || t == ActionRemoveSupervisor
}

func (t ActionType) String() string { return formatEnum(actionTypeNames, t) }

// MarshalText implements encoding.TextMarshaler.
func (t ActionType) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *ActionType) UnmarshalText(text []byte) error {
	return parseEnum("action type", actionTypeNames, t, text)
}

// Action is one step of an operation. Only the fields that Type uses are encoded and signed.
type Action struct {
	Type       ActionType     `json:"type"`
	Firm       FirmID         `json:"firm,omitzero"`
	Name       string         `json:"name,omitzero"`
	FirmKeys   []FirmKey      `json:"firm_keys,omitzero"`
	Key        FirmKey        `json:"key,omitzero"`
	KeyProof   Signature      `json:"key_proof,omitzero"`
	Validator  ValidatorID    `json:"validator,omitzero"`
	Stake      uint64         `json:"stake,omitzero"`
	Keys       ValidatorKeys  `json:"keys,omitzero"`
	Possession BLSSignature   `json:"possession_proof,omitzero"`
	Rotation   *RotationProof `json:"rotation_proof,omitzero"`
	Address    string         `json:"address,omitzero"`
	Beacon     BeaconKey      `json:"beacon,omitzero"`
	Account    AccountID      `json:"account,omitzero"`
	Count      uint32         `json:"count,omitzero"`
	Currency   Currency       `json:"currency,omitzero"`
	Amount     Amount         `json:"amount,omitzero"`

	BlockLimits BlockLimits `json:"block_limits,omitzero"`
	// EncryptionKey is an X25519 key.
	EncryptionKey PublicKey        `json:"encryption_key,omitzero"`
	Agent         *SettlementAgent `json:"agent,omitzero"`
	Allowance     Allowance        `json:"allowance,omitzero"`

	RoundIntervalMillis    uint32    `json:"round_interval_ms,omitzero"`
	AnswersInstantPayments bool      `json:"answers_instant_payments,omitzero"`
	SupervisorKey          PublicKey `json:"supervisor_key,omitzero"`
}

// Code implements codec.Message.
func (a *Action) Code(c *codec.Coder) {
	codec.Uint8(c, &a.Type)
	switch a.Type {
	case ActionOpenAccounts:
		codec.Uint64(c, &a.Account)
		codec.Uint32(c, &a.Count)
		c.Fixed(a.Currency[:])
	case ActionAddKey, ActionRevokeKey:
		a.Key.Code(c)
	case ActionSetAddress:
		codec.Uint16(c, &a.Validator)
		c.String("address", &a.Address, MaxAddressBytes)
	case ActionRotateValidatorKeys:
		codec.Uint16(c, &a.Validator)
		a.Keys.Code(c)
		c.Fixed(a.Possession[:])
	case ActionAdmitFirm:
		codec.Uint16(c, &a.Firm)
		c.String("firm name", &a.Name, MaxNameBytes)
		codec.List(c, "firm keys", &a.FirmKeys, MaxFirmKeys, (*FirmKey).Code)
	case ActionRemoveFirm, ActionSuspendFirm, ActionResumeFirm:
		codec.Uint16(c, &a.Firm)
	case ActionAddValidator:
		codec.Uint16(c, &a.Validator)
		codec.Uint16(c, &a.Firm)
		codec.Uint64(c, &a.Stake)
		a.Keys.Code(c)
		c.Fixed(a.Possession[:])
		c.String("address", &a.Address, MaxAddressBytes)
	case ActionRemoveValidator:
		codec.Uint16(c, &a.Validator)
	case ActionSetStake:
		codec.Uint16(c, &a.Validator)
		codec.Uint64(c, &a.Stake)
	case ActionSetBeaconKey:
		a.Beacon.Code(c)
	case ActionFund, ActionDefund, ActionSetCreditLimit:
		codec.Uint64(c, &a.Account)
		c.Fixed(a.Currency[:])
		codec.Uint64(c, &a.Amount)
	case ActionSetBlockLimits:
		a.BlockLimits.Code(c)
	case ActionAddProvenKey:
		a.Key.Code(c)
		c.Fixed(a.KeyProof[:])
	case ActionReplaceValidatorKeys:
		codec.Uint16(c, &a.Validator)
		a.Keys.Code(c)
		proof := cmp.Or(a.Rotation, new(RotationProof))
		if proof.Code(c); c.IsDecoding() {
			a.Rotation = proof
		}
	case ActionCloseAccounts:
		codec.Uint64(c, &a.Account)
		codec.Uint32(c, &a.Count)
	case ActionSetEncryptionKey:
		c.Fixed(a.EncryptionKey[:])
	case ActionSetSettlementAgent:
		agent := cmp.Or(a.Agent, new(SettlementAgent))
		if agent.Code(c); c.IsDecoding() {
			a.Agent = agent
		}
	case ActionRemoveSettlementAgent:
		c.Fixed(a.Currency[:])
	case ActionSetAllowance:
		codec.Uint16(c, &a.Firm)
		a.Allowance.Code(c)
	case ActionSetRoundInterval:
		codec.Uint32(c, &a.RoundIntervalMillis)
	case ActionSetInstantPayments:
		c.Bool(&a.AnswersInstantPayments)
	case ActionAddSupervisor:
		c.String("supervisor name", &a.Name, MaxNameBytes)
		c.Fixed(a.SupervisorKey[:])
	case ActionRemoveSupervisor:
		c.Fixed(a.SupervisorKey[:])
	default:
		c.Fail(fmt.Errorf("unknown action type %d", uint8(a.Type)))
	}
}
