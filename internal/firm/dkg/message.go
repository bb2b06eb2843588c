package dkg

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	scalarBytes        = 32
	maxPlaintextBytes  = protocol.MaxBeaconShares * scalarBytes
	maxCiphertextBytes = maxPlaintextBytes + 48 // an ephemeral key and a tag
)

// Deal is one firm's sharing of its secret.
type Deal struct {
	Commitments []protocol.BLSPublicKey `json:"commitments"`
	// Possession proves knowledge of the secret, so a dealer cannot cancel the others' commitments.
	Possession protocol.BLSSignature `json:"possession_proof"`
	// Ciphertexts has the encrypted shares of each participant, in participant order.
	Ciphertexts [][]byte `json:"ciphertexts"`
}

func (d *Deal) code(c *codec.Coder) {
	codec.List(c, "commitments", &d.Commitments, protocol.MaxBeaconShares, func(key *protocol.BLSPublicKey, c *codec.Coder) { c.Fixed(key[:]) })
	c.Fixed(d.Possession[:])
	codec.List(c, "ciphertexts", &d.Ciphertexts, protocol.MaxFirms, func(ciphertext *[]byte, c *codec.Coder) {
		codec.Bytes(c, "ciphertext", ciphertext, maxCiphertextBytes)
	})
}

// Review lists the deals that a firm has checked, by the hashes of their messages.
type Review struct {
	Accepted   []protocol.Hash `json:"accepted"`
	Complaints []protocol.Hash `json:"complaints"`
}

func (r *Review) code(c *codec.Coder) {
	codec.List(c, "accepted deals", &r.Accepted, protocol.MaxFirms, (*protocol.Hash).Code)
	codec.List(c, "complaints", &r.Complaints, protocol.MaxFirms, (*protocol.Hash).Code)
}

// Opening lets anyone recompute the ciphertext that a dealer sent to Accuser. It reveals only shares
// that a faulty firm knew already: either the dealer or the accuser is faulty.
type Opening struct {
	Accuser    protocol.FirmID `json:"accuser"`
	Randomness protocol.Hash   `json:"randomness"`
	Plaintext  []byte          `json:"shares"`
}

// Answer is a dealer's reply to the complaints about its deal.
type Answer struct {
	Openings []Opening `json:"openings"`
}

func (a *Answer) code(c *codec.Coder) {
	codec.List(c, "openings", &a.Openings, protocol.MaxFirms, func(opening *Opening, c *codec.Coder) {
		codec.Uint16(c, &opening.Accuser)
		opening.Randomness.Code(c)
		codec.Bytes(c, "shares", &opening.Plaintext, maxPlaintextBytes)
	})
}

// Stage is the kind of a Confirmation. An honest firm signs at most one of StageFirst and one of StageCommit.
type Stage string

// Stages. The first two also state that the firm holds valid shares.
const (
	StageFirst       Stage = ""
	StageReplacement Stage = "replacement"
	StageCommit      Stage = "commit"
)

var allStages = []Stage{StageFirst, StageReplacement, StageCommit}

// Confirmation names the deals from which a firm computed the key.
type Confirmation struct {
	Deals []protocol.Hash `json:"deals"` // in dealer order
	// Stage is signed as part of the digest's tag.
	Stage Stage `json:"stage,omitzero"`
}

func (f *Confirmation) code(c *codec.Coder) {
	codec.List(c, "confirmed deals", &f.Deals, protocol.MaxFirms, (*protocol.Hash).Code)
}

// Message is the content of one exchanged file. Exactly one of its four bodies is set.
type Message struct {
	FormatVersion uint8              `json:"format_version"`
	Ceremony      protocol.Hash      `json:"ceremony"`
	Firm          protocol.FirmID    `json:"firm"`
	Deal          *Deal              `json:"deal,omitempty"`
	Review        *Review            `json:"review,omitempty"`
	Answer        *Answer            `json:"answer,omitempty"`
	Confirmation  *Confirmation      `json:"confirmation,omitempty"`
	PublicKey     protocol.PublicKey `json:"public_key"`
	Signature     protocol.Signature `json:"signature"`
}

// Code implements codec.Message for the signed fields.
func (m *Message) Code(c *codec.Coder) {
	c.Version("ceremony message", protocol.FormatVersion)
	codec.Uint16(c, &m.Firm)
	codec.Optional(c, &m.Deal, (*Deal).code)
	codec.Optional(c, &m.Review, (*Review).code)
	codec.Optional(c, &m.Answer, (*Answer).code)
	codec.Optional(c, &m.Confirmation, (*Confirmation).code)
}

// Hash returns the digest that Signature covers, which also identifies the message.
func (m *Message) Hash() protocol.Hash {
	tag := "ceremony-message"
	if m.Confirmation != nil && m.Confirmation.Stage != StageFirst {
		tag = "ceremony-" + string(m.Confirmation.Stage)
	}
	return protocol.Network(m.Ceremony).DigestMessage(tag, m)
}

var kindNames = []string{"deal", "review", "answer", "confirmation"}

// listKinds returns the name of each body that is set.
func (m *Message) listKinds() []string {
	var kinds []string
	for index, isSet := range []bool{m.Deal != nil, m.Review != nil, m.Answer != nil, m.Confirmation != nil} {
		if isSet {
			kinds = append(kinds, kindNames[index])
		}
	}
	return kinds
}

// ParseMessage decodes a message and checks that a participant of c signed it for c.
func (c *Ceremony) ParseMessage(data []byte) (*Message, error) {
	message := new(Message)
	if err := inputfile.DecodeJSON("ceremony message", data, message); err != nil {
		return nil, err
	}
	if err := CheckLimits(message, new(Message)); err != nil {
		return nil, err
	}
	index, isParticipant := c.findParticipant(message.Firm)
	switch {
	case len(message.listKinds()) != 1:
		return nil, fmt.Errorf("message has the bodies %v, expected exactly one of %v", message.listKinds(), kindNames)
	case message.Confirmation != nil && !slices.Contains(allStages, message.Confirmation.Stage):
		return nil, fmt.Errorf("confirmation has stage %.32q, expected one of %q", message.Confirmation.Stage, allStages)
	case message.Ceremony != c.Hash:
		return nil, fmt.Errorf("message is for ceremony %s, expected %s", message.Ceremony, c.Hash)
	case !isParticipant:
		return nil, fmt.Errorf("firm %d is not a participant", message.Firm)
	case !slices.Contains(c.Participants[index].AdministrationKeys, message.PublicKey):
		return nil, fmt.Errorf("key %s is not an administration key of firm %d", message.PublicKey, message.Firm)
	case !signature.Verify(message.PublicKey, message.Hash(), message.Signature):
		return nil, errors.New("the signature is invalid")
	}
	return message, nil
}
