package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/changelog"
	"github.com/dovetail-clearing/dovetail/internal/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// importQueueLength is the number of blocks that are decoded ahead.
	importQueueLength = 4
	// importRowFactor enlarges the flushes of an import, which then leaves fewer runs to merge.
	importRowFactor = 4
)

// findImportEnd returns the chunk count of the highest certified checkpoint above the head whose chunks are all
// intact, or 0.
func (l *Ledger) findImportEnd() (importEnd uint64, err error) {
	log, start := l.changes.log, l.changes.state.Writer
	certified := log.GetCertified()
	if certified.Height <= l.head.Header.Height {
		return 0, nil
	}
	prefix, isIntact := start.Prefix, true
	for prefix.ChunkCount < certified.ChunkCount {
		entries, err := log.ReadEntries(prefix.ChunkCount, min(certified.ChunkCount, prefix.ChunkCount+changelog.MaxListedChunks))
		if errors.Is(err, store.ErrDamaged) {
			return 0, nil
		} else if err != nil {
			return 0, err
		}
		readErrors := make([]error, len(entries))
		_ = parallel.RunChunks(len(entries), 1, func(index, _ int) error {
			data, err := log.ReadData(&entries[index])
			if err == nil && entries[index].Start.ChunkCount == start.ChunkCount && !bytes.HasPrefix(data, start.Tail) {
				err = errDivergedChanges
			}
			readErrors[index] = err
			return nil
		})
		for index := range entries {
			entry := &entries[index]
			if entry.Start != prefix || errors.Is(readErrors[index], errDivergedChanges) {
				return 0, l.rejectImport()
			}
			if err := readErrors[index]; err != nil && !errors.Is(err, store.ErrDamaged) {
				return 0, err
			}
			prefix, isIntact = entry.ComputeEnd(l.network), isIntact && readErrors[index] == nil
			if isIntact && entry.EndsCheckpoint && entry.Height > l.head.Header.Height {
				importEnd = prefix.ChunkCount
			}
		}
	}
	if prefix != certified.Prefix {
		return 0, l.rejectImport()
	}
	return importEnd, nil
}

var errDivergedChanges = errors.New("the change log does not continue the index")

// rejectImport asks for a rebuild, unless this is one. That then executes the log.
func (l *Ledger) rejectImport() error {
	if l.head.Header.Height == 0 {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrIndexDamaged, errDivergedChanges)
}

// importedBlock is a decoded record, and the chunks up to its last byte.
type importedBlock struct {
	*changeRecord
	execution *Execution
	end       changelog.Prefix
}

// importer adds certified records to the index, at Open.
type importer struct {
	*Ledger
	orphans *orphanCandidates
	// scanStart is as in restartPoint.
	scanStart         store.Address
	nextSnapshotEpoch uint64
	// hasUnlistedRuns means that the index was flushed since the last restart point.
	hasUnlistedRuns bool
}

// importCheckpoint moves the head to the highest certified checkpoint that the change log holds. It executes nothing.
func (l *Ledger) importCheckpoint(scanStart store.Address, orphans *orphanCandidates, progress *rebuildLog) error {
	importEnd, err := l.findImportEnd()
	if importEnd == 0 {
		return err
	}
	progress.logImportStart()
	m := &importer{Ledger: l, orphans: orphans, scanStart: scanStart, nextSnapshotEpoch: l.head.Registry.NextSnapshotEpoch}
	reader, blocks := l.changes.log.NewReader(l.changes.state.Writer, importEnd), make(chan importedBlock, importQueueLength)
	stages, ctx := errgroup.WithContext(l.background)
	stages.Go(func() error {
		defer close(blocks)
		return m.decodeBlocks(ctx, reader, blocks)
	})
	stages.Go(func() error {
		firstHeight := l.head.Header.Height + 1
		for block := range blocks {
			if block.height < firstHeight {
				continue // The change log was being migrated.
			}
			if err := m.importBlock(block, block.end.ChunkCount == importEnd); err != nil {
				return fmt.Errorf("import block %d: %w", block.height, err)
			}
			progress.logProgress()
		}
		return nil
	})
	return stages.Wait()
}

func (m *importer) decodeBlocks(ctx context.Context, reader *changelog.Reader, blocks chan<- importedBlock) error {
	for {
		record, err := readChangeRecord(reader)
		if record == nil {
			return err
		}
		select {
		case blocks <- importedBlock{changeRecord: record, execution: record.buildExecution(m.index), end: reader.Prefix}:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// readChangeRecord returns nil after the last record, and with an error.
func readChangeRecord(reader *changelog.Reader) (*changeRecord, error) {
	data, err := reader.ReadRecord()
	if data == nil {
		return nil, err
	}
	record := new(changeRecord)
	if err := codec.Decode(data, record); err != nil {
		return nil, fmt.Errorf("decode the record that ends in chunk %d: %w", reader.ChunkCount-1, err)
	}
	return record, nil
}

// findStoredBlock returns the log's record of the block. For a missing block it returns address 0, and a record
// with relative batch addresses.
func (m *importer) findStoredBlock(block importedBlock) (*blockRecord, store.Address, error) {
	address := m.unapplied.getAddress(block.height)
	record, err := m.readBlockRecordAt(block.height, address)
	if errors.Is(err, store.ErrDamaged) {
		m.missing.addHeight(block.height)
		return &blockRecord{batchAddresses: listRelativeAddresses(block.batchCount)}, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	if hash := record.Header.Hash(m.network); hash != block.hash {
		return nil, 0, fmt.Errorf("the log has block %s, but the certified checkpoint has block %s", hash, block.hash)
	}
	m.orphans.removeBatches(record)
	m.scanStart, m.highestBatchAddress = max(m.scanStart, address), slices.Max(append([]store.Address{m.highestBatchAddress}, record.batchAddresses...))
	return record, address, nil
}

func (m *importer) importBlock(block importedBlock, isInLastChunk bool) error {
	record, address, err := m.findStoredBlock(block)
	if err != nil {
		return err
	}
	if block.nextSnapshot != nil {
		m.nextSnapshotEpoch = m.genesis.Parameters.GetEpoch(block.height) + 2
		if err := m.index.WriteSnapshot(m.nextSnapshotEpoch, block.nextSnapshot); err != nil {
			return err
		}
	}
	view, err := m.view.AddBlock(index.BlockRow{Hash: block.hash, Address: address, NextSnapshotEpoch: m.nextSnapshotEpoch}, record.batchAddresses, block.execution)
	if err != nil {
		return err
	}
	m.view = view
	isFull := view.RowCount-m.flushedView.RowCount >= importRowFactor*m.limits.flushRows
	if block.header == nil {
		if isFull {
			m.startIndexWrite(func() error { return view.Flush(m.background) })
			m.hasUnlistedRuns = true
		}
		return m.Err()
	}
	head := &Head{Header: *block.header, Hash: block.hash, Registry: m.head.Registry}
	if block.registry != nil {
		head.Registry = block.registry
	}
	m.head, m.storedHeight = head, max(m.storedHeight, block.height)
	m.changes.finishCheckpoint(block.height, block.end)
	if isFull || isInLastChunk || m.hasUnlistedRuns {
		m.startRestartPoint(m.scanStart)
		m.hasUnlistedRuns = false
	}
	return m.Err()
}
