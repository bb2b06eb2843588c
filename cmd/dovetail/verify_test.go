package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// verifyFixture runs dovetail verify against the sample ledger's public genesis file.
type verifyFixture struct {
	t         *testing.T
	sample    *chaintest.Ledger
	directory string
}

func newVerifyFixture(t *testing.T) *verifyFixture {
	fixture := &verifyFixture{t: t, sample: chaintest.NewSampleLedger(), directory: t.TempDir()}
	fixture.writeJSON("genesis.json", fixture.sample.GetPublicGenesis())
	return fixture
}

func (f *verifyFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *verifyFixture) writeJSON(name string, value any) string {
	data, err := json.Marshal(value)
	if err == nil {
		err = os.WriteFile(f.getPath(name), data, 0o644)
	}
	if err != nil {
		f.t.Fatal(err)
	}
	return f.getPath(name)
}

func (f *verifyFixture) startNode(ledger *chaintest.Ledger) string {
	server := ledger.StartServer(nil)
	f.t.Cleanup(server.Close)
	return server.URL
}

// runCommand requires expectedStatus, and returns standard output followed by standard error.
func (f *verifyFixture) runCommand(expectedStatus int, arguments ...string) string {
	f.t.Helper()
	var output, errorOutput bytes.Buffer
	root := newRootCommand()
	root.SetOut(&output)
	root.SetErr(&errorOutput)
	root.SetArgs(append(append([]string{"verify"}, arguments...), "--genesis", f.getPath("genesis.json")))
	if status := cli.ExecuteContext(f.t.Context(), root); status != expectedStatus {
		f.t.Fatalf("verify %v: exit status %d, expected %d\n%s%s", arguments, status, expectedStatus, &output, &errorOutput)
	}
	return output.String() + errorOutput.String()
}

func (f *verifyFixture) readReport(expectedStatus int, arguments ...string) (report verifyReport) {
	f.t.Helper()
	output := f.runCommand(expectedStatus, append(arguments, "--json")...)
	if err := json.NewDecoder(strings.NewReader(output)).Decode(&report); err != nil {
		f.t.Fatalf("output %q: %v", output, err)
	}
	return report
}

func (f *verifyFixture) requireText(output string, expected ...string) {
	f.t.Helper()
	for _, text := range expected {
		if !strings.Contains(output, text) {
			f.t.Errorf("output lacks %q:\n%s", text, output)
		}
	}
}

func TestVerifyResumesExportsAndVerifiesOffline(t *testing.T) {
	f := newVerifyFixture(t)
	url, state, first, second := f.startNode(f.sample), f.getPath("state.json"), f.getPath("1.ndjson"), f.getPath("2.ndjson")
	f.requireText(f.runCommand(0, "--node", url, "--state", state, "--export", first, "--to", "9"), "Verified 9 blocks", "agrees up to height 9")
	f.requireText(f.runCommand(1, "--node", url, "--state", state, "--export", first), "file exists")
	if report := f.readReport(0, "--node", url, "--state", state, "--export", second); !report.IsValid || report.Height != 14 || report.BlocksVerified != 5 {
		t.Errorf("resumed run reported %+v, expected 5 blocks up to height 14", report)
	}
	f.requireText(f.runCommand(1, "--node", f.startNode(f.sample.Fork(3)), "--state", state), "was not compared")

	head := f.sample.GetHead()
	if report := f.readReport(0, "--file", first, "--file", second); report.BlockHash != head.Hash(f.sample.Network) || report.BlocksVerified != 14 {
		t.Errorf("offline run reported %+v, expected all 14 blocks", report)
	}
	f.requireText(f.runCommand(exitInvalidData, "--file", second), "height 1: wrong_height")
	f.requireText(f.runCommand(1, "--file", first, "--to", "10"), "ends at height 9")
	f.requireText(f.runCommand(exitInvalidData, "--file", state), "not the preamble")
}

func TestVerifyNamesHeightAndCause(t *testing.T) {
	f := newVerifyFixture(t)
	altered := f.sample.Fork(14)
	altered.Records[6].Certificate.Committee.Step = 4
	url := f.startNode(altered)
	f.requireText(f.runCommand(exitInvalidData, "--node", url), "FAILED", "height 7", "invalid_step", url)
	if report := f.readReport(exitInvalidData, "--node", url); report.IsValid || report.Height != 6 || report.Failure.Height != 7 || report.Failure.Cause != verify.ErrInvalidStep {
		t.Errorf("report is %+v with failure %+v", report, report.Failure)
	}
	report := f.readReport(exitConflict, "--node", f.startNode(f.sample), "--node", f.startNode(f.sample.Fork(4).Extend(1, 1234)))
	if failure := report.Failure; failure.Height != 5 || len(failure.Conflict.Blocks) != 2 {
		t.Errorf("failure is %+v, expected two blocks at height 5", failure)
	}
}

func TestVerifyReceiptCommand(t *testing.T) {
	f := newVerifyFixture(t)
	receipt := f.sample.BuildReceipt(14, 1)
	path := f.writeJSON("receipt.json", receipt)
	f.requireText(f.runCommand(0, "receipt", path, "--trust-retired-keys"), "settled", "2500 minor units of EUR from F1-1 to F2-7", "height 14, index 1")
	f.requireText(f.runCommand(0, "receipt", path, "--json", "--trust-retired-keys"), `"valid":true`, `"amount":"2500"`)

	receipt.Entry.Transfer.Amount++
	f.requireText(f.runCommand(exitInvalidData, "receipt", f.writeJSON("receipt.json", receipt), "--json"), `"valid":false`, `"cause":"invalid_entry_proof"`)
	f.requireText(f.runCommand(exitInvalidData, "receipt", f.getPath("genesis.json")), "malformed")
	rejected := f.writeJSON("receipt.json", f.sample.BuildReceipt(2, chaintest.RejectedIndex))
	f.requireText(f.runCommand(exitTransferNotSettled, "receipt", rejected, "--trust-retired-keys"), "The receipt is valid", "insufficient_funds")
}

func TestReceiptOfAnUnsupportedVersionGetsNoVerdict(t *testing.T) {
	f := newVerifyFixture(t)
	receipt := f.sample.BuildReceipt(14, 1)
	receipt.Block.Header.Version = require.Value(protocol.ParseVersion("255"))
	f.requireText(f.runCommand(1, "receipt", f.writeJSON("receipt.json", receipt), "--trust-retired-keys"), "The receipt was not verified", "unsupported_version")
}

func TestVerifyReceiptWithStateRejectsRetiredKeys(t *testing.T) {
	f := newVerifyFixture(t)
	genesisKeys := chaintest.NewRegistry(1, []chaintest.Member{{Stake: 10}})
	f.sample = chaintest.NewLedger(f.sample.Genesis.Parameters, genesisKeys, chaintest.NewRegistry(2, []chaintest.Member{{Stake: 10, KeyVersion: 1}})).Extend(16, 2000)
	f.writeJSON("genesis.json", f.sample.GetPublicGenesis())
	statePath, genuinePath := f.getPath("state.json"), f.writeJSON("genuine.json", f.sample.BuildReceipt(14, 1))
	f.requireText(f.runCommand(1, "receipt", genuinePath, "--state", statePath), "--state", "no such file")
	f.runCommand(0, "--node", f.startNode(f.sample), "--state", statePath)
	f.runCommand(0, "receipt", genuinePath, "--state", statePath)

	forged := chaintest.NewLedger(f.sample.Genesis.Parameters, genesisKeys).Extend(14, 2001)
	forgedPath := f.writeJSON("forged.json", forged.BuildReceipt(14, 1))
	f.requireText(f.runCommand(1, "receipt", forgedPath), "--state", "--node", "--trust-retired-keys")
	f.runCommand(0, "receipt", forgedPath, "--trust-retired-keys")
	url := f.startNode(f.sample)
	f.requireText(f.runCommand(0, "receipt", genuinePath, "--node", url, "--json"), `"confirmed_by_node":true`)
	f.requireText(f.runCommand(exitInvalidData, "receipt", forgedPath, "--node", url, "--json"), `"cause":"conflict"`)
	futurePath := f.writeJSON("future.json", forged.Extend(3, 2001).BuildReceipt(17, 1))
	f.requireText(f.runCommand(1, "receipt", futurePath, "--node", url), "does not have block 17")
	f.requireText(f.runCommand(exitInvalidData, "receipt", forgedPath, "--state", statePath, "--json"), `"cause":"wrong_snapshot"`)
}

func TestVerifyRejectsJSONThatOtherParsersReadDifferently(t *testing.T) {
	f := newVerifyFixture(t)
	exportPath, statePath := f.getPath("chain.ndjson"), f.getPath("state.json")
	nodeURL, receiptPath := f.startNode(f.sample), f.writeJSON("receipt.json", f.sample.BuildReceipt(3, chaintest.RejectedIndex))
	f.runCommand(0, "--node", nodeURL, "--export", exportPath, "--state", statePath)
	for _, input := range []struct {
		path, name, falseValue     string
		arguments                  []string
		validStatus, invalidStatus int
	}{
		{receiptPath, "amount", `"999999"`, []string{"receipt", receiptPath, "--trust-retired-keys"}, exitTransferNotSettled, 2},
		{receiptPath, "result", `"settled"`, []string{"receipt", receiptPath, "--trust-retired-keys"}, exitTransferNotSettled, 2},
		{exportPath, "format", `"other"`, []string{"--file", exportPath}, 0, 2},
		{exportPath, "entry_count", "99", []string{"--file", exportPath}, 0, 2},
		{statePath, "entry_count", "99", []string{"--node", nodeURL, "--state", statePath}, 0, 1},
		{f.getPath("genesis.json"), "stake", "99", []string{"--file", exportPath}, 0, 1},
	} {
		original, err := os.ReadFile(input.path)
		if err != nil {
			t.Fatal(err)
		}
		name := `"` + input.name + `":`
		for _, replacement := range []string{
			name + input.falseValue + "," + strings.ToUpper(name), name + input.falseValue + "," + name, `"note":"paid",` + name,
		} {
			if err := os.WriteFile(input.path, bytes.Replace(original, []byte(name), []byte(replacement), 1), 0o644); err != nil {
				t.Fatal(err)
			}
			f.runCommand(input.invalidStatus, input.arguments...)
		}
		if err := os.WriteFile(input.path, original, 0o644); err != nil {
			t.Fatal(err)
		}
		f.runCommand(input.validStatus, input.arguments...)
	}
}

func TestVerifyReceiptWithStateNeedsAHistoryProofOnceItsKeysAreRetired(t *testing.T) {
	f := newVerifyFixture(t)
	f.sample = chaintest.NewHistoryLedger()
	url, statePath := f.startNode(f.sample), f.getPath("state.json")
	f.runCommand(0, "--node", url, "--state", statePath, "--to", "26")
	f.runCommand(0, "--node", url, "--state", statePath)

	genuine := f.sample.BuildReceipt(27, 1)
	path := f.writeJSON("genuine.json", genuine)
	f.requireText(f.runCommand(0, "receipt", path, "--trust-retired-keys"), "every validator key since")
	f.requireText(f.runCommand(1, "receipt", path, "--state", statePath), "needs a history proof", "--checkpoint 38")
	f.requireText(f.runCommand(0, "receipt", path, "--state", statePath, "--node", url), "at height 38")
	genuine.History = f.sample.BuildHistoryProof(27, 38)
	f.runCommand(0, "receipt", f.writeJSON("genuine.json", genuine), "--state", statePath)

	// The retired keys sign another block for a height and time at which they were valid.
	backdated := f.writeJSON("backdated.json", f.sample.Fork(26).Extend(1, 1000).BuildSmallReceipt(27, 1))
	f.requireText(f.runCommand(exitInvalidData, "receipt", backdated, "--state", statePath, "--node", url, "--json"), `"cause":"invalid_history_proof"`)
}
