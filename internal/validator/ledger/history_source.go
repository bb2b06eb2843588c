package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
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
	// FetchRowPart calls verify with the results of peers' ReadRowPart, until it accepts one.
	FetchRowPart(ctx context.Context, height, partIndex uint64, verify func([]byte) error) error
}

// readLoggedBlock returns a block and its batches from the log, without its rows.
func (l *Ledger) readLoggedBlock(height uint64) (*history.Block, *blockRecord, error) {
	record, err := l.readBlockRecord(height)
	if err != nil {
		return nil, nil, err
	}
	block := &history.Block{CertifiedBlock: &record.CertifiedBlock, Batches: make([][]byte, len(record.Manifest))}
	for index, hash := range record.Manifest {
		if block.Batches[index], err = l.readBatchAt(height, hash, record.batchAddresses[index]); err != nil {
			return nil, nil, err
		}
	}
	return block, record, nil
}

// readLocalBlock is a history.Source for the blocks above the floor.
func (l *Ledger) readLocalBlock(_ context.Context, height uint64) (*history.Block, error) {
	block, record, err := l.readLoggedBlock(height)
	if err != nil {
		return nil, err
	}
	blockRow, err := l.index.ReadBlockRow(height)
	if err != nil {
		return nil, err
	}
	stored, err := l.index.ReadEntryRows(blockRow.FirstRow, blockRow.EndRow)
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
			// Rows are in the order of their batches.
			address := record.resolveAddress(row.Content) - store.RecordHeaderBytes
			for batchIndex < len(block.Batches) && address-record.batchAddresses[batchIndex] >= store.Address(len(block.Batches[batchIndex])) {
				batchIndex++
			}
			if batchIndex == len(block.Batches) {
				return nil, l.ReportDivergence(fmt.Errorf("a row of block %d refers to none of its batches", height))
			}
			row.BatchIndex, row.Content.Address = uint16(batchIndex), address-record.batchAddresses[batchIndex]
			content = block.Batches[batchIndex][row.Content.Address:]
		}
		if err := completeRow(row, content[:min(len(content), int(row.Content.Length))]); err != nil {
			return nil, l.ReportDivergence(fmt.Errorf("a row of block %d: %w", height, err))
		}
	}
	if rowsHash := index.HashRows(l.network, block.Rows); blockRow.RowsHash == (protocol.Hash{}) {
		return block, l.saveRowsHash(height, rowsHash)
	} else if rowsHash != blockRow.RowsHash {
		return nil, l.ReportDivergence(fmt.Errorf("the rows of block %d", height))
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
		err = codec.Decode(content, getTransferMessage(&row.EntryRow, &transfer))
		row.Accounts = [2]protocol.AccountID{transfer.Debit, transfer.Credit}
	default:
		account, _ := row.GetAdjustment()
		row.Accounts = [2]protocol.AccountID{account, account}
	}
	return err
}

// saveRowsHash completes the row of a block that an earlier storage version applied.
func (l *Ledger) saveRowsHash(height uint64, rowsHash protocol.Hash) error {
	l.commitMutex.Lock()
	row, err := l.index.ReadBlockRow(height)
	if err == nil {
		row.RowsHash = rowsHash
		err = l.index.WriteBlockRow(height, row)
	}
	l.commitMutex.Unlock()
	if err != nil {
		return l.fail(fmt.Errorf("complete the row of block %d: %w", height, err))
	}
	return nil
}

// encodedRows are the parts of one block's rows.
type encodedRows struct {
	height uint64
	parts  [][]byte
}

// ReadRowPart returns a part of the rows of the block at height, for a peer that builds a history segment.
func (l *Ledger) ReadRowPart(height, partIndex uint64) ([]byte, error) {
	rows := l.archiver.servedRows.Load()
	if rows == nil || rows.height != height {
		executed, err := readHistory(l, func(r *historyReader) ([]execution.Row, error) { return r.readPortableRows(height) })
		if err != nil {
			return nil, err
		}
		rows = &encodedRows{height: height, parts: history.EncodeRowParts(l.network, executed)}
		l.archiver.servedRows.Store(rows)
	}
	if partIndex >= uint64(len(rows.parts)) {
		return nil, fmt.Errorf("part %d of the rows of block %d: %w", partIndex, height, ErrNotFound)
	}
	return rows.parts[partIndex], nil
}

func (r *historyReader) readPortableRows(height uint64) ([]execution.Row, error) {
	if height == 0 || height > r.Height {
		return nil, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	if height > r.floorHeight {
		block, err := r.ledger.readLocalBlock(r.ledger.background, height)
		if err != nil {
			return nil, err
		}
		return block.Rows, nil
	}
	row, err := r.readBlockRow(height)
	if err != nil {
		return nil, err
	}
	return readSegments(r.ledger, func(ctx context.Context, segments *history.History) ([]execution.Row, error) {
		return segments.ReadRows(ctx, height, 0, int(row.EndRow-row.FirstRow), history.SequentialAccess)
	})
}

// repairSource gives the blocks of one segment up to the floor: those that are intact in stored, and the others from peers.
type repairSource struct {
	*Ledger
	peers  HistoryPeers
	stored []*history.History
	// fetches are the downloads that were started ahead, by height.
	fetches  map[uint64]func() (*history.Block, error)
	fetchers sync.WaitGroup
}

func (s *repairSource) readBlock(ctx context.Context, height uint64) (*history.Block, error) {
	for index := 0; index < len(s.stored) && s.fetches[height] == nil; index++ {
		if block, err := s.stored[index].ReadWholeBlock(ctx, height); err == nil && s.peers.VerifyCertificate(block.CertifiedBlock) == nil {
			return block, nil
		}
	}
	interval := s.genesis.Parameters.GetCheckpointInterval()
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
			return nil, err
		}
		block = &history.Block{CertifiedBlock: certified}
		for _, batch := range batches {
			block.Batches = append(block.Batches, batch.Encoded)
		}
	}
	for partIndex := range history.CountRowParts(row) {
		if err := s.peers.FetchRowPart(ctx, height, partIndex, func(data []byte) error {
			rows, err := history.DecodeRowPart(s.network, height, row, partIndex, data)
			block.Rows = append(block.Rows, rows...)
			return err
		}); err != nil {
			return nil, errors.Join(fmt.Errorf("fetch the rows of block %d", height), err)
		}
	}
	return block, nil
}
