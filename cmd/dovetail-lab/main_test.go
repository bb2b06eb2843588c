package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/child"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/labtest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// runMainVariable makes the test executable behave as the command.
const runMainVariable = "DOVETAIL_LAB_TEST_MAIN"

func TestMain(m *testing.M) {
	child.RunIfChild()
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

func writeScenario(t *testing.T, s *scenario.Scenario) string {
	path := filepath.Join(t.TempDir(), "scenario.json")
	encoded, _ := json.Marshal(s)
	if err := os.WriteFile(path, encoded, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func execute(t *testing.T, arguments ...string) (status int, output string) {
	var buffer bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append(arguments, "--json"))
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	return cli.ExecuteContext(t.Context(), root), buffer.String()
}

func TestCheckRepeatsTheReportOfRun(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	directory := t.TempDir()
	status, runOutput := execute(t, "run", writeScenario(t, labtest.NewScenario(t, 1)), "--history-directory", directory, "--data-directory", t.TempDir())
	if status != 0 || !strings.Contains(runOutput, `"violations":[]`) {
		t.Fatalf("run has status %d: %s", status, runOutput)
	}
	if status, checkOutput := execute(t, "check", directory); status != 0 || checkOutput != runOutput {
		t.Errorf("check has status %d and another report:\n%s\n%s", status, runOutput, checkOutput)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	if err := os.Truncate(paths[0], 4096); err != nil {
		t.Fatal(err)
	}
	if status, output := execute(t, "check", directory); status == 0 || !strings.Contains(output, "ends early") {
		t.Errorf("check of a truncated history has status %d: %s", status, output)
	}
}

func TestRunRefusesWhatCannotWork(t *testing.T) {
	small, huge := labtest.NewScenario(t, 1), labtest.NewScenario(t, 600_000)
	huge.Load.Phases[0].TransfersPerS = 1e6
	for expected, arguments := range map[string][]string{
		"GiB of disk space":             {writeScenario(t, huge)},
		"need --hosts and --start-time": {writeScenario(t, small), "--hosts", "127.0.0.1,127.0.0.1", "--history-directory", t.TempDir()},
		"has passed":                    {writeScenario(t, small), "--start-time", "1"},
		"--host-index is 1":             {writeScenario(t, small), "--host-index", "1"},
	} {
		if status, output := execute(t, append([]string{"run"}, arguments...)...); status == 0 || !strings.Contains(output, expected) {
			t.Errorf("status is %d with output %s, expected %q", status, output, expected)
		}
	}
}

// listChildren returns the live processes that pid started.
func listChildren(pid int) (children []string) {
	paths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range paths {
		if status, _ := os.ReadFile(path); bytes.Contains(status, fmt.Appendf(nil, "\nPPid:\t%d\n", pid)) {
			children = append(children, path)
		}
	}
	return children
}

func TestSignalLeavesNoProcessAndNoData(t *testing.T) {
	require.SkipInShortMode(t)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			// A paused validator cannot notice that its pipes have closed.
			s := labtest.NewScenario(t, 300, scenario.Fault{Duration: 300, Action: scenario.ActionPause, Target: scenario.Target{Firms: []int{0}}})
			directory := t.TempDir()
			command := exec.CommandContext(t.Context(), os.Args[0], "run", writeScenario(t, s))
			command.Env = append(os.Environ(), runMainVariable+"=1", "TMPDIR="+directory)
			progress, _ := command.StderrPipe()
			if err := command.Start(); err != nil {
				t.Fatal(err)
			}
			for scanner := bufio.NewScanner(progress); scanner.Scan() && !strings.Contains(scanner.Text(), "warm-up starts"); {
			}
			children := listChildren(command.Process.Pid)
			countInState := func(states string) (count int) {
				for _, path := range children {
					status, _ := os.ReadFile(path)
					if _, state, isAlive := strings.Cut(string(status), "\nState:\t"); isAlive && strings.Contains(states, state[:1]) {
						count++
					}
				}
				return count
			}
			require.WaitUntil(t, "a validator is paused", func() bool { return countInState("T") == 1 })
			if err := command.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			if command.Wait() == nil {
				t.Error("an interrupted run has status 0")
			}
			require.WaitUntil(t, "every child and file is gone", func() bool {
				entries, _ := os.ReadDir(directory)
				return countInState("RSDT") == 0 && len(entries) == 0
			})
		})
	}
}

func TestProductDoesNotLinkTheLab(t *testing.T) {
	output, err := exec.Command("go", "list", "-deps", "../dovetail").CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("/internal/validator/node\n")) || bytes.Contains(output, []byte("/internal/testtools/lab")) {
		t.Errorf("error is %v, and the dependencies of dovetail are:\n%s", err, output)
	}
}
