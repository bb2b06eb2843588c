package dataplane

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// routeLifetime is how long the routes may ignore a change of a relay's silence, and the expiry of a list or lease.
	routeLifetime = time.Second
	// A shard counts for its distributor until maxPassDelay after the first quarter of its broadcast. The spread would be
	// no measure, because a slow sibling raises it.
	maxPassDelay = 100 * time.Millisecond
)

// SitePeer is what the transport knows of another validator, which need not be in the snapshot.
type SitePeer struct {
	ID protocol.ValidatorID
	// Site is the announced one. IsUnknown reports that no handshake has succeeded.
	Site      string
	IsUnknown bool
	// IsRemote reports that it announces this validator's site, and has a round trip that no LAN has.
	IsRemote bool
}

// SitesChanged sets this validator's site and its peers. Until then each validator of the snapshot is a site of one.
type SitesChanged struct {
	Site  string
	Peers []SitePeer
}

func (e SitesChanged) applyTo(c *Core) {
	c.sites.announced = e
	c.sites.updatePeers()
}

// sites sends each relayed shard into each site about once, and passes on those that come through this validator.
type sites struct {
	*environment
	subscriptions *subscriptions
	relays        *relaySelector
	announced     SitesChanged
	router        *site.Router
	monitor       site.Monitor
	publisher     site.Publisher
	// siblings is the own site without this validator, and suspects is as of heartbeatTime.
	siblings, suspects []protocol.ValidatorID
	heartbeatTime      time.Duration
	// routesTime is distantPast after a change that the next shard must follow.
	routesTime time.Duration
	// groups is as of groupsTime, which follows the same rule.
	groups     []site.Group
	groupsTime time.Duration
}

func newSites(e *environment, subscriptions *subscriptions, relays *relaySelector) *sites {
	s := &sites{environment: e, subscriptions: subscriptions, relays: relays}
	s.router = site.NewRouter(s.getStatus)
	relays.router = s.router
	return s
}

func (s *sites) getStatus(id protocol.ValidatorID) site.Status {
	switch {
	case s.subscriptions.hasLease(id):
		return site.StatusUnsubscribed
	case s.relays.hasStopped(id):
		return site.StatusSilent
	}
	return site.StatusActive
}

// updatePeers follows a change of the snapshot or of the announcements. A validator outside the snapshot is a site of one.
func (s *sites) updatePeers() {
	var announced table[protocol.ValidatorID, SitePeer]
	var followers []site.Peer
	for _, other := range s.announced.Peers {
		*announced.obtain(other.ID) = other
		if s.findPeer(other.ID) == nil {
			followers = append(followers, site.Peer{ID: other.ID})
		}
	}
	selfID := protocol.ValidatorID(protocol.MaxValidators)
	if s.self != nil {
		selfID = s.self.id
		*announced.obtain(selfID) = SitePeer{ID: selfID, Site: s.announced.Site}
	}
	// Quorums follow stake, so they need not wait for the end of a long broadcast.
	byStake := slices.SortedStableFunc(slices.Values(s.current), func(a, b *peer) int { return cmp.Compare(b.validator.Stake, a.validator.Stake) })
	var peers []site.Peer
	for _, p := range byStake {
		peers = append(peers, site.Peer{ID: p.id, Firm: p.firm.id, Site: announced.obtain(p.id).Site})
	}
	s.router.SetPeers(selfID, append(peers, followers...))

	var monitored []site.Sibling
	s.siblings = nil
	for _, p := range s.current {
		other, isSibling := announced.obtain(p.id), s.router.AreSiblings(selfID, p.id)
		if isSibling {
			s.siblings = append(s.siblings, p.id)
		}
		if isSibling || other.IsUnknown && s.announced.Site != "" && s.self != nil && p.firm == s.self.firm {
			monitored = append(monitored, site.Sibling{ID: p.id, IsUnknown: other.IsUnknown, IsRemote: other.IsRemote})
		}
	}
	s.monitor.SetSiblings(selfID, monitored)
	s.router.UpdateOwnSite(s.now)
	s.invalidateRoutes()
}

func (s *sites) invalidateRoutes() { s.routesTime, s.groupsTime = distantPast, distantPast }

func (s *sites) isSibling(other *peer) bool {
	return s.self != nil && s.router.AreSiblings(s.self.id, other.id)
}

func (s *sites) emitMulticast(recipients []protocol.ValidatorID, message Message) {
	if len(recipients) > 0 {
		s.emit(Multicast{To: recipients, Message: message})
	}
}

func (s *sites) notifySiblings(message Message) { s.emitMulticast(s.siblings, message) }

// relayShard sends message to every subscribed validator, through one member of each other site.
func (s *sites) relayShard(message *ShardMessage) {
	if s.now-s.routesTime >= routeLifetime {
		s.routesTime = s.now
		s.router.UpdateRoutes(s.now)
	}
	distributors, direct := s.router.ListRecipients(uint32(message.HashPrefix) + uint32(message.Index))
	s.emitMulticast(distributors, &ShardMessage{Kind: message.Kind, Hop: HopIntoSite, Shard: message.Shard})
	s.emitMulticast(direct, message)
}

// passShard gives the siblings a verified shard that relay sent to this validator's site, or as a repair.
func (s *sites) passShard(relay *peer, message *ShardMessage) {
	recipients := s.router.ListPassRecipients()
	if len(recipients) == 0 {
		return
	}
	s.emit(Multicast{To: recipients, Message: &ShardMessage{Kind: message.Kind, Hop: HopWithinSite, Relay: relay.id, Shard: message.Shard}})
	s.counters.PassedShards++
}

// countRequestRounds returns for how many round trips this validator lets its siblings request what the site lacks of a
// batch. The distributors take turns to be first, and each round trip doubles their number.
func (s *sites) countRequestRounds(hashPrefix uint64) int {
	distributors, rank := s.router.ListOwnDistributors(), uint(0)
	for offset := range distributors {
		id := distributors[(hashPrefix%uint64(len(distributors))+uint64(offset))%uint64(len(distributors))]
		if id == s.self.id {
			break
		}
		if !slices.Contains(s.suspects, id) {
			rank++
		}
	}
	return bits.Len(rank)
}

// recordTimelyShard counts a shard that was needed, or an echo, for its distributor, if it had one. Parity would cost a faulty
// sender too little.
func (s *sites) recordTimelyShard(from *peer, hop Hop) {
	switch {
	case hop == HopWithinSite:
		s.monitor.RecordShard(from.id)
	case hop == HopIntoSite && s.self != nil:
		s.monitor.RecordShard(s.self.id)
	}
}

func (s *sites) handleSuspectList(sender *peer, list *SuspectList) {
	if !s.router.RecordSuspects(s.now, sender.id, site.SuspectList(*list)) {
		return
	}
	s.invalidateRoutes()
	if s.isSibling(sender) {
		s.router.UpdateOwnSite(s.now)
	}
	for _, id := range list.Suspects {
		if s.router.AreSiblings(sender.id, id) {
			s.relays.recordSuspicion(id)
		}
	}
}

// handleUnsubscribe makes the next shard follow the lease.
func (s *sites) handleUnsubscribe(sender *peer, message *Unsubscribe) {
	if s.subscriptions.hasLease(sender.id) == message.IsEnded {
		s.invalidateRoutes()
	}
	s.subscriptions.recordLease(sender, message)
}

// getHeartbeatTime returns when sendSiteNotices next has work.
func (s *sites) getHeartbeatTime() time.Duration {
	if s.announced.Site == "" || s.self == nil {
		return never
	}
	return s.heartbeatTime + site.HeartbeatInterval
}

// sendSiteNotices tells the siblings that this validator runs, and every relay which of them it suspects.
func (s *sites) sendSiteNotices() {
	if s.now < s.getHeartbeatTime() {
		return
	}
	s.heartbeatTime = s.now
	s.notifySiblings(new(Heartbeat))
	s.router.UpdateOwnSite(s.now)
	var compared []protocol.ValidatorID
	// A validator that waits for the CPU cannot tell whose shards are late, and copies would lengthen that wait.
	if !s.contention.IsContended() {
		compared = s.router.ListOwnSources()
	}
	s.suspects = s.monitor.ListSuspects(s.now, compared, s.stretchTimeout(site.SilenceTimeout))
	selected := s.publisher.SelectSuspects(s.now, s.suspects, s.router.ListOwnDistributors(), len(s.current))
	if s.publisher.ShouldPublish(s.now, selected, len(s.current)) {
		list := &SuspectList{Sequence: s.getClockSequence(), Suspects: selected}
		s.router.RecordSuspects(s.now, s.self.id, site.SuspectList(*list))
		s.emit(Broadcast{Message: list})
		s.counters.SuspectLists++
	}
}

// ListSiteGroups is site.Router.ListGroups, as current as the routes of shards. The caller must not modify the result.
func (c *Core) ListSiteGroups() []site.Group {
	if s := c.sites; c.now-s.groupsTime >= routeLifetime {
		s.groups, s.groupsTime = s.router.ListGroups(c.now), c.now
	}
	return c.sites.groups
}

// SiteStatistics describe this validator's site.
type SiteStatistics struct {
	// SiteCount includes the sites of one, and SiblingCount excludes this validator.
	SiteCount, SiblingCount int
	// Suspects are the validators through which it accepts no shards.
	Suspects []protocol.ValidatorID
}

func (s *sites) getStatistics() SiteStatistics {
	return SiteStatistics{SiteCount: s.router.CountSites(), SiblingCount: len(s.siblings), Suspects: s.suspects}
}
