package connector

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
)

func TestOtherReferencesTellApartManyPaymentsWithOneTxID(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const count = lookup.MaxCandidates + 1
		payer, payee := f.newConnector(0), f.newConnector(1)
		var transactions []string
		for number := range count {
			transactions = append(transactions, editMessage(buildTransaction(100+number, "1"), "<UETR>", "<TxId>T1</TxId><UETR>"))
		}
		payer.requireStatuses(buildCreditTransfer(transactions...), strings.TrimSuffix(strings.Repeat("ACSC, ", count), ", "))
		payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "2000000", 0), "AM04")
		payer.sendForPosition(buildSharedReferenceMessage("A2", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		for _, test := range [][3]string{
			{sharedReference, "CH21", "PDNG CH21"},
			{buildOriginalGroup("M1") + sharedReference, "CH21", "PDNG CH21"},
			{buildOriginalGroup("A1") + sharedReference, "RJCT AM04", "PDNG AG09"},
			{buildOriginalGroup("A2") + sharedReference, "ACSC", "ACSC"},
			{buildOriginalGroup("M1") + "<OrgnlEndToEndId>E100</OrgnlEndToEndId>" + sharedReference, "ACSC", "ACSC"},
		} {
			payer.requireStatuses(buildPlainStatusRequest(test[0]), test[1])
			payee.requireStatuses(buildReturn(fmt.Sprint("R", len(test[0])), test[0], "1"), test[2])
		}
		f.requireReceivedAmounts(100*count+500-200, 0)
	})
}

func TestPayeeIsToldWhichReferencesItsStatusRequestLacks(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		time.Sleep(time.Second)
		payee := f.newConnector(1)
		references := formatOriginal(1, 1) + buildAgent("InstgAgt", "<BICFI>BBBBUS33</BICFI>") + buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
		report := payee.requireResponse("/v1/iso20022", buildPlainStatusRequest(references), http.StatusOK, "PDNG", "AG09").Body.String()
		const expected = "give ClrSysRef, or OrgnlUETR with OrgnlGrpInf"
		if !strings.Contains(strings.ReplaceAll(report, "</AddtlInf><AddtlInf>", ""), expected) {
			f.Errorf("the report lacks %q: %s", expected, report)
		}
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("M1")+references), "ACSC")
	})
}

func TestResubmissionDuringASearchIsNoSecondPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, message := f.newConnector(0), buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", amounts.Format(devnet.InitialBalance+100, usd), 0)
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		var isResubmitted atomic.Bool
		// The search reads the status between the lookups by key and those of the index.
		asking := f.newInterceptedConnector(0, func(request *http.Request) error {
			if request.URL.Path == "/v1/status" && !isResubmitted.Swap(true) {
				payer.sendRequest("/v1/iso20022?resubmission=1", message)
			}
			return nil
		})
		asking.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("A1")+sharedReference), "ACSC")
	})
}
