package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// An operation runs maxSampleCount times, or fewer if samplingTime ends first.
	maxSampleCount = 200
	samplingTime   = 500 * time.Millisecond
	startCount     = 3
	rangeBlocks    = 20
	fileRowCount   = 10_000
)

// operation is a URL path or a command line. Its output must contain expected. Both may have placeholders.
type operation struct{ name, template, expected string }

var routeOperations = []operation{
	{"status", "/v1/status", "block_hash"},
	{"transfer", "/v1/transfers/{firm}/{id}", `"amount":"{amount}"`},
	{"receipt", "/v1/transfers/{firm}/{id}/receipt", "{id}"},
	{"receipt, among 2,000 consecutive transfers", "/v1/transfers/{nearby_key}/receipt", "salt"},
	{"account", "/v1/accounts/{account}", "balance"},
	{"statement of a random account, 20 blocks by height", "/v1/accounts/{other_account}/statement?from_height={start}&to_height={height}", "closing_balance"},
	{"statement of a random account, all history", "/v1/accounts/{other_account}/statement", "closing_balance"},
	{"statement of a payer, 20 blocks by height", "/v1/accounts/{account}/statement?from_height={start}&to_height={height}", "{id}"},
	{"statement of a payer, 2 s by time, CSV", "/v1/accounts/{account}/statement?from_time={start_time}&to_time={end_time}&format=csv", "{id}"},
	{"statement of the busiest account, all history", "/v1/accounts/F0-0/statement", "closing_balance"},
	{"statement of the busiest account, all history, CSV", "/v1/accounts/F0-0/statement?format=csv", "closing_balance"},
	{"feed page of up to 1,000, random firm and height", "/v1/firms/{other_firm}/feed?from_height={height}", "movements"},
	{"transfer by position", "/v1/blocks/{height}/entries/{index}", "{id}"},
	{"proof for a return", "/v1/transfers/{firm}/{id}/proof", "{id}"},
	{"returned amount", "/v1/transfers/{firm}/{id}/returned", "amount"},
	{"accounts, up to 1,000", "/v1/firms/{other_firm}/accounts", "balance"},
	{"rejections", "/v1/firms/{other_firm}/rejections", "has_more"},
	{"report of a payer's firm, 20 blocks", "/v1/firms/{firm}/report?from_height={start}&to_height={height}", "{account}"},
	{"governance history", "/v1/governance/history", "has_more"},
	{"rounds, up to 100", "/v1/rounds?from={height}", `"height":{height},`},
	{"versions", "/v1/versions", "releases"},
	{"block", "/v1/blocks/{height}", `"height":{height},`},
	{"blocks, up to 100", "/v1/blocks?from={height}", `"height":{height},`},
	{"snapshot", "/v1/epochs/0/snapshot", "validators"},
	{"handoffs", "/v1/handoffs", "handoffs"},
	{"genesis", "/v1/genesis", "parameters"},
	{"registry", "/v1/registry", "firms"},
	{"diagnosis", "/v1/diagnosis", "state"},
	{"evidence", "/v1/evidence", "evidence"},
	{"OpenAPI document", "/v1/openapi.json", "paths"},
	{"health", "/healthz", "ok"},
	{"readiness", "/readyz", "ok"},
	{"metrics", "/metrics", "dovetail_"},
}

var submitOperations = []operation{
	{"sign and submit a settled transfer again", "{number}", "settled at {height}."},
	{"sign and submit a new transfer, until final", "new", "settled at"},
}

var commandOperations = []operation{
	{"`status`", "status", "reachable"},
	{"`account get`", "account get {account}", "{account}"},
	{"`account statement`, a payer, 20 blocks", "account statement {account} --from-height {start} --to-height {height}", "{id}"},
	{"`transfer get`", "transfer get --firm {firm} {id}", "settled"},
	{"`transfer receipt`", "transfer receipt --firm {firm} --out {scratch}/{sample}.json {id}", "settled"},
	{"`verify receipt`", "verify receipt {scratch}/0.json", "is valid"},
	{"`transfer feed`, firm 30, all history", "transfer feed --json --firm 30", "\"F30-"},
	{"`verify`, all history", "verify --json", `"valid":true`},
	{"`transfer send`, a settled ID", "transfer send --id {id} --from {account} --to {payee} --currency USD --amount {amount} --reference {reference} --plaintext-references", "settled at height {height},"},
	{"`transfer send`", "transfer send --from {account} --to {payee} --currency USD --amount 1", "settled at"},
	{"`transfer send --file`, 10,000 rows", "transfer send --file {scratch}/payments.csv --batch {scratch}-{sample} --batch-dir {scratch}", "10000 settled"},
}

type measurement struct {
	*options
	ledger           *client.Client
	manifest         devnet.Manifest
	network          protocol.Network
	random           *rand.Rand
	scratchDirectory string
}

// measureLedger prints a Markdown table. The operations that send transfers come last, and stay in the ledger.
func measureLedger(ctx context.Context, o *options) error {
	printHeader()
	var network *cluster.Cluster
	var durations []time.Duration
	m := &measurement{options: o, random: rand.New(rand.NewPCG(o.seed, 0))}
	httpClient := client.NewHTTPClient(nil)
	defer httpClient.CloseIdleConnections()
	var err error
	for index := range startCount {
		start := time.Now()
		if network, err = cluster.Start(o.directory, o.executable, buildSpec()); err != nil {
			return err
		}
		err = waitForResponse(ctx, network.Processes[0], httpClient, network.Manifest.Validators[0].APIURL+"/v1/status")
		durations = append(durations, time.Since(start))
		if err != nil || index < startCount-1 {
			network.Stop()
		}
		if err != nil {
			return err
		}
	}
	defer network.Stop()
	m.manifest, m.network = network.Manifest, network.Genesis.Hash()
	printRow("`node run`, until it shows its head", durations, []int{0})
	if m.ledger, err = (&cli.Connection{DevnetDirectory: o.directory}).NewClient(); err != nil {
		return err
	}
	defer m.ledger.Close()
	if m.scratchDirectory, err = os.MkdirTemp(o.directory, "measure"); err != nil {
		return err
	}
	defer os.RemoveAll(m.scratchDirectory)
	if err := m.writePaymentFile(); err != nil {
		return err
	}
	err = m.timeOutputs(ctx, routeOperations, func(path string) ([]byte, error) {
		return readURL(ctx, httpClient, network.Manifest.Validators[0].APIURL+path)
	})
	if err != nil {
		return err
	}
	if err := m.timeEventStreams(ctx, httpClient); err != nil {
		return err
	}
	err = m.timeOutputs(ctx, submitOperations, func(numberText string) ([]byte, error) {
		// Text that is no number stands for a copy of the first transfer with a new ID.
		number, err := strconv.Atoi(numberText)
		transfer := deriveTransfer(number)
		if err != nil {
			transfer.ID = client.NewTransferID()
		}
		return m.submitTransfer(ctx, httpClient, transfer)
	})
	if err != nil {
		return err
	}
	return m.timeOutputs(ctx, commandOperations, func(commandLine string) ([]byte, error) {
		return exec.CommandContext(ctx, o.executable, append(strings.Split(commandLine, "\x00"), "--devnet", o.directory)...).CombinedOutput()
	})
}

func (m *measurement) submitTransfer(ctx context.Context, httpClient *http.Client, transfer protocol.Transfer) (_ []byte, err error) {
	connection := cli.Connection{DevnetDirectory: m.directory}
	config := client.Config{URLs: m.manifest.ListURLs(), Network: m.network, Firm: transfer.Debit.Firm(), HTTPClient: httpClient}
	if config.Signer, err = connection.ReadSigner(config.Firm, protocol.RolePayment); err != nil {
		return nil, err
	}
	ledger, err := client.New(config)
	if err != nil {
		return nil, err
	}
	outcome, err := ledger.Send(ctx, transfer)
	return fmt.Appendf(nil, "%s at %d.", outcome.Status, outcome.Position.Height), err
}

func (m *measurement) writePaymentFile() error {
	text := []byte("from,to,currency,amount_minor\n")
	for range fileRowCount {
		text = fmt.Appendf(text, "F1-%d,F2-%d,USD,1\n", m.random.IntN(accountsPerFirm), m.random.IntN(accountsPerFirm))
	}
	return os.WriteFile(filepath.Join(m.scratchDirectory, "payments.csv"), text, 0o600)
}

// drawPlaceholders returns the values for one run of an operation, most of them from a random settled transfer.
func (m *measurement) drawPlaceholders(ctx context.Context, sampleIndex int) (*strings.Replacer, error) {
	number := m.random.IntN(m.transferCount)
	transfer := deriveTransfer(number)
	record, err := m.ledger.GetTransfer(ctx, protocol.TransferKey{Firm: transfer.Debit.Firm(), ID: transfer.ID})
	if err != nil {
		return nil, err
	}
	height, otherFirm := record.Position.Height, protocol.FirmID(m.random.IntN(firmCount))
	nearby := deriveTransfer(m.transferCount/2 + number%min(2000, (m.transferCount+1)/2))
	return newPlaceholders(map[string]any{
		"firm": transfer.Debit.Firm(), "id": transfer.ID, "account": transfer.Debit, "payee": transfer.Credit,
		"amount": int64(transfer.Amount), "reference": string(transfer.Reference),
		"index": record.Position.Index, "height": height, "start": max(height, rangeBlocks) - rangeBlocks + 1,
		"start_time": wire.FormatTime(record.Timestamp - rangeBlocks*roundIntervalMillis), "end_time": wire.FormatTime(record.Timestamp + 1),
		"other_firm": otherFirm, "other_account": protocol.NewAccountID(otherFirm, m.random.Uint64N(accountsPerFirm)),
		"scratch": m.scratchDirectory, "sample": sampleIndex, "number": number,
		"nearby_key": fmt.Sprintf("%d/%s", nearby.Debit.Firm(), nearby.ID),
	}), nil
}

// timeOutputs is timeOperations for a run that returns its whole output.
func (m *measurement) timeOutputs(ctx context.Context, operations []operation, run func(string) ([]byte, error)) error {
	return m.timeOperations(ctx, operations, func(input, expected string) (int, error) {
		output, err := run(input)
		return len(output), checkOutput(strings.ReplaceAll(input, "\x00", " "), output, err, expected)
	})
}

// timeOperations passes run the words of each template, separated by NUL, because a value may contain a space.
func (m *measurement) timeOperations(ctx context.Context, operations []operation, run func(input, expected string) (byteCount int, err error)) error {
	for _, operation := range operations {
		if !strings.Contains(operation.name, m.nameFilter) {
			continue
		}
		var durations []time.Duration
		var byteCounts []int
		for end := time.Now().Add(samplingTime); len(durations) < maxSampleCount && time.Now().Before(end); {
			placeholders, err := m.drawPlaceholders(ctx, len(durations))
			if err != nil {
				return err
			}
			start := time.Now()
			byteCount, err := run(placeholders.Replace(strings.ReplaceAll(operation.template, " ", "\x00")), placeholders.Replace(operation.expected))
			durations, byteCounts = append(durations, time.Since(start)), append(byteCounts, byteCount)
			if err != nil {
				return err
			}
		}
		printRow(operation.name, durations, byteCounts)
	}
	return nil
}
