package site

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Group is another site, to which a consensus message can go once, through any of Distributors. Neither slice is ever modified.
type Group struct{ Members, Distributors []protocol.ValidatorID }

// ListGroups returns the other sites of several members in which a majority is subscribed and no member's suspect. Those are
// the distributors. Other sites get direct copies, so that false lists cannot give a faulty minority all messages.
func (r *Router) ListGroups(now time.Duration) (groups []Group) {
	for _, site := range r.sites {
		if site == r.ownSite || len(site.members) == 1 {
			continue
		}
		if distributors := r.listUnsuspectedSubscribers(now, site); 2*len(distributors) > len(site.members) {
			groups = append(groups, Group{Members: site.members, Distributors: distributors})
		}
	}
	return groups
}

// listUnsuspectedSubscribers allocates only if it omits a member.
func (r *Router) listUnsuspectedSubscribers(now time.Duration, site *group) []protocol.ValidatorID {
	ids := site.members
	removeID := func(id protocol.ValidatorID) {
		if index := slices.Index(ids, id); index >= 0 {
			ids = slices.Concat(ids[:index], ids[index+1:])
		}
	}
	for _, id := range site.members {
		if r.getStatus(id) == StatusUnsubscribed {
			removeID(id)
		}
		if now < r.members[id].listExpiry {
			for _, suspect := range r.members[id].list.Suspects {
				removeID(suspect)
			}
		}
	}
	return ids
}
