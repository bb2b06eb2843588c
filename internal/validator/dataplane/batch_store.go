package dataplane

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	sweepInterval = time.Second
	// Nearly every batch is certified within usualBlockCount blocks, so only older ones are looked up.
	usualBlockCount = 2
	// A batch is evicted once maxBatchBlocks have passed it over and maxBatchAge has passed. Time alone evicts
	// nothing, so a halted ledger keeps its batches.
	maxBatchBlocks, maxBatchAge = 32, time.Minute
	// entryCharge is the memory that a held entry takes in the ledger, however short its encoding is.
	entryCharge = 256
)

// heldBatch describes a valid batch whose bytes the ledger holds.
type heldBatch struct {
	hash                          protocol.Hash
	byteCount, entryCount, charge int
	// sender is nil unless the batch came by a broadcast, this validator's included.
	sender *peer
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
	// certifiedPrefixes has those of the head and of its parent.
	certifiedPrefixes [2]map[uint64]bool
	entryIndex

	nextSweepTime time.Duration
	isChecking    bool
}

func newBatchStore(e *environment, limits *senderLimits) *batchStore {
	return &batchStore{environment: e, limits: limits, byHash: make(map[protocol.Hash]*heldBatch), byPrefix: make(map[uint64]*heldBatch)}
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

// hasValidated also covers the latest blocks, which a validator that asks may not have applied.
func (s *batchStore) hasValidated(hashPrefix uint64) bool {
	return s.byPrefix[hashPrefix] != nil || s.certifiedPrefixes[0][hashPrefix] || s.certifiedPrefixes[1][hashPrefix]
}

// removeCertified takes out the held batches of manifest, and returns them.
func (s *batchStore) removeCertified(manifest protocol.Manifest) []*heldBatch {
	prefixes := make(map[uint64]bool, len(manifest))
	for _, hash := range manifest {
		prefixes[GetHashPrefix(hash)] = true
	}
	s.certifiedPrefixes = [...]map[uint64]bool{prefixes, s.certifiedPrefixes[0]}
	return s.remove(manifest, true)
}

// insert records a batch that find lacks.
func (s *batchStore) insert(batch *Batch, sender *peer, hasNewTransfer bool) *heldBatch {
	held := &heldBatch{
		hash: batch.Hash, byteCount: batch.ByteCount, entryCount: len(batch.Entries), charge: max(computeCharge(batch.ByteCount), entryCharge*len(batch.Entries)),
		sender: sender, arrivalHeight: s.chain.head.Height, arrivalTime: s.now,
	}
	s.held, s.byHash[held.hash], s.byPrefix[GetHashPrefix(held.hash)] = append(s.held, held), held, held
	s.limits.addHeldCharge(sender, held.charge)
	if hasNewTransfer {
		s.indexBatch(held, batch.Entries)
	}
	return held
}

// setSender moves the charge of held to sender.
func (s *batchStore) setSender(held *heldBatch, sender *peer) {
	s.limits.addHeldCharge(held.sender, -held.charge)
	s.limits.addHeldCharge(sender, held.charge)
	held.sender = sender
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
		s.limits.addHeldCharge(held.sender, -held.charge)
		if held.hasNewTransfer() {
			held.generation.heldCount--
		}
	}
	s.held = slices.DeleteFunc(s.held, func(held *heldBatch) bool { return !held.isHeld() })
	s.dropEmptyGenerations(s.chain.head.Height)
	return removed
}

// sweep returns the batches that will not be certified, and asks the ledger about those that may be obsolete.
func (s *batchStore) sweep() (obsolete []protocol.Hash) {
	if s.now < s.nextSweepTime || s.isChecking {
		return nil
	}
	s.nextSweepTime = s.now + sweepInterval
	var old []protocol.Hash
	for _, held := range s.held {
		blockLimit := uint64(maxBatchBlocks)
		if held.broadcastTime > 0 {
			// The others must have evicted it before this validator sends an equal one.
			blockLimit += usualBlockCount
		}
		switch passedCount, age := s.chain.head.Height-held.arrivalHeight, s.now-held.arrivalTime; {
		case !held.hasNewTransfer() && age >= sweepInterval, passedCount >= blockLimit && age >= maxBatchAge:
			obsolete = append(obsolete, held.hash)
		case passedCount > usualBlockCount:
			old = append(old, held.hash)
		}
	}
	if len(old) > 0 {
		s.isChecking = true
		s.emit(CheckBatches{Hashes: old})
	}
	return obsolete
}

func (s *batchStore) finishCheck() { s.isChecking = false }
