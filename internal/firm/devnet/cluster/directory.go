package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	lockName = "devnet.lock"
	// incompleteName exists while the directory is being created. No validator has run in such a
	// directory, so the next start may delete what is there.
	incompleteName = "devnet.incomplete"
	validatorsName = "validators"
)

func getValidatorPath(directory string, id protocol.ValidatorID, name string) string {
	return filepath.Join(directory, validatorsName, strconv.Itoa(int(id)), name)
}

func getConfigPath(directory string, id protocol.ValidatorID) string {
	return getValidatorPath(directory, id, "config.json")
}

// lockDirectory creates directory and locks it until the returned file is closed.
func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(directory, lockName), os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("the development network in %s is already running: lock %s: %w", directory, lockName, err)
	}
	return lock, nil
}

func pathExists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// ReadGenesis returns the genesis of the development network in directory, or nil if there is none.
func ReadGenesis(directory string) (*protocol.Genesis, error) {
	if pathExists(filepath.Join(directory, incompleteName)) || !pathExists(devnet.GetGenesisPath(directory)) {
		return nil, nil
	}
	return protocol.ReadGenesis(devnet.GetGenesisPath(directory))
}

// markIncomplete prepares directory for createNetwork. It deletes only what an interrupted creation left.
func markIncomplete(directory string) error {
	marker := filepath.Join(directory, incompleteName)
	isInterrupted := pathExists(marker)
	for _, path := range []string{devnet.GetGenesisPath(directory), filepath.Dir(devnet.GetFirmDirectory(directory, 0)), filepath.Join(directory, validatorsName)} {
		if !isInterrupted && pathExists(path) {
			return fmt.Errorf("%s exists, but %s is not a development network; choose another directory", path, directory)
		}
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return os.WriteFile(marker, nil, 0o644)
}

// createNetwork writes a new network to directory. It replaces the addresses in spec with free ports.
func createNetwork(directory string, spec devnet.Spec) (*protocol.Genesis, error) {
	validatorCount := len(spec.Validators)
	ports, err := devnet.ReserveAddresses(2 * validatorCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	for index := range spec.Validators {
		spec.Validators[index].Address = ports.Addresses[index]
	}
	network, err := devnet.Generate(spec)
	if err != nil {
		return nil, err
	}
	if err := markIncomplete(directory); err != nil {
		return nil, err
	}
	if err := network.WriteGenesis(devnet.GetGenesisPath(directory)); err != nil {
		return nil, err
	}
	for _, firm := range network.Genesis.State.Firms {
		if err := network.WriteFirmKeys(devnet.GetFirmDirectory(directory, firm.ID), firm.ID); err != nil {
			return nil, err
		}
	}
	for _, validator := range network.Genesis.Snapshot.Validators {
		if err := createValidator(directory, network, validator, ports.Addresses[validatorCount+int(validator.ID)]); err != nil {
			return nil, fmt.Errorf("create validator %d: %w", validator.ID, err)
		}
	}
	return network.Genesis, os.Remove(filepath.Join(directory, incompleteName))
}

func createValidator(directory string, network *devnet.Network, validator protocol.Validator, apiAddress string) error {
	getKeyDirectory := func(root string) string {
		return keys.GetValidatorDirectory(devnet.GetFirmDirectory(root, validator.Firm), strconv.Itoa(int(validator.ID)))
	}
	if err := network.WriteKeyDirectory(getKeyDirectory(directory), validator.ID); err != nil {
		return err
	}
	configPath := getConfigPath(directory, validator.ID)
	if err := os.MkdirAll(filepath.Dir(configPath), 0o755); err != nil {
		return err
	}
	// Relative paths let the whole directory move.
	const root = "../.."
	err := node.WriteConfig(configPath, node.Config{
		GenesisFile: devnet.GetGenesisPath(root), KeyDirectory: getKeyDirectory(root), DataDirectory: "data",
		PeerAddress: network.Genesis.State.Registrations[validator.ID].Address, APIAddress: apiAddress,
	})
	if err != nil {
		return err
	}
	config, err := node.ReadConfig(configPath)
	if err != nil {
		return err
	}
	return node.Init(config, network.Genesis)
}
