package ordering

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// account executes transfers. One with a zero Credit is rejected for another cause than funds.
type account struct {
	balance   protocol.Amount
	isSettled map[*protocol.Transfer]bool
}

func (a *account) executeTransfers(transfers []*protocol.Transfer) {
	for _, transfer := range transfers {
		if transfer.Credit != 0 && transfer.Amount <= a.balance {
			a.balance, a.isSettled[transfer] = a.balance-transfer.Amount, true
		}
	}
}

func TestRoundsInAnyOrderGiveTheResultsOfTheSequence(t *testing.T) {
	const transferCount, transactionLength, seedCount = 5000, 60, 100
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		sequence, total := make([]*protocol.Transfer, transferCount), protocol.Amount(0)
		for index := range sequence {
			sequence[index] = &protocol.Transfer{Amount: 1 + protocol.Amount(1e5*random.ExpFloat64()*random.ExpFloat64()), Credit: protocol.AccountID(random.IntN(500))}
			total += sequence[index].Amount
		}
		expected, actual := &account{total / 5, map[*protocol.Transfer]bool{}}, &account{total / 5, map[*protocol.Transfer]bool{}}
		for rest := sequence; len(rest) > 0; {
			count := min(transactionLength, len(rest))
			transactions := [][]*protocol.Transfer{rest[:count]}
			if fundedCount := CountFundedTransfers(rest, actual.balance); fundedCount > count {
				count, transactions = fundedCount, slices.Collect(slices.Chunk(rest[:fundedCount], 1))
			}
			// Funds arrive between the read of the balance and the round's block.
			arrivingAmount := protocol.Amount(random.Int64N(int64(total/200)) * random.Int64N(2))
			expected.balance, actual.balance = expected.balance+arrivingAmount, actual.balance+arrivingAmount
			expected.executeTransfers(rest[:count])
			for _, index := range random.Perm(len(transactions)) {
				actual.executeTransfers(transactions[index])
			}
			rest = rest[count:]
		}
		if index := slices.IndexFunc(sequence, func(transfer *protocol.Transfer) bool {
			return actual.isSettled[transfer] != expected.isSettled[transfer]
		}); index >= 0 {
			t.Fatalf("seed %d: transfer %d has another result than in the sequence", seed, index)
		}
	}
}
