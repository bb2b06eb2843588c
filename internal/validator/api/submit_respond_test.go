package api

import (
	"encoding/json"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOutcomeLineEqualsTheLibrarysEncoding(t *testing.T) {
	for _, change := range []func(*client.Outcome){
		func(*client.Outcome) {},
		func(o *client.Outcome) { o.Status, o.Result = client.StatusRejected, protocol.ResultInsufficientFunds },
		func(o *client.Outcome) { o.Proof = &client.OutcomeProof{Path: []protocol.Hash{{1}}} },
		func(o *client.Outcome) { o.Proof = &client.OutcomeProof{Path: []protocol.Hash{}} },
		func(o *client.Outcome) {
			o.Proof = &client.OutcomeProof{Salt: protocol.Hash{0xab}, Path: []protocol.Hash{{1}, {2}, {31: 0xff}}}
		},
	} {
		outcome := client.Outcome{
			TransactionIndex: 4095, TransferIndex: 7, Firm: 1023, ID: client.NewTransferID(),
			Status: client.StatusSettled, Result: protocol.ResultSettled, Position: protocol.Position{Height: 1 << 40},
		}
		change(&outcome)
		expectEqual(t, "line", string(appendOutcomeLine(nil, &outcome)), string(require.Value(json.Marshal(outcome)))+"\n")
	}
}
