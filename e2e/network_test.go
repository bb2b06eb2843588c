package e2e

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// fastTiming gives an epoch of 1.5 s.
const fastTiming = "--round-interval 250ms --epoch-rounds 6"

// network is a running ledger in the shell's directory.
type network struct {
	*shell
	genesisPath string
	genesis     *protocol.Genesis
	// urls are the validators that are expected to run.
	urls []string
	// getFirmDirectory returns the path of a firm's keys.
	getFirmDirectory func(firm protocol.FirmID) string

	// These are set for a development network.
	up       *cluster.Process
	manifest *devnet.Manifest
	// upBinary, unless empty, runs the validators instead of this release.
	upBinary string
}

// startProcess runs a long-lived process until the test ends.
func (s *shell) startProcess(logName string, arguments ...string) *cluster.Process {
	s.Helper()
	if len(s.environment) > 0 {
		arguments = slices.Concat([]string{"env"}, s.environment, arguments)
	}
	process, err := cluster.StartProcess(arguments, s.getPath("%s.log", logName))
	require.NoError(s, err)
	s.Cleanup(func() { process.Stop(stepTimeout) })
	return process
}

// checkLogsAtEnd fails the test if a process crashed or found a data race, and shows the end of every
// log if the test failed.
func (s *shell) checkLogsAtEnd() {
	s.Cleanup(func() {
		logs := make(map[string]string)
		for _, pattern := range []string{"*.log", "net/validators/*/node.log"} {
			names, _ := fs.Glob(os.DirFS(s.directory), pattern)
			for _, name := range names {
				data, _ := os.ReadFile(s.getPath("%s", name))
				logs[name] = string(data[max(len(data)-2500, 0):])
				for _, marker := range []string{"DATA RACE", "panic: ", "fatal error: "} {
					if _, rest, isFound := strings.Cut(string(data), marker); isFound {
						s.Errorf("%s: %s%.4000s", name, marker, rest)
					}
				}
			}
		}
		if s.Failed() {
			for name, tail := range logs {
				s.Logf("end of %s:\n%s", name, tail)
			}
		}
	})
}

func startDevnet(t *testing.T, validatorCount int) *network {
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	n.runUp(fmt.Sprintf("--validators %d %s", validatorCount, fastTiming))
	return n
}

// runUp runs 'devnet up' in the directory net, and waits until it reports that it is ready.
func (n *network) runUp(flags string) {
	n.Helper()
	if n.up != nil {
		require.NoError(n, os.Remove(n.up.LogPath))
	}
	n.up = n.startProcess("up", append([]string{cmp.Or(n.upBinary, *binary), "devnet", "up", "--dir", n.getPath("net")}, strings.Fields(flags)...)...)
	waitUntil(n, func() error {
		if state := n.up.GetState(); state != nil {
			n.Fatalf("devnet up ended: %s", state)
		}
		if !strings.Contains(n.up.ReadLogTail(100), "Ready") {
			return errors.New("devnet up is not ready")
		}
		return nil
	})
	var err error
	n.manifest, err = devnet.ReadManifest(n.getPath("net"))
	require.NoError(n, err)
	n.genesisPath, n.urls = n.manifest.Genesis, n.manifest.ListURLs()
	n.genesis, err = protocol.ReadGenesis(n.genesisPath)
	require.NoError(n, err)
}

// waitForExit returns once the process pid has ended. An orphan may stay a zombie in a container.
func waitForExit(t testing.TB, pid int) {
	t.Helper()
	waitUntil(t, func() error {
		if isRunning(pid) {
			return fmt.Errorf("process %d is still running", pid)
		}
		return nil
	})
}

func isRunning(pid int) bool {
	// The main thread becomes a zombie before the others have closed the process's files.
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err == nil && (len(threads) > 1 || !strings.Contains(string(status), ") Z "))
}

func (n *network) killValidator(id int) {
	n.Helper()
	require.NoError(n, syscall.Kill(n.manifest.Validators[id].PID, syscall.SIGKILL))
	waitForExit(n, n.manifest.Validators[id].PID)
}

// restartValidator runs the command of devnet.json.
func (n *network) restartValidator(id int) *cluster.Process {
	n.Helper()
	process := n.startProcess(fmt.Sprint("restarted-", id), n.manifest.Validators[id].Command...)
	n.manifest.Validators[id].PID = process.PID()
	return process
}

// writeNodeConfig writes the configuration of a validator with a new data directory.
func (s *shell) writeNodeConfig(name, genesisPath, keyDirectory, peerAddress, apiAddress string) string {
	path := s.getPath("%s.config.json", name)
	require.NoError(s, node.WriteConfig(path, node.Config{
		GenesisFile: genesisPath, KeyDirectory: keyDirectory, DataDirectory: name + "-data", PeerAddress: peerAddress, APIAddress: apiAddress,
	}))
	return path
}

func reserveAddresses(t testing.TB, count int) *devnet.Reservation {
	reservation, err := devnet.ReserveAddresses(count)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation
}

func (n *network) newClient(config client.Config) *client.Client {
	n.Helper()
	if config.Network = n.genesis.Hash(); config.URLs == nil {
		config.URLs = slices.Clone(n.urls)
	}
	ledger, err := client.New(config)
	require.NoError(n, err)
	n.Cleanup(ledger.Close)
	return ledger
}

func (n *network) newReader(url string) *client.Client {
	return n.newClient(client.Config{URLs: []string{url}})
}

func (n *network) readSigner(firm protocol.FirmID, role protocol.KeyRole) ed25519.PrivateKey {
	n.Helper()
	key, err := keys.ReadSigner(keys.GetSignerPath(n.getFirmDirectory(firm), role))
	require.NoError(n, err)
	return key
}

func (n *network) newSigningClient(firm protocol.FirmID, role protocol.KeyRole) *client.Client {
	return n.newClient(client.Config{Firm: firm, Signer: n.readSigner(firm, role)})
}

func (n *network) getStatus(url string) *client.Status {
	n.Helper()
	status, err := n.newReader(url).GetStatus(newContext(n))
	require.NoError(n, err)
	return status
}

// waitForHeight returns once each of urls shows height.
func (n *network) waitForHeight(height uint64, urls ...string) {
	n.Helper()
	for _, url := range urls {
		if _, err := n.newClient(client.Config{URLs: []string{url}, MinHeight: height}).GetStatus(newContext(n)); err != nil {
			diagnosis, _ := n.newClient(client.Config{URLs: []string{url}, ReadAttempts: 1}).GetDiagnosis(context.Background())
			n.Fatalf("%s did not reach height %d: %v\ndiagnosis: %+v", url, height, err, diagnosis)
		}
	}
}

// waitForEpochs returns once every validator is in the epoch that is count after that of height.
func (n *network) waitForEpochs(height, count uint64) {
	n.Helper()
	parameters := &n.genesis.Parameters
	n.waitForHeight(parameters.GetFirstHeight(parameters.GetEpoch(height)+count), n.urls...)
}

// verifyLedger verifies from outside that all validators show one valid history.
func (n *network) verifyLedger() {
	n.Helper()
	n.run("genesis public %s --out public.json", n.genesisPath)
	n.run("verify --genesis public.json --node %s", strings.Join(n.urls, ","))
}

func newTransfer(payer, payee protocol.FirmID, amount protocol.Amount) protocol.Transfer {
	return protocol.Transfer{
		ID: client.NewTransferID(), Debit: protocol.NewAccountID(payer, 0), Credit: protocol.NewAccountID(payee, 0), Currency: devnet.Currency, Amount: amount,
	}
}

func (n *network) sendTransfer(payer, payee protocol.FirmID) client.Outcome {
	n.Helper()
	outcome, err := n.newSigningClient(payer, protocol.RolePayment).Send(newContext(n), newTransfer(payer, payee, 1))
	require.NoError(n, err)
	return outcome
}

// requirePositions checks that every validator has each of outcomes at its position, with its result.
func (n *network) requirePositions(outcomes ...client.Outcome) {
	n.Helper()
	for _, url := range n.urls {
		reader, ctx := n.newReader(url), newContext(n)
		var lastHeight uint64
		for _, outcome := range outcomes {
			lastHeight = max(lastHeight, outcome.Position.Height)
		}
		n.waitForHeight(lastHeight, url)
		for _, outcome := range outcomes {
			if record, err := reader.GetTransfer(ctx, outcome.Key()); err != nil || record.Position != outcome.Position || record.Result != outcome.Result {
				n.Fatalf("%s shows %+v (error %v), expected %+v", url, record, err, outcome)
			}
		}
	}
}

func (n *network) getBalance(url string, account protocol.AccountID) protocol.Amount {
	n.Helper()
	state, err := n.newReader(url).GetAccount(newContext(n), account)
	require.NoError(n, err)
	return state.Balance
}

// getSignerFlags returns the flags with which firm signs an operation.
func (n *network) getSignerFlags(firm protocol.FirmID) string {
	return fmt.Sprintf("--genesis %s --firm %d --key %s", n.genesisPath, firm, filepath.Join(n.getFirmDirectory(firm), "administration.pem"))
}

func (n *network) getNodeFlags() string {
	return fmt.Sprintf("--genesis %s --node %s", n.genesisPath, strings.Join(n.urls, ","))
}

// administer runs a 'dovetail firm' command for firm, and returns the outcome of its operation once
// every validator has it.
func (n *network) administer(firm protocol.FirmID, format string, arguments ...any) client.Outcome {
	n.Helper()
	var outcome client.Outcome
	n.runJSON(&outcome, "firm %s %s %s", fmt.Sprintf(format, arguments...), n.getSignerFlags(firm), n.getNodeFlags())
	n.waitForHeight(outcome.Position.Height, n.urls...)
	return outcome
}

// prepareProposal writes name.json and the approvals of approvers, and returns the submit command.
func (n *network) prepareProposal(name, actions string, approvers ...protocol.FirmID) string {
	n.Helper()
	n.run("governance propose %s --out %s.json %s", n.getNodeFlags(), name, actions)
	var inspected struct{ Digest protocol.Hash }
	n.runJSON(&inspected, "governance inspect %s.json", name)
	for _, firm := range approvers {
		n.run("governance sign %[1]s.json --digest %[2]s --out %[1]s.approval-%[3]d %[4]s", name, inspected.Digest, firm, n.getSignerFlags(firm))
	}
	return fmt.Sprintf("governance submit %[1]s.json %[1]s.approval-* %[2]s %[3]s", name, n.getSignerFlags(approvers[0]), n.getNodeFlags())
}

// govern applies actions with the approval of approvers, and returns the height at which they settled.
func (n *network) govern(name, actions string, approvers ...protocol.FirmID) uint64 {
	n.Helper()
	var outcome client.Outcome
	n.runJSON(&outcome, "%s", n.prepareProposal(name, actions, approvers...))
	n.waitForHeight(outcome.Position.Height, n.urls...)
	return outcome.Position.Height
}
