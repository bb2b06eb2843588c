package dkg

import (
	"crypto"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Party performs one firm's steps. It has no state: all its randomness derives from its decryption key
// and the ceremony's hash. An interrupted step can therefore run again, and gives the same deal.
type Party struct {
	*Participant
	ceremony      *Ceremony
	index         int
	signer        crypto.Signer
	decryptionKey [32]byte
}

// NewParty finds the firm that has signer as an administration key. validators must include the key
// set with that firm's EncryptionKey.
func NewParty(ceremony *Ceremony, signer crypto.Signer, validators []*keys.Validator) (*Party, error) {
	publicKey, err := protocol.GetSignerKey(signer)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(ceremony.Participants, func(participant Participant) bool {
		return slices.Contains(participant.AdministrationKeys, publicKey)
	})
	if index < 0 {
		return nil, fmt.Errorf("key %s is not an administration key of a participant", publicKey)
	}
	participant := &ceremony.Participants[index]
	for _, validator := range validators {
		if validator.Public().Transport == participant.EncryptionKey {
			return &Party{Participant: participant, ceremony: ceremony, index: index, signer: signer, decryptionKey: validator.Transport}, nil
		}
	}
	return nil, fmt.Errorf("the shares of firm %d are encrypted to its first validator, with transport key %s, and none of the %d validator keys has it",
		participant.Firm, participant.EncryptionKey, len(validators))
}

// NewRecipient finds the firm to which one of validators has the EncryptionKey. Its Party can compute shares, but
// cannot sign.
func NewRecipient(ceremony *Ceremony, validators []*keys.Validator) (*Party, error) {
	for _, validator := range validators {
		transportKey := validator.Public().Transport
		if index := slices.IndexFunc(ceremony.Participants, func(participant Participant) bool { return participant.EncryptionKey == transportKey }); index >= 0 {
			return &Party{Participant: &ceremony.Participants[index], ceremony: ceremony, index: index, decryptionKey: validator.Transport}, nil
		}
	}
	return nil, fmt.Errorf("none of the %d validator keys is one to which a participant's shares are encrypted", len(validators))
}

func (p *Party) deriveSecret(purpose string, index, length int) ([]byte, error) {
	return hkdf.Key(sha256.New, p.decryptionKey[:], p.ceremony.Hash[:], fmt.Sprintf("dovetail ceremony %s %d", purpose, index), length)
}

func (p *Party) derivePolynomial() (bls.Polynomial, error) {
	polynomial := make(bls.Polynomial, p.ceremony.Allocation.Threshold)
	for degree := range polynomial {
		// Twice the scalar's size makes the bias of the modular reduction negligible.
		secret, err := p.deriveSecret("coefficient", degree, 2*scalarBytes)
		if err != nil {
			return nil, err
		}
		if polynomial[degree], err = bls.ReduceSecretKey(secret); err != nil {
			return nil, err
		}
	}
	return polynomial, nil
}

func (p *Party) buildOpening(polynomial bls.Polynomial, recipient protocol.FirmID) (*Opening, error) {
	randomness, err := p.deriveSecret("encryption", int(recipient), len(protocol.Hash{}))
	if err != nil {
		return nil, err
	}
	opening := &Opening{Accuser: recipient, Randomness: protocol.Hash(randomness), Plaintext: []byte{}}
	for _, index := range p.ceremony.ListShareIndexes(recipient) {
		share, err := polynomial.ComputeShare(index)
		if err != nil {
			return nil, err
		}
		opening.Plaintext = append(opening.Plaintext, share.Bytes()...)
	}
	return opening, nil
}

// Sign completes and signs a message of this firm.
func (p *Party) Sign(message Message) (_ *Message, err error) {
	message.FormatVersion, message.Ceremony, message.Firm = protocol.FormatVersion, p.ceremony.Hash, p.Firm
	if message.PublicKey, err = protocol.GetSignerKey(p.signer); err != nil {
		return nil, err
	}
	message.Signature, err = protocol.SignDigest(p.signer, message.Hash())
	return &message, err
}

// BuildDeal returns the firm's deal.
func (p *Party) BuildDeal() (*Message, error) {
	polynomial, err := p.derivePolynomial()
	if err != nil {
		return nil, err
	}
	deal := &Deal{Commitments: polynomial.Commit()}
	deal.Possession = polynomial[0].ProvePossession(p.ceremony.digestPossession(p.Firm, deal))
	for _, recipient := range p.ceremony.Participants {
		opening, err := p.buildOpening(polynomial, recipient.Firm)
		if err != nil {
			return nil, err
		}
		ciphertext, err := p.ceremony.encryptShares(p.Firm, &recipient, opening)
		if err != nil {
			return nil, err
		}
		deal.Ciphertexts = append(deal.Ciphertexts, ciphertext)
	}
	return p.Sign(Message{Deal: deal})
}

func (p *Party) openShares(deal *sharing) ([]*bls.SecretKey, error) {
	plaintext, err := p.ceremony.decryptShares(deal.dealer, p.Participant, p.decryptionKey, deal.Ciphertexts[p.index])
	if err != nil {
		return nil, err
	}
	return p.ceremony.parseShares(deal, p.Firm, plaintext)
}

// BuildReview checks the firm's shares in each well-formed deal of transcript. It also returns the
// dealers that it complains about.
func (p *Party) BuildReview(transcript *Transcript) (message *Message, accused []protocol.FirmID, err error) {
	review := &Review{Accepted: []protocol.Hash{}, Complaints: []protocol.Hash{}}
	for index := range p.ceremony.Participants {
		deal, _ := transcript.getOnlyDeal(index)
		if deal == nil {
			continue
		}
		if _, err := p.openShares(deal); err != nil {
			review.Complaints, accused = append(review.Complaints, deal.hash), append(accused, deal.dealer)
		} else {
			review.Accepted = append(review.Accepted, deal.hash)
		}
	}
	message, err = p.Sign(Message{Review: review})
	return message, accused, err
}

// BuildAnswer opens the shares of each firm that complained about this firm's deal. It returns nil if
// there is no complaint. A missing review is not a complaint: whoever relays the files could otherwise
// make honest dealers reveal the shares of honest firms.
func (p *Party) BuildAnswer(transcript *Transcript) (*Message, error) {
	deal, err := p.BuildDeal()
	if err != nil {
		return nil, err
	}
	polynomial, err := p.derivePolynomial()
	if err != nil {
		return nil, err
	}
	answer := new(Answer)
	_, accusers := transcript.tallyReviews(deal.Hash())
	for _, accuser := range accusers {
		opening, err := p.buildOpening(polynomial, accuser)
		if err != nil {
			return nil, err
		}
		answer.Openings = append(answer.Openings, *opening)
	}
	if len(answer.Openings) == 0 {
		return nil, nil
	}
	return p.Sign(Message{Answer: answer})
}

// BuildConfirmation returns the firm's confirmation of result, at the stage from SelectStage.
func (p *Party) BuildConfirmation(result *Result, stage Stage) (*Message, error) {
	return p.Sign(Message{Confirmation: &Confirmation{Deals: listHashes(result.deals), Stage: stage}})
}

// ComputeShares returns the firm's shares of the key of result.
func (p *Party) ComputeShares(result *Result) ([]keys.Share, error) {
	indexes := p.ceremony.ListShareIndexes(p.Firm)
	terms := make([][]*bls.SecretKey, len(indexes))
	for _, deal := range result.deals {
		values, err := p.openShares(deal)
		if err != nil {
			return nil, fmt.Errorf("firm %d dealt invalid shares to firm %d, which must run review and send that file to every firm: %w", deal.dealer, p.Firm, err)
		}
		for offset, value := range values {
			terms[offset] = append(terms[offset], value)
		}
	}
	shares := make([]keys.Share, len(indexes))
	for offset, index := range indexes {
		secret, err := bls.SumSecretKeys(terms[offset])
		if err != nil {
			return nil, fmt.Errorf("share %d: %w", index, err)
		}
		shares[offset] = keys.Share{Index: index, Secret: secret}
	}
	return shares, nil
}
