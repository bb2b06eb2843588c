package node

import (
	"context"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const maxQueuedIntroductions = 64

// endorsedKey is a transport key that the head does not list yet. It counts while the head lists one of endorsers, which
// could act as that validator anyway.
type endorsedKey struct {
	key       protocol.PublicKey
	endorsers []protocol.PublicKey
}

// buildIntroductions returns the endorsements of each transport key in directory that has any.
func buildIntroductions(directory *keys.Directory) map[protocol.PublicKey][]byte {
	payloads := make(map[protocol.PublicKey][]byte)
	for _, secret := range directory.Validators {
		if list := directory.ListEndorsements(keys.GetPublicKey(secret.Signing)); len(list) > 0 {
			payloads[list[0].NewTransport] = codec.Encode(&list)
		}
	}
	return payloads
}

// findEndorser returns the validator that has one of endorsers as its latest signing key.
func findEndorser(registry *registry.Registry, endorsers []protocol.PublicKey) (_ protocol.ValidatorID, isFound bool) {
	for _, validator := range registry.Validators {
		if !validator.IsRemoved && slices.Contains(endorsers, validator.Keys.Signing) {
			return validator.ID, true
		}
	}
	return 0, false
}

// listEndorsedPeers returns further keys of the peers. The caller holds commitMutex.
func (n *node) listEndorsedPeers(registry *registry.Registry) (peers []transport.Peer) {
	for id, endorsed := range n.endorsedKeys {
		if endorser, isFound := findEndorser(registry, endorsed.endorsers); isFound && endorser == id {
			peers = append(peers, transport.Peer{ID: id, Keys: []protocol.PublicKey{endorsed.key}})
		} else {
			delete(n.endorsedKeys, id)
		}
	}
	return peers
}

// runIntroductions lets a validator without recent blocks connect to peers whose rotation is in the blocks that it lacks.
func (n *node) runIntroductions(ctx context.Context) error {
	received := make(chan transport.Introduction, maxQueuedIntroductions)
	n.transport.ReceiveIntroductions(received)
	for {
		select {
		case <-ctx.Done():
			return nil
		case introduction := <-received:
			if n.isStalled() {
				n.acceptIntroduction(introduction)
			}
		}
	}
}

func (n *node) acceptIntroduction(introduction transport.Introduction) {
	var list keys.Endorsements
	if codec.Decode(introduction.Payload, &list) != nil {
		return
	}
	endorsers := list.ListEndorsers(introduction.Key)
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	current := n.membership.Load()
	if id, isFound := findEndorser(current.registry, endorsers); isFound && n.endorsedKeys[id].key != introduction.Key && !n.transport.IsReachable(id) {
		n.endorsedKeys[id] = endorsedKey{introduction.Key, endorsers}
		n.connectPeers(current)
	}
}
