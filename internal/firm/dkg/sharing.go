package dkg

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/flynn/noise"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newHandshakeConfig returns the one-way Noise pattern N. Its prologue binds a ciphertext to the
// ceremony, the dealer and the recipient, so it cannot be copied into another deal.
func (c *Ceremony) newHandshakeConfig(dealer protocol.FirmID, recipient *Participant) noise.Config {
	prologue := c.digest("ceremony-shares", dealer, encodeFirm(recipient.Firm))
	return noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:     noise.HandshakeN,
		Prologue:    prologue[:],
	}
}

// encryptShares is deterministic: opening.Randomness is the ephemeral private key.
func (c *Ceremony) encryptShares(dealer protocol.FirmID, recipient *Participant, opening *Opening) ([]byte, error) {
	config := c.newHandshakeConfig(dealer, recipient)
	config.Initiator, config.PeerStatic, config.Random = true, recipient.EncryptionKey[:], bytes.NewReader(opening.Randomness[:])
	handshake, err := noise.NewHandshakeState(config)
	if err != nil {
		return nil, err
	}
	ciphertext, _, _, err := handshake.WriteMessage(nil, opening.Plaintext)
	if err != nil {
		return nil, fmt.Errorf("encrypt to firm %d: %w", recipient.Firm, err)
	}
	return ciphertext, nil
}

func (c *Ceremony) decryptShares(dealer protocol.FirmID, recipient *Participant, decryptionKey [32]byte, ciphertext []byte) ([]byte, error) {
	config := c.newHandshakeConfig(dealer, recipient)
	config.StaticKeypair = noise.DHKey{Private: decryptionKey[:], Public: recipient.EncryptionKey[:]}
	handshake, err := noise.NewHandshakeState(config)
	if err != nil {
		return nil, err
	}
	plaintext, _, _, err := handshake.ReadMessage(nil, ciphertext)
	if err != nil {
		return nil, fmt.Errorf("decrypt shares: %w", err)
	}
	return plaintext, nil
}

// sharing is a deal whose public part is valid.
type sharing struct {
	*Deal
	dealer protocol.FirmID
	hash   protocol.Hash
	key    *bls.ThresholdKey
}

func (c *Ceremony) digestPossession(dealer protocol.FirmID, deal *Deal) protocol.Hash {
	return c.digest("ceremony-possession", dealer, deal.Commitments[0][:])
}

// parseDeal makes the checks that need no secret.
func (c *Ceremony) parseDeal(message *Message) (*sharing, error) {
	deal := message.Deal
	if len(deal.Commitments) != c.Allocation.Threshold || len(deal.Ciphertexts) != len(c.Participants) {
		return nil, fmt.Errorf("the deal has %d commitments and %d ciphertexts, expected %d and %d",
			len(deal.Commitments), len(deal.Ciphertexts), c.Allocation.Threshold, len(c.Participants))
	}
	key, err := bls.ParseThresholdKey(deal.Commitments)
	if err != nil {
		return nil, err
	}
	if !key.PublicKey().VerifyPossession(c.digestPossession(message.Firm, deal), deal.Possession) {
		return nil, errors.New("the proof of possession of the deal's secret is invalid")
	}
	return &sharing{Deal: deal, dealer: message.Firm, hash: message.Hash(), key: key}, nil
}

// parseShares decodes the shares of recipient and checks them against the commitments of deal.
func (c *Ceremony) parseShares(deal *sharing, recipient protocol.FirmID, plaintext []byte) ([]*bls.SecretKey, error) {
	indexes := c.ListShareIndexes(recipient)
	if len(plaintext) != len(indexes)*scalarBytes {
		return nil, fmt.Errorf("the shares have %d bytes, expected %d", len(plaintext), len(indexes)*scalarBytes)
	}
	values := make([]*bls.SecretKey, len(indexes))
	for offset, index := range indexes {
		secret, err := bls.ParseSecretKey(plaintext[offset*scalarBytes:][:scalarBytes])
		if err != nil {
			return nil, fmt.Errorf("share %d: %w", index, err)
		}
		if secret.PublicKey() != deal.key.ComputeShareKey(index).Compress() {
			return nil, fmt.Errorf("share %d does not match the commitments", index)
		}
		values[offset] = secret
	}
	return values, nil
}

// isValidOpening reports whether deal gave its accuser exactly the valid shares that opening reveals.
func (c *Ceremony) isValidOpening(deal *sharing, opening *Opening) bool {
	index, isParticipant := c.findParticipant(opening.Accuser)
	if !isParticipant {
		return false
	}
	ciphertext, err := c.encryptShares(deal.dealer, &c.Participants[index], opening)
	if err != nil || !bytes.Equal(ciphertext, deal.Ciphertexts[index]) {
		return false
	}
	_, err = c.parseShares(deal, opening.Accuser, opening.Plaintext)
	return err == nil
}

// sumCommitments returns the commitments of the sum of the polynomials of deals.
func sumCommitments(deals []*sharing) ([]protocol.BLSPublicKey, error) {
	sums := make([]protocol.BLSPublicKey, len(deals[0].Commitments))
	terms := make([]*bls.PublicKey, len(deals))
	for degree := range sums {
		for index, deal := range deals {
			var err error
			if terms[index], err = bls.DecompressPublicKey(deal.Commitments[degree]); err != nil {
				return nil, err
			}
		}
		sums[degree] = bls.SumPublicKeys(terms).Compress()
	}
	return sums, nil
}
