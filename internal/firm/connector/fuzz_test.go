package connector

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newOfflineConnector() *Connector {
	offline := new(Connector)
	offline.routingTable.Store(require.Value(parseRoutingTable([]byte(testRoutingTable))))
	return offline
}

// FuzzPaymentRequest checks that the payee reads the details of every accepted payment.
func FuzzPaymentRequest(f *testing.F) {
	f.Add([]byte("[" + buildPayment("key", "F1-1", `"12.50"`) + "]"))
	offline := newOfflineConnector()
	f.Fuzz(func(t *testing.T, data []byte) {
		var requests paymentList
		if strictjson.Unmarshal(data, &requests) != nil || len(requests) == 0 {
			return
		}
		in, err := offline.convertRequest(&requests[0])
		if err != nil || in.plaintext == nil {
			return
		}
		decoded, err := decodeContent(in.plaintext)
		if err != nil || decoded.details != requests[0].Details || computeFingerprint(in.transfer, decoded) != in.fingerprint {
			t.Fatalf("the details %+v decode to %+v with error %v", requests[0].Details, decoded, err)
		}
	})
}

// FuzzMessage checks that the payee accepts every transaction that the payer does, and that its retry is recognized.
func FuzzMessage(f *testing.F) {
	f.Add([]byte(strings.Replace(buildCreditTransfer(buildTransaction(1, "1"), buildTransaction(2, ".5")), "<SttlmInf>", "<CtrlSum>1.5</CtrlSum><SttlmInf>", 1)))
	f.Add([]byte(buildDocument("pacs.028.001.03", "FIToFIPmtStsReq", "</GrpHdr><TxInf>"+formatOriginal(1, 1)+"</TxInf>")))
	offline := newOfflineConnector()
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := iso20022.Parse(data)
		if err != nil || message.Check() != nil || message.Kind != iso20022.KindCreditTransfer {
			return
		}
		for _, transaction := range message.Transactions {
			in := &instruction{transfer: protocol.Transfer{ID: offline.deriveMessageID(transaction.References)}, fingerprint: transaction.ComputeDigest()}
			if transaction.Check() != nil {
				continue
			}
			// A deadline in the past needs the ledger.
			if _, end, _ := transaction.GetPeriod(); end.Element != "" || offline.completeInstruction(t.Context(), &call{token: &token{rights: bareSecretRights}}, in, message, transaction) != nil {
				continue
			}
			decoded, err := decodeContent(in.plaintext)
			require.NoError(t, err)
			require.NoError(t, offline.checkDeliveredMessage(t.Context(), &in.transfer, decoded, new(lookupOutage)))
			require.NoError(t, offline.correctAgents(&in.transfer, decoded))
			if computeFingerprint(in.transfer, decoded) != in.fingerprint {
				t.Fatalf("the fingerprint of %s differs from that of its source", decoded.document)
			}
		}
	})
}

func FuzzDecodeContent(f *testing.F) {
	f.Add(encodeDetails(&iso20022.Details{Remittance: "text"}))
	f.Add(require.Value(encodeMessage([]byte(buildCreditTransfer(buildTransaction(1, "1"))))))
	f.Add(compressor.EncodeAll([]byte(buildCreditTransfer(buildTransaction(1, "1"))+strings.Repeat(" ", 1<<20)), []byte{contentMessage}))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		if decoded, err := decodeContent(plaintext); err == nil && len(decoded.document) > maxMessageBytes {
			t.Fatalf("the document has %d bytes, expected at most %d", len(decoded.document), maxMessageBytes)
		}
	})
}

func FuzzRoutingTable(f *testing.F) {
	f.Add([]byte(testRoutingTable))
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = parseRoutingTable(data) })
}
