package connector

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
)

func TestResubmissionSettlesAtMostOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const first, second, third = "/v1/iso20022?resubmission=1", "/v1/iso20022?resubmission=2", "/v1/iso20022?resubmission=3"
		payer, payee := f.newConnector(0), f.newConnector(1)
		amount := amounts.Format(devnet.InitialBalance+100, usd)
		message := buildCreditTransfer(buildTransaction(1, amount), buildTransaction(2, "1"))
		statusRequest := buildStatusRequest("pacs.008.001.09", time.Now(), formatOriginal(1, 1))
		payer.requireStatusesAt(first, message, "PDNG NARR, PDNG NARR")
		payer.requireStatuses(message, "RJCT AM04, ACSC")
		payer.requireStatusesAt(first, message, "RJCT AM04, ACSC")
		payer.requireStatusesAt(third, message, "PDNG NARR, ACSC")
		payer.requireStatusesAt(second, buildCreditTransfer(buildTransaction(1, "5")), "RJCT AM05")
		payer.requireStatuses(statusRequest, "RJCT AM04")
		payer.requireStatusesAt(first, statusRequest, "RJCT AM04")
		// Another connector may hold the second resubmission.
		payer.requireStatusesAt(second, statusRequest, "PDNG AG09")
		payer.requireResponse("/v1/iso20022?resubmission=4", message, http.StatusBadRequest, "resubmission")

		// Funds for two payments arrive.
		for _, debit := range []string{"F0-1", "F0-2"} {
			payer.requireResponse("/v1/payments", strings.Replace(buildPayment(debit, "F0-0", amounts.Format(devnet.InitialBalance, usd)), `"debit_account": "F0-1"`, `"debit_account": "`+debit+`"`, 1), http.StatusOK)
		}
		payer.requireStatuses(message, "RJCT AM04, ACSC")
		payer.requireStatusesAt(first, message, "RJCT AM04, ACSC")
		var callers sync.WaitGroup
		for validator := range 3 {
			other := f.newConnectorWith(f.buildClientConfig(0, validator))
			callers.Go(func() { other.sendRequest([]string{second, second, third}[validator], message) })
		}
		callers.Wait()
		payer.requireStatusesAt(second, message, "ACSC, ACSC")
		payer.requireStatusesAt(third, message, "ACSC, ACSC")
		payer.requireStatuses(message, "ACSC, ACSC")
		payer.requireStatusesAt(first, message, "ACSC, ACSC")
		payer.requireStatuses(statusRequest, "ACSC")
		payer.requireResponse("/v1/payments/"+formatUETR(1), "", http.StatusOK, `"settled"`)
		if received := f.getReceivedAmount(1, 0); received != devnet.InitialBalance+200 {
			f.Errorf("the payee received %d, expected %d", received, devnet.InitialBalance+200)
		}

		if incoming := payee.listIncomingPayments()[1]; incoming.DetailsError != "" || !strings.Contains(incoming.Message, formatUETR(1)) {
			f.Errorf("the payee reads %+v, expected the message with its UETR", incoming)
		}
		payee.requireStatuses(buildReturn("R1", formatOriginal(1, 1), "4"), "ACSC")
		if returned := payer.listIncomingPayments(); returned[len(returned)-1].Message == "" {
			f.Errorf("the payer reads %+v, expected the return's message", returned[len(returned)-1])
		}
	})
}

func TestRejectionBeforeAResubmissionIsNotReportedAfterIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, lagging := f.newConnector(0), f.newConnectorWith(f.buildClientConfig(0, 3))
		message := buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd)))
		statusRequest, statusTarget := buildStatusRequest("pacs.008.001.09", time.Now(), formatOriginal(1, 1)), "/v1/payments/"+formatUETR(1)
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		lagging.requireStatuses(statusRequest, "RJCT AM04")
		lagging.requireResponse(statusTarget, "", http.StatusOK, `"rejected"`)

		f.Isolate(3)
		payer.requireStatusesAt("/v1/iso20022?resubmission=1", message, "ACSC")
		var callers sync.WaitGroup
		for target, body := range map[string]string{"/v1/iso20022": statusRequest, statusTarget: ""} {
			callers.Go(func() {
				if response := lagging.sendRequest(target, body).Body.String(); strings.Contains(response, "RJCT") || strings.Contains(response, `"rejected"`) {
					f.Errorf("%s reports a rejection after the resubmission has settled: %s", target, response)
				}
			})
		}
		callers.Wait()
		f.Isolate()
		time.Sleep(20 * time.Second)
		lagging.requireStatuses(statusRequest, "ACSC")
	})
}

func TestStatusRequestWaitsForAResubmissionInFlight(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, other := f.newConnector(0), f.newConnectorWith(f.buildClientConfig(0, 3))
		message := buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd)))
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		payer.requireStatusesAt("/v1/iso20022?resubmission=1&wait_ms=0", message, "PDNG")
		other.requireStatuses(buildStatusRequest("pacs.008.001.09", time.Now(), formatOriginal(1, 1)), "ACSC")
	})
}

func TestResubmissionAfterTheDeadlineGetsTheLastRejection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, expiry := f.newConnector(0), "<XpryDtTm>"+time.Now().Add(30*time.Second).UTC().Format(time.RFC3339)+"</XpryDtTm>"
		buildMessage := func(number int) string {
			return editMessage(buildCreditTransfer(buildTransaction(number, "2000000")), "<NbOfTxs>", expiry+"<NbOfTxs>")
		}
		position := payer.sendForPosition(buildMessage(1), "AM04")
		time.Sleep(40 * time.Second)
		for _, target := range []string{"/v1/iso20022", "/v1/iso20022?resubmission=1", "/v1/iso20022?resubmission=2"} {
			payer.requireResponse(target, buildMessage(1), http.StatusOK, "RJCT", "AM04", "<ClrSysRef>"+position+"<")
			payer.requireStatusesAt(target, buildMessage(2), "RJCT TM01")
		}
	})
}

func TestResubmissionAfterTheDeadlineKeepsTheStatusOfADuplicate(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, expiry := f.newConnector(0), "<XpryDtTm>"+time.Now().Add(30*time.Second).UTC().Format(time.RFC3339)+"</XpryDtTm>"
		message := editMessage(buildCreditTransfer(buildTransaction(1, "2000000"), buildTransaction(1, "2000000")), "<NbOfTxs>", expiry+"<NbOfTxs>")
		payer.requireStatuses(message, "RJCT AM04, RJCT AM05")
		time.Sleep(40 * time.Second)
		for _, target := range []string{"/v1/iso20022", "/v1/iso20022?resubmission=1", "/v1/iso20022?resubmission=2"} {
			payer.requireStatusesAt(target, message, "RJCT AM04, RJCT AM05")
		}
	})
}
