package node

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// launchDateGrace is the launch date itself, and the 12 hours by which a time zone can trail UTC.
	launchDateGrace   = 36 * time.Hour
	maxLaunchLeadDays = 30
	runInsteadHint    = `after a lost disk, or to join a running network, use "dovetail node run" alone`
)

// ReadMemberGenesis reads the genesis file of config, which must include the members' state.
func ReadMemberGenesis(config Config) (*protocol.Genesis, error) {
	genesis, err := protocol.ReadGenesis(config.GenesisFile)
	if err != nil {
		return nil, fmt.Errorf("genesis_file: %w", err)
	}
	if genesis.State == nil {
		return nil, fmt.Errorf("genesis_file: %s is the public copy; a validator needs the members' copy, which has \"state\"", config.GenesisFile)
	}
	return genesis, nil
}

// Init creates the data directory of a validator that has never voted. The caller has checked genesis
// with verify.CheckGenesis.
func Init(config Config, genesis *protocol.Genesis) error {
	if err := ledger.Init(vfs.OS{}, config.DataDirectory, genesis); err != nil {
		return fmt.Errorf("data_directory %s: %w", config.DataDirectory, err)
	}
	return nil
}

// getInitMarkerPath returns the path of the file that InitBeforeLaunch creates.
func getInitMarkerPath(config Config, network protocol.Network) string {
	return filepath.Join(config.KeyDirectory, fmt.Sprint("initialized-", network))
}

// InitBeforeLaunch is Init with guards against its use for keys that may have voted, which would evade
// the empty-disk rule. A marker file in the key directory stops a second use after a lost data
// directory. launchDate stops a provisioning script that is run again with keys from a backup. On that
// date itself, consensus.Config.AwaitsLaunch does.
func InitBeforeLaunch(config Config, genesis *protocol.Genesis, launchDate, now time.Time) error {
	if now.After(launchDate.Add(launchDateGrace)) {
		return fmt.Errorf("launch date %s has passed, so these keys may have voted; %s", launchDate.Format(time.DateOnly), runInsteadHint)
	}
	if launchDate.After(now.AddDate(0, 0, maxLaunchLeadDays)) {
		return fmt.Errorf("launch date %s is more than %d days ahead", launchDate.Format(time.DateOnly), maxLaunchLeadDays)
	}
	directory, err := keys.LoadDirectory(config.KeyDirectory)
	if err != nil {
		return fmt.Errorf("key_directory: %w", err)
	}
	if !slices.ContainsFunc(genesis.Snapshot.Validators, func(validator protocol.Validator) bool { return directory.Find(validator.Keys) != nil }) {
		return fmt.Errorf("key_directory: %s has the keys of no genesis validator; %s", config.KeyDirectory, runInsteadHint)
	}
	markerPath := getInitMarkerPath(config, genesis.Hash())
	err = keys.CreateFile(markerPath, []byte("dovetail node init has been run for these keys.\n"), keys.PublicMode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("key_directory: %s shows that these keys were initialized before; %s", markerPath, runInsteadHint)
	} else if err != nil {
		return fmt.Errorf("key_directory: %w", err)
	}
	if err = os.Chtimes(markerPath, now, now); err == nil {
		err = Init(config, genesis)
	}
	if err != nil {
		return errors.Join(err, os.Remove(markerPath))
	}
	return nil
}

// readInitTime returns when InitBeforeLaunch ran. A marker that cannot be read gives a time after every block.
func readInitTime(config Config, network protocol.Network) (initTime protocol.Time, wasInitialized bool) {
	marker, err := os.Stat(getInitMarkerPath(config, network))
	if err != nil {
		return math.MaxInt64, !errors.Is(err, fs.ErrNotExist)
	}
	return protocol.Time(marker.ModTime().UnixMilli()), true
}

// AuthorizeRecovery lets a stopped validator that lost its votes count toward the restart quorum again.
// It returns the stored height, and refuses if that is below minHeight.
func AuthorizeRecovery(config Config, minHeight uint64) (height uint64, err error) {
	genesis, err := ReadMemberGenesis(config)
	if err != nil {
		return 0, err
	}
	// Open would create the directory, and the validator would vote without having tried to catch up.
	if entries, err := inputfile.ListDirectory(config.DataDirectory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("data_directory: %w", err)
	} else if len(entries) == 0 {
		return 0, fmt.Errorf(`data_directory %s: has no ledger; first let "dovetail node run" fetch the blocks that peers hold`, config.DataDirectory)
	}
	store, err := ledger.Open(vfs.OS{}, config.DataDirectory, genesis, slog.Default())
	if err != nil {
		return 0, fmt.Errorf("data_directory %s: %w", config.DataDirectory, err)
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if height = store.Head().Header.Height; height < minHeight {
		return 0, fmt.Errorf(`data_directory %s: has height %d, expected at least %d; nothing was authorized. Let "dovetail node run" fetch the blocks from a validator that holds them`,
			config.DataDirectory, height, minHeight)
	}
	record, retained, err := consensus.AuthorizeRecovery(store.Votes.LoadVoteRecord().Record)
	if err != nil {
		return 0, err
	}
	return height, store.Votes.SaveVoteRecord(record, retained...)
}
