package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A run of the previous release is interrupted with all rows in flight, and this release repeats it before they settle.
func TestBothReleasesPayAFileOnce(t *testing.T) {
	if *previousReleaseDirectory == "" {
		t.Skip("needs -previous-release")
	}
	earlier := filepath.Join(*previousReleaseDirectory, "dovetail")
	for name, validatorBinary := range map[string]string{"earlier validators": earlier, "current validators": *binary} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := &network{shell: newShell(t), upBinary: validatorBinary}
			n.checkLogsAtEnd()
			n.runUp("--validators 4 --connectors " + fastTiming) // which publishes the encryption keys
			var paid protocol.Amount
			for _, ids := range [][]string{{"row", "1", "2"}, {"id", "EMP-1", "EMP-2"}, {"id", client.NewTransferID().String(), client.NewTransferID().String()}} {
				paid += 3
				text := fmt.Sprintf("%s,from,to,currency,amount_minor,reference\n%s,F0-1,F1-1,USD,1,a\n%s,F0-1,F1-1,USD,2,b\n", ids[0], ids[1], ids[2])
				require.NoError(t, os.WriteFile(n.getPath("payments.csv"), []byte(text), 0o600))
				buildRun := func(executable, flags string) *exec.Cmd {
					command := n.buildCommand("transfer send --devnet net --node %s --file payments.csv --batch Payroll-%d --batch-dir batches %s", n.urls[0], paid, flags)
					command.Path = executable
					return command
				}
				requireStatus := func(command *exec.Cmd, expected int) string {
					output, _ := command.CombinedOutput()
					if status := command.ProcessState.ExitCode(); status != expected {
						t.Fatalf("%s: exit status %d, expected %d: %s", command, status, expected, output)
					}
					return string(output)
				}
				n.signalValidators(syscall.SIGSTOP, 2, 3)
				requireStatus(buildRun(earlier, "--timeout 1s"), 5)
				var output strings.Builder
				rerun := buildRun(*binary, "")
				rerun.Stdout, rerun.Stderr = &output, &output
				require.NoError(t, rerun.Start())
				time.Sleep(500 * time.Millisecond)
				n.signalValidators(syscall.SIGCONT, 2, 3)
				if err := rerun.Wait(); err != nil && rerun.ProcessState.ExitCode() != 6 || strings.Count(output.String(), ",settled,") != 2 {
					t.Fatalf("the rerun has error %v, expected 2 settled rows: %s", err, &output)
				}
				requireStatus(buildRun(*binary, ""), 6)
				requireStatus(buildRun(earlier, ""), 6)
				if balance := n.getBalance(n.urls[0], protocol.NewAccountID(1, 1)); balance != devnet.InitialBalance+paid {
					t.Fatalf("the payee received %d, expected %d", balance-devnet.InitialBalance, paid)
				}
			}
		})
	}
}
