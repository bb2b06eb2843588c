package verify

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// checkSnapshotLayout checks the counts, order and ranges that stake arithmetic relies on.
func checkSnapshotLayout(snapshot *protocol.Snapshot) (totalStake uint64, err error) {
	if snapshot == nil || len(snapshot.Validators) == 0 {
		return 0, ErrInvalidSnapshot.wrap("snapshot has no validator")
	}
	for index := range snapshot.Validators {
		validator := &snapshot.Validators[index]
		switch {
		case validator.ID >= protocol.MaxValidators:
			return 0, ErrInvalidSnapshot.wrap("validator ID is %d, expected below %d", validator.ID, protocol.MaxValidators)
		case index > 0 && validator.ID <= snapshot.Validators[index-1].ID:
			return 0, ErrInvalidSnapshot.wrap("validator %d follows %d, expected strictly ascending order", validator.ID, snapshot.Validators[index-1].ID)
		case validator.Stake == 0:
			return 0, ErrInvalidSnapshot.wrap("validator %d has stake 0", validator.ID)
		case validator.Stake > protocol.MaxTotalStake-totalStake:
			return 0, ErrInvalidSnapshot.wrap("stake %d of validator %d raises the total above %d", validator.Stake, validator.ID, protocol.MaxTotalStake)
		}
		totalStake += validator.Stake
	}
	return totalStake, checkBeaconLayout(&snapshot.Beacon)
}

func checkBeaconLayout(beacon *protocol.BeaconKey) error {
	if threshold, shareCount := beacon.Threshold(), len(beacon.ShareFirms); threshold < 1 || threshold > shareCount || shareCount > protocol.MaxBeaconShares {
		return ErrInvalidSnapshot.wrap("beacon threshold is %d of %d shares, expected 1 <= threshold <= shares <= %d", threshold, shareCount, protocol.MaxBeaconShares)
	}
	return nil
}

// CheckSnapshot checks the rules of snapshot that need no curve arithmetic: order, stake ranges, no
// repeated key, and the beacon bounds.
func CheckSnapshot(snapshot *protocol.Snapshot) error {
	if _, err := checkSnapshotLayout(snapshot); err != nil {
		return err
	}
	if _, err := collectValidatorKeys(snapshot); err != nil {
		return err
	}
	return CheckBeaconBounds(&snapshot.Beacon, snapshot.SumFirmStakes())
}

// keySet holds encoded keys of any type.
type keySet map[string]struct{}

func (s keySet) insertKey(key []byte) error {
	if _, exists := s[string(key)]; exists {
		return ErrDuplicateKey.wrap("key %x is registered twice", key)
	}
	s[string(key)] = struct{}{}
	return nil
}

func collectValidatorKeys(snapshot *protocol.Snapshot) (keySet, error) {
	seen := make(keySet, 4*len(snapshot.Validators))
	for index := range snapshot.Validators {
		keys := &snapshot.Validators[index].Keys
		for _, key := range [][]byte{keys.Signing[:], keys.VRF[:], keys.Transport[:], keys.BLS[:]} {
			if err := seen.insertKey(key); err != nil {
				return nil, fmt.Errorf("validator %d: %w", snapshot.Validators[index].ID, err)
			}
		}
	}
	return seen, nil
}

// CheckBeaconBounds checks that no set of firms with a third of stake or less reaches the threshold, and
// that every set with more than two thirds does. A share holder that is not in firmStakes has stake 0.
func CheckBeaconBounds(beacon *protocol.BeaconKey, firmStakes map[protocol.FirmID]uint64) error {
	if err := checkBeaconLayout(beacon); err != nil {
		return err
	}
	var totalStake uint64
	for _, stake := range firmStakes {
		totalStake += stake
	}
	threshold, shareCount := beacon.Threshold(), len(beacon.ShareFirms)
	minimumStakes := computeMinimumStakes(beacon.ShareFirms, firmStakes)
	if stake := minimumStakes[threshold]; 3*stake <= totalStake {
		return ErrBeaconBound.wrap("firms with stake %d of %d, a third or less, hold the threshold of %d shares", stake, totalStake, threshold)
	}
	if stake := minimumStakes[shareCount-threshold+1]; 3*stake < totalStake {
		return ErrBeaconBound.wrap("firms with stake %d of %d, more than two thirds, hold fewer than the threshold of %d shares", totalStake-stake, totalStake, threshold)
	}
	return nil
}

// computeMinimumStakes solves a 0/1 knapsack: element k of the result is the least stake of any set of
// firms that holds at least k shares.
func computeMinimumStakes(shareFirms []protocol.FirmID, firmStakes map[protocol.FirmID]uint64) []uint64 {
	const unreachable = math.MaxUint64 / 4
	firmShares := make(map[protocol.FirmID]int)
	minimumStakes := make([]uint64, len(shareFirms)+1)
	for index, firm := range shareFirms {
		firmShares[firm]++
		minimumStakes[index+1] = unreachable
	}
	for firm, shares := range firmShares {
		stake := firmStakes[firm]
		for count := len(shareFirms); count > 0; count-- {
			minimumStakes[count] = min(minimumStakes[count], minimumStakes[max(count-shares, 0)]+stake)
		}
	}
	return minimumStakes
}

// CheckBeaconKey checks the counts of beacon and validates each commitment.
func CheckBeaconKey(beacon *protocol.BeaconKey) error {
	if err := checkBeaconLayout(beacon); err != nil {
		return err
	}
	if _, err := bls.ParseThresholdKey(beacon.Commitments); err != nil {
		return ErrInvalidKey.wrap("beacon key: %w", err)
	}
	return nil
}

// CheckFirmKey checks the role and the point of key.
func CheckFirmKey(key protocol.FirmKey) error {
	if key.Role < protocol.RolePayment || key.Role > protocol.RoleAccess {
		return ErrInvalidKey.wrap("key %s has role %s", key.PublicKey, key.Role)
	}
	if err := signature.CheckPublicKey(key.PublicKey); err != nil {
		return ErrInvalidKey.wrap("%s key %s: %w", key.Role, key.PublicKey, err)
	}
	return nil
}

// CheckValidatorKeys checks that each of keys is a valid point.
func CheckValidatorKeys(keys *protocol.ValidatorKeys) error {
	_, err := parseValidatorKeys(keys)
	return err
}

func parseValidatorKeys(keys *protocol.ValidatorKeys) (*bls.PublicKey, error) {
	if err := signature.CheckPublicKey(keys.Signing); err != nil {
		return nil, ErrInvalidKey.wrap("signing_key: %w", err)
	}
	if err := signature.CheckPublicKey(keys.VRF); err != nil {
		return nil, ErrInvalidKey.wrap("vrf_key: %w", err)
	}
	if err := checkTransportKey(keys.Transport); err != nil {
		return nil, ErrInvalidKey.wrap("transport_key: %w", err)
	}
	key, err := bls.ParsePublicKey(keys.BLS)
	if err != nil {
		return nil, ErrInvalidKey.wrap("bls_key: %w", err)
	}
	return key, nil
}

// checkTransportKey rejects points of small order, for which X25519 fails with any private key. It also
// rejects the top bit, which X25519 ignores: it would give a registered key a second encoding.
func checkTransportKey(key protocol.PublicKey) error {
	if key[len(key)-1]&0x80 != 0 {
		return errors.New("the top bit is set, expected the canonical encoding")
	}
	public, err := ecdh.X25519().NewPublicKey(key[:])
	if err != nil {
		return err
	}
	private, err := ecdh.X25519().NewPrivateKey(key[:])
	if err != nil {
		return err
	}
	_, err = private.ECDH(public)
	return err
}

// CheckRegistration checks keys with CheckValidatorKeys, and then the proof of possession of the BLS key,
// without which one validator could choose a key that cancels the others in an aggregate.
func CheckRegistration(networkName string, keys *protocol.ValidatorKeys, possession protocol.BLSSignature) error {
	key, err := parseValidatorKeys(keys)
	if err != nil {
		return err
	}
	if !key.VerifyPossession(keys.DigestPossession(networkName), possession) {
		return ErrInvalidPossession.wrap("possession_proof does not verify for these keys on network %q", networkName)
	}
	return nil
}
