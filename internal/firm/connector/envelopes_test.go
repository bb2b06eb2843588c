package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

const headerNamespace = "urn:iso:std:iso:20022:tech:xsd:head.001.001."

func buildApplicationHeader(version, messageName, flags string) string {
	return fmt.Sprintf(`<AppHdr xmlns="%s%s"><Fr>%s</Fr><To>%s</To><BizMsgIdr>B1</BizMsgIdr><MsgDefIdr>%s</MsgDefIdr><CreDt>2027-01-01T12:00:00Z</CreDt>%s</AppHdr>`,
		headerNamespace, version, buildAgent("FIId", "<BICFI>AAAAUS33XXX</BICFI>"), buildAgent("FIId", "<BICFI>BBBBUS33XXX</BICFI>"), messageName, flags)
}

// buildEnvelope returns a pacs.008.001.09 in Swift's envelope.
func buildEnvelope(flags, document string) string {
	return `<Envelope xmlns="urn:swift:xsd:envelope">` + buildApplicationHeader("02", "pacs.008.001.09", flags) + document + "</Envelope>"
}

func TestResponseHasTheEnvelopeOfItsRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		tests := []struct{ headerVersion, request, expectedStart string }{
			{"02", `<Envelope xmlns="urn:swift:xsd:envelope">%s</Envelope>`, `<Envelope xmlns="urn:swift:xsd:envelope"><AppHdr`},
			{"01", `<RequestPayload>%s</RequestPayload>`, `<RequestPayload><AppHdr`},
			{"04", `<s:DataPDU xmlns:s="urn:swift:saa:xsd:saa.2.0"><s:Revision>2.0.13</s:Revision><s:Header><s:Message><s:MessageIdentifier>pacs.008.001.08</s:MessageIdentifier>` +
				`<s:Sender><s:DN>o=aaaaus33,o=swift</s:DN></s:Sender></s:Message></s:Header><s:Body>%s</s:Body></s:DataPDU>`,
				`<Format>MX</Format><Receiver><DN>o=aaaaus33,o=swift</DN></Receiver></Message></Header><Body><AppHdr`},
			{"01", `<Xchg xmlns="urn:iso:std:iso:20022:tech:xsd:head.002.001.01"><PyldDesc><PyldTp>ISO20022</PyldTp></PyldDesc><Pyld><BizData xmlns="urn:iso:std:iso:20022:tech:xsd:head.003.001.01">%s</BizData></Pyld></Xchg>`,
				`</PyldDesc><Pyld><BizData xmlns="urn:iso:std:iso:20022:tech:xsd:head.003.001.01"><AppHdr`},
			{"02", `<FedNowIncoming xmlns="urn:fednow:incoming:v001"><FedNowTechnicalHeader/><FedNowIncomingMessage><FedNowCustomerCreditTransfer>%s</FedNowCustomerCreditTransfer></FedNowIncomingMessage></FedNowIncoming>`,
				`<FedNowOutgoing xmlns="urn:fednow:outgoing:v001"><FedNowOutgoingMessage><FedNowPaymentStatus><AppHdr`},
			{"03", `<FedwireFundsIncoming xmlns="urn:fedwirefunds:incoming:v001"><FedwireFundsIncomingMessage><FedwireFundsCustomerCreditTransfer>%s</FedwireFundsCustomerCreditTransfer></FedwireFundsIncomingMessage></FedwireFundsIncoming>`,
				`<FedwireFundsOutgoing xmlns="urn:fedwirefunds:outgoing:v001"><FedwireFundsOutgoingMessage><FedwireFundsPaymentStatus><AppHdr`},
		}
		for index, test := range tests {
			document := editMessage(buildCreditTransfer(buildTransaction(index, "1")), "001.09", "001.08")
			payer.requireResponse("/v1/iso20022", fmt.Sprintf(test.request, buildApplicationHeader(test.headerVersion, "pacs.008.001.08", "")+document), http.StatusOK,
				test.expectedStart+` xmlns="`+headerNamespace+test.headerVersion+`"><Fr><FIId><FinInstnId><BICFI>BBBBUS33XXX<`, "<MsgDefIdr>pacs.002.001.10<", "xsd:pacs.002.001.10", "ACSC")
			payer.requireStatuses(document, "ACSC")
		}
		for _, incoming := range f.newConnector(1).listIncomingPayments() {
			if validateDocument(f.T, []byte(incoming.Message)); !strings.HasSuffix(incoming.Message, "</Document>\n") {
				f.Errorf("the payee has %+v, expected a bare Document", incoming)
			}
		}
		f.requireReceivedAmounts(100*int64(len(tests)), 0)
	})
}

func TestStatusReportIsOfTheRequestsRelease(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payment := editMessage(buildCreditTransfer(buildTransaction(1, "0")), "</GrpHdr>", buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>")+"</GrpHdr>")
		returned := editMessage(buildReturn("R", formatOriginal(1, 1), "0"), "</SttlmMtd>", "</SttlmMtd><ClrSys><Cd>TGT</Cd></ClrSys>")
		for _, test := range [][2]string{
			{editMessage(payment, "001.09", "001.02"), "03"}, {editMessage(payment, "001.09", "001.04"), "05"}, {editMessage(payment, "001.09", "001.05"), "06"},
			{editMessage(payment, "001.09", "001.08"), "10"}, {payment, "11"}, {editMessage(payment, "001.09", "001.14"), "16"},
			{returned, "11"}, {editMessage(returned, "TGT", "FDW"), "10"}, {editMessage(returned, "001.10", "001.09"), "10"},
			{editMessage(buildStatusRequest("pacs.008.001.08", time.Time{}, formatOriginal(1, 1)), "028.001.04", "028.001.03"), "10"},
		} {
			payer.requireResponse("/v1/iso20022", test[0], http.StatusOK, "xsd:pacs.002.001."+test[1], "<OrgnlMsgId>M1<", "<TxSts>")
		}
	})
}

func TestEnvelopeThatContradictsItsDocumentIsRefused(t *testing.T) {
	runFixture(t, func(f *fixture) {
		document := buildCreditTransfer(editMessage(buildTransaction(1, "1"), "<Dbtr>", buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>")+"<Dbtr>"))
		message, header := buildEnvelope("", document), buildApplicationHeader("02", "pacs.008.001.09", "")
		payer := f.newConnector(0)
		for _, test := range [][2]string{
			{editMessage(message, ">pacs.008.001.09<", ">pacs.009.001.09<"), "MsgDefIdr"}, {editMessage(message, ">pacs.008.001.09<", ">pacs.008.001.08<"), "MsgDefIdr"},
			{editMessage(message, "BBBBUS33XXX", "CCCCUS33XXX"), "has To CCCCUS33XXX of firm 2"}, {editMessage(message, "AAAAUS33XXX", "CCCCUS33XXX"), "has Fr CCCCUS33XXX of firm 2"},
			{editMessage(message, "BBBBUS33XXX", "ZZZZUS33XXX", "<CreDt>", "<BizSvc>swift.cbprplus.02</BizSvc><CreDt>"), "has To ZZZZUS33XXX"},
			{editMessage(message, "<CreDt>", "<BizSvc>swift.cbprplus.adv.02</BizSvc><CreDt>"), "advice"},
			{buildEnvelope("", document+document), "two Document"}, {buildEnvelope("", header+document), "two AppHdr"}, {buildEnvelope("", ""), "expected a Document"},
			{"<Xchg><PyldDesc>" + document + "</PyldDesc><Pyld>" + document + "</Pyld></Xchg>", "inside PyldDesc"},
			{"<Xchg><PyldDesc>" + buildApplicationHeader("02", "pacs.008.001.09", "<CpyDplct>COPY</CpyDplct>") + "</PyldDesc><Pyld>" + document + "</Pyld></Xchg>", "inside PyldDesc"},
			{header + document, "need an envelope"}, {buildEnvelope("", "<Hold>true</Hold>"+document), "unknown element Hold"},
			{buildEnvelope("<CpyDplct>copy</CpyDplct>", document), "CpyDplct"}, {buildEnvelope("<CpyDplct>DUPL</CpyDplct><CpyDplct>COPY</CpyDplct>", document), "repeats"},
			{editMessage(message, "head.001.001.02", "head.001.001.09"), "namespace"},
			{"<DataPDU><Header><TransmissionReport/></Header><Body>" + header + document + "</Body></DataPDU>", "one child Message"},
			{"<FedNowIncoming><FedNowIncomingMessage><FedNowPaymentReturn>" + header + document + "</FedNowPaymentReturn></FedNowIncomingMessage></FedNowIncoming>", "FedNowPaymentReturn"},
		} {
			payer.requireResponse("/v1/iso20022", test[0], http.StatusBadRequest, test[1])
		}
		payer.requireResponse("/v1/iso20022", buildEnvelope("<BizPrcgDt>2027-01-02T00:00:00Z</BizPrcgDt>", document), http.StatusOK, "PDNG", "BizPrcgDt")
		f.requireReceivedAmounts(0, 0)
	})
}

func TestCopyNeverPaysAndDuplicatePaysOnce(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const possibleDuplicate = "<PssblDplct>true</PssblDplct>"
		payer, document := f.newConnector(0), buildCreditTransfer(buildTransaction(1, "1"))
		for _, code := range []string{"COPY", "CODU"} {
			if report := payer.requireResponse("/v1/iso20022", buildEnvelope("<CpyDplct>"+code+"</CpyDplct>", document), http.StatusOK, "is a copy").Body.String(); strings.Contains(report, "TxSts") {
				f.Errorf("a copy of an unknown payment has a status: %s", report)
			}
		}
		f.requireReceivedAmounts(0, 0)
		for _, flags := range []string{possibleDuplicate, possibleDuplicate, "<CpyDplct>DUPL</CpyDplct>", "<CpyDplct>COPY</CpyDplct>", ""} {
			f.newConnector(0).requireResponse("/v1/iso20022", buildEnvelope(flags, document), http.StatusOK, "ACSC")
		}
		// Only its MsgId identifies this payment.
		document = editMessage(buildCreditTransfer(buildTransaction(2, "1")), "<UETR>"+formatUETR(2)+"</UETR>", "")
		payer.requireResponse("/v1/iso20022", buildEnvelope("", document), http.StatusOK, "ACSC")
		payer.requireResponse("/v1/iso20022", buildEnvelope(possibleDuplicate, document), http.StatusOK, "ACSC")
		payer.requireResponse("/v1/iso20022", buildEnvelope(possibleDuplicate, editMessage(document, "M1", "M2")), http.StatusOK, "PDNG", "another MsgId")
		f.requireReceivedAmounts(200, 0)
	})
}

func TestEnvelopeOfAnotherFirmHasNoEffectForAnyKindOfMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.requireStatusesAt(withoutWait, buildCreditTransfer(buildInstantTransaction(1, "5")), "PDNG")
		time.Sleep(time.Second)
		for _, test := range []struct {
			sender                             *testConnector
			name, document, from, to, expected string
		}{
			{payer, "camt.056.001.09", buildRecall(buildRecallTransaction("C1", formatOriginal(1, 1))), "AAAA", "BBBB", "ACTC"},
			{payee, "pacs.002.001.11", buildStatusReport(buildStatus(1, "<TxSts>ACCP</TxSts>")), "BBBB", "AAAA", "ACSC"},
			{payee, "camt.029.001.10", buildRefusal("S1", formatOriginal(1, 1)), "BBBB", "AAAA", "ACTC"},
		} {
			buildMessage := func(from, to, flags string) string {
				return editMessage(buildEnvelope(flags, test.document), "pacs.008.001.09", test.name, "BBBBUS33XXX", "{to}US33", "AAAAUS33XXX", from+"US33", "{to}", to)
			}
			test.sender.requireResponse("/v1/iso20022", buildMessage("CCCC", test.to, ""), http.StatusBadRequest, "Fr CCCCUS33")
			test.sender.requireResponse("/v1/iso20022", buildMessage(test.from, "CCCC", ""), http.StatusBadRequest, "To CCCCUS33")
			for _, flags := range []string{"", "<CpyDplct>COPY</CpyDplct>"} {
				test.sender.requireResponse("/v1/iso20022", buildMessage(test.from, test.to, flags), http.StatusOK, "<TxSts>"+test.expected)
			}
		}
		payee.requireStatuses(editMessage(buildRefusal("S2", formatOriginal(1, 1)), "AAAAUS33", "CCCCUS33"), "PDNG RC04")
	})
}
