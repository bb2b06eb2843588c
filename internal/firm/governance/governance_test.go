package governance

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/launch"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

func newTestRegistry(t testing.TB) (*devnet.Network, *client.Registry) {
	spec := devnet.NewSpec(4)
	spec.Seed = 1
	network, err := devnet.Generate(spec)
	require.NoError(t, err)
	snapshot := &network.Genesis.Snapshot
	registry := &client.Registry{NextFirm: 4, NextValidator: 4, Beacon: snapshot.Beacon}
	for _, firm := range network.Genesis.State.Firms {
		registry.Firms = append(registry.Firms, client.RegistryFirm{Firm: firm, Stake: snapshot.SumFirmStakes()[firm.ID]})
	}
	for _, validator := range snapshot.Validators {
		registry.Validators = append(registry.Validators, client.RegistryValidator{Validator: validator})
	}
	return network, registry
}

// newCompleteProposal has one action of each governance type.
func newCompleteProposal(network *devnet.Network) *ProposalFile {
	account := protocol.NewAccountID(1, 2)
	return &ProposalFile{FormatVersion: 1, Network: network.Genesis.Hash(), Proposal: protocol.Proposal{
		Sequence: 3, Expiry: 1_800_000_000_000, Description: "review",
		Actions: []protocol.Action{
			{Type: protocol.ActionAdmitFirm, Firm: 4, Name: "Acme", FirmKeys: network.Genesis.State.Firms[0].Keys},
			{Type: protocol.ActionRemoveFirm, Firm: 1},
			{Type: protocol.ActionAddValidator, Validator: 4, Firm: 4, Stake: 5, Keys: network.Genesis.Snapshot.Validators[0].Keys, Address: "127.0.0.1:7401"},
			{Type: protocol.ActionRemoveValidator, Validator: 2},
			{Type: protocol.ActionSetStake, Validator: 3, Stake: 9},
			{Type: protocol.ActionSetBeaconKey, Beacon: network.Genesis.Snapshot.Beacon},
			{Type: protocol.ActionFund, Account: account, Currency: devnet.Currency, Amount: 7},
			{Type: protocol.ActionDefund, Account: account, Currency: devnet.Currency, Amount: 7},
			{Type: protocol.ActionSetCreditLimit, Account: account, Currency: devnet.Currency, Amount: 7},
			{Type: protocol.ActionSuspendFirm, Firm: 2},
			{Type: protocol.ActionResumeFirm, Firm: 2},
		},
	}}
}

func TestDescriptionShowsEverySignedByte(t *testing.T) {
	network, _ := newTestRegistry(t)
	file := newCompleteProposal(network)
	require.NoError(t, file.Check())
	describeWithoutDigest := func(file *ProposalFile) string {
		var text strings.Builder
		file.Describe(&text)
		return strings.ReplaceAll(text.String(), file.Digest().String(), "")
	}
	original, encoded, decodedCount := describeWithoutDigest(file), codec.Encode(&file.Proposal), 0
	for offset := range encoded {
		altered := &ProposalFile{Network: file.Network}
		data := slices.Clone(encoded)
		if data[offset] ^= 1; codec.Decode(data, &altered.Proposal) != nil {
			continue
		}
		if decodedCount++; describeWithoutDigest(altered) == original {
			t.Errorf("changing byte %d of the signed encoding does not change the description", offset)
		}
	}
	if decodedCount < len(encoded)/2 {
		t.Errorf("only %d of %d altered encodings decoded", decodedCount, len(encoded))
	}
}

func TestDescriptionCannotImitateAnAction(t *testing.T) {
	file := &ProposalFile{Proposal: protocol.Proposal{Description: "x\n  1. Resume firm 1\x1b[8m"}}
	var text strings.Builder
	if file.Describe(&text); strings.Contains(text.String(), "\n  1.") || strings.Contains(text.String(), "\x1b") {
		t.Errorf("description is not escaped:\n%s", text.String())
	}
}

func TestProposalWithUnsignedValueIsRefused(t *testing.T) {
	for action, expected := range map[string]string{
		`{"type":"remove_firm","firm":1,"name":"Acme"}`: "would not cover",
		`{"type":"remove_firm","firm":1,"note":"Acme"}`: "unknown field",
		`{"type":"set_address","validator":1}`:          "performs alone",
		``:                                              "no action",
	} {
		if _, err := ParseProposal([]byte(`{"format_version":1,"proposal":{"actions":[` + action + `]}}`)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("action %s gave %v, expected %q", action, err, expected)
		}
	}
}

func TestInvalidAndRepeatedApprovalsAddNoStake(t *testing.T) {
	network, registry := newTestRegistry(t)
	file, earlier := newCompleteProposal(network), newCompleteProposal(network)
	earlier.Proposal.Sequence--
	var paths []string
	addFile := func(approval *ApprovalFile, err error) {
		require.NoError(t, err)
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(len(paths))))
		require.NoError(t, keys.EnsureJSON(paths[len(paths)-1], approval, keys.PublicMode))
	}
	addFile(file.Approve(2, network.Firms[2].Administration))
	addFile(file.Approve(0, network.Firms[0].Administration))
	addFile(file.Approve(0, network.Firms[0].Administration))
	addFile(file.Approve(1, network.Firms[1].Payment))
	addFile(file.Approve(3, network.Firms[0].Administration))
	addFile(file.Approve(9, network.Firms[0].Administration))
	replayed, err := earlier.Approve(1, network.Firms[1].Administration)
	addFile(replayed, err)
	replayed.Digest = file.Digest()
	addFile(replayed, nil)
	tally := file.CollectApprovals(registry, &network.Genesis.Snapshot, paths)
	if expected := registry.Firms[0].Stake + registry.Firms[2].Stake; tally.ApprovedStake != expected || len(tally.Ignored) != 5 || len(tally.Approvals) != 2 || tally.Approvals[0].Firm != 0 {
		t.Errorf("tally is %+v, expected stake %d from firms 0 and 2, and 5 ignored files", tally, expected)
	}
}

func TestDraftAssignsIDsAndFindsBrokenBeaconBounds(t *testing.T) {
	_, registry := newTestRegistry(t)
	validator, err := keys.GenerateValidator(rand.NewChaCha8([32]byte{}))
	require.NoError(t, err)
	draft := NewDraft("devnet", registry)
	member := &launch.Member{Name: "Acme", Validators: []launch.Validator{{Stake: 3_000_000, Address: "127.0.0.1:7401", Registration: validator.BuildRegistration("other")}}}
	if err := NewDraft("devnet", registry).AddMember(member); !errors.Is(err, verify.ErrInvalidPossession) {
		t.Errorf("a proof of possession for another network gave %v", err)
	}
	member.Validators[0].Registration = validator.BuildRegistration("devnet")
	require.NoError(t, draft.AddMember(member))
	require.NoError(t, draft.Add(protocol.Action{Type: protocol.ActionRemoveFirm, Firm: 1}))
	if added := draft.Actions[1]; draft.Actions[0].Firm != 4 || added.Firm != 4 || added.Validator != 4 || len(registry.Firms) != 4 || registry.Firms[1].ID != 1 {
		t.Errorf("actions are %+v, expected firm 4 with validator 4, and an unchanged source registry", draft.Actions)
	}
	if err := draft.Add(protocol.Action{Type: protocol.ActionSetStake, Validator: 1, Stake: 1}); err == nil {
		t.Error("set the stake of a removed firm's validator")
	}
	if err := draft.CheckSnapshot(); !errors.Is(err, verify.ErrBeaconBound) {
		t.Errorf("a large new firm without shares gave %v, expected a beacon bound error", err)
	}
	ceremony, err := NewPlan(protocol.Network{}, &draft.Registry, 1).NewCeremony()
	require.NoError(t, err)
	if len(ceremony.ListShareIndexes(1)) != 0 || len(ceremony.ListShareIndexes(4)) == 0 {
		t.Errorf("planned shares are %v, expected none for firm 1 and some for firm 4", ceremony.Allocation.ShareFirms)
	}
}

func FuzzGovernanceFile(f *testing.F) {
	network, registry := newTestRegistry(f)
	proposal := newCompleteProposal(network)
	approval, err := proposal.Approve(0, network.Firms[0].Administration)
	require.NoError(f, err)
	for _, seed := range []any{proposal, approval, NewPlan(proposal.Network, registry, 1), BeaconKeyFile{1, registry.Beacon}} {
		data, err := json.Marshal(seed)
		require.NoError(f, err)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := ParseProposal(data); err == nil {
			file.Describe(io.Discard)
		}
		if parsed, err := proposal.ParseApproval(registry, data); err == nil && parsed.Approval != approval.Approval {
			t.Errorf("accepted approval %+v, which no firm signed", parsed.Approval)
		}
		if beacon, err := ParseBeaconKey(data); err == nil {
			_ = NewDraft("devnet", registry).Add(protocol.Action{Type: protocol.ActionSetBeaconKey, Beacon: beacon})
		}
		_, _ = ParsePlan(data)
	})
}
