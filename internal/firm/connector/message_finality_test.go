package connector

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// interceptor fails a request for which intercept returns an error.
type interceptor struct {
	http.RoundTripper
	intercept func(*http.Request) error
}

func (i interceptor) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := i.intercept(request); err != nil {
		return nil, err
	}
	return i.RoundTripper.RoundTrip(request)
}

// newInterceptedConnector calls intercept before each request to the firm's validator.
func (f *fixture) newInterceptedConnector(firm protocol.FirmID, intercept func(*http.Request) error) *testConnector {
	config := f.buildClientConfig(firm, int(firm))
	config.HTTPClient = &http.Client{Transport: interceptor{config.HTTPClient.Transport, intercept}}
	return f.newConnectorWith(config)
}

func TestRejectionIsNotFollowedByAResubmissionThatWasAnsweredBefore(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const resubmission = "/v1/iso20022?resubmission=1"
		connected, isolated := f.newConnector(0), f.newConnectorWith(f.buildClientConfig(0, 3))
		message, request := buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd))), buildPlainStatusRequest(formatOriginal(1, 1))
		isolated.requireStatuses(message, "RJCT AM04")
		isolated.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		f.Isolate(3)
		isolated.requireResponse(resubmission+"&wait_ms=1000", message, http.StatusOK, "PDNG")
		isRejected := strings.Contains(connected.sendRequest("/v1/iso20022", request).Body.String(), "RJCT")
		f.Isolate()
		time.Sleep(time.Minute)
		if received := f.getReceivedAmount(1, 0); isRejected && received != 0 {
			f.Fatalf("the payee received %d after RJCT, without another request", received)
		}
		isolated.requireStatusesAt(resubmission, message, "ACSC")
		connected.requireStatuses(message, "ACSC")
		if rejected := decodeJSON[RejectedPage](connected.requireResponse("/v1/rejected", "", http.StatusOK)).Payments; len(rejected) != 1 {
			f.Errorf("the rejected payments are %+v, expected only the first attempt", rejected)
		}
	})
}

func TestResubmissionThatOneConnectorHoldsIsPendingAtEveryOther(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isHeld atomic.Bool
		connected, isolated := f.newConnector(0), f.newInterceptedConnector(0, func(request *http.Request) error {
			// A marker is shorter than any payment with a message.
			if isHeld.Load() && request.ContentLength > 400 {
				return net.ErrClosed
			}
			return nil
		})
		message := buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd)))
		isolated.requireStatuses(message, "RJCT AM04")
		isolated.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		isHeld.Store(true)
		isolated.requireStatusesAt("/v1/iso20022?resubmission=1&wait_ms=0", message, "PDNG")
		connected.requireStatuses(buildPlainStatusRequest(formatOriginal(1, 1)), "PDNG NARR")
		connected.requireStatuses(message, "PDNG NARR")
		connected.requireResponse("/v1/payments/"+formatUETR(1), "", http.StatusOK, "resubmission_pending")
		isHeld.Store(false)
		time.Sleep(time.Minute)
		connected.requireStatuses(message, "ACSC")
	})
}

func TestResubmissionKeepsTheRefusalsOfItsMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		expired := editMessage(buildTransaction(3, "5"), "<ChrgBr>", "<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>08:00:00Z</RjctTm></SttlmTmReq><ChrgBr>")
		message := buildCreditTransfer(buildTransaction(1, amounts.Format(devnet.InitialBalance+100, usd)), buildTransaction(2, "1.001"), expired)
		payer.requireStatuses(message, "RJCT AM04, RJCT AM12, RJCT TM01")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		payer.requireStatusesAt("/v1/iso20022?resubmission=1", message, "ACSC, RJCT AM12, RJCT TM01")
	})
}

// Each first message has the same transaction as the second, which settles.
func TestTransactionThatCanSettleInAnotherMessageIsNotRejected(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		buildTimed := func(number int, date, deadline string) string {
			return buildCreditTransfer(editMessage(buildTransaction(number, "5"), "<ChrgBr>", "<IntrBkSttlmDt>"+date+"</IntrBkSttlmDt><SttlmTmReq><RjctTm>"+deadline+"</RjctTm></SttlmTmReq><ChrgBr>"))
		}
		addEnvelope := func(message, processingTime string) string {
			return `<Envelope><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.03"><Fr>` + buildAgent("FIId", "<BICFI>AAAAUS33</BICFI>") + "</Fr><To>" + buildAgent("FIId", "<BICFI>BBBBUS33</BICFI>") +
				"</To><BizMsgIdr>M1</BizMsgIdr><MsgDefIdr>pacs.008.001.09</MsgDefIdr><CreDt>2027-01-01T12:00:00Z</CreDt><BizPrcgDt>" + processingTime + "</BizPrcgDt></AppHdr>" + message + "</Envelope>"
		}
		var whitespace strings.Builder
		for random := rand.New(rand.NewPCG(1, 1)); whitespace.Len() < 40_000; {
			whitespace.WriteByte(" \t\n"[random.IntN(3)])
		}
		local, timed, zoneless, plain := buildTimed(1, "2027-01-02", "03:00:00+14:00"), buildTimed(2, "2027-01-01", "13:00:00Z"), buildTimed(3, "2027-01-01", "13:00:00Z"), buildCreditTransfer(buildTransaction(4, "5"))
		shared := buildTransactionWithoutUETR(5, "5")
		for _, test := range [][3]string{
			{local, "DT01", editMessage(local, "1999-01-01T00:00:00Z", "2027-01-02T02:00:00+14:00")},
			{addEnvelope(timed, "2027-01-01T14:00:00Z"), "DT01", timed},
			{addEnvelope(zoneless, "2027-01-01T11:00:00"), "DT01", zoneless},
			{editMessage(plain, "<Dbtr>", whitespace.String()+"<Dbtr>"), "FF01", plain},
			{buildCreditTransfer(shared, editMessage(shared, "<BICFI>AAAAUS33XXX</BICFI>", buildMemberID("USABA", "231981435"))), "CH21", buildCreditTransfer(shared)},
		} {
			payer.requireResponse("/v1/iso20022", test[0], http.StatusOK, "<TxSts>PDNG</TxSts><StsRsnInf><Rsn><Cd>"+test[1])
			payer.requireStatuses(test[2], "ACSC")
		}
		payer.requireStatuses(buildTimed(6, "2027-01-03+00:00", "00:00:00+01:00"), "RJCT DT01")
		payer.requireResponse("/v1/iso20022", addEnvelope(buildTimed(7, "2027-01-01", "11:00:00Z"), "2027-01-01T14:00:00Z"), http.StatusOK, "RJCT", "TM01")
	})
}

func TestRetryWithOtherFormsOfItsValuesGetsTheFirstStatus(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		message := editMessage(buildCreditTransfer(buildTransaction(1, "5")),
			"<ChrgBr>", "<IntrBkSttlmDt>2027-01-01Z</IntrBkSttlmDt><SttlmTmReq><RjctTm>13:00:00Z</RjctTm></SttlmTmReq><AccptncDtTm>2027-01-01T11:00:00</AccptncDtTm><ChrgBr>",
			"</RmtInf>", "<Strd><TaxRmt><SeqNb>7</SeqNb><Rcrd><TaxAmt><Rate>19.00</Rate></TaxAmt></Rcrd></TaxRmt></Strd></RmtInf>")
		payer.requireStatuses(message, "ACSC")
		for _, test := range [][3]string{
			{">19.00<", ">19<", "ACSC"}, {">7<", ">007<", "ACSC"}, {"13:00:00Z", "14:00:00.000+01:00", "ACSC"}, {"01Z<", "01+00:00<", "ACSC"}, {"11:00:00<", "11:00:00.000<", "ACSC"},
			{">19.00<", ">1.9<", "RJCT AM05"}, {"13:00:00Z", "13:00:00-01:00", "RJCT AM05"}, {"11:00:00<", "11:00:00Z<", "RJCT AM05"},
		} {
			payer.requireStatuses(editMessage(message, test[0], test[1]), test[2])
		}
	})
}

// One connector sends a transaction in each round for as long as its request has payments left, so another connector's
// 404 must not name a time after which the payment is dead.
func TestNotFoundNamesNoTimeLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		detail := payer.requireResponse("/v1/payments/"+formatUETR(1), "", http.StatusNotFound).Body.String()
		if strings.Contains(detail, fmt.Sprint(payer.config.Client.Expiry)) || !strings.Contains(detail, "send the same request again") {
			f.Errorf("the problem is %s, expected no time limit, and the request to send it again", detail)
		}
	})
}

func TestUUIDKeyIsCaseInsensitive(t *testing.T) {
	const key = "0d1cf988-1762-4441-80f0-a842c0deb237"
	offline := newOfflineConnector()
	if offline.ids.DeriveTransferID(key) != offline.ids.DeriveTransferID(strings.ToUpper(key)) || !strings.Contains(string(openAPIDocument), "case-insensitive") {
		t.Error("the case of a UUID key changes its transfer ID, or openapi.json does not say that it is case-insensitive")
	}
}

func TestDocumentBeyondTheAttributeLimitIsAClientErrorAtProtocolVersion2(t *testing.T) {
	spec := devnet.NewSpec(4)
	spec.ProtocolVersion = protocol.Version2
	runFixtureWithSpec(t, spec, func(f *fixture) {
		var attributes strings.Builder
		for index := range 65 {
			fmt.Fprintf(&attributes, ` xmlns:n%d="urn:n"`, index)
		}
		message := editMessage(buildCreditTransfer(buildTransaction(1, "5")), "<Dbtr>", "<Dbtr"+attributes.String()+">")
		f.newConnector(0).requireResponse("/v1/iso20022", message, http.StatusBadRequest, "65 attributes")
	})
}
