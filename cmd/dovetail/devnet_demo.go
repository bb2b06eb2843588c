package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/audit"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
	"github.com/dovetail-clearing/dovetail/verify"
)

const (
	demoValidatorCount    = 7
	demoEpochRounds       = 4 // so that the demonstration crosses an epoch boundary
	demoRoundCount        = 6
	demoTransfersPerRound = 200
	// demoStepTimeout bounds the start and each round, so that a stalled cluster gives an error.
	demoStepTimeout = time.Minute
)

func newDevnetDemoCommand() *cobra.Command {
	var flags devnetFlags
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a small cluster, send transfers, show each round, verify the ledger and stop",
		Long: `Start a small cluster in a temporary directory, and send transfers. Show each round's proposer,
committee and certified block. Then verify the ledger from outside, trusting only the public genesis
file, and stop.

With --json it prints one object for each event: started, block, transfers and verified.`,
		Example: "  dovetail devnet demo\n  dovetail devnet demo --validators 16 --round-interval 500ms",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "dovetail-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			network, err := flags.startCluster(directory)
			if err != nil {
				return err
			}
			defer network.Stop()
			return (&demo{command: command, network: network, connection: cli.Connection{DevnetDirectory: directory}}).run()
		},
	}
	flags.addFlags(command, demoValidatorCount, demoEpochRounds)
	return command
}

type demo struct {
	command    *cobra.Command
	network    *cluster.Cluster
	connection cli.Connection
	// validators is the set of every epoch, because the demonstration changes no stake.
	validators  *verify.ValidatorSet
	shownHeight uint64
}

func (d *demo) run() (err error) {
	genesis := d.network.Genesis
	if d.validators, err = verify.NewValidatorSet(genesis.Hash(), &genesis.Snapshot, nil); err != nil {
		return err
	}
	if err := printClusterStart(d.command, d.network); err != nil {
		return err
	}
	runStep := func(step func(ctx context.Context) error) error {
		ctx, cancel := context.WithTimeout(d.command.Context(), demoStepTimeout+2*time.Duration(genesis.Parameters.RoundIntervalMillis)*time.Millisecond)
		defer cancel()
		return step(ctx)
	}
	err = runStep(func(ctx context.Context) error {
		_, err := d.network.WaitUntilReady(ctx)
		return err
	})
	for round := 0; err == nil && (round == 0 || d.shownHeight < demoRoundCount); round++ {
		err = runStep(func(ctx context.Context) error { return d.runRound(ctx, round) })
	}
	if err != nil {
		return err
	}
	return runStep(d.verifyLedger)
}

// runRound sends one firm's transfers to one validator, and shows the blocks up to their outcome.
func (d *demo) runRound(ctx context.Context, round int) error {
	firmCount := len(d.network.Genesis.State.Firms)
	payer, payee := protocol.FirmID(round%firmCount), protocol.FirmID((round+1)%firmCount)
	config, err := d.connection.BuildSigningConfig(payer, protocol.RolePayment)
	if err != nil {
		return err
	}
	ingress := round % len(config.URLs)
	config.URLs, config.ReadAttempts = slices.Concat(config.URLs[ingress:], config.URLs[:ingress]), 0
	ledger, err := client.New(config)
	if err != nil {
		return err
	}
	defer ledger.Close()
	transactions := make([]*protocol.Transaction, demoTransfersPerRound)
	for index := range transactions {
		number := uint64(index % devnet.AccountsPerFirm)
		if transactions[index], err = ledger.Sign(protocol.Transfer{
			ID: client.NewTransferID(), Debit: protocol.NewAccountID(payer, number), Credit: protocol.NewAccountID(payee, number),
			Currency: devnet.Currency, Amount: protocol.Amount(100 + index), Reference: fmt.Appendf(nil, "invoice %d", index),
		}); err != nil {
			return err
		}
	}
	start := time.Now()
	outcomes, err := ledger.Submit(ctx, transactions, nil)
	if err != nil {
		return err
	}
	elapsed := time.Since(start)
	var lastHeight uint64
	for _, outcome := range outcomes {
		if outcome.Status != client.StatusSettled {
			return &client.OutcomeError{Outcome: outcome}
		}
		lastHeight = max(lastHeight, outcome.Position.Height)
	}
	for d.shownHeight < lastHeight {
		d.shownHeight++
		block, err := ledger.GetBlock(ctx, d.shownHeight)
		if err != nil {
			return err
		}
		if err := d.printBlock(block); err != nil {
			return err
		}
	}
	first := outcomes[0]
	event := map[string]any{"event": "transfers", "payer": payer, "payee": payee, "settled": len(outcomes), "elapsed_ms": elapsed.Milliseconds(), "first": first}
	return cli.Printf(d.command, event, "  payments   firm %d paid firm %d: %d transfers settled in %.2f s, the first at height %d, index %d",
		payer, payee, len(outcomes), elapsed.Seconds(), first.Position.Height, first.Position.Index)
}

type seatHolder struct {
	Validator protocol.ValidatorID `json:"validator"`
	Seats     uint32               `json:"seats"`
}

func (d *demo) printBlock(block *client.Block) error {
	parameters, header, certificate := &d.network.Genesis.Parameters, &block.Header, &block.Certificate
	_, proposerSeats, proposerErr := verify.VerifyProposer(parameters, d.validators, header)
	signedStake, stakeErr := d.validators.SumStake(certificate.Commit.Signers)
	if err := errors.Join(proposerErr, stakeErr); err != nil {
		return fmt.Errorf("block %d: %w", block.Height, err)
	}
	draw := sortition.Draw{
		RoundSeed: d.validators.Network().DeriveRoundSeed(header.SeedSignature, header.Height),
		Period:    certificate.Committee.Period, Step: certificate.Committee.Step,
	}
	draw.Role = sortition.GetCommitteeRole(header.Version.Rules(), draw.Period, draw.Step)
	var committee []seatHolder
	var members []string
	var committeeSeats uint32
	for _, vote := range certificate.Committee.Votes {
		_, seats, err := verify.VerifySeats(parameters, d.validators, vote.Validator, draw, vote.Proof)
		if err != nil {
			return fmt.Errorf("block %d: %w", block.Height, err)
		}
		committee, members = append(committee, seatHolder{vote.Validator, seats}), append(members, fmt.Sprintf("%d (%d)", vote.Validator, seats))
		committeeSeats += seats
	}
	event := map[string]any{
		"event": "block", "height": block.Height, "epoch": parameters.GetEpoch(block.Height), "hash": block.Hash, "transfer_count": header.EntryCount,
		"proposer": seatHolder{header.Proposer, proposerSeats}, "committee": committee, "signed_stake": signedStake, "total_stake": d.validators.TotalStake(),
	}
	return cli.Print(d.command, event, func(output io.Writer) {
		fmt.Fprintf(output, "\nRound %d, epoch %d\n", block.Height, parameters.GetEpoch(block.Height))
		fmt.Fprintf(output, "  proposer   validator %d, which drew %d of about %d seats\n", header.Proposer, proposerSeats, parameters.ProposerSeats)
		fmt.Fprintf(output, "  committee  %d seats, threshold %d; validators (seats): %s\n", committeeSeats, draw.Role.GetThreshold(parameters), strings.Join(members, ", "))
		fmt.Fprintf(output, "  certified  block %x with %d transfers, countersigned by %s of stake\n", block.Hash[:8], header.EntryCount, formatStakeShare(signedStake, d.validators.TotalStake()))
	})
}

// verifyLedger does what 'dovetail verify' does, against every validator.
func (d *demo) verifyLedger(ctx context.Context) error {
	publicGenesis := *d.network.Genesis
	publicGenesis.State = nil
	chain, err := verify.NewChain(&publicGenesis)
	if err != nil {
		return err
	}
	var nodes []*audit.Node
	for _, url := range d.network.Manifest.ListURLs() {
		ledger, err := client.New(client.Config{URLs: []string{url}, Network: chain.Network(), MinHeight: d.shownHeight})
		if err != nil {
			return err
		}
		defer ledger.Close()
		nodes = append(nodes, &audit.Node{URL: url, Client: ledger})
	}
	if err := (&audit.Auditor{Chain: chain}).VerifyNodes(ctx, nodes); err != nil {
		return err
	}
	return cli.Printf(d.command, map[string]any{"event": "verified", "height": chain.Height(), "block_hash": chain.HeadHash()},
		"\nVerified %d blocks from the public genesis file alone: every sortition proof, seed, snapshot and certificate.\nAll %d validators show the same history.",
		chain.Height(), len(nodes))
}
