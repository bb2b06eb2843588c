package connector

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestUnderfundedBulkRequestSharesTransactionsAndKeepsItsOrder(t *testing.T) {
	for name, test := range map[string]struct {
		count, maxBlockCount int
		hasDeadline          bool
	}{"with deadlines": {100, 3, true}, "without": {5000, 3, false}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var transactions, expected []string
				for index, balance := 0, devnet.InitialBalance; index < test.count; index++ {
					// The amounts sum to five times the balance, and the last one fits what the others leave.
					amount := devnet.InitialBalance*5/protocol.Amount(test.count) + protocol.Amount(index%7)
					if index == test.count-1 {
						amount = 1
					}
					transaction := buildTransaction(index, amounts.Format(amount, usd))
					if test.hasDeadline {
						deadline := time.Now().Add(time.Hour + time.Duration(index)*time.Second).UTC().Format("15:04:05Z")
						transaction = strings.Replace(transaction, "<ChrgBr>", fmt.Sprintf("<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>%s</RjctTm></SttlmTmReq><ChrgBr>", deadline), 1)
					}
					if transactions = append(transactions, transaction); amount <= balance {
						expected, balance = append(expected, "ACSC"), balance-amount
					} else {
						expected = append(expected, "RJCT")
					}
				}
				payer, report := f.newConnector(0), ">PDNG<"
				for range 4 {
					if strings.Contains(report, ">PDNG<") {
						report = payer.requireResponse("/v1/iso20022?wait_ms=60000", buildCreditTransfer(transactions...), http.StatusOK).Body.String()
					}
				}
				if !slices.Equal(listElementTexts(report, "TxSts"), expected) {
					f.Fatalf("the statuses differ from those of the request's order, and %d are PDNG", strings.Count(report, ">PDNG<"))
				}
				heights := make(map[uint64]bool)
				for _, text := range listElementTexts(report, "ClrSysRef") {
					position, _ := identifiers.ParsePosition(text)
					heights[position.Height] = true
				}
				if len(heights) > test.maxBlockCount {
					f.Errorf("the payments have positions in %d blocks, expected at most %d", len(heights), test.maxBlockCount)
				}
			})
		})
	}
}

func TestOrderHoldsIfFundsArriveAfterTheBalanceWasRead(t *testing.T) {
	runFixture(t, func(f *fixture) {
		original := decodeJSON[PaymentResponse](f.newConnector(1).requireResponse("/v1/payments", strings.Replace(buildPayment("in", "F0-1", "5"), `"debit_account": "F0-1"`, `"debit_account": "F1-1"`, 1), http.StatusOK))
		time.Sleep(time.Second)
		var isFunded atomic.Bool
		payer := f.newInterceptedConnector(0, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/proof") {
				time.Sleep(8 * time.Second)
			} else if strings.HasSuffix(request.URL.Path, "/transactions") && !isFunded.Swap(true) {
				require.Value(f.newClient(0).Send(f.Context(), protocol.Transfer{ID: client.NewTransferID(), Debit: protocol.NewAccountID(0, 2), Credit: protocol.NewAccountID(0, 1), Currency: usd, Amount: 100}))
			}
			return nil
		})
		// The second payment needs all of the funds, with those that arrive.
		first := strings.Replace(buildPayment("first", "F1-1", "5"), "{", `{"return_of": "`+original.TransferID.String()+`",`, 1)
		payer.requireBatchOutcomes("settled, rejected", first, buildPayment("second", "F1-1", amounts.Format(devnet.InitialBalance+600, usd)))
	})
}

func TestPaymentsWithDeadlinesKeepTheOrderOfEachAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		// One transaction holds the payments of one account, but not those of two.
		const accountCount, countPerAccount = 20, 70
		var transactions []string
		for index := range accountCount * countPerAccount {
			transactions = append(transactions, strings.NewReplacer(
				"<BICFI>AAAAUS33XXX</BICFI>", fmt.Sprintf("<Othr><Id>F0-%d</Id></Othr>", index/countPerAccount),
				"<ChrgBr>", "<IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>17:00:00Z</RjctTm></SttlmTmReq><ChrgBr>",
			).Replace(buildTransaction(index, amounts.Format(devnet.InitialBalance/10, usd))))
		}
		statuses := listElementTexts(f.newConnector(0).requireResponse("/v1/iso20022", buildCreditTransfer(transactions...), http.StatusOK).Body.String(), "TxSts")
		expected := slices.Concat(slices.Repeat([]string{"ACSC"}, 10), slices.Repeat([]string{"RJCT"}, countPerAccount-10))
		for account := range accountCount {
			if actual := statuses[account*countPerAccount:][:countPerAccount]; !slices.Equal(actual, expected) {
				f.Errorf("account %d has the statuses %v, expected ACSC for only the first 10", account, actual)
			}
		}
	})
}
