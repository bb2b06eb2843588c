package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestReservationsArePostedVoidedAndReleasedFromTheCommandLine(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	const create = "reservation create --from F0-1 --to F1-1 --currency USD --amount %d --until %s"
	preimage, id, deadline := protocol.Preimage{7}, client.NewTransferID(), time.Now().Add(7*24*time.Hour).Format(time.RFC3339)
	n.requireFailure("deadline_too_late", create+" --devnet net", 1, "800h")
	createLocked := fmt.Sprintf(create+" --id %s --hash-lock %s --reference 'order 5' --plaintext-references", 1000, deadline, id, protocol.ComputeHashLock(preimage))
	locked := n.settle("%s", createLocked)
	if repeated := n.settle("%s", createLocked); repeated.Position != locked.Position || repeated.Status != client.StatusReserved {
		t.Errorf("the repeated reservation has the outcome %+v, expected %+v", repeated, locked)
	}
	voided, ignored := n.settle(create, 30, "1h"), n.settle(create, 200, "4s")
	n.settle(create, 4, "1h")
	n.requireOutput(locked.ID.String(), "reservation list --devnet net --firm 1")
	n.requireFailure("may still be open", "reservation wait --devnet net --firm 0 --timeout 1s %s", locked.ID)

	n.requireFailure("wrong_preimage", "reservation post --devnet net --firm 0 %s", locked.ID)
	n.settle("reservation post --firm 0 --amount 600 --preimage %s %s", preimage, locked.ID)
	n.requireOutput("preimage   "+preimage.String(), "reservation wait --devnet net --firm 0 %s", locked.ID)
	n.settle("reservation void --firm 0 %s", voided.ID)
	n.requireFailure("ended as timed_out", "reservation wait --devnet net --firm 0 %s", ignored.ID)
	n.requireFailure("unknown_reservation", "reservation post --devnet net --firm 0 %s", ignored.ID)
	n.settle("transfer return --firm 0 --amount 100 %s", locked.ID)

	for _, outcome := range []client.Outcome{locked, ignored} {
		n.run("transfer receipt --devnet net --firm 0 --ending --out %[1]s.json %[1]s", outcome.ID)
	}
	n.requireOutput("as the post of reservation "+locked.ID.String(), "verify receipt --devnet net %s.json", locked.ID)
	n.requireFailure("moved no money: timed_out", "verify receipt --devnet net %s.json", ignored.ID)
	n.requireOutput("as the release of reservation "+ignored.ID.String(), "reservation history --devnet net --firm 1")
	n.requireOutput(locked.ID.String(), "account statement --devnet net F1-1")
	var account client.Account
	if n.runJSON(&account, "account get --devnet net F0-1"); account.Balance != devnet.InitialBalance-500 || account.Reserved != 4 {
		t.Errorf("the account is %+v, expected 500 paid and 4 reserved", account)
	}
	n.run("audit export --devnet net --out ledger.export")
	n.requireOutput("(4 minor units) reserved", "audit --devnet net --file ledger.export")
}
