package connector

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/recalls"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// subjectState is one kind of payment in one of its states.
type subjectState struct {
	name       string
	kind       protocol.TransferKind
	isUnfunded bool
	// lifetime is the time until the deadline of a pending transfer.
	lifetime time.Duration
	// ending, unless plain, is the kind of the transfer that ends it.
	ending protocol.TransferKind
	status string
}

func listSubjectStates() []subjectState {
	const shortLifetime = 8 * time.Second
	return []subjectState{
		{name: "settled", status: "ACSC"},
		{name: "rejected", isUnfunded: true, status: "RJCT AM04"},
		{name: "reserved", kind: protocol.TransferReservation, lifetime: time.Hour, status: "PDNG"},
		{name: "posted", kind: protocol.TransferReservation, lifetime: time.Hour, ending: protocol.TransferPost, status: "ACSC"},
		{name: "voided", kind: protocol.TransferReservation, lifetime: time.Hour, ending: protocol.TransferVoid, status: "RJCT MS03"},
		{name: "released", kind: protocol.TransferReservation, lifetime: shortLifetime, status: "RJCT AB05"},
		{name: "rejected reservation", kind: protocol.TransferReservation, isUnfunded: true, lifetime: time.Hour, status: "RJCT AM04"},
		{name: "funded queueable", kind: protocol.TransferQueueable, lifetime: time.Hour, status: "ACSC"},
		{name: "queued", kind: protocol.TransferQueueable, isUnfunded: true, lifetime: time.Hour, status: "ACSP"},
		{name: "dequeued", kind: protocol.TransferQueueable, isUnfunded: true, lifetime: time.Hour, ending: protocol.TransferSettlement, status: "ACSC"},
		{name: "cancelled", kind: protocol.TransferQueueable, isUnfunded: true, lifetime: time.Hour, ending: protocol.TransferCancellation, status: "RJCT DS02"},
		{name: "timed out in queue", kind: protocol.TransferQueueable, isUnfunded: true, lifetime: shortLifetime, status: "RJCT TM01"},
	}
}

func (s *subjectState) isSettled() bool { return s.status == "ACSC" }

func (s *subjectState) isVisibleToPayee() bool {
	return s.isSettled() || s.kind == protocol.TransferReservation && !s.isUnfunded
}

// matrixSubject is a payment from firm 0 to firm 1.
type matrixSubject struct {
	subjectState
	// number decides the UETR, and referenceNumber the other references.
	number, referenceNumber int
	// duplicate, unless nil, is the state of the other payment with referenceNumber.
	duplicate *subjectState
	position  string
}

// sendSubject brings subject into its state, except for a timeout.
func (f *fixture) sendSubject(payer *testConnector, payee *client.Client, subject *matrixSubject) {
	transfer := protocol.Transfer{
		ID: payer.ids.DeriveTransferID(formatUETR(subject.number)), Debit: protocol.NewAccountID(0, uint64(subject.number)), Credit: protocol.NewAccountID(1, 0), Currency: devnet.Currency, Amount: 500,
	}
	if subject.isUnfunded {
		transfer.Amount += devnet.InitialBalance
	}
	document := editMessage(buildCreditTransfer(buildTransaction(subject.number, fmt.Sprint(int64(transfer.Amount)/100))),
		fmt.Sprintf("<EndToEndId>E%d</EndToEndId>", subject.number), fmt.Sprintf("<InstrId>I%d</InstrId><EndToEndId>E%[1]d</EndToEndId><TxId>T%[1]d</TxId>", subject.referenceNumber))
	transfer.Reference = require.Value(payer.keyring.SealReference(f.Context(), transfer, require.Value(customerdata.EncodeMessage([]byte(document)))))
	switch deadline := protocol.Time(time.Now().Add(subject.lifetime).UnixMilli()); subject.kind {
	case protocol.TransferReservation:
		transfer = protocol.NewReservation(transfer, deadline, nil)
	case protocol.TransferQueueable:
		transfer = protocol.NewQueueable(transfer, deadline, protocol.PriorityNormal)
	}
	subject.position = identifiers.FormatPosition(require.Value(payer.ledger.SendAll(f.Context(), []protocol.Transfer{transfer}, nil))[0].Position)
	switch subject.ending {
	case protocol.TransferPost:
		require.Value(payee.Send(f.Context(), protocol.NewPost(client.NewTransferID(), &transfer, transfer.Amount, nil)))
	case protocol.TransferVoid:
		require.Value(payee.Send(f.Context(), protocol.NewVoid(client.NewTransferID(), &transfer)))
	case protocol.TransferCancellation:
		require.Value(payer.ledger.Send(f.Context(), protocol.NewCancellation(client.NewTransferID(), &transfer)))
	case protocol.TransferSettlement:
		require.Value(payer.ledger.Send(f.Context(), protocol.Transfer{ID: client.NewTransferID(), Debit: protocol.NewAccountID(0, 0), Credit: transfer.Debit, Currency: devnet.Currency, Amount: 500}))
	}
	if subject.isSettled() && subject.ending != protocol.TransferPlain {
		subject.position = identifiers.FormatPosition(require.Value(payer.ledger.WaitForEnding(f.Context(), transfer.GetPaymentKey())).Position)
	}
}

// createSubjects returns a payment in each state with references of its own, and one whose references a settled or a rejected payment has too.
func (f *fixture) createSubjects() (subjects []*matrixSubject) {
	payer, payee, states := f.newConnector(0), f.newClient(1), listSubjectStates()
	var senders sync.WaitGroup
	number := 0
	for _, state := range states {
		for _, duplicate := range []*subjectState{nil, &states[0], &states[1]} {
			number += 2
			subject := &matrixSubject{subjectState: state, number: number, referenceNumber: number, duplicate: duplicate}
			subjects = append(subjects, subject)
			senders.Go(func() {
				if duplicate != nil {
					f.sendSubject(payer, payee, &matrixSubject{subjectState: *duplicate, number: subject.number + 1, referenceNumber: subject.number})
				}
				f.sendSubject(payer, payee, subject)
			})
		}
	}
	senders.Wait()
	time.Sleep(15 * time.Second)
	return subjects
}

// matrixCase is one way to name one subject.
type matrixCase struct {
	*matrixSubject
	naming, references string
	// isUnique is set if references cannot name the duplicate.
	isUnique bool
	// isOtherType is set if references have a message type that is not the subject's.
	isOtherType bool
}

func listMatrixCases(subjects []*matrixSubject) (cases []matrixCase) {
	for _, subject := range subjects {
		group, uetr := buildOriginalGroup("M1"), "<OrgnlUETR>"+formatUETR(subject.number)+"</OrgnlUETR>"
		addCase := func(naming, references string, isUnique bool) {
			cases = append(cases, matrixCase{matrixSubject: subject, naming: naming, references: references, isUnique: isUnique})
		}
		addCase("UETR", group+uetr, true)
		addCase("TxId", fmt.Sprintf("%s<OrgnlTxId>T%d</OrgnlTxId>", group, subject.number), false)
		addCase("EndToEndId", fmt.Sprintf("%s<OrgnlEndToEndId>E%d</OrgnlEndToEndId>", group, subject.number), false)
		addCase("InstrId", fmt.Sprintf("%s<OrgnlInstrId>I%d</OrgnlInstrId>", group, subject.number), false)
		addCase("UETR without a message type", uetr, true)
		if subject.isSettled() {
			addCase("position", "<OrgnlClrSysRef>"+subject.position+"</OrgnlClrSysRef>", true)
		}
		if subject.duplicate != nil {
			continue
		}
		for _, name := range []string{"pacs.009.001.09", "pacs.004.001.10", "camt.029.001.10", "pacs.028.001.04", "MT192"} {
			addCase(name, editMessage(group, "pacs.008.001.09", name)+uetr, true)
			cases[len(cases)-1].isOtherType = true
		}
	}
	return cases
}

// isExact reports whether the references name only the subject, among the payments that the payer or the payee can see.
func (c *matrixCase) isExact(isPayee bool) bool {
	return !c.isOtherType && (!isPayee || c.isVisibleToPayee()) && (c.isUnique || c.duplicate == nil || isPayee && !c.duplicate.isVisibleToPayee())
}

// checkMatrix sends one message with a transaction for each case. getExpected returns "" if any status but a final one is correct.
func (c *testConnector) checkMatrix(cases []matrixCase, buildMessage func(transactions []string) string, buildTransaction func(int, *matrixCase) string, getExpected func(*matrixCase) string) {
	c.t.Helper()
	transactions := make([]string, len(cases))
	for index := range cases {
		transactions[index] = buildTransaction(index, &cases[index])
	}
	statuses, body := c.listStatuses("/v1/iso20022", buildMessage(transactions))
	if len(statuses) != len(cases) {
		c.t.Fatalf("the report has %d statuses, expected %d: %.1000s", len(statuses), len(cases), body)
	}
	for index, test := range cases {
		expected, isFinal := getExpected(&test), strings.HasPrefix(statuses[index], "AC") || strings.HasPrefix(statuses[index], "RJCT")
		if expected != "" && statuses[index] != expected || expected == "" && isFinal {
			c.t.Errorf("a %s payment with duplicate %v, named by %s: the status is %q, expected %q", test.name, test.duplicate, test.naming, statuses[index], expected)
		}
	}
}

func TestEachNamingOfEachSubjectGivesThatPaymentOrNoFinalStatus(t *testing.T) {
	runFixture(t, func(f *fixture) {
		cases, payer, payee := listMatrixCases(f.createSubjects()), f.newConnector(0), f.newConnector(1)
		// A payee that cannot see the subject has only the duplicate, which those references then name exactly.
		payeeCases := slices.DeleteFunc(slices.Clone(cases), func(test matrixCase) bool {
			return !test.isUnique && !test.isVisibleToPayee() && test.duplicate != nil && test.duplicate.isVisibleToPayee()
		})
		selectIf := func(isSelected bool, status string) string { return map[bool]string{true: status}[isSelected] }

		buildRequests := func(transactions []string) string {
			return buildPlainStatusRequest(strings.Join(transactions, "</TxInf><TxInf>"))
		}
		buildRequest := func(_ int, test *matrixCase) string {
			return strings.ReplaceAll(test.references, "OrgnlClrSysRef", "ClrSysRef") + buildDebtorReference("AAAAUS33")
		}
		payer.checkMatrix(cases, buildRequests, buildRequest, func(test *matrixCase) string { return selectIf(test.isExact(false), test.status) })
		payee.checkMatrix(payeeCases, buildRequests, buildRequest, func(test *matrixCase) string { return selectIf(test.isExact(true), test.status) })

		for _, test := range cases {
			if target := fmt.Sprint("/v1/payments/T", test.number); test.naming == "TxId" && test.isExact(false) {
				payer.requireResponse(target, "", http.StatusOK, formatUETR(test.number))
			} else if test.naming == "TxId" {
				payer.requireResponse(target, "", http.StatusBadRequest, "several payments")
			}
		}

		// Recalls and their answers have the subject's UETR as their text, and returns its number as their amount.
		recallable := slices.DeleteFunc(slices.Clone(cases), func(test matrixCase) bool { return test.isExact(false) && !test.isVisibleToPayee() })
		payer.checkMatrix(recallable, func(transactions []string) string { return buildRecall(transactions...) }, func(index int, test *matrixCase) string {
			return editMessage(buildRecallTransaction(fmt.Sprint("C", index), test.references), "Reported by Zoë", formatUETR(test.number))
		}, func(test *matrixCase) string { return selectIf(test.isExact(false), "ACTC") })
		payee.checkMatrix(payeeCases, func(transactions []string) string {
			before, _, _ := strings.Cut(buildRefusal("", ""), "<TxInfAndSts>")
			return before + strings.Join(transactions, "") + "</CxlDtls></RsltnOfInvstgtn></Document>"
		}, func(index int, test *matrixCase) string {
			return fmt.Sprintf("<TxInfAndSts><CxlStsId>S%d</CxlStsId>%s<CxlStsRsnInf><AddtlInf>%s</AddtlInf></CxlStsRsnInf></TxInfAndSts>", index, test.references, formatUETR(test.number))
		}, func(test *matrixCase) string { return selectIf(test.isExact(true), "ACTC") })
		for page := (recalls.Page{HasMore: true}); page.HasMore; {
			page = decodeJSON[recalls.Page](payee.requireResponse(fmt.Sprint("/v1/recalls?cursor=", page.Next), "", http.StatusOK))
			for _, message := range page.Messages {
				if message.Content == nil || message.OriginalID.String() != message.Text {
					f.Errorf("the payee lists %+v with content %+v, expected the original that its text states", message, message.Content)
				}
			}
		}

		payee.checkMatrix(payeeCases, func(transactions []string) string {
			return buildDocument("pacs.004.001.10", "PmtRtr", buildSettlementContent(transactions))
		}, func(index int, test *matrixCase) string {
			return fmt.Sprintf(`<TxInf><RtrId>R%d</RtrId>%s<RtrdIntrBkSttlmAmt Ccy="USD">0.%02d</RtrdIntrBkSttlmAmt>%s</TxInf>`, index, test.references, test.number, toPayer)
		}, func(test *matrixCase) string { return selectIf(test.isExact(true) && test.isSettled(), "ACSC") })
		for _, incoming := range payer.listIncomingPayments() {
			if incoming.ReturnOf != nil && !strings.HasSuffix(incoming.ReturnOf.String(), strings.TrimPrefix(incoming.Amount, "0.")) {
				f.Errorf("the return of %s has the original %s, expected the one with that number", incoming.Amount, incoming.ReturnOf)
			}
		}

		// An acceptance comes last, because it settles an open reservation. It needs the payment's key.
		answers := slices.DeleteFunc(payeeCases, func(test matrixCase) bool { return test.naming == "position" })
		payee.checkMatrix(answers, func(transactions []string) string { return buildStatusReport(transactions...) }, func(_ int, test *matrixCase) string {
			return "<TxInfAndSts>" + test.references + "<TxSts>ACCP</TxSts></TxInfAndSts>"
		}, func(test *matrixCase) string {
			return selectIf(test.isExact(true) && test.isUnique, strings.Replace(test.status, "PDNG", "ACSC", 1))
		})
	})
}

func TestMessageAboutARecallIsNotAboutItsPayment(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.answerInstantPayments(1)
		payer, payee := f.newConnector(0), f.newConnector(1)
		message, original := buildCreditTransfer(buildInstantTransaction(1, "5")), formatOriginal(1, 1)
		payer.requireStatusesAt(withoutWait, message, "PDNG")
		recallGroup := editMessage(buildOriginalGroup("A1"), "pacs.008.001.09", "camt.056.001.09")
		sharedGroup := strings.ReplaceAll(recallGroup, "OrgnlGrpInf", "OrgnlGrpInfAndSts")
		for _, groups := range [][2]string{{"", recallGroup}, {sharedGroup, ""}, {sharedGroup + editMessage(sharedGroup, "A1", "A2"), ""}} {
			payee.requireStatuses(buildStatusReport(groups[0], "<TxInfAndSts>"+groups[1]+original+"<TxSts>ACTC</TxSts></TxInfAndSts>"), "PDNG AG09")
		}
		payer.requireStatuses(message, "RJCT AB05")
		payer.requireStatuses(buildPlainStatusRequest(recallGroup+original+buildDebtorReference("AAAAUS33")), "AM05")
		// The group of a recall's answer may be that of the recall, and a gateway's return may name the payment's MT message.
		payee.requireStatuses(buildRefusal("S1", recallGroup+original), "ACTC")
		payer.sendForPosition(buildCreditTransfer(buildTransaction(2, "5")), "ACSC")
		payee.requireStatuses(buildReturn("R1", editMessage(buildOriginalGroup("M1"), "pacs.008.001.09", "MT103")+formatOriginal(2, 2), "1"), "ACSC")
	})
}

func TestForwardedPaymentDoesNotAnswerForAPreviousLegThatHasYetToArrive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeFile("routing.csv", testRoutingTable+"bic,EEEEUS33,USD,F2-0\n")
		intermediary, toNextAgent := f.newConnector(1), buildAgent("InstdAgt", "<BICFI>EEEEUS33</BICFI>")
		// The second debtor's agent is not in the routing table.
		for number, debtorBIC := range []string{"AAAAUS33", "ZZZZUS33"} {
			buildLeg := func(senderBIC, receiver, amount string) string {
				return editMessage(buildCreditTransfer(buildTransaction(number, amount)), "AAAAUS33XXX", debtorBIC, "BBBBUS33", "EEEEUS33",
					"<Dbtr>", buildAgent("InstgAgt", "<BICFI>"+senderBIC+"</BICFI>")+receiver+"<Dbtr>")
			}
			position := intermediary.sendForPosition(buildLeg("BBBBUS33", toNextAgent, "2000000"), "AM04")
			references := buildOriginalGroup("M1") + formatOriginal(number, number)
			intermediary.requireStatuses(buildPlainStatusRequest(references), "PDNG NARR")
			intermediary.requireStatuses(buildPlainStatusRequest(references+buildDebtorReference(debtorBIC)), "PDNG NARR")
			intermediary.requireStatuses(buildPlainStatusRequest(references+toNextAgent), "RJCT AM04")
			intermediary.requireStatuses(buildPlainStatusRequest(references+"<ClrSysRef>"+position+"</ClrSysRef>"), "RJCT AM04")
			f.newConnector(0).sendForPosition(editMessage(buildLeg("AAAAUS33", buildAgent("InstdAgt", "<BICFI>BBBBUS33</BICFI>"), "5"), "M1", "IN"), "ACSC")
			intermediary.requireStatuses(buildPlainStatusRequest(references), "RJCT AM04")
		}
	})
}

func TestEarlierPaymentDoesNotAnswerForOneThatTheConnectorIsSending(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var releaseTime atomic.Int64
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if request.URL.Path == "/v1/transactions" {
				time.Sleep(time.Until(time.UnixMilli(releaseTime.Load())))
			}
			return nil
		})
		for index, test := range [][2]string{{"BBBBUS33", "ACSC"}, {"CCCCUS33", "RJCT AC03"}} {
			buildAttempt := func(number int, creditorBIC string) string {
				return editMessage(buildCreditTransfer(buildTransaction(2*index+number, "5")), "BBBBUS33", creditorBIC,
					fmt.Sprintf("<EndToEndId>E%d</EndToEndId>", 2*index+number), fmt.Sprintf("<InstrId>I%d</InstrId><EndToEndId>E%[1]d</EndToEndId><TxId>T%[1]d</TxId>", index))
			}
			payer.requireStatuses(buildAttempt(0, test[0]), test[1])
			releaseTime.Store(time.Now().Add(3 * time.Second).UnixMilli())
			payer.requireStatusesAt("/v1/iso20022?wait_ms=0", buildAttempt(1, "BBBBUS33"), "PDNG")
			for _, expected := range []string{"PDNG NARR", "CH21"} {
				for _, format := range []string{"<OrgnlTxId>T%d</OrgnlTxId>", "<OrgnlEndToEndId>E%d</OrgnlEndToEndId>", "<OrgnlInstrId>I%d</OrgnlInstrId>"} {
					references := buildOriginalGroup("M1") + fmt.Sprintf(format, index)
					payer.requireStatuses(buildPlainStatusRequest(references), expected)
					payer.requireStatuses(buildRecall(buildRecallTransaction("C1", references)), "PDNG "+strings.TrimPrefix(expected, "PDNG "))
				}
				payer.requireStatuses(buildPlainStatusRequest("<OrgnlUETR>"+formatUETR(2*index)+"</OrgnlUETR>"), test[1])
				time.Sleep(8 * time.Second)
			}
		}
	})
}
