package mempool

import (
	"bytes"
	"hash/crc32"
	"hash/maphash"

	"github.com/dovetail-clearing/dovetail/internal/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// computeFingerprint covers the signature, so a copy with another signature is another transaction. The seed
// is secret, and no signature check is skipped on the fingerprint alone.
func (p *Pool) computeFingerprint(encoded []byte) uint64 { return maphash.Bytes(p.hashSeed, encoded) }

func (p *Pool) hashKey(key protocol.TransferKey) uint64 { return maphash.Comparable(p.hashSeed, key) }

func (p *Pool) describeTransaction(body *protocol.Transaction) *dataplane.Transaction {
	key := body.EntryKey(0)
	transaction := &dataplane.Transaction{
		Entry:   dataplane.Entry{KeyHash: p.hashKey(key), Fingerprint: p.computeFingerprint(body.Encoded)},
		LaneKey: crc32.ChecksumIEEE(key.ID[:]), Firm: body.Firm, IsOperation: body.Operation != nil,
		Expiry: body.Expiry, ByteCount: len(body.Encoded), Body: body,
	}
	for index := 1; index < body.EntryCount(); index++ {
		transaction.FurtherKeyHashes = append(transaction.FurtherKeyHashes, p.hashKey(body.EntryKey(index)))
	}
	return transaction
}

func (p *Pool) describeBatch(batch *protocol.Batch) *dataplane.Batch {
	described := &dataplane.Batch{Hash: batch.Hash, ByteCount: len(batch.Encoded), Entries: make([]dataplane.Entry, 0, len(batch.Transactions))}
	for index := range batch.Transactions {
		transaction := &batch.Transactions[index]
		fingerprint := p.computeFingerprint(transaction.Encoded)
		for entry := range transaction.EntryCount() {
			described.Entries = append(described.Entries, dataplane.Entry{KeyHash: p.hashKey(transaction.EntryKey(entry)), Fingerprint: fingerprint})
			fingerprint = 0
		}
	}
	return described
}

// parseForwardedTransaction is a dataplane.TransactionParser.
func (p *Pool) parseForwardedTransaction(encoded []byte) (*dataplane.Transaction, error) {
	body, err := protocol.ParseTransaction(p.network, bytes.Clone(encoded))
	if err != nil || !p.config.Ledger.Head().Registry.IsAuthorized(body) {
		return nil, err
	}
	return p.describeTransaction(body), nil
}

// CheckCapacity returns the refusal that Submit would return for transfers of firm.
func (p *Pool) CheckCapacity(firm protocol.FirmID) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.CheckAdmission(p.readClock(), firm, false)
}

// CheckDelivery returns dataplane.ErrCannotDeliver while clients should submit elsewhere.
func (p *Pool) CheckDelivery() error { return *p.deliveryErr.Load() }

// Submit accepts a transaction whose signature and key the caller has checked, and retains it. It returns
// dataplane.ErrFirmQuota, dataplane.ErrOverloaded or ErrClosed if it accepted nothing. A transaction that is
// already pending is no error.
func (p *Pool) Submit(body *protocol.Transaction) error {
	transaction := p.describeTransaction(body)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() != nil {
		return ErrClosed
	}
	if err := p.core.CheckAdmission(p.readClock(), body.Firm, transaction.IsOperation); err != nil && !p.core.HasTransaction(transaction) {
		p.refusedCount++
		return err
	}
	p.handleEvent(dataplane.TransactionSubmitted{Transaction: transaction})
	return nil
}

// IsPending reports whether a submission or a held batch has an entry with key.
func (p *Pool) IsPending(key protocol.TransferKey) bool {
	keyHash := p.hashKey(key)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.core.IsPending(keyHash)
}
