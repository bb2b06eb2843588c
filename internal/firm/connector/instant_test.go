package connector

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	withoutWait = "/v1/iso20022?wait_ms=3000"
	toPayer     = "<InstdAgt><FinInstnId><BICFI>AAAAUS33</BICFI></FinInstnId></InstdAgt>"
)

func (f *fixture) answerInstantPayments(firm protocol.FirmID) {
	f.administer(firm, protocol.Action{Type: protocol.ActionSetInstantPayments, AnswersInstantPayments: true})
}

func buildInstantTransaction(number int, amount string) string {
	return strings.Replace(buildTransaction(number, amount), "</PmtId>", "</PmtId><PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>", 1)
}

func buildStatus(number int, content string) string {
	return "<TxInfAndSts>" + formatOriginal(number, number) + content + "</TxInfAndSts>"
}

func buildStatusReport(content ...string) string {
	return buildDocument("pacs.002.001.11", "FIToFIPmtStsRpt", "</GrpHdr>"+strings.Join(content, ""))
}

func TestInstantPaymentGetsThePayeesAnswer(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).requireStatuses(buildCreditTransfer(buildInstantTransaction(9, "1")), "ACSC")
		f.answerInstantPayments(1)
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(8, "1"), buildInstantTransaction(9, "1")), "ACSC, ACSC")
		cursor := payee.requireResponse("/v1/iso20022/instant", "", http.StatusNoContent).Header().Get(HeaderNextCursor)
		for number, test := range []struct{ answer, expected string }{
			{"<TxSts>ACCP</TxSts>" + toPayer, "ACSC"}, {"<TxSts>ACTC</TxSts>", "ACSC"}, {"<TxSts>RJCT</TxSts>", "RJCT MS03"},
			{"<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn><AddtlInf>closed</AddtlInf></StsRsnInf>", "RJCT AC04"}, {"", "RJCT AB05"},
		} {
			message, request := buildCreditTransfer(buildInstantTransaction(number, "10")), buildPlainStatusRequest(formatOriginal(number, number))
			var payment sync.WaitGroup
			payment.Go(func() { payer.requireStatuses(message, test.expected) })
			delivery := payee.requireResponse("/v1/iso20022/instant?wait_ms=10000&cursor="+cursor, "", http.StatusOK, message)
			cursor = delivery.Header().Get(HeaderNextCursor)
			time.Sleep(time.Second)
			f.newConnector(0).requireStatuses(request, "PDNG")
			if answer := buildStatusReport(buildStatus(number, test.answer)); test.answer != "" {
				validateDocument(f.T, []byte(answer))
				payee.requireStatuses(answer, test.expected)
			}
			payment.Wait()
			time.Sleep(time.Second)
			f.newConnector(0).requireStatuses(message, test.expected)
			f.newConnector(0).requireStatuses(request, test.expected)
			for _, late := range []string{"<TxSts>ACCP</TxSts>", "<TxSts>RJCT</TxSts>"} {
				f.newConnector(1).requireStatuses(buildStatusReport(buildStatus(number, late)), test.expected)
			}
		}
		payee.requireStatuses(buildReturn("R3", formatOriginal(3, 3), "4"), "PDNG AG09")
		payee.requireStatuses(buildReturn("R1", formatOriginal(1, 1), "4"), "ACSC")
		if received := f.getReceivedAmount(1, 0); received != 1800 {
			f.Errorf("the payee received %d, expected 1800", received)
		}
		incoming := f.newConnector(1).listIncomingPayments()
		if last := incoming[len(incoming)-1]; len(incoming) != 4 || last.Message != buildCreditTransfer(buildInstantTransaction(1, "10")) || last.DetailsError != "" {
			f.Errorf("the last of %d incoming payments is %+v, expected the payer's message in the fourth", len(incoming), last)
		}
		if returned := payer.listIncomingPayments()[0]; returned.DetailsError != "" || returned.ReturnOf.String() != formatUETR(1) {
			f.Errorf("the payer received %+v, expected the return of payment 1", returned)
		}
	})
}

func TestFaultyAnswerLeavesThePaymentOpen(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, payee := f.newConnector(0), f.newConnector(1)
		message := buildCreditTransfer(buildInstantTransaction(1, "1"), buildInstantTransaction(2, "2"), buildInstantTransaction(3, "2000000"))
		payer.requireStatusesAt(withoutWait, message, "PDNG, PDNG, RJCT AM04")
		const accepted, rejected = "<TxSts>ACCP</TxSts>", "<TxSts>RJCT</TxSts>"
		buildGroup := func(status string) string {
			return "<OrgnlGrpInfAndSts><OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.09</OrgnlMsgNmId><GrpSts>" + status + "</GrpSts></OrgnlGrpInfAndSts>"
		}
		for answer, expected := range map[string]string{
			buildStatus(1, ""): "FF01", buildStatus(1, "<TxSts>PDNG</TxSts>"): "FF01", buildGroup("RJCT") + buildStatus(1, accepted): "FF01", buildGroup("ACCP"): "group RJCT CH21",
			buildStatus(1, accepted) + buildStatus(1, rejected): "AM05, AM05", buildStatus(3, accepted): "PDNG AG09",
			buildStatus(1, accepted+`<OrgnlTxRef><IntrBkSttlmAmt Ccy="USD">9</IntrBkSttlmAmt></OrgnlTxRef>`): "PDNG AG09",
			buildStatus(1, accepted+strings.Replace(toPayer, "AAAA", "CCCC", 1)):                             "PDNG AG09",
		} {
			payee.requireStatuses(buildStatusReport(answer), expected)
		}
		payer.requireStatuses(buildStatusReport(buildStatus(1, rejected)), "PDNG AG09")
		payee.requireResponse("/v1/reservations/0/"+formatUETR(1)+"/post", `{"amount": 0.5}`, http.StatusBadRequest, "only in full")
		payee.requireStatuses(buildStatusReport(buildGroup("ACCP"), buildStatus(1, ""), buildStatus(2, ""), buildStatus(1, "")), "ACSC, ACSC, ACSC")
		payer.requireStatuses(message, "ACSC, ACSC, RJCT AM04")
	})
}

func TestEachTransactionOfAnAnswerHasTheStatusOfItsOwnGroup(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer := f.newConnector(0)
		var groups, transactions string
		for number, test := range []struct{ groupStatuses, status string }{{"ACCP", ""}, {"RJCT", ""}, {"RJCT", "<TxSts>ACCP</TxSts>"}, {"ACCP RJCT", ""}} {
			messageID := fmt.Sprint("G", number)
			payer.requireStatusesAt("/v1/iso20022?wait_ms=0", editMessage(buildCreditTransfer(buildInstantTransaction(number, "1")), "M1", messageID), "PDNG")
			for status := range strings.FieldsSeq(test.groupStatuses) {
				groups += editMessage(buildOriginalGroup(messageID), "<OrgnlGrpInf>", "<OrgnlGrpInfAndSts>", "</OrgnlGrpInf>", "<GrpSts>"+status+"</GrpSts></OrgnlGrpInfAndSts>")
			}
			transactions += "<TxInfAndSts>" + buildOriginalGroup(messageID) + formatOriginal(number, number) + test.status + "</TxInfAndSts>"
		}
		time.Sleep(4 * time.Second)
		f.newConnector(1).requireStatuses(buildStatusReport(groups, transactions), "ACSC, RJCT MS03, FF01, FF01")
	})
}

func TestAnswerDoesNotReachAnotherFirmsPaymentWithTheSameUETR(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payee, message := f.newConnector(1), buildCreditTransfer(buildInstantTransaction(1, "1"))
		f.newConnector(0).requireStatusesAt(withoutWait, message, "PDNG")
		f.newConnector(2).requireStatusesAt(withoutWait, strings.Replace(message, "<BICFI>AAAAUS33XXX</BICFI>", "<Othr><Id>F2-0</Id></Othr>", 1), "PDNG")
		payee.requireStatuses(buildStatusReport(buildStatus(1, "<TxSts>ACCP</TxSts>")), "CH21")
		payee.requireStatuses(buildStatusReport(buildStatus(1, "<TxSts>ACCP</TxSts>"+toPayer)), "ACSC")
		f.newConnector(2).requireResponse("/v1/payments/"+formatUETR(1)+"?wait_ms=60000", "", http.StatusOK, "timed_out")
	})
}

func TestInstantPaymentKeepsItsDeadlineAndItsAmount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, ledger := f.newConnector(0), f.newClient(1)
		buildMessage := func(number int, deadline time.Time) string {
			times := fmt.Sprintf("<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>%s</RjctTm></SttlmTmReq><ChrgBr>", deadline.UTC().Format("15:04:05.000Z"))
			return buildCreditTransfer(strings.Replace(buildInstantTransaction(number, "10"), "<ChrgBr>", times, 1))
		}
		near := buildMessage(1, time.Now().Add(8*time.Second))
		payer.requireStatuses(near, "PDNG TM01")
		deadline := time.Now().Add(11 * time.Second)
		message := buildMessage(2, deadline)
		payer.requireStatusesAt(withoutWait, message, "PDNG")
		reservation := require.Value(ledger.GetReservation(f.Context(), protocol.TransferKey{ID: payer.ids.DeriveTransferID(formatUETR(2))}))
		if int64(reservation.ReserveUntil) != deadline.UnixMilli() {
			f.Errorf("reserve_until is %d, expected the message's %d", reservation.ReserveUntil, deadline.UnixMilli())
		}
		require.Value(ledger.Send(f.Context(), protocol.NewPost(client.NewTransferID(), reservation, 400, nil)))
		time.Sleep(15 * time.Second)
		payer.requireStatuses(near, "RJCT TM01")
		payer.requireStatuses(message, "ACWC AM09")
		if incoming := f.newConnector(1).listIncomingPayments()[0]; incoming.Amount != "4.00" || incoming.Message != "" || incoming.DetailsError == "" {
			f.Errorf("the payee received %+v, expected 4.00 without the message of 10.00", incoming)
		}
	})
}

func TestInstantPaymentWithoutUETRIsResubmittedAnsweredAndReturned(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, payee := f.newConnector(0), f.newConnector(1)
		message := strings.Replace(buildCreditTransfer(buildInstantTransaction(1, "1000001")), "<UETR>"+formatUETR(1)+"</UETR>", "<TxId>T1</TxId>", 1)
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		var payment sync.WaitGroup
		payment.Go(func() { payer.requireStatusesAt("/v1/iso20022?resubmission=1", message, "ACSC") })
		payee.requireResponse("/v1/iso20022/instant?wait_ms=20000", "", http.StatusOK, message)
		payee.requireStatuses(buildStatusReport("<TxInfAndSts><OrgnlTxId>T1</OrgnlTxId><TxSts>ACCP</TxSts></TxInfAndSts>"), "ACSC")
		payment.Wait()
		f.newConnector(0).requireStatuses(message, "ACSC")
		group := "<OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.09</OrgnlMsgNmId></OrgnlGrpInf><OrgnlEndToEndId>E1</OrgnlEndToEndId>"
		f.newConnector(1).requireStatuses(buildReturn("R1", group, "4"), "ACSC")
	})
}

func TestHashLockOfOnePayerBlocksNoOtherAnswer(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, payee := f.newConnector(0), f.newConnector(1)
		locked := protocol.NewReservation(protocol.Transfer{
			ID: payer.ids.DeriveTransferID(formatUETR(2)), Debit: protocol.NewAccountID(2, 0), Credit: protocol.NewAccountID(1, 0), Currency: usd, Amount: 100,
		}, protocol.Time(time.Now().Add(time.Minute).UnixMilli()), &protocol.Hash{1})
		plaintext := require.Value(customerdata.EncodeMessage([]byte(buildCreditTransfer(buildInstantTransaction(2, "1")))))
		locked.Reference = require.Value(f.newConnector(2).keyring.SealReference(f.Context(), locked, plaintext))
		require.Value(f.newClient(2).Send(f.Context(), locked))
		payer.requireStatusesAt(withoutWait, buildCreditTransfer(buildInstantTransaction(1, "1")), "PDNG")
		payee.requireStatuses(buildStatusReport(buildStatus(1, "<TxSts>ACCP</TxSts>"), buildStatus(2, "<TxSts>ACCP</TxSts>")), "ACSC, NARR")
		payee.requireStatuses(buildStatusReport(buildStatus(2, "<TxSts>RJCT</TxSts>")), "RJCT MS03")
	})
}

func TestAnyReasonOfAVoidGivesAValidReport(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, ledger := f.newConnector(0), f.newClient(1)
		for number, reason := range []string{"\x00\x1b\uffff\xff</AddtlInf>]]>", strings.Repeat("é", 2000), " "} {
			message := buildCreditTransfer(buildInstantTransaction(number, "1"))
			payer.requireStatusesAt(withoutWait, message, "PDNG")
			void := protocol.NewVoid(client.NewTransferID(), require.Value(ledger.GetReservation(f.Context(), protocol.TransferKey{ID: payer.ids.DeriveTransferID(formatUETR(number))})))
			void.Reference = []byte(reason)
			require.Value(ledger.Send(f.Context(), void))
			payer.requireStatuses(message, "RJCT MS03")
			payer.requireResponse("/v1/payments/"+formatUETR(number), "", http.StatusOK, "voided")
		}
	})
}
