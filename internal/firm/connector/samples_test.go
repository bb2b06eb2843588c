package connector

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022/schematest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func readSample(t *testing.T, name string) string {
	data, err := os.ReadFile(filepath.Join(schematest.Directory, "samples", name))
	if err != nil {
		t.Skipf("the ISO 20022 samples are absent: %v", err)
	}
	return string(data)
}

// fundSampleSenders gives each sender of the samples 10 million USD.
func (f *fixture) fundSampleSenders() {
	for _, account := range []protocol.AccountID{protocol.NewAccountID(0, 0), protocol.NewAccountID(1, 0), protocol.NewAccountID(2, 1)} {
		var transfers []protocol.Transfer
		for number := range uint64(9) {
			debit := protocol.NewAccountID(account.Firm(), 10+number)
			transfers = append(transfers, protocol.Transfer{ID: client.NewTransferID(), Debit: debit, Credit: account, Currency: devnet.Currency, Amount: devnet.InitialBalance})
		}
		ledger := f.newClient(account.Firm())
		require.Value(ledger.Submit(f.Context(), []*protocol.Transaction{require.Value(ledger.Sign(transfers...))}, nil))
	}
}

// newSampleConnector returns the connector of the firm of a sample's InstgAgt or InstdAgt.
func (f *fixture) newSampleConnector(sample, agent string) *testConnector {
	routingNumber := regexp.MustCompile(`(?s)<` + agent + `>.*?<MmbId>([0-9]+)`).FindStringSubmatch(sample)[1]
	firmsByRoutingNumber := map[string]protocol.FirmID{"011104238": 0, "231981435": 0, "021040078": 1, "091036164": 2, "021307481": 2}
	return f.newConnector(firmsByRoutingNumber[routingNumber])
}

func TestEverySampleGetsItsAnswerOnAFreshLedger(t *testing.T) {
	paths := require.Value(filepath.Glob(filepath.Join(schematest.Directory, "samples", "*.xml")))
	if len(paths) == 0 {
		t.Skipf("the ISO 20022 samples are absent from %s", schematest.Directory)
	}
	for _, path := range paths {
		name, expected := filepath.Base(path), "ACSC"
		if strings.HasPrefix(name, "CustomerCreditTransfer_Scenario2_") {
			expected = "PDNG RC04" // Its instructed agent's routing number has a wrong check digit.
		} else if !strings.HasSuffix(name, "pacs.008.xml") {
			expected = "PDNG AG09" // A fresh ledger lacks the original.
		}
		t.Run(name, func(t *testing.T) {
			sample := readSample(t, name)
			runFixture(t, func(f *fixture) {
				f.fundSampleSenders()
				for range 2 {
					f.newSampleConnector(sample, "InstgAgt").requireStatuses(sample, expected)
				}
				if expected != "ACSC" {
					return
				}
				payee := f.newSampleConnector(sample, "InstdAgt")
				payments := payee.listIncomingPayments()
				if last := payments[len(payments)-1]; last.Message != sample || len(payments)%9 != 1 {
					f.Errorf("the last of %d incoming payments is %+v, expected the sample, once", len(payments), last)
				}
				payee.requireResponse("/v1/iso20022/camt.054", "", http.StatusOK, "<UETR>8a562c67-")
			})
		})
	}
}

func TestSamplesThatFollowAPayment(t *testing.T) {
	for _, steps := range [][][2]string{
		{
			{"CustomerCreditTransfer_Scenario1_Step1_pacs.008", "ACSC"}, {"CustomerCreditTransfer_Scenario3_Step2_pacs.028", "ACSC"},
			{"MessageRetrieval_Scenario1_Step2_pacs.008", "ACSC"}, {"MessageReject_Scenario2_Step1_pacs.008", "RJCT AM05"},
			// The last return has the payment's UETR, but another EndToEndId.
			{"PaymentReturn_Scenario1_Step4_pacs.004", "ACSC"}, {"PaymentReturn_Scenario4_Step2_pacs.004", "PDNG AG09"},
		},
		{
			{"PaymentReturn_Scenario4_Step1_pacs.008", "ACSC"}, {"CustomerCreditTransfer_Scenario3_Step2_pacs.028", "AM05"},
			{"PaymentReturn_Scenario4_Step2_pacs.004", "ACSC"}, {"PaymentReturn_Scenario4_Step2_pacs.004", "ACSC"},
		},
	} {
		t.Run(steps[0][0], func(t *testing.T) {
			readSample(t, steps[0][0]+".xml")
			runFixture(t, func(f *fixture) {
				f.fundSampleSenders()
				for _, step := range steps {
					sample := readSample(f.T, step[0]+".xml")
					f.newSampleConnector(sample, "InstgAgt").requireStatuses(sample, step[1])
					time.Sleep(time.Second)
				}
				if payments := f.newConnector(0).listIncomingPayments(); len(payments) != 10 || !strings.Contains(payments[9].Message, "pacs.004.001.10") {
					f.Errorf("the payer has the incoming payments %+v, expected its funds and one return", payments)
				}
			})
		})
	}
}
