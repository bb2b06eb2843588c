package replay

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Replayer executes an export on a scratch ledger. It holds one block in memory at a time.
type Replayer struct {
	// Ledger has the blocks that passed every check.
	Ledger *ledger.Ledger
	chain  *verify.Chain
	frames frameReader
	// balances has each account that a checked block changed.
	balances map[protocol.AccountID]protocol.Amount
	// pendingAmounts are those after the last checked block. Run sets them at its end.
	pendingAmounts map[protocol.AccountID]pendingAmounts
}

// Open creates a scratch ledger for the members' copy of genesis in the empty directory. The caller
// closes Ledger, and removes directory.
func Open(genesis *protocol.Genesis, directory string) (*Replayer, error) {
	if genesis.State == nil {
		return nil, errors.New(`the genesis file is the public copy; an audit needs the members' copy, which has "state"`)
	}
	if err := verify.CheckGenesis(genesis); err != nil {
		return nil, fmt.Errorf("genesis file: %w", err)
	}
	chain, err := verify.NewChain(genesis)
	if err != nil {
		return nil, err
	}
	scratch, err := ledger.Open(scratchFS{}, directory, genesis, nil)
	if err != nil {
		return nil, err
	}
	return &Replayer{Ledger: scratch, chain: chain, balances: make(map[protocol.AccountID]protocol.Amount)}, nil
}

// Run checks and executes the export in input, and calls onBlock after each block. An error at a block
// is a *verify.BlockError. verify.GetCause is empty for an error that does not show invalid data.
func (r *Replayer) Run(ctx context.Context, input io.Reader, onBlock func(height, lastHeight uint64)) error {
	err := r.replayExport(ctx, input, onBlock)
	return cmp.Or(err, r.sumPendingTransfers())
}

func (r *Replayer) replayExport(ctx context.Context, input io.Reader, onBlock func(height, lastHeight uint64)) error {
	r.frames = frameReader{input: bufio.NewReader(input)}
	declared, err := r.frames.readPreamble()
	if err != nil {
		return err
	}
	if declared.network != r.chain.Network() {
		return fmt.Errorf("%w: the export has genesis hash %s, expected %s", verify.ErrWrongNetwork, declared.network, r.chain.Network())
	}
	for height := uint64(1); height <= declared.lastHeight; height++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := r.replayBlock(); err != nil {
			return &verify.BlockError{Height: height, Err: err}
		}
		onBlock(height, declared.lastHeight)
	}
	return cmp.Or(r.frames.checkEnd(), r.Ledger.Err())
}

func (r *Replayer) replayBlock() error {
	var block protocol.CertifiedBlock
	if err := r.frames.readFrame("the block", &block); err != nil {
		return err
	}
	if err := r.verifyBlock(&block); err != nil {
		return err
	}
	if err := r.addBatches(block.Manifest); err != nil {
		return err
	}
	executed, err := r.Ledger.Execute(nil, block.Header.Timestamp, block.Header.Period, block.Manifest)
	if err == nil {
		err = r.Ledger.Commit(&block, executed)
	}
	if err == nil {
		r.recordBalances(executed.Rows)
	}
	if errors.Is(err, execution.ErrInvalidBlock) {
		return fmt.Errorf("%w: %w", ErrWrongExecution, err)
	}
	return err
}

// verifyBlock checks the header, the certificate and the manifest. The snapshot is the replay's own.
func (r *Replayer) verifyBlock(block *protocol.CertifiedBlock) error {
	record := verify.Record{CertifiedHeader: protocol.CertifiedHeader{Header: block.Header, Certificate: block.Certificate}}
	if registry := r.Ledger.Head().Registry; registry.SnapshotHash != r.chain.Validators().Hash() {
		record.Snapshot = registry.Snapshot
	}
	if err := r.chain.Append(record); err != nil {
		return errors.Unwrap(err) // Run adds the height
	}
	if hash := block.Manifest.Hash(r.chain.Network()); hash != block.Header.ManifestHash {
		return fmt.Errorf("%w: the manifest has hash %s, but the header certifies %s", ErrWrongManifest, hash, block.Header.ManifestHash)
	}
	return nil
}

// addBatches reads the batches of manifest, and checks them on all cores.
func (r *Replayer) addBatches(manifest protocol.Manifest) error {
	batches := make([]encodedBatch, len(manifest))
	for index := range batches {
		if err := r.frames.readFrame(fmt.Sprint("batch ", index), &batches[index]); err != nil {
			return err
		}
	}
	for index, err := range parallel.CollectErrors(len(batches), func(index int) error { return r.addBatch(manifest[index], batches[index]) }) {
		if err != nil {
			return fmt.Errorf("batch %d: %w", index, err)
		}
	}
	return nil
}

func (r *Replayer) addBatch(expectedHash protocol.Hash, encoded []byte) error {
	network := r.chain.Network()
	if hash := protocol.HashBatch(network, encoded); hash != expectedHash {
		return fmt.Errorf("%w: it has hash %s, but the certified manifest lists %s", ErrWrongBatch, hash, expectedHash)
	}
	batch, err := protocol.ParseBatch(network, encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidTransaction, err)
	}
	if !signature.VerifyTransactions(network, batch.Transactions) {
		return fmt.Errorf("%w: a transaction has an invalid signature", ErrInvalidTransaction)
	}
	return r.Ledger.AddBatch(batch)
}
