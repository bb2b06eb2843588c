package connector

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestUnderfundedBulkRequestEndsInThreeRounds(t *testing.T) {
	for name, test := range map[string]struct {
		count       int
		hasDeadline bool
	}{"with deadlines": {100, true}, "without": {5000, false}} {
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
				report := f.newConnector(0).requireResponse("/v1/iso20022", buildCreditTransfer(transactions...), http.StatusOK).Body.String()
				if !slices.Equal(listElementTexts(report, "TxSts"), expected) {
					f.Fatalf("the statuses differ from those of the request's order, and %d are PDNG", strings.Count(report, ">PDNG<"))
				}
				heights := make(map[uint64]bool)
				for _, text := range listElementTexts(report, "ClrSysRef") {
					position, _ := identifiers.ParsePosition(text)
					heights[position.Height] = true
				}
				if len(heights) > 3 {
					f.Errorf("the payments have positions in %d blocks, expected at most 3", len(heights))
				}
			})
		})
	}
}
