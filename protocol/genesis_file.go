package protocol

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
)

// ParseGenesis decodes a genesis file and checks its version, parameters and state hash.
// It does not check keys or proofs of possession.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	if err := strictjson.UnmarshalFile("genesis", FormatVersion, data, genesis); err != nil {
		return nil, err
	}
	if err := genesis.Parameters.Validate(); err != nil {
		return nil, err
	}
	if genesis.State != nil && genesis.State.Hash() != genesis.StateHash {
		return nil, fmt.Errorf("state has hash %s, but state_hash is %s", genesis.State.Hash(), genesis.StateHash)
	}
	return genesis, nil
}

// ReadGenesis reads the file at path with ParseGenesis.
func ReadGenesis(path string) (*Genesis, error) {
	data, err := inputfile.Read(path, inputfile.MaxDocumentBytes)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	genesis, err := ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return genesis, nil
}
