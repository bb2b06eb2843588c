package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Execution is the result of executing a block. It is immutable, except for SetBlockHash.
type Execution struct {
	Version                        protocol.Version
	Height                         uint64
	Timestamp                      protocol.Time
	Manifest                       protocol.Manifest
	EntryCount                     uint32
	EntriesRoot, StateHash         protocol.Hash
	SnapshotHash, NextSnapshotHash protocol.Hash
	CheckpointHash                 protocol.Hash
	Registry                       *Registry // after the block

	manifestHash    protocol.Hash
	parentStateHash protocol.Hash
	changesRegistry bool
	blockHash       atomic.Pointer[protocol.Hash]
	parent          *Execution // guarded by Ledger.mutex; cleared on commit, so that history is not retained
	batches         []*preparedBatch
	rows            []executedRow
	outcomes        []Outcome
	keys            keyTable // to the index in rows
	balances        balanceTable
}

// executedRow is an entry row whose address is still relative to the payload of its batch.
type executedRow struct {
	entryRow
	batchIndex uint16
	isProposal bool
	accounts   [2]protocol.AccountID // by side
}

// executionBytesPerEntry is the memory of an entry in an Execution and in its decoded, prepared batch.
const executionBytesPerEntry = 704

// EstimateBytes returns about how much memory e keeps reachable, with its batches and without its parent.
func (e *Execution) EstimateBytes() (byteCount int) {
	for _, batch := range e.batches {
		byteCount += len(batch.Encoded) + len(batch.entries)*executionBytesPerEntry
	}
	return byteCount
}

func (e *Execution) getChanges() blockChanges { return blockChanges{&e.keys, &e.balances} }

// FillHeader sets Version, Height, Timestamp, ManifestHash, EntryCount, EntriesRoot, StateHash, CheckpointHash
// and the snapshot hashes.
func (e *Execution) FillHeader(header *protocol.Header) {
	header.Version, header.Height, header.Timestamp, header.ManifestHash = e.Version, e.Height, e.Timestamp, e.manifestHash
	header.EntryCount, header.EntriesRoot, header.StateHash = e.EntryCount, e.EntriesRoot, e.StateHash
	header.SnapshotHash, header.NextSnapshotHash = e.SnapshotHash, e.NextSnapshotHash
	header.CheckpointHash = e.CheckpointHash
}

// CheckHeader returns ErrInvalidBlock if header differs in a field that FillHeader sets.
func (e *Execution) CheckHeader(header *protocol.Header) error {
	for _, field := range []struct {
		name             string
		actual, expected any
	}{
		{"version", header.Version, e.Version},
		{"height", header.Height, e.Height},
		{"timestamp_ms", header.Timestamp, e.Timestamp},
		{"manifest_hash", header.ManifestHash, e.manifestHash},
		{"entry_count", header.EntryCount, e.EntryCount},
		{"entries_root", header.EntriesRoot, e.EntriesRoot},
		{"state_hash", header.StateHash, e.StateHash},
		{"snapshot_hash", header.SnapshotHash, e.SnapshotHash},
		{"next_snapshot_hash", header.NextSnapshotHash, e.NextSnapshotHash},
		{"checkpoint_hash", header.CheckpointHash, e.CheckpointHash},
	} {
		if field.actual != field.expected {
			return fmt.Errorf("%w: header %d has %s %v, but execution gives %v", ErrInvalidBlock, header.Height, field.name, field.actual, field.expected)
		}
	}
	return nil
}

// Execute executes a child of parent, or of the head if parent is nil, and changes nothing. parent is the
// head's execution or descends from the head; otherwise the error is ErrStaleExecution. The other errors
// are *MissingBatchesError, ErrInvalidBlock, protocol.ErrUnsupportedVersion and storage failures.
func (l *Ledger) Execute(parent *Execution, timestamp protocol.Time, manifest protocol.Manifest) (*Execution, error) {
	batches, err := l.collectBatches(manifest, l.getChildLimits(parent))
	if err != nil {
		return nil, err
	}
	registry := l.Head().Registry
	if parent != nil {
		registry = parent.Registry
	}
	if registry.Version.Rules().CommitsCheckpoints {
		if err := l.waitForChangeMigration(); err != nil {
			return nil, err
		}
	}
	return l.executeBatches(parent, timestamp, batches)
}

// executor holds the state of one execution in progress, which holds Ledger.mutex for reading.
type executor struct {
	*Execution
	ledger         *Ledger
	parentRegistry *Registry
	rules          *protocol.Rules // of this block
	ancestors      overlay         // the uncommitted ones, newest first
	leaves         []protocol.Hash
	changes        []byte     // the input of the state hash
	work           *workMeter // nil before the first operation
	err            error      // the first storage error
	// allowanceMeters has the transfers' and then the operations' of each firm, or nil for one that is not loaded.
	allowanceMeters []*allowanceMeter
}

func (l *Ledger) executeBatches(parent *Execution, timestamp protocol.Time, batches []*preparedBatch) (*Execution, error) {
	entryCount := 0
	manifest := make(protocol.Manifest, len(batches))
	for index, batch := range batches {
		manifest[index], entryCount = batch.Hash, entryCount+len(batch.entries)
	}
	x := &executor{
		Execution: &Execution{
			Timestamp: timestamp, Manifest: manifest, manifestHash: manifest.Hash(l.network), batches: batches,
			rows:     make([]executedRow, 0, entryCount),
			outcomes: make([]Outcome, 0, entryCount),
			keys:     newHashTable[protocol.TransferKey, uint64](entryCount),
			balances: newHashTable[protocol.AccountID, protocol.Amount](entryCount),
		},
		ledger:  l,
		leaves:  make([]protocol.Hash, 0, entryCount),
		changes: make([]byte, 0, entryCount*2*balanceChangeBytes),
	}
	if err := x.executeEntries(parent); err != nil {
		return nil, err
	}
	if epoch := l.genesis.Parameters.GetEpoch(x.Height); x.Height == l.genesis.Parameters.GetLastHeight(epoch) {
		x.Registry = x.Registry.advanceEpoch(l.network, epoch)
	}
	x.changesRegistry = x.Registry != x.parentRegistry
	x.EntryCount, x.EntriesRoot = uint32(len(x.leaves)), computeEntriesRoot(l.network, x.leaves)
	// Only members know the batch hashes, so an outsider cannot test a guess of the changes.
	prefix := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, x.Height), uint64(timestamp))
	prefix = binary.BigEndian.AppendUint16(prefix, uint16(len(manifest)))
	for index := range manifest {
		prefix = append(prefix, manifest[index][:]...)
	}
	x.StateHash = l.network.Digest("state", x.parentStateHash[:], x.EntriesRoot[:], prefix, x.changes)
	return x.Execution, nil
}

// computeEntriesRoot is protocol.ComputeMerkleRoot on all cores.
func computeEntriesRoot(network protocol.Network, leaves []protocol.Hash) protocol.Hash {
	roots := make([]protocol.Hash, (len(leaves)+chunkEntries-1)/chunkEntries)
	_ = runInParallel(len(leaves), chunkEntries, func(start, end int) error {
		roots[start/chunkEntries] = protocol.ComputeMerkleRoot(network, leaves[start:end])
		return nil
	})
	return protocol.ComputeMerkleRoot(network, roots)
}

// attachParent sets the fields that follow from parent.
func (x *executor) attachParent(parent *Execution) error {
	head := x.ledger.head
	height, stateHash, timestamp, registry := head.Header.Height, head.Header.StateHash, head.Header.Timestamp, head.Registry
	if parent != nil {
		height, stateHash, timestamp, registry = parent.Height, parent.StateHash, parent.Timestamp, parent.Registry
	}
	baseStateHash := stateHash
	for ancestor := parent; ancestor != nil && ancestor.Height > head.Header.Height; ancestor = ancestor.parent {
		x.ancestors, baseStateHash = append(x.ancestors, ancestor.getChanges()), ancestor.parentStateHash
	}
	if baseStateHash != head.Header.StateHash {
		return fmt.Errorf("%w: parent has height %d, and the head %d", ErrStaleExecution, height, head.Header.Height)
	}
	if x.Timestamp <= timestamp {
		return fmt.Errorf("%w: timestamp %d does not exceed the parent's, %d", ErrInvalidBlock, x.Timestamp, timestamp)
	}
	x.parent, x.parentStateHash, x.Height, x.Registry = parent, stateHash, height+1, registry
	x.SnapshotHash, x.NextSnapshotHash = registry.SnapshotHash, registry.NextSnapshotHash
	x.Version, x.rules = registry.Version, registry.Version.Rules()
	if x.parentRegistry = registry; x.rules.CommitsCheckpoints {
		checkpoint, err := x.ledger.findCheckpoint(x.Height, registry)
		if err != nil {
			return err
		}
		x.CheckpointHash = checkpoint.Hash(x.ledger.network)
	}
	return x.Version.CheckSupported()
}

func (x *executor) executeEntries(parent *Execution) error {
	x.ledger.mutex.RLock()
	defer x.ledger.mutex.RUnlock()
	if err := x.attachParent(parent); err != nil {
		return err
	}
	states, err := x.resolveBatches()
	if err != nil {
		return err
	}
	for batchIndex, state := range states {
		x.executeBatch(uint16(batchIndex), state)
	}
	x.storeAllowances()
	return x.err
}

// resolveBatches returns the state of each batch's entries after the parent block. This is most of an
// execution's memory reads, and all of its file reads, so it uses all cores.
func (x *executor) resolveBatches() ([][]prefetchedEntry, error) {
	states := make([][]prefetchedEntry, len(x.batches))
	return states, runInParallel(len(x.batches), 1, func(index, _ int) error {
		prefetched, err := x.ledger.refreshPrefetch(x.batches[index])
		if err == nil {
			states[index] = slices.Concat(x.ancestors, x.ledger.listMemtablesAfter(prefetched.height)).applyTo(x.batches[index], prefetched.entries)
		}
		return err
	})
}

func (x *executor) executeBatch(batchIndex uint16, state []prefetchedEntry) {
	batch := x.batches[batchIndex]
	batch.warmTransfers()
	overlay{x.getChanges()}.warmSlots(batch)
	for entryIndex := range batch.entries {
		entry, stored := &batch.entries[entryIndex], &state[entryIndex]
		if meter := x.obtainAllowanceMeter(entry.transaction); meter != nil && meter.isExhausted {
			continue
		}
		if entry.isLeg() {
			if entry.index == 0 {
				x.executeGroup(batchIndex, entryIndex, state)
			}
			continue
		}
		if stored.isDuplicate || !entry.isEligible(x.Registry, x.Timestamp) || !x.claimKey(batch.keyHashes[entryIndex], entry.getKey()) {
			continue
		}
		rowIndex := x.appendRow(batchIndex, entry)
		switch transfer := entry.getTransfer(); {
		case transfer == nil:
			x.rows[rowIndex].isProposal = entry.transaction.Operation.Kind == protocol.OperationGovernance
			x.finishEntry(entry, rowIndex, kindOperation, x.executeOperation(entry.transaction))
		case transfer.Kind == protocol.TransferPlain:
			x.finishEntry(entry, rowIndex, kindTransfer, x.executeTransfer(transfer, stored, &x.rows[rowIndex]))
		case transfer.Kind == protocol.TransferReturn:
			x.finishEntry(entry, rowIndex, kindExtendedTransfer, x.executeReturn(entry, stored, &x.rows[rowIndex]))
		default:
			x.finishEntry(entry, rowIndex, kindAgentTransfer, x.executeAgentTransfer(entry, stored, x.rows[rowIndex]))
		}
	}
}

// appendRow charges an entry that takes the next position, starts its row, and returns its index.
func (x *executor) appendRow(batchIndex uint16, entry *preparedEntry) int {
	if meter := x.obtainAllowanceMeter(entry.transaction); meter != nil {
		meter.chargeEntry(entry)
	}
	key := entry.getKey()
	x.rows = append(x.rows, executedRow{batchIndex: batchIndex, entryRow: entryRow{
		id: key.ID, firms: [2]protocol.FirmID{key.Firm}, index: uint32(len(x.leaves)), content: entry.content,
	}})
	return len(x.rows) - 1
}

// finishEntry records the result of the entry whose row appendRow started.
func (x *executor) finishEntry(entry *preparedEntry, rowIndex int, kind rowKind, result protocol.Result) {
	row := &x.rows[rowIndex]
	row.kind, row.result = kind, result
	x.outcomes = append(x.outcomes, Outcome{
		Key: row.getKey(), Position: protocol.Position{Height: x.Height, Index: row.index}, Result: result, ContentHash: entry.contentHash,
	})
	if result == protocol.ResultSettled {
		x.leaves = append(x.leaves, entry.settledLeaf)
	} else {
		x.leaves = append(x.leaves, entry.hashLeaf(x.ledger.network, result))
	}
}

// claimKey gives key the next row of this block, unless it has one.
func (x *executor) claimKey(hash uint64, key protocol.TransferKey) bool {
	rowIndex, isNew := x.keys.ensureValue(hash, key)
	if isNew {
		*rowIndex = uint64(len(x.rows))
	}
	return isNew
}

// getBalance returns the current balance of account. stored is its state after the parent block.
func (x *executor) getBalance(account protocol.AccountID, accounts *protocol.AccountRange, stored storedBalance) protocol.Amount {
	if balance, exists := x.balances.findValue(x.ledger.index.hashAccount(account), account); exists {
		return balance
	}
	return stored.resolve(accounts)
}

// Tags of the elements of executor.changes.
const (
	changeBalance = iota + 1
	changeOperation
)

const balanceChangeBytes = 17

func (x *executor) setBalance(account protocol.AccountID, balance protocol.Amount) {
	x.balances.setValue(x.ledger.index.hashAccount(account), account, balance)
	x.changes = binary.BigEndian.AppendUint64(append(x.changes, changeBalance), uint64(account))
	x.changes = binary.BigEndian.AppendUint64(x.changes, uint64(balance))
}

// canDebit reports whether balance-amount is at least -creditLimit. amount is positive and creditLimit
// is not negative, so their difference cannot overflow.
func canDebit(balance, amount, creditLimit protocol.Amount) bool {
	return balance >= amount-creditLimit
}

func canCredit(balance, amount protocol.Amount) bool { return balance <= math.MaxInt64-amount }

// findTransferRanges returns the ranges of the transfer's accounts by side, after the checks that need no balance.
func (x *executor) findTransferRanges(transfer *protocol.Transfer) (ranges [2]*protocol.AccountRange, result protocol.Result) {
	registry := x.Registry
	debit, credit := registry.FindOpenAccountRange(transfer.Debit), registry.FindOpenAccountRange(transfer.Credit)
	switch {
	case debit == nil:
		return ranges, protocol.ResultUnknownDebitAccount
	case credit == nil:
		return ranges, protocol.ResultUnknownCreditAccount
	case !registry.Firms[transfer.Debit.Firm()].canTransfer() || !registry.Firms[transfer.Credit.Firm()].canTransfer():
		return ranges, protocol.ResultFirmSuspended
	case debit.Currency != transfer.Currency || credit.Currency != transfer.Currency:
		return ranges, protocol.ResultCurrencyMismatch
	}
	return [2]*protocol.AccountRange{debit, credit}, protocol.ResultSettled
}

// checkBalances checks the balances, by side, that the transfer finds.
func (x *executor) checkBalances(transfer *protocol.Transfer, debit *protocol.AccountRange, balances [2]protocol.Amount) protocol.Result {
	if !canDebit(balances[sideDebit], transfer.Amount, x.Registry.getCreditLimit(transfer.Debit, debit)) {
		return protocol.ResultInsufficientFunds
	}
	if !canCredit(balances[sideCredit], transfer.Amount) {
		return protocol.ResultBalanceOverflow
	}
	return protocol.ResultSettled
}

func (x *executor) executeTransfer(transfer *protocol.Transfer, stored *prefetchedEntry, row *executedRow) protocol.Result {
	ranges, result := x.findTransferRanges(transfer)
	if result != protocol.ResultSettled {
		return result
	}
	debitBalance := x.getBalance(transfer.Debit, ranges[sideDebit], stored.balances[sideDebit])
	creditBalance := x.getBalance(transfer.Credit, ranges[sideCredit], stored.balances[sideCredit])
	if result := x.checkBalances(transfer, ranges[sideDebit], [2]protocol.Amount{debitBalance, creditBalance}); result != protocol.ResultSettled {
		return result
	}
	row.accounts = [2]protocol.AccountID{transfer.Debit, transfer.Credit}
	row.firms[sideCredit] = transfer.Credit.Firm()
	row.balances = [2]protocol.Amount{debitBalance - transfer.Amount, creditBalance + transfer.Amount}
	x.setBalance(transfer.Debit, row.balances[sideDebit])
	x.setBalance(transfer.Credit, row.balances[sideCredit])
	return protocol.ResultSettled
}

func (f *Firm) canTransfer() bool { return !f.IsSuspended && !f.IsRemoved }
