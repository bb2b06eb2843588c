// Package e2e tests the dovetail program as its users run it: real processes, sockets and files.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var (
	binary  = flag.String("binary", "", "absolute path of the dovetail program to test, such as a -race build (default: build it)")
	isLarge = flag.Bool("large", false, "also run the tests that start 60 validators")
)

// stepTimeout only turns a hang into a failure. It is far above what a loaded machine needs.
const stepTimeout = 2 * time.Minute

func TestMain(m *testing.M) {
	flag.Parse()
	if *binary == "" {
		directory, err := os.MkdirTemp("", "dovetail-e2e-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(directory)
		*binary = filepath.Join(directory, "dovetail")
		if output, err := exec.Command("go", "build", "-o", *binary, "../cmd/dovetail").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("build dovetail: %v\n%s", err, output))
		}
	}
	m.Run()
}

// TestEveryCommandHasHelpWithExample also reads the program's sources, which makes go test discard its
// cached result for this package when they change.
func TestEveryCommandHasHelpWithExample(t *testing.T) {
	require.KeepInShortMode(t)
	require.NoError(t, filepath.WalkDir("../cmd/dovetail", func(path string, _ fs.DirEntry, err error) error {
		if err == nil {
			_, err = os.Stat(path)
		}
		return err
	}))
	commandCount := 0
	for pending := []string{""}; len(pending) > 0; pending = pending[1:] {
		help := newShell(t).run("%s --help", pending[0])
		if commandCount++; !strings.Contains(help, "Examples:") || !strings.Contains(help, "--json") {
			t.Errorf("'dovetail %s --help' has no example or no --json", pending[0])
		}
		_, subcommands, _ := strings.Cut(help, "Available Commands:\n")
		subcommands, _, _ = strings.Cut(subcommands, "\n\n")
		for line := range strings.Lines(subcommands) {
			if name := strings.Fields(line)[0]; name != "help" && name != "completion" {
				pending = append(pending, pending[0]+" "+name)
			}
		}
	}
	if commandCount < 30 {
		t.Errorf("found %d commands, expected at least 30", commandCount)
	}
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls check until it returns nil.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(stepTimeout); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", stepTimeout, err)
		}
	}
}

// shell runs dovetail in one working directory.
type shell struct {
	testing.TB
	directory string
	// environment is added to that of each command and process.
	environment []string
}

func newShell(t testing.TB) *shell {
	require.SkipInShortMode(t)
	return &shell{TB: t, directory: t.TempDir()}
}

func (s *shell) getPath(format string, arguments ...any) string {
	return filepath.Join(s.directory, fmt.Sprintf(format, arguments...))
}

// buildCommand splits the formatted line at spaces outside single quotes, and expands * like a shell.
func (s *shell) buildCommand(format string, arguments ...any) *exec.Cmd {
	var words []string
	for index, part := range strings.Split(fmt.Sprintf(format, arguments...), "'") {
		if index%2 == 1 {
			words = append(words, part)
			continue
		}
		for word := range strings.FieldsSeq(part) {
			if !strings.Contains(word, "*") {
				words = append(words, word)
				continue
			}
			matches, err := fs.Glob(os.DirFS(s.directory), word)
			require.NoError(s, err)
			words = append(words, matches...)
		}
	}
	command := exec.CommandContext(newContext(s), *binary, words...)
	command.Dir, command.Env = s.directory, append(os.Environ(), s.environment...)
	return command
}

func (s *shell) execute(format string, arguments ...any) (stdout string, err error) {
	command := s.buildCommand(format, arguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w\n%s%s", err, output, &stderr)
	}
	return string(output), err
}

// run returns the output of a command that must succeed.
func (s *shell) run(format string, arguments ...any) string {
	s.Helper()
	output, err := s.execute(format, arguments...)
	if err != nil {
		s.Fatalf("dovetail %s: %v", fmt.Sprintf(format, arguments...), err)
	}
	return output
}

// runJSON decodes the output of a command that must succeed into result.
func (s *shell) runJSON(result any, format string, arguments ...any) {
	s.Helper()
	require.NoError(s, json.Unmarshal([]byte(s.run(format+" --json", arguments...)), result))
}

// requireFailure runs a command that must fail, with expected in its output.
func (s *shell) requireFailure(expected, format string, arguments ...any) {
	s.Helper()
	if output, err := s.execute(format, arguments...); err == nil {
		s.Fatalf("dovetail %s succeeded, expected a failure with %q:\n%s", fmt.Sprintf(format, arguments...), expected, output)
	} else if !strings.Contains(err.Error(), expected) {
		s.Fatalf("dovetail %s: %v\nexpected %q", fmt.Sprintf(format, arguments...), err, expected)
	}
}

// copyFiles copies the files that match pattern, with their modes, into the directory destination.
func copyFiles(t testing.TB, pattern, destination string) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(destination, 0o700))
	for _, path := range paths {
		info, statErr := os.Stat(path)
		data, readErr := os.ReadFile(path)
		require.NoError(t, errors.Join(statErr, readErr))
		require.NoError(t, keys.EnsureFile(filepath.Join(destination, filepath.Base(path)), data, info.Mode()))
	}
}
