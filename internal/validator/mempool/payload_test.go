package mempool

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func signTransactions(t *testing.T, count int) (transactions []*protocol.Transaction) {
	for index := range count {
		transaction := &protocol.Transaction{Expiry: 1, Transfers: []protocol.Transfer{{
			ID: protocol.TransferID{1, byte(index), byte(index >> 8)}, Credit: protocol.NewAccountID(0, 1), Currency: devnet.Currency, Amount: 1,
		}}}
		require.NoError(t, transaction.Sign(protocol.Network{}, signature.NewSigner(chaintest.DeriveKey("payment"))))
		transactions = append(transactions, transaction)
	}
	return transactions
}

func TestPayloadHasTheHintsThatFitACodeword(t *testing.T) {
	transactionBytes := len(signTransactions(t, 1)[0].Encoded)
	mostTransactions := (erasure.MaxPayloadBytes - 1) / transactionBytes
	transactions := signTransactions(t, mostTransactions)
	for _, count := range []int{1, 100, mostTransactions - 10, mostTransactions} {
		payload, encodedBatch := encodePayload(transactions[:count], true)
		batch, hints, err := parsePayload(protocol.Network{}, payload)
		require.NoError(t, err)
		if len(payload) > erasure.MaxPayloadBytes || len(batch.Transactions) != count || !bytes.Equal(batch.Encoded, encodedBatch) {
			t.Fatalf("payload of %d transactions has %d bytes and %d transactions", count, len(payload), len(batch.Transactions))
		}
		for index, transaction := range transactions[:count] {
			hint := hints.findHint(index)
			if hint != nil && *hint != signature.ComputeHint(&transaction.Signature) || hint == nil && len(payload)+hintPrefixBytes+signature.HintBytes <= erasure.MaxPayloadBytes {
				t.Fatalf("transaction %d of %d has the hint %x", index, count, hint)
			}
		}
	}
}

// Validators of earlier releases parse a payload as a batch.
func TestPayloadWithoutHintsIsABatch(t *testing.T) {
	payload, _ := encodePayload(signTransactions(t, 3), false)
	if batch, err := protocol.ParseBatch(protocol.Network{}, payload); err != nil || len(batch.Transactions) != 3 {
		t.Errorf("ParseBatch of the payload failed, or did not return 3 transactions: %v", err)
	}
}

func TestPayloadWithExcessHintsIsInvalid(t *testing.T) {
	encodedBatch, _ := encodePayload(signTransactions(t, 1), false)
	for hintCount, isValid := range map[uint16]bool{0: true, 1: true, 2: false, 0xffff: false} {
		hints := make([]byte, min(hintCount, 2)*signature.HintBytes)
		payload := slices.Concat(binary.BigEndian.AppendUint16([]byte{hintMarker}, hintCount), hints, encodedBatch)
		if _, _, err := parsePayload(protocol.Network{}, payload); (err == nil) != isValid {
			t.Errorf("payload with %d hints: error is %v, expected validity %t", hintCount, err, isValid)
		}
	}
}
