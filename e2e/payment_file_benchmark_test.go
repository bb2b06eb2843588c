package e2e

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var fileRowCount = flag.Int("file-rows", 1_000_000, "rows of the file in BenchmarkPaymentFile")

// BenchmarkPaymentFile times one payment file of firm 0 from the command's start, with the default round interval, while firms 1 to 3
// send 4,000 transfers a second. Run it with -benchtime 1x.
func BenchmarkPaymentFile(b *testing.B) {
	for _, variant := range []struct {
		name, flags string
		formatID    func(index int) string
	}{
		{"UUIDs", "", func(int) string { return client.NewTransferID().String() + "," }},
		{"keys", "--batch payroll", func(index int) string { return fmt.Sprintf("EMP-%d,", index) }},
		{"no_id", "--batch payroll", func(int) string { return "" }},
	} {
		b.Run(variant.name, func(b *testing.B) {
			n := &network{shell: newShell(b)}
			n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
			n.runUp("--validators 4")
			total := writeLargePaymentFile(n, variant.formatID)
			stopLoad := n.startOtherFirms()
			time.Sleep(3*time.Second + rand.N(2*time.Second)) // the command starts at any time in a round
			command := n.buildCommand("transfer send --devnet net --file payments.csv --results results.csv --batch-dir batches %s", variant.flags)
			startTime := time.Now()
			b.ResetTimer()
			output, err := command.CombinedOutput()
			b.StopTimer()
			latencies := stopLoad()
			if b.Logf("%s", output); err != nil {
				b.Fatal(err)
			}
			for _, block := range require.Value(n.newReader(n.urls[0]).GetBlocks(newContext(b), 1, 0)) {
				if offset := time.UnixMilli(int64(block.Header.Timestamp)).Sub(startTime); offset > 0 {
					b.Logf("block proposed at %.1f s: %d entries", offset.Seconds(), block.Header.EntryCount)
				}
			}
			var balances protocol.Amount
			for _, account := range require.Value(n.newReader(n.urls[0]).ListAccounts(newContext(b), 0, 0, 0)).Accounts {
				balances += account.Balance
			}
			if paid := devnet.AccountsPerFirm*devnet.InitialBalance - balances; paid != total {
				b.Fatalf("firm 0 paid %d, expected %d", paid, total)
			}
			b.ReportMetric((command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds(), "cpu-s")
			b.ReportMetric(float64(command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss)/1024, "peak-MiB")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds(), "others-p99-s")
		})
	}
}

// writeLargePaymentFile returns the sum of the file's amounts.
func writeLargePaymentFile(n *network, formatID func(int) string) (total protocol.Amount) {
	file := require.Value(os.Create(n.getPath("payments.csv")))
	defer file.Close()
	output := bufio.NewWriter(file)
	if formatID(0) != "" {
		fmt.Fprint(output, "id,")
	}
	fmt.Fprintln(output, "debit_account,credit_account,currency,amount_major,reference")
	for index := range *fileRowCount {
		amount := 1 + rand.IntN(5000)
		total += protocol.Amount(amount)
		fmt.Fprintf(output, "%sF0-%d,F%d-%d,USD,%d.%02d,Salary %d\n", formatID(index), index%devnet.AccountsPerFirm, 1+rand.IntN(3), rand.IntN(devnet.AccountsPerFirm), amount/100, amount%100, index)
	}
	require.NoError(n, output.Flush())
	return total
}

// startOtherFirms sends 4,000 transfers a second among firms 1 to 3. stop returns their latencies in ascending order.
func (n *network) startOtherFirms() (stop func() []time.Duration) {
	const interval, transfersPerInterval = 10 * time.Millisecond, 40
	var senders []*client.Client
	for firm := protocol.FirmID(1); firm <= 3; firm++ {
		senders = append(senders, n.newClient(client.Config{URLs: n.urls[firm : firm+1], Firm: firm, Signer: n.readSigner(firm, protocol.RolePayment)}))
	}
	ctx, cancel := context.WithCancel(n.Context())
	var group sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	group.Go(func() {
		for dueTime := time.Now(); ctx.Err() == nil; dueTime = dueTime.Add(interval) {
			time.Sleep(time.Until(dueTime))
			for range transfersPerInterval {
				group.Go(func() {
					index := rand.IntN(len(senders))
					if _, err := senders[index].Send(n.Context(), newTransfer(protocol.FirmID(1+index), protocol.FirmID(1+(index+1)%len(senders)), 1)); err != nil {
						n.Error(err)
					}
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, time.Since(dueTime))
				})
			}
		}
	})
	return func() []time.Duration {
		cancel()
		group.Wait()
		slices.Sort(latencies)
		return latencies
	}
}
