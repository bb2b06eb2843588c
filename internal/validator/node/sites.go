package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/contention"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/release"
	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const siteCheckInterval = 200 * time.Millisecond

// siteTracker is the state of runSites.
type siteTracker struct {
	*node
	// peers is as of revision and membership.
	peers      []dataplane.SitePeer
	revision   uint64
	membership *membership
	// distances has the siblings.
	distances  map[protocol.ValidatorID]*site.Distance
	contention contention.Meter
	// remoteSites are those that the transport has.
	remoteSites []transport.Site
}

// runSites gives the data plane, the transport and catch-up the sites that the peers announce, until ctx ends.
func (n *node) runSites(ctx context.Context) {
	tracker := &siteTracker{node: n, contention: contention.NewMeter()}
	for {
		hasNewPeers := tracker.readAnnouncements()
		if hasNewVerdict := tracker.measureSiblings(); hasNewPeers || hasNewVerdict {
			tracker.publishSites()
		}
		tracker.updateRemoteSites()
		dueTime := time.Now().Add(siteCheckInterval)
		if !sleep(ctx, siteCheckInterval) {
			return
		}
		tracker.contention.RecordDelay(time.Since(dueTime))
	}
}

// readAnnouncements reports whether the peers may have changed.
func (t *siteTracker) readAnnouncements() bool {
	revision, current := t.transport.GetAnnouncementRevision(), t.node.membership.Load()
	if revision == t.revision && current == t.membership {
		return false
	}
	t.revision, t.membership, t.peers = revision, current, nil
	distances := make(map[protocol.ValidatorID]*site.Distance)
	for _, announced := range t.transport.ListAnnouncements() {
		name := release.ParseSite([]byte(announced.Data))
		t.peers = append(t.peers, dataplane.SitePeer{ID: announced.ID, Site: name, IsUnknown: !announced.IsKnown})
		if name != "" && name == t.config.Site && t.isOfOwnFirm(announced.ID) {
			distances[announced.ID] = cmp.Or(t.distances[announced.ID], new(site.Distance))
		}
	}
	t.distances = distances
	return true
}

func (t *siteTracker) isOfOwnFirm(id protocol.ValidatorID) bool {
	self, validators := t.membership.validator, t.membership.registry.Validators
	return self != nil && int(id) < len(validators) && validators[id].Firm == self.Firm
}

// measureSiblings reports whether a sibling became remote or ceased to be.
func (t *siteTracker) measureSiblings() (hasNewVerdict bool) {
	for id, distance := range t.distances {
		roundTrip, wasRemote := t.transport.GetMinRoundTrip(id), distance.IsRemote()
		if !distance.RecordRoundTrip(roundTrip) && t.transport.IsReachable(id) {
			t.transport.Probe(id)
			distance.RecordSlowCheck(&t.contention)
		}
		hasNewVerdict = hasNewVerdict || distance.IsRemote() != wasRemote
		if distance.IsRemote() && !wasRemote {
			t.logger.Warn("a validator with this site is not on this LAN; check the site setting of both",
				"site", t.config.Site, "validator", id, "round_trip", roundTrip.String(), "max_round_trip", site.MaxRoundTrip.String())
		}
	}
	return hasNewVerdict
}

func (t *siteTracker) publishSites() {
	peers := slices.Clone(t.peers)
	var distant, siblings []protocol.ValidatorID
	for index, peer := range peers {
		distance, isSibling := t.distances[peer.ID]
		peers[index].IsRemote = isSibling && distance.IsRemote()
		if t.isOfOwnFirm(peer.ID) && (peer.Site != t.config.Site || peers[index].IsRemote) {
			distant = append(distant, peer.ID)
		} else if t.isOfOwnFirm(peer.ID) && peer.Site != "" {
			siblings = append(siblings, peer.ID)
		}
	}
	t.pool.SetSites(dataplane.SitesChanged{Site: t.config.Site, Peers: peers})
	t.transport.SetSiblings(siblings)
	t.fetcher.SetDistantValidators(distant)
}

// updateRemoteSites follows the suspect lists, which the data plane receives.
func (t *siteTracker) updateRemoteSites() {
	var sites []transport.Site
	for _, group := range t.pool.ListSiteGroups() {
		sites = append(sites, transport.Site(group))
	}
	if !slices.EqualFunc(sites, t.remoteSites, func(a, b transport.Site) bool {
		return slices.Equal(a.Members, b.Members) && slices.Equal(a.Distributors, b.Distributors)
	}) {
		t.remoteSites = sites
		t.transport.SetRemoteSites(sites)
		t.hasRemoteSites.Store(len(sites) > 0)
	}
}
