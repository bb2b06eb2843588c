package iso20022

import (
	"runtime"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

// processMessage does all that the connector does with a message before it pays.
func processMessage(data []byte) {
	message, err := Parse(data)
	if err != nil {
		return
	}
	report, statuses := NewStatusReport(message), []TransactionStatus(nil)
	for _, transaction := range message.Transactions {
		transaction.ComputeDigest()
		if statuses = append(statuses, transaction.NewStatus()); message.Check() == nil && transaction.Check() == nil {
			transaction.ExtractDocument()
		}
	}
	report.EncodeStatuses(Header{MessageID: "M"}, statuses)
}

func buildLargeReturn(headerContent string, transactionCount int) string {
	const transaction = `<TxInf><RtrId>R</RtrId><RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt></TxInf>`
	return strings.NewReplacer("COUNT", "5000", "HEADER", headerContent).Replace(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr><GrpHdr><MsgId>M</MsgId>`+
		`<CreDtTm>2027-01-01T00:00:00Z</CreDtTm><NbOfTxs>COUNT</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>HEADER</GrpHdr>`) +
		strings.Repeat(transaction, transactionCount) + "</PmtRtr></Document>"
}

// Allocation stands for work here, because it does not depend on the machine's load.
func TestWorkIsBoundedByTheSizeOfTheDocument(t *testing.T) {
	const maxExpansion = 32
	text := strings.Repeat("x", 2<<20)
	for name, document := range map[string]string{
		"attributes of one element":   buildLargeReturn("<a"+strings.Repeat(` a=""`, 800_000)+"/>", 1),
		"attributes of many elements": buildLargeReturn(strings.Repeat("<a"+strings.Repeat(` a=""`, maxAttributes)+"/>", 12_000), 1),
		"namespace declarations":      buildLargeReturn(strings.Repeat("<a"+strings.Repeat(` xmlns:a="b"`, maxAttributes)+"/>", 5000), 1),
		"empty elements":              buildLargeReturn(strings.Repeat("<a/>", MaxElements-10)+"<!--"+text+"-->", 1),
		"comment in the header":       buildLargeReturn("<!--"+text+"-->", MaxTransactions),
		"text in the header":          buildLargeReturn("<InstdAgt><FinInstnId><Othr><Id>F1-1</Id><Issr>"+text+"</Issr></Othr></FinInstnId></InstdAgt>", MaxTransactions),
		"elements in the header":      buildLargeReturn("<PmtTpInf>"+strings.Repeat("<SvcLvl><Cd>SEPA</Cd></SvcLvl>", 70_000)+"</PmtTpInf>", MaxTransactions),
	} {
		data := []byte(document)
		byteCount := measureAllocatedBytes(func() { processMessage(data) })
		t.Logf("%s: %d bytes allocate %d", name, len(data), byteCount)
		if byteCount > maxExpansion*len(data) {
			t.Errorf("%s: %d bytes allocate %d, expected at most %d times as many", name, len(data), byteCount, maxExpansion)
		}
	}
}

func TestAnswerDoesNotHoldTheRequestsMemory(t *testing.T) {
	padding := strings.Repeat(" ", 1<<19)
	document := strings.NewReplacer("<MsgId>M", "<MsgId>M"+padding, "<RtrId>R</RtrId>", "<RtrId>R"+padding+"</RtrId><OrgnlEndToEndId>E"+padding+"E</OrgnlEndToEndId>"+
		"<InstdAgt><FinInstnId><BICFI>A"+padding+"A</BICFI></FinInstnId></InstdAgt>").Replace(buildLargeReturn("", 1))
	data := []byte(`<E><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><Fr><OrgId><Id><OrgId>` + strings.Repeat("<Othr><Id>1</Id></Othr>", 20_000) +
		"</OrgId></Id></OrgId></Fr></AppHdr>" + document + "</E>")
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	message := require.Value(Parse(data))
	report, status := NewStatusReport(message), message.Transactions[0].NewStatus()
	runtime.GC()
	runtime.ReadMemStats(&after)
	if heldBytes := int64(after.HeapAlloc) - int64(before.HeapAlloc); heldBytes > int64(len(padding))/2 {
		t.Errorf("the report and the status hold %d bytes, expected under %d", heldBytes, len(padding)/2)
	}
	runtime.KeepAlive([]any{data, report, status})
}
