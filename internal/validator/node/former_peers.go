package node

import (
	"context"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	historyProgressInterval = time.Second
	// Once the missing history has not shrunk for historyStallTimeout, validators that have left are asked too.
	historyStallTimeout = 5 * time.Second
)

// listFormerPeers returns the registered validators that are not in peers, in ascending order. They may hold the only copy of old blocks.
func listFormerPeers(registry *registry.Registry, peers []transport.Peer) (former []transport.Peer) {
	listedIDs, listedKeys := make(map[protocol.ValidatorID]bool), make(map[protocol.PublicKey]bool)
	for _, peer := range peers {
		listedIDs[peer.ID] = true
		for _, key := range peer.Keys {
			listedKeys[key] = true
		}
	}
	for _, validator := range registry.Validators {
		if key := validator.Keys.Transport; !listedIDs[validator.ID] && !listedKeys[key] {
			former = append(former, transport.Peer{ID: validator.ID, Address: validator.Address, Keys: []protocol.PublicKey{key}, IsFetchOnly: true})
		}
	}
	return former
}

// connectPeers gives the fetcher and the transport the peers of current. The caller holds commitMutex.
func (n *node) connectPeers(current *membership) {
	firms, peers := listFirms(current.registry, current.validator), current.peers
	former := listFormerPeers(current.registry, peers)
	for _, peer := range former {
		firms.Former = append(firms.Former, peer.ID)
		n.transport.RefuseUnlistedKey(peer.Keys[0])
	}
	if current.usesFormerPeers {
		peers = slices.Concat(peers, former)
	}
	n.fetcher.SetFirms(firms)
	n.transport.SetPeers(slices.Concat(peers, n.listEndorsedPeers(current.registry), n.listCertifiedPeers()))
}

// runFormerPeers connects to the validators that have left while the history lacks blocks that the others do not deliver.
func (n *node) runFormerPeers(ctx context.Context) {
	for previousHeight, progressTime := uint64(0), time.Now(); sleep(ctx, historyProgressInterval); {
		missingHeight := n.ledger.GetMissingHeight()
		if missingHeight != previousHeight {
			previousHeight, progressTime = missingHeight, time.Now()
		}
		isUsed := n.membership.Load().usesFormerPeers
		if isNeeded := missingHeight > 0 && (isUsed || time.Since(progressTime) >= historyStallTimeout); isNeeded != isUsed {
			n.commitMutex.Lock()
			next := *n.membership.Load()
			next.usesFormerPeers = isNeeded
			n.connectPeers(&next)
			n.membership.Store(&next)
			n.commitMutex.Unlock()
		}
	}
}
