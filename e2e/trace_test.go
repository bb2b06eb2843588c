package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func hasDelay(trace *wire.Trace, cause wire.DelayCause) bool {
	return slices.ContainsFunc(trace.Delays, func(delay wire.Delay) bool { return delay.Cause == cause })
}

func TestTraceExplainsALostQuorum(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.sendTransfer(0, 1)
	transfer := newTransfer(0, 1, 1)
	command := fmt.Sprintf("transfer trace --firm 0 %s --devnet net", transfer.ID)
	n.requireFailure("4 of 4 validators answered, and none knows ID", "%s", command)
	readTrace := func(validator int) *wire.Trace {
		var output struct{ Validators []struct{ Trace *wire.Trace } }
		n.runJSON(&output, "%s --node %s", command, n.urls[validator])
		return output.Validators[0].Trace
	}
	signalValidators := func(signal syscall.Signal) {
		for _, validator := range n.manifest.Validators[:2] {
			require.NoError(t, syscall.Kill(validator.PID, signal))
		}
	}

	sender := n.newClient(client.Config{URLs: n.urls[2:3], Firm: 0, Signer: n.readSigner(0, protocol.RolePayment)})
	transaction := require.Value(sender.Sign(transfer))
	signalValidators(syscall.SIGSTOP)
	defer signalValidators(syscall.SIGCONT)
	errs := make(chan error, 1)
	go func() {
		_, err := sender.Submit(newContext(t), []*protocol.Transaction{transaction}, nil)
		errs <- err
	}()
	waitUntil(t, func() error {
		reply := sender.TraceTransfer(newContext(t), transaction.EntryKey(0))[0]
		if reply.Err != nil || reply.Trace.Status != wire.StatusPending || !hasDelay(reply.Trace, wire.CauseLostQuorum) {
			return fmt.Errorf("the trace is %+v with the error %v, expected status pending and a lost quorum", reply.Trace, reply.Err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	if text := n.run("%s", command); !strings.Contains(text, "status     pending") || !strings.Contains(text, "lost_quorum") || strings.Count(text, "\nerror ") != 2 {
		t.Errorf("the output is\n%s\nexpected a pending transfer, a lost quorum, and an error for each stopped validator", text)
	}
	signalValidators(syscall.SIGCONT)
	require.NoError(t, <-errs)

	trace := readTrace(2)
	times := []protocol.Time{trace.RecordedSince, trace.Accepted, trace.Batched, trace.Applied, trace.Answered}
	if trace.Status != wire.StatusSettled || !slices.IsSorted(times) || trace.Proposed == 0 || !hasDelay(trace, wire.CauseLostQuorum) {
		t.Errorf("the ingress validator's trace is %+v, expected ascending times and a lost quorum", trace)
	}
	n.waitForHeight(trace.Position.Height, n.urls...)
	if other := readTrace(3); other.Accepted != 0 || other.Proposed != trace.Proposed || !strings.Contains(other.Note, "has not accepted it") {
		t.Errorf("another validator's trace is %+v, expected only the block's stages and a note", other)
	}
	text := n.run("%s", command)
	if t.Log(text); strings.Count(text, "\nvalidator ") != 1 || !strings.Contains(text, n.urls[2]) {
		t.Errorf("the output does not have exactly the trace of %s", n.urls[2])
	}

	n.killValidator(2)
	n.restartValidator(2)
	n.waitForHeight(trace.Position.Height, n.urls[2])
	if restarted := readTrace(2); restarted.Status != wire.StatusSettled || restarted.Accepted != 0 || restarted.Applied != 0 || !strings.Contains(restarted.Note, "before its start") {
		t.Errorf("the restarted validator's trace is %+v, expected only the proposal and a note", restarted)
	}
}
