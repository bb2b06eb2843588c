package connector

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// editMessage replaces the first occurrence of each old text, which must exist, with the new text that follows it.
func editMessage(message string, oldNewPairs ...string) string {
	for index := 0; index < len(oldNewPairs); index += 2 {
		if !strings.Contains(message, oldNewPairs[index]) {
			panic(fmt.Sprintf("%q is not in %s", oldNewPairs[index], message))
		}
		message = strings.Replace(message, oldNewPairs[index], oldNewPairs[index+1], 1)
	}
	return message
}

// buildTransactionWithoutUETR has the TxId "T" followed by number.
func buildTransactionWithoutUETR(number int, amount string) string {
	return editMessage(buildTransaction(number, amount), "<UETR>"+formatUETR(number)+"</UETR>", fmt.Sprintf("<TxId>T%d</TxId>", number))
}

func buildAgent(name, identification string) string {
	return fmt.Sprintf("<%s><FinInstnId>%s</FinInstnId></%[1]s>", name, identification)
}

func buildMemberID(clearingSystem, memberID string) string {
	return fmt.Sprintf("<ClrSysMmbId><ClrSysId><Cd>%s</Cd></ClrSysId><MmbId>%s</MmbId></ClrSysMmbId>", clearingSystem, memberID)
}

func (f *fixture) requireReceivedAmounts(expectedByFirm1, expectedByFirm2 int64) {
	f.Helper()
	if first, second := int64(f.getReceivedAmount(1, 0)), int64(f.getReceivedAmount(2, 0)); first != expectedByFirm1 || second != expectedByFirm2 {
		f.Errorf("F1-0 received %d and F2-0 %d, expected %d and %d", first, second, expectedByFirm1, expectedByFirm2)
	}
}

func TestStatusRequestNeverRejectsAPaymentInFlight(t *testing.T) {
	runFixture(t, func(f *fixture) {
		first, second := f.newConnector(0), f.newConnectorWith(f.buildClientConfig(0, 1))
		old := buildStatusRequest("pacs.008.001.09", time.Now().Add(-time.Hour), formatOriginal(1, 1))
		requests := []string{old, editMessage(old, "Z</OrgnlCreDtTm>", "</OrgnlCreDtTm>"), regexp.MustCompile(`<OrgnlCreDtTm>.*</OrgnlCreDtTm>`).ReplaceAllString(old, "")}
		for _, request := range requests {
			second.requireStatuses(request, "PDNG AG09")
		}
		first.requireResponse("/v1/iso20022?wait_ms=0", buildCreditTransfer(buildTransaction(1, "5")), http.StatusOK, "PDNG")
		second.requireResponse("/v1/iso20022", old, http.StatusOK, "PDNG")
		time.Sleep(10 * time.Second)
		second.requireStatuses(old, "ACSC")
	})
}

func TestPayeeGetsTheStatusOfAnIncomingPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		// Firm 1 must forward the second payment, with the same UETR, to firm 2.
		forwarded := editMessage(buildTransaction(2, "5"), "BBBBUS33", "CCCCUS33", "<Dbtr>", buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>")+"<Dbtr>")
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5"), forwarded), "ACSC, ACSC")
		time.Sleep(time.Second)
		payee, buildRequest := f.newConnector(1), func(content string) string { return buildStatusRequest("pacs.008.001.09", time.Time{}, content) }
		payee.requireStatuses(buildRequest(formatOriginal(1, 1)), "ACSC")
		payee.requireStatuses(buildRequest(formatOriginal(2, 2)+buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")), "ACSC")
		payee.requireStatuses(buildRequest(formatOriginal(2, 2)+buildAgent("InstdAgt", "<BICFI>CCCCUS33</BICFI>")), "PDNG AG09")
		payee.requireStatuses(buildRequest(formatOriginal(9, 1)), "PDNG AG09")
		f.newConnector(2).requireStatuses(buildRequest(formatOriginal(1, 1)), "PDNG AG09")
	})
}

func TestTransactionsAreTheSameIfTheirMeaningIs(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const date = "<IntrBkSttlmDt>2026-11-30</IntrBkSttlmDt>"
		undated := buildCreditTransfer(buildTransactionWithoutUETR(1, "12.50"))
		message := editMessage(undated, "<SttlmInf>", date+"<SttlmInf>")
		payer := f.newConnector(0)
		payer.requireStatuses(message, "ACSC")
		for _, same := range []string{
			editMessage(message, "12.50", "12.5"), editMessage(message, "12.50", "+012.500"), editMessage(undated, "<ChrgBr>", date+"<ChrgBr>"),
			editMessage(message, "AAAAUS33XXX", "AAAAUS33"), strings.NewReplacer("001.09", "001.02", "BICFI", "BIC").Replace(message),
		} {
			payer.requireStatuses(same, "ACSC")
		}
		for _, other := range []string{
			editMessage(message, "2026-11-30", "2026-12-30"), editMessage(message, "CLRG", "INDA"), editMessage(message, "12.50", "125.0"),
			editMessage(message, "</SttlmInf>", "</SttlmInf><PmtTpInf><CtgyPurp><Cd>SALA</Cd></CtgyPurp></PmtTpInf>"),
		} {
			payer.requireStatuses(other, "RJCT AM05")
		}
		for reference, expected := range map[string]string{
			date: "ACSC", editMessage(date, "11", "12"): "AM05", `<IntrBkSttlmAmt Ccy="USD">12.5</IntrBkSttlmAmt>`: "ACSC", `<IntrBkSttlmAmt Ccy="USD">13</IntrBkSttlmAmt>`: "AM05",
		} {
			payer.requireStatuses(buildStatusRequest("pacs.008.001.02", time.Time{}, "<OrgnlTxId>T1</OrgnlTxId><OrgnlTxRef>"+reference+"</OrgnlTxRef>"), expected)
		}
		f.requireReceivedAmounts(1250, 0)
	})
}

func TestIdentifiersOfAnAgentMustAgree(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		payer := f.newConnector(0)
		for index, test := range [][3]string{
			{"BBBBUS33</BICFI>", "EEEEUS33</BICFI>" + buildMemberID("CACPA", "021040078"), "ACSC"},
			{"BBBBUS33</BICFI>", "EEEEUS33</BICFI>" + buildMemberID("USABA", "021040078"), "PDNG RC04"},
			{"<BICFI>BBBBUS33</BICFI>", buildMemberID("CACPA", "021040078"), "PDNG RC04"},
			{"BBBBUS33</BICFI>", "BBBBUS33</BICFI><Othr><Id>F2-0</Id></Othr>", "PDNG RC04"},
			{"BBBBUS33</BICFI>", "BBBBUS33</BICFI><BIC>EEEEUS33</BIC>", "RJCT FF01"},
			{"AAAAUS33XXX</BICFI>", "AAAAUS33</BICFI>" + buildMemberID("USABA", "091036164"), "PDNG RC03"},
			{"</GrpHdr><CdtTrfTxInf>", buildAgent("InstdAgt", "<BICFI>EEEEUS33</BICFI>") + "</GrpHdr><CdtTrfTxInf>" + buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>"), "RJCT FF01"},
			{"BBBBUS33</BICFI></FinInstnId></CdtrAgt>", "EEEEUS33</BICFI></FinInstnId></CdtrAgt><CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>", "PDNG RC04"},
		} {
			payer.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(index, "5")), test[0], test[1]), test[2])
		}
		f.requireReceivedAmounts(0, 500)
	})
}

func TestConditionOfSettlementIsHonoredOrRefused(t *testing.T) {
	// The fixture starts on 2027-01-01 at 12:00 UTC.
	buildTimeRequest := func(name, value string) string {
		return fmt.Sprintf("<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><%s>%s</%[1]s></SttlmTmReq><ChrgBr>", name, value)
	}
	for name, test := range map[string][3]string{
		"past RjctTm":       {"<ChrgBr>", buildTimeRequest("RjctTm", "08:00:00Z"), "RJCT TM01"},
		"past TillTm":       {"<ChrgBr>", buildTimeRequest("TillTm", "12:30:00+01:00"), "RJCT TM01"},
		"future RjctTm":     {"<ChrgBr>", buildTimeRequest("RjctTm", "08:00:00-05:00"), "ACSC"},
		"near RjctTm":       {"<ChrgBr>", buildTimeRequest("RjctTm", "12:01:00Z"), "ACSC"},
		"RjctTm in no zone": {"<ChrgBr>", buildTimeRequest("RjctTm", "18:00:00"), "RJCT DT01"},
		"RjctTm on no date": {"<ChrgBr>", "<SttlmTmReq><RjctTm>18:00:00Z</RjctTm></SttlmTmReq><ChrgBr>", "RJCT DT01"},
		"future FrTm":       {"<ChrgBr>", buildTimeRequest("FrTm", "18:00:00Z"), "PDNG DT01"},
		"past FrTm":         {"<ChrgBr>", buildTimeRequest("FrTm", "11:00:00Z"), "ACSC"},
		"past XpryDtTm":     {"<NbOfTxs>", "<XpryDtTm>2027-01-01T11:00:00Z</XpryDtTm><NbOfTxs>", "RJCT TM01"},
		"past AddtlDtTm":    {"<ChrgBr>", "<AddtlDtTm><XpryDtTm>2027-01-01T11:00:00Z</XpryDtTm></AddtlDtTm><ChrgBr>", "RJCT TM01"},
		"invalid date":      {"<ChrgBr>", "<IntrBkSttlmDt>2020-13-45</IntrBkSttlmDt><ChrgBr>", "RJCT FF01"},
		"next date":         {"<ChrgBr>", "<IntrBkSttlmDt>2027-01-02</IntrBkSttlmDt><ChrgBr>", "PDNG DT01"},
		"next date in zone": {"<ChrgBr>", "<IntrBkSttlmDt>2027-01-02-05:00</IntrBkSttlmDt><ChrgBr>", "PDNG DT01"},
		"date in Auckland":  {"1999-01-01T00:00:00Z</CreDtTm>", "2027-01-02T01:00:00+13:00</CreDtTm><IntrBkSttlmDt>2027-01-02</IntrBkSttlmDt>", "ACSC"},
		"cover":             {"CLRG", "COVE", "RJCT CH17"},
		"other account":     {"</SttlmMtd>", "</SttlmMtd><SttlmAcct><Id><Othr><Id>4711</Id></Othr></Id></SttlmAcct>", "RJCT CH17"},
		"supplement":        {"</CdtTrfTxInf>", "</CdtTrfTxInf><SplmtryData><Envlp><Hold/></Envlp></SplmtryData>", "group RJCT CH17"},
		"unknown element":   {"<Ustrd>", "<Hold>true</Hold><Ustrd>", "RJCT FF01"},
		"unknown attribute": {"<ChrgBr>", `<ChrgBr hold="true">`, "RJCT FF01"},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.newConnector(0).requireStatuses(editMessage(buildCreditTransfer(buildTransaction(1, "5")), test[0], test[1]), test[2])
				f.requireReceivedAmounts(map[string]int64{"ACSC": 500}[test[2]], 0)
			})
		})
	}
}

func TestPayeeGetsOnlyWhatWasParsed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		buildMessage := func(number int, amount string) string { return buildCreditTransfer(buildTransaction(number, amount)) }
		payer.requireResponse("/v1/iso20022", `<?xml version="1.0" encoding = "ISO-2022-JP"?>`+buildMessage(1, "1<!-- -\x1b(B->000000<!-\x1b(B- -->"), http.StatusBadRequest, "UTF-8")
		payer.requireResponse("/v1/iso20022", editMessage(buildMessage(2, "1"), `Ccy="USD"`, `Ccy="" Ccy="USD"`), http.StatusBadRequest, "repeats")
		for _, message := range []string{
			"\n" + xml.Header + buildMessage(3, "1"), "<!-- \xfc -->" + buildMessage(4, "1"), buildMessage(5, "0<!-- -->1"), buildMessage(6, "0<![CDATA[1]]><?pi?>"),
		} {
			payer.requireStatuses(message, "ACSC")
		}
		payments := f.newConnector(1).listIncomingPayments()
		for _, incoming := range payments {
			validateDocument(f.T, []byte(incoming.Message))
			if body := strings.TrimPrefix(incoming.Message, xml.Header); !strings.HasPrefix(body, "<Document") || strings.Contains(body, "<!") || strings.Contains(body, "<?") {
				f.Errorf("the payee has %q, expected only elements", incoming.Message)
			}
		}
		f.requireReceivedAmounts(400, 0)
	})
}

func TestAmbiguousIdentificationIsRefusedByName(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		first, second := editMessage(buildTransactionWithoutUETR(1, "5"), "E1", "NOTPROVIDED"), editMessage(buildTransactionWithoutUETR(2, "5"), "E2", "NOTPROVIDED")
		payer.requireStatuses(buildCreditTransfer(first, second), "ACSC, ACSC")
		payer.requireStatuses(buildCreditTransfer(editMessage(first, "<BICFI>AAAAUS33XXX</BICFI>", buildMemberID("USABA", "231981435"))), "RJCT CH21")
		time.Sleep(time.Second)
		buildReturns := func(returnIDs ...string) string {
			var transactions []string
			for index, returnID := range returnIDs {
				transactions = append(transactions, fmt.Sprintf(`<TxInf>%s<OrgnlEndToEndId>NOTPROVIDED</OrgnlEndToEndId><OrgnlTxId>T%d</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="USD">2</RtrdIntrBkSttlmAmt>%s</TxInf>`,
					returnID, index+1, buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>")))
			}
			return buildDocument("pacs.004.001.10", "PmtRtr", buildSettlementContent(transactions))
		}
		payee.requireStatuses(buildReturns("", ""), "PDNG CH21, PDNG CH21")
		payee.requireResponse("/v1/iso20022", buildReturns("", ""), http.StatusOK, "RtrId")
		payee.requireStatuses(buildReturns("<RtrId>R1</RtrId>", "<RtrId>R2</RtrId>"), "ACSC, ACSC")
		// The key of a second partial return would be the same.
		payee.requireStatuses(editMessage(buildReturns(""), "M1", "NONREF"), "PDNG CH21")
		f.requireReceivedAmounts(600, 0)
	})
}

func TestSettledTransactionKeepsItsStatusInAFaultyMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		payer.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(1, "5"), buildTransaction(2, "5")), "<NbOfTxs>2", "<NbOfTxs>3"), "ACSC, PDNG AM18")
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "6"), buildTransaction(1, "5")), "RJCT AM05, ACSC")
		f.requireReceivedAmounts(500, 0)
	})
}

func TestEachIdentifierFindsItsPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		report := payer.requireResponse("/v1/iso20022", buildCreditTransfer(editMessage(buildTransaction(1, "9"), "<UETR>", "<TxId>T1</TxId><UETR>")), http.StatusOK).Body.String()
		position := regexp.MustCompile(`<ClrSysRef>(.*)</ClrSysRef>`).FindStringSubmatch(report)[1]
		payer.requireStatuses(buildCreditTransfer(buildTransactionWithoutUETR(2, "9")), "ACSC")
		time.Sleep(time.Second)
		payer.requireResponse("/v1/payments/T1", "", http.StatusOK, formatUETR(1), "settled")
		payer.requireResponse("/v1/payments/T2", "", http.StatusOK, "settled")
		payer.requireResponse("/v1/payments/T3", "", http.StatusNotFound)
		for _, reference := range []string{"<OrgnlTxId>T1</OrgnlTxId>", "<ClrSysRef>" + position + "</ClrSysRef>", "<OrgnlEndToEndId>E1</OrgnlEndToEndId>"} {
			payer.requireResponse("/v1/iso20022", buildStatusRequest("pacs.008.001.09", time.Time{}, reference), http.StatusOK, "ACSC", position)
		}
		payee.requireStatuses(buildReturn("R1", "<OrgnlTxId>T1</OrgnlTxId>", "1"), "ACSC")
		payee.requireStatuses(buildReturn("R2", "<OrgnlClrSysRef>"+position+"</OrgnlClrSysRef>", "1"), "ACSC")
		payee.requireResponse("/v1/payments/R2", "", http.StatusOK, "settled")
		for _, incoming := range payer.listIncomingPayments() {
			if incoming.Message == "" || incoming.ReturnOf.String() != formatUETR(1) {
				f.Errorf("the payer has %+v, expected a pacs.004 for its first payment", incoming)
			}
		}

		// A TxId that two payments share identifies neither.
		payer.requireStatuses(buildCreditTransfer(editMessage(buildTransaction(3, "9"), "<UETR>", "<TxId>T1</TxId><UETR>")), "ACSC")
		time.Sleep(time.Second)
		payee.requireStatuses(buildReturn("R3", "<OrgnlTxId>T1</OrgnlTxId>", "1"), "PDNG CH21")
		payer.requireStatuses(buildStatusRequest("pacs.008.001.09", time.Time{}, "<OrgnlTxId>T1</OrgnlTxId>"), "CH21")
		payer.requireResponse("/v1/payments/T1", "", http.StatusBadRequest, "UETR")
		f.requireReceivedAmounts(2500, 0)
	})
}

func TestPaymentOutlivesAChangeOfTheRoutingTable(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		f.writeFile("routing.csv", editMessage(testRoutingTable, "AAAAUS33,USD,F0-0", "AAAAUS33,USD,F2-0"))
		payee := f.newConnector(1)
		incoming := payee.listIncomingPayments()[0]
		if incoming.Remittance != "Invoice 4711" || !strings.Contains(incoming.Message, "Zoë Müller") {
			f.Fatalf("the payee has %+v, expected the message", incoming)
		}
		payee.requireResponse("/v1/iso20022/incoming", "", http.StatusOK, "Invoice 4711", "<Id>F0-0</Id></Othr></FinInstnId></InstgAgt>")
		payee.requireStatuses(editMessage(buildReturn("R1", formatOriginal(1, 1), "2"), "AAAAUS33", "CCCCUS33"), "PDNG RC04")
		payee.requireStatuses(buildReturn("R1", formatOriginal(1, 1), "2"), "ACSC")
		f.requireReceivedAmounts(300, 0)
	})
}

func TestGeneratedMessageCanBeReturnedByMirroringIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		// The second key is no version 4 UUID, so it is not a valid UETR.
		for _, key := range []string{"order-1", "01890000-0000-7000-8000-000000000001"} {
			payer.requireResponse("/v1/payments", buildPayment(key, "F1-1", `"5"`), http.StatusOK)
		}
		time.Sleep(time.Second)
		cursor := "0"
		for index := range 2 {
			response := payee.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusOK)
			cursor = response.Header().Get(HeaderNextCursor)
			var original struct {
				UETR          string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>PmtId>UETR"`
				TransactionID string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>PmtId>TxId"`
				Sender        string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>InstgAgt>FinInstnId>Othr>Id"`
				Receiver      string `xml:"FIToFICstmrCdtTrf>CdtTrfTxInf>InstdAgt>FinInstnId>Othr>Id"`
			}
			require.NoError(f, xml.Unmarshal(response.Body.Bytes(), &original))
			reference := []string{"<OrgnlUETR>" + original.UETR + "</OrgnlUETR>", "<OrgnlTxId>" + original.TransactionID + "</OrgnlTxId>"}[index]
			payee.requireStatuses(editMessage(buildReturn(fmt.Sprint("R", index), reference, "5"), buildAgent("InstdAgt", "<BICFI>AAAAUS33</BICFI>"),
				buildAgent("InstgAgt", "<Othr><Id>"+original.Receiver+"</Id></Othr>")+buildAgent("InstdAgt", "<Othr><Id>"+original.Sender+"</Id></Othr>")), "ACSC")
		}
		if received, returns := f.getReceivedAmount(1, 1), payer.listIncomingPayments(); received != 0 || returns[0].Message == "" || returns[1].Message == "" {
			f.Errorf("the payee keeps %d and the payer has %+v, expected 0 and two messages", received, returns)
		}
	})
}

func TestReferencesAndRemittanceReachTheStatement(t *testing.T) {
	runFixture(t, func(f *fixture) {
		parts := []string{
			`<RmtInf><Ustrd>Line 1</Ustrd><Ustrd>Line 2</Ustrd><Strd><RfrdDocInf><Nb>INV-1</Nb><RltdDt>2026-12-01</RltdDt></RfrdDocInf><RfrdDocAmt><RmtdAmt Ccy="USD">5</RmtdAmt></RfrdDocAmt>` +
				`<CdtrRefInf><Tp><CdOrPrtry><Cd>SCOR</Cd></CdOrPrtry></Tp><Ref>RF18539007547034</Ref></CdtrRefInf><AddtlRmtInf>More</AddtlRmtInf></Strd></RmtInf>`,
			"<Purp><Cd>SUPP</Cd></Purp><RltdRmtInf><RmtId>RMT-1</RmtId></RltdRmtInf>", "<Nm>Ultimate</Nm><PstlAdr><TwnNm>Bern</TwnNm><Ctry>CH</Ctry></PstlAdr>",
		}
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.requireStatuses(buildCreditTransfer(editMessage(buildTransactionWithoutUETR(1, "5"),
			"<RmtInf><Ustrd>Invoice 4711</Ustrd></RmtInf>", "<UltmtCdtr>"+parts[2]+"</UltmtCdtr>"+parts[1]+parts[0])), "ACSC")
		// The statement's version has no type for a related date, and the address type is not valid.
		payer.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(2, "5")), "001.09", "001.13", "</Nm>", "</Nm><PstlAdr><AdrTp><Cd>CASTLE</Cd></AdrTp></PstlAdr>",
			"</RmtInf>", "<Strd><RfrdDocInf><Nb>INV-2</Nb><RltdDt><Tp><Cd>INDA</Cd></Tp><Dt>2026-12-02</Dt></RltdDt></RfrdDocInf></Strd></RmtInf>"), "ACSC")
		time.Sleep(time.Second)
		for _, route := range []string{"camt.054", "camt.053?account=F1-0"} {
			payee.requireResponse("/v1/iso20022/"+route, "", http.StatusOK, append(parts, "<TxId>T1</TxId>", "<BICFI>AAAAUS33XXX</BICFI>", "<Nb>INV-2</Nb>", "2026-12-02", "CASTLE")...)
		}
		transferID := payee.listIncomingPayments()[0].TransferID
		payee.requireResponse("/v1/payments", `{"idempotency_key": "r", "debit_account": "F1-0", "credit_account": "F0-0", "currency": "USD", "amount": "1", "return_of": "`+transferID.String()+`"}`, http.StatusOK)
		time.Sleep(time.Second)
		payer.requireResponse("/v1/iso20022/incoming", "", http.StatusOK, "<RtrId>", "<OrgnlMsgId>M1<", "<OrgnlEndToEndId>E1</OrgnlEndToEndId><OrgnlTxId>T1<")

		payer.requireResponse("/v1/payments", buildPayment("key", "F0-2", `"5"`), http.StatusOK)
		notification := payer.requireResponse("/v1/iso20022/camt.054", "", http.StatusOK)
		if ids := regexp.MustCompile(`<Ntfctn><Id>[^<]*`).FindAllString(notification.Body.String(), -1); len(ids) != 3 || ids[0] == ids[1] || ids[1] == ids[2] {
			f.Errorf("the notifications have the IDs %q, expected 3 different ones", ids)
		}
	})
}

func TestPaymentDoesNotSettleAfterItsDeadline(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "1")), "ACSC")
		deadline := time.Now().Add(20 * time.Second)
		message := editMessage(buildCreditTransfer(buildTransaction(2, "5")), "<NbOfTxs>", "<XpryDtTm>"+deadline.UTC().Format(time.RFC3339)+"</XpryDtTm><NbOfTxs>")
		f.Isolate(2, 3)
		time.Sleep(10 * time.Second)
		payer.requireResponse("/v1/iso20022?wait_ms=0", message, http.StatusOK, "PDNG")
		time.Sleep(40 * time.Second)
		// The halted ledger may still have a block from before the deadline.
		f.newConnectorWith(f.buildClientConfig(0, 1)).requireResponse("/v1/iso20022", message, http.StatusOK, "PDNG")
		f.Isolate()
		time.Sleep(time.Minute)
		payer.requireStatuses(message, "RJCT TM01")
		f.requireReceivedAmounts(100, 0)
	})
}

func TestIndexKeepsTheLatestPayments(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, following := f.newConnector(0), f.newConnector(0)
		following.finder.References.MaxMovementCount = 8
		const paymentCount = 40
		for number := range paymentCount {
			payer.requireStatuses(buildCreditTransfer(editMessage(buildTransaction(number, "1"), "<UETR>", fmt.Sprintf("<TxId>T%d</TxId><UETR>", number))), "ACSC")
			if number%3 != 0 && (number < 15 || number > 30) {
				following.requireResponse(fmt.Sprint("/v1/payments/T", number), "", http.StatusOK, formatUETR(number))
			}
		}
		for number := range paymentCount {
			payer.requireResponse(fmt.Sprint("/v1/payments/T", number), "", http.StatusOK, formatUETR(number))
		}
		following.requireResponse(fmt.Sprint("/v1/payments/T", paymentCount-8), "", http.StatusOK)
		following.requireResponse("/v1/payments/T1", "", http.StatusNotFound)
	})
}
