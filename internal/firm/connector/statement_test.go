package connector

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func encodeMovement(t *testing.T, source client.Movement) string {
	document := iso20022.EncodeNotification(newRandomHeader(), []*iso20022.Entry{(&delivery.Movement{Movement: &source}).BuildEntry()})
	validateDocument(t, document)
	return string(document)
}

func TestAmountIsNeverWrittenInTheWrongUnit(t *testing.T) {
	for code, expected := range map[string]string{
		"EUR": `"EUR">12.50<`, "BGN": `"BGN">12.50<`, "CNH": `"CNH">12.50<`, "JPY": `"JPY">1250<`, "KWD": `"KWD">1.250<`, "ZZZ": `"XXX">1250<`,
	} {
		if document := encodeMovement(t, client.Movement{Amount: 1250, Currency: protocol.Currency([]byte(code))}); !strings.Contains(document, expected) {
			t.Errorf("1250 minor units of %s give %s, expected %s", code, document, expected)
		}
	}
	if text := amounts.Format(1250, protocol.Currency([]byte("ZZZ"))); text != "1250 minor units" {
		t.Errorf("1250 minor units of an unknown currency give %q", text)
	}
}

func TestFundingHasItsIDAndReference(t *testing.T) {
	document := encodeMovement(t, client.Movement{Amount: 1, Currency: devnet.Currency, Funding: &client.Funding{ID: protocol.TransferID{0xab}, Reference: []byte("wire 7731")}})
	if !strings.Contains(document, "<TxId>ab"+strings.Repeat("0", 30)+"<") || !strings.Contains(document, "<Ustrd>wire 7731<") {
		t.Errorf("the notification lacks the funding's ID or reference: %s", document)
	}
}

func TestIntradayReportCoversTheDaySoFar(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "5")), "ACSC")
		time.Sleep(5 * time.Second)
		between := time.Now().UTC().Format(time.RFC3339)
		time.Sleep(5 * time.Second)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(2, "2")), "ACSC")
		for query, expectedOpening := range map[string]string{"": "1000000.00", "&from_time=" + between: "999995.00"} {
			payer.requireResponse("/v1/iso20022/camt.052?account=F0-0"+query, "", http.StatusOK, "xsd:camt.052.001.08", "<EndToEndId>E2<",
				`OPBD</Cd></CdOrPrtry></Tp><Amt Ccy="USD">`+expectedOpening, `ITBD</Cd></CdOrPrtry></Tp><Amt Ccy="USD">999993.00<`)
		}
		payer.requireResponse("/v1/iso20022/camt.052?account=F0-5", "", http.StatusOK, "<FrDtTm>2027-01-01T00:00:00.000Z<")
		payer.requireResponse("/v1/iso20022/camt.052?account=F1-0", "", http.StatusBadRequest)
		f.writeFile("token", "token reader "+testToken+" rights=read accounts=F0-5\n")
		f.newConnector(0).requireResponse("/v1/iso20022/camt.052?account=F0-0", "", http.StatusForbidden)
	})
}
