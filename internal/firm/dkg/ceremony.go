// Package dkg generates a beacon key without a dealer, from signed files that firms exchange.
//
// The protocol is Pedersen's: each firm deals a Feldman sharing of its own secret, and the key is the
// sum of the qualified deals. It has four steps, and each publishes one Message.
//
//  1. Deal: commitments, a proof of knowledge of the secret, and encrypted shares for each firm.
//  2. Review: each firm accepts or complains about each deal that it has.
//  3. Answer: an accused dealer opens the disputed ciphertext, which shows everyone which firm is faulty.
//  4. Confirm: each firm names the result that it computed, and from which it has valid shares. Unless every dealer
//     names the same one, the firms repeat this step to commit to a result.
//
// The result is a function of the published messages alone, so a firm that missed a step can still
// compute it and decrypt its shares. docs/consortium.md describes the procedure and its assumptions.
package dkg

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Participant is a firm with stake.
type Participant struct {
	Firm  protocol.FirmID `json:"firm"`
	Name  string          `json:"name"`
	Stake uint64          `json:"stake"`
	// AdministrationKeys are the keys that may sign the firm's messages.
	AdministrationKeys []protocol.PublicKey `json:"administration_keys"`
	// EncryptionKey is the transport key of the firm's first validator. That validator holds the
	// shares anyway, and the key is already registered, so no step is needed to publish one.
	EncryptionKey protocol.PublicKey `json:"encryption_key"`
}

// Code implements codec.Message.
func (p *Participant) Code(c *codec.Coder) {
	codec.Uint16(c, &p.Firm)
	c.String("firm name", &p.Name, protocol.MaxNameBytes)
	codec.Uint64(c, &p.Stake)
	codec.List(c, "administration keys", &p.AdministrationKeys, protocol.MaxFirmKeys, func(key *protocol.PublicKey, c *codec.Coder) { c.Fixed(key[:]) })
	c.Fixed(p.EncryptionKey[:])
}

// ListParticipants returns those of firms that have a validator. Both lists are in ascending ID order.
func ListParticipants(firms []protocol.Firm, validators []protocol.Validator) []Participant {
	var participants []Participant
	for _, firm := range firms {
		participant := Participant{Firm: firm.ID, Name: firm.Name}
		for _, key := range firm.Keys {
			if key.Role == protocol.RoleAdministration {
				participant.AdministrationKeys = append(participant.AdministrationKeys, key.PublicKey)
			}
		}
		for _, validator := range slices.Backward(validators) {
			if validator.Firm == firm.ID {
				participant.Stake += validator.Stake
				participant.EncryptionKey = validator.Keys.Transport
			}
		}
		if participant.Stake > 0 {
			participants = append(participants, participant)
		}
	}
	return participants
}

// Ceremony is the agreed input of one key generation. It is immutable.
type Ceremony struct {
	Participants []Participant // in ascending firm order
	Allocation   Allocation
	TotalStake   uint64
	// Hash covers the purpose, the participants and the allocation. Every message is bound to it.
	Hash protocol.Hash
}

// NewCeremony validates participants and allocates their shares. purpose distinguishes ceremonies
// with the same participants.
func NewCeremony(purpose protocol.Hash, participants []Participant) (*Ceremony, error) {
	if len(participants) == 0 {
		return nil, errors.New("the ceremony has no participant")
	}
	ceremony := &Ceremony{Participants: participants}
	stakes := make(map[protocol.FirmID]uint64)
	for index, participant := range participants {
		if index > 0 && participant.Firm <= participants[index-1].Firm {
			return nil, fmt.Errorf("participant %d follows %d, expected strictly ascending firm IDs", participant.Firm, participants[index-1].Firm)
		}
		if participant.Stake == 0 || participant.Stake > protocol.MaxTotalStake-ceremony.TotalStake {
			return nil, fmt.Errorf("firm %d has stake %d, expected at least 1 and a total of at most %d", participant.Firm, participant.Stake, uint64(protocol.MaxTotalStake))
		}
		ceremony.TotalStake += participant.Stake
		stakes[participant.Firm] = participant.Stake
	}
	if err := CheckLimits(&participantList{participants}, new(participantList)); err != nil {
		return nil, err
	}
	ceremony.Allocation = AllocateShares(stakes)
	layout := protocol.BeaconKey{Commitments: make([]protocol.BLSPublicKey, ceremony.Allocation.Threshold), ShareFirms: ceremony.Allocation.ShareFirms}
	ceremony.Hash = protocol.Network(purpose).Digest("ceremony", codec.Encode(&participantList{participants}), codec.Encode(&layout))
	return ceremony, nil
}

type participantList struct{ participants []Participant }

func (l *participantList) Code(c *codec.Coder) {
	codec.List(c, "participants", &l.participants, protocol.MaxFirms, (*Participant).Code)
}

// CheckLimits decodes the encoding of message into empty, which applies every length limit. A value
// that came from JSON must pass before it is hashed: above a limit, its encoding is ambiguous.
func CheckLimits(message, empty codec.Message) error {
	return codec.Decode(codec.Encode(message), empty)
}

// findParticipant returns the index of firm in Participants.
func (c *Ceremony) findParticipant(firm protocol.FirmID) (index int, exists bool) {
	return slices.BinarySearchFunc(c.Participants, firm, func(participant Participant, firm protocol.FirmID) int {
		return int(participant.Firm) - int(firm)
	})
}

// ListShareIndexes returns the indexes of the shares of firm.
func (c *Ceremony) ListShareIndexes(firm protocol.FirmID) []int {
	var indexes []int
	for index, holder := range c.Allocation.ShareFirms {
		if holder == firm {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// digest hashes parts in the context of this ceremony and of one firm.
func (c *Ceremony) digest(tag string, firm protocol.FirmID, parts ...[]byte) protocol.Hash {
	return protocol.Network(c.Hash).Digest(tag, append([][]byte{encodeFirm(firm)}, parts...)...)
}

func encodeFirm(firm protocol.FirmID) []byte { return []byte{byte(firm >> 8), byte(firm)} }
