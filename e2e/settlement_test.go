package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// settle runs a command that sends one transfer, and returns once every validator has it.
func (n *network) settle(format string, arguments ...any) (outcome client.Outcome) {
	n.Helper()
	n.runJSON(&outcome, format+" --devnet net", arguments...)
	n.requirePositions(outcome)
	return outcome
}

func (n *network) requireOutput(expected, format string, arguments ...any) {
	n.Helper()
	if output := n.run(format, arguments...); !strings.Contains(output, expected) {
		n.Errorf("the output of %q lacks %q:\n%s", fmt.Sprintf(format, arguments...), expected, output)
	}
}

// requireReceipt checks what the verified receipt of outcome shows.
func (n *network) requireReceipt(expected string, outcome client.Outcome) {
	n.Helper()
	n.run("transfer receipt --devnet net --firm %d --out %[2]s.json %[2]s", outcome.Firm, outcome.ID)
	n.requireOutput(expected, "verify receipt --devnet net %s.json", outcome.ID)
}

// prepareExchange writes a group in which firm 0 pays 1,100 USD and firm 1 pays euros, and returns the command that sends it.
func (n *network) prepareExchange(name string, euros protocol.Amount) string {
	n.Helper()
	var created struct{ Digest protocol.Hash }
	n.runJSON(&created, "group create --devnet net --out %s.json --leg 'from=F0-1 to=F1-1 currency=USD amount=1100' --leg 'from=F1-500 to=F0-500 currency=EUR amount=%d'", name, euros)
	n.requireOutput(created.Digest.String(), "group inspect %s.json", name)
	n.requireFailure("does not have the digest", "group approve %s.json --devnet net --firm 1 --digest %s --out refused", name, protocol.Hash{})
	n.requireFailure("expected those of firms [1]", "group send %s.json --devnet net --firm 0 --digest %s", name, created.Digest)
	n.run("group approve %[1]s.json --devnet net --firm 1 --digest %s --out %[1]s.approval", name, created.Digest)
	return fmt.Sprintf("group send %[1]s.json %[1]s.approval --devnet net --firm 0 --digest %s", name, created.Digest)
}

func TestFundingExchangeAndReturnAppearInTheReport(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	for firm := range protocol.FirmID(2) {
		n.administer(firm, "open-accounts --first 500 --currency EUR")
	}
	const fund = "agent fund --firm 3 --account F1-500 --currency EUR --reference 'wire 7731' --id %s --amount-major %d"
	id := client.NewTransferID()
	n.requireFailure("not the settlement agent's key for EUR", fund+" --devnet net", id, 50)
	agentKey := keys.GetPublicKey(n.readSigner(3, protocol.RolePayment))
	n.govern("agent", fmt.Sprintf("--action 'set_settlement_agent currency=EUR firm=3 key=%s max_amount=5000 daily_limit=100000'", agentKey), 0, 1, 2)
	n.requireOutput(agentKey.String(), "agent list --devnet net")
	n.requireOutput("Appoint firm 3", "governance history --devnet net")
	deposit := n.settle(fund, id, 50)
	if repeated := n.settle(fund, id, 50); repeated.Position != deposit.Position {
		t.Errorf("the repeated deposit has position %v, expected %v", repeated.Position, deposit.Position)
	}
	n.requireFailure("agent_limit_exceeded", fund+" --devnet net", client.NewTransferID(), 51)
	n.settle("agent defund --firm 3 --account F1-500 --currency EUR --amount 500")
	n.requireReceipt("funding of 50.00 EUR", deposit)
	n.requireOutput("wire 7731", "account statement --devnet net F1-500")

	n.requireFailure("insufficient_funds", "%s", n.prepareExchange("unfunded", 4501))
	var exchange client.SubmitResponse
	n.runJSON(&exchange, "%s", n.prepareExchange("funded", 1000))
	n.requirePositions(exchange.Results...)
	n.requireReceipt("leg 1 of 2", exchange.Results[1])
	n.requireOutput("group_rejected", "transfer rejected --devnet net --firm 0")

	payment := n.settle("transfer send --from F2-1 --to F1-1 --currency USD --amount 300")
	n.requireReceipt("return of "+payment.ID.String(), n.settle("transfer return --firm 2 --amount 100 %s", payment.ID))
	n.requireFailure("return_exceeds_original", "transfer return --devnet net --firm 2 %s", payment.ID)
	n.requireOutput("returned   1.00 USD", "transfer get --devnet net --firm 2 %s", payment.ID)

	var report client.Report
	n.runJSON(&report, "firm report --devnet net --firm 1")
	const expected = "[{0 {EUR 1000 1 0 0 -1000}} {0 {USD 0 0 1100 1 1100}} {2 {USD 100 1 300 1 200}}] [{EUR 500 1 5000 1 4500}] {F1-500 EUR 0 3500}"
	if actual := fmt.Sprint(report.Positions, report.Funding, report.Accounts[len(report.Accounts)-1]); actual != expected {
		t.Errorf("the report has %s, expected %s", actual, expected)
	}
	n.requireOutput("F1-500", "firm report --devnet net --firm 1 --from-time 2020-01-01")
	n.requireFailure("cutoff_not_reached", "firm report --devnet net --firm 1 --date 2100-01-01 --node %s", n.urls[0])
	n.requireOutput("35.00", "account list --devnet net --firm 1")
	n.verifyLedger()
	n.auditLedger()
}
