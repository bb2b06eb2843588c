package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	firmCount               = 60
	accountsPerFirm         = 10_000
	transfersPerTransaction = 250
	concurrentTransactions  = 96
	roundIntervalMillis     = 100
)

func buildSpec() devnet.Spec {
	spec := devnet.NewSpec(1)
	spec.Parameters.RoundIntervalMillis, spec.FirmCount, spec.Accounts = roundIntervalMillis, firmCount, nil
	for firm := range protocol.FirmID(firmCount) {
		spec.Accounts = append(spec.Accounts, protocol.AccountRange{
			First: protocol.NewAccountID(firm, 0), Count: accountsPerFirm, Currency: devnet.Currency, Balance: 1 << 40,
		})
	}
	return spec
}

// drawSkewed returns a value below count, with a probability of about 1/(value+1).
func drawSkewed(random *rand.Rand, count int) uint64 {
	return uint64(math.Pow(float64(count+1), random.Float64())) - 1
}

// deriveTransfer returns the ledger's transfer with the given number. Payer and payee differ in their firm.
func deriveTransfer(number int) protocol.Transfer {
	payer := drawSkewed(rand.New(rand.NewPCG(uint64(number/transfersPerTransaction), 1)), firmCount)
	random := rand.New(rand.NewPCG(uint64(number), 2))
	payee := (payer + 1 + random.Uint64N(firmCount-1)) % firmCount
	transfer := protocol.Transfer{
		Debit:    protocol.NewAccountID(protocol.FirmID(payer), drawSkewed(random, accountsPerFirm)),
		Credit:   protocol.NewAccountID(protocol.FirmID(payee), drawSkewed(random, accountsPerFirm)),
		Currency: devnet.Currency, Amount: protocol.Amount(1 + random.IntN(100_000)), Reference: fmt.Appendf(nil, "inv %d", number),
	}
	binary.BigEndian.PutUint64(transfer.ID[:], random.Uint64())
	binary.BigEndian.PutUint64(transfer.ID[8:], random.Uint64())
	return transfer
}

// buildLedger settles the transfers through the API. Running it again continues an interrupted build.
func buildLedger(ctx context.Context, o *options) error {
	network, err := cluster.Start(o.directory, o.executable, buildSpec())
	if err != nil {
		return err
	}
	defer network.Stop()
	if _, err := network.WaitUntilReady(ctx); err != nil {
		return err
	}
	connection, clients := cli.Connection{DevnetDirectory: o.directory}, make([]*client.Client, firmCount)
	for firm := range clients {
		config, err := connection.BuildSigningConfig(protocol.FirmID(firm), protocol.RolePayment)
		if err != nil {
			return err
		}
		if clients[firm], err = client.New(config); err != nil {
			return err
		}
		defer clients[firm].Close()
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var next atomic.Int64
	var workers sync.WaitGroup
	start := time.Now()
	for range concurrentTransactions {
		workers.Go(func() {
			for ctx.Err() == nil {
				first := int(next.Add(transfersPerTransaction)) - transfersPerTransaction
				if first >= o.transferCount {
					return
				}
				if first%1_000_000 == 0 {
					fmt.Printf("%d transfers after %s\n", first, time.Since(start).Round(time.Second))
				}
				if err := settleTransfers(ctx, clients, first, min(first+transfersPerTransaction, o.transferCount)); err != nil {
					stop(err)
				}
			}
		})
	}
	workers.Wait()
	if ctx.Err() == nil {
		fmt.Printf("%d transfers settled in %s\n", o.transferCount, time.Since(start).Round(time.Second))
	}
	return context.Cause(ctx)
}

func settleTransfers(ctx context.Context, clients []*client.Client, first, end int) error {
	var transfers []protocol.Transfer
	for number := first; number < end; number++ {
		transfers = append(transfers, deriveTransfer(number))
	}
	ledger := clients[transfers[0].Debit.Firm()]
	transaction, err := ledger.Sign(transfers...)
	if err != nil {
		return err
	}
	outcomes, err := ledger.Submit(ctx, []*protocol.Transaction{transaction}, nil)
	for _, outcome := range outcomes {
		if err == nil && outcome.Status != client.StatusSettled {
			err = &client.OutcomeError{Outcome: outcome}
		}
	}
	return err
}
