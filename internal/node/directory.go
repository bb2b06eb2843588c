package node

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/consensus"
	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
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

// AuthorizeRecovery lets a stopped validator that lost its votes count toward the restart quorum again.
// It returns the stored height.
func AuthorizeRecovery(config Config) (height uint64, err error) {
	genesis, err := ReadMemberGenesis(config)
	if err != nil {
		return 0, err
	}
	store, err := ledger.Open(vfs.OS{}, config.DataDirectory, genesis)
	if err != nil {
		return 0, fmt.Errorf("data_directory %s: %w", config.DataDirectory, err)
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	record, retained, err := consensus.AuthorizeRecovery(store.LoadVoteRecord().Record)
	if err != nil {
		return 0, err
	}
	return store.Head().Header.Height, store.SaveVoteRecord(record, retained...)
}
