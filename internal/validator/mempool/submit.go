package mempool

import (
	"bytes"
	"hash/crc32"
	"hash/maphash"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// computeFingerprint covers the signature, so a copy with another signature is another transaction. The seed
// is secret, and no signature check is skipped on the fingerprint alone.
func (p *Pool) computeFingerprint(encoded []byte) uint64 { return maphash.Bytes(p.hashSeed, encoded) }

func (p *Pool) hashKey(key protocol.TransferKey) uint64 { return maphash.Comparable(p.hashSeed, key) }

func (p *Pool) describeTransaction(body *protocol.Transaction) *dataplane.Transaction {
	key := body.EntryKey(0)
	transaction := &dataplane.Transaction{
		Entry:    dataplane.Entry{KeyHash: p.hashKey(key), Fingerprint: p.computeFingerprint(body.Encoded)},
		OwnerKey: crc32.ChecksumIEEE(key.ID[:]), Firm: body.Firm, IsOperation: body.Operation != nil,
		Expiry: body.Expiry, ByteCount: len(body.Encoded), Body: body,
	}
	transaction.FurtherKeyHashes = make([]uint64, 0, body.EntryCount()-1)
	for index := 1; index < body.EntryCount(); index++ {
		transaction.FurtherKeyHashes = append(transaction.FurtherKeyHashes, p.hashKey(body.EntryKey(index)))
	}
	return transaction
}

func (p *Pool) describeBatch(batch *protocol.Batch) *dataplane.Batch {
	described := &dataplane.Batch{Hash: batch.Hash, ByteCount: len(batch.Encoded), Entries: make([]dataplane.Entry, 0, len(batch.Transactions))}
	for index := range batch.Transactions {
		transaction := &batch.Transactions[index]
		described.AddTransaction(index, transaction.Firm, transaction.Operation != nil)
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

// CheckCapacity returns the refusal that SubmitAll would return for transfers of firm.
func (p *Pool) CheckCapacity(firm protocol.FirmID) error {
	allowances := p.config.Ledger.GetAllowances()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.checkAdmission(allowances, registry.AllowanceKey{Firm: firm})
}

// CheckDelivery returns dataplane.ErrCannotDeliver while clients should submit elsewhere.
func (p *Pool) CheckDelivery() error { return *p.deliveryErr.Load() }

// SubmitAll accepts and retains transactions whose signatures and keys the caller has checked. For each it returns
// nil, or dataplane.ErrFirmQuota, dataplane.ErrOverloaded or ErrClosed if it was not accepted. A transaction that is
// already pending is no error. Neither are other bytes without a new ID, up to maxRetryBytes.
func (p *Pool) SubmitAll(bodies []*protocol.Transaction) []error {
	transactions, errs := make([]*dataplane.Transaction, len(bodies)), make([]error, len(bodies))
	var keys []protocol.TransferKey
	for index, body := range bodies {
		transactions[index] = p.describeTransaction(body)
		for entry := range body.EntryCount() {
			keys = append(keys, body.EntryKey(entry))
		}
	}
	isUsed := p.config.Ledger.HasEntries(keys)
	allowances := p.config.Ledger.GetAllowances()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, transaction := range transactions {
		entryCount := transaction.Body.EntryCount()
		event := dataplane.TransactionSubmitted{Transaction: transaction, HasSuccessor: index+1 < len(transactions)}
		errs[index], isUsed = p.submitTransaction(allowances, event, isUsed[:entryCount]), isUsed[entryCount:]
	}
	return errs
}

// countNewEntries returns the number of IDs to which transaction can give a position, and no pending one does. It needs p.mutex.
func (p *Pool) countNewEntries(transaction *dataplane.Transaction, isUsed []bool) (count int) {
	for index := range isUsed {
		keyHash := transaction.KeyHash
		if index > 0 {
			keyHash = transaction.FurtherKeyHashes[index-1]
		}
		if !isUsed[index] && mayUseID(transaction.Body, index) && !p.core.IsPending(keyHash) {
			count++
		}
	}
	return count
}

// mayUseID reports whether an authorized transaction may give a position to its entry at index.
func mayUseID(transaction *protocol.Transaction, index int) bool {
	return transaction.Operation != nil || transaction.MayDebit(index)
}

// submitTransaction takes whether each of the transaction's IDs has a position. It needs p.mutex.
func (p *Pool) submitTransaction(allowances *execution.Allowances, event dataplane.TransactionSubmitted, isUsed []bool) error {
	transaction := event.Transaction
	if p.ctx.Err() != nil {
		return ErrClosed
	}
	if !slices.Contains(isUsed, false) {
		return nil
	}
	if !p.core.HasTransaction(transaction) {
		if err := p.admitTransaction(allowances, transaction, p.countNewEntries(transaction, isUsed)); err != nil {
			p.refusedCount++
			return err
		}
	}
	p.handleEvent(event)
	return nil
}

// FindPending reports for each of keys whether a submission or a held batch has an entry with it.
func (p *Pool) FindPending(keys ...protocol.TransferKey) []bool {
	results := make([]bool, len(keys))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, key := range keys {
		results[index] = p.core.IsPending(p.hashKey(key))
	}
	return results
}
