package connector

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestConnectorWithoutAnEarlierKeyReportsNoReplacedRejection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, message := f.newConnector(0), buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd)))
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireStatusesAt("/v1/iso20022?resubmission=1", message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		payer.requireStatusesAt("/v1/iso20022?resubmission=2", message, "ACSC")
		payer.requireResponse("/v1/payments", buildPayment("large", "F1-1", "2000000"), http.StatusUnprocessableEntity)
		f.publishKey(0, filepath.Join(f.getKeyDirectory(0), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(0), "1.pem")))

		payer = f.newConnector(0)
		payer.requireResponse("/v1/payments/"+formatUETR(1), "", http.StatusOK, `"status":"settled"`)
		payer.requireResponse("/v1/payments/large", "", http.StatusOK, `"status":"rejected"`)
		payer.requireStatuses(buildPlainStatusRequest("<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>"), "ACSC")
		firstID := payer.ids.DeriveTransferID(formatUETR(1))
		payer.requireStatuses(buildPlainStatusRequest("<OrgnlTxId>"+identifiers.FormatShortID(firstID)+"</OrgnlTxId>"), "ACSC")
		payer.requireResponse("/v1/payments/"+payer.ids.DeriveAttemptID(firstID, 1).String(), "", http.StatusServiceUnavailable, "earlier encryption key")
	})
}

func TestIndexIsRebuiltOnceAnEarlierKeyArrives(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		f.publishKey(0, filepath.Join(f.getKeyDirectory(0), "2.pem"))
		keyPath, backupPath := filepath.Join(f.getKeyDirectory(0), "1.pem"), filepath.Join(f.directory, "1.pem")
		require.NoError(f, os.Rename(keyPath, backupPath))
		payer, request := f.newConnector(0), buildPlainStatusRequest(buildOriginalGroup("A1")+sharedReference)
		payer.requireStatuses(request, "PDNG AG09")
		require.NoError(f, os.Rename(backupPath, keyPath))
		payer.reloadFiles(f.Context())
		payer.requireStatuses(request, "ACSC")
	})
}

func TestReferenceThatCannotBeDecryptedIsNoMatch(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).sendForPosition(buildSharedReferenceMessage("JAN", "AAAAUS33", "BBBBUS33", "5", 0), "ACSC")
		position := f.newConnector(0).sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		for firm := range protocol.FirmID(2) {
			f.publishKey(firm, filepath.Join(f.getKeyDirectory(firm), "2.pem"))
			require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(firm), "1.pem")))
		}
		payer, payee := f.newConnector(0), f.newConnector(1)
		for _, references := range []string{buildOriginalGroup("FEB") + sharedReference, formatOriginal(9, 1)} {
			payer.requireStatuses(buildPlainStatusRequest(references), "PDNG NARR")
			payee.requireStatuses(buildReturn("R1", references, "2"), "PDNG NARR")
		}
		clearingReference := "<OrgnlClrSysRef>" + position + "</OrgnlClrSysRef>"
		payee.requireStatuses(buildReturn("R1", sharedReference+clearingReference, "2"), "PDNG NARR")
		payee.requireStatuses(buildReturn("R1", clearingReference, "2"), "ACSC")
		payee.requireStatuses(buildReturn("R2", buildOriginalGroup("M1")+"<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>", "1"), "ACSC")
		f.requireReceivedAmounts(700, 0)
	})
}

func TestUnreadablePaymentMayShareTheReferencesOfAReadableOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		f.newConnector(0).sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		for firm := range protocol.FirmID(2) {
			f.publishKey(firm, filepath.Join(f.getKeyDirectory(firm), "2.pem"))
			require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(firm), "1.pem")))
		}
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.sendForPosition(buildSharedReferenceMessage("A2", "AAAAUS33", "BBBBUS33", "5", 2), "ACSC")
		f.newConnector(2).sendForPosition(buildSharedReferenceMessage("B1", "EEEEUS33", "BBBBUS33", "5", 3), "ACSC")
		payer.requireStatuses(buildPlainStatusRequest(sharedReference), "PDNG NARR")
		payer.requireResponse("/v1/payments/T9", "", http.StatusNotFound)
		payee.requireStatuses(buildReturn("R1", sharedReference, "2"), "PDNG NARR")
		payee.requireStatuses(buildReturn("R1", sharedReference+"<OrgnlUETR>"+formatUETR(2)+"</OrgnlUETR>", "2"), "ACSC")
		// Every payment of firm 2 is readable.
		payee.requireStatuses(editMessage(buildReturn("R2", sharedReference, "1"), "AAAAUS33", "EEEEUS33"), "ACSC")
		f.requireReceivedAmounts(1200, -400)
	})
}

func TestConnectorWithoutAnEarlierKeyDoesNotConfuseAReceivedPaymentWithTheForwardedOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		// Firm 1 receives both payments for firm 2. It forwards the first without funds, and has yet to forward the second.
		for number := 1; number <= 2; number++ {
			f.newConnector(0).requireStatuses(editMessage(buildCreditTransfer(buildTransaction(number, "5")), "M1", "IN", "BBBBUS33", "EEEEUS33", "<Dbtr>", buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>")+"<Dbtr>"), "ACSC")
		}
		complete := f.newConnector(1)
		position := complete.sendForPosition(editMessage(buildCreditTransfer(buildTransaction(1, "2000000")), "M1", "OUT", "BBBBUS33", "EEEEUS33", "<Dbtr>", buildAgent("InstgAgt", "<BICFI>BBBBUS33</BICFI>")+"<Dbtr>"), "AM04")
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		incomplete := f.newConnector(1)
		first, second := "<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>", "<OrgnlUETR>"+formatUETR(2)+"</OrgnlUETR>"
		for _, test := range []struct{ references, expectedWithKey, expectedWithoutKey string }{
			{buildOriginalGroup("IN") + first, "ACSC", "PDNG NARR"},
			{buildOriginalGroup("OUT") + first, "RJCT AM04", "PDNG NARR"},
			{first, "CH21", "CH21"},
			{buildOriginalGroup("OUT") + first + "<ClrSysRef>" + position + "</ClrSysRef>", "RJCT AM04", "RJCT AM04"},
			{buildOriginalGroup("NOTPROVIDED") + second, "PDNG AG09", "PDNG AG09"},
			{buildOriginalGroup("NOTPROVIDED") + second + buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>"), "ACSC", "ACSC"},
		} {
			complete.requireStatuses(buildPlainStatusRequest(test.references), test.expectedWithKey)
			incomplete.requireStatuses(buildPlainStatusRequest(test.references), test.expectedWithoutKey)
		}
	})
}

func TestUnreadableForwardedPaymentDoesNotAnswerForTheReceivedOneByItsShortID(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		shortID := strings.ReplaceAll(formatUETR(1), "-", "")
		buildMessage := func(messageID, amount, agent string) string {
			return editMessage(buildCreditTransfer(buildTransaction(1, amount)), "M1", messageID, "<UETR>", "<TxId>"+shortID+"</TxId><UETR>",
				"BBBBUS33", "EEEEUS33", "<Dbtr>", buildAgent(agent, "<BICFI>BBBBUS33</BICFI>")+"<Dbtr>")
		}
		f.newConnector(0).requireStatuses(buildMessage("IN", "5", "InstdAgt"), "ACSC")
		complete := f.newConnector(1)
		complete.requireStatuses(buildMessage("OUT", "2000000", "InstgAgt"), "RJCT AM04")
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		request := buildPlainStatusRequest(buildOriginalGroup("IN") + "<OrgnlTxId>" + shortID + "</OrgnlTxId><OrgnlUETR>" + formatUETR(1) + "</OrgnlUETR>" +
			buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>"))
		complete.requireStatuses(request, "ACSC")
		f.newConnector(1).requireStatuses(request, "PDNG NARR")
	})
}

func TestOwnPaymentDoesNotAnswerForAnUnreadableReceivedOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(editMessage(buildCreditTransfer(buildTransaction(1, "5")), "M1", "IN"), "ACSC")
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		complete := f.newConnector(1)
		sentBack := strings.NewReplacer("M1", "OUT", "AAAAUS33", "BBBBUS33", "BBBBUS33", "AAAAUS33").Replace(buildCreditTransfer(buildTransaction(1, "2000000")))
		complete.requireStatuses(sentBack, "RJCT AM04")
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		incomplete, uetr := f.newConnector(1), "<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>"
		for _, agent := range []string{"", buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")} {
			received := buildPlainStatusRequest(buildOriginalGroup("IN") + uetr + agent)
			complete.requireStatuses(received, "ACSC")
			incomplete.requireStatuses(received, "PDNG NARR")
			// The received message may have this MsgId too.
			incomplete.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("OUT")+uetr+agent), "PDNG NARR")
			incomplete.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("OUT")+uetr+agent+buildDebtorReference("BBBBUS33")), "RJCT AM04")
		}
	})
}

func TestUnreadableReturnDoesNotContradictItsReturnID(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		shortID, complete := strings.ReplaceAll(formatUETR(1), "-", ""), f.newConnector(1)
		complete.requireStatuses(buildReturn(shortID, formatOriginal(1, 1), "7"), "RJCT AM09")
		position := "<ClrSysRef>" + complete.sendForPosition(buildReturn("R1", formatOriginal(1, 1), "2"), "ACSC") + "</ClrSysRef>"
		f.publishKey(1, filepath.Join(f.getKeyDirectory(1), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(1), "1.pem")))
		incomplete := f.newConnector(1)
		buildRequest := func(messageID, returnID, rest string) string {
			return buildPlainStatusRequest(editMessage(buildOriginalGroup(messageID), "pacs.008.001.09", "pacs.004.001.10") + "<OrgnlTxId>" + returnID + "</OrgnlTxId>" + rest)
		}
		for returnID, expected := range map[string]string{shortID: "RJCT AM09", "R1": "ACSC"} {
			incomplete.requireStatuses(buildRequest("NONREF", returnID, ""), expected)
			incomplete.requireResponse("/v1/iso20022", buildRequest("NONREF", returnID, "<OrgnlUETR>"+formatUETR(2)+"</OrgnlUETR>"), http.StatusOK, "PDNG", "cannot decrypt")
		}
		incomplete.requireStatuses(buildRequest("NONREF", "R1", position), "ACSC")
		// Only the return's message can confirm a MsgId or UETR.
		for _, request := range []string{
			buildRequest("M1", shortID, ""), buildRequest("M1", "R1", ""), buildRequest("NONREF", "R1", "<OrgnlUETR>"+formatUETR(2)+"</OrgnlUETR>"+position),
		} {
			incomplete.requireResponse("/v1/iso20022", request, http.StatusOK, "PDNG", "cannot decrypt")
		}
	})
}
