package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestPaymentIntoAClosedPipeNamesItsID(t *testing.T) {
	const argumentsVariable = "DOVETAIL_TEST_ARGUMENTS"
	if arguments := os.Getenv(argumentsVariable); arguments != "" {
		os.Args = append(os.Args[:1], strings.Fields(arguments)...)
		main()
	}
	f := newPaymentFixture(t)
	reader, writer, err := os.Pipe()
	f.check(err)
	defer writer.Close()
	f.check(reader.Close())
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), argumentsVariable+"=transfer send --json --from F0-1 --to F1-1 --currency USD --amount 5 --devnet "+f.directory+" --node "+f.url)
	command.Stdout, command.Stderr = writer, &errorOutput
	if err := command.Run(); command.ProcessState.ExitCode() != exitOutcomeUnknown || !strings.Contains(errorOutput.String(), "repeat the command with --id") {
		t.Errorf("the command ended with %v and printed %q, expected exit status %d and the ID", err, errorOutput.String(), exitOutcomeUnknown)
	}
}
