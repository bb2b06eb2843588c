package mempool

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	sweepInterval = time.Second
	// A batch is evicted once this many blocks have passed it over and maxBatchAge has passed. Time
	// alone evicts nothing, so a halted ledger keeps its backlog.
	maxBatchHeights = 32
	maxBatchAge     = time.Minute
)

var (
	errOverQuota    = errors.New("batch is over a quota")
	errUnregistered = errors.New("most of the batch is signed by unregistered keys")
)

// getSourceShare returns the quota that batches from validator count against.
func (p *Pool) getSourceShare(validator protocol.ValidatorID) *fairShare {
	if p.schedule.isScheduled(validator) {
		return &p.quotas.scheduled
	}
	return &p.quotas.unscheduled
}

func (p *Pool) canReceiveFrom(validator protocol.ValidatorID) bool {
	source := p.peers[validator]
	return source != nil && p.batches.chargedBytes <= maxHeldBytes &&
		!p.quotas.isAbove(p.getSourceShare(validator), source.firm, 1)
}

func (p *Pool) chargeSource(validator protocol.ValidatorID, byteCount int) {
	if source := p.peers[validator]; source != nil {
		p.getSourceShare(validator).add(source.firm, max(byteCount, minBatchCharge))
	}
}

func (p *Pool) admitBroadcast(batcher protocol.ValidatorID, length int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.canReceiveFrom(batcher) || time.Now().Before(p.peers[batcher].broadcastsIgnoredUntil) {
		p.statistics.RefusedBatches++
		return false
	}
	p.chargeSource(batcher, length)
	return true
}

func (p *Pool) receiveBroadcast(batcher protocol.ValidatorID, payload []byte, err error) {
	if err == nil {
		err = p.receiveBatch(payload, origin{route: routeBroadcast, validator: batcher})
	} else {
		err = fmt.Errorf("%w: %w", ErrInvalidBatch, err)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source := p.peers[batcher]; source != nil {
		p.recordReceipt(batcher, &source.broadcastsIgnoredUntil, err)
		if err == nil {
			source.lastBatchTime = time.Now()
		}
	}
}

// recordReceipt counts the result of receiveBatch for a batch that source sent unasked or advertised.
func (p *Pool) recordReceipt(source protocol.ValidatorID, ignoredUntil *time.Time, err error) {
	switch {
	case errors.Is(err, ErrInvalidBatch) || errors.Is(err, errUnregistered):
		p.statistics.InvalidBatches++
		p.penalizePeer(source, ignoredUntil, err)
	case err != nil:
		p.statistics.RefusedBatches++
	}
}

// receiveBatch validates and stores a batch, and retains encoded. The cheap checks come before the
// signatures. A batch that a proposal requires is stored whatever the quotas.
func (p *Pool) receiveBatch(encoded []byte, from origin) error {
	batch, err := protocol.ParseBatch(p.config.Network, encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidBatch, err)
	}
	p.startValidation(batch.Hash, from.route)
	defer p.finishValidation()
	// Goroutines that hand over to each other share a time slice, which would keep the others waiting.
	runtime.Gosched()
	held := p.describeBatch(batch, from)
	isVerified := make([]bool, len(batch.Transactions))

	p.mutex.Lock()
	_, isRequired := p.pins[batch.Hash]
	isRequired = isRequired || from.route == routeProposal
	isKnown, refusal := p.batches.isKnown(batch.Hash), p.checkSenders(held)
	for index, fingerprint := range held.fingerprints {
		s := p.ingress.submissions[fingerprint]
		isVerified[index] = s != nil && bytes.Equal(s.transaction.Encoded, batch.Transactions[index].Encoded)
	}
	p.mutex.Unlock()
	if isKnown && p.config.Ledger.HasBatch(batch.Hash) {
		return nil
	}
	if refusal != nil && !isRequired {
		return refusal
	}

	items := make([]signature.Item, 0, len(batch.Transactions))
	for index := range batch.Transactions {
		if !isVerified[index] {
			items = append(items, signature.NewTransactionItem(p.config.Network, &batch.Transactions[index]))
		}
	}
	if !signature.VerifyBatch(items) {
		return fmt.Errorf("%w %s: %w", ErrInvalidBatch, batch.Hash, errInvalidSignature)
	}
	return p.storeBatch(batch, held, refusal == nil)
}

// checkSenders refuses a batch of which most is from unregistered keys, or from firms far over their
// shares. A majority is needed because honest validators see key changes and usage at different times.
func (p *Pool) checkSenders(held *heldBatch) error {
	tolerance := float64(unscheduledTolerance)
	if held.origin.route == routeBroadcast && p.schedule.isScheduled(held.origin.validator) {
		tolerance = scheduledTolerance
	}
	switch {
	case 2*held.unauthorizedBytes > held.byteCount && held.unauthorizedBytes > minBatchCharge:
		// A small unauthorized batch is no fault: an honest batcher sends one if a key was just revoked.
		return errUnregistered
	case !p.isMostlyWithinQuota(held, tolerance) || p.batches.chargedBytes > maxHeldBytes:
		return errOverQuota
	}
	return nil
}

func (p *Pool) isMostlyWithinQuota(held *heldBatch, tolerance float64) bool {
	byteCount := 0
	for _, sender := range held.senders {
		if !p.quotas.isSenderAbove(sender.firm, tolerance) {
			byteCount += sender.byteCount
		}
	}
	return 2*byteCount >= held.byteCount
}

// storeBatch gives a valid batch to the ledger and adds it to the table.
func (p *Pool) storeBatch(batch *protocol.Batch, held *heldBatch, isWithinQuota bool) error {
	p.evictionMutex.RLock()
	defer p.evictionMutex.RUnlock()
	if err := p.config.Ledger.AddBatch(batch); err != nil {
		return fmt.Errorf("store batch %s: %w", batch.Hash, err)
	}
	held.isListed = isWithinQuota && p.hasNewTransfer(batch.Hash)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.batches.held[batch.Hash] == nil {
		// A certified batch that comes again has no new transfer, and the next sweep evicts it.
		held.isListed = held.isListed && !p.batches.certified.has(batch.Hash)
		p.insertBatch(held, time.Now())
	}
	return nil
}

func (p *Pool) hasNewTransfer(hash protocol.Hash) bool {
	return p.config.Ledger.HasNewTransfer(hash, p.config.Ledger.GetHeader().Timestamp+1)
}

// evictBatches gives back the space of the batches that will not be certified.
func (p *Pool) evictBatches(now time.Time) {
	type candidate struct {
		held       *heldBatch
		isObsolete bool
	}
	var candidates []candidate
	p.mutex.Lock()
	p.expirePins(now)
	for _, held := range p.batches.held {
		// Nearly every batch is certified within two blocks, so only older ones are looked up.
		if passedCount := p.height - held.arrivalHeight; !held.isListed || passedCount > 2 {
			isObsolete := !held.isListed || passedCount >= maxBatchHeights && now.Sub(held.arrivalTime) >= maxBatchAge
			candidates = append(candidates, candidate{held, isObsolete})
		}
	}
	p.mutex.Unlock()
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return !c.isObsolete && p.hasNewTransfer(c.held.hash) })
	if len(candidates) == 0 {
		return
	}

	p.evictionMutex.Lock()
	defer p.evictionMutex.Unlock()
	for _, c := range candidates {
		hash := c.held.hash
		p.mutex.Lock()
		_, isPinned := p.pins[hash]
		isEvicted := !isPinned && p.batches.held[hash] == c.held
		if isEvicted {
			p.removeBatch(c.held, false)
			p.batches.discarded.add(hash)
			p.statistics.EvictedBatches++
		}
		p.mutex.Unlock()
		if isEvicted {
			p.config.Ledger.DropBatch(hash)
		}
	}
}
