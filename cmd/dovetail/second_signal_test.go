package main

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// signalTestTimeout is reached only if a signal lacks its effect.
const signalTestTimeout = time.Minute

func holdRequest(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }

// refuseAsRateLimited gives an answer that a run retries without a limit, unlike a timeout.
func refuseAsRateLimited(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/problem+json")
	writer.WriteHeader(http.StatusTooManyRequests)
	_ = json.NewEncoder(writer).Encode(client.Problem{Status: http.StatusTooManyRequests, Code: client.CodeRateLimited})
}

// startRunWithoutProofs starts a child process that pays one row, and returns once it waits for a proof that never arrives.
// exits receives the result of its Wait.
func (f *paymentFixture) startRunWithoutProofs(flags string, answerProof http.HandlerFunc, configure func(*exec.Cmd)) (_ *exec.Cmd, exits <-chan error) {
	f.writePaymentFile("id,from,to,currency,amount_minor\n" + testTransferID + ",F0-1,F1-1,USD,5\n")
	proofRequests := make(chan struct{}, 1)
	f.t.Cleanup(f.startProxy(func(writer http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
		if !strings.HasSuffix(request.URL.Path, "/proof") {
			return true
		}
		select {
		case proofRequests <- struct{}{}:
		default:
		}
		answerProof(writer, request)
		return false
	}))
	command := f.newChildCommand("transfer send --file " + f.getPath("payments.csv") + " " + flags)
	configure(command)
	f.check(command.Start())
	waitResults := make(chan error, 1)
	go func() { waitResults <- command.Wait() }()
	select {
	case <-proofRequests:
	case err := <-waitResults:
		f.t.Fatalf("the command ended with %v before it requested a proof: %v", err, command.Stderr)
	}
	return command, waitResults
}

func (f *paymentFixture) checkSettledResult(exitErr error, errorOutput string) {
	results, err := os.ReadFile(f.getPath("results.csv"))
	f.check(err)
	if !strings.Contains(string(results), ",settled,") {
		f.t.Errorf("the command ended with %v, printed %q and wrote the results %q, expected a settled row", exitErr, errorOutput, results)
	}
}

func TestSecondSignalDuringTheWaitForProofsKeepsTheResults(t *testing.T) {
	runMainIfChild()
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	var errorOutput strings.Builder
	command, exits := f.startRunWithoutProofs("--results "+f.getPath("results.csv"), holdRequest, func(command *exec.Cmd) { command.Stderr = &errorOutput })
	f.check(command.Process.Signal(os.Interrupt))
	time.Sleep(500 * time.Millisecond)
	_ = command.Process.Signal(syscall.SIGTERM) // on a busy host, the command may have ended
	exitErr := <-exits
	f.checkSettledResult(exitErr, errorOutput.String())
}

func TestSecondSignalEndsTheWaitForProofs(t *testing.T) {
	// The first signal does not cancel this child's context, so no grace period ends the wait.
	if arguments := os.Getenv(argumentsVariable); arguments != "" {
		root := newRootCommand()
		root.SetArgs(strings.Fields(arguments))
		os.Exit(cli.ExecuteContext(context.Background(), root))
	}
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	var errorOutput strings.Builder
	command, exits := f.startRunWithoutProofs("--results "+f.getPath("results.csv"), refuseAsRateLimited, func(command *exec.Cmd) { command.Stderr = &errorOutput })
	f.check(command.Process.Signal(os.Interrupt))
	f.check(command.Process.Signal(syscall.SIGTERM))
	select {
	case exitErr := <-exits:
		f.checkSettledResult(exitErr, errorOutput.String())
	case <-time.After(signalTestTimeout):
		t.Fatalf("the command still waits for proofs %s after the second signal", signalTestTimeout)
	}
}

func TestLaterSignalEndsARunThatIsBlockedOnItsOutput(t *testing.T) {
	runMainIfChild()
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	reader, writer, err := os.Pipe()
	f.check(err)
	defer writer.Close()
	defer reader.Close()
	// The write fills the pipe before the first byte is readable, and ends when reader is closed.
	go func() { _, _ = writer.Write(make([]byte, 4<<20)) }()
	_, err = reader.Read(make([]byte, 1))
	f.check(err)
	command, exits := f.startRunWithoutProofs("", holdRequest, func(command *exec.Cmd) { command.Stdout = writer })
	// Equal signals can be merged, and the handler is removed asynchronously, so the signal is repeated.
	for timeout := time.After(signalTestTimeout); ; {
		_ = command.Process.Signal(syscall.SIGTERM) // the command may have ended
		select {
		case exitErr := <-exits:
			if status, _ := command.ProcessState.Sys().(syscall.WaitStatus); status.Signal() != syscall.SIGTERM {
				t.Errorf("the command ended with %v, expected termination by SIGTERM", exitErr)
			}
			return
		case <-timeout:
			t.Fatalf("the command still runs after SIGTERM was repeated for %s", signalTestTimeout)
		case <-time.After(20 * time.Millisecond):
		}
	}
}
