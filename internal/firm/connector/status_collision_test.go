package connector

import (
	"net/http"
	"regexp"
	"testing"
	"time"
)

func TestReturnDoesNotAnswerForAReceivedPaymentWhoseGeneratedIDIsItsReturnID(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireResponse("/v1/payments", buildPayment(version1Key, "F1-0", "5"), http.StatusOK)
		time.Sleep(time.Second)
		payee := f.newConnector(1)
		generated := payee.requireResponse("/v1/iso20022/incoming", "", http.StatusOK).Body.String()
		findElement := func(name string) string {
			return regexp.MustCompile(`<` + name + `>(\w+)<`).FindStringSubmatch(generated)[1]
		}
		reference := "<OrgnlTxId>" + findElement("TxId") + "</OrgnlTxId>"
		payee.requireStatuses(buildPlainStatusRequest(reference), "ACSC")
		group := buildOriginalGroup(findElement("MsgId"))
		payee.requireStatuses(buildReturn(findElement("TxId"), group+reference, "7"), "RJCT AM09")
		payee.requireStatuses(buildPlainStatusRequest(group+reference), "ACSC")
		payee.requireStatuses(buildPlainStatusRequest(reference), "CH21")
		payee.requireStatuses(buildPlainStatusRequest(editMessage(buildOriginalGroup("M1"), "pacs.008.001.09", "pacs.004.001.10")+reference), "RJCT AM09")
	})
}

func TestJSONPaymentDoesNotAnswerForARejectedIncomingMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(editMessage(buildCreditTransfer(buildTransaction(1, "2000000")), "M1", "IN"), "RJCT AM04")
		payee, uetr := f.newConnector(1), "<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>"
		payee.requireResponse("/v1/payments", editMessage(buildPayment(formatUETR(1), "F0-0", "5"), "F0-1", "F1-1"), http.StatusOK)
		for _, references := range []string{buildOriginalGroup("IN") + uetr, buildOriginalGroup("NONREF") + uetr, uetr + buildDebtorReference("AAAAUS33")} {
			payee.requireStatuses(buildPlainStatusRequest(references), "PDNG NARR")
		}
	})
}
