package launch

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const testNetworkName = "test"

type testFirm struct {
	Member
	signer    ed25519.PrivateKey
	validator *keys.Validator
}

func newTestFirm(t testing.TB, seed byte) *testFirm {
	random := rand.NewChaCha8([32]byte{seed})
	signer, err := keys.GenerateSigner(random)
	require.NoError(t, err)
	validator, err := keys.GenerateValidator(random)
	require.NoError(t, err)
	firm := &testFirm{signer: signer, validator: validator, Member: Member{
		NetworkName: testNetworkName, Name: fmt.Sprint("firm-", seed),
		Keys:       []protocol.FirmKey{{Role: protocol.RoleAdministration, PublicKey: keys.GetPublicKey(signer)}},
		Validators: []Validator{{Stake: 10 + uint64(seed), Address: "127.0.0.1:7401", Registration: validator.BuildRegistration(testNetworkName)}},
		Accounts:   []Accounts{{First: 5, Count: 2, Currency: devnet.Currency, Balance: 100}},
	}}
	require.NoError(t, firm.Sign(signer))
	return firm
}

func assembleFirms(t testing.TB, firms ...*testFirm) (*MemberList, error) {
	var paths []string
	for _, firm := range firms {
		path := filepath.Join(t.TempDir(), "member.json")
		require.NoError(t, keys.EnsureJSON(path, &firm.Member, keys.PublicMode))
		paths = append(paths, path)
	}
	return Assemble(protocol.NewParameters(testNetworkName), paths)
}

func requireValidGenesis(t *testing.T, list *MemberList) {
	t.Helper()
	beacon, _, err := devnet.DealBeaconKey(list.BuildGenesis(protocol.BeaconKey{}).Snapshot.SumFirmStakes(), rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	require.NoError(t, verify.CheckGenesis(list.BuildGenesis(beacon)))
}

func TestListDoesNotDependOnOrderOrRepeatedFiles(t *testing.T) {
	a, b, c := newTestFirm(t, 1), newTestFirm(t, 2), newTestFirm(t, 3)
	first, err := assembleFirms(t, a, b, c)
	require.NoError(t, err)
	second, err := assembleFirms(t, c, a, b, a)
	require.NoError(t, err)
	if first.Hash() != second.Hash() {
		t.Errorf("list hashes are %s and %s, expected equal", first.Hash(), second.Hash())
	}
	requireValidGenesis(t, first)
	if second.Parameters.EpochRounds++; first.Hash() == second.Hash() {
		t.Error("the list hash does not cover the parameters")
	}
}

func TestInvalidMemberFileIsNamedAndGivesNoList(t *testing.T) {
	other := newTestFirm(t, 9)
	for _, test := range []struct {
		name, expected string
		alter          func(firm *testFirm)
	}{
		{"missing proof of possession", "possession", func(f *testFirm) { f.Validators[0].Possession = protocol.BLSSignature{} }},
		{"proof of possession of another key", "possession", func(f *testFirm) { f.Validators[0].Possession = other.Validators[0].Possession }},
		{"proof of possession for another network", "possession", func(f *testFirm) { f.Validators[0].Registration = f.validator.BuildRegistration("other") }},
		{"BLS key whose secret is unknown", "possession", func(f *testFirm) { f.Validators[0].Keys.BLS = other.Validators[0].Keys.BLS }},
		{"another network", `network "other"`, func(f *testFirm) { f.NetworkName = "other" }},
		{"signed by another key", "signature is invalid", func(f *testFirm) { f.signer = other.signer }},
		{"no administration key", "no administration key", func(f *testFirm) { f.Keys[0].Role = protocol.RolePayment }},
		{"one key in two roles", "twice", func(f *testFirm) {
			f.Keys = append(f.Keys, protocol.FirmKey{Role: protocol.RolePayment, PublicKey: f.Keys[0].PublicKey})
		}},
		{"control character", "not printable", func(f *testFirm) { f.Name += "\x1b[2J" }},
		{"zero stake", "stake 0", func(f *testFirm) { f.Validators[0].Stake = 0 }},
		{"address without port", "host:port", func(f *testFirm) { f.Validators[0].Address = "127.0.0.1" }},
		{"overlapping accounts", "overlaps", func(f *testFirm) { f.Accounts = append(f.Accounts, f.Accounts[0]) }},
		{"accounts of the next firm", "ends above", func(f *testFirm) { f.Accounts[0].First = protocol.MaxAccountNumber }},
		{"negative balance", "negative", func(f *testFirm) { f.Accounts[0].Balance = -1 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			faulty := newTestFirm(t, 2)
			test.alter(faulty)
			require.NoError(t, faulty.Sign(faulty.signer))
			_, err := assembleFirms(t, newTestFirm(t, 1), faulty, newTestFirm(t, 3))
			if _, cause, _ := strings.Cut(fmt.Sprint(err), "member.json"); !strings.Contains(cause, "firm-2") || !strings.Contains(cause, test.expected) {
				t.Errorf("error is %v, expected firm-2 and %q", err, test.expected)
			}
			list := require.Value(assembleFirms(t, newTestFirm(t, 1), newTestFirm(t, 3)))
			list.Members = slices.Insert(list.Members, 1, faulty.Member)
			data, err := json.Marshal(list)
			require.NoError(t, err)
			if _, err := ParseMemberList(data); err == nil {
				t.Error("a member list that contains the invalid file was accepted")
			}
		})
	}
}

func TestCopiedKeyNamesBothFirms(t *testing.T) {
	owner, copier := newTestFirm(t, 1), newTestFirm(t, 2)
	copier.Validators = owner.Validators
	require.NoError(t, copier.Sign(copier.signer))
	if _, err := assembleFirms(t, owner, copier); !errors.Is(err, verify.ErrDuplicateKey) || !strings.Contains(err.Error(), `"firm-1" and "firm-2"`) {
		t.Errorf("got %v, expected a duplicate key of firm-1 and firm-2", err)
	}
}

func TestTwoVersionsOfAMemberFileAreNamed(t *testing.T) {
	original, corrected := newTestFirm(t, 1), newTestFirm(t, 1)
	corrected.Validators[0].Stake++
	require.NoError(t, corrected.Sign(corrected.signer))
	if _, err := assembleFirms(t, original, newTestFirm(t, 2), corrected); strings.Count(fmt.Sprint(err), "member.json") != 2 {
		t.Errorf("error is %v, expected the paths of both files", err)
	}
}

// FuzzMemberFile signs each input, as its firm could. An accepted member must give a valid genesis.
func FuzzMemberFile(f *testing.F) {
	firm := newTestFirm(f, 1)
	list, err := assembleFirms(f, firm)
	require.NoError(f, err)
	for _, seed := range []any{firm.Member, list} {
		data, err := json.Marshal(seed)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseMember(testNetworkName, data)
		if parsed, err := ParseMemberList(data); err == nil {
			requireValidGenesis(t, parsed)
		}
		var member Member
		if json.Unmarshal(data, &member) == nil && member.Sign(firm.signer) == nil && member.Check(testNetworkName) == nil && len(member.Validators) > 0 {
			requireValidGenesis(t, &MemberList{Parameters: list.Parameters, Members: []Member{member}})
		}
	})
}
