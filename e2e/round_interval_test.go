package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestGovernanceChangesTheRoundIntervalAndOutsidersVerifyIt(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	finishLoad := n.startCheckedLoad()
	n.requireFailure("round_interval_ms is 99, expected 100 to 10000", "governance propose %s --out refused.json --action 'set_round_interval round_interval_ms=99'", n.getNodeFlags())
	for _, millis := range []uint32{400, 150} {
		height := n.govern(fmt.Sprint("interval-", millis), fmt.Sprintf("--action 'set_round_interval round_interval_ms=%d'", millis), 0, 1, 2)
		n.waitForEpochs(height, 2)
		n.requireOutput(fmt.Sprintf("every %d ms", millis), "status --node %s", n.urls[0])
		if interval := require.Value(n.newReader(n.urls[1]).GetRoundInterval(newContext(t))); interval != time.Duration(millis)*time.Millisecond {
			t.Errorf("GetRoundInterval returns %v, expected %d ms", interval, millis)
		}
	}
	outcome := n.sendTransfer(0, 1)
	finishLoad()
	n.verifyLedger()
	n.run("verify --genesis public.json --node %s --state verified.json --export chain.ndjson", n.urls[0])
	n.run("verify --genesis public.json --node %s --state verified.json", n.urls[0])
	n.run("verify --genesis public.json --file chain.ndjson")
	n.run("transfer receipt --devnet net --firm 0 --out receipt.json %s", outcome.ID)
	n.run("verify receipt --genesis public.json --state verified.json --node %s receipt.json", n.urls[0])
	n.auditLedger()
}
