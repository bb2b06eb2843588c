package connector

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// archiveOutage fails the feed of the blocks up to floorHeight.
type archiveOutage struct {
	floorHeight, feedReadCount atomic.Uint64
}

func (o *archiveOutage) interceptRequest(request *http.Request) error {
	if !strings.HasSuffix(request.URL.Path, "/feed") || !request.URL.Query().Has("from_height") {
		return nil
	}
	fromHeight := require.Value(strconv.ParseUint(request.URL.Query().Get("from_height"), 10, 64))
	if o.feedReadCount.Add(1); fromHeight <= o.floorHeight.Load() {
		return fmt.Errorf("block %d is in an unreachable archive", fromHeight)
	}
	return nil
}

func TestStatusAndReturnByKeyNeedNoArchiveInARunningConnector(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var outage archiveOutage
		payer, payee := f.newInterceptedConnector(0, outage.interceptRequest), f.newInterceptedConnector(1, outage.interceptRequest)
		defer payer.startServing()()
		defer payee.startServing()()
		payer.sendForPosition(editMessage(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 1), "T1", "T2"), "ACSC")
		payee.listIncomingPayments()
		if time.Sleep(2 * lookup.IndexRefreshInterval); outage.feedReadCount.Load() != 0 {
			f.Errorf("firms that state UETRs made %d reads for the index, expected 0", outage.feedReadCount.Load())
		}
		payer.sendForPosition(editMessage(buildSharedReferenceMessage("A0", "AAAAUS33", "BBBBUS33", "5", 0), "T1", "T0"), "ACSC")
		payee.listIncomingPayments()
		time.Sleep(2 * lookup.IndexRefreshInterval)
		archivedHeight := f.GetStatus(0).Height
		time.Sleep(2 * lookup.IndexRefreshInterval)

		outage.floorHeight.Store(archivedHeight)
		for _, test := range [][3]string{{"T1", "ACSC", "ACSC"}, {"T2", "CH21", "PDNG CH21"}} {
			payer.sendForPosition(editMessage(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 0), "T1", test[0]), "ACSC")
			references := buildOriginalGroup("A1") + "<OrgnlTxId>" + test[0] + "</OrgnlTxId>"
			payer.requireStatuses(buildPlainStatusRequest(references), test[1])
			payee.requireStatuses(buildReturn("R"+test[0], references, "1"), test[2])
		}
	})
}

func TestIndexKeepsWhatItReadBeforeAFailure(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var readCount atomic.Int64
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			// Two consecutive failures use up the client's attempts.
			if strings.HasSuffix(request.URL.Path, "/feed") && readCount.Add(1)%5 > 2 {
				return errors.New("the archive fails at times")
			}
			return nil
		})
		const paymentCount = 8
		for number := range paymentCount {
			payer.requireStatuses(buildCreditTransfer(editMessage(buildTransaction(number, "1"), "<UETR>", fmt.Sprintf("<TxId>T%d</TxId><UETR>", number))), "ACSC")
		}
		height := payer.ledger.MinHeight()
		for attemptCount := 1; payer.finder.References.WaitForHeight(f.Context(), height) != nil; attemptCount++ {
			if attemptCount == paymentCount {
				f.Fatalf("the index is incomplete after %d attempts", attemptCount)
			}
		}
		for number := range paymentCount {
			payer.requireResponse(fmt.Sprint("/v1/payments/T", number), "", http.StatusOK, formatUETR(number))
		}
		if keys, _, err := payer.finder.References.FindKeys(f.Context(), &iso20022.References{TransactionID: "T0"}, []protocol.FirmID{0}); len(keys) != 1 {
			f.Errorf("the index has %d entries for T0 and error %v, expected 1", len(keys), err)
		}
	})
}

// A connector that starts during the outage cannot know whether an archived payment has the same references.
func TestStatusByKeyNeedsNoArchive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var outage archiveOutage
		outage.floorHeight.Store(1)
		payer := f.newInterceptedConnector(0, outage.interceptRequest)
		defer payer.startServing()()
		position := payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 0), "ACSC")
		references := buildOriginalGroup("A1") + sharedReference
		payer.requireStatuses(buildPlainStatusRequest(references+"<ClrSysRef>"+position+"</ClrSysRef>"), "ACSC")
		var violation error
		if response := payer.sendRequest("/v1/iso20022", buildPlainStatusRequest(references)); !strings.Contains(response.Body.String(), "ACSC") {
			violation = fmt.Errorf("the response has status %d, expected ACSC: %s", response.Code, response.Body)
		}
		require.ExpectFailure(f, "connector-status-by-key-needs-archive", violation)
	})
}
