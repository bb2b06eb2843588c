package verify_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

type genesisCase struct {
	name  string
	cause verify.Cause
	alter func(*protocol.Genesis)
}

func runGenesisCases(t *testing.T, cases []genesisCase) {
	for _, genesisCase := range cases {
		t.Run(genesisCase.name, func(t *testing.T) {
			genesis := copyThroughJSON(t, getSample().Genesis)
			genesisCase.alter(genesis)
			if genesis.State != nil {
				genesis.StateHash = genesis.State.Hash()
			}
			requireCause(t, verify.CheckGenesis(genesis), genesisCase.cause)
		})
	}
}

func TestGenesisRejectsMissingOrMismatchedProofOfPossession(t *testing.T) {
	registry := getSample().GetRegistry(0)
	runGenesisCases(t, []genesisCase{
		{"valid", "", func(*protocol.Genesis) {}},
		{"missing", verify.ErrInvalidPossession, func(g *protocol.Genesis) { g.State.Registrations[3].Possession = protocol.BLSSignature{} }},
		{"of another validator", verify.ErrInvalidPossession, func(g *protocol.Genesis) { g.State.Registrations[3] = g.State.Registrations[2] }},
		{"of another network", verify.ErrInvalidPossession, func(g *protocol.Genesis) { g.Parameters.NetworkName = "other" }},
		{"of other keys", verify.ErrInvalidPossession, func(g *protocol.Genesis) {
			g.Snapshot.Validators[3].Keys.VRF = chaintest.DeriveSecrets("other").Public.VRF
		}},
		{"in the signature domain", verify.ErrInvalidPossession, func(g *protocol.Genesis) {
			g.State.Registrations[3].Possession = registry.Secrets[3].BLS.Sign(g.Snapshot.Validators[3].Keys.DigestPossession(g.Parameters.NetworkName))
		}},
	})
}

func TestGenesisRejectsRogueKeyThatForgesQuorum(t *testing.T) {
	genesis := copyThroughJSON(t, getSample().Genesis)
	secret := bls.DeriveKey([32]byte{1})
	rogueKey, err := bls.ParsePublicKey(secret.PublicKey())
	require.NoError(t, err)
	quorum := protocol.StakeQuorum{Signature: secret.Sign(protocol.Hash{1})}
	for id := range protocol.ValidatorID(6) {
		key, err := bls.ParsePublicKey(genesis.Snapshot.Validators[id].Keys.BLS)
		require.NoError(t, err)
		rogueKey = rogueKey.Subtract(key)
		quorum.Signers.Add(id)
	}
	quorum.Signers.Add(6)
	keys := &genesis.Snapshot.Validators[6].Keys
	keys.BLS = rogueKey.Compress()
	genesis.State.Registrations[6].Possession = secret.ProvePossession(keys.DigestPossession(genesis.Parameters.NetworkName))
	genesis.StateHash = genesis.State.Hash()

	// The key does forge a quorum, so only the check at registration prevents it.
	set, err := verify.NewValidatorSet(genesis.Hash(), &genesis.Snapshot, nil)
	require.NoError(t, err)
	require.NoError(t, verify.VerifyStakeQuorum(set, protocol.Hash{1}, &quorum))
	requireCause(t, verify.CheckGenesis(genesis), verify.ErrInvalidPossession)
}

func TestGenesisRejectsInvalidContent(t *testing.T) {
	smallOrder := chaintest.SmallOrderEncodings[2]
	runGenesisCases(t, []genesisCase{
		{"public copy", "", func(g *protocol.Genesis) { g.State = nil }},
		{"format version", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.FormatVersion = 2 }},
		{"threshold of half", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.Parameters.CommitteeThreshold = 50 }},
		{"no validator", verify.ErrInvalidSnapshot, func(g *protocol.Genesis) { g.Snapshot.Validators = nil }},
		{"repeated ID", verify.ErrInvalidSnapshot, func(g *protocol.Genesis) { g.Snapshot.Validators[1].ID = 0 }},
		{"ID above the limit", verify.ErrInvalidSnapshot, func(g *protocol.Genesis) { g.Snapshot.Validators[6].ID = protocol.MaxValidators }},
		{"gap in IDs", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.Snapshot.Validators[6].ID = 7 }},
		{"zero stake", verify.ErrInvalidSnapshot, func(g *protocol.Genesis) { g.Snapshot.Validators[6].Stake = 0 }},
		{"overflowing stake", verify.ErrInvalidSnapshot, func(g *protocol.Genesis) { g.Snapshot.Validators[6].Stake = 1<<64 - 1 }},
		{"no beacon key", verify.ErrInvalidSnapshot, func(g *protocol.Genesis) { g.Snapshot.Beacon.Commitments = nil }},
		{"low beacon threshold", verify.ErrBeaconBound, func(g *protocol.Genesis) { g.Snapshot.Beacon.Commitments = g.Snapshot.Beacon.Commitments[:2] }},
		{"identity beacon key", verify.ErrInvalidKey, func(g *protocol.Genesis) { g.Snapshot.Beacon.Commitments[0] = protocol.BLSPublicKey{0xc0} }},
		{"identity BLS key", verify.ErrInvalidKey, func(g *protocol.Genesis) { g.Snapshot.Validators[1].Keys.BLS = protocol.BLSPublicKey{0xc0} }},
		{"small-order signing key", verify.ErrInvalidKey, func(g *protocol.Genesis) { g.Snapshot.Validators[1].Keys.Signing = smallOrder }},
		{"small-order VRF key in public copy", verify.ErrInvalidKey, func(g *protocol.Genesis) { g.State, g.Snapshot.Validators[1].Keys.VRF = nil, smallOrder }},
		{"small-order transport key", verify.ErrInvalidKey, func(g *protocol.Genesis) { g.Snapshot.Validators[1].Keys.Transport = protocol.PublicKey{} }},
		{"small-order firm key", verify.ErrInvalidKey, func(g *protocol.Genesis) { g.State.Firms[1].Keys[0].PublicKey = smallOrder }},
		{"unknown key role", verify.ErrInvalidKey, func(g *protocol.Genesis) { g.State.Firms[1].Keys[0].Role = 4 }},
		{"copied validator", verify.ErrDuplicateKey, func(g *protocol.Genesis) {
			g.Snapshot.Validators[1].Keys, g.State.Registrations[1] = g.Snapshot.Validators[0].Keys, g.State.Registrations[0]
		}},
		{"validator key as firm key", verify.ErrDuplicateKey, func(g *protocol.Genesis) { g.State.Firms[1].Keys[0].PublicKey = g.Snapshot.Validators[0].Keys.Signing }},
		{"no administration key", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.State.Firms[1].Keys = g.State.Firms[1].Keys[:1] }},
		{"unknown firm", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.State.Firms, g.State.Accounts = g.State.Firms[:4], nil }},
		{"missing registration", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.State.Registrations = g.State.Registrations[1:] }},
		{"overlapping accounts", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.State.Accounts[1].First = protocol.NewAccountID(0, 9) }},
		{"accounts past the firm's range", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.State.Accounts[4].First += protocol.MaxAccountNumber }},
		{"negative balance", verify.ErrInvalidGenesis, func(g *protocol.Genesis) { g.State.Accounts[1].Balance = -1 }},
	})
}

func TestBeaconBoundsMatchExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	outcomeCounts := map[bool]int{}
	for range 5000 {
		firmCount := 1 + random.IntN(7)
		stakes, shares := map[protocol.FirmID]uint64{}, make([]int, firmCount)
		var beacon protocol.BeaconKey
		var totalStake uint64
		for firm := range protocol.FirmID(firmCount) {
			// A firm that has left keeps its shares and has no stake.
			if stake := random.Uint64N(5); stake > 0 || firm == 0 {
				stakes[firm] = max(stake, 1)
			}
			totalStake += stakes[firm]
			for shares[firm] < int(stakes[firm])+random.IntN(3)-1 || len(beacon.ShareFirms) == 0 {
				shares[firm]++
				beacon.ShareFirms = append(beacon.ShareFirms, firm)
			}
		}
		beacon.Commitments = make([]protocol.BLSPublicKey, 1+random.IntN(len(beacon.ShareFirms)))
		isWithinBounds := true
		for subset := range 1 << firmCount {
			stake, shareCount := uint64(0), 0
			for firm := range firmCount {
				if subset>>firm&1 == 1 {
					stake, shareCount = stake+stakes[protocol.FirmID(firm)], shareCount+shares[firm]
				}
			}
			if reaches := shareCount >= beacon.Threshold(); (reaches && 3*stake <= totalStake) || (!reaches && 3*stake > 2*totalStake) {
				isWithinBounds = false
			}
		}
		outcomeCounts[isWithinBounds]++
		if err := verify.CheckBeaconBounds(&beacon, stakes); errors.Is(err, verify.ErrBeaconBound) == isWithinBounds {
			t.Fatalf("stakes %v, shares %v, threshold %d: error is %v", stakes, shares, beacon.Threshold(), err)
		}
	}
	if min(outcomeCounts[true], outcomeCounts[false]) < 500 {
		t.Errorf("outcomes %v do not cover both results", outcomeCounts)
	}
}

func TestAggregateVerifiesForEverySubsetAfterKeyRotation(t *testing.T) {
	sample, digest := getSample(), protocol.Hash{1}
	previous, err := verify.NewValidatorSet(sample.Network, sample.GetRegistry(1).Snapshot, nil)
	require.NoError(t, err)
	everyone := sample.GetRegistry(1).SignAggregate(digest, 0, 1, 2, 3, 4, 5, 6)
	require.NoError(t, verify.VerifyStakeQuorum(previous, digest, &everyone))

	registry := sample.GetRegistry(2)
	set, err := verify.NewValidatorSet(sample.Network, registry.Snapshot, previous)
	require.NoError(t, err)
	for subset := 1; subset < 1<<set.Len(); subset++ {
		var signers []protocol.ValidatorID
		for index, validator := range set.Validators() {
			if subset>>index&1 == 1 {
				signers = append(signers, validator.ID)
			}
		}
		aggregate := registry.SignAggregate(digest, signers...)
		require.NoError(t, verify.VerifyAggregate(set, digest, &aggregate))
	}
	requireCause(t, verify.VerifyAggregate(set, digest, &protocol.StakeQuorum{Signature: protocol.BLSSignature{0xc0}}), verify.ErrInsufficientStake)
}

func TestOutsideVerifierFollowsZIP215(t *testing.T) {
	sample := getSample()
	header := &sample.Records[0].Header
	digest := sample.Network.DigestCommitteeVote(1, 0, 0, header.Parent, header.Hash(sample.Network))
	voter := sample.Records[0].Certificate.Committee.Votes[0].Validator
	for _, vector := range chaintest.BuildSignatureCases(fmt.Sprintf("validator %d version 0 signing", voter), digest) {
		record := copyThroughJSON(t, sample.Records[0])
		record.Certificate.Committee.Votes[0].Signature = vector.Signature
		if err := newChain(t, sample).Append(record); (err == nil) != vector.IsValid {
			t.Errorf("%s: error is %v, expected validity %t", vector.Name, err, vector.IsValid)
		}
	}
}

func FuzzCheckGenesis(f *testing.F) {
	registry := chaintest.NewRegistry(1, []chaintest.Member{{Stake: 1}})
	data, err := json.Marshal(registry.BuildGenesis(protocol.NewParameters("fuzz")))
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if genesis, err := protocol.ParseGenesis(data); err == nil && verify.CheckGenesis(genesis) == nil {
			_, err = verify.NewChain(genesis)
			require.NoError(t, err)
		}
	})
}
