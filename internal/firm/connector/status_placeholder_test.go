package connector

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// version1Key is a UUID that is no valid UETR.
const version1Key = "0b1e6c52-7d3a-11ee-b962-0242ac120002"

func buildDebtorReference(bic string) string {
	return "<OrgnlTxRef>" + buildAgent("DbtrAgt", "<BICFI>"+bic+"</BICFI>") + "</OrgnlTxRef>"
}

// sendRejectedRefund sends a JSON payment of firm 1 to firm 0 with key, which exceeds the balance.
func sendRejectedRefund(payee *testConnector, key string) {
	payee.requireResponse("/v1/payments", editMessage(buildPayment(key, "F0-0", "2000000"), "F0-1", "F1-1"), http.StatusUnprocessableEntity)
}

func TestPlaceholderDoesNotGiveARefundTheStatusOfTheReceivedPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		payer.requireResponse("/v1/payments", buildPayment(formatUETR(2), "F1-0", "5"), http.StatusOK)
		for number := 1; number <= 2; number++ {
			sendRejectedRefund(payee, formatUETR(number))
			uetr := "<OrgnlUETR>" + formatUETR(number) + "</OrgnlUETR>" + buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
			for _, references := range []string{
				buildOriginalGroup("NONREF") + uetr, buildOriginalGroup("NOTPROVIDED") + uetr, buildOriginalGroup("NONREF") + "<OrgnlTxId>NOTPROVIDED</OrgnlTxId>" + uetr,
			} {
				payee.requireStatuses(buildPlainStatusRequest(references), "PDNG NARR")
				payee.requireStatuses(buildPlainStatusRequest(references+buildDebtorReference("BBBBUS33")), "RJCT AM04")
				payee.requireStatuses(buildPlainStatusRequest(references+buildDebtorReference("AAAAUS33")), "ACSC")
			}
			payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("NONREF")+"<OrgnlTxId>OTHER</OrgnlTxId>"+uetr), "PDNG NARR")
		}
	})
}

func TestShortIDGivesTheStatusOfATransferWithoutAMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payee := f.newConnector(1)
		payee.requireResponse("/v1/groups", f.newConnector(0).buildApprovedGroup(formatUETR(1), -5*time.Second), http.StatusUnprocessableEntity, "group_expired")
		sendRejectedRefund(payee, formatUETR(2))
		sendRejectedRefund(payee, version1Key)
		for _, test := range []struct{ key, expected, expectedWithPlaceholder string }{
			{formatUETR(1), "RJCT NARR", "PDNG NARR"}, {formatUETR(2), "RJCT AM04", "PDNG NARR"}, {version1Key, "RJCT AM04", "RJCT AM04"},
		} {
			shortID := strings.ReplaceAll(test.key, "-", "")
			reference := "<OrgnlTxId>" + shortID + "</OrgnlTxId>"
			payee.requireResponse("/v1/iso20022", buildPlainStatusRequest(buildOriginalGroup("IN")+reference), http.StatusOK, "PDNG", "give only OrgnlTxId")
			payee.requireStatuses(buildPlainStatusRequest(reference), test.expected)
			payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("NONREF")+reference), test.expectedWithPlaceholder)
		}
	})
}

func TestUnreadableRefundDoesNotAnswerForThePayersDebtorAgent(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		sendRejectedRefund(f.newConnector(1), formatUETR(1))
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		incomplete, uetr := f.newConnector(1), "<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>"+buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
		incomplete.requireResponse("/v1/iso20022", buildPlainStatusRequest(uetr+buildDebtorReference("AAAAUS33")), http.StatusOK, "PDNG", "cannot decrypt")
		incomplete.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("NONREF")+uetr+buildDebtorReference("BBBBUS33")), "RJCT AM04")
		incomplete.requireStatuses(buildPlainStatusRequest(uetr), "CH21")
	})
}

func TestOwnDebtorAgentDoesNotMatchAReceivedJSONPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireResponse("/v1/payments", buildPayment(formatUETR(1), "F1-0", "5"), http.StatusOK)
		time.Sleep(time.Second) // The payee's validator may execute the block later than the payer's.
		payee := f.newConnector(1)
		references := buildOriginalGroup("NONREF") + "<OrgnlUETR>" + formatUETR(1) + "</OrgnlUETR>" + buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
		payee.requireStatuses(buildPlainStatusRequest(references), "ACSC")
		payee.requireStatuses(buildPlainStatusRequest(references+buildDebtorReference("AAAAUS33")), "ACSC")
		request := buildPlainStatusRequest(references + buildDebtorReference("BBBBUS33"))
		payee.requireStatuses(request, "PDNG AG09")
		sendRejectedRefund(payee, formatUETR(1))
		payee.requireStatuses(request, "RJCT AM04")
	})
}

func TestOtherMessageIDDoesNotMatchAReceivedPlaceholder(t *testing.T) {
	runFixture(t, func(f *fixture) {
		position := f.newConnector(0).sendForPosition(editMessage(buildCreditTransfer(buildTransaction(1, "5")), "M1", "NONREF"), "ACSC")
		payee, payerAgent := f.newConnector(1), buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
		references := buildOriginalGroup("REFUND-1") + "<OrgnlUETR>" + formatUETR(1) + "</OrgnlUETR>"
		payee.requireStatuses(buildPlainStatusRequest(references+payerAgent), "PDNG AG09")
		sendRejectedRefund(payee, formatUETR(1))
		payee.requireStatuses(buildPlainStatusRequest(references+payerAgent), "PDNG NARR")
		payee.requireStatuses(buildPlainStatusRequest(references+payerAgent+buildDebtorReference("AAAAUS33")), "ACSC")
		payee.requireStatuses(buildPlainStatusRequest(references+"<ClrSysRef>"+position+"</ClrSysRef>"), "ACSC")
	})
}
