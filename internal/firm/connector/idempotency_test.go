package connector

import (
	"encoding/hex"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The code of release 0.2 made these vectors, for the network 01 02 03 00 ... 00.
func TestKeysKeepTheirReleasedTransferIDs(t *testing.T) {
	offline := new(Connector)
	offline.ids.Network = protocol.Network{1, 2, 3}
	for key, expectedID := range map[string]string{
		"order-4711":                             "b09a84d6-7531-4d1c-a11d-b7ec67b62c29",
		"Order-4711":                             "bbb4f382-f88f-4fe6-b111-d3e5e6240526",
		"a/b":                                    "853593a9-b47d-4be5-b962-9d69a1682c53",
		"a b":                                    "0fbede20-9b6b-4640-b373-2a9367374533",
		"a,b":                                    "a4ec592a-fe27-42a6-b805-97e70e2eee40",
		"Zo\u00eb":                               "d777ce16-628e-4eaf-9821-3e40efbb294e",
		"order-4711 ":                            "59b4919b-bb0e-4ec3-b5dd-b88f16fce9a4",
		"Zoe\u0308":                              "711cc795-9fc1-47ae-9f2c-e74412e1a3f2",
		"d1cf3f41-e8eb-4fb8-8fac-aa6bb332c6ab":   "d1cf3f41-e8eb-4fb8-8fac-aa6bb332c6ab",
		"D1CF3F41-E8EB-4FB8-8FAC-AA6BB332C6AB":   "d1cf3f41-e8eb-4fb8-8fac-aa6bb332c6ab",
		"d1cf3f41e8eb4fb88facaa6bb332c6ab":       "f7a65f19-f081-447e-aef3-4c90b228be24",
		"{d1cf3f41-e8eb-4fb8-8fac-aa6bb332c6ab}": "5ed3421a-3346-4fc6-8a04-e8ac483d3cf0",
		"d1cf-3f41e8eb-4fb8-8fac-aa6bb332c6ab":   "056fea04-e287-4e89-b793-42ba7eb21e38",
		"00000000-0000-0000-0000-000000000000":   "fdf0e87b-f350-4461-82ee-2577ca74983c",
		"01890a5d-ac96-774b-bcce-b302099a8057":   "01890a5d-ac96-774b-bcce-b302099a8057",
	} {
		in := require.Value(offline.convertRequest(parsePaymentRequest(t, buildPayment(key, "F1-1", "1"))))
		if in.transfer.ID.String() != expectedID {
			t.Errorf("key %+q has ID %s, expected %s", key, in.transfer.ID, expectedID)
		}
	}
	// A retry is compared with the plaintext of its first attempt.
	released := require.Value(hex.DecodeString("0100024531000c5a6fc3ab204dc3bc6c6c657200164445383933373034303034343035333230313330303000000007412026203c423e0000000931204d61696e205374000c496e766f6963652034373131"))
	request := strings.Replace(buildPayment("order-4711", "F1-1", "12.5"), `"remittance"`, `"end_to_end_id": "E1", "remittance"`, 1)
	in := require.Value(offline.convertRequest(parsePaymentRequest(t, request)))
	if customerdata.ComputeFingerprint(in.transfer, require.Value(customerdata.DecodeContent(released))) != in.fingerprint {
		t.Error("a retry does not match the released plaintext")
	}
}

func parsePaymentRequest(t *testing.T, text string) *PaymentRequest {
	request := new(PaymentRequest)
	require.NoError(t, strictjson.Unmarshal([]byte(text), request))
	return request
}

func TestRetryWithAnAmbiguousKeyGetsItsFirstOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		// An earlier release signed these keys as they are.
		for _, key := range []string{"key ", "first, second"} {
			in := require.Value(payer.convertRequest(parsePaymentRequest(f.T, buildPayment(key, "F1-1", "1"))))
			in.transfer.Reference = require.Value(payer.keyring.SealReference(f.Context(), in.transfer, in.plaintext))
			require.Value(payer.ledger.Send(f.Context(), in.transfer))
		}
		payer.requireResponse("/v1/payments", buildPayment("key ", "F1-1", "1"), http.StatusOK, `"settled"`)
		payer.requireResponse("/v1/payments", buildPayment("key ", "F1-1", "2"), http.StatusBadRequest)
		if response := payer.sendWithKeyHeaders(buildPayment("", "F1-1", "1"), "first, second"); response.Code != http.StatusOK {
			f.Errorf("the retry has status %d, expected 200: %s", response.Code, response.Body)
		}
		if received := f.getReceivedAmount(1, 1); received != 200 {
			f.Errorf("the payee received %d, expected 200", received)
		}
	})
}
