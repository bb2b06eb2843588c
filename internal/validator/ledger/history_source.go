package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// peerLookaheadBlocks are fetched at once.
const peerLookaheadBlocks = 8

// HistoryPeers are the other validators, as a source of old blocks.
type HistoryPeers interface {
	// VerifyCertificate checks the certificate of an applied block.
	VerifyCertificate(block *protocol.CertifiedBlock) error
	// FetchBlock returns the block at height, which has passed VerifyCertificate, and its batches.
	FetchBlock(ctx context.Context, height uint64) (*protocol.CertifiedBlock, []*protocol.Batch, error)
	// FetchHandoff returns a result of a peer's FindHandoff that verify accepts.
	FetchHandoff(ctx context.Context, epoch uint64, verify func(*protocol.CertifiedBlock) error) (*protocol.CertifiedBlock, error)
	// FetchRowPart calls verify with the results of peers' ReadRowPart, until it accepts one.
	FetchRowPart(ctx context.Context, height, partIndex uint64, verify func([]byte) error) error
}

// readLoggedBlock returns a block and its batches from the log, without its rows.
func (a *Archiver) readLoggedBlock(height uint64) (*history.Block, *blocklog.Record, error) {
	record, err := a.blocks.ReadRecord(height)
	if err != nil {
		return nil, nil, err
	}
	block := &history.Block{CertifiedBlock: &record.CertifiedBlock, Batches: make([][]byte, len(record.Manifest))}
	for index, hash := range record.Manifest {
		if block.Batches[index], err = a.blocks.ReadBatchAt(height, hash, record.BatchAddresses[index]); err != nil {
			return nil, nil, err
		}
	}
	return block, record, nil
}

// readLocalBlock is a history.Source for the blocks that are retained or above the floor.
func (a *Archiver) readLocalBlock(_ context.Context, height uint64) (*history.Block, error) {
	block, record, err := a.readLoggedBlock(height)
	if err != nil {
		return nil, err
	}
	blockRow, err := a.index.ReadBlockRow(height)
	if err != nil {
		return nil, err
	}
	stored, err := a.index.ReadEntryRows(blockRow.FirstRow, blockRow.EndRow)
	if err != nil {
		return nil, err
	}
	block.Rows = make([]execution.Row, len(stored))
	batchIndex := 0
	for rowIndex := range stored {
		row := &block.Rows[rowIndex]
		row.EntryRow = stored[rowIndex]
		var content []byte
		if row.Content.Length > 0 {
			// Except after a predecessor, rows are in the order of their batches, so the search starts at the previous row's.
			address, remainingCount := record.ResolveAddress(row.Content)-store.RecordHeaderBytes, len(block.Batches)
			for ; remainingCount > 0 && address-record.BatchAddresses[batchIndex] >= store.Address(len(block.Batches[batchIndex])); remainingCount-- {
				batchIndex = (batchIndex + 1) % len(block.Batches)
			}
			if remainingCount == 0 {
				return nil, a.lifecycle.ReportDivergence(fmt.Errorf("a row of block %d refers to none of its batches", height))
			}
			row.BatchIndex, row.Content.Address = uint16(batchIndex), address-record.BatchAddresses[batchIndex]
			content = block.Batches[batchIndex][row.Content.Address:]
		}
		if err := completeRow(row, content[:min(len(content), int(row.Content.Length))]); err != nil {
			return nil, a.lifecycle.ReportDivergence(fmt.Errorf("a row of block %d: %w", height, err))
		}
		if row.Kind == execution.KindSettlementMovement && rowIndex > 0 {
			row.Accounts = stored[rowIndex-1].GetEndingAccounts()
		}
	}
	if rowsHash := index.HashRows(a.network, block.Rows); blockRow.RowsHash == (protocol.Hash{}) {
		return block, a.saveRowsHash(height, rowsHash)
	} else if rowsHash != blockRow.RowsHash {
		return nil, a.lifecycle.ReportDivergence(fmt.Errorf("the rows of block %d", height))
	}
	return block, nil
}

// completeRow sets the fields that the entry table lacks.
func completeRow(row *execution.Row, content []byte) (err error) {
	switch {
	case row.Kind == execution.KindOperation:
		var operation protocol.Operation
		err = codec.Decode(content, &operation)
		row.IsProposal = operation.Kind == protocol.OperationGovernance
	case row.IsPayment():
		var transfer protocol.Transfer
		err = codec.Decode(content, row.GetTransferMessage(&transfer))
		row.Accounts = [2]protocol.AccountID{transfer.Debit, transfer.Credit}
	default:
		account, _ := row.GetAdjustment()
		row.Accounts = [2]protocol.AccountID{account, account}
	}
	return err
}

// saveRowsHash completes the row of a block that an earlier storage version applied.
func (a *Archiver) saveRowsHash(height uint64, rowsHash protocol.Hash) error {
	a.commitMutex.Lock()
	row, err := a.index.ReadBlockRow(height)
	if err == nil {
		row.RowsHash = rowsHash
		err = a.index.WriteBlockRow(height, row)
	}
	a.commitMutex.Unlock()
	if err != nil {
		return a.lifecycle.fail(fmt.Errorf("complete the row of block %d: %w", height, err))
	}
	return nil
}

// completeRowsHashes gives the blocks up to the floor the rows' hashes of the certified summaries, if one of heights lacks it.
// An earlier storage version applied such a block, and an import then raised the floor over it.
func (a *Archiver) completeRowsHashes(heights blocklog.HeightRange) error {
	lacksHash := func(row index.BlockRow) bool { return row.RowsHash == protocol.Hash{} }
	rows, err := a.index.ReadBlockRows(heights.First, heights.Last)
	if err != nil || !slices.ContainsFunc(rows, lacksHash) {
		return err
	}
	err = a.checkpoints.VisitSummaries(a.floor.getHeight(), func(summary *statesync.Summary) error {
		row, err := a.index.ReadBlockRow(summary.Height)
		if err != nil || !lacksHash(*row) {
			return err
		}
		return a.saveRowsHash(summary.Height, summary.RowsHash)
	})
	if err != nil {
		return fmt.Errorf("read the summary of block %d: %w", heights.First, err)
	}
	if err := a.index.SyncBlockRows(); err != nil {
		return a.lifecycle.fail(err)
	}
	return nil
}

// Errors of a repairSource.
var (
	errNoCopy = errors.New("no intact copy was found")
	// errNoRows means that the block and its batches were found.
	errNoRows = fmt.Errorf("%w of its rows", errNoCopy)
)

// repairSource gives the blocks of one segment up to the floor: those that are intact on this disk or in stored, and the others
// from peers.
type repairSource struct {
	*Archiver
	peers  HistoryPeers
	stored []*history.History
	// replayed, unless nil, has executed the segment.
	replayed *Ledger
	// omitsRows leaves the rows of peers' blocks unfetched.
	omitsRows bool
	// fetches are the downloads that were started ahead, by height.
	fetches  map[uint64]func() (*history.Block, error)
	fetchers sync.WaitGroup
}

func (s *repairSource) readBlock(ctx context.Context, height uint64) (*history.Block, error) {
	if s.replayed != nil {
		return s.replayed.Archiver.readLocalBlock(ctx, height)
	}
	if s.floor.getFloor().retained.HasHeight(height) {
		if block, err := s.readLocalBlock(ctx, height); err == nil {
			return block, nil
		}
	}
	for index := 0; index < len(s.stored) && s.fetches[height] == nil; index++ {
		if block, err := s.stored[index].ReadWholeBlock(ctx, height); err == nil && s.peers.VerifyCertificate(block.CertifiedBlock) == nil {
			return block, nil
		}
	}
	interval := s.segmentBlocks
	for next := height; next < height+peerLookaheadBlocks && (next-1)/interval == (height-1)/interval; next++ {
		if s.fetches[next] == nil {
			var block *history.Block
			var err error
			done := make(chan struct{})
			s.fetchers.Go(func() {
				defer close(done)
				block, err = s.fetchBlock(ctx, next)
			})
			s.fetches[next] = func() (*history.Block, error) {
				<-done
				return block, err
			}
		}
	}
	defer delete(s.fetches, height)
	return s.fetches[height]()
}

func (s *repairSource) fetchBlock(ctx context.Context, height uint64) (*history.Block, error) {
	row, err := s.index.ReadBlockRow(height)
	if err != nil {
		return nil, err
	}
	// The log has the block if an import has raised the floor over it.
	block, _, err := s.readLoggedBlock(height)
	if err != nil {
		certified, batches, err := s.peers.FetchBlock(ctx, height)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w: %w", height, errNoCopy, err)
		}
		block = &history.Block{CertifiedBlock: certified}
		for _, batch := range batches {
			block.Batches = append(block.Batches, batch.Encoded)
		}
	}
	for partIndex := uint64(0); partIndex < history.CountRowParts(row) && !s.omitsRows; partIndex++ {
		if err := s.peers.FetchRowPart(ctx, height, partIndex, func(data []byte) error {
			rows, err := history.DecodeRowPart(s.network, height, row, partIndex, data)
			block.Rows = append(block.Rows, rows...)
			return err
		}); err != nil {
			return nil, fmt.Errorf("block %d: %w: %w", height, errNoRows, err)
		}
	}
	return block, nil
}
