package protocol

import (
	"cmp"
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ErrInvalidGroup reports legs or approvals that do not form a group.
var ErrInvalidGroup = errors.New("invalid group")

// The range of a group's length.
const (
	MinGroupLegs = 2
	MaxGroupLegs = 64
)

// GroupLink ties a leg to its group. The legs take consecutive positions.
type GroupLink struct {
	Hash     Hash   `json:"hash"`
	LegIndex uint16 `json:"leg_index"`
	LegCount uint16 `json:"leg_count"`
}

// Code implements codec.Message.
func (l *GroupLink) Code(c *codec.Coder) {
	l.Hash.Code(c)
	codec.Uint16(c, &l.LegIndex)
	codec.Uint16(c, &l.LegCount)
}

// Group is transfers that all settle, or none of which does. Each firm that a leg debits signs all of it: one signs
// the transaction, and each other gives an Approval. A leg's ID belongs to the firm that it debits.
type Group struct {
	Expiry Time `json:"expiry_ms"`
	// Legs are plain transfers, in the order of their execution.
	Legs []Transfer `json:"legs"`
}

// Hash returns GroupLink.Hash. It omits the expiry, so a re-signed retry has the same content.
func (g *Group) Hash(network Network) Hash {
	return network.DigestMessage("group", codec.Func(func(c *codec.Coder) {
		codec.List(c, "legs", &g.Legs, MaxGroupLegs, (*Transfer).Code)
	}))
}

// DigestGroupApproval returns the message that firm's Approval of a group signs.
func (n Network) DigestGroupApproval(firm FirmID, groupHash Hash, expiry Time) Hash {
	return n.Digest("group-approval", binary.BigEndian.AppendUint16(nil, uint16(firm)), groupHash[:], binary.BigEndian.AppendUint64(nil, uint64(expiry)))
}

// ListFirms returns the firms that must sign, in ascending order.
func (g *Group) ListFirms() (firms []FirmID) {
	for index := range g.Legs {
		firms = append(firms, g.Legs[index].Debit.Firm())
	}
	slices.Sort(firms)
	return slices.Compact(firms)
}

// Validate checks the rules that need no ledger state.
func (g *Group) Validate() error {
	for index := range g.Legs {
		if kind := g.Legs[index].Kind; kind != TransferPlain {
			return fmt.Errorf("%w: leg %d has kind %s, expected a plain transfer", ErrInvalidGroup, index, kind)
		}
		if err := g.Legs[index].Validate(); err != nil {
			return fmt.Errorf("leg %d: %w", index, err)
		}
	}
	return validateLegKeys(g.Legs)
}

func validateLegKeys(legs []Transfer) error {
	if len(legs) < MinGroupLegs || len(legs) > MaxGroupLegs {
		return fmt.Errorf("%w: it has %d legs, expected %d to %d", ErrInvalidGroup, len(legs), MinGroupLegs, MaxGroupLegs)
	}
	for index := range legs {
		for earlier := range index {
			if legs[earlier].ID == legs[index].ID && legs[earlier].Debit.Firm() == legs[index].Debit.Firm() {
				return fmt.Errorf("%w: legs %d and %d have the same firm and ID %s", ErrInvalidGroup, earlier, index, legs[index].ID)
			}
		}
	}
	return nil
}

// Approve returns firm's approval of the group. signer holds a payment key of firm.
func (g *Group) Approve(network Network, firm FirmID, signer crypto.Signer) (approval Approval, err error) {
	if err := g.Validate(); err != nil {
		return Approval{}, err
	}
	if !slices.Contains(g.ListFirms(), firm) {
		return Approval{}, fmt.Errorf("%w: no leg debits firm %d", ErrInvalidGroup, firm)
	}
	if approval.PublicKey, err = GetSignerKey(signer); err != nil {
		return Approval{}, err
	}
	approval.Firm = firm
	approval.Signature, err = SignDigest(signer, network.DigestGroupApproval(firm, g.Hash(network), g.Expiry))
	return approval, err
}

// BuildTransaction returns the unsigned transaction with which firm submits the group. approvals are in any order,
// and one of firm itself is ignored.
func (g *Group) BuildTransaction(network Network, firm FirmID, approvals []Approval) (*Transaction, error) {
	if err := g.Validate(); err != nil {
		return nil, err
	}
	approvals = slices.DeleteFunc(slices.Clone(approvals), func(approval Approval) bool { return approval.Firm == firm })
	slices.SortFunc(approvals, func(left, right Approval) int { return cmp.Compare(left.Firm, right.Firm) })
	transaction := &Transaction{Firm: firm, Expiry: g.Expiry, Transfers: slices.Clone(g.Legs), Attachments: &Attachments{Approvals: approvals}}
	hash := g.Hash(network)
	for index := range transaction.Transfers {
		leg := &transaction.Transfers[index]
		leg.Kind, leg.Group = TransferLeg, &GroupLink{Hash: hash, LegIndex: uint16(index), LegCount: uint16(len(g.Legs))}
	}
	return transaction, nil
}

func validateGroupTransaction(network Network, transaction *Transaction, approvals []Approval) error {
	group := Group{Legs: transaction.Transfers}
	if err := validateLegKeys(group.Legs); err != nil {
		return err
	}
	hash := group.Hash(network)
	for index := range group.Legs {
		if expected := (GroupLink{Hash: hash, LegIndex: uint16(index), LegCount: uint16(len(group.Legs))}); *group.Legs[index].Group != expected {
			return fmt.Errorf("%w: leg %d has link %v, expected %v", ErrInvalidGroup, index, *group.Legs[index].Group, expected)
		}
	}
	expected := group.ListFirms()
	submitterIndex := slices.Index(expected, transaction.Firm)
	if submitterIndex < 0 {
		return fmt.Errorf("%w: no leg debits firm %d, which signs the transaction", ErrInvalidGroup, transaction.Firm)
	}
	expected = slices.Delete(expected, submitterIndex, submitterIndex+1)
	actual := make([]FirmID, len(approvals))
	for index := range approvals {
		actual[index] = approvals[index].Firm
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("%w: it has the approvals of firms %v, expected those of firms %v", ErrInvalidGroup, actual, expected)
	}
	return nil
}
