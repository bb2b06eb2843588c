package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func formatUETR(number int) string { return fmt.Sprintf("00000000-0000-4000-8000-%012d", number) }

// buildMessage has a transaction for each number from first on. The arguments of transactionFormat are the number and its UETR.
func buildMessage(name, body, header, transactionFormat string, first, count int) string {
	var message strings.Builder
	fmt.Fprintf(&message, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s><GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm>%s</GrpHdr>`, name, body, header)
	for number := first; number < first+count; number++ {
		fmt.Fprintf(&message, transactionFormat, number, formatUETR(number))
	}
	return message.String() + "</" + body + "></Document>"
}

func buildSettlementHeader(count int) string {
	return fmt.Sprintf("<NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>", count)
}

// buildInstitutionTransfers returns a pacs.009 from firm 0 to firm 1, in Swift's envelope.
func buildInstitutionTransfers(first, count int) string {
	const payer, payee = "<FinInstnId><BICFI>DV00US00</BICFI></FinInstnId>", "<FinInstnId><BICFI>DV01US00</BICFI></FinInstnId>"
	return `<Envelope xmlns="urn:swift:xsd:envelope"><AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><Fr><FIId>` + payer + `</FIId></Fr><To><FIId>` + payee +
		`</FIId></To><BizMsgIdr>M</BizMsgIdr><MsgDefIdr>pacs.009.001.08</MsgDefIdr><CreDt>2027-01-01T00:00:00Z</CreDt></AppHdr>` +
		buildMessage("pacs.009.001.08", "FICdtTrf", buildSettlementHeader(count), `<CdtTrfTxInf><PmtId><EndToEndId>E%d</EndToEndId><TxId>T%[1]d</TxId><UETR>%s</UETR></PmtId>`+
			`<IntrBkSttlmAmt Ccy="USD">0.01</IntrBkSttlmAmt><Dbtr>`+payer+`</Dbtr><DbtrAgt>`+payer+`</DbtrAgt><Cdtr>`+payee+`</Cdtr><RmtInf><Ustrd>Liquidity %[1]d</Ustrd></RmtInf></CdtTrfTxInf>`, first, count) + "</Envelope>"
}

func buildReturns(first, count int) string {
	return buildMessage("pacs.004.001.09", "PmtRtr", buildSettlementHeader(count), `<TxInf><RtrId>R%d</RtrId><OrgnlUETR>%s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="USD">0.01</RtrdIntrBkSttlmAmt>`+
		`<InstdAgt><FinInstnId><BICFI>DV00US00</BICFI></FinInstnId></InstdAgt></TxInf>`, first, count)
}

func readCPUTime(pid int) time.Duration {
	const tickDuration, userTimeIndex = 10 * time.Millisecond, 11
	_, rest, _ := strings.Cut(string(require.Value(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))), ") ")
	fields := strings.Fields(rest)
	return time.Duration(require.Value(strconv.Atoi(fields[userTimeIndex]))+require.Value(strconv.Atoi(fields[userTimeIndex+1]))) * tickDuration
}

// BenchmarkISO20022Routes times one small and one large request of each kind, on a network of four validators with
// the default timing. It fails unless every transaction has its expected answer.
func BenchmarkISO20022Routes(b *testing.B) {
	n := &network{shell: newShell(b)}
	n.checkLogsAtEnd()
	n.runUp("--validators 4 --connectors")
	measure := func(name string, firm int, path, body, marker string, expectedCount int) {
		process, method := n.manifest.Connectors[firm], http.MethodPost
		if body == "" {
			method = http.MethodGet
		}
		startTime, startCPUTime := time.Now(), readCPUTime(process.PID)
		response, err := newConnectorCaller(process).sendRequest(method, "/v1/iso20022"+path, body)
		// A request waits only a few seconds for the reference index.
		for bytes.Contains(response, []byte("still indexing")) {
			response, err = newConnectorCaller(process).sendRequest(method, "/v1/iso20022"+path, body)
		}
		if count := bytes.Count(response, []byte(marker)); count != expectedCount {
			b.Errorf("%s: the response has %q %d times, expected %d; error %v: %.300s", name, marker, count, expectedCount, err, response[max(0, len(response)-300):])
		}
		if name != "" {
			fmt.Printf("%-40s %6d entries %8d ms %6d ms of CPU %4.0f MiB at peak\n", name, expectedCount, time.Since(startTime).Milliseconds(),
				(readCPUTime(process.PID) - startCPUTime).Milliseconds(), readPeakMebibytes(process.PID))
		}
	}
	buildRequests := func(referenceFormat string, first, count int) string {
		return buildMessage("pacs.028.001.03", "FIToFIPmtStsReq", "", "<TxInf><OrgnlGrpInf><OrgnlMsgId>M</OrgnlMsgId><OrgnlMsgNmId>pacs.009.001.08</OrgnlMsgNmId></OrgnlGrpInf>"+referenceFormat+"</TxInf>", first, count)
	}
	const settled, byUETR, byTransactionID = "<TxSts>ACSC<", "<OrgnlUETR>%[2]s</OrgnlUETR>", "<OrgnlTxId>T%[1]d</OrgnlTxId>"
	const entryCount = 100_000
	first := 0
	for _, count := range []int{1, iso20022.MaxTransactions} {
		message := buildInstitutionTransfers(first, count)
		measure("pacs.009 in an envelope", 0, "", message, settled, count)
		measure("its retry", 0, "", message, settled, count)
		measure("pacs.028 by UETR", 0, "", buildRequests(byUETR, first, count), settled, count)
		measure("pacs.028 by TxId", 0, "", buildRequests(byTransactionID, first, count), settled, count)
		measure("pacs.028 of the payee", 1, "", buildRequests(byUETR, first, count), settled, count)
		measure("pacs.028 of unknown payments", 0, "", buildRequests(byUETR, entryCount, count), "<Cd>AG09<", count)
		measure("camt.052", 0, "/camt.052?account=F0-0", "", "<SubFmlyCd>FICT<", first+count)
		measure("pacs.004", 1, "", buildReturns(first, count), settled, count)
		first += count
	}
	padded := strings.Replace(buildInstitutionTransfers(first, iso20022.MaxTransactions), "</GrpHdr>", "<!--"+strings.Repeat("x", 2e6)+"--></GrpHdr>", 1)
	measure("pacs.009 with a group header of 2 MB", 0, "", padded, settled, iso20022.MaxTransactions)
	for first += iso20022.MaxTransactions; first < entryCount; first += iso20022.MaxTransactions {
		count := min(iso20022.MaxTransactions, entryCount-first)
		measure("", 0, "", buildInstitutionTransfers(first, count), settled, count)
	}
	measure("camt.052", 0, "/camt.052?account=F0-0", "", "<SubFmlyCd>FICT<", entryCount)
	measure("camt.054", 1, "/camt.054?limit=1000", "", "<Ntry>", 1000)
	// Without a UETR, only the payer's agent tells a received payment from one that the payee has yet to send.
	const payerAgent = "<OrgnlTxRef><DbtrAgt><FinInstnId><BICFI>DV00US00</BICFI></FinInstnId></DbtrAgt></OrgnlTxRef>"
	measure("pacs.028 by TxId, without an index", 1, "", buildRequests(byTransactionID+payerAgent, 0, 1), settled, 1)
}
