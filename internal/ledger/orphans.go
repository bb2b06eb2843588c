package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/store"
)

// maxOrphanCandidates bounds the memory of a rebuild, which scans the whole log. The latest records are kept.
const maxOrphanCandidates = 1 << 16

// orphanCandidates are the batch records that Open found and that no applied block refers to.
type orphanCandidates struct {
	addresses map[store.Address]struct{}
	order     []store.Address // ascending
}

func (o *orphanCandidates) addCandidate(address store.Address) {
	if o.addresses == nil {
		o.addresses = make(map[store.Address]struct{})
	}
	if len(o.order) == maxOrphanCandidates {
		delete(o.addresses, o.order[0])
		o.order = o.order[1:]
	}
	o.addresses[address], o.order = struct{}{}, append(o.order, address)
}

// releaseOrphans releases the space of the batches that were pending when the previous process ended.
// It runs after the replay and openVotes.
func (l *Ledger) releaseOrphans(orphans *orphanCandidates) {
	// A stored block that the replay did not reach may refer to any candidate.
	if height := l.head.Header.Height; height < l.storedHeight || height < l.unapplied.getLastHeight() {
		return
	}
	for hash, address := range l.batches.retained {
		if _, isOrphan := orphans.addresses[address]; isOrphan && l.batches.pending[hash] != nil {
			l.batches.pending[hash].isPermanent = false
		}
		delete(orphans.addresses, address)
	}
	for address := range orphans.addresses {
		l.log.DiscardRecord(address)
	}
}
