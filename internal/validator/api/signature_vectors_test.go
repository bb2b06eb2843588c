package api

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ingressVector is a transaction and its expected refusal. An empty code means that it is queued.
type ingressVector struct {
	name        string
	transaction *protocol.Transaction
	code        client.Code
}

// registerPaymentKey gives firm 0 the payment key that chaintest derives from label.
func (f *fixture) registerPaymentKey(label string) {
	key := protocol.FirmKey{Role: protocol.RolePayment, PublicKey: keys.GetPublicKey(chaintest.DeriveKey(label))}
	proof := require.Value(protocol.SignDigest(chaintest.DeriveKey(label), f.network.DigestKeyPossession(0, key)))
	payload := codec.Encode(&protocol.Administration{Actions: []protocol.Action{{Type: protocol.ActionAddProvenKey, Key: key, KeyProof: proof}}})
	operation := &protocol.Operation{ID: f.newID(), Kind: protocol.OperationAdministration, Payload: payload}
	f.commitBlock(f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Operation: operation}, f.secrets.Firms[0].Administration))
}

func (f *fixture) buildIngressVectors() (vectors []ingressVector) {
	const keyLabel = "ingress"
	f.registerPaymentKey(keyLabel)
	for index := range chaintest.BuildSignatureCases(keyLabel, protocol.Hash{}) {
		transaction := f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Transfers: []protocol.Transfer{f.newTransfer(1)}}, chaintest.DeriveKey(keyLabel))
		signatureCase := chaintest.BuildSignatureCases(keyLabel, transaction.SigningDigest(f.network))[index]
		transaction.Signature = signatureCase.Signature
		transaction.Encoded = codec.Encode(transaction)
		vector := ingressVector{name: signatureCase.Name, transaction: transaction}
		if !signatureCase.IsValid {
			vector.code = client.CodeInvalidSignature
		}
		vectors = append(vectors, vector)
	}
	// The signatures of ZIP-215's 196 vectors are valid, but no firm can register their small-order keys.
	for _, key := range chaintest.SmallOrderEncodings {
		for _, commitment := range chaintest.SmallOrderEncodings {
			transaction := f.sign(farExpiry, f.newTransfer(1))
			transaction.PublicKey, transaction.Signature = key, protocol.Signature{}
			copy(transaction.Signature[:], commitment[:])
			transaction.Encoded = codec.Encode(transaction)
			vectors = append(vectors, ingressVector{fmt.Sprintf("key %s with R %s", key, commitment), transaction, client.CodeUnauthorizedKey})
		}
	}
	return vectors
}

func TestSmallOrderAndNonCanonicalVectorsAgreeAtIngressAloneAndTogether(t *testing.T) {
	f := newFixture(t)
	vectors := f.buildIngressVectors()
	var transactions []*protocol.Transaction
	acceptedCount := 0
	for _, vector := range vectors {
		expectEqual(t, vector.name+": refusal alone", f.post("", vector.transaction).problem.Code, vector.code)
		transactions = append(transactions, vector.transaction)
		if vector.code == "" {
			acceptedCount++
		}
	}
	f.takeQueue(acceptedCount)

	outcomes := decodeReply[client.SubmitResponse](f, f.post("", transactions...)).Results
	for index, vector := range vectors {
		expectEqual(t, vector.name+": refusal in one request", outcomes[index].Code, vector.code)
	}
	queue := f.takeQueue(acceptedCount)
	expectEqual(t, "queued transactions", len(queue), acceptedCount)
	batch := require.Value(protocol.ParseBatch(f.network, protocol.EncodeBatch(listEncodings(queue))))
	expectEqual(t, "validity of the queued transactions as a batch", signature.VerifyTransactions(f.network, batch.Transactions), true)

	f.commitBlock(queue...)
	outcomes = decodeReply[client.SubmitResponse](f, f.post("", transactions...)).Results
	settled := slices.DeleteFunc(outcomes, func(outcome client.Outcome) bool { return outcome.Status != client.StatusSettled })
	expectEqual(t, "settled transfers", len(settled), acceptedCount)
}
