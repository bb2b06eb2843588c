package registry

import (
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestClosedIntervalsMatchASet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		registry, expected := Registry{Firms: make([]Firm, 1)}, make(map[protocol.AccountID]bool)
		closed := &registry.Firms[0].closedAccounts
		for range 8 {
			first, count := protocol.AccountID(random.IntN(30)), protocol.AccountID(1+random.IntN(5))
			*closed = mergeInterval(*closed, accountInterval{first, first + count - 1})
			for offset := range count {
				expected[first+offset] = true
			}
		}
		runCount := 0
		for account := range protocol.AccountID(40) {
			if registry.IsAccountClosed(account) != expected[account] {
				t.Fatalf("intervals are %v, but account %d has closed %t", *closed, account, expected[account])
			}
			if expected[account] && !expected[account+1] {
				runCount++
			}
		}
		if len(*closed) != runCount {
			t.Fatalf("intervals are %v, expected %d", *closed, runCount)
		}
	}
}
