package fleet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Rotation replaces the keys of several validators. A repeated run with the same RegistrationDirectory completes an interrupted one.
type Rotation struct {
	Parameters *protocol.Parameters
	Firm       protocol.FirmID
	// FirmDirectory has the validators' key directories, which get the new key sets.
	FirmDirectory string
	// RegistrationDirectory gets one registration file for each validator.
	RegistrationDirectory string
	// InstallKeys copies the files at paths into the key directory on the validator's host.
	InstallKeys func(ctx context.Context, validator *Node, paths []string) error
	// RegisterKeys returns the height at which the replacement of the keys of validator has settled.
	RegisterKeys func(ctx context.Context, validator *protocol.Validator, registration *keys.RegistrationFile) (height uint64, err error)
}

// RotationResult describes a validator whose new keys are registered.
type RotationResult struct {
	Name       string               `json:"name"`
	Validator  protocol.ValidatorID `json:"validator"`
	SigningKey protocol.PublicKey   `json:"signing_key"`
	// FirstHeight is the boundary from which the validator needs none of its old keys. With WasRegistered, it may be an earlier one.
	FirstHeight uint64 `json:"first_height"`
	// WasRegistered reports that an earlier run registered the keys.
	WasRegistered bool `json:"already_registered"`
}

type rotationStep struct {
	node         *Node
	validator    *protocol.Validator
	keyDirectory string
	registration *keys.RegistrationFile
}

func (s *rotationStep) isRegistered() bool { return s.validator.Keys == s.registration.Keys }

// Run rotates validators, whose statuses are at the same indexes, and calls onResult for each. It registers no key before all are
// installed, because a validator without its registered keys stops voting at the boundary.
func (r *Rotation) Run(ctx context.Context, validators []*Node, statuses []*NodeStatus, registry *client.Registry, onResult func(RotationResult)) error {
	keyDirectories, err := r.indexKeyDirectories()
	if err != nil {
		return err
	}
	steps := make([]rotationStep, len(validators))
	for index, entry := range validators {
		if steps[index], err = r.planStep(entry, statuses[index], registry, keyDirectories); err != nil {
			return fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
	for index := range steps {
		if err := r.installStep(ctx, &steps[index]); err != nil {
			return fmt.Errorf("%s: %w; this run has registered no key", steps[index].node.Name, err)
		}
	}
	// A firm's work limit for one block may allow only one rotation.
	for _, step := range steps {
		height := registry.Height
		if !step.isRegistered() {
			if height, err = r.RegisterKeys(ctx, step.validator, step.registration); err != nil {
				return fmt.Errorf("%s: register the keys: %w; run the same command again to continue", step.node.Name, err)
			}
		}
		onResult(RotationResult{
			Name: step.node.Name, Validator: step.validator.ID, SigningKey: step.registration.Keys.Signing, WasRegistered: step.isRegistered(),
			FirstHeight: r.Parameters.GetFirstHeight(r.Parameters.GetEpoch(height) + 2),
		})
	}
	return nil
}

// indexKeyDirectories returns the path of the key directory with each signing key.
func (r *Rotation) indexKeyDirectories() (map[protocol.PublicKey]string, error) {
	paths, err := keys.ListValidatorDirectories(r.FirmDirectory)
	if err != nil {
		return nil, err
	}
	pathsByKey := make(map[protocol.PublicKey]string)
	for _, path := range paths {
		signingKeys, err := keys.ListSigningKeys(path)
		if err != nil {
			return nil, err
		}
		for _, key := range signingKeys {
			pathsByKey[key] = path
		}
	}
	return pathsByKey, nil
}

func (r *Rotation) planStep(entry *Node, status *NodeStatus, registry *client.Registry, keyDirectories map[protocol.PublicKey]string) (step rotationStep, _ error) {
	if entry.Role != RoleValidator {
		return step, errors.New("is an observer, expected a validator")
	}
	// Only the node's own answer shows which validator runs on its host.
	if status.Problem != "" {
		return step, fmt.Errorf("is not healthy: %s", status.Problem)
	}
	id := *status.GetValidatorID()
	index := slices.IndexFunc(registry.Validators, func(validator client.RegistryValidator) bool { return validator.ID == id && validator.Firm == r.Firm })
	if index < 0 {
		return step, fmt.Errorf("answers as validator %d, which is not registered for firm %d", id, r.Firm)
	}
	validator := &registry.Validators[index].Validator
	if keyDirectories[validator.Keys.Signing] == "" {
		return step, fmt.Errorf("no key directory in %s has its registered signing key %s", keys.GetValidatorDirectory(r.FirmDirectory, ""), validator.Keys.Signing)
	}
	return rotationStep{node: entry, validator: validator, keyDirectory: keyDirectories[validator.Keys.Signing]}, nil
}

// installStep creates the new key set unless an earlier run has, and installs it unless it is registered.
func (r *Rotation) installStep(ctx context.Context, step *rotationStep) (err error) {
	registrationPath := filepath.Join(r.RegistrationDirectory, step.node.Name+".json")
	step.registration, err = inputfile.ReadPublicFile(registrationPath, keys.ParseRegistration)
	if errors.Is(err, fs.ErrNotExist) {
		step.registration, _, err = keys.AddKeySet(step.keyDirectory, r.Parameters.NetworkName, registrationPath)
	}
	if err != nil || step.isRegistered() {
		return err
	}
	if step.registration.FindRotation(step.validator.Keys.Signing) == nil {
		return fmt.Errorf("%s does not replace the registered keys of validator %d; use a new directory for each rotation", registrationPath, step.validator.ID)
	}
	paths, err := keys.ListKeySetFiles(step.keyDirectory, step.registration.Keys)
	if err != nil {
		return err
	}
	if err := r.InstallKeys(ctx, step.node, paths); err != nil {
		return fmt.Errorf("install the keys: %w", err)
	}
	return nil
}
