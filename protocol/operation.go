package protocol

import (
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// OperationKind says how an operation's payload is encoded and authorized.
type OperationKind uint8

// Operation kinds.
const (
	OperationAdministration OperationKind = iota + 1 // the payload is an Administration
	OperationGovernance                              // the payload is a Governance
)

// Operation changes something other than by a transfer. Like a transfer, it has an ID in its firm's
// ID space, takes one position and has a final result, so it cannot be replayed. Its actions apply
// all together or not at all. A payload that does not decode gets ResultMalformedOperation.
type Operation struct {
	ID      TransferID
	Kind    OperationKind
	Payload []byte
}

// Code implements codec.Message.
func (o *Operation) Code(c *codec.Coder) {
	c.Fixed(o.ID[:])
	codec.Uint8(c, &o.Kind)
	codec.Bytes(c, "operation payload", &o.Payload, maxOperationPayloadBytes)
}

// Administration is a firm's change to its own accounts, keys or validators.
type Administration struct {
	Actions []Action `json:"actions"`
}

// Code implements codec.Message.
func (a *Administration) Code(c *codec.Coder) {
	codec.List(c, "actions", &a.Actions, MaxActions, (*Action).Code)
}

// Proposal is a change that needs the approval of firms with more than two thirds of stake.
type Proposal struct {
	// Sequence must equal the number of proposals applied so far, so an approval counts only once.
	Sequence    uint64   `json:"sequence"`
	Expiry      Time     `json:"expiry_ms"`
	Description string   `json:"description"`
	Actions     []Action `json:"actions"`
}

// MaxDescriptionBytes bounds Proposal.Description.
const MaxDescriptionBytes = 1024

// Code implements codec.Message.
func (p *Proposal) Code(c *codec.Coder) {
	codec.Uint64(c, &p.Sequence)
	codec.Uint64(c, &p.Expiry)
	c.String("description", &p.Description, MaxDescriptionBytes)
	codec.List(c, "actions", &p.Actions, MaxActions, (*Action).Code)
}

// Digest returns the message that an Approval signs.
func (p *Proposal) Digest(network Network) Hash { return network.DigestMessage("governance", p) }

// Approval is a firm's signature on a proposal, made with an administration key.
type Approval struct {
	Firm      FirmID    `json:"firm"`
	PublicKey PublicKey `json:"public_key"`
	Signature Signature `json:"signature"`
}

// Code implements codec.Message.
func (a *Approval) Code(c *codec.Coder) {
	codec.Uint16(c, &a.Firm)
	c.Fixed(a.PublicKey[:])
	c.Fixed(a.Signature[:])
}

// Governance is a proposal with its approvals, in strictly ascending firm order.
type Governance struct {
	Proposal  Proposal   `json:"proposal"`
	Approvals []Approval `json:"approvals"`
}

// Code implements codec.Message.
func (g *Governance) Code(c *codec.Coder) {
	g.Proposal.Code(c)
	codec.List(c, "approvals", &g.Approvals, MaxFirms, (*Approval).Code)
}
