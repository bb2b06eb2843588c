package api

import (
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// commitGovernance commits a block in which the next proposal settles, with action.
func (f *fixture) commitGovernance(action protocol.Action) {
	governance := protocol.Governance{Proposal: protocol.Proposal{Sequence: f.ledger.Head().Registry.GovernanceSequence, Expiry: farExpiry, Actions: []protocol.Action{action}}}
	for firm, secrets := range f.secrets.Firms {
		governance.Approvals = append(governance.Approvals, protocol.Approval{
			Firm: protocol.FirmID(firm), PublicKey: keys.GetPublicKey(secrets.Administration), Signature: signature.Sign(secrets.Administration, governance.Proposal.Digest(f.network)),
		})
	}
	operation := &protocol.Operation{ID: f.newID(), Kind: protocol.OperationGovernance, Payload: codec.Encode(&governance)}
	f.commitBlock(f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Operation: operation}, f.secrets.Firms[0].Administration))
}

func TestBlockLimitsArePendingUntilTheirEpoch(t *testing.T) {
	f := newFixture(t)
	f.commitGovernance(protocol.Action{Type: protocol.ActionSetBlockLimits, BlockLimits: protocol.BlockLimits{Bytes: 1 << 20, BatchCount: 64}})
	listChanges := func() (changes string) {
		for _, change := range decodeReply[client.Registry](f, f.get("/v1/registry")).PendingChanges {
			changes += fmt.Sprint(change.FirstHeight, " ", change.Description)
		}
		return changes
	}
	for range 7 {
		expectEqual(t, "pending changes", listChanges(), "9 set_block_limits: 1048576 bytes in 64 batches")
		f.commitBlock()
	}
	expectEqual(t, "pending changes at the boundary", listChanges(), "")
}

func TestDiagnosisHasAFirmsResourceOnlyForThatFirmAndTheOwner(t *testing.T) {
	f := newFixture(t)
	for firm, expectedCount := range []int{2, 1, 1, 2} {
		member := f.connectTLS(f.secrets.Firms[firm].Access)
		expectEqual(t, "resource count of the diagnosis", len(decodeReply[client.Diagnosis](f, f.request(member, "/v1/diagnosis", nil)).Resources), expectedCount)
		expectEqual(t, "resource count of the status", len(decodeReply[client.Status](f, f.request(member, statusPath, nil)).Node.Resources), expectedCount)
	}
	expectEqual(t, "operator's resource count", len(decodeReply[client.Diagnosis](f, f.get("/v1/diagnosis")).Resources), 2)
}

func TestAccountOfASuspendedFirmSaysSo(t *testing.T) {
	f := newFixture(t)
	f.commitGovernance(protocol.Action{Type: protocol.ActionSuspendFirm, Firm: 1})
	expectEqual(t, "suspended of firm 1", decodeReply[client.Account](f, f.get("/v1/accounts/F1-1")).IsSuspended, true)
	expectEqual(t, "suspended of firm 0", decodeReply[client.Account](f, f.get("/v1/accounts/F0-1")).IsSuspended, false)
}
