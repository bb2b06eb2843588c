package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (f *fixture) searchAsFirm(firm int, ids string) reply {
	return f.request(f.connectTLS(f.secrets.Firms[firm].Access), fmt.Sprintf("/v1/firms/%d/transfers/%s", firm, ids), nil)
}

func TestSearchReturnsOnlyOwnAndReceivedTransfers(t *testing.T) {
	f := newFixture(t)
	settled, rejected, reused := f.newTransfer(1), f.newTransfer(1<<62), f.newTransfer(1)
	reused.ID, reused.Debit, reused.Credit = settled.ID, protocol.NewAccountID(1, 1), protocol.NewAccountID(2, 1)
	f.commitBlock(f.sign(farExpiry, settled, rejected), f.sign(farExpiry, reused))
	for firm, expected := range []string{"0 settled;0 rejected;", "0 settled;1 settled;", "1 settled;", ""} {
		actual := ""
		for _, record := range decodeReply[client.LookupResponse](f, f.get(fmt.Sprintf("/v1/firms/%d/transfers/%s,%s,%s", firm, settled.ID, f.newID(), rejected.ID))).Transfers {
			actual += fmt.Sprintf("%d %s;", record.Firm, record.Status)
		}
		expectEqual(t, fmt.Sprint("records of firm ", firm), actual, expected)
	}
	id := settled.ID.String()
	f.expectProblem(f.request(f.connectTLS(f.secrets.Firms[0].Access), "/v1/firms/2/transfers/"+id, nil), client.CodeForbidden)
	f.expectProblem(f.searchAsFirm(0, id+",1"), client.CodeInvalidRequest)
	f.expectProblem(f.searchAsFirm(0, strings.Repeat(id+",", client.MaxSearchIDs)+id), client.CodeInvalidRequest)
}

func TestCachedEntryDoesNotRevealAnotherIDWhileTheArchiveIsDown(t *testing.T) {
	f, usedIDs := newArchiveFixture(t)
	cachedID := usedIDs[0].String()
	f.request(f.connectTLS(f.secrets.Firms[3].Access), "/v1/transfers/1/"+cachedID, nil)
	f.removeArchiveObjects("/")
	expected := f.searchAsFirm(3, cachedID+","+f.newID().String())
	expectEqual(t, "answer for a used ID", f.searchAsFirm(3, cachedID+","+usedIDs[1].String()).body, expected.body)
}

func TestSearchWhileTheArchiveIsDownRevealsAnIDOnlyToTheValidatorsFirm(t *testing.T) {
	f, usedID := newArchiveOutageFixture(t)
	f.expectProblem(f.searchAsFirm(0, usedID.String()), client.CodeUnavailable)
	expectEqual(t, "status of an unused ID for the validator's firm", f.searchAsFirm(0, f.newID().String()).status, http.StatusOK)
	refusal := f.searchAsFirm(3, usedID.String())
	f.expectProblem(refusal, client.CodeForbidden)
	expectEqual(t, "answer for an unused ID", f.searchAsFirm(3, f.newID().String()).body, refusal.body)
}

func TestSearchReturnsOnlyTheFirmsOwnPendingTransfer(t *testing.T) {
	f := newFixture(t)
	transfer := f.newTransfer(1)
	f.post("", f.sign(farExpiry, transfer))
	listStatuses := func(firm int) (statuses string) {
		for _, record := range decodeReply[client.LookupResponse](f, f.get(fmt.Sprintf("/v1/firms/%d/transfers/%s,%s", firm, f.newID(), transfer.ID))).Transfers {
			statuses += string(record.Status)
		}
		return statuses
	}
	expectEqual(t, "statuses of the payer", listStatuses(0), "pending")
	expectEqual(t, "statuses of the payee", listStatuses(1), "")
	f.commitBlock(f.sign(farExpiry, transfer)) // The backend still holds it.
	expectEqual(t, "statuses of the payer after the block", listStatuses(0), "settled")
}
