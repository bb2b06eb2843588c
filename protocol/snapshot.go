package protocol

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ValidatorKeys are a validator's public keys.
type ValidatorKeys struct {
	Signing   PublicKey    `json:"signing_key"`   // Ed25519: priorities, committee votes and batches
	VRF       PublicKey    `json:"vrf_key"`       // sortition
	Transport PublicKey    `json:"transport_key"` // X25519: the Noise static key
	BLS       BLSPublicKey `json:"bls_key"`       // prepare, commit and timeout votes
}

// Code implements codec.Message.
func (k *ValidatorKeys) Code(c *codec.Coder) {
	c.Fixed(k.Signing[:])
	c.Fixed(k.VRF[:])
	c.Fixed(k.Transport[:])
	c.Fixed(k.BLS[:])
}

// DigestPossession returns the message of a proof of possession of k.BLS.
func (k *ValidatorKeys) DigestPossession(networkName string) Hash {
	return NewPreGenesisNetwork(networkName).DigestMessage("possession", k)
}

// Validator is one member of a snapshot.
type Validator struct {
	ID    ValidatorID   `json:"id"`
	Firm  FirmID        `json:"firm"`
	Stake uint64        `json:"stake"`
	Keys  ValidatorKeys `json:"keys"`
}

// Code implements codec.Message.
func (v *Validator) Code(c *codec.Coder) {
	codec.Uint16(c, &v.ID)
	codec.Uint16(c, &v.Firm)
	codec.Uint64(c, &v.Stake)
	v.Keys.Code(c)
}

// BeaconKey is the public side of the threshold key that signs epoch seeds.
type BeaconKey struct {
	// Commitments are the coefficients of the sharing polynomial in G2. The first is the public key,
	// and their count is the threshold.
	Commitments []BLSPublicKey `json:"commitments"`
	// ShareFirms has the holder of each share. Share i is the polynomial's value at i+1.
	ShareFirms []FirmID `json:"share_firms"`
}

// Threshold returns the number of shares that a seed needs.
func (k *BeaconKey) Threshold() int { return len(k.Commitments) }

// IsEqual reports whether other has the same key and share holders.
func (k *BeaconKey) IsEqual(other *BeaconKey) bool {
	return slices.Equal(k.Commitments, other.Commitments) && slices.Equal(k.ShareFirms, other.ShareFirms)
}

// Code implements codec.Message.
func (k *BeaconKey) Code(c *codec.Coder) {
	codec.List(c, "beacon commitments", &k.Commitments, MaxBeaconShares, func(key *BLSPublicKey, c *codec.Coder) { c.Fixed(key[:]) })
	codec.List(c, "beacon shares", &k.ShareFirms, MaxBeaconShares, func(firm *FirmID, c *codec.Coder) { codec.Uint16(c, firm) })
}

// Snapshot is the stake table of an epoch. It does not name its epoch, so epochs with the same
// validators and beacon key have the same snapshot hash. A Snapshot is immutable.
type Snapshot struct {
	Validators []Validator `json:"validators"` // in strictly ascending ID order, each with stake above 0
	Beacon     BeaconKey   `json:"beacon"`
}

// Code implements codec.Message.
func (s *Snapshot) Code(c *codec.Coder) {
	c.Version("snapshot", FormatVersion)
	codec.List(c, "validators", &s.Validators, MaxValidators, (*Validator).Code)
	s.Beacon.Code(c)
}

// Hash returns the value of Header.SnapshotHash.
func (s *Snapshot) Hash(network Network) Hash { return network.DigestMessage("snapshot", s) }

// SumFirmStakes returns the stake of each firm that has a validator.
func (s *Snapshot) SumFirmStakes() map[FirmID]uint64 {
	stakes := make(map[FirmID]uint64)
	for index := range s.Validators {
		stakes[s.Validators[index].Firm] += s.Validators[index].Stake
	}
	return stakes
}
