package connector

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var positionPattern = regexp.MustCompile(`<ClrSysRef>(.*)</ClrSysRef>`)

// sendForPosition sends a message of one transaction, whose status must have expectedPart.
func (c *testConnector) sendForPosition(message, expectedPart string) string {
	c.t.Helper()
	report := c.requireResponse("/v1/iso20022", message, http.StatusOK, expectedPart).Body.String()
	time.Sleep(time.Second)
	return positionPattern.FindStringSubmatch(report)[1]
}

// buildSharedReferenceMessage has the TxId T1, and a UETR unless uetrNumber is 0.
func buildSharedReferenceMessage(messageID, debtorBIC, creditorBIC, amount string, uetrNumber int) string {
	message := editMessage(buildCreditTransfer(buildTransactionWithoutUETR(1, amount)), "M1", messageID, "E1", "NOTPROVIDED", "BBBBUS33", "creditor", "AAAAUS33XXX", debtorBIC, "creditor", creditorBIC)
	if uetrNumber != 0 {
		message = editMessage(message, "</TxId>", "</TxId><UETR>"+formatUETR(uetrNumber)+"</UETR>")
	}
	return message
}

func buildOriginalGroup(messageID string) string {
	return "<OrgnlGrpInf><OrgnlMsgId>" + messageID + "</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.09</OrgnlMsgNmId></OrgnlGrpInf>"
}

func buildPlainStatusRequest(content string) string {
	return buildDocument("pacs.028.001.04", "FIToFIPmtStsReq", "</GrpHdr><TxInf>"+content+"</TxInf>")
}

func buildStatedAccount(name, account string) string {
	return fmt.Sprintf("<%s><Id><Othr><Id>%s</Id></Othr></Id></%[1]s>", name, account)
}

const sharedReference = "<OrgnlTxId>T1</OrgnlTxId>"

func TestReturnPaysThePayerAtTheStatedPosition(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		f.newConnector(0).sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 0), "ACSC")
		position := f.newConnector(2).sendForPosition(buildSharedReferenceMessage("B1", "EEEEUS33", "BBBBUS33", "5", 1), "ACSC")
		payee, receiver := f.newConnector(1), buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")
		buildPositioned := func(reference string) string {
			return buildReturn("R1", sharedReference+"<OrgnlClrSysRef>"+reference+"</OrgnlClrSysRef>", "2")
		}
		payee.requireStatuses(buildPositioned(position), "PDNG RC04")
		payee.requireStatuses(buildPositioned("0"+position), "PDNG AG09")
		payee.requireStatuses(editMessage(buildPositioned("0"+position), receiver, ""), "RJCT RC04")
		payee.requireStatuses(editMessage(buildPositioned(position), receiver, buildAgent("InstgAgt", "<Othr><Id>F1-7</Id></Othr>")), "PDNG RC03")
		payee.requireStatuses(editMessage(buildPositioned(position), receiver, ""), "ACSC")
		f.requireReceivedAmounts(800, -300)
	})
}

func TestReturnOfAnotherMessagePaysNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.sendForPosition(buildSharedReferenceMessage("JAN", "AAAAUS33", "BBBBUS33", "5", 0), "ACSC")
		payee.requireStatuses(buildReturn("R1", buildOriginalGroup("FEB")+sharedReference, "2"), "PDNG AG09")
		payer.sendForPosition(buildSharedReferenceMessage("FEB", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		// The TxId is the key of one payment, and a reference of the other.
		payee.requireStatuses(buildReturn("R1", sharedReference, "2"), "PDNG CH21")
		payer.requireStatuses(buildPlainStatusRequest(sharedReference), "CH21")
		payer.requireResponse("/v1/payments/T1", "", http.StatusBadRequest, "several payments")
		f.requireReceivedAmounts(1000, 0)
	})
}

func TestStatusRequestIsAboutThePaymentThatMatchesEveryReference(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "2000000", 0), "AM04")
		position := payer.sendForPosition(buildSharedReferenceMessage("A2", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		payer.requireStatuses(buildPlainStatusRequest(sharedReference+"<ClrSysRef>"+position+"</ClrSysRef>"), "ACSC")
		payer.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("A1")+sharedReference), "RJCT AM04")
		payer.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("A2")+sharedReference+buildAgent("InstdAgt", "<BICFI>DDDDUS33</BICFI>")), "PDNG NARR")
		payer.requireStatuses(buildPlainStatusRequest("<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR><ClrSysRef>1-7</ClrSysRef>"), "AM05")
		payer.requireStatuses(buildPlainStatusRequest("<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR><OrgnlTxRef>"+buildAgent("CdtrAgt", "<BICFI>DDDDUS33</BICFI>")+"</OrgnlTxRef>"), "AM05")
	})
}

func TestEveryReferenceFindsTheLatestAttempt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, shortID := f.newConnector(0), strings.ReplaceAll(formatUETR(1), "-", "")
		message := editMessage(buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd))), "<UETR>", "<TxId>"+shortID+"</TxId><UETR>")
		rejectedPosition := payer.sendForPosition(message, "AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		payer.requireStatusesAt("/v1/iso20022?resubmission=1", message, "ACSC")
		for _, references := range []string{
			buildOriginalGroup("M1") + "<OrgnlTxId>" + shortID + "</OrgnlTxId>", formatOriginal(1, 1) + "<ClrSysRef>" + rejectedPosition + "</ClrSysRef>",
		} {
			payer.requireStatuses(buildPlainStatusRequest(references), "ACSC")
			payer.requireStatusesAt("/v1/iso20022?resubmission=1", buildPlainStatusRequest(references), "ACSC")
		}
		payer.requireResponse("/v1/payments/"+shortID, "", http.StatusOK, `"settled"`)
	})
}

func TestLostPaymentDoesNotGetTheStatusOfAReceivedOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		counterparty, asking := f.newConnector(0), f.newConnector(1)
		position := counterparty.sendForPosition(buildSharedReferenceMessage("M7", "AAAAUS33", "BBBBUS33", "5", 0), "ACSC")
		references := buildOriginalGroup("M7") + sharedReference
		asking.requireStatuses(buildPlainStatusRequest(references+buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")), "PDNG AG09")
		asking.requireStatuses(buildPlainStatusRequest(references+"<ClrSysRef>"+position+"</ClrSysRef>"), "ACSC")
		asking.requireStatuses(buildPlainStatusRequest(references+"<OrgnlTxRef>"+buildAgent("DbtrAgt", "<BICFI>AAAAUS33</BICFI>")+"</OrgnlTxRef>"), "ACSC")

		// The firm forwards a JSON payment with its UETR in message M8, which is lost.
		counterparty.requireResponse("/v1/payments", buildPayment(formatUETR(2), "F1-0", "5"), http.StatusOK)
		time.Sleep(time.Second)
		uetr := "<OrgnlUETR>" + formatUETR(2) + "</OrgnlUETR>"
		asking.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("M8")+uetr), "PDNG AG09")
		cursor := asking.requireResponse("/v1/iso20022/incoming", "", http.StatusOK).Header().Get(HeaderNextCursor)
		generated := asking.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusOK).Body.String()
		asking.requireStatuses(buildPlainStatusRequest(buildOriginalGroup(regexp.MustCompile(`<MsgId>(\w+)<`).FindStringSubmatch(generated)[1])+uetr), "ACSC")
	})
}

func TestStatedAgentAccountsMoveDespiteInstructingAgents(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, creditorAgent := f.newConnector(0), buildAgent("CdtrAgt", "<BICFI>BBBBUS33</BICFI>")
		instructing := buildAgent("InstgAgt", buildMemberID("USABA", "011104238")) + buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>")
		for index, test := range [][3]string{
			{creditorAgent, buildStatedAccount("DbtrAgtAcct", "F0-7") + creditorAgent + buildStatedAccount("CdtrAgtAcct", "F1-9"), "ACSC"},
			{"<Dbtr>", buildAgent("IntrmyAgt1", "<BICFI>BBBBUS33</BICFI>") + buildStatedAccount("IntrmyAgt1Acct", "F1-8") + "<Dbtr>", "ACSC"},
			{creditorAgent, creditorAgent + buildStatedAccount("CdtrAgtAcct", "F2-9"), "PDNG RC04"},
			{creditorAgent, buildStatedAccount("DbtrAgtAcct", "F2-7") + creditorAgent, "PDNG RC03"},
			// The receiver forwards this one.
			{creditorAgent, buildAgent("CdtrAgt", "<BICFI>CCCCUS33</BICFI>") + buildStatedAccount("CdtrAgtAcct", "F2-9"), "ACSC"},
		} {
			payer.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(index, "5")), "<Dbtr>", instructing+"<Dbtr>", test[0], test[1]), test[2])
		}
		var accounts []string
		for _, incoming := range f.newConnector(1).listIncomingPayments() {
			accounts = append(accounts, incoming.Debit.String()+" to "+incoming.Credit.String())
		}
		if actual, expected := strings.Join(accounts, ", "), "F0-7 to F1-9, F0-0 to F1-8, F0-0 to F1-0"; actual != expected {
			f.Errorf("the payments are %s, expected %s", actual, expected)
		}
	})
}

func TestReturnPaysNoFirmThatMerelyNamesItsReceiver(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		correspondent := editMessage(buildSharedReferenceMessage("B1", "AAAAUS33", "BBBBUS33", "5", 1), "<Dbtr>", buildAgent("InstgAgt", "<BICFI>EEEEUS33</BICFI>")+"<Dbtr>")
		f.newConnector(2).sendForPosition(correspondent, "ACSC")
		payee := f.newConnector(1)
		payee.requireStatuses(buildReturn("R1", "<OrgnlUETR>"+formatUETR(1)+"</OrgnlUETR>", "2"), "PDNG RC04")
		payee.requireStatuses(buildReturn("R1", sharedReference, "2"), "PDNG RC04")
		f.newConnector(0).sendForPosition(editMessage(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 0), "<BICFI>AAAAUS33</BICFI>", buildMemberID("USABA", "011104238")), "ACSC")
		payee.requireStatuses(buildReturn("R1", sharedReference, "2"), "ACSC")
		f.requireReceivedAmounts(800, -500)
	})
}

func TestRejectedPaymentSharesItsReferencesToo(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		payer.sendForPosition(buildSharedReferenceMessage("A2", "AAAAUS33", "BBBBUS33", "2000000", 2), "AM04")
		payer.requireStatuses(buildPlainStatusRequest(sharedReference), "CH21")
		payer.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("A2")+sharedReference), "RJCT AM04")
	})
}

func TestReturnThatMisstatesItsOriginalHasAnError(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, faultyPayee := f.newConnector(0), f.newConnector(1)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		document, original := []byte(buildReturn("R1", formatOriginal(9, 1), "1")), protocol.TransferKey{ID: payer.ids.DeriveTransferID(formatUETR(1))}
		id := faultyPayee.ids.DeriveMessageID(require.Value(iso20022.Parse(document)).Transactions[0].References)
		transfer := protocol.NewReturn(id, require.Value(faultyPayee.ledger.GetTransfer(f.Context(), original)).Transfer, 100, nil)
		reference := require.Value(faultyPayee.keyring.SealReference(f.Context(), transfer, require.Value(customerdata.EncodeMessage(document))))
		require.Value(faultyPayee.ledger.SendReturn(f.Context(), client.Return{ID: id, Original: original, Amount: 100, Reference: reference}))
		if incoming := payer.listIncomingPayments()[0]; !strings.Contains(incoming.DetailsError, "another EndToEndId") {
			f.Errorf("the payer has %+v, expected an error that names the element", incoming)
		}
	})
}

func TestReceivedPaymentDoesNotGetTheStatusOfTheForwardedOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		// Firm 1 forwards a payment of firm 0 to firm 2, and has not received it.
		intermediary := f.newConnector(1)
		intermediary.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(1, "5")), "M1", "OUT", "BBBBUS33", "EEEEUS33", "<Dbtr>", buildAgent("InstgAgt", "<BICFI>BBBBUS33</BICFI>")+"<Dbtr>"), "ACSC")
		payer, payee := buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>"), buildAgent("InstdAgt", "<BICFI>EEEEUS33</BICFI>")
		for content, expected := range map[string]string{
			buildOriginalGroup("IN") + formatOriginal(1, 1) + payer:    "PDNG NARR",
			formatOriginal(1, 1) + payer:                               "PDNG NARR",
			buildOriginalGroup("IN") + formatOriginal(1, 1):            "PDNG NARR",
			buildOriginalGroup("OUT") + formatOriginal(1, 1):           "PDNG NARR",
			buildOriginalGroup("OUT") + formatOriginal(1, 1) + payee:   "ACSC",
			buildOriginalGroup("RETRY") + formatOriginal(1, 1) + payee: "PDNG NARR",
		} {
			intermediary.requireStatuses(buildPlainStatusRequest(content), expected)
		}
	})
}

func TestCorrectedPaymentWithAUETRSharesTheReferencesOfItsRejection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "2000000", 0), "AM04")
		payer.sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		payer.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("A1")+sharedReference), "CH21")
	})
}
