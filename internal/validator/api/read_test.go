package api

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestReadGateHidesHeadBalancesAndAbsence(t *testing.T) {
	f := newFixture(t)
	settled, queued := f.newTransfer(1), f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, settled))
	f.post("", f.sign(farExpiry, queued))
	f.backend.update(func() { f.backend.isGated = true })
	replies := []reply{f.post("", f.sign(farExpiry, f.newTransfer(1)))}
	for _, path := range []string{
		"/v1/status", "/readyz", "/v1/accounts/F0-1", "/v1/accounts/F0-999", "/v1/accounts/F0-1/statement", "/v1/firms/0/feed", "/v1/registry",
		"/v1/transfers/0/" + queued.ID.String(), "/v1/transfers/0/" + f.newID().String(), "/v1/transfers/0/" + f.newID().String() + "/receipt",
		"/v1/blocks/2", "/v1/blocks", "/v1/handoffs", "/v1/epochs/9/snapshot",
	} {
		replies = append(replies, f.get(path))
	}
	for _, actual := range replies {
		f.expectProblem(actual, client.CodeCatchingUp)
		expectEqual(t, "height in "+actual.body, strings.Contains(actual.body, "height"), false)
	}
	for _, path := range []string{"/healthz", "/metrics", "/v1/versions", "/v1/blocks/1", "/v1/transfers/0/" + settled.ID.String()} {
		expectEqual(t, "status of "+path, f.get(path).status, http.StatusOK)
	}
	diagnosis := decodeReply[client.Diagnosis](f, f.get("/v1/diagnosis"))
	expectEqual(t, "round", diagnosis.Round, 0)
	expectEqual(t, "cause count", len(diagnosis.Causes), 1)
	// The registry that authenticated this member may be out of date.
	f.expectProblem(f.request(f.connectTLS(f.secrets.Firms[0].Access), "/v1/transfers/0/"+settled.ID.String(), nil), client.CodeCatchingUp)
}

func TestEveryReadHonorsMinHeight(t *testing.T) {
	f := newFixture(t)
	f.commitBlock()
	codes := make(chan client.Code)
	routes := slices.DeleteFunc(listRoutes(), func(r route) bool { return r.method != http.MethodGet })
	for _, route := range routes {
		go func() {
			codes <- client.GetCode(f.operator.Get(t.Context(), fillPath(route, protocol.TransferID{})+"?min_height=2", nil, new(any)))
		}()
	}
	for range routes {
		expectEqual(t, "code", <-codes, client.CodeBehindMinHeight)
	}
	f.commitBlock()
	expectEqual(t, "height", decodeReply[client.Status](f, f.get("/v1/status?min_height=2")).Height, 2)
}

func TestTransferLookupGoesFromAbsentThroughPendingToSettled(t *testing.T) {
	f := newFixture(t)
	f.commitBlock()
	transfer := f.newTransfer(9)
	path := "/v1/transfers/0/" + transfer.ID.String()
	absent := f.get(path)
	f.expectProblem(absent, client.CodeNotFound)
	expectEqual(t, "ledger time", absent.problem.LedgerTime, startTime+blockInterval)
	f.post("", f.sign(farExpiry, transfer))
	expectEqual(t, "status", decodeReply[client.TransferRecord](f, f.get(path+"?wait_ms=1")).Status, client.StatusPending)

	var record client.TransferRecord
	errs := make(chan error)
	go func() { errs <- f.operator.Get(t.Context(), path+"?wait_ms=60000", nil, &record) }()
	require.WaitUntil(f.t, "the lookup waits", func() bool { return f.server.waiters.countKeys() == 1 })
	f.commitBlock(f.takeQueue(1)...)
	f.check(<-errs)
	expectEqual(t, "position", record.Position, protocol.Position{Height: 2})
	expectEqual(t, "amount", record.Transfer.Amount, 9)
}

func TestBlocksHandoffsAndReceipts(t *testing.T) {
	f := newFixture(t)
	ledger := f.newClient()
	for range 8 {
		f.commitBlock()
	}
	transfer := f.newTransfer(3)
	f.commitBlock(f.sign(farExpiry, f.newTransfer(1), transfer, f.newTransfer(2)))

	blocks := require.Value(ledger.GetBlocks(t.Context(), 7, 10))
	expectEqual(t, "block count", len(blocks), 3)
	expectEqual(t, "last hash", blocks[2].Hash, f.ledger.Head().Hash)
	expectEqual(t, "blocks above the head", len(require.Value(ledger.GetBlocks(t.Context(), 10, 0))), 0)
	expectEqual(t, "handoff height", require.Value(ledger.GetHandoffs(t.Context(), 1, 0))[0].Header.Height, 8)
	expectEqual(t, "snapshot hash", require.Value(ledger.GetSnapshot(t.Context(), 2)).Hash(f.network), blocks[2].Header.SnapshotHash)
	expectEqual(t, "public genesis state", require.Value(ledger.GetGenesis(t.Context())).State, nil)

	receipt := require.Value(ledger.GetReceipt(t.Context(), protocol.TransferKey{ID: transfer.ID}))
	expectEqual(t, "format", receipt.FormatVersion, protocol.ReceiptWithChanges)
	expectEqual(t, "handoffs and snapshot changes", len(receipt.Handoffs)+len(receipt.Changes), 0)
	f.check(require.Value(ledger.GetHistoryProof(t.Context(), 7, 9)).Verify(f.network, &blocks[2].Header, 7, blocks[0].Hash))
	f.expectProblem(f.get("/v1/blocks/9/history-proof"), client.CodeInvalidRequest)
	f.expectProblem(f.get("/v1/blocks/7/history-proof?checkpoint=10"), client.CodeNotFound)
	leaf := protocol.HashEntry(f.network, receipt.Entry.Salt, protocol.HashTransfer(f.network, 0, &transfer), protocol.ResultSettled)
	f.check(protocol.VerifyMerklePath(f.network, receipt.Block.Header.EntriesRoot, leaf, 1, 3, receipt.Entry.Path))
}

func TestInvalidReadsNameTheirCause(t *testing.T) {
	f := newFixture(t)
	for path, code := range map[string]client.Code{
		"/v1/status?minheight=1":                  client.CodeInvalidRequest,
		"/v1/status?min_height=-1":                client.CodeInvalidRequest,
		"/v1/status?min_height=0&min_height=1":    client.CodeInvalidRequest,
		"/v1/accounts/1042":                       client.CodeInvalidRequest,
		"/v1/transfers/0/xyz":                     client.CodeInvalidRequest,
		"/v1/blocks?limit=0":                      client.CodeInvalidRequest,
		"/v1/blocks?from=18446744073709551615":    client.CodeInvalidRequest,
		"/v1/firms/0/feed?cursor=1&from_height=1": client.CodeInvalidRequest,
		"/v1/accounts/F0-1/statement?to_time=x":   client.CodeInvalidRequest,
		"/v1/accounts/F0-100":                     client.CodeNotFound,
		"/v1/accounts/F0-100/statement":           client.CodeNotFound,
		"/v1/firms/99/feed":                       client.CodeNotFound,
		"/v1/blocks/0":                            client.CodeNotFound,
		"/v1/blocks/1":                            client.CodeNotFound,
		"/v1/epochs/5/snapshot":                   client.CodeNotFound,
		"/v2/status":                              client.CodeUnknownRoute,
		"/v1/transactions":                        client.CodeMethodNotAllowed,
	} {
		f.expectProblem(f.get(path), code)
	}
}

func TestHTTP1IsServed(t *testing.T) {
	f := newFixture(t)
	endpoint := &client.Endpoint{URL: f.operator.URL, HTTPClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	var body io.Reader = strings.NewReader(encodeBody(f.sign(farExpiry, f.newTransfer(1))))
	actual := f.request(endpoint, "/v1/transactions?wait_ms=1", body, "Accept", client.MediaTypeNDJSON)
	expectEqual(t, "status", decodeReply[client.Outcome](f, actual).Status, client.StatusPending)
}
