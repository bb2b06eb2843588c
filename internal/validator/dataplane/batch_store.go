package dataplane

import (
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A certified batch counts as validated for certifiedMemory, because a validator that asks may not have applied its block.
	certifiedMemory = 4 * time.Second
	// minEntryCharge is the memory that a held entry takes in the ledger, however short its encoding is.
	minEntryCharge = 256
)

// computeEntryCharge returns the least charge of a held entry. The bytes of two blocks, at which senders pause, then hold at most
// 2.5 blocks of entries.
func (l BlockLimits) computeEntryCharge() int {
	return max(minEntryCharge, l.ByteCount/l.EntryCount*4/5)
}

// heldBatch describes a valid batch whose bytes the ledger holds.
type heldBatch struct {
	hash                          protocol.Hash
	byteCount, entryCount, charge int
	content                       Content
	// sender is nil unless the batch came by a broadcast, this validator's included.
	sender *peer
	// broadcastID is that of the latest broadcast of another validator that delivered it.
	broadcastID erasure.ID
	// generation is nil for a batch without a new transfer, which is not proposed.
	generation *generation
	// submissions are those of this validator that wait for this batch.
	submissions []*submission

	isCertified, isEvicted bool
	arrivalHeight          uint64
	// broadcastTime is when this validator last broadcast it, or 0.
	arrivalTime, broadcastTime time.Duration
	evidence
}

func (h *heldBatch) isHeld() bool { return !h.isCertified && !h.isEvicted }

func (h *heldBatch) hasNewTransfer() bool { return h.generation != nil }

// getClass trusts no statement of the sender, and only orders the batches within its share.
func (h *heldBatch) getClass() trafficClass {
	if !h.content.HasOneFirm {
		return classify(nil, 0, h.content.HasOnlyOperations)
	}
	return classify(h.sender, h.content.Firm, h.content.HasOnlyOperations)
}

// batchStore describes the validated batches that are in no applied block. Each leaves by certification or
// eviction. The ledger itself retains the batches of a validated block.
type batchStore struct {
	*environment
	limits *senderLimits
	// held is in arrival order.
	held   []*heldBatch
	byHash map[protocol.Hash]*heldBatch
	// byPrefix has the latest of the batches that share a hash prefix.
	byPrefix map[uint64]*heldBatch
	// certifiedTimes has the hash prefixes of the latest blocks.
	certifiedTimes map[uint64]time.Duration
	entryIndex
}

func newBatchStore(e *environment, limits *senderLimits) *batchStore {
	return &batchStore{
		environment: e, limits: limits, byHash: make(map[protocol.Hash]*heldBatch), byPrefix: make(map[uint64]*heldBatch),
		certifiedTimes: make(map[uint64]time.Duration),
	}
}

func (s *batchStore) listHeld() []*heldBatch { return s.held }

// listOmitted returns the held batches that are in none of manifests, in arrival order.
func (s *batchStore) listOmitted(manifests []protocol.Manifest) []*heldBatch {
	isListed := make(map[protocol.Hash]bool)
	for _, hash := range slices.Concat(manifests...) {
		isListed[hash] = true
	}
	return slices.DeleteFunc(slices.Clone(s.held), func(held *heldBatch) bool { return isListed[held.hash] })
}

func (s *batchStore) find(hash protocol.Hash) *heldBatch { return s.byHash[hash] }

func (s *batchStore) findPrefix(hashPrefix uint64) *heldBatch { return s.byPrefix[hashPrefix] }

func (s *batchStore) hasValidated(hashPrefix uint64) bool {
	_, isCertified := s.certifiedTimes[hashPrefix]
	return isCertified || s.byPrefix[hashPrefix] != nil
}

// removeCertified takes out the held batches of manifest, and returns them.
func (s *batchStore) removeCertified(manifest protocol.Manifest) []*heldBatch {
	maps.DeleteFunc(s.certifiedTimes, func(_ uint64, certifiedTime time.Duration) bool { return s.now-certifiedTime > certifiedMemory })
	for _, hash := range manifest {
		s.certifiedTimes[GetHashPrefix(hash)] = s.now
	}
	return s.remove(manifest, true)
}

// insert records a batch that find lacks.
func (s *batchStore) insert(batch *Batch, sender *peer, hasNewTransfer bool) *heldBatch {
	entryCharge := s.chain.head.NextLimits.computeEntryCharge()
	held := &heldBatch{
		hash: batch.Hash, byteCount: batch.ByteCount, entryCount: len(batch.Entries), charge: max(computeCharge(batch.ByteCount), entryCharge*len(batch.Entries)),
		content: batch.Content, sender: sender, arrivalHeight: s.chain.head.Height, arrivalTime: s.now,
	}
	s.held, s.byHash[held.hash], s.byPrefix[GetHashPrefix(held.hash)] = append(s.held, held), held, held
	s.chargeBatch(held, 1)
	if hasNewTransfer {
		s.indexBatch(held, batch.Entries)
	}
	return held
}

// setSender moves the charge of held to sender.
func (s *batchStore) setSender(held *heldBatch, sender *peer) {
	s.chargeBatch(held, -1)
	held.sender = sender
	s.chargeBatch(held, 1)
}

func (s *batchStore) chargeBatch(held *heldBatch, sign int) {
	s.limits.addHeldCharge(held.sender, held.getClass(), sign*held.charge)
}

// remove takes out the held ones of hashes, and returns them.
func (s *batchStore) remove(hashes []protocol.Hash, isCertified bool) (removed []*heldBatch) {
	for _, hash := range hashes {
		held := s.byHash[hash]
		if held == nil {
			continue
		}
		held.isCertified, held.isEvicted, removed = isCertified, !isCertified, append(removed, held)
		delete(s.byHash, hash)
		if s.byPrefix[GetHashPrefix(hash)] == held {
			delete(s.byPrefix, GetHashPrefix(hash))
		}
		s.chargeBatch(held, -1)
		if held.hasNewTransfer() {
			held.generation.heldCount--
		}
	}
	s.held = slices.DeleteFunc(s.held, func(held *heldBatch) bool { return !held.isHeld() })
	s.dropEmptyGenerations(s.chain.head.Height)
	return removed
}
