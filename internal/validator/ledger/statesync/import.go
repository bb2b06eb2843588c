package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// importQueueLength is the number of blocks that are decoded ahead.
const importQueueLength = 4

// Index is what an import writes to. It gets each block above its head once, in height order, as a summary or as a record.
type Index interface {
	// StartImport precedes the other calls.
	StartImport(checkpointHeight uint64)
	GetHasher() *execution.Hasher
	// CheckSummary returns store.ErrDamaged if the index has another block at that height.
	CheckSummary(summary *Summary) error
	// AddSummary adds a block whose rows are not imported. No summary follows a record.
	AddSummary(summary *Summary) error
	// IndexKeys tells that the key table has the rows before endRow. That may exceed the rows of the summaries.
	IndexKeys(ctx context.Context, endRow uint64) error
	// AddRecord adds a block with its rows. executed has its keys, balances and state changes.
	AddRecord(record *Record, executed *execution.Execution) error
	// AddBalances replaces earlier values, and does not retain balances.
	AddBalances(balances []Balance) error
	// ClearStateTable deletes every row of the state table. AddStateRows then adds a state's rows, in ascending order.
	ClearStateTable() error
	AddStateRows(rows []statetable.Row) error
	// SetHead tells that the index is complete up to header, the last added block, where Store.GetLogEnd also is. newRegistry is
	// nil if it is unchanged. With mustPersist the index writes a restart point.
	SetHead(header *protocol.Header, newRegistry *registry.Registry, mustPersist bool) error
}

// Remote is the peers from which an import downloads.
type Remote interface {
	// GetManifest returns a certified manifest. If its State is zero, in every call, all blocks are imported as records.
	GetManifest() Manifest
	GetSource(stream Stream) changelog.Source
	// Retry follows an error of a source. It returns nil if the import should continue, perhaps with a later manifest.
	Retry(ctx context.Context, cause error) error
}

// ErrDownloadFailed reports an import that peers did not let finish. Its chunks are kept for the next one.
var ErrDownloadFailed = errors.New("checkpoint download failed")

// importer moves the end of the change log and the head of an index together.
type importer struct {
	*Store
	index  Index
	remote Remote // nil for stored chunks
	// height is that of the last block that the index has got.
	height     uint64
	hasRecords bool
	// The index has got the summaries and keys up to these prefixes.
	summaryEnd, keyEnd changelog.Prefix
}

// ImportStored moves index to the highest certified checkpoint that the directory holds intact. It executes nothing. After
// store.ErrDamaged the index must be rebuilt, and the next call does not fail for the same cause.
func (s *Store) ImportStored(ctx context.Context, index Index) error {
	m := &importer{Store: s, index: index, height: s.end.Height}
	if m.height == 0 {
		if err := s.dropUntrustedStates(); err != nil {
			return err
		}
	}
	if state := *s.getLastState(); s.FirstChanges.Height > m.height && state.Changes.Height >= s.FirstChanges.Height {
		if err := m.importStoredState(ctx, &state); errors.Is(err, store.ErrDamaged) {
			return errors.Join(err, s.updateCatalog(func(c *catalog) { c.States = []State{newGenesisState(s.genesis)} }))
		} else if err != nil {
			return err
		}
	}
	if s.certified.Height <= m.height {
		return nil
	}
	end, err := s.findIntactCheckpoint(ctx, s.end.Writer, s.certified)
	if errors.Is(err, changelog.ErrDiverged) && m.height == 0 {
		return nil // The replay writes the chunks again.
	}
	if err != nil || end.Height <= m.height {
		return err
	}
	index.StartImport(end.Height)
	return m.importRecords(ctx, s.end.Writer, end.Prefix, m.finishCheckpoint)
}

// dropUntrustedStates precedes a rebuild. It leaves only certified states, of which the last has an intact table.
func (s *Store) dropUntrustedStates() error {
	count := s.findState(s.certified.Height) + 1
	for ; count > 0 && s.States[count-1].Changes.Height > 0; count-- {
		table, err := s.readTable(&s.States[count-1])
		for data := []byte{}; err == nil && data != nil; {
			data, err = table.records.ReadChunk()
		}
		if err == nil {
			break
		} else if !errors.Is(err, store.ErrDamaged) {
			return err
		}
	}
	return s.updateCatalog(func(c *catalog) {
		if c.States = c.States[:count]; count == 0 {
			c.States = []State{newGenesisState(s.genesis)}
		}
	})
}

// findIntactCheckpoint returns the last checkpoint up to the trusted end that the stored chunks reach from start. Its height is 0 if
// there is none.
func (s *Store) findIntactCheckpoint(ctx context.Context, start changelog.Writer, end changelog.Checkpoint) (intact changelog.Checkpoint, _ error) {
	download := s.changes.StartDownload(ctx, nil, start, end.Prefix)
	defer download.Close()
	for {
		data, err := download.ReadChunk()
		if errors.Is(err, store.ErrDamaged) && !errors.Is(err, changelog.ErrDiverged) {
			return intact, nil
		} else if data == nil {
			return intact, err
		}
		if download.Last.EndsCheckpoint {
			intact = changelog.Checkpoint{Height: download.Last.Height, Prefix: download.Prefix}
		}
	}
}

// importStoredState also imports the rows of the blocks whose records are still stored.
func (m *importer) importStoredState(ctx context.Context, state *State) error {
	m.index.StartImport(state.Changes.Height)
	rowsStart := m.FirstChanges
	intact, err := m.findIntactCheckpoint(ctx, changelog.Writer{Prefix: rowsStart.Prefix}, state.Changes)
	if err != nil && !errors.Is(err, store.ErrDamaged) {
		return err
	}
	if intact != state.Changes {
		rowsStart = state.Changes
	}
	m.startAtBase()
	return m.importState(ctx, state, rowsStart)
}

// ImportRemote moves index to the checkpoint of remote, and imports while it downloads. It returns ErrDownloadFailed, or
// store.ErrDamaged if the index must be rebuilt first.
func (s *Store) ImportRemote(ctx context.Context, index Index, remote Remote) error {
	m := &importer{Store: s, index: index, remote: remote, height: s.end.Height}
	m.startAtBase()
	index.StartImport(remote.GetManifest().Changes.Height)
	for {
		var err error
		if manifest := remote.GetManifest(); manifest.State.Changes.Height > s.end.Height && !m.hasRecords {
			err = m.importState(ctx, &manifest.State, manifest.State.Changes)
		} else if manifest.Changes.Height > s.end.Height {
			err = m.importRecords(ctx, s.end.Writer, manifest.Changes.Prefix, m.finishCheckpoint)
		} else {
			return nil
		}
		if _, isSourceError := errors.AsType[*changelog.SourceError](err); isSourceError {
			if err := remote.Retry(ctx, err); err != nil {
				return fmt.Errorf("%w: %w", ErrDownloadFailed, err)
			}
		} else if err != nil {
			return err
		}
	}
}

// startAtBase skips the summaries and keys of the last state that the index covers.
func (m *importer) startAtBase() {
	base := newGenesisState(m.genesis)
	if index := m.findBase(m.height); index >= 0 {
		base = m.States[index]
	}
	m.summaryEnd, m.keyEnd = base.Summaries, base.Keys
}

func (m *importer) startDownload(ctx context.Context, log *changelog.Log, stream Stream, start changelog.Writer, end changelog.Prefix) *changelog.Download {
	if m.remote == nil {
		return log.StartDownload(ctx, nil, start, end)
	}
	return log.StartDownload(ctx, m.remote.GetSource(stream), start, end)
}

// importState takes the blocks up to rowsStart as summaries, and the others as records. The table comes last, because peers
// replace it: a call with a later state continues where this one failed.
func (m *importer) importState(ctx context.Context, state *State, rowsStart changelog.Checkpoint) error {
	if err := m.importSummaries(ctx, state, rowsStart.Height); err != nil {
		return fmt.Errorf("import the summaries: %w", err)
	}
	if err := m.importKeys(ctx, state); err != nil {
		return fmt.Errorf("import the keys: %w", err)
	}
	if err := m.importRecords(ctx, changelog.Writer{Prefix: rowsStart.Prefix}, state.Changes.Prefix, nil); err != nil {
		return err
	}
	table, err := m.openTable(state.Changes.Height)
	if err != nil {
		return err
	}
	head, err := m.importTable(ctx, table, state)
	if err != nil {
		return fmt.Errorf("import the balances and the state table: %w", err)
	}
	err = m.saveState(table, func(c *catalog) {
		c.FirstChanges = rowsStart
		c.States = append(slices.DeleteFunc(c.States, func(other State) bool {
			return other.Changes.Height < rowsStart.Height || other.Changes.Height >= state.Changes.Height
		}), *state)
	})
	if err != nil {
		return err
	}
	m.endAtCheckpoint(state.PreviousChanges, state.Changes)
	if err := m.SaveCertified(state.Changes); err != nil {
		return err
	}
	return m.index.SetHead(&head.header, head.registry, true)
}

func (m *importer) importSummaries(ctx context.Context, state *State, lastHeight uint64) error {
	download := m.startDownload(ctx, m.summaries, Stream{Kind: StreamSummaries}, changelog.Writer{Prefix: m.summaryEnd}, state.Summaries)
	defer download.Close()
	for {
		var summary Summary
		if exists, err := download.ReadRecord(&summary); !exists {
			return err
		}
		var err error
		if summary.Height <= m.height {
			err = m.index.CheckSummary(&summary)
		} else if summary.Height <= lastHeight {
			err, m.height = m.index.AddSummary(&summary), summary.Height
		}
		if err != nil {
			return err
		}
		if download.Last.EndsCheckpoint && download.Last.Height == summary.Height {
			m.summaryEnd = download.Prefix
		}
	}
}

func (m *importer) importKeys(ctx context.Context, state *State) error {
	download := m.startDownload(ctx, m.keys, Stream{Kind: StreamKeys}, changelog.Writer{Prefix: m.keyEnd}, state.Keys)
	defer download.Close()
	for {
		if data, err := download.ReadChunk(); data == nil {
			return err
		}
		m.keyEnd = download.Prefix
		if err := m.index.IndexKeys(ctx, countKeys(m.keyEnd)); err != nil {
			return err
		}
	}
}

func (m *importer) importTable(ctx context.Context, table *changelog.Log, state *State) (*tableHead, error) {
	stream := Stream{Kind: StreamBalances, Height: state.Changes.Height}
	download := m.startDownload(ctx, table, stream, changelog.Writer{Prefix: getFirstCheckpoint(m.genesis).Prefix}, state.Balances)
	defer download.Close()
	reader, err := newTableReader(download.Reader)
	if err != nil {
		return nil, err
	}
	// The index may have rows that the skipped blocks deleted.
	if err := m.index.ClearStateTable(); err != nil {
		return nil, err
	}
	if err := visitPages(reader.readBalances, m.index.AddBalances); err != nil {
		return nil, err
	}
	rows := reader.iterateStateRows()
	return &reader.head, visitPages(func() ([]statetable.Row, error) { return rows.ReadRows(stateRowsPerPage) }, m.index.AddStateRows)
}

// visitPages calls visit with each result of readPage, up to an empty one or an error.
func visitPages[Element any](readPage func() ([]Element, error), visit func([]Element) error) error {
	for {
		page, err := readPage()
		if len(page) == 0 || err != nil {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
	}
}

// decodedRecord is a record, and the chunks up to its last byte.
type decodedRecord struct {
	Record
	executed *execution.Execution
	end      changelog.Prefix
}

// importRecords calls onCheckpoint, unless that is nil, after each record that ends a checkpoint.
func (m *importer) importRecords(ctx context.Context, start changelog.Writer, end changelog.Prefix, onCheckpoint func(record *decodedRecord, isLast bool) error) error {
	stages, ctx := errgroup.WithContext(ctx)
	download, records := m.startDownload(ctx, m.changes, Stream{Kind: StreamChanges}, start, end), make(chan *decodedRecord, importQueueLength)
	defer download.Close()
	var readErr error
	stages.Go(func() error {
		defer close(records)
		for {
			record := new(decodedRecord)
			var exists bool
			if exists, readErr = download.ReadRecord(&record.Record); !exists {
				return nil
			}
			record.executed, record.end = record.buildExecution(m.index.GetHasher()), download.Prefix
			select {
			case records <- record:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	stages.Go(func() error {
		for record := range records {
			// A failed download continues from the last checkpoint.
			if record.Height <= m.height {
				continue
			}
			m.height, m.hasRecords = record.Height, true
			err := m.index.AddRecord(&record.Record, record.executed)
			if err == nil && record.Header != nil && onCheckpoint != nil {
				err = onCheckpoint(record, record.end == end)
			}
			if err != nil {
				return fmt.Errorf("import block %d: %w", record.Height, err)
			}
		}
		return nil
	})
	if err := stages.Wait(); err != nil {
		return err
	}
	return readErr
}

func (m *importer) finishCheckpoint(record *decodedRecord, isLast bool) error {
	checkpoint := changelog.Checkpoint{Height: record.Height, Prefix: record.end}
	if m.endAtCheckpoint(m.end.checkpoints[1], checkpoint); isLast {
		if err := m.SaveCertified(checkpoint); err != nil {
			return err
		}
	}
	return m.index.SetHead(record.Header, record.Registry, isLast)
}
