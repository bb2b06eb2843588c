package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

const argumentsVariable = "DOVETAIL_TEST_ARGUMENTS"

// runMainIfChild runs the command line of newChildCommand and exits, if this process is that child.
func runMainIfChild() {
	if arguments := os.Getenv(argumentsVariable); arguments != "" {
		os.Args = append(os.Args[:1], strings.Fields(arguments)...)
		main()
	}
}

// newChildCommand returns a process that runs commandLine. The test must start with runMainIfChild.
func (f *paymentFixture) newChildCommand(commandLine string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), os.Args[0], "-test.run", "^"+f.t.Name()+"$")
	command.Env = append(os.Environ(), argumentsVariable+"="+commandLine+" --devnet "+f.directory+" --node "+f.url)
	return command
}

func TestPaymentIntoAClosedPipeNamesItsID(t *testing.T) {
	runMainIfChild()
	f := newPaymentFixture(t)
	reader, writer, err := os.Pipe()
	f.check(err)
	defer writer.Close()
	f.check(reader.Close())
	var errorOutput strings.Builder
	command := f.newChildCommand("transfer send --json --from F0-1 --to F1-1 --currency USD --amount 5")
	command.Stdout, command.Stderr = writer, &errorOutput
	if err := command.Run(); command.ProcessState.ExitCode() != exitOutcomeUnknown || !strings.Contains(errorOutput.String(), "repeat the command with --id") {
		t.Errorf("the command ended with %v and printed %q, expected exit status %d and the ID", err, errorOutput.String(), exitOutcomeUnknown)
	}
}
