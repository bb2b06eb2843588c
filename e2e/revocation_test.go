package e2e

import (
	"crypto/rand"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestRevocationIsCertifiedInTheNextBlock(t *testing.T) {
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	n.runUp("--validators 4 --round-interval 1s")
	administrator := n.newSigningClient(2, protocol.RoleAdministration)
	sendAction := func(action protocol.Action) (height uint64) {
		payload := codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}})
		operation := protocol.Operation{Kind: protocol.OperationAdministration, Payload: payload}
		_, _ = rand.Read(operation.ID[:]) // Read never fails.
		outcome, err := administrator.SendOperation(newContext(n), operation)
		require.NoError(t, err)
		if outcome.Status != client.StatusSettled {
			t.Fatalf("%s has outcome %+v, expected settled", action.Type, outcome)
		}
		return outcome.Position.Height
	}
	// A loaded machine can make one revocation miss its block. A delay in the product makes all of them miss.
	var roundCounts []uint64
	for range 8 {
		secret, err := keys.GenerateSigner(rand.Reader)
		require.NoError(t, err)
		key := protocol.FirmKey{Role: protocol.RolePayment, PublicKey: keys.GetPublicKey(secret)}
		addedHeight := sendAction(protocol.Action{Type: protocol.ActionAddProvenKey, Key: key, KeyProof: signature.Sign(secret, n.genesis.Hash().DigestKeyPossession(2, key))})
		roundCount := sendAction(protocol.Action{Type: protocol.ActionRevokeKey, Key: key}) - addedHeight
		if roundCount == 1 {
			return
		}
		roundCounts = append(roundCounts, roundCount)
	}
	t.Fatalf("the revocations took %v rounds, expected 1", roundCounts)
}
