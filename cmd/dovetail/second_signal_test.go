package main

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSecondSignalDuringTheWaitForProofsKeepsTheResults(t *testing.T) {
	runMainIfChild()
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	f.writePaymentFile("id,from,to,currency,amount_minor\n" + testTransferID + ",F0-1,F1-1,USD,5\n")
	proofRequests := make(chan struct{}, 1)
	defer f.startProxy(func(_ http.ResponseWriter, request *http.Request, _ []*protocol.Transaction) bool {
		if !strings.HasSuffix(request.URL.Path, "/proof") {
			return true
		}
		select {
		case proofRequests <- struct{}{}:
		default:
		}
		<-request.Context().Done()
		return false
	})()
	var errorOutput strings.Builder
	command := f.newChildCommand("transfer send --file " + f.getPath("payments.csv") + " --results " + f.getPath("results.csv"))
	command.Stderr = &errorOutput
	f.check(command.Start())
	exits := make(chan error, 1)
	go func() { exits <- command.Wait() }()
	select {
	case <-proofRequests:
	case err := <-exits:
		t.Fatalf("the command ended with %v before it requested a proof: %s", err, errorOutput.String())
	}
	f.check(command.Process.Signal(os.Interrupt))
	time.Sleep(500 * time.Millisecond)
	_ = command.Process.Signal(syscall.SIGTERM) // on a busy host, the command may have ended
	exitErr := <-exits
	results, err := os.ReadFile(f.getPath("results.csv"))
	f.check(err)
	if !strings.Contains(string(results), ",settled,") {
		t.Errorf("the command ended with %v, printed %q and wrote the results %q, expected a settled row", exitErr, errorOutput.String(), results)
	}
}
