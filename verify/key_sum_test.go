package verify_test

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Keys 0 and 1 cancel inside a group, and keys 2 and 5 across two.
func TestCachedKeySumsEqualThePlainSumOfEverySubset(t *testing.T) {
	var secrets []*bls.SecretKey
	for index := range byte(9) {
		secrets = append(secrets, bls.DeriveKey([32]byte{index}))
	}
	secrets[1], secrets[5] = secrets[0].Negate(), secrets[2].Negate()
	snapshot := &protocol.Snapshot{Beacon: protocol.BeaconKey{Commitments: make([]protocol.BLSPublicKey, 1), ShareFirms: make([]protocol.FirmID, 1)}}
	for index, secret := range secrets {
		snapshot.Validators = append(snapshot.Validators, protocol.Validator{ID: protocol.ValidatorID(2 * index), Stake: 1, Keys: protocol.ValidatorKeys{BLS: secret.PublicKey()}})
	}
	set, err := verify.NewValidatorSet(protocol.Network{}, snapshot, nil)
	require.NoError(t, err)
	for mask := range 1 << len(secrets) {
		var signers protocol.Bitmap
		var keys []*bls.PublicKey
		for index, validator := range snapshot.Validators {
			if mask>>index&1 == 1 {
				key, err := set.GetVoteKey(validator.ID)
				require.NoError(t, err)
				signers.Add(validator.ID)
				keys = append(keys, key)
			}
		}
		sum, err := set.SumVoteKeys(signers)
		require.NoError(t, err)
		if expected := bls.SumPublicKeys(keys).Compress(); sum.Compress() != expected {
			t.Fatalf("the sum of subset %09b is %x, expected %x", mask, sum.Compress(), expected)
		}
	}
}
