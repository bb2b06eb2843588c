package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

// buildInstitutionTransfer returns a pacs.009 of 7 USD from AAAAUS33. creditor has the elements from Cdtr on.
func buildInstitutionTransfer(number int, creditor string) string {
	return buildDocument("pacs.009.001.09", "FICdtTrf", buildSettlementContent([]string{fmt.Sprintf(
		`<CdtTrfTxInf><PmtId><EndToEndId>E%d</EndToEndId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="USD">7</IntrBkSttlmAmt>%s%s</CdtTrfTxInf>`,
		number, formatUETR(number), buildAgent("Dbtr", "<BICFI>AAAAUS33</BICFI>"), creditor)}))
}

func TestInstitutionTransferIsDeliveredReportedAndReturned(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		underlying := `<UndrlygCstmrCdtTrf><Dbtr><Nm>Customer</Nm></Dbtr>` + buildAgent("DbtrAgt", "<BICFI>ZZZZUS33</BICFI>") + buildAgent("CdtrAgt", "<BICFI>CCCCUS33</BICFI>") +
			`<Cdtr/><RmtInf><Ustrd>Invoice 9</Ustrd></RmtInf></UndrlygCstmrCdtTrf>`
		message := buildInstitutionTransfer(1, buildAgent("Cdtr", "<BICFI>BBBBUS33</BICFI>")+underlying)
		validateDocument(f.T, []byte(message))
		payer.requireStatuses(message, "ACSC")
		f.newConnector(0).requireStatuses(message, "ACSC")
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "7")), "RJCT AM05")
		payer.requireStatuses(buildStatusRequest("pacs.009.001.09", time.Time{}, formatOriginal(1, 1)), "ACSC")
		// A cover has the UETR of its pacs.008, which has not settled here.
		payer.requireStatuses(buildStatusRequest("pacs.008.001.09", time.Time{}, formatOriginal(1, 1)), "AM05")
		if incoming := payee.listIncomingPayments(); len(incoming) != 1 || incoming[0].Message != message || incoming[0].Debtor.Name != "AAAAUS33" {
			f.Errorf("the payee has %+v, expected the message", incoming)
		}
		payee.requireStatuses(buildStatusRequest("pacs.009.001.09", time.Time{}, formatOriginal(1, 1)), "ACSC")
		payee.requireResponse("/v1/iso20022/camt.054", "", http.StatusOK, "<Dbtr><Agt><FinInstnId><BICFI>AAAAUS33<", "Invoice 9", "<SubFmlyCd>FICT<")
		payee.requireStatuses(buildReturn("R1", "<OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>pacs.009.001.09</OrgnlMsgNmId></OrgnlGrpInf>"+formatOriginal(1, 1), "3"), "ACSC")
		f.requireReceivedAmounts(400, 0)

		toOwnAccount := buildInstitutionTransfer(2, buildAgent("Cdtr", "<BICFI>AAAAUS33</BICFI>")+"<CdtrAcct><Id><Othr><Id>F0-9</Id></Othr></Id></CdtrAcct>")
		payer.requireStatuses(strings.Replace(toOwnAccount, "F0-9", "F2-0", 1), "PDNG RC04")
		payer.requireStatuses(toOwnAccount, "ACSC")
		if received := f.getReceivedAmount(0, 9); received != 700 {
			f.Errorf("F0-9 received %d, expected 700", received)
		}
	})
}
