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
	var roundCounts []int
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		sequence, total := make([]*protocol.Transfer, transferCount), protocol.Amount(0)
		for index := range sequence {
			sequence[index] = &protocol.Transfer{Amount: 1 + protocol.Amount(1e5*random.ExpFloat64()*random.ExpFloat64()), Credit: protocol.AccountID(random.IntN(500))}
			total += sequence[index].Amount
		}
		expected, actual := &account{total / 5, map[*protocol.Transfer]bool{}}, &account{total / 5, map[*protocol.Transfer]bool{}}
		expected.executeTransfers(sequence)
		roundCount := 0
		for rest := sequence; len(rest) > 0; roundCount++ {
			funds, length := Funds{Available: actual.balance, Uncommitted: actual.balance}, 0
			round := PlanOrderedRound(rest, funds, func(int) bool { length++; return length <= transactionLength })
			if funded := PlanFundedRound(rest, funds); funded.Count > round.Count {
				round = funded
			}
			transactions := make([][]*protocol.Transfer, 1)
			for index, isOrdered := range round.IsOrdered {
				if isOrdered {
					transactions[0] = append(transactions[0], rest[index])
				} else {
					transactions = append(transactions, rest[index:index+1])
				}
			}
			for _, index := range random.Perm(len(transactions)) {
				actual.executeTransfers(transactions[index])
			}
			rest = rest[round.Count:]
		}
		if index := slices.IndexFunc(sequence, func(transfer *protocol.Transfer) bool {
			return actual.isSettled[transfer] != expected.isSettled[transfer]
		}); index >= 0 {
			t.Fatalf("seed %d: transfer %d has another result than in the sequence", seed, index)
		}
		roundCounts = append(roundCounts, roundCount)
	}
	slices.Sort(roundCounts)
	t.Logf("the rounds are %d to %d, and the median is %d", roundCounts[0], roundCounts[seedCount-1], roundCounts[seedCount/2])
}
