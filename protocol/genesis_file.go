package protocol

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ParseGenesis decodes a genesis file and checks its version, parameters and state hash.
// It does not check keys or proofs of possession.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	err := json.Unmarshal(data, genesis)
	if genesis.FormatVersion != FormatVersion && (err == nil || genesis.FormatVersion != 0) {
		return nil, &codec.VersionError{Format: "genesis", Actual: genesis.FormatVersion, Expected: FormatVersion}
	}
	if err != nil {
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
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read genesis file: %w", err)
	}
	genesis, err := ParseGenesis(data)
	if err != nil {
		return nil, fmt.Errorf("genesis file %s: %w", path, err)
	}
	return genesis, nil
}
