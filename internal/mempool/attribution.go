package mempool

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// unknownFirm is charged for a source that is not in the snapshot.
const unknownFirm = protocol.FirmID(protocol.MaxFirms)

func (p *Pool) hasAllEntries(transaction *protocol.Transaction) bool {
	for index := range transaction.EntryCount() {
		if !p.config.Ledger.HasEntry(transaction.EntryKey(index)) {
			return false
		}
	}
	return true
}

// auditSource reports whether every transaction of batch must be looked up in the ledger. One random
// lookup for each batch finds a source that replays certified transactions, at a fraction of the cost.
func (p *Pool) auditSource(batch *protocol.Batch, from origin) bool {
	if from.route == routeLocal || from.route == routeRestart {
		return false
	}
	isReplay := p.hasAllEntries(&batch.Transactions[rand.IntN(len(batch.Transactions))])
	p.mutex.Lock()
	defer p.mutex.Unlock()
	source, now := p.peers[from.validator], time.Now()
	// A batch that arrives after its block is no replay.
	if source == nil || p.batches.isKnown(batch.Hash) {
		return false
	}
	if isReplay {
		source.auditedUntil = now.Add(auditDuration)
	}
	return now.Before(source.auditedUntil)
}

// describeBatch charges each transaction to the firm that signed it. Anyone can copy a transaction or
// name another firm, so a repeated, certified, expired or unauthorized one is charged to the firm of the
// batch's source. The caller does not hold the mutex.
func (p *Pool) describeBatch(batch *protocol.Batch, from origin) *heldBatch {
	count := len(batch.Transactions)
	held := &heldBatch{
		hash:         batch.Hash,
		byteCount:    len(batch.Encoded),
		origin:       from,
		firm:         unknownFirm,
		fingerprints: make([]uint64, count),
		keyHashes:    make([]uint64, 0, count),
	}
	isAudited := p.auditSource(batch, from)
	isUseless, isSeen := make([]bool, count), make(map[uint64]bool, count)
	for index := range batch.Transactions {
		transaction := &batch.Transactions[index]
		fingerprint := p.computeFingerprint(transaction.Encoded)
		held.fingerprints[index] = fingerprint
		for entry := range transaction.EntryCount() {
			held.keyHashes = append(held.keyHashes, p.hashKey(transaction.EntryKey(entry)))
		}
		isAuthorized := p.config.Ledger.IsAuthorized(transaction)
		if !isAuthorized {
			held.unauthorizedBytes += len(transaction.Encoded)
		}
		isUseless[index] = !isAuthorized || isSeen[fingerprint] || isAudited && p.hasAllEntries(transaction)
		isSeen[fingerprint] = true
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if source := p.peers[from.validator]; source != nil && from.route != routeRestart {
		held.firm = source.firm
	}
	for index := range batch.Transactions {
		transaction := &batch.Transactions[index]
		firm := transaction.Firm
		if isUseless[index] || transaction.Expiry <= p.ledgerTime || p.batches.fingerprintCounts[held.fingerprints[index]] > 0 {
			firm = held.firm
		}
		position := slices.IndexFunc(held.senders, func(sender firmBytes) bool { return sender.firm == firm })
		if position < 0 {
			position, held.senders = len(held.senders), append(held.senders, firmBytes{firm: firm})
		}
		held.senders[position].byteCount += len(transaction.Encoded)
	}
	return held
}
