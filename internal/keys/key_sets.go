package keys

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ListSigningKeys returns those of the key sets in keyDirectory, which need not exist.
func ListSigningKeys(keyDirectory string) (signingKeys []protocol.PublicKey, _ error) {
	directory, err := LoadDirectory(keyDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, validator := range directory.Validators {
		signingKeys = append(signingKeys, GetPublicKey(validator.Signing))
	}
	return signingKeys, nil
}

// AddKeySet adds a new key set and its endorsements to keyDirectory, and then creates the file registrationPath. The new set can
// replace each other set in the directory, and those with the signing keys lostKeys.
func AddKeySet(keyDirectory, networkName, registrationPath string, lostKeys ...protocol.PublicKey) (_ *RegistrationFile, endorsementPaths []string, _ error) {
	if _, err := os.Lstat(registrationPath); err == nil {
		return nil, nil, fmt.Errorf("refusing to overwrite %s: %w", registrationPath, fs.ErrExist)
	}
	replaced, err := ListSigningKeys(keyDirectory)
	if err != nil {
		return nil, nil, err
	}
	validator, registration, err := GenerateRegistration(rand.Reader, networkName, append(replaced, lostKeys...)...)
	if err != nil {
		return nil, nil, err
	}
	if _, err := WriteValidator(keyDirectory, validator); err != nil {
		return nil, nil, err
	}
	if endorsementPaths, err = WriteEndorsements(keyDirectory, registration.Keys); err != nil {
		return nil, nil, err
	}
	return registration, endorsementPaths, EnsureJSON(registrationPath, registration, PublicMode)
}

// ListKeySetFiles returns the paths of the files in keyDirectory with the key set public and with its endorsements.
func ListKeySetFiles(keyDirectory string, public protocol.ValidatorKeys) ([]string, error) {
	directory, err := LoadDirectory(keyDirectory)
	if err != nil {
		return nil, err
	}
	if directory.Find(public) == nil {
		return nil, fmt.Errorf("%s has no key set with signing key %s", keyDirectory, public.Signing)
	}
	paths := []string{getValidatorPath(keyDirectory, public.Signing)}
	for _, endorsement := range directory.endorsements {
		if endorsement.NewSigning == public.Signing {
			paths = append(paths, endorsement.getPath(keyDirectory))
		}
	}
	return paths, nil
}
