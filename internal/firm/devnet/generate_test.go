package devnet

import (
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func generateNetwork(t testing.TB, validatorCount int, seed uint64) *Network {
	t.Helper()
	spec := NewSpec(validatorCount)
	spec.Seed = seed
	network, err := Generate(spec)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestGenesisIsValidAndNoFirmHasAThirdOfStake(t *testing.T) {
	for _, validatorCount := range []int{1, 2, 3, 4, 5, 7, 16, 61, 130} {
		genesis := generateNetwork(t, validatorCount, 1).Genesis
		if err := verify.CheckGenesis(genesis); err != nil {
			t.Errorf("%d validators: %v", validatorCount, err)
		}
		stakes := genesis.Snapshot.SumFirmStakes()
		var totalStake uint64
		for _, stake := range stakes {
			totalStake += stake
		}
		for firm, stake := range stakes {
			if validatorCount >= 4 && 3*stake >= totalStake {
				t.Errorf("%d validators: firm %d has stake %d of %d", validatorCount, firm, stake, totalStake)
			}
		}
	}
}

func TestSeedDeterminesGenesis(t *testing.T) {
	getHash := func(seed uint64) protocol.Network { return generateNetwork(t, 5, seed).Genesis.Hash() }
	if first, repeated, other := getHash(1), getHash(1), getHash(2); first != repeated || first == other {
		t.Errorf("seeds 1, 1 and 2 gave genesis hashes %s, %s and %s", first, repeated, other)
	}
	if first, second := getHash(0), getHash(0); first == second {
		t.Error("two networks without a seed have the same genesis hash")
	}
}

func TestKeyDirectoriesSignTheEpochSeed(t *testing.T) {
	network := generateNetwork(t, 7, 1)
	snapshot := &network.Genesis.Snapshot
	digest := network.Genesis.Hash().DigestSeedMessage(0, protocol.Hash{})
	var signatures []bls.SignatureShare
	for _, validator := range snapshot.Validators {
		path := filepath.Join(t.TempDir(), "keys")
		if err := network.WriteKeyDirectory(path, validator.ID); err != nil {
			t.Fatal(err)
		}
		directory, err := keys.LoadDirectory(path)
		if err != nil || directory.Find(validator.Keys) == nil {
			t.Fatalf("validator %d is not in its key directory: %v", validator.ID, err)
		}
		for _, share := range directory.FindShares(&snapshot.Beacon) {
			signatures = append(signatures, bls.SignatureShare{Index: share.Index, Signature: share.Secret.Sign(digest)})
		}
	}
	seed, err := bls.Recover(signatures[len(signatures)-snapshot.Beacon.Threshold():])
	if err != nil {
		t.Fatal(err)
	}
	set, err := verify.NewValidatorSet(network.Genesis.Hash(), snapshot, nil)
	if err != nil {
		t.Fatal(err)
	}
	if err := verify.VerifySeed(set, 0, protocol.Hash{}, seed); err != nil {
		t.Error(err)
	}
}

func BenchmarkGenerate2000Validators(b *testing.B) {
	for b.Loop() {
		generateNetwork(b, 2000, 1)
	}
}
