package ledger

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// maxOrphanCandidates bounds the memory of a rebuild, which scans the whole log. The latest records are kept.
const maxOrphanCandidates = 1 << 16

// orphanCandidates are the batch records that Open found and that no applied block refers to.
type orphanCandidates struct {
	addresses map[store.Address]struct{}
	order     []store.Address // oldest first
}

func (o *orphanCandidates) addCandidate(address store.Address) {
	if len(o.order) == maxOrphanCandidates {
		delete(o.addresses, o.order[0])
		o.order = o.order[1:]
	}
	o.addresses[address], o.order = struct{}{}, append(o.order, address)
}

// removeBatches records that block refers to its batches.
func (o *orphanCandidates) removeBatches(block *blocklog.Record) {
	for _, address := range block.BatchAddresses {
		delete(o.addresses, address)
	}
}

const pendingListName = "pending"

// pendingList has the records of the batches that were pending at a restart point, and that the scan from
// that point does not find. No block up to height refers to them.
type pendingList struct {
	height    uint64
	addresses []store.Address
}

func (p *pendingList) Code(c *codec.Coder) {
	codec.Uint64(c, &p.height)
	codec.List(c, "pending batches", &p.addresses, math.MaxInt32, func(address *store.Address, c *codec.Coder) { codec.Uint64(c, address) })
}

// writePendingList leaves the previous file if list is empty. Its height makes it obsolete.
func (d *dataDirectory) writePendingList(list *pendingList) error {
	if len(list.addresses) == 0 {
		return nil
	}
	return store.WriteSealedFile(d.fileSystem, d.getIndexPath(pendingListName), list)
}

// loadPendingList adds the stored list to orphans, unless a block that the replay from restartHeight
// does not visit may refer to its records. A missing or damaged list only costs disk space.
func (d *dataDirectory) loadPendingList(restartHeight uint64, orphans *orphanCandidates) error {
	var list pendingList
	if err := store.ReadSealedFile(d.fileSystem, d.getIndexPath(pendingListName), &list); errors.Is(err, store.ErrDamaged) {
		return nil
	} else if err != nil || list.height < restartHeight {
		return err
	}
	for _, address := range list.addresses {
		orphans.addCandidate(address)
	}
	return nil
}

// buildPendingList needs l.commitMutex, and the restart point of the head.
func (l *Ledger) buildPendingList(state *restartPoint) *pendingList {
	isScanned := func(address store.Address) bool { return address >= max(state.scanStart, state.highestBatchAddress) }
	addresses := slices.AppendSeq(l.batches.ListReleasableAddresses(), maps.Keys(l.orphans.addresses))
	return &pendingList{height: state.header.Height, addresses: slices.DeleteFunc(addresses, isScanned)}
}

// releaseOrphans releases the space of the batches that were pending when the previous process ended.
// It runs after the replay and after the vote record is loaded.
func (l *Ledger) releaseOrphans() {
	// A stored block that the replay did not reach may refer to any candidate.
	if height := l.head.Header.Height; height < l.storedHeight || height < l.unapplied.getLastHeight() {
		return
	}
	l.batches.ReleaseOrphans(l.orphans.addresses)
	l.orphans = orphanCandidates{}
}
