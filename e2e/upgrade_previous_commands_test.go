package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The changelog has every command upgraded before an activation. Until that takes effect all must work, and afterwards those that need no header.
func TestCommandsOfBothReleasesWorkThroughGovernanceAndAnActivation(t *testing.T) {
	if *previousReleaseDirectory == "" {
		t.Skip("-previous-release is not set")
	}
	t.Parallel()
	n := &network{shell: newShell(t), upBinary: filepath.Join(*previousReleaseDirectory, "dovetail")}
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	n.runUp("--validators 4 --round-interval 100ms --epoch-rounds 100")
	for id := range n.manifest.Validators {
		n.replaceRelease(id, *binary)
	}
	for id := range n.manifest.Validators {
		n.waitUntilVoting(id)
	}
	require.NoError(t, os.WriteFile(n.getPath("payroll.csv"), []byte("from,to,currency,amount_major\nF0-1,F1-1,USD,1.00\n"), 0o644))
	runPrevious := func(stage, format string, arguments ...any) {
		t.Helper()
		command := n.buildCommand(format+" --devnet net", arguments...)
		command.Path = n.upBinary
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s: the previous release fails with %v: %v\n%s", stage, command.Args[1:], err, output)
		}
	}
	runCommands := func(stage string, mayBeActivated bool) {
		id := client.NewTransferID()
		runPrevious(stage, "transfer send --id %s --from F0-1 --to F1-1 --currency USD --amount 5 --reference invoice", id)
		if !mayBeActivated {
			runPrevious(stage, "transfer return --firm 0 %s", id)
			n.run("keys generate %s.pem", stage)
			runPrevious(stage, "firm add-key --firm 2 --role payment --new %s.pem", stage)
		}
		for _, command := range []string{
			"status", "firm list", "transfer send --file payroll.csv --batch " + stage, fmt.Sprint("transfer get --firm 0 ", id),
			"transfer feed --firm 0", "account get F0-1", "account statement F0-1 --json",
		} {
			runPrevious(stage, "%s", command)
		}
	}
	runCommands("upgraded", false)
	n.govern("changes", "--action 'set_round_interval round_interval_ms=150' --action 'set_stake validator=3 stake=700000' --action 'suspend_firm firm=3'", 0, 1, 2)
	runCommands("pending-changes", false)
	var activation client.Outcome
	n.runJSON(&activation, "%s%s", n.prepareActivation(protocol.GetLatestVersion(), 0, 1, 2), n.getNodeFlags())
	// The activation can take effect before these end.
	runCommands("pending-activation", true)
	n.waitForEpochs(activation.Position.Height, 2)
	runCommands("activated", true)
}
