package e2e

import (
	"context"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const loadInterval = 20 * time.Millisecond

// load sends transfers of 1 minor unit at a fixed rate, and records each outcome.
type load struct {
	stop     context.CancelFunc
	requests sync.WaitGroup
	mutex    sync.Mutex
	outcomes []client.Outcome
}

// startLoad sends from account number of payer to the same number of payee, which nothing else may use.
func (n *network) startLoad(sender *client.Client, payer, payee protocol.FirmID, number uint64) *load {
	l := new(load)
	ctx, stop := context.WithCancel(n.Context())
	l.stop = stop
	l.requests.Go(func() {
		for ticker := time.NewTicker(loadInterval); ctx.Err() == nil; <-ticker.C {
			l.requests.Go(func() {
				transfer := newTransfer(payer, payee, 1)
				transfer.Debit, transfer.Credit = protocol.NewAccountID(payer, number), protocol.NewAccountID(payee, number)
				sendCtx, cancel := context.WithTimeout(n.Context(), stepTimeout)
				defer cancel()
				outcome, _ := sender.Send(sendCtx, transfer) // The caller checks Status.
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.outcomes = append(l.outcomes, outcome)
			})
		}
	})
	n.Cleanup(l.requests.Wait)
	return l
}

// finishLoad stops l. It checks that every validator has each settled transfer at its position, and
// that account number of payer lost exactly their sum.
func (n *network) finishLoad(l *load, payer protocol.FirmID, number uint64) (settled, others []client.Outcome) {
	n.Helper()
	l.stop()
	l.requests.Wait()
	for _, outcome := range l.outcomes {
		if outcome.Status == client.StatusSettled {
			settled = append(settled, outcome)
		} else {
			others = append(others, outcome)
		}
	}
	if len(settled) == 0 {
		n.Fatalf("none of %d transfers settled", len(others))
	}
	n.requirePositions(settled...)
	expected := devnet.InitialBalance - protocol.Amount(len(settled))
	for _, url := range n.urls {
		if balance := n.getBalance(url, protocol.NewAccountID(payer, number)); balance != expected {
			n.Fatalf("%s shows balance %d after %d settled transfers, expected %d", url, balance, len(settled), expected)
		}
	}
	return settled, others
}

// startCheckedLoad sends transfers from firm 0 to firm 1. The returned function stops, and checks that
// each of them settled exactly once.
func (n *network) startCheckedLoad() (finish func()) {
	const number = 1
	l := n.startLoad(n.newSigningClient(0, protocol.RolePayment), 0, 1, number)
	return func() {
		n.Helper()
		if settled, others := n.finishLoad(l, 0, number); len(others) > 0 {
			n.Fatalf("%d transfers settled and %d did not, such as %+v", len(settled), len(others), others[0])
		}
	}
}
