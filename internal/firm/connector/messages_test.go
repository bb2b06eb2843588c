package connector

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func formatUETR(number int) string { return fmt.Sprintf("00000000-0000-4000-8000-%012d", number) }

func buildTransaction(number int, amount string) string {
	return fmt.Sprintf(`<CdtTrfTxInf><PmtId><EndToEndId>E%d</EndToEndId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="USD">%s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>`+
		`<Dbtr><Nm>Zoë Müller</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>AAAAUS33XXX</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>BBBBUS33</BICFI></FinInstnId></CdtrAgt>`+
		`<Cdtr><Nm>Payee %[1]d</Nm></Cdtr><RmtInf><Ustrd>Invoice 4711</Ustrd></RmtInf></CdtTrfTxInf>`, number, formatUETR(number), amount)
}

func buildDocument(name, body, content string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s><GrpHdr><MsgId>M1</MsgId><CreDtTm>1999-01-01T00:00:00Z</CreDtTm>%s</%[2]s></Document>`, name, body, content)
}

func buildSettlementContent(transactions []string) string {
	return fmt.Sprintf("<NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s", len(transactions), strings.Join(transactions, "\n"))
}

func buildCreditTransfer(transactions ...string) string {
	return buildDocument("pacs.008.001.09", "FIToFICstmrCdtTrf", buildSettlementContent(transactions))
}

func buildStatusRequest(originalName string, creationTime time.Time, references string) string {
	return buildDocument("pacs.028.001.04", "FIToFIPmtStsReq", fmt.Sprintf(
		"</GrpHdr><TxInf><OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>%s</OrgnlMsgNmId><OrgnlCreDtTm>%s</OrgnlCreDtTm></OrgnlGrpInf>%s</TxInf>",
		originalName, creationTime.Format(time.RFC3339), references))
}

func formatOriginal(endToEndNumber, uetrNumber int) string {
	return fmt.Sprintf("<OrgnlEndToEndId>E%d</OrgnlEndToEndId><OrgnlUETR>%s</OrgnlUETR>", endToEndNumber, formatUETR(uetrNumber))
}

func TestCreditTransferGetsItsReasonCode(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		var incompressible strings.Builder
		for random := rand.New(rand.NewPCG(1, 1)); incompressible.Len() < 30_000; {
			fmt.Fprintf(&incompressible, "<Ustrd>%x</Ustrd>", random.Uint64())
		}
		for index, test := range [][3]string{
			{">5<", ">+5.<", "ACSC"}, {">5<", ">.50000<", "ACSC"}, {">5<", ">0.00<", "RJCT AM01"}, {">5<", ">5.001<", "RJCT AM12"}, {">5<", ">5e2<", "RJCT FF01"},
			{">5<", ">2000000<", "RJCT AM04"}, {"USD", "EUR", "PDNG AM03"}, {"USD", "usd", "RJCT AM03"},
			{"AAAAUS33", "ZZZZUS33", "PDNG RC03"}, {"BBBBUS33", "ZZZZUS33", "PDNG RC04"}, {"BBBBUS33", "CCCCUS33", "RJCT AC03"}, {"BBBBUS33", "DDDDUS33", "PDNG CNOR"},
			{"AAAAUS33", "CCCCUS33", "PDNG AG01"}, {"BBBBUS33", "AAAAUS33", "PDNG AG01"},
			{"<Dbtr>", "<InstdAgt><FinInstnId><BICFI>ZZZZUS33</BICFI></FinInstnId></InstdAgt><Dbtr>", "PDNG RC04"},
			{"<ChrgBr>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>", "PDNG DT01"}, {"<ChrgBr>SLEV</ChrgBr>", "", "RJCT FF01"},
			{"<ChrgBr>", `<IntrBkSttlmAmt Ccy="USD">9</IntrBkSttlmAmt><ChrgBr>`, "RJCT FF01"}, {"-4000-", "-1000-", "RJCT FF01"},
			{"<EndToEndId>", "<EndToEndId>" + strings.Repeat("x", 35), "RJCT FF01"}, {"<RmtInf>", "<RmtInf>" + incompressible.String(), "RJCT FF01"},
			{"<NbOfTxs>1", "<NbOfTxs>2", "group RJCT AM18"}, {"<SttlmInf>", "<CtrlSum>5.01</CtrlSum><SttlmInf>", "group RJCT AM10"},
		} {
			payer.requireStatuses(strings.Replace(buildCreditTransfer(buildTransaction(index, "5")), test[0], test[1], 1), test[2])
		}
		payer.requireResponse("/v1/iso20022", `<!DOCTYPE Document [<!ENTITY e "x">]>`+buildCreditTransfer(buildTransaction(99, "1")), http.StatusBadRequest, "DOCTYPE")
		if received := f.getReceivedAmount(1, 0); received != 550 {
			f.Errorf("the payee received %d, expected 550", received)
		}
	})
}

func TestResentMessageIsPaidOnce(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		message := buildCreditTransfer(buildTransaction(1, "5"))
		f.newConnector(0).requireStatuses(message, "ACSC")
		reformatted := "\ufeff" + strings.NewReplacer("><", ">\r\n  <!-- --><", "M1", "M2", "ë", "&#235;").Replace(message)
		f.newConnector(0).requireStatuses(reformatted, "ACSC")
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "6")), "RJCT AM05")
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(2, "5"), buildTransaction(2, "5")), "ACSC, RJCT AM05")
		for _, table := range []string{routing.Header, strings.Replace(testRoutingTable, "F1-0", "F1-9", 1)} {
			f.writeFile("routing.csv", table)
			f.newConnector(0).requireStatuses(message, "ACSC")
		}
		if received := f.getReceivedAmount(0, 0); received != -1000 {
			f.Errorf("the payer received %d, expected -1000", received)
		}
	})
}

func TestEachTransactionReachesItsPayeeAloneAndInItsVersion(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		branch := strings.Replace(buildTransaction(2, "2.00"), "BBBBUS33", "BBBBUS33NYC", 1)
		customer := strings.NewReplacer("BBBBUS33", "ZZZZUS33", "<RmtInf>", "<CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct><RmtInf>").Replace(buildTransaction(3, "3.5"))
		message := buildCreditTransfer(strings.Replace(buildTransaction(1, "1"), "BBBBUS33", "BBBBUS33LAX", 1), branch, customer)
		payer.requireStatuses(strings.Replace(message, "<SttlmInf>", `<CtrlSum>6.5</CtrlSum><TtlIntrBkSttlmAmt Ccy="USD">6.50</TtlIntrBkSttlmAmt><SttlmInf>`, 1), "ACSC, ACSC, ACSC")
		oldMessage := strings.NewReplacer("001.09", "001.02", "BICFI", "BIC", "<UETR>"+formatUETR(4)+"</UETR>", "<TxId>T4</TxId>").Replace(buildCreditTransfer(buildTransaction(4, "4")))
		payer.requireStatuses(oldMessage, "ACSC")

		payments := f.newConnector(1).listIncomingPayments()
		if len(payments) != 4 || payments[3].Message != oldMessage {
			f.Fatalf("the payee has %+v, expected 4 payments, the last with the bytes that were sent", payments)
		}
		for _, incoming := range payments[:3] {
			validateDocument(f.T, []byte(incoming.Message))
			expectedAccount := map[string]string{"1.00": "F1-0", "2.00": "F1-7", "3.50": "F1-5"}[incoming.Amount]
			if incoming.Credit.String() != expectedAccount || strings.Count(incoming.Message, "Payee") != 1 || !strings.Contains(incoming.Message, "<CtrlSum>"+incoming.Amount[:1]) {
				f.Errorf("the payee has %+v, expected one transaction with its own totals, for %s", incoming, expectedAccount)
			}
		}

		creationTime := time.Now().Add(-time.Hour)
		payer.requireStatuses(buildStatusRequest("pacs.008.001.09", creationTime, formatOriginal(1, 1)), "ACSC")
		payer.requireStatuses(buildStatusRequest("pacs.008.001.09", creationTime, formatOriginal(9, 1)), "AM05")
		payer.requireStatuses(buildStatusRequest("pacs.008.001.09", creationTime, formatOriginal(9, 9)), "PDNG AG09")
		payer.requireStatuses(buildStatusRequest("pacs.008.001.09", creationTime, "<OrgnlEndToEndId>E9</OrgnlEndToEndId>"), "CH21")
		payer.requireStatuses(buildStatusRequest("pacs.008.001.02", creationTime, "<OrgnlTxId>T4</OrgnlTxId>"), "ACSC")
		payer.requireStatuses(buildStatusRequest("pacs.008.001.02", creationTime, "<OrgnlTxId>T5</OrgnlTxId>"), "PDNG AG09")
	})
}

func TestMessageThatContradictsItsTransferIsNotDelivered(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		// The third reference is not a message, and the last one names another firm as the sender.
		for index, document := range []string{
			buildCreditTransfer(buildTransaction(0, "1000")), buildCreditTransfer(buildTransaction(9, "1")),
			"text", buildCreditTransfer(strings.Replace(buildTransaction(3, "1"), "AAAAUS33", "CCCCUS33", 1)),
		} {
			transfer := protocol.Transfer{ID: payer.ids.DeriveTransferID(formatUETR(index)), Debit: protocol.NewAccountID(0, 0), Credit: protocol.NewAccountID(1, 0), Currency: devnet.Currency, Amount: 100}
			transfer.Reference = require.Value(payer.keyring.SealReference(f.Context(), transfer, require.Value(customerdata.EncodeMessage([]byte(document)))))
			require.Value(payer.ledger.Send(f.Context(), transfer))
		}
		payee := f.newConnector(1)
		payments := payee.listIncomingPayments()
		if len(payments) != 4 {
			f.Fatalf("the payee has %d payments, expected 4", len(payments))
		}
		if last := payments[3]; !strings.Contains(last.Message, "<InstgAgt><FinInstnId><Othr><Id>F0-0<") || !strings.Contains(last.DetailsError, "firm 2") {
			f.Errorf("the payee has %+v, expected the true sender and an error", last)
		}
		for _, incoming := range payments[:3] {
			if incoming.Message != "" || incoming.Remittance != "" || incoming.DetailsError == "" {
				f.Errorf("the payee has %+v, expected only an error", incoming)
			}
		}
		payee.requireResponse("/v1/iso20022/incoming", "", http.StatusOK, `"USD">1.00<`, "<InstrInf>the message states")
	})
}

func TestNotificationAndStatementListEveryEntry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		day := time.Now().UTC().Format(time.DateOnly)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		payer.requireResponse("/v1/payment-batches", strings.ReplaceAll(buildBatch(1200, `"0.01"`), "F1-1", "F1-0"), http.StatusOK)
		cleartext := protocol.Transfer{ID: protocol.TransferID{1}, Debit: protocol.NewAccountID(1, 0), Credit: protocol.NewAccountID(1, 1), Currency: devnet.Currency, Amount: 25}
		cleartext.Reference = []byte("\x00]]></Ustrd>\xff" + strings.Repeat("long ", 100))
		require.Value(f.newClient(1).Send(f.Context(), cleartext))

		entryCount := 0
		for cursor := "0"; payee.sendRequest("/v1/iso20022/camt.054?cursor="+cursor, "").Code != http.StatusNoContent; {
			notification := payee.requireResponse("/v1/iso20022/camt.054?cursor="+cursor, "", http.StatusOK, "<Nm>Zoë Müller</Nm>")
			entryCount += strings.Count(notification.Body.String(), "<Ntry>")
			cursor = notification.Header().Get(HeaderNextCursor)
		}
		statement := payee.requireResponse("/v1/iso20022/camt.053?account=F1-0", "", http.StatusOK,
			`OPBD</Cd></CdOrPrtry></Tp><Amt Ccy="USD">1000000.00<`, `CLBD</Cd></CdOrPrtry></Tp><Amt Ccy="USD">1000016.75<`,
			`<Amt Ccy="USD">0.25</Amt><CdtDbtInd>DBIT<`, "<EndToEndId>E1</EndToEndId><UETR>"+formatUETR(1)).Body.String()
		if statementCount := strings.Count(statement, "<Ntry>"); entryCount != 1203 || statementCount != 1202 {
			f.Errorf("the notifications have %d entries and the statement %d, expected 1203 and 1202", entryCount, statementCount)
		}
		payer.requireResponse("/v1/iso20022/camt.053?account=F0-0", "", http.StatusOK, "<Nm>Payee 1</Nm>")
		payee.requireResponse("/v1/iso20022/camt.053?account=F1-0&date=1999-01-01", "", http.StatusOK, "<ToDtTm>1999-01-02T")
		payee.requireResponse("/v1/iso20022/camt.053?account=F1-0&date="+day, "", http.StatusServiceUnavailable, string(client.CodeCutoffNotReached))
		payee.requireResponse("/v1/iso20022/camt.053?account=F0-0", "", http.StatusBadRequest)
		payee.requireResponse("/v1/iso20022/camt.053?account=F1-999", "", http.StatusNotFound)
	})
}
