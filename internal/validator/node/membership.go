package node

import (
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/mempool"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// membership is this node's role in the epoch of the next block.
type membership struct {
	registry *registry.Registry
	// validator is nil for an observer.
	validator *protocol.Validator
	// isPeer reports that other validators accept one of this node's transport keys.
	isPeer bool
	// hasLeft reports that they did at an earlier height of this run, and do not now.
	hasLeft bool
	// peers is the result of listPeers. With usesFormerPeers, the transport also has that of listFormerPeers.
	peers           []transport.Peer
	usesFormerPeers bool
}

// lacksShares reports that the key directory has no share of a beacon key in which the firm has some.
func (n *node) lacksShares() bool {
	current := n.membership.Load()
	return current.validator != nil && slices.ContainsFunc([]*protocol.Snapshot{current.registry.Snapshot, current.registry.NextSnapshot}, func(snapshot *protocol.Snapshot) bool {
		return slices.Contains(snapshot.Beacon.ShareFirms, current.validator.Firm) && n.keys.Load().FindShares(&snapshot.Beacon) == nil
	})
}

// reloadKeys reads the key directory again, because a rotation adds files while the validator runs.
func (n *node) reloadKeys() *keys.Directory {
	directory, err := n.keys.Load().Reload()
	if n.hasInvalidKeyFile.Store(err != nil); err != nil {
		n.logger.Error("key_directory has an invalid file; the others, and the keys loaded earlier, stay in use", "error", err)
	}
	n.keys.Store(directory)
	return directory
}

// loadCoreSets loads the validator sets that the core may ask for once its head is at height. The core
// cannot handle an error, so an unreadable snapshot must show here.
func (n *node) loadCoreSets(height uint64) error {
	firstEpoch, lastEpoch := n.parameters.GetEpoch(height), n.parameters.GetEpoch(height+1)+1
	maps.DeleteFunc(n.coreSets, func(epoch uint64, _ *verify.ValidatorSet) bool { return epoch < firstEpoch })
	for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
		if n.coreSets[epoch] == nil {
			set, err := n.sets.getForEpoch(epoch)
			if err != nil {
				return err
			}
			n.coreSets[epoch] = set
		}
	}
	n.coreHeight, n.coreVersion = height, n.getVersion(lastEpoch-1)
	return nil
}

// getVersion is consensus.Config.GetVersion.
func (n *node) getVersion(epoch uint64) protocol.Version {
	return n.ledger.Head().Registry.Schedule.GetVersion(epoch)
}

// getCryptography is consensus.Config.GetCryptography.
func (n *node) getCryptography(epoch uint64) consensus.Cryptography {
	return consensus.NewKeyring(*n.parameters, n.coreSets[epoch], n.reloadKeys())
}

// updateMembership gives the transport and the pool the registry after the head, if it has changed.
// It fails if this release lacks the protocol version of the next block. The caller holds commitMutex.
func (n *node) updateMembership() error {
	head := n.ledger.Head()
	previous := n.membership.Load()
	if previous != nil && previous.registry == head.Registry {
		return nil
	}
	if err := n.checkVersion(head); err != nil {
		return err
	}
	set, err := n.sets.getForHeight(head.Header.Height + 1)
	if err != nil {
		return err
	}
	directory := n.reloadKeys()
	current := &membership{registry: head.Registry}
	var transportKeys [][32]byte
	for _, secret := range directory.Validators {
		public := secret.Public()
		index := slices.IndexFunc(set.Validators(), func(validator protocol.Validator) bool { return validator.Keys == public })
		if index < 0 || current.validator != nil {
			transportKeys = append(transportKeys, secret.Transport)
			continue
		}
		transportKeys = slices.Insert(transportKeys, 0, secret.Transport)
		current.validator = &set.Validators()[index]
		n.pool.SetValidators(set.Snapshot(), &mempool.Identity{ID: current.validator.ID, SigningKey: secret.Signing})
	}
	if current.validator == nil {
		n.pool.SetValidators(set.Snapshot(), nil)
	}
	n.transport.SetIntroductions(buildIntroductions(directory))
	if err := n.setTransportKeys(transportKeys); err != nil {
		return err
	}
	bootstrapPeers, err := n.listBootstrapPeers(head.Registry)
	if err != nil {
		return err
	}
	peers := listPeers(head.Registry, bootstrapPeers)
	current.peers, current.usesFormerPeers = peers, previous != nil && previous.usesFormerPeers
	n.connectPeers(current)
	current.isPeer = slices.ContainsFunc(directory.Validators, func(secret *keys.Validator) bool {
		transportKey := secret.Public().Transport
		return slices.ContainsFunc(peers, func(peer transport.Peer) bool { return slices.Contains(peer.Keys, transportKey) })
	})
	if previous != nil && !current.isPeer {
		current.hasLeft = previous.isPeer || previous.hasLeft
	}
	n.messages.setStakes(set.Validators())
	n.membership.Store(current)
	return nil
}

// listFirms returns the firm of each registered validator, and the siblings of self unless that is nil.
func listFirms(registry *registry.Registry, self *protocol.Validator) (firms catchup.FirmsChanged) {
	for _, validator := range registry.Validators {
		firms.Firms = append(firms.Firms, validator.Firm)
	}
	if self == nil {
		return firms
	}
	firms.Self = self.ID
	for _, validator := range registry.Snapshot.Validators {
		if validator.Firm == self.Firm && validator.ID != self.ID {
			firms.Siblings = append(firms.Siblings, validator.ID)
		}
	}
	return firms
}

// listPeers returns the validators of the current and next snapshot and of the registry, so that a
// new validator can catch up before its stake counts, and a removed one votes until its stake does not.
func listPeers(registry *registry.Registry, bootstrapPeers []BootstrapPeer) []transport.Peer {
	peers := make([]transport.Peer, len(registry.Validators))
	addKey := func(id protocol.ValidatorID, key protocol.PublicKey) {
		if !slices.Contains(peers[id].Keys, key) {
			peers[id] = transport.Peer{ID: id, Address: registry.Validators[id].Address, Keys: append(peers[id].Keys, key)}
		}
	}
	for _, snapshot := range []*protocol.Snapshot{registry.Snapshot, registry.NextSnapshot} {
		for _, validator := range snapshot.Validators {
			addKey(validator.ID, validator.Keys.Transport)
		}
	}
	for _, validator := range registry.Validators {
		if !validator.IsRemoved {
			addKey(validator.ID, validator.Keys.Transport)
		}
	}
	for _, validator := range registry.Snapshot.Validators {
		peers[validator.ID].Stake = validator.Stake
	}
	for _, bootstrap := range bootstrapPeers {
		if int(bootstrap.Validator) >= len(peers) {
			peers = append(peers, make([]transport.Peer, int(bootstrap.Validator)+1-len(peers))...)
		} else if int(bootstrap.Validator) < len(registry.Validators) && len(peers[bootstrap.Validator].Keys) == 0 {
			continue // The validator has left.
		}
		peer := &peers[bootstrap.Validator]
		peer.ID, peer.Address = bootstrap.Validator, bootstrap.Address
		if !slices.Contains(peer.Keys, bootstrap.TransportKey) {
			peer.Keys = slices.Insert(peer.Keys, 0, bootstrap.TransportKey)
		}
	}
	return slices.DeleteFunc(peers, func(peer transport.Peer) bool { return len(peer.Keys) == 0 })
}
