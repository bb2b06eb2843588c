package execution

import (
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Lengths of fields in the encodings of package protocol.
const (
	batchPrefixBytes    = 1  // the version
	TransferFixedBytes  = 45 // a transfer without its reference
	OperationFixedBytes = 19 // an operation without its payload
)

// Batch is a batch with the work that does not depend on its block already done.
type Batch struct {
	*protocol.Batch
	Entries []Entry
	// KeyHashes is by entry, and AccountHashes has both sides of each entry, with 0 for an operation.
	KeyHashes, AccountHashes []uint64
	// signedEndingCount is the number of its posts, voids and cancellations.
	signedEndingCount int
	parts             []batchPart
	Prefetch          atomic.Pointer[Prefetch]
}

// Entry is a transfer or an operation of a Batch.
type Entry struct {
	Transaction *protocol.Transaction
	Index       int32 // in the transaction
	// minAllowanceCost is that of the transaction, and allowanceCost that of the entry. The copies save execution a cache miss.
	minAllowanceCost, allowanceCost int16
	Content                         ContentRange // relative to the batch's encoding
	ContentHash                     protocol.Hash
	acceptedLeaf                    protocol.Hash      // for the result of getAcceptedResult
	extension                       *preparedExtension // nil for a plain transfer and for an operation
}

// preparedExtension has the checks of a transfer that is not plain.
type preparedExtension struct {
	original          *preparedOriginal // of a return
	hasValidApprovals bool              // of the first leg of a group
	hashLock          *protocol.Hash    // that the preimage of a post opens
}

func (e *Executor) prepareExtension(entry *Entry, findBlockHash BlockHashFinder) *preparedExtension {
	extension := new(preparedExtension)
	if kind := entry.GetTransfer().Kind; kind == protocol.TransferReturn {
		extension.original = e.prepareOriginal(&entry.Transaction.Attachments.Originals[entry.Index], findBlockHash)
	} else if kind == protocol.TransferLeg && entry.Index == 0 {
		extension.hasValidApprovals = signature.VerifyApprovals(e.network, entry.Transaction)
	}
	if preimage := entry.GetTransfer().Preimage; preimage != nil {
		extension.hashLock = new(protocol.ComputeHashLock(*preimage))
	}
	return extension
}

// getAcceptedResult returns the usual result of a transfer of kind.
func getAcceptedResult(kind protocol.TransferKind) protocol.Result {
	switch kind {
	case protocol.TransferReservation:
		return protocol.ResultReserved
	case protocol.TransferVoid:
		return protocol.ResultVoided
	case protocol.TransferCancellation:
		return protocol.ResultCancelled
	case protocol.TransferMessage:
		return protocol.ResultDelivered
	default:
		return protocol.ResultSettled
	}
}

// isLeg reports whether the entry takes a position only together with the other entries of its transaction.
func (e *Entry) isLeg() bool {
	return e.extension != nil && e.GetTransfer().Kind == protocol.TransferLeg
}

// Prefetch is the stored state that a batch's entries depend on, as of the block at height. Execution
// adds the later blocks from the memtables, and so reads no file.
type Prefetch struct {
	Height  uint64
	Entries []EntryState
}

// GetKey returns the firm and ID under which the entry takes a position.
func (e *Entry) GetKey() protocol.TransferKey { return e.Transaction.EntryKey(int(e.Index)) }

// GetTransfer returns nil for an operation.
func (e *Entry) GetTransfer() *protocol.Transfer {
	if e.Transaction.Operation != nil {
		return nil
	}
	return &e.Transaction.Transfers[e.Index]
}

// isEligible reports whether the entry is unexpired and authorized.
func (e *Entry) isEligible(registry *registry.Registry, timestamp protocol.Time) bool {
	return timestamp <= e.Transaction.Expiry && registry.IsAuthorized(e.Transaction) &&
		(e.Transaction.Operation != nil || e.Transaction.MayDebit(int(e.Index)))
}

func (e *Entry) hashLeaf(network protocol.Network, result protocol.Result) protocol.Hash {
	return protocol.HashEntry(network, e.Transaction.DeriveEntrySalt(network, int(e.Index)), e.ContentHash, result)
}

// ListEntries returns the entries of batch, without checksums and leaves.
func ListEntries(network protocol.Network, batch *protocol.Batch) []Entry {
	entryCount := 0
	for index := range batch.Transactions {
		entryCount += batch.Transactions[index].EntryCount()
	}
	entries := make([]Entry, 0, entryCount)
	transactionEnd := batchPrefixBytes
	var buffer []byte
	for transactionIndex := range batch.Transactions {
		transaction := &batch.Transactions[transactionIndex]
		transactionEnd += len(transaction.Encoded)
		first := len(entries)
		entries = entries[:first+transaction.EntryCount()]
		// The entries end where the signature starts.
		offset := transactionEnd - len(transaction.Signature)
		for index := transaction.EntryCount() - 1; index >= 0; index-- {
			entry := &entries[first+index]
			entry.Transaction, entry.Index = transaction, int32(index)
			entry.ContentHash = transaction.HashEntryContent(network, index)
			switch transfer := entry.GetTransfer(); {
			case transfer == nil:
				entry.Content.Length = uint16(OperationFixedBytes + len(transaction.Operation.Payload))
			case transfer.Kind == protocol.TransferPlain:
				entry.Content.Length = uint16(TransferFixedBytes + len(transfer.Reference))
			default:
				buffer = codec.Append(buffer[:0], (*protocol.ExtendedTransfer)(transfer))
				entry.Content.Length = uint16(len(buffer))
			}
			offset -= int(entry.Content.Length)
			entry.Content.Address = store.Address(offset)
		}
	}
	return entries
}

// warmTransfers is as hashtable.Table.WarmSlots, for the transfers, which each transaction allocates separately.
//
//go:noinline
func (b *Batch) warmTransfers() (sum uint64) {
	for index := range b.Transactions {
		if transfers := b.Transactions[index].Transfers; len(transfers) > 0 {
			sum += uint64(transfers[0].ID[0]) + uint64(transfers[0].Amount)
		}
	}
	return sum
}

// PrepareBatch does the work on batch that does not depend on its block.
func (e *Executor) PrepareBatch(batch *protocol.Batch, findBlockHash BlockHashFinder) *Batch {
	prepared := &Batch{Batch: batch, Entries: ListEntries(e.network, batch), parts: splitBatch(batch)}
	prepared.KeyHashes, prepared.AccountHashes = make([]uint64, len(prepared.Entries)), make([]uint64, 2*len(prepared.Entries))
	for index := range prepared.Entries {
		entry := &prepared.Entries[index]
		entry.Content.Checksum = store.ComputeChecksum(batch.Encoded[entry.Content.Address:][:entry.Content.Length])
		entry.minAllowanceCost, entry.allowanceCost = int16(entry.Transaction.ComputeAllowanceCost(1)), int16(entry.Transaction.GetKind().GetAllowanceCost())
		acceptedResult := protocol.ResultSettled
		prepared.KeyHashes[index] = e.HashTransferKey(entry.GetKey())
		if transfer := entry.GetTransfer(); transfer != nil {
			prepared.AccountHashes[2*index+SideDebit] = e.HashAccount(transfer.Debit)
			prepared.AccountHashes[2*index+SideCredit] = e.HashAccount(transfer.Credit)
			if transfer.Kind != protocol.TransferPlain {
				entry.extension, acceptedResult = e.prepareExtension(entry, findBlockHash), getAcceptedResult(transfer.Kind)
			}
			if transfer.Kind.IsSignedEnding() {
				prepared.signedEndingCount++
			}
		}
		entry.acceptedLeaf = entry.hashLeaf(e.network, acceptedResult)
	}
	return prepared
}

// HasNewEntry reports whether an entry would take a position in a child of the head with timestamp.
func (b *Batch) HasNewEntry(state State, timestamp protocol.Time) bool {
	stored, later, err := state.ReadEntries(b)
	if err != nil {
		return false
	}
	head := state.GetHead()
	isUsed := func(index int) bool {
		return stored[index].IsDuplicate || later.hasKey(b.KeyHashes[index], b.Entries[index].GetKey())
	}
	for index := range b.Entries {
		entry := &b.Entries[index]
		if entry.isLeg() {
			if entry.Index == 0 && b.isGroupEligible(index, head.Registry, timestamp, isUsed) {
				return true
			}
		} else if entry.isEligible(head.Registry, timestamp) && !isUsed(index) {
			return true
		}
	}
	return false
}
