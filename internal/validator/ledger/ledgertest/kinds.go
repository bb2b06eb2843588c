package ledgertest

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// BuildEveryKind returns a transaction of each kind that version 2 has, and one of each kind and format that version 5 added.
func BuildEveryKind(t testing.TB, secrets *devnet.Network) (earlier, later []*protocol.Transaction) {
	b := &Builder{T: t, Secrets: secrets, NetworkHash: secrets.Genesis.Hash()}
	b.SetSeed(0)
	payer, payee := NewAccount(1, 0), NewAccount(2, 0)
	plain, reservation := b.NewTransfer(payer, payee, 5), b.NewReservation(payer, payee, 5, 99)
	queueable, post := b.NewQueueable(payer, payee, 5, protocol.PriorityLow, 99), b.BuildPost(reservation, 5)
	buildReturn := func(original protocol.Transfer) *protocol.Transaction {
		return b.BuildReturn(protocol.OriginalProof{Transfer: original}, 1)
	}
	buildSuccessor := func(transaction protocol.Transaction) *protocol.Transaction {
		transaction.Predecessor = &protocol.Predecessor{ID: plain.ID}
		return b.FinishTransaction(transaction, b.Secrets.Firms[transaction.Firm].Payment)
	}
	settlement := queueable
	settlement.Kind = protocol.TransferSettlement
	earlier = []*protocol.Transaction{
		b.BuildPayment(plain), buildReturn(plain), b.BuildGroup(nil, b.BuildExchange(1, 1)...), b.BuildFunding(payer, 1), b.BuildFunding(payer, -1),
		// An operation's payload is opaque to a batch.
		b.BuildAdministration(1, protocol.Action{Type: protocol.ActionSetInstantPayments}),
	}
	return earlier, []*protocol.Transaction{
		b.BuildPayment(reservation), post, b.BuildVoid(reservation), b.BuildPayment(queueable), b.BuildCancellation(queueable), b.BuildPayment(b.NewMessage(1, 2, 10)),
		buildReturn(post.Transfers[0]), buildReturn(queueable), buildReturn(settlement), buildSuccessor(*earlier[0]), buildSuccessor(*earlier[1]),
	}
}
