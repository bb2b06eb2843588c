package simulation

import (
	"flag"
	"path/filepath"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/mutation"
)

var runsMutations = flag.Bool("mutations", false, "run TestEveryControlIsNeeded, which builds this package once for each control")

// controls each remove one control from a source file of package dataplane. test must then violate check.
var controls = []struct {
	name, file, original, replacement, test string
	check                                   Check
}{
	{
		"window", "window.go", "func (c *Core) isWindowFull() bool {", "func (c *Core) isWindowFull() bool { return false;",
		"TestBacklogIsBoundedDuringStallAndDrains", CheckBoundedFlight,
	},
	{
		"admission", "admission.go", "if f == nil || len(f.items) == 0 {", "if true {",
		"TestTenTimesPeakLoadIsRefusedAndLatencyRecovers", CheckBoundedQueues,
	},
	{
		"fair_share_of_credit", "credit.go", "firmShare := min(level*f.weight, budget)", "firmShare := min(level, 0) + budget*demands[f]/(demands[firms[len(firms)-1]]+budget)",
		"TestFalseDemandDoesNotTakeTheCreditOfOthers", CheckFairShare,
	},
	{
		"fair_queue", "fair_queue.go", "return uint32(transaction.Firm)", "return 0",
		"TestBurstOfOneFirmDoesNotDelayOthers", CheckFairShare,
	},
	{
		"fair_share_inside_a_firm", "credit.go", "if math.IsInf(firmLevel, 1) {", "if true {",
		"TestFalseDemandDoesNotTakeTheCreditOfOthers", CheckFairShare,
	},
	{
		"fair_share_of_receivers", "allowance.go", "byteCount int, factor float64) bool {\n\tif !c.isElected(sender) {", "byteCount int, factor float64) bool {\n\treturn true\n\tif !c.isElected(sender) {",
		"TestTinyBatchesOfOneValidatorDoNotDelayOthers", CheckFairShare,
	},
	{
		"retry_budget", "retry_budget.go", "if !budget.tryCharge(c.now, limit, byteCount) {", "if false {",
		"TestPullsOfAdvertisedBatchesStayWithinTheRetryBudget", CheckOneCopy,
	},
	{
		"succession", "election.go", "func (c *Core) isBatcherLive(p *peer) bool {", "func (c *Core) isBatcherLive(p *peer) bool { return p.validator != nil;",
		"TestLatencyReturnsToBaselineWhileBatcherIsDown", CheckNoSmallTarget,
	},
	{
		"secrecy", "election.go", "hasShortage := ", "hasShortage := true || ",
		"TestLatencyReturnsToBaselineWhileBatcherIsDown", CheckNoSmallTarget,
	},
	{
		"relay_health", "relays.go", "func (c *Core) isRelayHealthy(relay *peer) bool {", "func (c *Core) isRelayHealthy(relay *peer) bool { return true;",
		"TestLatencyReturnsToBaselineWhileMostRelaysAreDown", CheckUsualLatency,
	},
	{
		"unsubscription", "assembly.go", ", Excluded: c.subscription.unsubscribed", "",
		"TestLaggingValidatorSaysSoAndUnsubscribes", CheckLagShrinks,
	},
	{
		"refusal_while_lagging", "reachability.go", "case c.subscription.isLagging:", "case false:",
		"TestLaggingValidatorSaysSoAndUnsubscribes", CheckCannotDeliver,
	},
	{
		"refusal_while_unheard", "reachability.go", "> c.computeUnheardTimeout()", "> never",
		"TestUnheardValidatorSendsItsClientsElsewhere", CheckCannotDeliver,
	},
}

// Without -mutations, it only checks that each mutation matches the source.
func TestEveryControlIsNeeded(t *testing.T) {
	for _, control := range controls {
		t.Run(control.name, func(t *testing.T) {
			overlayPath := mutation.WriteOverlay(t, filepath.Join("..", control.file), control.original, control.replacement)
			if !*runsMutations {
				return
			}
			t.Parallel()
			checks := mutation.FindFailures(t, `violation of ([a-z ]+?)(?: at |:)`, overlayPath, ".", "-run", control.test+"$")
			if t.Logf("violated checks: %q", checks); !slices.Contains(checks, string(control.check)) {
				t.Errorf("expected %s to violate %q", control.test, control.check)
			}
		})
	}
}
