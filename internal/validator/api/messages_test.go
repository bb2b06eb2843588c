package api

import (
	"fmt"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func TestMessageIsDeliveredOnceToBothFeedsAndProved(t *testing.T) {
	f := newFixture(t)
	sender, recipient, message := f.newMemberClient(0), f.newMemberClient(1), protocol.NewMessage(f.newID(), 0, 1, []byte("content"))
	delivered := require.Value(f.sendAndCommit(sender, message))
	expectEqual(t, "status", delivered.Status, client.StatusDelivered)
	expectEqual(t, "retry", require.Value(sender.Send(t.Context(), message)), delivered)
	conflict, _ := sender.Send(t.Context(), protocol.NewMessage(message.ID, 0, 1, []byte("other")))
	expectEqual(t, "code of other content", conflict.Code, client.CodeIDConflict)
	for firm, reader := range []*client.Client{sender, recipient} {
		records := require.Value(reader.GetMessages(t.Context(), client.FeedQuery{Firm: protocol.FirmID(firm)})).Transfers
		expectEqual(t, "feed", fmt.Sprint(len(records), records[0].Position, *records[0].Transfer), fmt.Sprint(1, delivered.Position, message))
		receipt := require.Value(reader.GetReceipt(t.Context(), delivered.Key()))
		require.NoError(t, verify.VerifyEntryProof(f.network, &receipt.Block.Header, &receipt.Entry))
	}
	if _, err := recipient.SendReturn(t.Context(), client.Return{ID: f.newID(), Original: delivered.Key()}); err == nil {
		t.Error("a message was returned")
	}
}

func TestThirdFirmCannotTellAMessageFromAnUnusedID(t *testing.T) {
	f := newFixture(t)
	message := protocol.NewMessage(f.newID(), 0, 1, []byte("content"))
	f.commitBlock(f.sign(farExpiry, message))
	third, unusedID := f.connectTLS(f.secrets.Firms[2].Access), f.newID()
	for _, suffix := range []string{"", "/receipt", "/proof"} {
		expected := f.request(third, fmt.Sprint("/v1/transfers/0/", unusedID, suffix), nil)
		f.expectProblem(expected, client.CodeForbidden)
		expectEqual(t, "answer to "+suffix, f.request(third, fmt.Sprint("/v1/transfers/0/", message.ID, suffix), nil).body, expected.body)
	}
	for _, path := range []string{"/v1/firms/0/messages", "/v1/firms/1/messages", "/v1/blocks/1/entries/0"} {
		f.expectProblem(f.request(third, path, nil), client.CodeForbidden)
	}
	expectEqual(t, "length of its own feed", len(decodeReply[client.MessagePage](f, f.request(third, "/v1/firms/2/messages", nil)).Transfers), 0)
}
