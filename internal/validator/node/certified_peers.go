package node

import (
	"context"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	handoffPollInterval = time.Second
	// handoffTimeout bounds the download of one handoff and its snapshot.
	handoffTimeout = 30 * time.Second
)

// certifiedPeers are the validators of a snapshot that certified handoffs lead to from the head's.
type certifiedPeers struct {
	epoch uint64
	peers []transport.Peer
}

// listCertifiedPeers returns nothing once the head has reached their epoch, because a later block may retire their keys.
// The caller holds commitMutex.
func (n *node) listCertifiedPeers() []transport.Peer {
	if n.certifiedPeers.epoch <= n.parameters.GetEpoch(n.ledger.Head().Header.Height+1) {
		n.certifiedPeers = certifiedPeers{}
	}
	return n.certifiedPeers.peers
}

// updateUnlistedAdmission admits unlisted peers during a stall, and keeps their sessions for twice the stall time after it.
// A block from the socket buffer ends a stall without any peer, and a peer takes 20 s to replace a session that was ended.
func (n *node) updateUnlistedAdmission(isStalled bool, lastStalledTime time.Time) {
	if !isStalled && time.Since(lastStalledTime) < 2*n.getStallTime() {
		n.transport.RefuseUnlistedInitiations()
	} else {
		n.transport.AcceptUnlistedPeers(isStalled)
	}
}

// runCertifiedPeers lets a validator without recent blocks connect to validators that the blocks which it lacks have
// registered. It asks the unlisted peers, which runMonitor admits, only for handoffs and snapshots, through a fetcher of
// their own that serves nothing.
func (n *node) runCertifiedPeers(ctx context.Context) error {
	messenger := n.transport.GetUnlistedMessenger()
	fetcher := catchup.NewFetcher(messenger)
	defer fetcher.Close()
	var firms catchup.FirmsChanged
	for index := range protocol.ValidatorID(transport.MaxUnlistedPeers) {
		firms.Former = append(firms.Former, transport.FirstUnlistedID+index)
	}
	fetcher.SetFirms(firms)
	walk := handoffWalk{node: &n.replica, downloader: catchup.NewDownloader(n.network, fetcher)}
	for sleep(ctx, handoffPollInterval) {
		n.refuseRetiredKeys()
		for n.isStalled() && len(messenger.ListPeers()) > 0 {
			if err := n.addCertifiedPeers(ctx, &walk); err != nil {
				n.logger.Debug("no sender with an unknown key delivered a handoff", "error", err)
				break
			}
		}
	}
	return nil
}

// refuseRetiredKeys ends the sessions from which the holder of an old key would conclude that it misses no block.
func (n *node) refuseRetiredKeys() {
	for key := range n.transport.GetUnlistedAddresses() {
		// The next poll repeats a failed lookup.
		if isRetired, err := n.ledger.IsKeyRetired(key[:]); err == nil && isRetired {
			n.transport.RefuseUnlistedKey(key)
		}
	}
}

// addCertifiedPeers advances walk by one handoff, and connects to the validators of its snapshot. One that has
// no known address connects by itself.
func (n *node) addCertifiedPeers(parent context.Context, walk *handoffWalk) error {
	ctx, cancel := context.WithTimeout(parent, handoffTimeout)
	defer cancel()
	if err := walk.advanceToHead(); err != nil {
		return err
	}
	if err := walk.followHandoff(ctx); err != nil {
		return err
	}
	addresses := n.transport.GetUnlistedAddresses()
	n.commitMutex.Lock()
	defer n.commitMutex.Unlock()
	previous := n.certifiedPeers.peers
	n.certifiedPeers = certifiedPeers{epoch: walk.epoch}
	for _, validator := range walk.set.Validators() {
		peer := transport.Peer{ID: validator.ID, Keys: []protocol.PublicKey{validator.Keys.Transport}}
		if address, isFound := addresses[validator.Keys.Transport]; isFound {
			peer.Address = address.String()
		} else if index := slices.IndexFunc(previous, func(known transport.Peer) bool { return known.ID == peer.ID }); index >= 0 {
			peer.Address = previous[index].Address
		}
		n.certifiedPeers.peers = append(n.certifiedPeers.peers, peer)
	}
	n.connectPeers(n.membership.Load())
	return nil
}
