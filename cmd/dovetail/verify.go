package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/audit"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Exit statuses of dovetail verify. Status 1 means that verification could not be completed.
const (
	exitInvalidData        = 2
	exitConflict           = 3
	exitTransferNotSettled = 4
)

// verifyProgressInterval is the time between progress lines, and between writes of the state file.
const verifyProgressInterval = 2 * time.Second

type verifyOptions struct {
	connection cli.Connection
	inputFiles []string
	stateFile  string
	exportFile string
	toHeight   uint64
}

// verifyFailure is the JSON form of a verification failure.
type verifyFailure struct {
	Height   uint64          `json:"height,omitzero"`
	Cause    verify.Cause    `json:"cause"`
	Detail   string          `json:"detail"`
	Conflict *audit.Conflict `json:"conflict,omitempty"`
}

// verifyReport is the JSON output of dovetail verify. Height and BlockHash name the last valid block.
type verifyReport struct {
	IsValid        bool             `json:"valid"`
	Network        protocol.Network `json:"genesis_hash"`
	Height         uint64           `json:"height"`
	BlockHash      protocol.Hash    `json:"block_hash"`
	BlocksVerified uint64           `json:"blocks_verified"`
	Nodes          []*audit.Node    `json:"nodes,omitempty"`
	Failure        *verifyFailure   `json:"failure,omitempty"`
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check every block from public data, trusting only the genesis file",
		Long: `Check each block's sortition proof, seed, stake snapshot and certificate, trusting only the genesis file.

Exit status: 0 if every block is valid; 1 if verification could not be completed; 2 if the data is
invalid; 3 if two different blocks are certified at one height.`,
		Example: `  # Verify a validator's whole ledger.
  dovetail verify --genesis genesis.json --node http://127.0.0.1:7400

  # Compare two validators, and continue from the previous run.
  dovetail verify --genesis genesis.json --node https://a.example:7443 --node https://b.example:7443 --state verified.json

  # Export the public data, then verify it offline.
  dovetail verify --genesis genesis.json --node http://127.0.0.1:7400 --export chain.ndjson
  dovetail verify --genesis genesis.json --file chain.ndjson`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.verifyLedger(command) },
	}
	options.connection.AddFlags(command)
	flags := command.Flags()
	flags.Lookup("node").Usage = "API `URL` of a validator; repeat it to compare several"
	flags.StringArrayVar(&options.inputFiles, "file", nil, "export `file` to verify instead of a validator; repeat it for consecutive files")
	flags.StringVar(&options.stateFile, "state", "", "`file` that records the verified head, so that the next run resumes there")
	flags.StringVar(&options.exportFile, "export", "", "new `file` that receives the blocks that this run verifies")
	flags.Uint64Var(&options.toHeight, "to", 0, "last `height` to verify (default: the head)")
	command.MarkFlagsMutuallyExclusive("node", "file")
	command.MarkFlagsOneRequired("node", "file", "devnet")
	command.AddCommand(newVerifyReceiptCommand())
	return command
}

func (o *verifyOptions) verifyLedger(command *cobra.Command) error {
	chain, err := o.openChain()
	if err != nil {
		return err
	}
	nodes, err := o.connectNodes()
	if err != nil {
		return err
	}
	recorder, err := audit.NewRecorder(chain, o.stateFile, o.exportFile)
	if err != nil {
		return err
	}
	startHeight, startTime := chain.Height(), time.Now()
	progressTime := startTime
	auditor := audit.Auditor{Chain: chain, ToHeight: o.toHeight}
	auditor.OnVerified = func(records []verify.Record, targetHeight uint64) error {
		if err := recorder.Export(records); err != nil || time.Since(progressTime) < verifyProgressInterval {
			return err
		}
		progressTime = time.Now()
		if !cli.IsJSON(command) {
			writeVerifyProgress(command.ErrOrStderr(), chain.Height(), targetHeight, float64(chain.Height()-startHeight)/time.Since(startTime).Seconds())
		}
		return recorder.Save()
	}

	ctx, cancel := o.connection.NewContext(command)
	defer cancel()
	err = errors.Join(o.readSources(ctx, &auditor, nodes), recorder.Close())
	if err == nil && chain.Height() < o.toHeight {
		err = fmt.Errorf("the ledger ends at height %d, below --to %d", chain.Height(), o.toHeight)
	}
	if minHeight := o.connection.MinHeight; err == nil && o.toHeight == 0 && chain.Height() < minHeight {
		err = fmt.Errorf("the ledger ends at height %d, below --min-height %d", chain.Height(), minHeight)
	}
	report := verifyReport{
		IsValid: err == nil, Network: chain.Network(), Height: chain.Height(), BlockHash: chain.HeadHash(),
		BlocksVerified: chain.Height() - startHeight, Nodes: nodes,
	}
	if report.Failure, err = classifyVerifyError(err); err != nil && report.Failure == nil {
		return fmt.Errorf("stopped after height %d: %w", chain.Height(), err)
	}
	return cmp.Or(err, cli.Print(command, report, report.writeText))
}

func (o *verifyOptions) openChain() (*verify.Chain, error) {
	genesis, err := o.connection.ReadGenesis()
	if err != nil {
		return nil, err
	}
	if err := verify.CheckGenesis(genesis); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	chain, err := verify.NewChain(genesis)
	if err != nil || o.stateFile == "" {
		return chain, err
	}
	return chain, audit.ResumeFromFile(chain, o.stateFile)
}

// connectNodes returns one client for each URL, because failover would hide which node sent a block.
func (o *verifyOptions) connectNodes() ([]*audit.Node, error) {
	if len(o.inputFiles) > 0 {
		return nil, nil
	}
	config, err := o.connection.BuildConfig()
	if err != nil {
		return nil, err
	}
	var nodes []*audit.Node
	for _, url := range config.URLs {
		const readAttempts = 6 // about two seconds of backoff
		nodeClient, err := client.New(client.Config{
			URLs: []string{url}, AccessKey: config.AccessKey, RootCAs: config.RootCAs, ReadAttempts: readAttempts, AllowStale: true, MinHeight: config.MinHeight,
		})
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, &audit.Node{URL: url, Client: nodeClient})
	}
	return nodes, nil
}

func (o *verifyOptions) readSources(ctx context.Context, auditor *audit.Auditor, nodes []*audit.Node) error {
	for _, node := range nodes {
		defer node.Client.Close()
	}
	if len(nodes) > 0 {
		return auditor.VerifyNodes(ctx, nodes)
	}
	for _, path := range o.inputFiles {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(auditor.VerifyExport(ctx, path, file), file.Close()); err != nil {
			return err
		}
	}
	return auditor.CompareLaggingExports(ctx, o.inputFiles, func(path string) (io.ReadCloser, error) { return os.Open(path) })
}

// classifyVerifyError describes a verification failure and gives it its exit status. It returns any
// other error unchanged.
func classifyVerifyError(err error) (*verifyFailure, error) {
	cause := verify.GetCause(err)
	if cause == "" {
		return nil, err
	}
	failure, status := &verifyFailure{Cause: cause, Detail: err.Error()}, exitInvalidData
	if blockErr, hasHeight := errors.AsType[*verify.BlockError](err); hasHeight {
		failure.Height = blockErr.Height
	}
	if conflict, isConflict := errors.AsType[*audit.Conflict](err); isConflict {
		failure.Conflict, status = conflict, exitConflict
	}
	if cause == verify.ErrUnsupportedVersion {
		return failure, err // The data may be valid, so verification is only incomplete.
	}
	return failure, &cli.ExitError{Status: status, Err: err}
}

func writeVerifyProgress(output io.Writer, height, targetHeight uint64, blocksPerSecond float64) {
	if targetHeight == 0 {
		fmt.Fprintf(output, "height %d, %.0f blocks/s\n", height, blocksPerSecond)
		return
	}
	remaining := time.Duration(float64(targetHeight-height)/blocksPerSecond) * time.Second
	fmt.Fprintf(output, "height %d of %d, %.0f blocks/s, %s remaining\n", height, targetHeight, blocksPerSecond, remaining)
}

func (r *verifyReport) writeText(output io.Writer) {
	if r.IsValid {
		fmt.Fprintf(output, "Verified %d blocks. The ledger is valid up to height %d.\n", r.BlocksVerified, r.Height)
	} else {
		fmt.Fprintf(output, "Verification FAILED. The last valid block is at height %d.\n", r.Height)
	}
	fmt.Fprintf(output, "  genesis hash  %s\n  block hash    %s\n", r.Network, r.BlockHash)
	for _, node := range r.Nodes {
		if r.IsValid {
			fmt.Fprintf(output, "  %s agrees up to height %d\n", node.URL, min(node.Height, r.Height))
		}
	}
}
