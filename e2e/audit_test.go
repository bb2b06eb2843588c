package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/replay"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

var auditBlocks = flag.Int("audit-blocks", 125, "blocks of 8,000 transfers in BenchmarkAudit")

type auditReport struct {
	IsValid      bool `json:"valid"`
	Height       uint64
	StateHash    protocol.Hash     `json:"state_hash"`
	ResultCounts map[string]uint64 `json:"result_counts"`
	Failure      struct {
		Height uint64
		Cause  verify.Cause
		Detail string
	}
}

// auditLedger exports the ledger from the first validator to ledger.export, and replays it.
func (n *network) auditLedger() (report auditReport) {
	n.Helper()
	minHeight := n.getStatus(n.urls[0]).Height
	n.run("audit export --node %s --out ledger.export", n.urls[0])
	n.runJSON(&report, "audit --genesis %s --file ledger.export", n.genesisPath)
	if !report.IsValid || report.Height < minHeight {
		n.Fatalf("the audit reports %+v, expected a valid ledger up to at least height %d", report, minHeight)
	}
	if block := require.Value(n.newReader(n.urls[0]).GetBlock(newContext(n), report.Height)); report.StateHash != block.Header.StateHash {
		n.Fatalf("the audit has state hash %s, expected %s", report.StateHash, block.Header.StateHash)
	}
	return report
}

func TestAuditReplaysTheExportOfARunningValidator(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	settled := n.sendTransfer(0, 1)
	rejected, err := n.newSigningClient(1, protocol.RolePayment).Send(newContext(t), newTransfer(1, 0, devnet.InitialBalance+2))
	if rejected.Result != protocol.ResultInsufficientFunds {
		t.Fatalf("the overdraft has outcome %+v and error %v, expected insufficient_funds", rejected, err)
	}
	n.requirePositions(settled, rejected)
	// Each of the 4 firms has also published its encryption key.
	if counts, expected := fmt.Sprint(n.auditLedger().ResultCounts), "map[insufficient_funds:1 settled:5]"; counts != expected {
		t.Errorf("result_counts is %s, expected %s", counts, expected)
	}
	var balances struct {
		Balances []replay.FirmBalance
		Accounts []replay.AccountBalance
	}
	n.runJSON(&balances, "audit --devnet net --file ledger.export --firm 0")
	var expectedTotal client.Total
	for _, account := range balances.Accounts {
		if expectedTotal = expectedTotal.Add(account.Balance); account.ID.Number() < 4 {
			if actual := require.Value(n.newReader(n.urls[0]).GetAccount(newContext(t), account.ID)); actual.Balance != account.Balance {
				t.Errorf("the audit gives %s the balance %d, expected %d", account.ID, account.Balance, actual.Balance)
			}
		}
	}
	if total := balances.Balances[0].Balance; total.String() != expectedTotal.String() || total.Int().Int64()%int64(devnet.InitialBalance) == 0 {
		t.Errorf("firm 0 has the total %s after a payment, expected %s", total, expectedTotal)
	}
	n.requireOutput("F0-1 ", "audit --devnet net --file ledger.export --firm 0")
	n.run("audit export --devnet net --to 1 --out first.export")
	n.requireOutput("up to height 1.", "audit --devnet net --file first.export")
	n.requireFailure("file exists", "audit export --devnet net --out first.export")
	n.requireFailure("below --to 1000000", "audit export --devnet net --to 1000000 --out future.export")
	n.run("genesis public %s --out public.json", n.genesisPath)
	n.requireFailure("needs the members' copy", "audit --genesis public.json --file ledger.export")
	if paths := require.Value(filepath.Glob(n.getPath("dovetail-audit-*"))); paths != nil {
		t.Errorf("the audit did not remove %v", paths)
	}
}

// exportGenerator certifies blocks with the keys of a stake quorum, which can also sign a wrong execution.
type exportGenerator struct {
	*shell
	secrets *devnet.Network
	store   *ledger.Ledger
	source  *rand.ChaCha8
}

func newExportGenerator(t testing.TB) *exportGenerator {
	g := &exportGenerator{shell: newShell(t), secrets: generateHistoryNetwork([]string{"127.0.0.1:1", "127.0.0.1:2"}, protocol.GetLatestVersion()), source: rand.NewChaCha8([32]byte{})}
	require.NoError(t, os.WriteFile(g.getPath("genesis.json"), require.Value(json.Marshal(g.secrets.Genesis)), 0o600))
	g.store = require.Value(ledger.Open(vfs.OS{}, g.getPath("data"), g.secrets.Genesis, nil))
	t.Cleanup(func() { g.store.Close() })
	return g
}

// addBatch adds a batch of transactions with one transfer each, which the payment key of signerFirm signs.
func (g *exportGenerator) addBatch(transferCount int, signerFirm protocol.FirmID) protocol.Hash {
	network := g.store.Network()
	var encoded [][]byte
	for range transferCount {
		transaction := protocol.Transaction{
			NetworkTag: network.Tag(), PublicKey: keys.GetPublicKey(g.secrets.Firms[0].Payment), Expiry: math.MaxInt64,
			Transfers: []protocol.Transfer{newRandomTransfer(g.source, 0)},
		}
		transaction.Encoded = codec.Encode(&transaction)
		transaction.Signature = signature.Sign(g.secrets.Firms[signerFirm].Payment, signature.NewTransactionItem(network, &transaction).Digest)
		encoded = append(encoded, codec.Encode(&transaction))
	}
	batch := require.Value(protocol.ParseBatch(network, protocol.EncodeBatch(encoded)))
	require.NoError(g, g.store.AddBatch(batch))
	return batch.Hash
}

func (g *exportGenerator) executeBlock(manifest ...protocol.Hash) *execution.Execution {
	return require.Value(g.store.Execute(nil, g.store.Head().Header.Timestamp+4000, 0, manifest))
}

func (g *exportGenerator) certifyBlock(execution *execution.Execution) *protocol.CertifiedBlock {
	return certifyBlock(g.secrets, g.store.Network(), &g.store.Head().Header, execution)
}

func (g *exportGenerator) encodeBlock(block *protocol.CertifiedBlock) []byte {
	var output bytes.Buffer
	require.NoError(g, replay.WriteBlock(&output, block, g.store.GetBatch))
	return output.Bytes()
}

// commitBlock returns the block's part of an export.
func (g *exportGenerator) commitBlock(manifest ...protocol.Hash) []byte {
	execution := g.executeBlock(manifest...)
	block := g.certifyBlock(execution)
	require.NoError(g, g.store.Commit(block, execution))
	return g.encodeBlock(block)
}

func TestAuditNamesTheHeightAndCauseOfAnInvalidExport(t *testing.T) {
	t.Parallel()
	const lastHeight = 6
	g := newExportGenerator(t)
	var output, foreign, alteredBatch bytes.Buffer
	require.NoError(t, replay.WritePreamble(&output, g.store.Network(), lastHeight))
	require.NoError(t, replay.WritePreamble(&foreign, protocol.Network{1}, 0))
	for range lastHeight - 1 {
		output.Write(g.commitBlock(g.addBatch(3, 0)))
	}
	prefix, batchHash := output.Bytes(), g.addBatch(3, 0)
	certifyAltered := func(alter func(*execution.Execution)) *protocol.CertifiedBlock {
		execution := g.executeBlock(batchHash)
		alter(execution)
		return g.certifyBlock(execution)
	}
	buildExport := func(block *protocol.CertifiedBlock) []byte { return slices.Concat(prefix, g.encodeBlock(block)) }
	block := g.certifyBlock(g.executeBlock(batchHash))
	valid, otherHash := buildExport(block), g.addBatch(3, 0)
	require.NoError(t, replay.WriteBlock(&alteredBatch, block, func(protocol.Hash) ([]byte, error) { return g.store.GetBatch(otherHash) }))
	alteredManifest, alteredHeader, damaged := *block, *block, slices.Clone(valid)
	alteredManifest.Manifest = protocol.Manifest{otherHash}
	alteredHeader.Header.EntriesRoot[0] ^= 1
	damaged[len(damaged)-20] ^= 1

	for name, testCase := range map[string]struct {
		export []byte
		height uint64
		cause  verify.Cause
		detail string
	}{
		"unaltered":               {valid, 0, "", ""},
		"altered batch":           {slices.Concat(prefix, alteredBatch.Bytes()), lastHeight, replay.ErrWrongBatch, "batch 0"},
		"altered manifest":        {buildExport(&alteredManifest), lastHeight, replay.ErrWrongManifest, ""},
		"altered result":          {buildExport(&alteredHeader), lastHeight, verify.ErrInvalidVote, ""},
		"certified wrong result":  {buildExport(certifyAltered(func(e *execution.Execution) { e.EntriesRoot[0] ^= 1 })), lastHeight, replay.ErrWrongExecution, "entries_root"},
		"certified wrong balance": {buildExport(certifyAltered(func(e *execution.Execution) { e.StateHash[0] ^= 1 })), lastHeight, replay.ErrWrongExecution, "state_hash"},
		"certified forgery":       {buildExport(g.certifyBlock(g.executeBlock(g.addBatch(1, 1)))), lastHeight, replay.ErrInvalidTransaction, "signature"},
		"truncated in a batch":    {valid[:len(valid)-1], lastHeight, replay.ErrTruncated, "batch 0"},
		"truncated after a block": {prefix, lastHeight, replay.ErrTruncated, ""},
		"empty":                   {nil, 0, replay.ErrTruncated, ""},
		"flipped bit":             {damaged, lastHeight, replay.ErrDamaged, "checksum"},
		"oversized frame":         {slices.Concat(prefix, []byte{255, 255, 255, 255}), lastHeight, replay.ErrDamaged, "above the limit"},
		"trailing data":           {slices.Concat(valid, []byte{0}), 0, replay.ErrDamaged, "follows the last block"},
		"other network":           {foreign.Bytes(), 0, verify.ErrWrongNetwork, ""},
		"other format":            {[]byte("{}\n"), 0, verify.ErrMalformed, "dovetail audit export"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			require.NoError(t, os.WriteFile(s.getPath("ledger.export"), testCase.export, 0o600))
			stdout, err := s.execute("audit --json --file ledger.export --genesis %s", g.getPath("genesis.json"))
			status, expectedStatus := 0, 0
			if exitErr, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
				status = exitErr.ExitCode()
			}
			if testCase.cause != "" {
				expectedStatus = 2
			}
			var report auditReport
			if json.Unmarshal([]byte(stdout), &report) != nil || status != expectedStatus || report.IsValid != (status == 0) {
				t.Fatalf("exit status is %d with the report %q, expected status %d: %v", status, stdout, expectedStatus, err)
			}
			if failure := report.Failure; failure.Height != testCase.height || failure.Cause != testCase.cause || !strings.Contains(failure.Detail, testCase.detail) {
				t.Errorf("failure is %+v, expected height %d, cause %s and %q in the detail", failure, testCase.height, testCase.cause, testCase.detail)
			}
			if testCase.height > 0 && report.Height != testCase.height-1 {
				t.Errorf("the last valid height is %d, expected %d", report.Height, testCase.height-1)
			}
		})
	}
}

// BenchmarkAudit replays blocks of 8,000 transfers, each with its own signature.
func BenchmarkAudit(b *testing.B) {
	const blockBatchCount, batchTransferCount = 16, 500
	g := newExportGenerator(b)
	output := require.Value(os.Create(g.getPath("ledger.export")))
	require.NoError(b, replay.WritePreamble(output, g.store.Network(), uint64(*auditBlocks)))
	for range *auditBlocks {
		var manifest protocol.Manifest
		for range blockBatchCount {
			manifest = append(manifest, g.addBatch(batchTransferCount, 0))
		}
		require.Value(output.Write(g.commitBlock(manifest...)))
	}
	require.NoError(b, output.Close())
	var peakKibibytes int64
	for b.Loop() {
		command := g.buildCommand("audit --genesis genesis.json --file ledger.export")
		require.NoError(b, command.Run())
		peakKibibytes = max(peakKibibytes, command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)
	}
	b.ReportMetric(float64(b.N**auditBlocks*blockBatchCount*batchTransferCount)/b.Elapsed().Seconds(), "transfers/s")
	b.ReportMetric(float64(peakKibibytes)/1024, "peak-MiB")
}
