// Package beacon combines threshold signature shares into an epoch's seed.
//
// A Collector is a pure state machine. Package consensus decides when shares are released and where
// they are sent.
package beacon

import (
	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Cryptography holds the operations under one beacon key.
type Cryptography interface {
	// SignShares signs digest with each share of the local firm, in ascending share order.
	SignShares(digest protocol.Hash) []protocol.BLSSignature
	// VerifyShare reports whether share is valid for digest.
	VerifyShare(digest protocol.Hash, share bls.SignatureShare) bool
	// RecoverSeed interpolates shares without verifying them.
	RecoverSeed(shares []bls.SignatureShare) (protocol.BLSSignature, error)
	// VerifySeed reports whether signature is the threshold signature on digest.
	VerifySeed(digest protocol.Hash, signature protocol.BLSSignature) bool
}

// submission is one validator's copy of its firm's signature shares.
type submission struct {
	signatures []protocol.BLSSignature
	isVerified bool
}

type firmShares struct {
	indexes []int
	// submissions[0] is in use. The others replace it if it is invalid, because one faulty validator
	// must not disable its firm's shares.
	submissions []submission
}

// Collector obtains the seed of one epoch. It stores at most one submission for each validator.
type Collector struct {
	cryptography Cryptography
	digest       protocol.Hash
	threshold    int
	firmsByID    map[protocol.FirmID]*firmShares
	firms        []*firmShares
	senders      protocol.Bitmap
	shareCount   int
	seed         *protocol.BLSSignature
}

// NewCollector returns a Collector for the threshold signature on digest under key.
func NewCollector(cryptography Cryptography, key *protocol.BeaconKey, digest protocol.Hash) *Collector {
	c := &Collector{cryptography: cryptography, digest: digest, threshold: key.Threshold(), firmsByID: make(map[protocol.FirmID]*firmShares)}
	for index, id := range key.ShareFirms {
		firm := c.firmsByID[id]
		if firm == nil {
			firm = new(firmShares)
			c.firmsByID[id] = firm
			c.firms = append(c.firms, firm)
		}
		firm.indexes = append(firm.indexes, index)
	}
	return c
}

// GetSeed returns the verified seed signature, or nil.
func (c *Collector) GetSeed() *protocol.BLSSignature { return c.seed }

// GetShareCount returns the number of distinct shares held that are not known to be invalid.
func (c *Collector) GetShareCount() int { return c.shareCount }

// SignShares returns the local firm's signature shares.
func (c *Collector) SignShares() []protocol.BLSSignature { return c.cryptography.SignShares(c.digest) }

// AddSeed adopts a seed signature that a peer recovered, and reports whether it is valid.
func (c *Collector) AddSeed(signature protocol.BLSSignature) bool {
	if c.seed != nil {
		return *c.seed == signature
	}
	if !c.cryptography.VerifySeed(c.digest, signature) {
		return false
	}
	c.seed = &signature
	c.firms, c.firmsByID = nil, nil
	return true
}

// AddShares records the shares that sender signed for its firm, and reports whether this call recovered
// the seed. The transport must have authenticated sender. Shares are verified one by one only if their
// interpolation is invalid.
func (c *Collector) AddShares(sender *protocol.Validator, signatures []protocol.BLSSignature) bool {
	firm := c.firmsByID[sender.Firm]
	if firm == nil || len(signatures) != len(firm.indexes) || c.senders.Contains(sender.ID) {
		return false
	}
	c.senders.Add(sender.ID)
	if len(firm.submissions) == 0 {
		c.shareCount += len(firm.indexes)
	}
	firm.submissions = append(firm.submissions, submission{signatures: signatures})
	if c.shareCount < c.threshold {
		return false
	}
	if c.recoverSeed() {
		return true
	}
	for _, firm := range c.firms {
		c.dropInvalidSubmissions(firm)
	}
	return c.shareCount >= c.threshold && c.recoverSeed()
}

func (c *Collector) recoverSeed() bool {
	shares := make([]bls.SignatureShare, 0, c.shareCount)
	for _, firm := range c.firms {
		if len(firm.submissions) > 0 {
			shares = append(shares, firm.listShares()...)
		}
	}
	signature, err := c.cryptography.RecoverSeed(shares[:c.threshold])
	return err == nil && c.AddSeed(signature)
}

// dropInvalidSubmissions leaves firm with a verified first submission, or with none.
func (c *Collector) dropInvalidSubmissions(firm *firmShares) {
	for len(firm.submissions) > 0 && !firm.submissions[0].isVerified {
		if c.verifyShares(firm.listShares()) {
			firm.submissions[0].isVerified = true
		} else if firm.submissions = firm.submissions[1:]; len(firm.submissions) == 0 {
			c.shareCount -= len(firm.indexes)
		}
	}
}

func (c *Collector) verifyShares(shares []bls.SignatureShare) bool {
	for _, share := range shares {
		if !c.cryptography.VerifyShare(c.digest, share) {
			return false
		}
	}
	return true
}

func (f *firmShares) listShares() []bls.SignatureShare {
	shares := make([]bls.SignatureShare, len(f.indexes))
	for offset, index := range f.indexes {
		shares[offset] = bls.SignatureShare{Index: index, Signature: f.submissions[0].signatures[offset]}
	}
	return shares
}
