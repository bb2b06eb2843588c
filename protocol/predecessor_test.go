package protocol_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestPredecessorHasOneEncodingAndNoOperation(t *testing.T) {
	network, key := protocol.Network{1}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	predecessor := protocol.Predecessor{ID: protocol.TransferID{2}, Nonce: 3}
	plain := protocol.Transfer{ID: protocol.TransferID{1}, Debit: 1, Credit: 2, Currency: protocol.Currency{'U', 'S', 'D'}, Amount: 1}
	for _, transfer := range []protocol.Transfer{plain, protocol.NewReservation(plain, 1, nil)} {
		transaction := &protocol.Transaction{Transfers: []protocol.Transfer{transfer}, Predecessor: &predecessor}
		require.NoError(t, transaction.Sign(network, key))
		if parsed := require.Value(protocol.ParseTransaction(network, transaction.Encoded)); *parsed.Predecessor != predecessor || parsed.GetKind() != transfer.Kind {
			t.Errorf("the transaction has predecessor %+v and kind %s, expected %+v and %s", parsed.Predecessor, parsed.GetKind(), predecessor, transfer.Kind)
		}
		const prefixBytes = 1 + 16 + 4
		if _, err := protocol.ParseTransaction(network, slices.Concat(transaction.Encoded[:prefixBytes], transaction.Encoded)); err == nil {
			t.Error("a transaction with two predecessors was accepted")
		}
	}
	operation := &protocol.Transaction{Operation: &protocol.Operation{Kind: protocol.OperationAdministration}, Predecessor: &predecessor}
	if operation.Sign(network, key) == nil {
		t.Error("an operation with a predecessor was accepted")
	}
}
