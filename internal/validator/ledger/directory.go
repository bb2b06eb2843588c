package ledger

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Names in a data directory.
const (
	lockName     = "lock"
	identityName = "identity"
	votesName    = "votes"
	commitsName  = "commits"
	blocksName   = "blocks"
	changesName  = "changes"
	indexName    = "index"
	idsName      = "ids"
	historyName  = "history"
	floorName    = "floor"
	replayName   = "replay"
	evidenceName = "evidence"
)

// dataDirectory is a locked data directory.
type dataDirectory struct {
	identity
	fileSystem vfs.FS
	path       string
	lock       io.Closer
}

func (d *dataDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

// openDirectory locks the directory at path and checks its identity. It creates the directory if there is
// none, and with initializes it also requires that.
func openDirectory(fileSystem vfs.FS, path string, genesis *protocol.Genesis, initializes bool) (*dataDirectory, error) {
	if _, err := registry.NewFromGenesis(genesis); err != nil {
		return nil, err
	}
	d := &dataDirectory{fileSystem: fileSystem, path: filepath.Clean(path)}
	err := fileSystem.MakeDirectory(d.path)
	if err != nil {
		return nil, err
	}
	if d.lock, err = fileSystem.Lock(d.getPath(lockName)); err != nil {
		return nil, err
	}
	if err := d.loadOrCreate(genesis.Hash(), initializes); err != nil {
		d.lock.Close()
		return nil, err
	}
	return d, nil
}

func (d *dataDirectory) loadOrCreate(network protocol.Network, initializes bool) error {
	data, err := vfs.ReadFile(d.fileSystem, d.getPath(identityName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return d.create(network, initializes)
	case err != nil:
		return err
	case initializes:
		return ErrAlreadyInitialized
	}
	if err := d.decodeFile(data); err != nil {
		return err
	}
	if d.network != network {
		return fmt.Errorf("%w: it has genesis hash %s, but the genesis file has %s", ErrWrongGenesis, d.network, network)
	}
	return d.makeSubdirectories()
}

func (d *dataDirectory) makeSubdirectories() error {
	for _, name := range []string{blocksName, changesName, indexName, idsName, historyName, evidenceName} {
		if err := d.fileSystem.MakeDirectory(d.getPath(name)); err != nil {
			return err
		}
	}
	return d.fileSystem.SyncDirectory(d.path)
}

func (d *dataDirectory) create(network protocol.Network, initializes bool) error {
	if err := d.fileSystem.SyncDirectory(filepath.Dir(d.path)); err != nil {
		return err
	}
	if err := d.makeSubdirectories(); err != nil {
		return err
	}
	if names, err := d.fileSystem.ListDirectory(d.getPath(blocksName)); err != nil {
		return err
	} else if len(names) > 0 {
		return fmt.Errorf("it has blocks but no %s file; restore that file from a backup, or remove the directory to catch up from peers", identityName)
	}
	if err := store.CreateRegister(d.fileSystem, d.getPath(votesName), &voteFile{VoteState: VoteState{IsEmpty: !initializes}}); err != nil {
		return err
	}
	if err := store.CreateRegister(d.fileSystem, d.getPath(commitsName), &commitMark{}); err != nil {
		return err
	}
	d.network = network
	rand.Read(d.secret[:])
	return d.writeIdentity()
}

// openRegister decodes the register into value. It replaces a damaged register by one with fallback.
func (d *dataDirectory) openRegister(name string, value, fallback codec.Message) (*store.Register, error) {
	register, err := store.OpenRegister(d.fileSystem, d.getPath(name), value)
	if !errors.Is(err, store.ErrDamaged) {
		return register, err
	}
	if err := store.CreateRegister(d.fileSystem, d.getPath(name), fallback); err != nil {
		return nil, err
	}
	return store.OpenRegister(d.fileSystem, d.getPath(name), value)
}

// Init creates a data directory that is not in the empty state, or returns ErrAlreadyInitialized.
// It is safe only for a validator that has never voted.
func Init(fileSystem vfs.FS, path string, genesis *protocol.Genesis) error {
	directory, err := openDirectory(fileSystem, path, genesis, true)
	if err != nil {
		return fmt.Errorf("initialize data directory %s: %w", path, err)
	}
	return directory.lock.Close()
}
