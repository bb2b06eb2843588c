package api

import (
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestLookupReturnsTheIDsWithAPosition(t *testing.T) {
	f := newFixture(t)
	settled, rejected := f.newTransfer(1), f.newTransfer(1<<62)
	f.commitBlock(f.sign(farExpiry, settled, rejected))
	ids := slices.Repeat([]protocol.TransferID{f.newID()}, client.MaxLookupIDs)
	ids[7], ids[len(ids)-1] = rejected.ID, settled.ID
	reader := f.newClient()
	response := require.Value(reader.LookUpTransfers(t.Context(), 0, ids))
	expectEqual(t, "record count", len(response.Transfers), 2)
	expectEqual(t, "first result", response.Transfers[0].Result, protocol.ResultInsufficientFunds)
	expectEqual(t, "second transfer", response.Transfers[1].Transfer.ID, settled.ID)
	expectEqual(t, "height", response.Height, 1)
	expectEqual(t, "the client's height", reader.MinHeight(), 1)
}

func TestLookupRefusesInvalidRequests(t *testing.T) {
	f := newFixture(t)
	const path = "/v1/firms/0/lookup"
	id := `"` + f.newID().String() + `"`
	valid := `{"ids":[` + id + `]}`
	for body, code := range map[string]client.Code{
		`{"ids":[]}`: client.CodeInvalidRequest, `{"ids":["1"]}`: client.CodeInvalidRequest, `{"id":[` + id + `]}`: client.CodeInvalidRequest,
		`{"ids":[` + strings.Repeat(id+",", client.MaxLookupIDs) + id + `]}`: client.CodeInvalidRequest,
		valid + strings.Repeat(" ", maxLookupBytes):                          client.CodeBodyTooLarge,
	} {
		f.expectProblem(f.request(&f.operator, path, strings.NewReader(body)), code)
	}
	f.expectProblem(f.request(&f.operator, path+"?min_height=9", strings.NewReader(valid)), client.CodeBehindMinHeight)
	f.expectProblem(f.request(f.connectTLS(nil), path, strings.NewReader(valid)), client.CodeUnauthenticated)
	f.expectProblem(f.request(f.connectTLS(f.secrets.Firms[1].Access), path, strings.NewReader(valid)), client.CodeForbidden)
}

func TestEntryAtAPositionIsShownOnlyToItsFirms(t *testing.T) {
	f := newFixture(t)
	first, second := f.newTransfer(1), f.newTransfer(2)
	f.commitBlock(f.sign(farExpiry, first, second))
	const path = "/v1/blocks/1/entries/1"
	for firm := range 2 {
		expectEqual(t, "ID", decodeReply[client.TransferRecord](f, f.request(f.connectTLS(f.secrets.Firms[firm].Access), path, nil)).ID, second.ID)
	}
	f.expectProblem(f.request(f.connectTLS(f.secrets.Firms[2].Access), path, nil), client.CodeForbidden)
	f.expectProblem(f.get("/v1/blocks/1/entries/2"), client.CodeNotFound)
	f.expectProblem(f.get("/v1/blocks/2/entries/0"), client.CodeNotFound)
}
