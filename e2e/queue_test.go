package e2e

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
)

func TestQueuedPaymentsAreOffsetCancelledAndDiscardedFromTheCommandLine(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	const send, amount = "queue send --from %s --to %s --currency USD --amount %d --until %s", 5 * devnet.InitialBalance
	n.requireFailure("is not one of [urgent normal low]", send+" --devnet net --priority high", "F0-1", "F1-1", 1, "1h")
	first := n.settle(send+" --reference 'order 5' --plaintext-references", "F0-1", "F1-1", amount, "1h")
	cancelled, ignored := n.settle(send, "F0-1", "F1-1", 1, "1h"), n.settle(send+" --priority low", "F0-2", "F1-1", amount, "4s")
	n.settle(send+" --priority urgent", "F0-3", "F1-1", amount+7, "1h")
	n.settle("reservation create --from F0-1 --to F2-1 --currency USD --amount 4 --until 1h")
	n.requireOutput("reserved 0.04 USD", "queue list --devnet net --firm 0")
	n.requireOutput("ending     none yet", "transfer get --devnet net --firm 0 %s", first.ID)
	if outcome := n.settle("queue cancel --firm 0 %s", cancelled.ID); first.Status != client.StatusQueued || outcome.Status != client.StatusCancelled {
		t.Errorf("the statuses are %s and %s, expected queued and cancelled", first.Status, outcome.Status)
	}
	n.requireFailure("ended as timed_out", "queue wait --devnet net --firm 0 %s", ignored.ID)

	n.settle(send, "F1-1", "F2-1", amount, "1h")
	last := n.settle(send, "F2-1", "F0-1", amount, "1h")
	var ending client.TransferRecord
	if n.runJSON(&ending, "queue wait --devnet net --firm 0 %s", first.ID); ending.Position.Height != last.Position.Height {
		t.Errorf("the cycle settles at height %d, expected %d", ending.Position.Height, last.Position.Height)
	}
	n.requireFailure("unknown_queued_payment", "queue cancel --devnet net --firm 0 %s", first.ID)
	n.requireOutput("order 5", "account statement --devnet net F1-1")
	n.settle("transfer return --firm 0 --amount 100 %s", first.ID)
	n.requireOutput("returned   1.00 USD", "transfer get --devnet net --firm 0 %s", first.ID)
	n.run("transfer receipt --devnet net --firm 0 --ending --out ending.json %s", first.ID)
	n.requireOutput("as the settlement of queued payment "+first.ID.String(), "verify receipt --devnet net ending.json")
	n.requireOutput("as the discard of queued payment "+ignored.ID.String(), "queue history --devnet net --firm 0")
	n.run("audit export --devnet net --out ledger.export")
	n.requireOutput("7 minor units) queued", "audit --devnet net --file ledger.export")
}
