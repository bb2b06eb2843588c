package statesync

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrNotStored reports a checkpoint, stream or chunk that this validator has not reached, or no longer has.
var ErrNotStored = errors.New("not stored")

// StreamKind names one of the streams of a checkpoint. Its values are part of the peer protocol.
type StreamKind uint8

// The streams.
const (
	StreamChanges StreamKind = iota
	StreamSummaries
	StreamKeys
	StreamBalances
)

// Stream identifies a stream. Height is that of the state for StreamBalances, and otherwise 0.
type Stream struct {
	Kind   StreamKind
	Height uint64
}

func (s Stream) String() string {
	if names := []string{"changes", summariesName, keysName}; int(s.Kind) < len(names) {
		return names[s.Kind]
	}
	return getTableName(s.Height)
}

// storedStream is the complete chunks of a stream, from first to end.
type storedStream struct {
	*changelog.Log
	first uint64
	end   changelog.Prefix
}

func (s *Store) findStream(stream Stream) (storedStream, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch last := s.getLastState(); stream {
	case Stream{Kind: StreamChanges}:
		return storedStream{Log: s.changes, first: s.FirstChanges.ChunkCount, end: s.checkpoints[1].Prefix}, nil
	case Stream{Kind: StreamSummaries}:
		return storedStream{Log: s.summaries, end: last.Summaries}, nil
	case Stream{Kind: StreamKeys}:
		return storedStream{Log: s.keys, end: last.Keys}, nil
	}
	for _, state := range s.States {
		if table := s.tables[stream.Height]; table != nil && stream == (Stream{Kind: StreamBalances, Height: state.Changes.Height}) {
			return storedStream{Log: table, end: state.Balances}, nil
		}
	}
	return storedStream{}, fmt.Errorf("stream %s: %w", stream, ErrNotStored)
}

// findRange returns stream if it has the chunks from first to before end.
func (s *Store) findRange(stream Stream, first, end uint64) (storedStream, error) {
	stored, err := s.findStream(stream)
	if err == nil && (first < stored.first || end <= first || end > stored.end.ChunkCount) {
		err = fmt.Errorf("chunks %d to before %d of stream %s: %w", first, end, stream, ErrNotStored)
	}
	return stored, err
}

// FindManifest returns the manifest of the headers that commit to the checkpoint at height.
func (s *Store) FindManifest(height uint64) (*Manifest, error) {
	current := s.getShared()
	index := current.findState(height)
	if index < 0 || height > current.knownHeight {
		return nil, fmt.Errorf("state for the checkpoint at height %d: %w", height, ErrNotStored)
	}
	checkpoint, err := s.readCheckpoint(&current, height)
	return &Manifest{Changes: checkpoint, State: current.States[index]}, err
}

// ListChunks describes the last of the chunks of stream from first to before end that end at or below height.
func (s *Store) ListChunks(stream Stream, height, first, end uint64) (*changelog.Listing, error) {
	stored, err := s.findStream(stream)
	if err != nil {
		return nil, err
	}
	end = min(end, stored.end.ChunkCount)
	if _, err := s.findRange(stream, first, end); err != nil {
		return nil, err
	}
	listedEnd, err := stored.CountChunks(height, first, end)
	if err != nil {
		return nil, s.reportDamage(stream, first, end, err)
	}
	if listedEnd == first {
		return nil, fmt.Errorf("chunk %d of stream %s at or below height %d: %w", first, stream, height, ErrNotStored)
	}
	listing, err := stored.ListChunks(first, listedEnd)
	return listing, s.reportDamage(stream, listedEnd-min(listedEnd-first, changelog.MaxListedChunks), listedEnd, err)
}

// ReadChunks returns the chunks of stream from first to before end. It never returns one that differs from its digest.
func (s *Store) ReadChunks(stream Stream, first, end uint64) ([]byte, error) {
	stored, err := s.findRange(stream, first, end)
	if err != nil {
		return nil, err
	}
	data, err := stored.ReadChunks(first, end)
	return data, s.reportDamage(stream, first, end, err)
}

// findCertifiedTable returns the last certified state up to height with its balances, or nil if there is none after genesis.
func (s *Store) findCertifiedTable(height uint64) (*State, storedStream, error) {
	current := s.getShared()
	index := current.findState(min(height, current.certified.Height))
	if index < 0 || current.States[index].Changes.Height == 0 {
		return nil, storedStream{}, nil
	}
	state := &current.States[index]
	stored, err := s.findStream(Stream{Kind: StreamBalances, Height: state.Changes.Height})
	return state, stored, err
}

// readCertifiedTable is findCertifiedTable with a reader of the table.
func (s *Store) readCertifiedTable(height uint64) (*State, *tableReader, error) {
	state, stored, err := s.findCertifiedTable(height)
	if state == nil || err != nil {
		return nil, nil, err
	}
	table, err := s.readStoredTable(stored.Log, state)
	return state, table, err
}

// VisitBalances calls visit with each page of the last certified state up to height, and with the number of rows up to that state. It
// leaves out the accounts below first, and ends with the first error, also if the state is removed meanwhile.
func (s *Store) VisitBalances(height uint64, first protocol.AccountID, visit func(balances []Balance, rowCount uint64) error) error {
	state, table, err := s.readCertifiedTable(height)
	if state == nil || err != nil {
		return err
	}
	return visitPages(table.readBalances, func(balances []Balance) error {
		skippedCount, _ := slices.BinarySearchFunc(balances, first, compareAccount)
		if skippedCount == len(balances) {
			return nil
		}
		return visit(balances[skippedCount:], countKeys(state.Keys))
	})
}

// VisitSummaries calls visit with each stored summary up to lastHeight, in ascending order, until that fails.
func (s *Store) VisitSummaries(lastHeight uint64, visit func(*Summary) error) error {
	stream := Stream{Kind: StreamSummaries}
	stored, err := s.findStream(stream)
	if err != nil {
		return err
	}
	for reader := stored.NewReader(changelog.Writer{Prefix: getFirstCheckpoint(s.genesis).Prefix}, stored.end); ; {
		var summary Summary
		if exists, err := reader.ReadRecord(&summary); !exists || summary.Height > lastHeight {
			return s.reportDamage(stream, reader.ChunkCount, min(reader.ChunkCount+1, stored.end.ChunkCount), err)
		}
		if err := visit(&summary); err != nil {
			return err
		}
	}
}
