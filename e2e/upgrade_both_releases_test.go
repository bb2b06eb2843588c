package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var previousReleaseDirectory = flag.String("previous-release", "", "absolute path of the output of scripts/build-previous-release, which enables the tests with both releases")

// bothReleases is a network that the previous release created. Index 0 of a pair is that release, and 1 is this one.
type bothReleases struct {
	*network
	programs [2]string
	// payers are connectors of firm 0, and payees of firm 1.
	payers, payees [2]*connectorCaller
}

func startBothReleases(t *testing.T) *bothReleases {
	if *previousReleaseDirectory == "" {
		t.Skip("-previous-release is not set")
	}
	b := &bothReleases{network: &network{shell: newShell(t)}, programs: [2]string{filepath.Join(*previousReleaseDirectory, "dovetail"), *binary}}
	b.checkLogsAtEnd()
	b.upBinary = b.programs[0]
	b.runUp("--validators 7 --connectors " + fastTiming)
	ports := reserveAddresses(t, 2)
	ports.Release()
	for firm, callers := range []*[2]*connectorCaller{&b.payers, &b.payees} {
		previous := b.manifest.Connectors[firm]
		b.startProcess(fmt.Sprint("connector-", firm), *binary, "connector", "--devnet", b.getPath("net"), "--firm", fmt.Sprint(firm), "--listen", ports.Addresses[firm])
		*callers = [2]*connectorCaller{newConnectorCaller(previous), newConnectorCaller(devnet.ManifestConnector{URL: "http://" + ports.Addresses[firm], TokenFile: previous.TokenFile})}
	}
	return b
}

// runDuringUpgrade calls work with increasing numbers on workerCount goroutines, while the validators are upgraded
// one at a time. It returns the number of calls, which is at least minCount.
func (b *bothReleases) runDuringUpgrade(workerCount, minCount int, work func(number int)) int {
	var workers sync.WaitGroup
	var count atomic.Int64
	var isUpgraded atomic.Bool
	defer workers.Wait()
	defer isUpgraded.Store(true)
	for range workerCount {
		workers.Go(func() {
			for !b.Failed() && (!isUpgraded.Load() || count.Load() < int64(minCount)) {
				work(int(count.Add(1)))
			}
		})
	}
	for id := range b.manifest.Validators {
		b.replaceRelease(id, *binary)
		b.waitUntilVoting(id)
	}
	isUpgraded.Store(true)
	workers.Wait()
	return int(count.Load())
}

// requireFirstOutcome gives a request to both releases, at once or in either order as number selects, and then to
// each again. getOutcome must return the same every time.
func requireFirstOutcome(t testing.TB, number int, getOutcome func(release int) string) {
	var outcomes [4]string
	first := number % 2
	var concurrent sync.WaitGroup
	if concurrent.Go(func() { outcomes[0] = getOutcome(first) }); number%4 < 2 {
		concurrent.Wait()
	}
	outcomes[1] = getOutcome(1 - first)
	concurrent.Wait()
	outcomes[2], outcomes[3] = getOutcome(first), getOutcome(1-first)
	if len(slices.Compact(slices.Clone(outcomes[:]))) > 1 {
		t.Errorf("request %d has the outcomes %q, starting with release %d", number, outcomes, first)
	}
}

var settledPattern = regexp.MustCompile(`"status":"settled".*("position":\{.*?\})|<TxSts>ACSC</TxSts>.*<ClrSysRef>(.*?)</ClrSysRef>`)

// settleRequest repeats a request until it has settled, and returns its position. It fails on any other final answer,
// except that a return is repeated while the connector's validator lacks the original.
func settleRequest(t testing.TB, caller *connectorCaller, path, body string) (position string) {
	waitUntil(t, func() error {
		data, err := caller.sendRequest(http.MethodPost, path+"?wait_ms=2000", body)
		if match := settledPattern.FindSubmatch(data); match != nil {
			position = string(match[1]) + string(match[2])
			return nil
		}
		if text := string(data); regexp.MustCompile(`RJCT|"refused"|"rejected"|"title"`).MatchString(text) && !regexp.MustCompile(`AG09|unknown_original`).MatchString(text) {
			t.Errorf("%s answers %s to %s", caller.url, data, body)
			return nil
		}
		return fmt.Errorf("%s answers %s, with the error %w", caller.url, data, err)
	})
	return position
}

func buildISODocument(name, root, transaction string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s><GrpHdr><MsgId>M1</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>`+
		`<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>%s</%[2]s></Document>`, name, root, transaction)
}

// buildISOPair returns a pacs.008 of 3 cents and a pacs.004 of 1. Their keys are each kind that number can select.
func buildISOPair(number int) (payment, paymentReturn string) {
	const payerAgent, payeeAgent = "<FinInstnId><BICFI>DV00US00</BICFI></FinInstnId>", "<FinInstnId><BICFI>DV01US00</BICFI></FinInstnId>"
	uetr := fmt.Sprintf("00000000-0000-4000-8000-%012d", number)
	original, key := fmt.Sprintf("<OrgnlEndToEndId>E%d</OrgnlEndToEndId>", number), ""
	switch number / 4 % 3 {
	case 0:
		key, original = "<UETR>"+uetr+"</UETR>", original+"<OrgnlUETR>"+uetr+"</OrgnlUETR>"
	case 1:
		key, original = fmt.Sprintf("<TxId>T%d</TxId>", number), fmt.Sprintf("%s<OrgnlTxId>T%d</OrgnlTxId>", original, number)
	case 2:
		original = "<OrgnlGrpInf><OrgnlMsgId>M1</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.09</OrgnlMsgNmId></OrgnlGrpInf>" + original
	}
	if number/12%2 == 0 {
		original = fmt.Sprintf("<RtrId>R%d</RtrId>%s", number, original)
	}
	payment = buildISODocument("pacs.008.001.09", "FIToFICstmrCdtTrf", fmt.Sprintf(`<CdtTrfTxInf><PmtId><EndToEndId>E%d</EndToEndId>%s</PmtId>`+
		`<IntrBkSttlmAmt Ccy="USD">0.03</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Payer</Nm></Dbtr><DbtrAgt>%s</DbtrAgt><CdtrAgt>%s</CdtrAgt><Cdtr><Nm>Payee</Nm></Cdtr></CdtTrfTxInf>`,
		number, key, payerAgent, payeeAgent))
	return payment, buildISODocument("pacs.004.001.10", "PmtRtr", fmt.Sprintf(`<TxInf>%s<RtrdIntrBkSttlmAmt Ccy="USD">0.01</RtrdIntrBkSttlmAmt>`+
		`<InstgAgt>%s</InstgAgt><InstdAgt>%s</InstdAgt><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf>`, original, payeeAgent, payerAgent))
}

func (b *bothReleases) requireReceived(account protocol.AccountID, expected int) {
	b.waitForHeight(b.getStatus(b.urls[0]).Height+4, b.urls[0])
	if received := int(b.getBalance(b.urls[0], account) - devnet.InitialBalance); received != expected {
		b.Errorf("%s has received %d, expected %d", account, received, expected)
	}
}

func TestConnectorsOfBothReleasesPayOnce(t *testing.T) {
	t.Parallel()
	b := startBothReleases(t)
	count := b.runDuringUpgrade(24, 48, func(number int) {
		key := fmt.Sprint("key-", number)
		if number/4%2 == 0 {
			key = fmt.Sprintf("00000000-0000-4000-9000-%012d", number)
		}
		requireFirstOutcome(t, number, func(release int) string {
			return settleRequest(t, b.payers[release], "/v1/payments", buildConnectorPayment(key))
		})
		payment, paymentReturn := buildISOPair(number)
		requireFirstOutcome(t, number, func(release int) string { return settleRequest(t, b.payers[release], "/v1/iso20022", payment) })
		requireFirstOutcome(t, number, func(release int) string { return settleRequest(t, b.payees[release], "/v1/iso20022", paymentReturn) })
	})
	t.Logf("sent %d of each kind", count)
	b.requireReceived(protocol.NewAccountID(1, 1), count)
	b.requireReceived(protocol.NewAccountID(1, 0), 2*count)
}

var rowOutcomePattern = regexp.MustCompile(`"id":"[^"]*"|"status":"[^"]*"|"position":\{.*?\}`)

// settleFile repeats a payment file with one release until every row has settled, and returns the IDs and positions.
// Concurrent runs of a batch may refuse each other.
func (b *bothReleases) settleFile(release int, flags string, isEncrypted bool) (outcomes string) {
	waitUntil(b, func() error {
		command := b.buildCommand("transfer send --devnet net --json %s", flags)
		if !isEncrypted {
			command.Args = append(command.Args, "--plaintext-references")
		}
		var errorOutput bytes.Buffer
		command.Path, command.Stderr = b.programs[release], &errorOutput
		output, err := command.Output()
		// Status 6 means that an earlier run has paid every row.
		if status := command.ProcessState.ExitCode(); status != 0 && status != 6 {
			return fmt.Errorf("release %d with %s: %w: %s", release, flags, err, &errorOutput)
		}
		outcomes = strings.Join(rowOutcomePattern.FindAllString(string(output), -1), " ")
		return nil
	})
	return outcomes
}

func TestPaymentFilesOfBothReleasesPayOnce(t *testing.T) {
	t.Parallel()
	const rowCount = 5
	b := startBothReleases(t)
	count := b.runDuringUpgrade(8, 24, func(number int) {
		// Files have UUIDs, a firm's own IDs, or none. Without IDs, all rows are equal.
		header, batchFlags := "debit_account,credit_account,currency,amount_minor,reference", fmt.Sprintf("--batch payroll-%d --batch-dir batches", number)
		idFormat := []string{fmt.Sprintf(",00000000-0000-4000-8000-%06d%%06d", number), ",employee-%d", ""}[number/4%3]
		lines := []string{header + ",id"}
		if idFormat == "" {
			lines[0] = header
		} else if number/4%3 == 0 {
			batchFlags = ""
		}
		for row := range rowCount {
			lines = append(lines, fmt.Sprintf("F2-1,F3-1,USD,1,Salary %d", number))
			if idFormat != "" {
				lines[row+1] += fmt.Sprintf(idFormat, row)
			}
		}
		path := b.getPath("file-%d.csv", number)
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
		requireFirstOutcome(t, number, func(release int) string {
			outcomes := b.settleFile(release, fmt.Sprintf("--file %s %s", path, batchFlags), number/12%2 == 0)
			if strings.Count(outcomes, `"settled"`) != rowCount {
				t.Errorf("file %d has the outcomes %s with release %d", number, outcomes, release)
			}
			return outcomes
		})
	})
	t.Logf("sent %d files", count)
	b.requireReceived(protocol.NewAccountID(3, 1), rowCount*count)
}
