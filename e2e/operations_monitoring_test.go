package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// fetchURL returns status 0 if the request fails.
func (s *shell) fetchURL(url string) (status int, body string) {
	httpClient := &http.Client{Timeout: stepTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(data)
}

// waitForResponse polls url until its response has expectedStatus and contains expectedText.
func (s *shell) waitForResponse(url string, expectedStatus int, expectedText string) {
	s.Helper()
	waitUntil(s, func() error {
		if status, body := s.fetchURL(url); status != expectedStatus || !strings.Contains(body, expectedText) {
			return fmt.Errorf("%s gave %d %.2000s, expected %d with %q", url, status, body, expectedStatus, expectedText)
		}
		return nil
	})
}

// waitForStatusText polls 'dovetail status' until its output, whatever the exit status, has all of expected.
func (s *shell) waitForStatusText(url string, expected ...string) {
	s.Helper()
	waitUntil(s, func() error {
		output, err := s.execute("status --node %s", url)
		if slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) }) {
			return errors.Join(fmt.Errorf("status is\n%sexpected %q", output, expected), err)
		}
		return nil
	})
}

// scrapeMetrics returns the value of each dovetail series, by name and labels.
func (s *shell) scrapeMetrics(url string) map[string]float64 {
	s.Helper()
	_, body := s.fetchURL(url + "/metrics")
	samples := make(map[string]float64)
	for _, match := range regexp.MustCompile(`(?m)^(dovetail_.*) (\S+)$`).FindAllStringSubmatch(body, -1) {
		value, err := strconv.ParseFloat(match[2], 64)
		require.NoError(s, err)
		samples[match[1]] = value
	}
	return samples
}

func readText(t testing.TB, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

// listLogMessages checks that each line of the log is a structured record, and returns their messages.
func listLogMessages(t testing.TB, process *cluster.Process) (messages []string) {
	t.Helper()
	for line := range strings.Lines(readText(t, process.LogPath)) {
		var record struct {
			Time       time.Time
			Level, Msg string
		}
		if err := json.Unmarshal([]byte(line), &record); err != nil || record.Time.IsZero() || record.Level == "" || record.Msg == "" {
			t.Fatalf("log line %q is not JSON with time, level and msg: %v", line, err)
		}
		messages = append(messages, record.Msg)
	}
	return messages
}

func TestEveryAlertHasItsSeriesRuleTestAndResponse(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	// A counter with a label appears with its first event.
	n.requireFailure("insufficient_funds", "transfer send --devnet net --from F0-0 --to F1-0 --currency USD --amount %d", devnet.InitialBalance+1)
	n.postTransactions([]byte("{"))
	rules := readText(t, "../deploy/alerts.yml")
	expectedSeries := append(regexp.MustCompile(`dovetail_\w+`).FindAllString(rules, -1),
		`dovetail_entries_total{result="insufficient_funds"} 1`, `dovetail_api_rejections_total{code="malformed_json"} 1`)
	for _, series := range expectedSeries {
		n.waitForResponse(n.urls[0]+"/metrics", http.StatusOK, "\n"+series)
	}
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1)
	if len(alerts) < 8 {
		t.Fatalf("found %d alerts, expected at least 8", len(alerts))
	}
	for _, path := range []string{"../deploy/alerts_test.yml", "../docs/operations.md"} {
		for _, alert := range alerts {
			if !strings.Contains(readText(t, path), alert[1]) {
				t.Errorf("%s lacks alert %s", path, alert[1])
			}
		}
	}
}

func TestHaltedLedgerNamesUnreachableFirmsAndRestartIsNotReady(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	outcome, url := n.sendTransfer(0, 1), n.urls[0]
	n.requirePositions(outcome)
	n.killValidator(2)
	n.killValidator(3)
	expected := []string{"NOT ADVANCING", "Only 56.7% of stake is reachable"}
	for firm, share := range map[int]string{2: "22.9%", 3: "20.4%"} {
		expected = append(expected, fmt.Sprintf("firm %d %q: 1 of 1 validators, %s of all stake", firm, n.genesis.State.Firms[firm].Name, share))
	}
	n.waitForStatusText(url, expected...)
	if samples := n.scrapeMetrics(url); int(1000*samples["dovetail_reachable_stake_ratio"]) != 567 || samples["dovetail_block_age_seconds"] < 1 {
		t.Errorf("metrics do not show the halt: %v", samples)
	}
	// A validator of a halted ledger still serves reads, unless it has restarted since.
	n.waitForResponse(url+"/readyz", http.StatusOK, "ok")
	n.killValidator(0)
	restarted := n.restartValidator(0)
	n.waitForResponse(url+"/healthz", http.StatusOK, "ok")
	n.waitForResponse(url+"/readyz", http.StatusServiceUnavailable, string(client.CodeCatchingUp))
	n.waitForStatusText(url, append(expected, "status replies cover 56.7% of stake")...)
	if _, hasHeight := n.scrapeMetrics(url)["dovetail_height"]; hasHeight {
		t.Error("metrics show a height before the restart procedure has finished")
	}
	waitUntil(t, func() error {
		if !strings.Contains(restarted.ReadLogTail(10), "ledger is not advancing") {
			return errors.New("the log does not report the halt")
		}
		return nil
	})

	n.restartValidator(2)
	n.waitForResponse(url+"/readyz", http.StatusOK, "ok")
	n.urls = n.urls[:3]
	n.requirePositions(outcome, n.sendTransfer(1, 0))
	listLogMessages(t, restarted)
}

func TestValidatorsShutDownCleanlyUnderLoad(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	finishLoad := n.startCheckedLoad()
	n.killValidator(0)
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT} {
		process := n.restartValidator(0)
		n.waitForEpochs(n.getStatus(n.urls[1]).Height, 1)
		process.Signal(signal)
		waitForExit(t, process.PID())
		<-process.Exited
		if messages := listLogMessages(t, process); !process.GetState().Success() || messages[len(messages)-1] != "validator stopped" {
			t.Fatalf("after %s: %s with log %q, expected status 0 and a final record", signal, process.GetState(), messages)
		}
	}
	n.restartValidator(0)
	finishLoad()
}

// The instant between a draw and its broadcast is too short to observe from outside; internal/validator/node tests
// that. This test shows that no series, log message or field exists only for the holder of a seat.
func TestSeatHolderHasSameSeriesLogMessagesAndFieldsAsSeatlessValidator(t *testing.T) {
	t.Parallel()
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	const validatorCount, seatless = 5, 4
	ports := reserveAddresses(t, 2*validatorCount)
	spec := devnet.NewSpec(validatorCount)
	spec.Parameters.RoundIntervalMillis = 250
	spec.Validators[seatless].Stake = 1
	for index := range spec.Validators {
		spec.Validators[index].Address = ports.Addresses[index]
	}
	generated, err := devnet.Generate(spec)
	require.NoError(t, err)
	require.NoError(t, generated.WriteGenesis(n.getPath("genesis.json")))
	n.genesis = generated.Genesis
	ports.Release()
	var processes []*cluster.Process
	for id := range validatorCount {
		name := fmt.Sprint("node-", id)
		path := n.writeNodeConfig(name, "genesis.json", name+"-keys", ports.Addresses[id], ports.Addresses[validatorCount+id])
		config := editConfig(t, path, func(config *node.Config) { config.LogLevel = slog.LevelDebug })
		require.NoError(t, errors.Join(generated.WriteKeyDirectory(config.KeyDirectory, protocol.ValidatorID(id)), node.Init(config, n.genesis)))
		processes = append(processes, n.startProcess(name, *binary, "node", "run", "--config", path))
		n.urls = append(n.urls, "http://"+config.APIAddress)
	}
	n.waitForHeight(8, n.urls...)
	listFeatures := func(id int) map[string]bool {
		features := make(map[string]bool)
		for series := range n.scrapeMetrics(n.urls[id]) {
			// The test's own polling causes rejections.
			features[series] = !strings.HasPrefix(series, "dovetail_api_rejections")
		}
		_, body := n.fetchURL(n.urls[id] + "/v1/status")
		for _, field := range regexp.MustCompile(`"\w+":`).FindAllString(body, -1) {
			features[field] = true
		}
		for _, message := range listLogMessages(t, processes[id]) {
			// Load on the machine can stall one validator alone.
			features[message] = message != "ledger is not advancing"
		}
		return features
	}
	// Validator 0 expects 6 proposer seats and 30 committee seats in each round.
	waitUntil(t, func() error {
		holderOnly, shared := listFeatures(0), listFeatures(seatless)
		if !shared["block applied"] || !shared["dovetail_height"] || !shared[`"state":`] {
			return fmt.Errorf("the seatless validator has only %v", shared)
		}
		if maps.DeleteFunc(holderOnly, func(feature string, isCompared bool) bool { return !isCompared || shared[feature] }); len(holderOnly) > 0 {
			return fmt.Errorf("only the seat holder has %v", holderOnly)
		}
		return nil
	})
}

func editConfig(t testing.TB, path string, edit func(*node.Config)) node.Config {
	t.Helper()
	config, err := node.ReadConfig(path)
	require.NoError(t, err)
	edit(&config)
	require.NoError(t, node.WriteConfig(path, config))
	return config
}
