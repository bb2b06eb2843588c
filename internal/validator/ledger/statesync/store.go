// Package statesync keeps a validator's checkpoints: it appends each block's changes to the change log, compacts that
// into states in the background, serves both to peers, and imports them into an index. Headers commit to the encodings
// here, so they are consensus rules. docs/checkpoints.md describes the mechanism.
package statesync

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Names in the directory.
const (
	changeDataName   = "data"
	changeChunksName = "chunks"
	certifiedName    = "certified"
	catalogName      = "states"
	summariesName    = "summaries"
	keysName         = "keys"
	tablePrefix      = "balances-"
	chunksSuffix     = ".chunks"
)

// Config is the argument of Open.
type Config struct {
	FileSystem vfs.FS
	Directory  string
	Genesis    *protocol.Genesis
	Network    protocol.Network
	// Keys holds the content of the stream of keys.
	Keys *keytable.Table
	// End is that of the index's restart point.
	End LogEnd
}

// Store is the directory of the checkpoints. Open, Import and PrepareStates run first, in that order. Then it is safe
// for concurrent use.
type Store struct {
	fileSystem vfs.FS
	directory  string
	genesis    *protocol.Genesis
	parameters *protocol.Parameters
	network    protocol.Network
	// maxSortedBalances bounds the memory of the compactor. It does not affect results.
	maxSortedBalances int
	// balancesPerBlock is the constant, which tests reduce.
	balancesPerBlock uint64

	changeSegments           *changelog.Segments
	changes, summaries, keys *changelog.Log

	// appendTurn is a semaphore that guards end.
	appendTurn chan struct{}
	end        LogEnd

	// isAwaited ends the delay of the compactor.
	isAwaited chan struct{}

	// saveMutex serializes the writes of the catalog and of the certified checkpoint.
	saveMutex sync.Mutex

	mutex sync.Mutex
	shared
	tables map[uint64]*changelog.Log // the open ones, by height
	damage map[Stream]chunkRange

	lookup balanceLookup
}

// shared is the part of a Store that readers copy. Its slices are never modified.
type shared struct {
	catalog
	checkpoints recentCheckpoints
	// earlierCheckpoint precedes them, or is stale. The last block of a checkpoint commits to it.
	earlierCheckpoint changelog.Checkpoint
	// certified is the highest checkpoint that a header certifies and whose chunks are synced.
	certified changelog.Checkpoint
	// No state that is not in the catalog yet has a FromHeight up to knownHeight.
	knownHeight  uint64
	compactorErr error
	// changed is closed by the next update.
	changed chan struct{}
}

// catalog lists what the directory holds.
type catalog struct {
	// FirstChanges is the checkpoint after which the change log is stored.
	FirstChanges changelog.Checkpoint
	// States are in ascending order, and never empty.
	States []State
}

func (c *catalog) Code(coder *codec.Coder) {
	c.FirstChanges.Code(coder)
	codec.List(coder, "states", &c.States, math.MaxInt32, (*State).Code)
}

func (c *catalog) getLastState() *State { return &c.States[len(c.States)-1] }

// Open creates the files that the directory lacks.
func Open(config Config) (*Store, error) {
	s := &Store{
		fileSystem: config.FileSystem, directory: config.Directory, genesis: config.Genesis, parameters: &config.Genesis.Parameters, network: config.Network,
		maxSortedBalances: defaultMaxSortedBalances, balancesPerBlock: balancesPerBlock, appendTurn: make(chan struct{}, 1), isAwaited: make(chan struct{}), end: config.End,
		shared: shared{checkpoints: config.End.checkpoints, changed: make(chan struct{})},
		tables: make(map[uint64]*changelog.Log), damage: make(map[Stream]chunkRange),
	}
	if err := s.openFiles(config.Keys); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Store) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *Store) openFiles(keys *keytable.Table) (err error) {
	if s.changeSegments, err = changelog.OpenSegments(s.fileSystem, s.getPath(changeDataName)); err != nil {
		return err
	}
	if s.changes, err = changelog.Open(s.fileSystem, s.getPath(changeChunksName), s.network, s.changeSegments); err != nil {
		return err
	}
	if s.summaries, err = s.openStream(summariesName); err != nil {
		return err
	}
	if s.keys, err = changelog.Open(s.fileSystem, s.getPath(keysName+chunksSuffix), s.network, keyContent{keys}); err != nil {
		return err
	}
	if err := store.ReadSealedFile(s.fileSystem, s.getPath(certifiedName), &s.certified); errors.Is(err, store.ErrDamaged) {
		s.certified = changelog.Checkpoint{}
	} else if err != nil {
		return err
	}
	if err = store.ReadSealedFile(s.fileSystem, s.getPath(catalogName), &s.catalog); errors.Is(err, store.ErrDamaged) {
		s.catalog, err = catalog{FirstChanges: getFirstCheckpoint(s.genesis), States: []State{newGenesisState(s.genesis)}}, nil
	}
	return err
}

func (s *Store) openStream(name string) (*changelog.Log, error) {
	segments, err := changelog.OpenSegments(s.fileSystem, s.getPath(name))
	if err != nil {
		return nil, err
	}
	return changelog.Open(s.fileSystem, s.getPath(name+chunksSuffix), s.network, segments)
}

// Close closes the files without syncing them.
func (s *Store) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, log := range []*changelog.Log{s.changes, s.summaries, s.keys} {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	for _, table := range s.tables {
		err = errors.Join(err, table.Close())
	}
	s.tables = nil
	return err
}

func (s *Store) getShared() shared {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.shared
}

func (s *Store) updateShared(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
	close(s.changed)
	s.changed = make(chan struct{})
}

func getTableName(height uint64) string { return fmt.Sprintf("%s%012d", tablePrefix, height) }

// openTable returns the stream of the balances of the state at height. It stays open until removeTable or Close.
func (s *Store) openTable(height uint64) (table *changelog.Log, err error) {
	s.mutex.Lock()
	table, isClosed := s.tables[height], s.tables == nil
	s.mutex.Unlock()
	if isClosed {
		return nil, ErrNotStored
	}
	if table != nil {
		return table, nil
	}
	if table, err = s.openStream(getTableName(height)); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tables[height] = table
	return table, nil
}

// removeTables removes the tables at the heights that isObsolete accepts.
func (s *Store) removeTables(isObsolete func(height uint64) bool) (err error) {
	s.mutex.Lock()
	for height, table := range s.tables {
		if isObsolete(height) {
			err = errors.Join(err, table.Close())
			delete(s.tables, height)
			delete(s.damage, Stream{Kind: StreamBalances, Height: height})
		}
	}
	s.mutex.Unlock()
	return errors.Join(err, store.RemoveUnlistedFiles(s.fileSystem, s.directory, func(path string) bool {
		var height uint64
		suffix, isTable := strings.CutPrefix(filepath.Base(path), tablePrefix)
		_, err := fmt.Sscanf(suffix, "%d", &height)
		return !isTable || err != nil || !isObsolete(height)
	}))
}

// updateCatalog durably applies edit to a copy of the catalog. It then removes the states that no header from the
// certified one on needs, except for one that a peer may still be downloading.
func (s *Store) updateCatalog(edit func(*catalog)) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	current := s.getShared()
	updated := catalog{FirstChanges: current.FirstChanges, States: slices.Clone(current.States)}
	edit(&updated)
	updated.States = updated.States[max(updated.findState(min(current.certified.Height, current.checkpoints[0].Height))-1, 0):]
	if updated.FirstChanges == current.FirstChanges && slices.Equal(updated.States, current.States) {
		return nil
	}
	if err := store.WriteSealedFile(s.fileSystem, s.getPath(catalogName), &updated); err != nil {
		return err
	}
	s.updateShared(func() { s.catalog = updated })
	if updated.FirstChanges != current.FirstChanges {
		if err := s.changeSegments.RemoveBefore(updated.FirstChanges.ByteCount); err != nil {
			return err
		}
	}
	return s.removeTables(func(height uint64) bool { return current.hasState(height) && !updated.hasState(height) })
}

func (c *catalog) hasState(height uint64) bool {
	return slices.ContainsFunc(c.States, func(state State) bool { return state.Changes.Height == height })
}

// GetCertified returns the highest argument of SaveCertified, also across restarts, or the zero value.
func (s *Store) GetCertified() changelog.Checkpoint { return s.getShared().certified }

// SaveCertified syncs the change log, and records that a header certifies its chunks up to checkpoint.
func (s *Store) SaveCertified(checkpoint changelog.Checkpoint) error {
	if err := s.writeCertified(checkpoint); err != nil {
		return err
	}
	return s.updateCatalog(func(*catalog) {})
}

func (s *Store) writeCertified(checkpoint changelog.Checkpoint) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if err := s.changes.Sync(); err != nil || checkpoint.Height <= s.GetCertified().Height {
		return err
	}
	if err := store.WriteSealedFile(s.fileSystem, s.getPath(certifiedName), &checkpoint); err != nil {
		return err
	}
	s.updateShared(func() { s.certified = checkpoint })
	return nil
}

// ReleaseChanges removes the records up to height that no stored state needs. The caller no longer needs their rows for a
// rebuild, and its head has Rules.CommitsState, so no peer asks for them.
func (s *Store) ReleaseChanges(height uint64) error {
	current := s.getShared()
	height = min(height, current.States[0].Changes.Height)
	checkpoint, err := s.readCheckpoint(&current, height-height%s.parameters.GetCheckpointInterval())
	if errors.Is(err, ErrNotStored) || errors.Is(err, store.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	return s.updateCatalog(func(c *catalog) { c.FirstChanges = checkpoint })
}

// readCheckpoint returns the checkpoint at height from the table of the change log's chunks.
func (s *Store) readCheckpoint(current *shared, height uint64) (changelog.Checkpoint, error) {
	first := current.FirstChanges
	if height == first.Height {
		return first, nil
	}
	count, err := s.changes.CountChunks(height, first.ChunkCount, current.checkpoints[1].ChunkCount)
	if err != nil {
		return changelog.Checkpoint{}, err
	}
	if count > first.ChunkCount {
		entry, err := s.changes.ReadEntry(count - 1)
		if err != nil {
			return changelog.Checkpoint{}, err
		}
		if entry.EndsCheckpoint && entry.Height == height {
			return changelog.Checkpoint{Height: height, Prefix: entry.ComputeEnd(s.network)}, nil
		}
	}
	return changelog.Checkpoint{}, fmt.Errorf("checkpoint at height %d: %w", height, ErrNotStored)
}

// NewChangeReader returns a reader of the stored records between the checkpoints start and end.
func (s *Store) NewChangeReader(start, end changelog.Checkpoint) *changelog.Reader {
	if first := s.getShared().FirstChanges; start.Height <= first.Height {
		start = first
	}
	if end.Height < start.Height {
		end = start
	}
	return s.changes.NewReader(changelog.Writer{Prefix: start.Prefix}, end.Prefix)
}
