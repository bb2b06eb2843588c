package api

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSettledRetryAfterANewTransferGetsItsResultDuringOverload(t *testing.T) {
	f := newFixture(t)
	settled := f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, settled))
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	results := decodeReply[client.SubmitResponse](f, f.post("", f.sign(farExpiry, f.newTransfer(1), settled))).Results
	expectEqual(t, "code of the new transfer", results[0].Code, client.CodeRateLimited)
	expectEqual(t, "retry_after_ms of the new transfer", results[0].RetryAfterMillis, 1000)
	expectEqual(t, "status of the retry", results[1].Status, client.StatusSettled)
}

func TestPendingMeansThatTheseBytesAreQueued(t *testing.T) {
	f := newFixture(t)
	transfer := f.newTransfer(1)
	f.post("", f.sign(startTime+1, transfer))
	f.backend.update(func() {
		f.backend.capacityErr, f.backend.interceptSubmit = ErrFirmQuota, func() error { return errors.New("full") }
	})
	retry := f.sign(farExpiry, transfer)
	f.expectProblem(f.post("", retry), client.CodeOverloaded)
	f.backend.update(func() { f.backend.interceptSubmit = nil })
	expectEqual(t, "status", f.post("", retry).status, http.StatusAccepted)
	expectEqual(t, "queued transactions", len(f.takeQueue(0)), 2)
}

// probeID has firm 0 submit a group without firm 1's approval, with foreignID and then ownID, and returns the outcomes' codes.
func (f *fixture) probeID(foreignID, ownID protocol.TransferID) string {
	legs := f.newLegs(1, 2)
	legs[0], legs[1] = legs[1], legs[0]
	legs[0].ID, legs[1].ID = foreignID, ownID
	actual := f.request(f.connectTLS(f.secrets.Firms[0].Access), submitPath, strings.NewReader(encodeBody(f.signGroup(2, legs...))))
	codes := fmt.Sprint(actual.status)
	for _, outcome := range actual.problem.Results {
		codes += fmt.Sprint(" ", outcome.Code, ": ", strings.ReplaceAll(outcome.Detail, foreignID.String(), "ID"))
	}
	return codes
}

// signAsFirm1 pays from F1-1 to F0-1.
func (f *fixture) signAsFirm1() *protocol.Transaction { return f.sign(farExpiry, f.newLegs(1, 1)[1]) }

func TestUnapprovedGroupDoesNotRevealAnIDDuringOverload(t *testing.T) {
	f := newFixture(t)
	ownUsed, ownQueued, used, queued := f.newTransfer(1), f.newTransfer(1), f.signAsFirm1(), f.signAsFirm1()
	f.commitBlock(f.sign(farExpiry, ownUsed), used)
	f.post("", f.sign(farExpiry, ownQueued), queued)
	f.backend.update(func() { f.backend.capacityErr = ErrFirmQuota })
	for _, ownID := range []protocol.TransferID{ownUsed.ID, ownQueued.ID, f.newID()} {
		expected := f.probeID(f.newID(), ownID)
		expectEqual(t, "answer for a used ID", f.probeID(used.EntryKey(0).ID, ownID), expected)
		expectEqual(t, "answer for a queued ID", f.probeID(queued.EntryKey(0).ID, ownID), expected)
	}
}
