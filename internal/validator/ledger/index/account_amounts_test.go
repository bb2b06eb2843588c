package index

import (
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestReservedAmountsAreExactWhetherOrNotTheCacheOverflows(t *testing.T) {
	for _, capacity := range []int{5, 100} {
		x, view, err := Open(Config{FileSystem: memfs.New(), Directory: "/", KeyDirectory: "/", Hasher: execution.NewHasher([32]byte{})}, 0, 0, Files{})
		require.NoError(t, err)
		x.accountAmountCapacity = capacity
		random, accounts, expected := rand.New(rand.NewPCG(1, 1)), make([]protocol.AccountID, 30), make([]protocol.Amount, 30)
		for index := range accounts {
			accounts[index] = protocol.NewAccountID(protocol.FirmID(index%3), uint64(index))
		}
		for step := range 200 {
			index := random.IntN(len(accounts))
			expected[index] = protocol.Amount(random.IntN(2) * step)
			row := execution.Counter(execution.ReservedAmount.GetKey(accounts[index])).NewRow(expected[index])
			if expected[index] == 0 {
				row.Value = nil
			}
			require.NoError(t, x.AddStateRows([]statetable.Row{row}))
			if step%50 == 49 {
				require.NoError(t, x.loadAccountAmounts())
			}
			for index, amount := range require.Value(view.ReadAccountAmounts(execution.ReservedAmount, accounts, nil)) {
				if amount != expected[index] || len(x.accountAmounts[execution.ReservedAmount].amounts) > capacity {
					t.Fatalf("with %d of %d cached amounts, that of %s is %d, expected %d", len(x.accountAmounts[execution.ReservedAmount].amounts), capacity, accounts[index], amount, expected[index])
				}
			}
		}
		require.NoError(t, x.Close())
	}
}
