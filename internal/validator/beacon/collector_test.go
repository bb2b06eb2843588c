package beacon_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/validator/beacon"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// network has 8 firms with 2 validators each: validators i and i+8 belong to firm i.
type network struct {
	set    *verify.ValidatorSet
	keys   beacon.Cryptography
	digest protocol.Hash
	shares [][]protocol.BLSSignature
}

func newNetwork(t *testing.T) *network {
	spec := devnet.NewSpec(8)
	spec.Seed, spec.Validators = 1, append(spec.Validators, spec.Validators...)
	for index := range spec.Validators {
		spec.Validators[index].Address = fmt.Sprintf("127.0.0.1:%d", 1000+index)
	}
	generated, err := devnet.Generate(spec)
	if err != nil {
		t.Fatal(err)
	}
	n := &network{digest: generated.Genesis.Hash().DigestSeedMessage(0, protocol.Hash{})}
	if n.set, err = verify.NewValidatorSet(generated.Genesis.Hash(), &generated.Genesis.Snapshot, nil); err != nil {
		t.Fatal(err)
	}
	for _, validator := range n.set.Validators() {
		n.keys = consensus.NewKeyring(spec.Parameters, n.set, generated.BuildKeyDirectory(validator.ID))
		n.shares = append(n.shares, n.keys.SignShares(n.digest))
	}
	return n
}

func (n *network) newCollector() *beacon.Collector {
	return beacon.NewCollector(n.keys, &n.set.Snapshot().Beacon, n.digest)
}

func TestSeedNeedsOverOneThirdAndIsUnique(t *testing.T) {
	n := newNetwork(t)
	firmStakes := n.set.Snapshot().SumFirmStakes()
	seeds := make(map[protocol.BLSSignature]bool)
	for seed := range uint64(10) {
		collector := n.newCollector()
		var stake uint64
		for _, firm := range rand.New(rand.NewPCG(seed, 0)).Perm(8) {
			stake += firmStakes[protocol.FirmID(firm)]
			for _, id := range []int{firm, firm + 8, firm} {
				collector.AddShares(&n.set.Validators()[id], n.shares[id])
			}
			if hasSeed := collector.GetSeed() != nil; hasSeed && 3*stake <= n.set.TotalStake() || !hasSeed && 3*stake > 2*n.set.TotalStake() {
				t.Fatalf("firms with %d of %d stake have a seed: %v", stake, n.set.TotalStake(), hasSeed)
			}
		}
		if err := verify.VerifySeed(n.set, 0, protocol.Hash{}, *collector.GetSeed()); err != nil {
			t.Fatal(err)
		}
		seeds[*collector.GetSeed()] = true
	}
	if len(seeds) != 1 {
		t.Errorf("different subsets of shares gave %d seeds, expected 1", len(seeds))
	}
}

func TestInvalidSharesDoNotDisableTheirFirm(t *testing.T) {
	n := newNetwork(t)
	collector := n.newCollector()
	for id, validator := range n.set.Validators() {
		shares := slices.Clone(n.shares[id])
		if id < 8 && len(shares) > 0 {
			shares[0] = [...]protocol.BLSSignature{{}, n.shares[0][0]}[min(id, 1)]
		}
		if collector.AddShares(&validator, shares) && id < 8 {
			t.Fatal("invalid shares gave a seed")
		}
	}
	if collector.GetSeed() == nil {
		t.Error("the valid copies of the shares gave no seed")
	}
}

func TestInvalidSeedIsRejected(t *testing.T) {
	n := newNetwork(t)
	collector := n.newCollector()
	for _, signature := range []protocol.BLSSignature{{}, {0xc0}, n.shares[0][0]} {
		if collector.AddSeed(signature) || collector.GetSeed() != nil {
			t.Errorf("%x is accepted as the seed", signature)
		}
	}
}
