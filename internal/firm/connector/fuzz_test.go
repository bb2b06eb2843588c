package connector

import (
	"context"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newOfflineConnector() *Connector {
	offline := new(Connector)
	offline.finder = lookup.NewFinder(context.Background(), lookup.Config{RoutingTable: &offline.routingTable})
	offline.delivery = delivery.Reader{Finder: offline.finder}
	offline.routingTable.Store(require.Value(routing.Parse([]byte(testRoutingTable))))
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
		decoded, err := customerdata.DecodeContent(in.plaintext)
		if err != nil || decoded.Details != requests[0].Details || customerdata.ComputeFingerprint(in.transfer, decoded) != in.fingerprint {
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
			in := &instruction{transfer: protocol.Transfer{ID: offline.ids.DeriveMessageID(transaction.References)}, fingerprint: transaction.ComputeDigest()}
			if transaction.Check() != nil {
				continue
			}
			// A deadline in the past, or an instant payment, needs the ledger.
			if _, end, _ := transaction.GetPeriod(); end.Element != "" || transaction.IsInstant() || offline.completeInstruction(t.Context(), &call{token: &tokens.Token{Rights: tokens.BareSecretRights}}, in, message, transaction) != nil {
				continue
			}
			decoded, err := customerdata.DecodeContent(in.plaintext)
			require.NoError(t, err)
			require.NoError(t, offline.delivery.CheckDeliveredMessage(t.Context(), &in.transfer, decoded, new(delivery.LookupOutage)))
			require.NoError(t, offline.delivery.CorrectAgents(&in.transfer, decoded))
			if customerdata.ComputeFingerprint(in.transfer, decoded) != in.fingerprint {
				t.Fatalf("the fingerprint of %s differs from that of its source", decoded.Document)
			}
		}
	})
}

func FuzzRoutingTable(f *testing.F) {
	f.Add([]byte(testRoutingTable))
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = routing.Parse(data) })
}
