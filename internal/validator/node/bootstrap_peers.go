package node

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
)

// listBootstrapPeers returns the configured entries, with the registry's key in place of each retired one. Any other key
// that the registry lacks may be from a block above the head.
func (n *node) listBootstrapPeers(registry *registry.Registry) ([]BootstrapPeer, error) {
	var peers []BootstrapPeer
	for index, peer := range n.config.BootstrapPeers {
		switch isRetired, err := n.ledger.IsKeyRetired(peer.TransportKey[:]); {
		case err != nil:
			return nil, fmt.Errorf("look up bootstrap_peers[%d].transport_key: %w", index, err)
		case isRetired && int(peer.Validator) >= len(registry.Validators):
			continue
		case isRetired:
			peer.TransportKey = registry.Validators[peer.Validator].Keys.Transport
		}
		peers = append(peers, peer)
	}
	return peers, nil
}
