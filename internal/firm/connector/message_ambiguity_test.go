package connector

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestStatusOfOnePaymentIsNotGivenForAnother(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		buildRequest := func(name, messageID, content string) string {
			return editMessage(buildStatusRequest(name, time.Time{}, content), "<OrgnlMsgId>M1", "<OrgnlMsgId>"+messageID)
		}
		payer.requireStatuses(buildCreditTransfer(buildTransactionWithoutUETR(1, "5")), "ACSC")
		// Message M2 may be a retry, or next month's payment with the same TxId.
		payer.requireStatuses(buildRequest("pacs.008.001.02", "M2", "<OrgnlTxId>T1</OrgnlTxId>"), "PDNG NARR")

		forwarded := editMessage(buildTransaction(2, "5"), "BBBBUS33", "CCCCUS33", "<Dbtr>", buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>")+"<Dbtr>")
		payer.requireStatuses(buildCreditTransfer(forwarded, buildTransaction(3, "5")), "ACSC, ACSC")
		payee.requireStatuses(editMessage(buildCreditTransfer(forwarded), "M1", "M3", "InstdAgt", "InstgAgt", "InstdAgt", "InstgAgt"), "RJCT AC03")
		payee.requireStatuses(buildRequest("pacs.008.001.09", "M1", formatOriginal(2, 2)), "ACSC")
		payee.requireStatuses(buildRequest("pacs.008.001.09", "M3", formatOriginal(2, 2)), "RJCT AC03")

		// Without a message type, the request may be about the payee's return, which has the same references.
		payee.requireStatuses(buildDocument("pacs.028.001.04", "FIToFIPmtStsReq", "</GrpHdr><TxInf>"+formatOriginal(3, 3)+"</TxInf>"), "PDNG AG09")
	})
}

func TestReturnFindsTheOriginalOfItsMessage(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		first := editMessage(buildCreditTransfer(buildTransactionWithoutUETR(1, "5")), "E1", "NOTPROVIDED")
		payer.requireStatuses(first, "ACSC")
		payer.requireStatuses(editMessage(first, "M1", "M2", "</TxId>", "</TxId><UETR>"+formatUETR(2)+"</UETR>"), "ACSC")
		time.Sleep(time.Second)
		returned := buildReturn("R1", "<OrgnlGrpInf><OrgnlMsgId>M2</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.09</OrgnlMsgNmId></OrgnlGrpInf><OrgnlTxId>T1</OrgnlTxId>", "1")
		// Any firm may have used this TxId.
		payee.requireStatuses(editMessage(returned, buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>"), ""), "RJCT RC04")
		payee.requireStatuses(returned, "ACSC")
		if incoming := payer.listIncomingPayments()[0]; incoming.ReturnOf.String() != formatUETR(2) || incoming.Message == "" {
			f.Errorf("the payer has %+v, expected the return of its second payment", incoming)
		}
	})
}

func TestTransactionsWithOnlyTheirMessageAsKeyAreRefusedTogether(t *testing.T) {
	runFixture(t, func(f *fixture) {
		unidentified := editMessage(buildTransaction(1, "5"), "<UETR>"+formatUETR(1)+"</UETR>", "", "E1", "NOTPROVIDED")
		payer := f.newConnector(0)
		payer.requireStatuses(buildCreditTransfer(unidentified, editMessage(unidentified, "Payee 1", "Payee 2"), unidentified), "PDNG CH21, PDNG CH21, PDNG CH21")
		payer.requireStatuses(buildCreditTransfer(editMessage(buildTransactionWithoutUETR(1, "5"), "T1", "NOTPROVIDED")), "RJCT CH21")
		f.requireReceivedAmounts(0, 0)
	})
}

func TestMessageWithASecondAmountIsNeitherPaidNorDelivered(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const amount = `<IntrBkSttlmAmt Ccy="USD">1000000</IntrBkSttlmAmt>`
		payer := f.newConnector(0)
		payer.requireStatuses(editMessage(buildInstitutionTransfer(1, buildAgent("Cdtr", "<BICFI>BBBBUS33</BICFI>")), "<PmtId>", "<UndrlygFICdtTrf>"+amount+"</UndrlygFICdtTrf><PmtId>"), "RJCT FF01")
		for index, hidden := range []string{"<Other>" + amount + "</Other>", "<SplmtryData><Envlp>" + buildTransaction(9, "1000000") + "</Envlp></SplmtryData>"} {
			document := editMessage(buildCreditTransfer(buildTransaction(index, "1")), "</GrpHdr>", hidden+"</GrpHdr>")
			transfer := protocol.Transfer{ID: payer.ids.DeriveTransferID(formatUETR(index)), Debit: protocol.NewAccountID(0, 0), Credit: protocol.NewAccountID(1, 0), Currency: devnet.Currency, Amount: 100}
			transfer.Reference = require.Value(payer.keyring.SealReference(f.Context(), transfer, require.Value(customerdata.EncodeMessage([]byte(document)))))
			require.Value(payer.ledger.Send(f.Context(), transfer))
		}
		time.Sleep(time.Second)
		if page := f.newConnector(1).requireResponse("/v1/incoming", "", http.StatusOK, "details_error").Body.String(); strings.Contains(page, "1000000<") {
			f.Errorf("the payee has %s, expected no message", page)
		}
	})
}
