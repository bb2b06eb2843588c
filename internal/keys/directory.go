package keys

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	validatorFilePrefix = "validator-"
	beaconFilePrefix    = "beacon-"
	keyFileSuffix       = ".key"

	validatorsDirectoryName = "validators"
)

// Directory is the content of a validator's key directory at the time it was loaded.
type Directory struct {
	// Validators has every key set, in file name order. There are several during a rotation.
	Validators []*Validator

	path             string // empty for an in-memory directory
	validatorsByKeys map[protocol.ValidatorKeys]*Validator
	sharesByBeacon   map[protocol.Hash][]Share
	endorsements     []Endorsement
}

// NewDirectory returns an in-memory directory with the given key sets.
func NewDirectory(validators ...*Validator) *Directory {
	directory := &Directory{
		Validators:       validators,
		validatorsByKeys: make(map[protocol.ValidatorKeys]*Validator),
		sharesByBeacon:   make(map[protocol.Hash][]Share),
	}
	for _, validator := range validators {
		directory.validatorsByKeys[validator.Public()] = validator
	}
	return directory
}

// LoadDirectory reads every validator-*.key, beacon-*.key and endorsement-*.key file in path, and ignores other files.
func LoadDirectory(path string) (*Directory, error) {
	directory, err := loadValidFiles(path)
	if err != nil {
		return nil, err
	}
	return directory, nil
}

// Reload is LoadDirectory for a running validator. It also returns a Directory with an error: that has the valid files, and all keys of d.
func (d *Directory) Reload() (*Directory, error) {
	directory, err := loadValidFiles(d.path)
	if err == nil {
		return directory, nil
	}
	for _, validator := range d.Validators {
		directory.addValidator(validator, validator.Public())
	}
	maps.Copy(directory.sharesByBeacon, d.sharesByBeacon)
	for _, endorsement := range d.endorsements {
		if !slices.Contains(directory.endorsements, endorsement) {
			directory.endorsements = append(directory.endorsements, endorsement)
		}
	}
	return directory, err
}

// loadValidFiles skips each invalid file, and returns the error of the first.
func loadValidFiles(path string) (directory *Directory, firstErr error) {
	directory = NewDirectory()
	directory.path = path
	entries, err := inputfile.ListDirectory(path)
	if err != nil {
		return directory, fmt.Errorf("read key directory: %w", err)
	}
	for _, entry := range entries {
		var add func(data []byte) error
		switch name := entry.Name(); {
		case !strings.HasSuffix(name, keyFileSuffix):
			continue
		case strings.HasPrefix(name, validatorFilePrefix):
			add = directory.addValidatorFile
		case strings.HasPrefix(name, beaconFilePrefix):
			add = directory.addBeaconFile
		case strings.HasPrefix(name, endorsementFilePrefix):
			add = directory.addEndorsementFile
		default:
			continue
		}
		filePath := filepath.Join(path, entry.Name())
		if data, err := ReadSecretFile(filePath); err != nil {
			firstErr = cmp.Or(firstErr, err)
		} else if err := add(data); err != nil {
			firstErr = cmp.Or(firstErr, fmt.Errorf("key file %s: %w", filePath, err))
		}
	}
	return directory, firstErr
}

func (d *Directory) addValidatorFile(data []byte) error {
	validator, public, err := parseValidator(data)
	if err == nil {
		d.addValidator(validator, public)
	}
	return err
}

func (d *Directory) addValidator(validator *Validator, public protocol.ValidatorKeys) {
	if d.validatorsByKeys[public] == nil {
		d.Validators = append(d.Validators, validator)
		d.validatorsByKeys[public] = validator
	}
}

func (d *Directory) addBeaconFile(data []byte) error {
	beaconHash, shares, err := parseShares(data)
	if err == nil {
		d.sharesByBeacon[beaconHash] = shares
	}
	return err
}

// AddShares records the firm's shares of beacon in memory.
func (d *Directory) AddShares(beacon *protocol.BeaconKey, shares []Share) {
	d.sharesByBeacon[HashBeaconKey(beacon)] = shares
}

// Find returns the key set with the given public keys, or nil.
func (d *Directory) Find(public protocol.ValidatorKeys) *Validator { return d.validatorsByKeys[public] }

// FindShares returns the firm's shares of beacon in ascending index order, or nil. A small firm may
// hold no share. If they were not loaded, it looks for their file again, so that shares that reach a
// running validator late still sign the seed.
func (d *Directory) FindShares(beacon *protocol.BeaconKey) []Share {
	hash := HashBeaconKey(beacon)
	if shares, isLoaded := d.sharesByBeacon[hash]; isLoaded || d.path == "" {
		return shares
	}
	// The next LoadDirectory reports an invalid file.
	if data, err := ReadSecretFile(getSharesPath(d.path, hash)); err == nil {
		if fileHash, shares, err := parseShares(data); err == nil && fileHash == hash {
			return shares
		}
	}
	return nil
}

// GetValidatorDirectory returns the path of a key directory inside a firm's directory.
func GetValidatorDirectory(firmDirectory, name string) string {
	return filepath.Join(firmDirectory, validatorsDirectoryName, name)
}

// ListValidatorDirectories returns the key directories inside a firm's directory. Numbers are in
// numeric order.
func ListValidatorDirectories(firmDirectory string) ([]string, error) {
	entries, err := inputfile.ListDirectory(filepath.Join(firmDirectory, validatorsDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.SortStableFunc(entries, func(a, b fs.DirEntry) int { return len(a.Name()) - len(b.Name()) })
	var paths []string
	for _, entry := range entries {
		path := GetValidatorDirectory(firmDirectory, entry.Name())
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, path)
		}
	}
	return paths, nil
}
