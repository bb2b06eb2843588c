package site

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// MaxMembers bounds a site, and so a suspect list. Each further validator with its name is a site of one.
const MaxMembers = 256

// Peer is a validator that gets shards. A name is scoped to its firm, so no firm can join another's site.
type Peer struct {
	ID   protocol.ValidatorID
	Firm protocol.FirmID
	// Site is empty for a site of one.
	Site string
}

// Status is what the caller knows of a peer from the broadcast.
type Status uint8

// A peer that is both silent and a suspect counts as dead, and towards no majority. An unsubscribed one gets no shards.
const (
	StatusActive Status = iota
	StatusSilent
	StatusUnsubscribed
)

// SuspectList names the siblings through which its sender accepts no shards. It replaces that sender's list of a lower Sequence.
type SuspectList struct {
	Sequence uint64
	Suspects []protocol.ValidatorID
}

// A route delivers one shard to a site: distributor passes it to the others, except accusers, which list it as a
// suspect and get their own copy.
type route struct {
	distributor protocol.ValidatorID
	accusers    []protocol.ValidatorID
}

type member struct {
	// site is nil for a validator that is no peer.
	site       *group
	list       SuspectList
	listExpiry time.Duration
	// accusers is as of the latest buildRoutes.
	accusers []protocol.ValidatorID
}

type group struct {
	members []protocol.ValidatorID
	// These are as of the latest buildRoutes. subscribers get shards, and routes has one element for each distributor.
	subscribers []protocol.ValidatorID
	routes      []route
}

// Router selects the recipients of a relay's shard: one member of each other site, called the distributor, and each
// member that lists that distributor as a suspect. So no validator gets shards through a sibling that it has named,
// whatever the others state.
type Router struct {
	getStatus func(protocol.ValidatorID) Status
	self      protocol.ValidatorID
	ownSite   *group
	sites     []*group
	// members is indexed by ID.
	members   []member
	peerCount int

	// These are as of UpdateRoutes. direct has the sites of one, and the siblings of this validator.
	direct       []protocol.ValidatorID
	remoteRoutes [][]route
	// These are as of UpdateOwnSite.
	ownDistributors, passRecipients []protocol.ValidatorID
}

// NewRouter returns a Router without peers.
func NewRouter(getStatus func(protocol.ValidatorID) Status) *Router {
	return &Router{getStatus: getStatus, ownSite: new(group)}
}

// SetPeers takes every validator, including self, in the order in which shards are sent. Suspect lists are kept.
func (r *Router) SetPeers(self protocol.ValidatorID, peers []Peer) {
	for index := range r.members {
		r.members[index].site = nil
	}
	r.self, r.ownSite, r.sites, r.peerCount = self, new(group), nil, len(peers)
	named := make(map[Peer]*group)
	for _, peer := range peers {
		key := Peer{Firm: peer.Firm, Site: peer.Site}
		site := named[key]
		if site == nil || len(site.members) == MaxMembers {
			site = new(group)
			r.sites = append(r.sites, site)
		}
		if peer.Site != "" && named[key] == nil {
			named[key] = site
		}
		site.members = append(site.members, peer.ID)
		r.getMember(peer.ID).site = site
		if peer.ID == self {
			r.ownSite = site
		}
	}
}

func (r *Router) getMember(id protocol.ValidatorID) *member {
	for len(r.members) <= int(id) {
		r.members = append(r.members, member{})
	}
	return &r.members[id]
}

// ListMembers returns the site of id, which includes id. It is empty unless id is a peer.
func (r *Router) ListMembers(id protocol.ValidatorID) []protocol.ValidatorID {
	if int(id) >= len(r.members) || r.members[id].site == nil {
		return nil
	}
	return r.members[id].site.members
}

// AreSiblings reports whether first and second are different members of one site.
func (r *Router) AreSiblings(first, second protocol.ValidatorID) bool {
	if first == second || int(max(first, second)) >= len(r.members) {
		return false
	}
	return r.members[first].site != nil && r.members[first].site == r.members[second].site
}

// CountSites includes the sites of one.
func (r *Router) CountSites() int { return len(r.sites) }

// RecordSuspects takes a list that came from sender itself, and reports whether that changes sender's suspects.
func (r *Router) RecordSuspects(now time.Duration, sender protocol.ValidatorID, list SuspectList) (hasChanged bool) {
	m := r.getMember(sender)
	if now >= m.listExpiry {
		m.list = SuspectList{}
	}
	if list.Sequence < m.list.Sequence {
		return false
	}
	list.Suspects = slices.Compact(slices.Sorted(slices.Values(list.Suspects)))
	hasChanged = !slices.Equal(list.Suspects, m.list.Suspects)
	m.list, m.listExpiry = list, now+listLifetimeRenewals*computeRenewalInterval(r.peerCount)
	return hasChanged
}

// collectAccusers sets the subscribers of site, and the accusers of each member.
func (r *Router) collectAccusers(now time.Duration, site *group) {
	site.subscribers = site.subscribers[:0]
	for _, id := range site.members {
		r.members[id].accusers = r.members[id].accusers[:0]
		if r.getStatus(id) != StatusUnsubscribed {
			site.subscribers = append(site.subscribers, id)
		}
	}
	for _, id := range site.subscribers {
		if now >= r.members[id].listExpiry {
			continue
		}
		for _, suspect := range r.members[id].list.Suspects {
			if r.AreSiblings(id, suspect) {
				r.members[suspect].accusers = append(r.members[suspect].accusers, id)
			}
		}
	}
}

func (r *Router) isDead(id protocol.ValidatorID) bool {
	return len(r.members[id].accusers) > 0 && id != r.self && r.getStatus(id) == StatusSilent
}

func (r *Router) buildRoutes(now time.Duration, site *group) {
	r.collectAccusers(now, site)
	routes := site.routes[:0]
	hasLiveMember := slices.ContainsFunc(site.subscribers, func(id protocol.ValidatorID) bool { return !r.isDead(id) })
	for _, id := range site.subscribers {
		if !hasLiveMember || !r.isDead(id) {
			routes = append(routes, route{distributor: id, accusers: r.members[id].accusers})
		}
	}
	// Omitting a suspect only saves its accusers' copies. A majority always remains, so that false lists cannot give a
	// faulty minority all the shards, which would leave the others no evidence against it.
	slices.SortStableFunc(routes, func(a, b route) int { return cmp.Compare(len(a.accusers), len(b.accusers)) })
	for majority := len(routes)/2 + 1; len(routes) > majority && len(routes[len(routes)-1].accusers) > 0; {
		routes = routes[:len(routes)-1]
	}
	site.routes = routes
}

// UpdateRoutes applies the current peers, lists and statuses to ListRecipients.
func (r *Router) UpdateRoutes(now time.Duration) {
	r.direct, r.remoteRoutes = make([]protocol.ValidatorID, 0, len(r.direct)), r.remoteRoutes[:0]
	for _, site := range r.sites {
		if site != r.ownSite && len(site.members) > 1 {
			r.buildRoutes(now, site)
			if len(site.routes) > 0 {
				r.remoteRoutes = append(r.remoteRoutes, site.routes)
			}
			continue
		}
		// Nobody passes these on, so they need no distributor.
		for _, id := range site.members {
			if id != r.self && r.getStatus(id) != StatusUnsubscribed {
				r.direct = append(r.direct, id)
			}
		}
	}
}

// ListRecipients returns the recipients of one shard: those that pass it on, and those that only keep it. Consecutive
// values of shardKey select a site's distributors in turn.
func (r *Router) ListRecipients(shardKey uint32) (distributors, direct []protocol.ValidatorID) {
	distributors, direct = make([]protocol.ValidatorID, 0, len(r.remoteRoutes)), slices.Clip(r.direct)
	for _, routes := range r.remoteRoutes {
		selected := &routes[shardKey%uint32(len(routes))]
		distributors, direct = append(distributors, selected.distributor), append(direct, selected.accusers...)
	}
	return distributors, direct
}

// UpdateOwnSite applies the current peers, lists and statuses to ListOwnDistributors, ListOwnSources and ListPassRecipients.
func (r *Router) UpdateOwnSite(now time.Duration) {
	r.buildRoutes(now, r.ownSite)
	r.ownDistributors = r.ownDistributors[:0]
	for _, route := range r.ownSite.routes {
		r.ownDistributors = append(r.ownDistributors, route.distributor)
	}
	r.passRecipients = slices.DeleteFunc(slices.Clone(r.ownSite.subscribers), func(id protocol.ValidatorID) bool {
		return id == r.self || slices.Contains(r.members[r.self].accusers, id)
	})
}

// ListOwnDistributors returns the members through which relays should be sending to this validator's site.
func (r *Router) ListOwnDistributors() []protocol.ValidatorID { return r.ownDistributors }

// ListOwnSources omits from ListOwnDistributors those in this validator's published list, which pass it no shards.
func (r *Router) ListOwnSources() (sources []protocol.ValidatorID) {
	for _, route := range r.ownSite.routes {
		if !slices.Contains(route.accusers, r.self) {
			sources = append(sources, route.distributor)
		}
	}
	return sources
}

// ListPassRecipients returns the siblings to which this validator passes a shard.
func (r *Router) ListPassRecipients() []protocol.ValidatorID { return r.passRecipients }
