package api

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestFullStreamClassRefusesOnlyItsOwnRequests(t *testing.T) {
	f, archivedIDs := newArchiveFixture(t)
	recent := f.signAsFirm1()
	f.commitBlock(recent)
	member, height, recentID := f.connectTLS(f.secrets.Firms[1].Access), f.ledger.Head().Header.Height, recent.EntryKey(0).ID
	const lookup = "/v1/firms/1/lookup"
	requests := []struct {
		class      streamClass
		path, body string
	}{
		{streamPages, fmt.Sprint("/v1/firms/1/feed?from_height=", height), ""},
		{streamPages, fmt.Sprint("/v1/firms/1/rejections?from_height=", height), ""},
		{streamPages, fmt.Sprint("/v1/blocks?from=", height), ""},
		{streamPages, "/v1/firms/1/accounts", ""},
		{streamEntries, fmt.Sprintf("/v1/transfers/1/%s/proof", recentID), ""},
		{streamEntries, fmt.Sprintf("/v1/blocks/%d/entries/0", height), ""},
		{streamEntries, lookup, fmt.Sprintf(`{"ids": ["%s"]}`, recentID)},
		{streamHistory, "/v1/firms/1/feed?cursor=0", ""},
		{streamHistory, "/v1/firms/1/rejections", ""},
		{streamHistory, "/v1/blocks", ""},
		{streamHistory, "/v1/handoffs", ""},
		{streamHistory, "/v1/accounts/F1-1/statement", ""},
		{streamHistory, "/v1/firms/1/report", ""},
		{streamHistory, fmt.Sprintf("/v1/transfers/1/%s/proof", archivedIDs[0]), ""},
		{streamHistory, lookup, fmt.Sprintf(`{"ids": ["%s"]}`, archivedIDs[0])},
	}
	for fullClass := range streamClassCount {
		streams := &f.server.limits.getFirmLimits(1).streams[fullClass]
		f.waitUntilUnused(streams)
		streams.tryAcquire(maxFirmStreams)
		for _, request := range requests {
			expectedStatus := http.StatusOK
			// A lookup has streamEntries until it finds an archived ID.
			if request.class == fullClass || request.path == lookup && fullClass == streamEntries {
				expectedStatus = http.StatusTooManyRequests
			}
			actual := f.request(member, request.path, nil)
			if request.body != "" {
				actual = f.request(member, request.path, strings.NewReader(request.body))
			}
			expectEqual(t, fmt.Sprintf("status of %s %s without %s", request.path, request.body, streamClassNames[fullClass]), actual.status, expectedStatus)
		}
		streams.release(maxFirmStreams)
	}
}

func (f *fixture) waitUntilUnused(streams *quota) {
	require.WaitUntil(f.t, "earlier requests have released their streams", streams.isUnused)
}

func TestPreferRecentRefusesOnlyReadsOfTheArchive(t *testing.T) {
	f, archivedIDs := newArchiveFixture(t)
	recent := f.signAsFirm1()
	f.commitBlock(recent)
	readRecent := func(firm int, format string, argument any) reply {
		return f.request(f.connectTLS(f.secrets.Firms[firm].Access), fmt.Sprintf(format, argument), nil, "Prefer", client.PreferRecent)
	}
	for _, format := range []string{"/v1/transfers/1/%s", "/v1/transfers/1/%s/proof"} {
		expectEqual(t, "status of "+format, readRecent(1, format, recent.EntryKey(0).ID).status, http.StatusOK)
		f.expectProblem(readRecent(1, format, archivedIDs[0]), client.CodeArchived)
		unused := readRecent(3, format, f.newID())
		expectEqual(t, "another firm's answer for an archived ID", readRecent(3, format, archivedIDs[0]).body, unused.body)
		expectEqual(t, "another firm's answer for a recent ID", readRecent(3, format, recent.EntryKey(0).ID).body, unused.body)
	}
	expectEqual(t, "status of a recent feed", readRecent(1, "/v1/firms/1/feed?from_height=%d", f.ledger.Head().Header.Height).status, http.StatusOK)
	f.expectProblem(readRecent(1, "/v1/firms/1/feed?cursor=%d", 0), client.CodeArchived)
}

// A caller that has exhausted its rate would otherwise see from the delay whether another firm has used an ID.
func TestPreferRecentChargesTheSameForAnyIDOfAnotherFirm(t *testing.T) {
	f, archivedIDs := newArchiveFixture(t)
	recent := f.signAsFirm1()
	f.commitBlock(recent)
	member, records := f.connectTLS(f.secrets.Firms[3].Access), f.server.limits.getFirmLimits(3).records
	records.SetLimit(1e-9)
	measureCharge := func(id protocol.TransferID) float64 {
		tokenCount := records.Tokens()
		f.expectProblem(f.request(member, fmt.Sprint("/v1/transfers/1/", id), nil, "Prefer", client.PreferRecent), client.CodeArchived)
		return math.Round(tokenCount - records.Tokens())
	}
	expected := measureCharge(f.newID())
	expectEqual(t, "charge for an archived ID", measureCharge(archivedIDs[0]), expected)
	expectEqual(t, "charge for a recent ID", measureCharge(recent.EntryKey(0).ID), expected)
}

func TestHandoffPageEndsBeforeAnUnavailableBlock(t *testing.T) {
	f, _ := newArchiveFixture(t)
	f.removeArchiveObjects("/0000000001-")
	expectedCount := int(f.server.genesis.Parameters.GetEpoch(f.getSegmentBlocks() + 1))
	expectEqual(t, "handoff count", len(decodeReply[client.HandoffPage](f, f.get("/v1/handoffs?limit=1000")).Handoffs), expectedCount)
	f.expectProblem(f.get(fmt.Sprint("/v1/handoffs?from_epoch=", expectedCount)), client.CodeUnavailable)
}

func TestWaitForAnEndingNeedsNoStream(t *testing.T) {
	f := newFixture(t)
	queued := f.newBlockedPayment(99)
	f.commitBlock(f.sign(farExpiry, queued))
	for class := range streamClassCount {
		f.server.limits.getFirmLimits(0).streams[class].tryAcquire(maxFirmStreams)
	}
	f.expectProblem(f.request(f.connectTLS(f.secrets.Firms[0].Access), fmt.Sprintf("/v1/transfers/0/%s/ending?wait_ms=20", queued.ID), nil), client.CodeNotFound)
}
