package iso20022

import (
	"strings"
	"testing"
)

const testReturn = `<?xml version="1.0" encoding="UTF-8"?>
<p:Document xmlns:p="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><p:PmtRtr>
<p:GrpHdr><p:MsgId>M</p:MsgId><p:CreDtTm>2027-01-01T00:00:00Z</p:CreDtTm><p:NbOfTxs>2</p:NbOfTxs><p:CtrlSum>0.3</p:CtrlSum><p:SttlmInf><p:SttlmMtd>CLRG</p:SttlmMtd></p:SttlmInf></p:GrpHdr>
<p:OrgnlGrpInf><p:OrgnlMsgId>O</p:OrgnlMsgId><p:OrgnlMsgNmId>pacs.008.001.02</p:OrgnlMsgNmId></p:OrgnlGrpInf>
<p:TxInf><p:RtrId>R1</p:RtrId><p:OrgnlTxId>T1</p:OrgnlTxId><p:RtrdIntrBkSttlmAmt Ccy="EUR">0.1</p:RtrdIntrBkSttlmAmt></p:TxInf>
<p:TxInf><p:RtrId>R2</p:RtrId><p:OrgnlTxId>T2</p:OrgnlTxId><p:RtrdIntrBkSttlmAmt Ccy="EUR"> 0<!-- -->.<![CDATA[2]]> </p:RtrdIntrBkSttlmAmt>
<p:OrgnlTxRef><p:Dbtr><p:Pty><p:Nm>Payer</p:Nm></p:Pty></p:Dbtr><p:CdtrAgt><p:FinInstnId><p:BIC>BBBBDEFF</p:BIC></p:FinInstnId></p:CdtrAgt></p:OrgnlTxRef></p:TxInf>
</p:PmtRtr></p:Document>`

func TestExtractedReturnKeepsItsReferencesAndReversesTheParties(t *testing.T) {
	message, err := Parse([]byte(testReturn))
	if err != nil || message.Check() != nil {
		t.Fatalf("the message is invalid: %v", err)
	}
	if message, err = Parse(message.Transactions[1].ExtractDocument()); err != nil || message.Check() != nil {
		t.Fatalf("the extracted message is invalid: %v", err)
	}
	extracted := message.Transactions[0]
	if extracted.Amount != "0.2" || extracted.References.TransactionID != "R2" || extracted.Original.References != (References{MessageID: "O", MessageName: "pacs.008.001.02", TransactionID: "T2"}) {
		t.Errorf("the transaction is %+v", extracted)
	}
	if sender, details := extracted.GetSender(), extracted.GetDetails(); sender.Agent.BIC != "BBBBDEFF" || details.Creditor.Name != "Payer" {
		t.Errorf("the sender is %+v and the details are %+v, expected the original's creditor agent and debtor", sender, details)
	}
}

func TestDocumentOutsideTheLimitsIsRefused(t *testing.T) {
	for _, test := range [][3]string{
		{"<p:Document", `<!DOCTYPE d [<!ENTITY e SYSTEM "entity.xml">]><p:Document`, "DOCTYPE"},
		{"R1", "&e;", "entity"},
		{"UTF-8", "ISO-8859-1", "requires UTF-8"},
		{"R1", "\xe9", "UTF-8"},
		{"R1", strings.Repeat("<a>", MaxDepth), "deep"},
		{"R1", strings.Repeat("<a/>", MaxElements), "elements"},
		{"R1", strings.Repeat(" ", MaxDocumentBytes), "bytes"},
		{"</p:PmtRtr>", strings.Repeat("<p:TxInf/>", MaxTransactions) + "</p:PmtRtr>", "transactions"},
		{"0.1<", "0<a/>.1<", "between elements"},
		{`Ccy="EUR"`, strings.Repeat(` a=""`, maxAttributes+1), "attributes"},
		{`Ccy="EUR"`, strings.Repeat(` a=""`, maxEqualsSigns+1), "equals signs"},
		{`Ccy="EUR"`, `><a xmlns="` + strings.Repeat("x", maxNamespaceBytes+1) + `"/`, "namespace"},
		{"</p:Document>", "</p:Document><a/>", "second root"},
		{"</p:Document>", "", "EOF"},
		{"001.09", "001.01", "version"},
		{"pacs.004", "pain.001", "expected pacs.008"},
		{">M<", "><", "MsgId"},
	} {
		if _, err := Parse([]byte(strings.Replace(testReturn, test[0], test[1], 1))); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("with %.40q the error is %v, expected %q", test[1], err, test[2])
		}
	}
}

// FuzzParse checks that each extracted transaction parses to the same content.
func FuzzParse(f *testing.F) {
	f.Add([]byte(testReturn))
	f.Add([]byte(`<Envelope><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><Fr><FIId><FinInstnId/></FIId></Fr><To/><BizMsgIdr>B</BizMsgIdr><MsgDefIdr>pacs.004.001.09</MsgDefIdr><CreDt/></AppHdr>` +
		strings.NewReplacer(`<?xml version="1.0" encoding="UTF-8"?>`, "", "p:", "", ":p", "", "</p:RtrId>", "</RtrId><IntrBkSttlmDt>2027-01-01</IntrBkSttlmDt><SttlmTmReq><FrTm>10:00:00Z</FrTm></SttlmTmReq>").Replace(testReturn) + "</Envelope>"))
	f.Fuzz(func(t *testing.T, data []byte) {
		processMessage(data)
		message, err := Parse(data)
		if err != nil || message.Check() != nil {
			return
		}
		for _, transaction := range message.Transactions {
			if transaction.Check() != nil || !message.Kind.IsPayment() {
				continue
			}
			transaction.GetPeriod()
			(&Entry{Account: "F1-0", CounterAccount: "F0-0", Position: "1-0", Transaction: transaction}).Encode()
			extracted, err := Parse(transaction.ExtractDocument())
			if err != nil || extracted.Check() != nil || extracted.Transactions[0].CheckStored() != nil {
				t.Fatalf("the extracted document is invalid, with error %v: %s", err, transaction.ExtractDocument())
			}
			if copied := extracted.Transactions[0]; copied.ComputeDigest() != transaction.ComputeDigest() || copied.GetDetails() != transaction.GetDetails() {
				t.Fatalf("the extracted transaction differs: %s", transaction.ExtractDocument())
			}
		}
	})
}
