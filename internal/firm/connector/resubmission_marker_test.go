package connector

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestResubmissionThatWasNotSentDoesNotReopenTheRejection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		connected, isolated := f.newConnector(0), f.newConnectorWith(f.buildClientConfig(0, 3))
		message := buildCreditTransfer(buildTransaction(1, "9000000"))
		isolated.requireStatuses(message, "RJCT AM04")
		f.Isolate(3)
		isolated.requireStatusesAt("/v1/iso20022?resubmission=1", message, "PDNG NARR")
		connected.requireStatuses(message, "RJCT AM04")
		f.Isolate()
		time.Sleep(time.Minute)
		connected.requireStatuses(message, "RJCT AM04")
	})
}

func TestResubmissionThatMissesItsDeadlineLeavesTheRejection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		message := editMessage(buildCreditTransfer(buildTransaction(1, "9000000")), "<NbOfTxs>", "<XpryDtTm>"+time.Now().Add(time.Minute).UTC().Format(time.RFC3339)+"</XpryDtTm><NbOfTxs>")
		payer.requireStatuses(message, "RJCT AM04")
		// The connector stops between the marker and the attempt.
		stopped := f.newInterceptedConnector(0, func(request *http.Request) error {
			if request.ContentLength > 400 {
				return http.ErrServerClosed
			}
			return nil
		})
		stopped.requireStatusesAt("/v1/iso20022?resubmission=1&wait_ms=0", message, "PDNG")
		payer.requireStatuses(message, "PDNG NARR")
		time.Sleep(2 * time.Minute)
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireStatusesAt("/v1/iso20022?resubmission=1", buildPlainStatusRequest(formatOriginal(1, 1)), "RJCT AM04")
		payer.requireResponse("/v1/payments/"+formatUETR(1), "", http.StatusOK, `"rejected"`)
	})
}

func TestSettledPaymentDoesNotHoldTheRestOfItsRetry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payments := []string{buildPayment("a", "F3-1", "10"), buildPayment("b", "F1-1", "999000"), buildPayment("c", "F1-1", "20")}
		payer.requireBatchOutcomes("pending no_encryption_key, settled", payments[:2]...)
		payer.requireBatchOutcomes("pending no_encryption_key, settled, settled", payments...)
	})
}

func TestReferenceOfAnotherClearingSystemMayLookLikeAPosition(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		payer, payee, receiver := f.newConnector(0), f.newConnector(1), buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
		addReference := func(message, reference string) string {
			return strings.Replace(message, "</PmtId>", "<ClrSysRef>"+reference+"</ClrSysRef></PmtId>", 1)
		}
		const foreign, uetr = "<OrgnlClrSysRef>20270109-4711</OrgnlClrSysRef>", "<OrgnlUETR>00000000-0000-4000-8000-000000000001</OrgnlUETR>"
		position := payer.sendForPosition(addReference(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 1), "20270109-4711"), "ACSC")
		payer.requireStatuses(buildPlainStatusRequest(uetr+strings.ReplaceAll(foreign, "Orgnl", "")), "ACSC")
		payee.requireStatuses(buildReturn("R1", uetr+foreign, "1"), "ACSC")
		payee.requireStatuses(buildReturn("R2", sharedReference+foreign, "1"), "ACSC")
		payee.requireStatuses(editMessage(buildReturn("R3", sharedReference+foreign, "1"), receiver, ""), "PDNG RC04")
		// Another firm copies the references and the position of the first payment.
		f.newConnector(2).sendForPosition(addReference(buildSharedReferenceMessage("A1", "EEEEUS33", "BBBBUS33", "5", 0), position), "ACSC")
		payee.requireStatuses(editMessage(buildReturn("R4", buildOriginalGroup("A1")+sharedReference+"<OrgnlClrSysRef>"+position+"</OrgnlClrSysRef>", "1"), receiver, ""), "ACSC")
		f.requireReceivedAmounts(700, -500)
	})
}

func TestMarkerOfAResubmissionCountsAgainstItsWait(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, message := f.newConnector(0), buildCreditTransfer(buildInstantTransaction(1, "1000001"))
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		startTime := time.Now()
		if payer.requireStatusesAt("/v1/iso20022?resubmission=1&wait_ms=6000", message, "PDNG"); time.Since(startTime) > 6100*time.Millisecond {
			f.Errorf("the response took %s, expected wait_ms=6000", time.Since(startTime))
		}
	})
}
