package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/dkg"
	"github.com/dovetail-clearing/dovetail/internal/firm/launch"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ceremonyReport is the --json output of a key generation step.
type ceremonyReport struct {
	Published string
	Findings  []dkg.Finding
	Result    struct {
		Hash    protocol.Hash
		Dealers []protocol.FirmID
		Final   bool
	}
}

// consortium has one working directory for each firm. Only files in members and exchange move between them.
type consortium struct {
	*shell
	firms []*shell
}

// runEach runs one command in each of firms, a few at a time, and returns the outputs.
func runEach(firms []*shell, buildLine func(index int) string) []string {
	firms[0].Helper()
	outputs, failures := make([]string, len(firms)), make([]error, len(firms))
	const concurrency = 4
	var workers sync.WaitGroup
	for worker := range concurrency {
		workers.Go(func() {
			for index := worker; index < len(firms); index += concurrency {
				outputs[index], failures[index] = firms[index].execute("%s", buildLine(index))
			}
		})
	}
	workers.Wait()
	require.NoError(firms[0], errors.Join(failures...))
	return outputs
}

// distribute gives every firm the files that any firm has in its directory name.
func (c *consortium) distribute(name string) {
	files := make(map[string][]byte)
	for _, firm := range c.firms {
		require.NoError(c, os.MkdirAll(firm.getPath("%s", name), 0o755))
		entries, err := os.ReadDir(firm.getPath("%s", name))
		require.NoError(c, err)
		for _, entry := range entries {
			files[entry.Name()], err = os.ReadFile(firm.getPath("%s/%s", name, entry.Name()))
			require.NoError(c, err)
		}
	}
	for _, firm := range c.firms {
		for fileName, data := range files {
			require.NoError(c, os.WriteFile(firm.getPath("%s/%s", name, fileName), data, 0o644))
		}
	}
}

func (c *consortium) runStep(firms []*shell, step string) []ceremonyReport {
	c.Helper()
	reports := make([]ceremonyReport, len(firms))
	for index, output := range runEach(firms, func(int) string {
		return "genesis " + step + " --members members.json --firm-dir keys --exchange exchange --json"
	}) {
		require.NoError(c, json.Unmarshal([]byte(output), &reports[index]))
	}
	c.distribute("exchange")
	return reports
}

// publishBadDeal makes firm deal a ciphertext that firm 0 cannot decrypt.
func publishBadDeal(firm *shell) {
	list, err := inputfile.ReadPublicFile(firm.getPath("members.json"), launch.ParseMemberList)
	require.NoError(firm, err)
	ceremony, ceremonyErr := list.NewCeremony()
	signer, signerErr := keys.ReadSigner(firm.getPath("keys/administration.pem"))
	directory, directoryErr := keys.LoadDirectory(firm.getPath("keys/validators/0"))
	require.NoError(firm, errors.Join(ceremonyErr, signerErr, directoryErr))
	party, err := dkg.NewParty(ceremony, signer, directory.Validators)
	require.NoError(firm, err)
	message, err := party.BuildDeal()
	require.NoError(firm, err)
	message.Deal.Ciphertexts[0][40] ^= 1
	message, err = party.Sign(*message)
	require.NoError(firm, err)
	_, err = dkg.WriteMessage(firm.getPath("exchange"), message)
	require.NoError(firm, err)
}

// publishRogueMember adds a correctly signed member file whose BLS key has no proof of possession.
func publishRogueMember(s *shell, destination string) {
	s.run("keys init --firm-dir rogue")
	s.run("genesis member --firm-dir rogue --network launch --name Rogue --validator 'address=127.0.0.1:7401 stake=1' --out rogue.json")
	member, memberErr := launch.ReadMember("launch", s.getPath("rogue.json"))
	signer, signerErr := keys.ReadSigner(s.getPath("rogue/administration.pem"))
	require.NoError(s, errors.Join(memberErr, signerErr))
	member.Validators[0].Possession = protocol.BLSSignature{}
	require.NoError(s, member.Sign(signer))
	require.NoError(s, keys.EnsureJSON(destination, member, keys.PublicMode))
}

// requirePrivateSecrets checks the mode of each of firm's key files, and that none of their secrets is
// in a file that the firm has shared.
func requirePrivateSecrets(firm *shell) {
	var shared []byte
	for _, pattern := range []string{"members/*", "exchange/*", "genesis.json"} {
		paths, _ := filepath.Glob(firm.getPath("%s", pattern))
		for _, path := range paths {
			data, err := os.ReadFile(path)
			require.NoError(firm, err)
			shared = append(shared, data...)
		}
	}
	secretPattern, secretCount := regexp.MustCompile(`(?:secret": "|KEY-----\n)([^"\n]{64})`), 0
	require.NoError(firm, filepath.WalkDir(firm.getPath("keys"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, statErr := entry.Info()
		data, readErr := os.ReadFile(path)
		require.NoError(firm, errors.Join(statErr, readErr))
		if info.Mode().Perm() != 0o600 {
			firm.Errorf("%s has mode %s, expected 0600", path, info.Mode())
		}
		for _, match := range secretPattern.FindAllSubmatch(data, -1) {
			if secretCount++; bytes.Contains(shared, match[1]) {
				firm.Errorf("a secret of %s is in a shared file", path)
			}
		}
		return nil
	}))
	if secretCount < 7 {
		firm.Errorf("found %d secrets in %s, expected at least 7", secretCount, firm.directory)
	}
}

func TestLaunchWithAbsentAndFaultyFirm(t *testing.T) {
	t.Parallel()
	runLaunch(t, []uint64{24, 21, 18, 15, 12, 10}, 4, 5, fastTiming)
}

func TestLaunchOfSixtyFirms(t *testing.T) {
	if !*isLarge {
		t.Skip("needs -large")
	}
	stakes := make([]uint64, 60)
	for index := range stakes {
		stakes[index] = uint64(1e6 * math.Pow(float64(index+1), -0.85)) // The top five hold 40%.
	}
	runLaunch(t, stakes, 1, 2, "--epoch-rounds 4")
}

// runLaunch launches a network with one validator for each firm. absent takes no part in the key
// generation, and faultyFirm deals an invalid share.
func runLaunch(t *testing.T, stakes []uint64, absent, faultyFirm protocol.FirmID, timing string) {
	c := &consortium{shell: newShell(t)}
	c.checkLogsAtEnd()
	var honest []*shell
	for index := range protocol.FirmID(len(stakes)) {
		if c.firms = append(c.firms, newShell(t)); index != absent && index != faultyFirm {
			honest = append(honest, c.firms[index])
		}
	}
	ports := reserveAddresses(t, 2*len(stakes))
	runEach(c.firms, func(int) string { return "keys init --firm-dir keys --validators 1" })
	runEach(c.firms, func(index int) string {
		return fmt.Sprintf("genesis member --firm-dir keys --network launch --name 'Firm %02[1]d' --out members/%[1]d.json --validator 'address=%[2]s stake=%[3]d' "+
			"--accounts 'first=0 count=10 currency=USD balance=%[4]d'", index, ports.Addresses[index], stakes[index], devnet.InitialBalance)
	})
	publishRogueMember(c.shell, c.firms[0].getPath("members/rogue.json"))
	c.distribute("members")
	c.firms[0].requireFailure(`firm "Rogue": validator 0: invalid_possession_proof`, "genesis assemble --network launch --out refused.json members/*")
	if _, err := os.Stat(c.firms[0].getPath("refused.json")); err == nil {
		t.Fatal("a member list was written despite an invalid member file")
	}
	outputs := runEach(c.firms, func(int) string {
		return "genesis assemble --network launch --out members.json members/[0-9]* " + timing
	})
	if len(slices.Compact(outputs)) != 1 {
		t.Fatalf("expected one member list, got:\n%s", outputs)
	}

	publishBadDeal(c.firms[faultyFirm])
	c.runStep(honest, "deal")
	honest[0].requireFailure("more than two thirds", "genesis finalize --members members.json --firm-dir keys --exchange exchange --out genesis.json")
	c.runStep(honest, "review")
	c.runStep(honest, "answer")
	honest[0].requireFailure("not final", "genesis status --members members.json --exchange exchange")
	reports := c.runStep(honest, "finalize --out genesis.json")
	// The absent firm returns, and still gets its shares.
	reports = append(reports, c.runStep(c.firms[absent:absent+1], "finalize --out genesis.json")...)
	var status ceremonyReport
	honest[0].runJSON(&status, "genesis status --members members.json --exchange exchange")
	for _, report := range append(reports, status) {
		var faults []string
		for _, finding := range report.Findings {
			if finding.Fault != dkg.FaultNoReview {
				faults = append(faults, fmt.Sprint(finding.Firm, " ", finding.Fault))
			}
		}
		expected := []string{fmt.Sprint(absent, " ", dkg.FaultNoDeal), fmt.Sprint(faultyFirm, " ", dkg.FaultUnansweredComplaint)}
		if report.Result.Hash != status.Result.Hash || len(report.Result.Dealers) != len(honest) || !slices.Equal(faults, expected) {
			t.Fatalf("report is %+v, expected hash %s and faults %v", report, status.Result.Hash, expected)
		}
	}
	requirePrivateSecrets(honest[0])
	requirePrivateSecrets(honest[len(honest)-1])

	n := &network{shell: c.shell, genesisPath: honest[0].getPath("genesis.json")}
	n.getFirmDirectory = func(firm protocol.FirmID) string { return c.firms[firm].getPath("keys") }
	var err error
	if n.genesis, err = protocol.ReadGenesis(n.genesisPath); err != nil || protocol.Hash(n.genesis.Hash()) != status.Result.Hash {
		t.Fatalf("the genesis file does not have the confirmed hash: %v", err)
	}
	var configPaths []string
	for index, firm := range c.firms {
		if apiAddress := ports.Addresses[len(stakes)+index]; index != int(faultyFirm) {
			configPaths = append(configPaths, firm.writeNodeConfig("node", "genesis.json", "keys/validators/0", ports.Addresses[index], apiAddress))
			n.urls = append(n.urls, "http://"+apiAddress)
			firm.run("node init --config node.config.json --launch-date %s", time.Now().Format(time.DateOnly))
		}
	}
	ports.Release()
	for index, path := range configPaths {
		c.startProcess(fmt.Sprint("node-", index), *binary, "node", "run", "--config", path)
	}
	outcome := n.sendTransfer(absent, 0)
	n.waitForEpochs(outcome.Position.Height, 2)
	n.requirePositions(outcome)
	n.verifyLedger()
	public, err := os.ReadFile(c.getPath("public.json"))
	require.NoError(t, err)
	if regexp.MustCompile(`127\.0\.0\.1|Firm 0|USD`).Match(public) {
		t.Error("the public genesis file has an address, a name or an account")
	}
}

func TestGenesisWithMismatchedPossessionProofIsRefused(t *testing.T) {
	s := newShell(t)
	generated, err := devnet.Generate(devnet.NewSpec(4))
	require.NoError(t, errors.Join(err, generated.WriteGenesis(s.getPath("valid.json")), generated.WriteKeyDirectory(s.getPath("keys"), 0)))
	s.run("genesis inspect valid.json")
	state := generated.Genesis.State
	for name, proof := range map[string]protocol.BLSSignature{"missing": {}, "mismatched": state.Registrations[1].Possession} {
		state.Registrations[2].Possession = proof
		generated.Genesis.StateHash = state.Hash()
		require.NoError(t, generated.WriteGenesis(s.getPath("%s.json", name)))
		s.requireFailure("possession", "genesis inspect %s.json", name)
		addresses := reserveAddresses(t, 2).Addresses
		s.requireFailure("possession", "node init --launch-date 2027-03-01 --config %s", s.writeNodeConfig(name, name+".json", "keys", addresses[0], addresses[1]))
	}
}

func TestKeyGenerationNeverOverwrites(t *testing.T) {
	s := newShell(t)
	s.run("keys init --firm-dir acme --validators 2")
	const show = "keys show acme/*.pem acme/validators/0 acme/validators/1"
	before := s.run(show)
	if output := s.run("keys init --firm-dir acme --validators 3"); strings.Count(output, "Created") != 1 {
		t.Errorf("expected only validator 2 to be created:\n%s", output)
	}
	s.requireFailure("refusing to overwrite", "keys generate acme/payment.pem")
	s.requireFailure("refusing to overwrite", "keys certificate --access-key acme/access.pem --out acme/access.pem")
	s.requireFailure("refusing to overwrite", "keys validator --key-dir acme/validators/0 --network launch --out acme/administration.pem")
	if after := s.run(show); after != before {
		t.Errorf("keys changed from\n%s\nto\n%s", before, after)
	}
}
