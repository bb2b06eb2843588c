package paymentrun

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

func TestRejectedRowsDoNotExhaustTheSearch(t *testing.T) {
	require.SkipInShortMode(t)
	formatRows := func(debit string, first, last int) string {
		var text strings.Builder
		for amount := first; amount <= last; amount++ {
			fmt.Fprintf(&text, "%s,F0-7,USD,%d\n", debit, amount)
		}
		return text.String()
	}
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m, other := newMachine(t, c), newMachine(t, c)
		m.expectError("suppliers", testHeader+formatRows("F0-500", 1, 20_000), "")
		m.expectError("other", testHeader+formatRows("F0-1", 1, 7000), "")
		other.options.MaxNewRows = 1
		other.expectError("suppliers", testHeader+formatRows("F0-500", 2, 20_001), "")
	})
}
