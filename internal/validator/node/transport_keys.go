package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const keyReloadInterval = 5 * time.Second

// setTransportKeys replaces the transport's private keys. The caller holds commitMutex.
func (n *node) setTransportKeys(transportKeys [][32]byte) error {
	if err := n.transport.SetKeys(transportKeys); err != nil {
		return fmt.Errorf("key_directory %s: %w", n.config.KeyDirectory, err)
	}
	n.transportKeys = transportKeys
	return nil
}

// runKeyReload lets a validator without recent blocks connect to its peers if its own rotation is in the blocks that it lacks.
// It returns errReopen if the keys for the current epoch arrive late, because consensus loads an epoch's keys once.
func (n *node) runKeyReload(ctx context.Context) error {
	for sleep(ctx, keyReloadInterval) {
		if !n.isStalled() && !n.hasInvalidKeyFile.Load() {
			continue
		}
		if err := n.addTransportKeys(); err != nil {
			return err
		}
		if n.hasUnusedKeys() {
			n.logger.Warn("key_directory has this epoch's keys now, so the validator starts again")
			return errReopen
		}
	}
	return nil
}

// hasUnusedKeys reports whether the key directory has the keys of a current validator, although the node is none.
func (n *node) hasUnusedKeys() bool {
	current, directory := n.membership.Load(), n.keys.Load()
	return current.validator == nil && slices.ContainsFunc(current.registry.Snapshot.Validators, func(validator protocol.Validator) bool {
		return directory.Find(validator.Keys) != nil
	})
}

// addTransportKeys gives the transport the keys that are new in the key directory. It removes none, so every session continues.
func (n *node) addTransportKeys() error {
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	directory := n.reloadKeys()
	var addedKeys [][32]byte
	for _, secret := range directory.Validators {
		if !slices.Contains(n.transportKeys, secret.Transport) {
			addedKeys = append(addedKeys, secret.Transport)
		}
	}
	if len(addedKeys) == 0 {
		return nil
	}
	n.transport.SetIntroductions(buildIntroductions(directory))
	return n.setTransportKeys(slices.Insert(n.transportKeys, 1, addedKeys...))
}
