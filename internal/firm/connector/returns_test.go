package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func buildReturn(returnID, original, amount string) string {
	return buildDocument("pacs.004.001.10", "PmtRtr", buildSettlementContent([]string{fmt.Sprintf(
		`<TxInf><RtrId>%s</RtrId>%s<RtrdIntrBkSttlmAmt Ccy="USD">%s</RtrdIntrBkSttlmAmt><InstdAgt><FinInstnId><BICFI>AAAAUS33</BICFI></FinInstnId></InstdAgt>`+
			`<RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>`, returnID, original, amount)}))
}

func TestReturnsNeverExceedTheirOriginal(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, original := f.newConnector(0), f.newConnector(1), formatOriginal(1, 1)
		payee.requireStatuses(buildReturn("R1", original, "4"), "PDNG AG09")
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "10")), "ACSC")
		time.Sleep(time.Second)
		f.newConnector(2).requireStatuses(buildReturn("R1", original, "4"), "PDNG AG09")
		payee.requireStatuses(buildReturn("R1", formatOriginal(2, 1), "4"), "PDNG AG09")
		payee.requireStatuses(buildReturn("R1", original, "4"), "ACSC")
		f.newConnector(1).requireStatuses(buildReturn("R1", original, "4"), "ACSC")
		payee.requireStatuses(buildReturn("R1", original, "5"), "RJCT AM05")
		payee.requireStatuses(buildReturn("R2", original, "6.01"), "RJCT AM09")
		payee.requireStatuses(buildStatusRequest("pacs.004.001.10", time.Time{}, "<OrgnlTxId>R2</OrgnlTxId>"), "RJCT AM09")

		request := `{"idempotency_key": "r", "debit_account": "F1-0", "credit_account": "F0-0", "currency": "USD", "amount": "6", "remittance": "Closed", "return_of": "` + formatUETR(1) + `"}`
		payee.requireResponse("/v1/payments", strings.Replace(request, "F1-0", "F1-1", 1), http.StatusUnprocessableEntity, "unknown_original")
		first := payee.requireResponse("/v1/payments", request, http.StatusOK)
		f.newConnector(1).requireResponse("/v1/payments", request, http.StatusOK, first.Body.String())
		payee.requireResponse("/v1/payments", request[:strings.Index(request, `, "return_of"`)]+"}", http.StatusConflict)
		payee.requireStatuses(buildReturn("R3", original, "0.01"), "RJCT AM09")
		if received := f.getReceivedAmount(0, 0); received != 0 {
			f.Errorf("the payer received %d, expected 0", received)
		}

		cursor := payer.requireResponse("/v1/iso20022/incoming", "", http.StatusOK, buildReturn("R1", original, "4")).Header().Get(HeaderNextCursor)
		payer.requireResponse("/v1/iso20022/incoming?cursor="+cursor, "", http.StatusOK, "<PmtRtr>", "<OrgnlUETR>"+formatUETR(1), ">6.00<", "Closed")
		payer.requireResponse("/v1/incoming?cursor="+cursor, "", http.StatusOK, `"return_of":"`+formatUETR(1))
		payer.requireResponse("/v1/iso20022/camt.053?account=F0-0", "", http.StatusOK, "<Cd>ICDT</Cd><SubFmlyCd>RRTN<", "<RtrInf><Rsn><Cd>AC04<")
	})
}
