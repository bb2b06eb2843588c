package ledger

import (
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Lengths of fields in the encodings of package protocol.
const (
	batchPrefixBytes    = 1  // the version
	transferFixedBytes  = 45 // a transfer without its reference
	operationFixedBytes = 19 // an operation without its payload
)

// preparedBatch is a batch with the work that does not depend on its block already done.
type preparedBatch struct {
	*protocol.Batch
	entries []preparedEntry
	// keyHashes is by entry, and accountHashes has both sides of each entry, with 0 for an operation.
	keyHashes, accountHashes []uint64
	prefetch                 atomic.Pointer[prefetch]
}

type preparedEntry struct {
	transaction *protocol.Transaction
	index       int32 // in the transaction
	// minAllowanceCost is that of the transaction. The copy saves execution a cache miss.
	minAllowanceCost int32
	content          contentRange // relative to the batch's encoding
	contentHash      protocol.Hash
	settledLeaf      protocol.Hash
	extension        *preparedExtension // nil for a plain transfer and for an operation
}

// preparedExtension has the checks of a transfer that is not plain.
type preparedExtension struct {
	original          *preparedOriginal // of a return
	hasValidApprovals bool              // of the first leg of a group
}

func (l *Ledger) prepareExtension(entry *preparedEntry) *preparedExtension {
	extension := new(preparedExtension)
	if kind := entry.getTransfer().Kind; kind == protocol.TransferReturn {
		extension.original = l.prepareOriginal(&entry.transaction.Attachments.Originals[entry.index])
	} else if kind == protocol.TransferLeg && entry.index == 0 {
		extension.hasValidApprovals = signature.VerifyApprovals(l.network, entry.transaction)
	}
	return extension
}

// isLeg reports whether the entry takes a position only together with the other entries of its transaction.
func (e *preparedEntry) isLeg() bool {
	return e.extension != nil && e.getTransfer().Kind == protocol.TransferLeg
}

// prefetch is the stored state that a batch's entries depend on, as of the block at height. Execution
// adds the later blocks from the memtables, and so reads no file.
type prefetch struct {
	height  uint64
	entries []prefetchedEntry
}

type prefetchedEntry struct {
	balances    [2]storedBalance // by side
	isDuplicate bool
}

func (e *preparedEntry) getKey() protocol.TransferKey { return e.transaction.EntryKey(int(e.index)) }

// getTransfer returns nil for an operation.
func (e *preparedEntry) getTransfer() *protocol.Transfer {
	if e.transaction.Operation != nil {
		return nil
	}
	return &e.transaction.Transfers[e.index]
}

// isEligible reports whether the entry is unexpired and authorized.
func (e *preparedEntry) isEligible(registry *Registry, timestamp protocol.Time) bool {
	return timestamp <= e.transaction.Expiry && registry.IsAuthorized(e.transaction) &&
		(e.transaction.Operation != nil || e.transaction.MayDebit(int(e.index)))
}

func (e *preparedEntry) hashLeaf(network protocol.Network, result protocol.Result) protocol.Hash {
	return protocol.HashEntry(network, e.transaction.DeriveEntrySalt(network, int(e.index)), e.contentHash, result)
}

// listEntries returns the entries of batch, without checksums and leaves.
func listEntries(network protocol.Network, batch *protocol.Batch) []preparedEntry {
	entryCount := 0
	for index := range batch.Transactions {
		entryCount += batch.Transactions[index].EntryCount()
	}
	entries := make([]preparedEntry, 0, entryCount)
	transactionEnd := batchPrefixBytes
	for transactionIndex := range batch.Transactions {
		transaction := &batch.Transactions[transactionIndex]
		transactionEnd += len(transaction.Encoded)
		first := len(entries)
		entries = entries[:first+transaction.EntryCount()]
		// The entries end where the signature starts.
		offset := transactionEnd - len(transaction.Signature)
		for index := transaction.EntryCount() - 1; index >= 0; index-- {
			entry := &entries[first+index]
			entry.transaction, entry.index = transaction, int32(index)
			entry.contentHash = transaction.HashEntryContent(network, index)
			switch transfer := entry.getTransfer(); {
			case transfer == nil:
				entry.content.length = uint16(operationFixedBytes + len(transaction.Operation.Payload))
			case transfer.Kind == protocol.TransferPlain:
				entry.content.length = uint16(transferFixedBytes + len(transfer.Reference))
			default:
				entry.content.length = uint16(len(codec.Encode((*protocol.ExtendedTransfer)(transfer))))
			}
			offset -= int(entry.content.length)
			entry.content.address = store.Address(offset)
		}
	}
	return entries
}

// warmTransfers is as hashTable.warmSlots, for the transfers, which each transaction allocates separately.
//
//go:noinline
func (b *preparedBatch) warmTransfers() (sum uint64) {
	for index := range b.Transactions {
		if transfers := b.Transactions[index].Transfers; len(transfers) > 0 {
			sum += uint64(transfers[0].ID[0]) + uint64(transfers[0].Amount)
		}
	}
	return sum
}

func (l *Ledger) prepareBatch(batch *protocol.Batch) *preparedBatch {
	prepared := &preparedBatch{Batch: batch, entries: listEntries(l.network, batch)}
	prepared.keyHashes, prepared.accountHashes = make([]uint64, len(prepared.entries)), make([]uint64, 2*len(prepared.entries))
	for index := range prepared.entries {
		entry := &prepared.entries[index]
		entry.content.checksum = store.ComputeChecksum(batch.Encoded[entry.content.address:][:entry.content.length])
		entry.minAllowanceCost = int32(entry.transaction.ComputeAllowanceCost(1))
		entry.settledLeaf = entry.hashLeaf(l.network, protocol.ResultSettled)
		prepared.keyHashes[index] = l.index.hashTransferKey(entry.getKey())
		if transfer := entry.getTransfer(); transfer != nil {
			prepared.accountHashes[2*index+sideDebit] = l.index.hashAccount(transfer.Debit)
			prepared.accountHashes[2*index+sideCredit] = l.index.hashAccount(transfer.Credit)
			if transfer.Kind != protocol.TransferPlain {
				entry.extension = l.prepareExtension(entry)
			}
		}
	}
	return prepared
}

// refreshPrefetch returns a prefetch of batch after which the memtables hold every block. It needs
// l.mutex for reading.
func (l *Ledger) refreshPrefetch(batch *preparedBatch) (*prefetch, error) {
	if current := batch.prefetch.Load(); current != nil && current.height >= l.previous.baseHeight {
		return current, nil
	}
	fresh := &prefetch{height: l.head.Header.Height, entries: make([]prefetchedEntry, len(batch.entries))}
	l.active.rowNumbers.warmSlots(batch.keyHashes)
	l.previous.rowNumbers.warmSlots(batch.keyHashes)
	l.index.runs[runsIDs].WarmFilters(batch.keyHashes)
	l.balanceCache.warmSlots(batch.accountHashes)
	for index := range batch.entries {
		entry, result := &batch.entries[index], &fresh.entries[index]
		var err error
		if _, result.isDuplicate, err = l.findRowNumber(batch.keyHashes[index], entry.getKey()); err != nil {
			return nil, err
		}
		if transfer := entry.getTransfer(); transfer != nil && !result.isDuplicate {
			for side, account := range [2]protocol.AccountID{transfer.Debit, transfer.Credit} {
				if result.balances[side], err = l.findBalance(account); err != nil {
					return nil, err
				}
			}
		}
	}
	batch.prefetch.Store(fresh)
	return fresh, nil
}
