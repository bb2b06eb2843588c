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
		for _, record := range decodeReply[client.LookupResponse](f, f.searchAsFirm(firm, fmt.Sprintf("%s,%s,%s", settled.ID, f.newID(), rejected.ID))).Transfers {
			actual += fmt.Sprintf("%d %s;", record.Firm, record.Status)
		}
		expectEqual(t, fmt.Sprint("records of firm ", firm), actual, expected)
	}
	id := settled.ID.String()
	f.expectProblem(f.request(f.connectTLS(f.secrets.Firms[2].Access), "/v1/firms/0/transfers/"+id, nil), client.CodeForbidden)
	f.expectProblem(f.searchAsFirm(0, id+",1"), client.CodeInvalidRequest)
	f.expectProblem(f.searchAsFirm(0, strings.Repeat(id+",", client.MaxSearchIDs)+id), client.CodeInvalidRequest)
}

func TestSearchWhileTheArchiveIsDownRevealsAnIDOnlyToTheValidatorsFirm(t *testing.T) {
	f, usedID := newArchiveOutageFixture(t)
	for _, firm := range []int{0, 3} {
		f.expectProblem(f.searchAsFirm(firm, usedID.String()), client.CodeUnavailable)
	}
	f.expectProblem(f.searchAsFirm(3, f.newID().String()), client.CodeUnavailable)
	expectEqual(t, "status of an unused ID for the validator's firm", f.searchAsFirm(0, f.newID().String()).status, http.StatusOK)
}
