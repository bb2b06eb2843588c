package connector

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestOwnTransferWithoutAMessageDoesNotAnswerForAReceivedMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payee, payer := f.newConnector(1), f.newConnector(0)
		payee.requireResponse("/v1/groups", payer.buildApprovedGroup(formatUETR(1), -5*time.Second), http.StatusUnprocessableEntity, "group_expired")
		payee.requireResponse("/v1/payments", editMessage(buildPayment(formatUETR(2), "F0-0", "2000000"), "F0-1", "F1-1"), http.StatusUnprocessableEntity)
		for number, ownStatus := range map[int]string{1: "RJCT NARR", 2: "RJCT AM04"} {
			uetr := "<OrgnlUETR>" + formatUETR(number) + "</OrgnlUETR>"
			payee.requireStatuses(buildPlainStatusRequest(uetr), ownStatus)
			payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("IN")+uetr), "PDNG NARR")
			// An approval of the leg may still be open at payer.
			f.newConnector(0).sendForPosition(editMessage(buildCreditTransfer(buildTransaction(number, "5")), "M1", "IN"), "ACSC")
			payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("IN")+uetr), "ACSC")
			payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("IN")+uetr+buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")), "ACSC")
			payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("OTHER")+uetr), "PDNG NARR")
		}
	})
}

func TestJSONPaymentMatchesOnlyTheMessageIDOfItsGeneratedMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		position := decodeJSON[PaymentResponse](payer.requireResponse("/v1/payments", buildPayment(formatUETR(1), "F1-0", "5"), http.StatusOK)).Position
		time.Sleep(time.Second)
		generated := f.newConnector(1).requireResponse("/v1/iso20022/incoming", "", http.StatusOK).Body.String()
		uetr, shortID := "<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>", "<OrgnlTxId>"+strings.ReplaceAll(formatUETR(1), "-", "")+"</OrgnlTxId>"
		for references, expected := range map[string]string{
			uetr:           "ACSC",
			shortID + uetr: "ACSC",
			uetr + "<OrgnlTxRef>" + buildAgent("DbtrAgt", "<BICFI>AAAAUS33</BICFI>") + "</OrgnlTxRef>": "ACSC",
			uetr + "<OrgnlTxRef>" + buildAgent("DbtrAgt", "<BICFI>BBBBUS33</BICFI>") + "</OrgnlTxRef>": "PDNG NARR",
			sharedReference + uetr:              "PDNG NARR",
			buildOriginalGroup("NONREF") + uetr: "PDNG NARR",
			buildOriginalGroup(regexp.MustCompile(`<MsgId>(\w+)<`).FindStringSubmatch(generated)[1]) + uetr:         "ACSC",
			buildOriginalGroup("IN") + uetr + "<ClrSysRef>" + identifiers.FormatPosition(position) + "</ClrSysRef>": "ACSC",
			buildOriginalGroup("IN") + uetr + buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>"):                     "PDNG NARR",
			buildOriginalGroup("IN") + shortID + uetr:                                                               "PDNG NARR",
		} {
			payer.requireStatuses(buildPlainStatusRequest(references), expected)
		}
		// A message with a placeholder as its MsgId is known by the identifier of its envelope, which the ledger lacks.
		payer.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(2, "5")), "M1", "NONREF"), "ACSC")
		payer.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("HEADER")+formatOriginal(2, 2)), "PDNG NARR")
		payer.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("HEADER")+formatOriginal(2, 2)+buildDebtorReference("AAAAUS33")), "ACSC")
	})
}

func TestJSONRefundDoesNotAnswerForAReceivedMessageWithAPlaceholderID(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).sendForPosition(editMessage(buildCreditTransfer(buildTransaction(1, "5")), "M1", "NONREF"), "ACSC")
		payee, uetr := f.newConnector(1), "<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>"
		request := buildPlainStatusRequest(buildOriginalGroup("NONREF") + uetr + buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>"))
		payee.requireStatuses(request, "ACSC")
		payee.requireResponse("/v1/payments", editMessage(buildPayment(formatUETR(1), "F0-0", "2000000"), "F0-1", "F1-1"), http.StatusUnprocessableEntity)
		// The request now fits the refund too.
		payee.requireStatuses(request, "PDNG NARR")
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("NONREF")+uetr+buildDebtorReference("AAAAUS33")), "ACSC")
		payee.requireStatuses(buildPlainStatusRequest(uetr), "CH21")
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		f.newConnector(1).requireStatuses(request, "PDNG NARR")
	})
}

func TestOwnMessageDoesNotAnswerForALaterReceivedOneWithItsUETR(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payee := f.newConnector(1)
		payee.requireStatuses(strings.NewReplacer("M1", "OUT", "AAAAUS33", "BBBBUS33", "BBBBUS33", "AAAAUS33").Replace(buildCreditTransfer(buildTransaction(1, "2000000"))), "RJCT AM04")
		request := buildPlainStatusRequest(buildOriginalGroup("IN") + formatOriginal(1, 1))
		debtorAgent := "<OrgnlTxRef>" + buildAgent("DbtrAgt", "<BICFI>AAAAUS33</BICFI>") + "</OrgnlTxRef>"
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("IN")+formatOriginal(1, 1)+debtorAgent), "AM05")
		payee.requireStatuses(request, "PDNG NARR")
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("NONREF")+formatOriginal(1, 1)), "PDNG NARR")
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("RETRY")+formatOriginal(1, 1)+buildDebtorReference("BBBBUS33")), "RJCT AM04")
		f.newConnector(0).sendForPosition(editMessage(buildCreditTransfer(buildTransaction(1, "5")), "M1", "IN"), "ACSC")
		payee.requireStatuses(request, "ACSC")
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("IN")+formatOriginal(1, 1)+debtorAgent), "ACSC")
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("OUT")+formatOriginal(1, 1)), "RJCT AM04")
		f.writeFile("token", paymentOnlyTokenLine)
		f.newConnector(1).requireStatuses(request, "PDNG NARR")
	})
}

// paymentOnlyTokenLine gives testToken no access to received payments.
const paymentOnlyTokenLine = "token app " + testToken + " rights=pay accounts=all\n"

func TestRequestThatFitsAnOwnAndAReceivedMessageGetsNoStatus(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for number, messageID := range []string{"M1", "NONREF"} {
			own := editMessage(buildCreditTransfer(buildTransaction(number, "2000000")), "M1", messageID)
			position := f.newConnector(1).sendForPosition(strings.NewReplacer("AAAAUS33", "BBBBUS33", "BBBBUS33", "AAAAUS33").Replace(own), "AM04")
			f.newConnector(0).sendForPosition(editMessage(buildCreditTransfer(buildTransaction(number, "5")), "M1", messageID), "ACSC")
			payee, references := f.newConnector(1), buildOriginalGroup(messageID)+formatOriginal(number, number)
			for content, expected := range map[string]string{
				references:                     "CH21",
				formatOriginal(number, number): "CH21",
				references + buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>"): "CH21",
				references + "<ClrSysRef>" + position + "</ClrSysRef>":         "RJCT AM04",
				references + buildDebtorReference("BBBBUS33"):                  "RJCT AM04",
				references + buildDebtorReference("AAAAUS33"):                  "ACSC",
			} {
				payee.requireStatuses(buildPlainStatusRequest(content), expected)
			}
		}
		f.writeFile("token", paymentOnlyTokenLine)
		f.newConnector(1).requireStatuses(buildPlainStatusRequest(buildOriginalGroup("M1")+formatOriginal(0, 0)), "CH21")
	})
}

func TestPositionOfAnUnreadableReceivedPaymentIsNoConflict(t *testing.T) {
	runFixture(t, func(f *fixture) {
		position := f.newConnector(0).sendForPosition(editMessage(buildCreditTransfer(buildTransaction(1, "5")), "M1", "IN"), "ACSC")
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		complete := f.newConnector(1)
		complete.requireStatuses(strings.NewReplacer("M1", "OUT", "AAAAUS33", "BBBBUS33", "BBBBUS33", "AAAAUS33").Replace(buildCreditTransfer(buildTransaction(1, "5"))), "ACSC")
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		request := buildPlainStatusRequest(buildOriginalGroup("IN") + "<OrgnlUETR>" + formatUETR(1) + "</OrgnlUETR><ClrSysRef>" + position + "</ClrSysRef>")
		complete.requireStatuses(request, "ACSC")
		f.newConnector(1).requireResponse("/v1/iso20022", request, http.StatusOK, "PDNG", "earlier encryption keys")
	})
}

func TestShortIDGivesNoFinalStatusToARequestForAnotherFirm(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, shortID := f.newConnector(0), strings.ReplaceAll(formatUETR(1), "-", "")
		payer.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(1, "5")), "<UETR>", "<TxId>"+shortID+"</TxId><UETR>"), "ACSC")
		references := "<OrgnlTxId>" + shortID + "</OrgnlTxId><OrgnlUETR>" + formatUETR(1) + "</OrgnlUETR>"
		payer.requireStatuses(buildPlainStatusRequest(references+buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>")), "ACSC")
		payer.requireStatuses(buildPlainStatusRequest(references+buildAgent("InstdAgt", "<BICFI>DDDDUS33</BICFI>")), "PDNG NARR")
	})
}

func TestOriginalDoesNotAnswerForAReturnWhoseIDIsItsUETR(t *testing.T) {
	runFixture(t, func(f *fixture) {
		shortID := strings.ReplaceAll(formatUETR(1), "-", "")
		f.newConnector(0).sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		complete := f.newConnector(1)
		complete.requireStatuses(buildReturn(shortID, formatOriginal(1, 1), "7"), "RJCT AM09")
		reference, payer := "<OrgnlTxId>"+shortID+"</OrgnlTxId>", buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
		complete.requireStatuses(buildPlainStatusRequest(reference+payer), "CH21")
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		f.newConnector(1).requireStatuses(buildPlainStatusRequest(reference+payer), "PDNG AG09")
		complete.requireStatuses(buildPlainStatusRequest(reference+"<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>"+payer), "PDNG AG09")
	})
}
