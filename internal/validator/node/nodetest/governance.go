package nodetest

import (
	"math"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// SignProposal returns the transaction in which firm 0 submits proposal, without an expiry and with every firm's approval.
func SignProposal(secrets *devnet.Network, proposal protocol.Proposal) *protocol.Transaction {
	network := secrets.Genesis.Hash()
	proposal.Expiry = math.MaxInt64
	governance := protocol.Governance{Proposal: proposal}
	for id, firm := range secrets.Firms {
		governance.Approvals = append(governance.Approvals, protocol.Approval{
			Firm: protocol.FirmID(id), PublicKey: keys.GetPublicKey(firm.Administration),
			Signature: signature.Sign(firm.Administration, governance.Proposal.Digest(network)),
		})
	}
	transaction := &protocol.Transaction{Expiry: math.MaxInt64, Operation: &protocol.Operation{
		ID: protocol.TransferID{0xff, byte(proposal.Sequence)}, Kind: protocol.OperationGovernance, Payload: codec.Encode(&governance),
	}}
	return require.Value(transaction, transaction.Sign(network, signature.NewSigner(secrets.Firms[0].Administration)))
}
