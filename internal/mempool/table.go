package mempool

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// hashSetGeneration is the number of hashes that a hashSet always remembers.
const hashSetGeneration = 4 * protocol.MaxManifestBatches

// hashSet remembers the most recently added hashes.
type hashSet struct{ current, previous map[protocol.Hash]struct{} }

func (s *hashSet) add(hash protocol.Hash) {
	if s.current == nil || len(s.current) >= hashSetGeneration {
		s.current, s.previous = make(map[protocol.Hash]struct{}), s.current
	}
	s.current[hash] = struct{}{}
}

func (s *hashSet) has(hash protocol.Hash) bool {
	_, isCurrent := s.current[hash]
	_, isPrevious := s.previous[hash]
	return isCurrent || isPrevious
}

// multiset counts 64-bit hashes.
type multiset map[uint64]int32

func (m multiset) add(key uint64, change int) {
	if count := m[key] + int32(change); count > 0 {
		m[key] = count
	} else {
		delete(m, key)
	}
}

// route says how a batch reached this validator.
type route uint8

const (
	routeRestart route = iota
	routeLocal
	routeBroadcast
	routeAdvertisement
	routeProposal
)

type origin struct {
	route route
	// validator is the batcher, the advertiser or the first hint of Require.
	validator protocol.ValidatorID
}

type firmBytes struct {
	firm      protocol.FirmID
	byteCount int
}

// heldBatch describes a valid batch whose bytes the ledger holds.
type heldBatch struct {
	hash      protocol.Hash
	byteCount int
	origin    origin
	firm      protocol.FirmID // of origin.validator

	fingerprints []uint64 // in transaction order
	keyHashes    []uint64
	// senders are the firms whose quotas the bytes count against; see describeBatch.
	senders           []firmBytes
	unauthorizedBytes int

	// isListed: it is within the quotas and has a new transfer, so it is advertised and proposed.
	isListed      bool
	arrivalNumber uint64
	arrivalHeight uint64
	arrivalTime   time.Time
	// proposableTime is when most validators are expected to hold it.
	proposableTime time.Time
}

func (h *heldBatch) computeCharge() int { return max(h.byteCount, minBatchCharge) }

type batchTable struct {
	held                    map[protocol.Hash]*heldBatch
	byteCount, chargedBytes int
	arrivalCount            uint64
	fingerprintCounts       multiset
	// keyCounts also covers the unbatched submissions.
	keyCounts multiset
	// certified and discarded keep late advertisements from bringing a batch back.
	certified, discarded hashSet
}

func newBatchTable() batchTable {
	return batchTable{held: make(map[protocol.Hash]*heldBatch), fingerprintCounts: make(multiset), keyCounts: make(multiset)}
}

func (t *batchTable) isKnown(hash protocol.Hash) bool {
	return t.held[hash] != nil || t.certified.has(hash)
}

func (p *Pool) insertBatch(held *heldBatch, now time.Time) {
	t := &p.batches
	t.arrivalCount++
	held.arrivalNumber, held.arrivalHeight, held.arrivalTime = t.arrivalCount, p.height, now
	held.proposableTime = now.Add(p.computeProposalDelay(held.origin.route))
	t.held[held.hash] = held
	t.byteCount += held.byteCount
	t.chargedBytes += held.computeCharge()
	p.signalArrival(held.hash)
	if held.isListed {
		p.indexBatch(held, now)
	}
}

// indexBatch counts a listed batch's transactions. An unlisted batch will not be certified unless a
// proposal already has it, so it neither stands in for a submission nor uses its senders' quotas.
func (p *Pool) indexBatch(held *heldBatch, now time.Time) {
	for _, sender := range held.senders {
		p.quotas.pending.add(sender.firm, sender.byteCount)
		p.quotas.rate.add(sender.firm, sender.byteCount)
	}
	for _, keyHash := range held.keyHashes {
		p.batches.keyCounts.add(keyHash, 1)
	}
	needsSample := held.origin.route == routeBroadcast
	for _, fingerprint := range held.fingerprints {
		p.batches.fingerprintCounts[fingerprint]++
		if p.queue.fingerprints[fingerprint] {
			p.queue.fingerprints[fingerprint] = false
		}
		s := p.ingress.submissions[fingerprint]
		if s == nil {
			continue
		}
		if needsSample && s.firstBatcher == held.origin.validator {
			needsSample = false
			p.recordForwardLatency(s, now)
		}
		if s.isAwaited {
			// sendSubmission has counted it. Part of that count has decayed.
			p.quotas.rate.add(s.transaction.Firm, -int(min(float64(len(s.transaction.Encoded)), p.quotas.rate.getUsage(s.transaction.Firm))))
		}
		p.setUnbatched(s, false)
	}
}

// removeBatch ends the submissions in a certified batch, and retries those in an evicted one.
func (p *Pool) removeBatch(held *heldBatch, isCertified bool) {
	t := &p.batches
	delete(t.held, held.hash)
	t.byteCount -= held.byteCount
	t.chargedBytes -= held.computeCharge()
	if held.isListed {
		for _, sender := range held.senders {
			p.quotas.pending.add(sender.firm, -sender.byteCount)
		}
		for _, keyHash := range held.keyHashes {
			t.keyCounts.add(keyHash, -1)
		}
	}
	for _, fingerprint := range held.fingerprints {
		if held.isListed {
			t.fingerprintCounts.add(fingerprint, -1)
		}
		switch s := p.ingress.submissions[fingerprint]; {
		case s == nil:
		case isCertified:
			p.removeSubmission(s)
		case t.fingerprintCounts[fingerprint] == 0:
			p.setUnbatched(s, true)
		}
	}
}
