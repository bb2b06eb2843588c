package transport

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// PeerAnnouncement is a peer's Config.Announcement in its latest session, even if that has ended.
type PeerAnnouncement struct {
	ID protocol.ValidatorID
	// IsKnown is false until the first handshake.
	IsKnown bool
	Data    string
}

// GetAnnouncementRevision returns a number that rises whenever the result of ListAnnouncements may have changed.
func (t *Transport) GetAnnouncementRevision() uint64 { return t.announcementRevision.Load() }

// ListAnnouncements has an element for each validator of ListPeers.
func (t *Transport) ListAnnouncements() []PeerAnnouncement {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	announcements := make([]PeerAnnouncement, 0, len(t.ring))
	for _, p := range t.ring {
		if !p.isFetchOnly {
			announcements = append(announcements, PeerAnnouncement{ID: p.id, IsKnown: p.hasAnnounced, Data: p.announcement})
		}
	}
	return announcements
}

func (t *Transport) recordAnnouncement(p *peer, announcement string) {
	if !p.hasAnnounced || p.announcement != announcement {
		p.announcement, p.hasAnnounced = announcement, true
		t.announcementRevision.Add(1)
	}
}

// GetMinRoundTrip returns the shortest round trip to the present address of id, which no queue can raise, or 0 if none was measured.
func (t *Transport) GetMinRoundTrip(id protocol.ValidatorID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.findPeer(id); p != nil {
		return p.minRoundTrip
	}
	return 0
}
