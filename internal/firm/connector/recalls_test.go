package connector

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/recalls"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func buildAssignment(assignerBIC, assigneeBIC string) string {
	const agent = "<Agt><FinInstnId><BICFI>%s</BICFI></FinInstnId></Agt>"
	return fmt.Sprintf("<Assgnmt><Id>A1</Id><Assgnr>"+agent+"</Assgnr><Assgne>"+agent+"</Assgne><CreDtTm>2027-01-01T00:00:00Z</CreDtTm></Assgnmt>", assignerBIC, assigneeBIC)
}

func buildRecallTransaction(id, original string) string {
	return "<TxInf><CxlId>" + id + "</CxlId>" + original + "<CxlRsnInf><Rsn><Cd>FRAD</Cd></Rsn><AddtlInf>Reported by Zoë</AddtlInf></CxlRsnInf></TxInf>"
}

// buildRecall returns a camt.056 from firm 0 to firm 1.
func buildRecall(transactions ...string) string {
	return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.09"><FIToFIPmtCxlReq>` + buildAssignment("AAAAUS33", "BBBBUS33") +
		fmt.Sprintf("<CtrlData><NbOfTxs>%d</NbOfTxs></CtrlData><Undrlyg>", len(transactions)) + strings.Join(transactions, "") + "</Undrlyg></FIToFIPmtCxlReq></Document>"
}

// buildRefusal returns a camt.029 from firm 1 to firm 0.
func buildRefusal(id, original string) string {
	return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.029.001.10"><RsltnOfInvstgtn>` + buildAssignment("BBBBUS33", "AAAAUS33") +
		"<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts><CxlStsId>" + id + "</CxlStsId>" + original +
		"<CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf></TxInfAndSts></CxlDtls></RsltnOfInvstgtn></Document>"
}

func (c *testConnector) buildRecallRequest(key, paymentKey string) string {
	return fmt.Sprintf(`{"idempotency_key": %q, "original_id": "%s", "reason": "DUPL", "text": "sent <twice>"}`, key, c.ids.DeriveTransferID(paymentKey))
}

// requireRecalls compares the type, reason, returned amount and error of each listed message with expected, of which each is a prefix.
func (c *testConnector) requireRecalls(query string, expected ...string) []*recalls.Message {
	c.t.Helper()
	time.Sleep(time.Second)
	messages := decodeJSON[recalls.Page](c.requireResponse("/v1/recalls"+query, "", http.StatusOK)).Messages
	if len(messages) != len(expected) {
		c.t.Fatalf("the list has %d messages, expected %q", len(messages), expected)
	}
	for index, message := range messages {
		actual := message.DetailsError
		if message.Content != nil {
			actual = fmt.Sprintf("%s %s %s %s;%s", message.Type, message.Reason, message.Original.Status, message.Original.ReturnedAmount, actual)
			validateDocument(c.t, []byte(message.Document))
		}
		if !strings.HasPrefix(actual, expected[index]) || strings.HasSuffix(expected[index], ";") && actual != expected[index] {
			c.t.Errorf("message %d is %q, expected %q", index, actual, expected[index])
		}
	}
	return messages
}

// readRecallDocuments returns the documents of the ISO 20022 route, from the start.
func (c *testConnector) readRecallDocuments() (documents []string) {
	time.Sleep(time.Second)
	for cursor := "0"; ; {
		response := c.sendRequest("/v1/iso20022/recalls?cursor="+cursor, "")
		if response.Code != http.StatusOK {
			c.requireResponse("/v1/iso20022/recalls?cursor="+cursor, "", http.StatusNoContent)
			return documents
		}
		documents, cursor = append(documents, response.Body.String()), response.Header().Get(HeaderNextCursor)
	}
}

func TestRecallIsRefusedAndThenAnsweredByAReturn(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, second, original := f.newConnector(0), f.newConnector(1), f.newConnectorWith(f.buildClientConfig(0, 2)), formatOriginal(1, 1)
		request, refusal := buildRecall(buildRecallTransaction("C1", original)), buildRefusal("S1", original)
		validateDocument(t, []byte(request))
		validateDocument(t, []byte(refusal))
		payer.requireStatuses(request, "PDNG AG09")
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10")), "ACSC")
		position := payer.sendForPosition(request, "<OrgnlTxId>C1</OrgnlTxId><TxSts>ACTC<")
		if retried := second.sendForPosition(editMessage(request, "<Id>A1<", "<Id>A2<", "<Undrlyg>", "<Undrlyg>\n "), "ACTC"); retried != position {
			t.Errorf("the retry has position %s, expected %s", retried, position)
		}
		second.requireStatuses(editMessage(request, "FRAD", "DUPL"), "RJCT AM05")
		messageID := payer.ids.HashTransferID("camt.056", "C1").String()
		payer.requireResponse("/v1/recalls", "", http.StatusOK, messageID)
		payer.requireStatuses(buildPlainStatusRequest("<OrgnlUETR>"+messageID+"</OrgnlUETR>"), "PDNG AG09")
		payee.sendForPosition(refusal, "ACTC")
		payee.requireStatuses(editMessage(refusal, "RJCR", "CNCL"), "RJCT AM05")
		for reader, expected := range map[*testConnector]string{payee: request, payer: refusal} {
			if documents := reader.readRecallDocuments(); len(documents) != 1 || documents[0] != expected {
				t.Errorf("firm %d reads %q, expected %q once", reader.firm, documents, expected)
			}
		}
		payee.requireStatuses(buildReturn("R1", original, "10"), "ACSC")
		payer.requireStatuses(buildRecall(buildRecallTransaction("C2", original)), "ACTC")
		payer.requireRecalls("", "request FRAD settled 10.00;", "refused CUST settled 10.00;", "request FRAD settled 10.00;")
		payer.requireRecalls("?direction=incoming", "refused CUST settled 10.00;")
		payee.requireRecalls("?direction=outgoing&limit=1", "refused CUST settled 10.00;")
		f.newConnector(2).requireRecalls("")
		if count := len(payee.listIncomingPayments()); count != 1 {
			t.Errorf("the payee has %d incoming payments, expected 1", count)
		}
		for _, record := range require.Value(f.newClient(0).GetMessages(f.Context(), client.FeedQuery{})).Transfers {
			if id := payer.ids.DeriveTransferID(formatUETR(1)); strings.Contains(string(record.Transfer.Reference), string(id[:])) || strings.Contains(string(record.Transfer.Reference), "FRAD") {
				t.Errorf("message %s shows its original or its reason to validators", record.ID)
			}
		}
	})
}

func TestJSONRecallBecomesADocumentThatTheAnswerCanQuote(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.requireResponse("/v1/payments", buildPayment("paid", "F1-1", "5"), http.StatusOK)
		request := payer.buildRecallRequest("paid", "paid")
		first := payer.requireResponse("/v1/recalls", request, http.StatusOK, `"status":"delivered"`).Body.String()
		f.newConnector(0).requireResponse("/v1/recalls", request, http.StatusOK, first)
		payer.requireResponse("/v1/recalls", editMessage(request, "DUPL", "FRAD"), http.StatusConflict)
		document := payee.requireRecalls("", "request DUPL settled 0.00;")[0].Document
		_, rest, _ := strings.Cut(document, "</CxlId>")
		references, _, _ := strings.Cut(rest, "<OrgnlClrSysRef")
		if !strings.Contains(references, "<OrgnlUETR>") || !strings.Contains(document, "sent &lt;twice&gt;") {
			t.Fatalf("the generated document lacks the UETR or the text: %s", document)
		}
		payee.requireStatuses(buildRefusal("S1", references), "ACTC")
		for _, answer := range []string{"pending", "accepted"} {
			payee.requireResponse("/v1/recalls", addFields(payee.buildRecallRequest(answer, "paid"), `"payer_firm": 0, "type": "`+answer+`"`), http.StatusOK)
		}
		answers := payer.requireRecalls("?direction=incoming", "refused CUST settled 0.00;", "pending DUPL settled 0.00;", "accepted DUPL settled 0.00;")
		if !strings.Contains(answers[2].Document, "<TxCxlSts>ACCR<") {
			t.Errorf("the generated acceptance is %s", answers[2].Document)
		}
	})
}

func TestOnlyAPaymentThatItsPayeeKnowsIsRecalled(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, third := f.newConnector(0), f.newConnector(1), f.newConnector(2)
		payer.requireBatchOutcomes("settled, rejected, settled, settled, reserved, queued", buildPayment("paid", "F1-1", "1"), buildPayment("rejected", "F1-1", "9000000"),
			buildPayment("internal", "F0-2", "1"), `{"idempotency_key": "keyless", "debit_account": "F0-1", "credit_account": "F3-1", "currency": "USD", "amount": 1}`,
			buildReservation("reserved", "1", time.Minute), buildQueueable("queued", "1500000", "low", time.Hour))
		for key, expected := range map[string]struct {
			status int
			part   string
		}{
			"unknown": {http.StatusServiceUnavailable, "has no payment"}, "rejected": {http.StatusUnprocessableEntity, "status rejected"},
			"internal": {http.StatusUnprocessableEntity, "between two accounts"}, "keyless": {http.StatusServiceUnavailable, "no_encryption_key"},
			"queued": {http.StatusServiceUnavailable, "cancel it"}, "reserved": {http.StatusOK, "delivered"},
		} {
			payer.requireResponse("/v1/recalls", payer.buildRecallRequest(key, key), expected.status, expected.part)
		}
		payee.requireRecalls("", "request DUPL reserved 0.00;")
		payee.requireResponse("/v1/recalls", addFields(payee.buildRecallRequest("k", "paid"), `"payer_firm": 0`), http.StatusBadRequest, "only firm 0 can recall")
		payer.requireResponse("/v1/recalls", addFields(payer.buildRecallRequest("k", "paid"), `"payer_firm": 0, "type": "refused"`), http.StatusBadRequest, "only the payee")
		// These validators show every transfer to their connectors.
		for sender, keys := range map[*testConnector][]string{payee: {"unknown", "rejected", "queued"}, third: {"unknown", "paid"}} {
			for _, key := range keys {
				sender.requireResponse("/v1/recalls", addFields(sender.buildRecallRequest(key, key), `"payer_firm": 0, "type": "refused"`), http.StatusServiceUnavailable, "firm 0 has made no payment")
			}
		}
		payee.requireResponse("/v1/payments", `{"idempotency_key": "funds", "debit_account": "F1-2", "credit_account": "F0-1", "currency": "USD", "amount": 900000}`, http.StatusOK)
		time.Sleep(2 * time.Minute)
		for _, key := range []string{"queued", "reserved"} {
			payer.requireResponse("/v1/recalls", payer.buildRecallRequest(key, key), http.StatusOK, "delivered")
		}
		payee.requireRecalls("", "request DUPL timed_out 0.00;", "request DUPL settled 0.00;")
	})
}

func TestBadRecallGetsItsCause(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, original := f.newConnector(0), f.newConnector(1), formatOriginal(1, 1)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10"), buildTransaction(2, "9000000")), "ACSC")
		transaction := buildRecallTransaction("C1", original)
		request := buildRecall(transaction)
		for message, expected := range map[string]string{
			editMessage(request, "E1", "E2"):                                        "PDNG AG09",
			buildRecall(buildRecallTransaction("C1", formatOriginal(2, 2))):         "PDNG AG09",
			editMessage(request, "AAAAUS33", "CCCCUS33"):                            "PDNG AG01",
			editMessage(request, "BBBBUS33", "CCCCUS33"):                            "PDNG RC04",
			editMessage(request, "<NbOfTxs>1", "<NbOfTxs>2"):                        "group RJCT AM18",
			editMessage(request, "<CxlId>", "<Note/><CxlId>"):                       "RJCT FF01",
			editMessage(request, "</Undrlyg>", "</Undrlyg><Undrlyg/>"):              "group RJCT FF01",
			editMessage(request, "<CxlId>C1</CxlId>", "", "<Id>A1<", "<Id>NONREF<"): "RJCT CH21",
			editMessage(request, "<TxInf>", "<OrgnlGrpInfAndCxl><OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>pacs.008</OrgnlMsgNmId><GrpCxl>true</GrpCxl></OrgnlGrpInfAndCxl><TxInf>"): "group RJCT CH17",
			buildRecall():                         "group RJCT CH21",
			buildRecall(transaction, transaction): "group RJCT AM05",
		} {
			payer.requireStatuses(message, expected)
		}
		payee.requireStatuses(editMessage(request, "BBBBUS33", "CCCCUS33", "AAAAUS33", "BBBBUS33"), "PDNG AG09")
		payee.requireStatuses(editMessage(buildRefusal("S1", original), "RJCR", "MODI"), "RJCT FF01")
		payer.requireResponse("/v1/iso20022?resubmission=1", request, http.StatusBadRequest, "no resubmission")
		valid := payer.buildRecallRequest("k", formatUETR(1))
		for body, expected := range map[string]string{
			editMessage(valid, "DUPL", "duplicate"): "reason is", editMessage(valid, "sent", strings.Repeat("x", recall.MaxTextBytes)): "at most 2048",
			addFields(valid, `"type": "refused"`): "needs payer_firm", addFields(valid, `"type": "no"`): "is not one of", `{"idempotency_key": "k"}`: "original_id",
		} {
			payer.requireResponse("/v1/recalls", body, http.StatusBadRequest, expected)
		}
		payer.requireResponse("/v1/recalls", addFields(valid, `"type": "refused", "payer_firm": 65535`), http.StatusServiceUnavailable, "firm 65535 has made no payment")
		payer.requireResponse("/v1/recalls?direction=up", "", http.StatusBadRequest, "direction")
		copied := editMessage(buildEnvelope("<CpyDplct>COPY</CpyDplct>", request), "pacs.008.001.09", "camt.056.001.09")
		if body := payer.requireResponse("/v1/iso20022", copied, http.StatusOK, "is a copy").Body.String(); strings.Contains(body, "<TxSts>") {
			f.Errorf("the copy of an unsent recall got %s, expected no TxSts", body)
		}
		payee.requireRecalls("")
		const federalEnvelope = "<FedNowIncoming><FedNowIncomingMessage><FedNow%s>%s</FedNow%[1]s></FedNowIncomingMessage></FedNowIncoming>"
		payer.requireResponse("/v1/iso20022", fmt.Sprintf(federalEnvelope, "PaymentReturn", request), http.StatusBadRequest, "FedNowPaymentReturn")
		payer.requireResponse("/v1/iso20022", fmt.Sprintf(federalEnvelope, "ReturnRequest", request), http.StatusOK, "<FedNowPaymentStatus>", "ACTC")
	})
}

func TestEachTransactionOfARecallArrivesOnceAsItsOwnDocument(t *testing.T) {
	const count = recalls.MaxPageLength + 30
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		var payments, requests []string
		for number := range count {
			payments = append(payments, buildTransaction(number, "1"))
			requests = append(requests, editMessage(buildRecallTransaction("C", formatOriginal(number, number)), "<CxlId>C</CxlId>", ""))
		}
		payer.sendForPosition(buildCreditTransfer(payments...), "ACSC")
		for range 2 {
			payer.requireStatuses(buildRecall(requests...), strings.Repeat("ACTC, ", count-1)+"ACTC")
		}
		documents := payee.readRecallDocuments()
		all := strings.Join(documents, "")
		for number := range count {
			if len(documents) != count || strings.Count(all, formatUETR(number)) != 1 {
				t.Fatalf("%d documents name payment %d %d times, expected %d and once", len(documents), number, strings.Count(all, formatUETR(number)), count)
			}
		}
		validateDocument(t, []byte(documents[0]))
		payee.requireStatuses(buildRefusal("S1", formatOriginal(1, 1)), "ACTC")
		if documents := payer.readRecallDocuments(); len(documents) != 1 {
			t.Errorf("the payer reads %d documents behind its own, expected 1", len(documents))
		}
	})
}

// sendUncheckedRecall is a firm whose own program signs content, and document unless that is empty, to firm 1.
func (c *testConnector) sendUncheckedRecall(content recall.Content, document string) {
	message := protocol.NewMessage(client.NewTransferID(), c.firm, 1, nil)
	message.Reference = require.Value(c.keyring.SealReference(c.t.Context(), message, require.Value(customerdata.EncodeRecall(content, []byte(document)))))
	require.Value(c.ledger.Send(c.t.Context(), message))
}

func TestRecallThatMisstatesItsLinkIsNotDeliveredAsWritten(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, third := f.newConnector(0), f.newConnector(1), f.newConnector(2)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10"), buildTransaction(2, "20")), "ACSC")
		content, request := recall.Content{OriginalID: payer.ids.DeriveTransferID(formatUETR(1))}, buildRecall(buildRecallTransaction("C1", formatOriginal(1, 1)))
		payee.requireResponse("/v1/payments", `{"idempotency_key": "own", "debit_account": "F1-2", "credit_account": "F0-1", "currency": "USD", "amount": 1}`, http.StatusOK)
		ownID := payee.ids.DeriveTransferID("own")
		third.sendUncheckedRecall(content, request)
		third.sendUncheckedRecall(recall.Content{PayerFirm: 2, OriginalID: content.OriginalID}, request)
		third.sendUncheckedRecall(recall.Content{Type: recall.TypeRefused, OriginalID: content.OriginalID}, request)
		third.sendUncheckedRecall(recall.Content{Type: recall.TypeRefused, PayerFirm: 65535, OriginalID: content.OriginalID}, request)
		third.sendUncheckedRecall(recall.Content{Type: recall.TypeRefused, PayerFirm: 1, OriginalID: ownID}, request)
		require.Value(third.ledger.Send(f.Context(), protocol.NewMessage(client.NewTransferID(), 2, 1, []byte("plaintext"))))
		for _, document := range []string{
			buildRecall(buildRecallTransaction("C1", formatOriginal(2, 2))), buildRecall(buildRecallTransaction("C1", "<OrgnlTxId>other</OrgnlTxId>")),
			editMessage(request, "AAAAUS33", "CCCCUS33"), buildCreditTransfer(buildTransaction(1, "10")), editMessage(buildRefusal("S1", formatOriginal(1, 1)), "BBBBUS33", "AAAAUS33"),
			editMessage(request, "</Undrlyg>", "</Undrlyg><Undrlyg>"+buildRecallTransaction("C2", formatOriginal(2, 2))+"</Undrlyg>"),
		} {
			payer.sendUncheckedRecall(content, document)
		}
		const replaced = "request  settled 0.00;the "
		payee.requireRecalls("", "only firm 0 can recall", content.OriginalID.String()+" of firm 2 is no settled", "only the payer, firm 0,", "only the payer, firm 65535,",
			ownID.String()+" of firm 1 is no settled", "the reference is not encrypted",
			replaced+"sender's document does not name", replaced+"sender's document does not name", replaced+"sender's document has Assgnr", replaced+"message is a pacs.008",
			replaced+"sender's document is a camt.029", replaced+"sender's document is invalid")
		documents := payee.readRecallDocuments()
		if all := strings.Join(documents, ""); len(documents) != 6 || strings.Count(all, formatUETR(1)) != 6 || strings.Contains(all, formatUETR(2)) || strings.Contains(all, "CCCCUS33") {
			t.Errorf("the payee reads %q, expected 6 generated recalls of the first payment", documents)
		}
	})
}

func TestRecallNeedsTheRightAndTheAccountButNoLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const suffix = "-secret-of-a-test-token"
		payer := f.newConnector(0)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10")), "ACSC")
		f.writeFile("token", "token fraud fraud"+suffix+" rights=recall accounts=F0-0,F1-0 payment_limit=EUR:1\ntoken other other"+suffix+" rights=recall accounts=F0-9,F1-9\n"+
			"token payer payer"+suffix+" rights=pay,return,read accounts=all\n")
		payer, payee := f.newConnector(0), f.newConnector(1)
		request, document := payer.buildRecallRequest("k", formatUETR(1)), buildRecall(buildRecallTransaction("C1", formatOriginal(1, 1)))
		for name, expected := range map[string]string{"other": "lacks the account", "payer": "lacks the right recall"} {
			payer.withToken(name+suffix).requireResponse("/v1/recalls", request, http.StatusForbidden, expected)
			payer.withToken(name+suffix).requireResponse("/v1/iso20022", document, http.StatusForbidden, expected)
			payee.withToken(name+suffix).requireResponse("/v1/iso20022", buildRefusal("S1", formatOriginal(1, 1)), http.StatusForbidden, expected)
		}
		payer.withToken("fraud"+suffix).requireResponse("/v1/iso20022", buildCreditTransfer(buildTransaction(2, "1")), http.StatusForbidden)
		payer.withToken("fraud"+suffix).requireResponse("/v1/recalls", request, http.StatusOK)
		require.Value(f.newClient(2).Send(f.Context(), protocol.NewMessage(client.NewTransferID(), 2, 1, []byte("plaintext"))))
		payee.withToken("other" + suffix).requireRecalls("")
		payee.withToken("fraud"+suffix).requireRecalls("", "request DUPL")
		payee.withToken("payer"+suffix).requireRecalls("", "request DUPL", "the reference is not encrypted")
	})
}

func TestSuspendedFirmReadsItsRecallsAndCannotAnswer(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, original := f.newConnector(0), f.newConnector(1), formatOriginal(1, 1)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10")), "ACSC")
		proposal := nodetest.SignProposal(f.Secrets, protocol.Proposal{Actions: []protocol.Action{{Type: protocol.ActionSuspendFirm, Firm: 1}}})
		require.Value(f.newClient(1).Submit(f.Context(), []*protocol.Transaction{proposal}, nil))
		payer.requireStatuses(buildRecall(buildRecallTransaction("C1", original)), "ACTC")
		for range 2 {
			payee.requireStatuses(buildRefusal("S1", original), "RJCT AC06")
		}
		payee.requireRecalls("", "request FRAD settled 0.00;")
		payee.requireResponse("/v1/rejected", "", http.StatusOK, `"payments":[]`)
	})
}

func TestUnreadableOriginalDelaysItsRecallAndLosesNone(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isArchiveDown atomic.Bool
		failArchivedRead := func(request *http.Request) error {
			if isArchiveDown.Load() && strings.Contains(request.URL.Path, formatUETR(2)) {
				return errors.New("the block is in an unreachable archive")
			}
			return nil
		}
		payer, payee := f.newInterceptedConnector(0, failArchivedRead), f.newInterceptedConnector(1, failArchivedRead)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10"), buildTransaction(2, "20")), "ACSC")
		payer.requireResponse("/v1/recalls", payer.buildRecallRequest("recent", formatUETR(1)), http.StatusOK)
		first := payer.requireResponse("/v1/recalls", payer.buildRecallRequest("archived", formatUETR(2)), http.StatusOK).Body.String()
		isArchiveDown.Store(true)
		payer.requireResponse("/v1/recalls", payer.buildRecallRequest("archived", formatUETR(2)), http.StatusOK, first)
		payer.requireResponse("/v1/recalls", payer.buildRecallRequest("later", formatUETR(2)), http.StatusServiceUnavailable, `"status":"pending"`)
		page := decodeJSON[recalls.Page](payee.requireResponse("/v1/recalls", "", http.StatusOK, `"has_more":true`))
		payee.requireResponse("/v1/recalls?cursor="+page.Next.String(), "", http.StatusServiceUnavailable)
		isArchiveDown.Store(false)
		if rest := payee.requireRecalls("?cursor="+page.Next.String(), "request DUPL"); len(page.Messages) != 1 || rest[0].Original.Amount != "20.00" {
			t.Errorf("the pages have %d messages and then %+v, expected one of each payment", len(page.Messages), rest[0].Original)
		}
	})
}

func TestGoClientAndConnectorReadEachOthersRecalls(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, ledger := f.newConnector(0), f.newConnector(1), f.newClient(0)
		sender := require.Value(recall.NewClient(ledger, f.Network, 0, f.getKeyDirectory(0)))
		id, content := client.NewTransferID(), recall.Content{OriginalID: payer.ids.DeriveTransferID("held"), Reason: "TECH"}
		if _, err := sender.Send(f.Context(), id, content); !errors.Is(err, recall.ErrUnknownOriginal) {
			t.Errorf("the error is %v, expected %v", err, recall.ErrUnknownOriginal)
		}
		payee.requireResponse(payer.reserve(buildReservation("held", "10", time.Hour))+"/post", `{"amount": 4}`, http.StatusOK)
		first := require.Value(sender.Send(f.Context(), id, content))
		f.publishKey(0, f.getKeyDirectory(0)+"/2.pem")
		if _, err := sender.Send(f.Context(), client.NewTransferID(), content); err == nil || !strings.Contains(err.Error(), "lacks firm 0's published encryption key") {
			t.Errorf("without the new key, the error is %v", err)
		}
		sender = require.Value(recall.NewClient(ledger, f.Network, 0, f.getKeyDirectory(0)))
		if retried := require.Value(sender.Send(f.Context(), id, content)); retried != first {
			t.Errorf("the retry after a rotation has the outcome %+v, expected %+v", retried, first)
		}
		content.Reason = "DUPL"
		if conflict, _ := sender.Send(f.Context(), id, content); conflict.Code != client.CodeIDConflict {
			t.Errorf("other content has the outcome %+v, expected a conflict", conflict)
		}
		payee.requireRecalls("", "request TECH settled 0.00;")
		payee.requireStatuses(buildRefusal("S1", "<OrgnlUETR>"+content.OriginalID.String()+"</OrgnlUETR>"), "ACTC")
		require.Value(f.newClient(2).Send(f.Context(), protocol.NewMessage(client.NewTransferID(), 2, 0, []byte("plaintext"))))
		time.Sleep(time.Second)
		messages := require.Value(sender.ReadPage(f.Context(), require.Value(ledger.GetMessages(f.Context(), client.FeedQuery{}))))
		if len(messages) != 3 || messages[1].Type != recall.TypeRefused || messages[1].Reason != "CUST" || messages[1].Original.Transfer.Amount != 400 || messages[2].Fault == "" {
			t.Errorf("the messages are %+v, expected a request, a refusal and a fault", messages)
		}
	})
}
