// Package execution has the rules that turn a block's batches into entries, balances and hashes. It reads the applied
// ledger only through State, and writes nothing. docs/results.md describes the rules.
package execution

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Executor prepares batches and executes blocks of one network. It is safe for concurrent use.
type Executor struct {
	Hasher
	network     protocol.Network
	parameters  protocol.Parameters
	genesisSalt protocol.Hash
	// These limits are consensus rules, which tests reduce.
	firmPendingLimit           uint32
	releaseLimit, orderedLimit int
	queueLimits                queueLimits
	spareScratch               atomic.Pointer[scratch]
}

// NewExecutor returns an Executor for states whose tables use hasher.
func NewExecutor(network protocol.Network, genesis *protocol.Genesis, hasher Hasher) *Executor {
	return &Executor{
		Hasher: hasher, network: network, parameters: genesis.Parameters, genesisSalt: genesis.State.Salt,
		firmPendingLimit: protocol.MaxFirmReservations, releaseLimit: protocol.MaxLedgerEntries - protocol.MaxSettlements, queueLimits: defaultQueueLimits,
		orderedLimit: protocol.MaxOrderedPayments,
	}
}

// blockRun is one execution in progress.
type blockRun struct {
	*Executor
	*Execution
	*scratch
	*balanceWriter
	movements      movementQueue
	state          State
	head           *Head
	proposed       []*Batch
	partRows       [][]rowRange // by batch of proposed, and by its part
	skippedCount   int          // the entries of proposed that take no position
	parentRegistry *registry.Registry
	rules          *protocol.Rules // of this block
	ancestors      Overlay         // the uncommitted ones, newest first
	parentTable    *overlaidTable  // the state table after them
	work           *workMeter      // nil before the first operation
	err            error           // the first error of state
	// allowanceMeters has the transfers' and then the operations' of each firm, or nil for one that is not loaded.
	allowanceMeters []*allowanceMeter
	stateRows       rowWriter // for StateChanges
	// changedLimitAccounts are those whose credit limit the block has set.
	changedLimitAccounts []protocol.AccountID
}

// Execute executes a child of parent, or of state's head if parent is nil, and changes nothing. parent is the head's
// execution or descends from the head; otherwise the error is ErrStaleExecution.
func (e *Executor) Execute(state State, parent *Execution, timestamp protocol.Time, period uint32, batches []*Batch) (*Execution, error) {
	entryCount, byteCount, encoded := 0, 0, make([]*protocol.Batch, len(batches))
	for index, batch := range batches {
		encoded[index], entryCount, byteCount = batch.Batch, entryCount+len(batch.Entries), byteCount+len(batch.Encoded)
	}
	x := &blockRun{
		Execution: &Execution{
			Timestamp: timestamp, Period: period, ProposedManifest: listHashes(encoded), Batches: encoded, proposedEntryCount: entryCount, proposedBytes: byteCount,
			StateChanges: new(statetable.Changes),
		},
		Executor: e, scratch: e.takeScratch(entryCount), state: state, proposed: batches,
	}
	defer e.spareScratch.Store(x.scratch)
	x.balanceWriter = &balanceWriter{hasher: e.Hasher, changes: x.changeBuffer, timestamp: timestamp, maxFirmPending: e.firmPendingLimit, maxOrderedPayments: e.orderedLimit}
	x.movements.writer, x.stateRows.changes = x.balanceWriter, x.StateChanges
	if err := x.executeEntries(parent); err != nil {
		return nil, err
	}
	x.ListsUndecodableBatch = slices.ContainsFunc(encoded, func(batch *protocol.Batch) bool { return !batch.IsDecodableUnder(x.rules) })
	if x.rules.PrunesBatches {
		x.pruneBatches()
	}
	manifest := listHashes(x.Batches)
	x.Manifest, x.manifestHash = manifest, manifest.Hash(e.network)
	if !slices.Equal(manifest, x.ProposedManifest) {
		x.proposedManifestHash = x.ProposedManifest.Hash(e.network)
	}
	if epoch := e.parameters.GetEpoch(x.Height); x.Height == e.parameters.GetLastHeight(epoch) {
		x.Registry = x.Registry.AdvanceEpoch(e.network, epoch)
	}
	x.ChangesRegistry = x.Registry != x.parentRegistry
	x.EntryCount, x.EntriesRoot = uint32(len(x.leaves)), computeEntriesRoot(e.network, x.leaves)
	// Only members know the batch hashes, so an outsider cannot test a guess of the changes.
	prefix := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, x.Height), uint64(timestamp))
	prefix = binary.BigEndian.AppendUint16(prefix, uint16(len(manifest)))
	for index := range manifest {
		prefix = append(prefix, manifest[index][:]...)
	}
	x.StateHash = e.network.Digest("state", x.ParentStateHash[:], x.EntriesRoot[:], prefix, x.changes)
	return x.Execution, nil
}

// computeEntriesRoot is protocol.ComputeMerkleRoot on all cores.
func computeEntriesRoot(network protocol.Network, leaves []protocol.Hash) protocol.Hash {
	roots := make([]protocol.Hash, (len(leaves)+ChunkEntries-1)/ChunkEntries)
	_ = parallel.RunChunks(len(leaves), ChunkEntries, func(start, end int) error {
		roots[start/ChunkEntries] = protocol.ComputeMerkleRoot(network, leaves[start:end])
		return nil
	})
	return protocol.ComputeMerkleRoot(network, roots)
}

// attachParent sets the fields that follow from parent.
func (x *blockRun) attachParent(parent *Execution) error {
	head := x.head
	height, stateHash, timestamp, registry := head.Header.Height, head.Header.StateHash, head.Header.Timestamp, head.Registry
	if parent != nil {
		height, stateHash, timestamp, registry = parent.Height, parent.StateHash, parent.Timestamp, parent.Registry
	}
	baseStateHash := stateHash
	ancestor := parent
	for ; ancestor != nil && ancestor.Height > head.Header.Height; ancestor = ancestor.parent.Load() {
		x.ancestors, baseStateHash = append(x.ancestors, ancestor.getChanges()), ancestor.ParentStateHash
	}
	if ancestor != nil {
		// Its block may have been committed with a repeated execution, which leaves this one linked to all earlier ones.
		ancestor.ReleaseParent()
	}
	if baseStateHash != head.Header.StateHash {
		return fmt.Errorf("%w: parent has height %d, and the head %d", ErrStaleExecution, height, head.Header.Height)
	}
	if x.Timestamp <= timestamp {
		return fmt.Errorf("%w: timestamp %d does not exceed the parent's, %d", ErrInvalidBlock, x.Timestamp, timestamp)
	}
	x.parent.Store(parent)
	x.ParentStateHash, x.Height, x.Registry = stateHash, height+1, registry
	x.SnapshotHash, x.NextSnapshotHash = registry.SnapshotHash, registry.NextSnapshotHash
	x.Version, x.rules = registry.Version, registry.Version.Rules()
	x.RoundIntervalMillis = registry.GetRoundIntervalMillis(x.parameters.GetEpoch(x.Height))
	x.parentRegistry, x.parentTable, x.height = registry, &overlaidTable{stored: x.state, blocks: x.ancestors}, x.Height
	if x.rules.CommitsCheckpoints {
		var err error
		if x.CheckpointHash, err = x.state.GetCheckpointHash(x.Height, registry); err != nil {
			return err
		}
	}
	if x.rules.CommitsHistory {
		var err error
		if x.HistoryRoot, err = x.computeHistoryRoot(); err != nil {
			return err
		}
	}
	return x.Version.CheckSupported()
}

func (x *blockRun) computeHistoryRoot() (protocol.Hash, error) {
	frontier, err := x.state.GetHistory()
	for height := x.head.Header.Height + 1; height < x.Height && err == nil; height++ {
		var hash protocol.Hash
		hash, err = x.findBlockHash(height)
		frontier = frontier.AddBlock(x.network, hash)
	}
	return frontier.ComputeRoot(x.network), err
}

// isLate reports whether the block must have no entry, because no validator has checked that its timestamp is recent.
func (x *blockRun) isLate() bool {
	return x.rules.EmptiesLateBlocks && x.Period >= protocol.FirstEmptyPeriod
}

func (x *blockRun) executeEntries(parent *Execution) error {
	x.head = x.state.GetHead()
	if err := x.attachParent(parent); err != nil {
		return err
	}
	if x.isLate() && len(x.proposed) > 0 {
		return fmt.Errorf("%w: it has period %d and %d batches, expected none from period %d", ErrInvalidBlock, x.Period, len(x.proposed), protocol.FirstEmptyPeriod)
	}
	releases, err := x.endDueTransfers()
	if err != nil {
		return err
	}
	entryCount := len(releases) + x.proposedEntryCount
	x.leaves = slices.Grow(x.leaves, entryCount)
	// Clearing the memory of a large block takes as long as planning it.
	var allocations sync.WaitGroup
	allocations.Go(func() { x.Rows = make([]Row, 0, entryCount+x.countSignedEndings()) })
	allocations.Go(func() { x.Outcomes = make([]Outcome, 0, entryCount) })
	allocations.Go(func() {
		x.Keys = hashtable.New[protocol.TransferKey, uint64](entryCount + x.countSignedEndings())
		x.Keys.TouchMemory()
	})
	allocations.Go(func() {
		x.balances = hashtable.New[protocol.AccountID, protocol.Amount](2 * entryCount)
		x.balances.TouchMemory()
	})
	batches, err := x.planBatches()
	allocations.Wait()
	if err != nil {
		return err
	}
	x.appendLedgerEndings(releases)
	if err := x.executeParts(batches); err != nil {
		x.movements.drainQueue()
		return err
	}
	x.skippedCount = entryCount - len(x.leaves)
	x.movements.drainQueue()
	x.fillEntries(batches)
	if err := x.settleQueues(); err != nil {
		return err
	}
	x.storeAllowances()
	x.finishStateChanges()
	x.Balances = x.balances
	x.appendEndingRows()
	return x.err
}

func (x *blockRun) executePart(batches []plannedBatch, batchIndex, partIndex int) {
	batch, planned, firstRow := x.proposed[batchIndex], batches[batchIndex], len(x.Rows)
	part := batch.parts[partIndex]
	start := part.start
	enqueueUpTo := func(end int) {
		x.movements.enqueueRange(planRange{planned.plans[start:end], batch.AccountHashes[2*start : 2*end]})
		start = end
	}
	for entryIndex := part.start; entryIndex < part.end; entryIndex++ {
		entry, plan := &batch.Entries[entryIndex], &planned.plans[entryIndex]
		if !plan.isPlanned {
			enqueueUpTo(entryIndex)
			x.movements.drainQueue()
			x.executeOtherEntry(uint16(batchIndex), entryIndex, planned.states)
			continue
		}
		if x.Registry != x.parentRegistry {
			x.updatePlan(plan, entry, &planned.states[entryIndex])
		}
		x.claimPosition(entry, plan, batch.KeyHashes[entryIndex])
	}
	enqueueUpTo(part.end)
	x.partRows[batchIndex][partIndex] = rowRange{firstRow, len(x.Rows)}
}

// executeOtherEntry executes an entry that planEntry leaves out.
func (x *blockRun) executeOtherEntry(batchIndex uint16, entryIndex int, states []EntryState) {
	batch := x.proposed[batchIndex]
	entry, stored := &batch.Entries[entryIndex], &states[entryIndex]
	if meter := x.obtainAllowanceMeter(registry.GetAllowanceKey(entry.Transaction)); meter != nil && meter.isExhausted {
		return
	}
	if entry.isLeg() {
		if entry.Index == 0 {
			x.executeGroup(batchIndex, entryIndex, states)
		}
		return
	}
	if stored.IsDuplicate || !entry.isEligible(x.Registry, x.Timestamp) || !x.claimKey(batch.KeyHashes[entryIndex], entry.GetKey()) {
		return
	}
	rowIndex := x.appendRow(batchIndex, entry)
	switch transfer := entry.GetTransfer(); {
	case transfer == nil:
		x.Rows[rowIndex].IsProposal = entry.Transaction.Operation.Kind == protocol.OperationGovernance
		x.finishEntry(entry, rowIndex, KindOperation, x.executeOperation(entry.Transaction))
	case transfer.Kind == protocol.TransferReturn:
		x.finishEntry(entry, rowIndex, kindExtendedTransfer, x.executeReturn(entry, stored, &x.Rows[rowIndex]))
	case transfer.Kind == protocol.TransferMessage:
		kind, result := x.executeMessage(transfer, &x.Rows[rowIndex])
		x.finishEntry(entry, rowIndex, kind, result)
	default:
		x.finishEntry(entry, rowIndex, kindAgentTransfer, x.executeAgentTransfer(entry, stored, x.Rows[rowIndex]))
	}
}

// reserveEntry takes the next row and the next position, and writes neither.
func (x *blockRun) reserveEntry() (rowIndex, position uint32) {
	rowIndex, position = uint32(len(x.Rows)), uint32(len(x.leaves))
	x.Rows, x.Outcomes, x.leaves = slices.Grow(x.Rows, 1)[:rowIndex+1], x.Outcomes[:position+1], x.leaves[:position+1]
	return rowIndex, position
}

func newEntryRow(batchIndex uint16, entry *Entry, key protocol.TransferKey, position uint32) Row {
	return Row{BatchIndex: batchIndex, EntryRow: EntryRow{ID: key.ID, Firms: [2]protocol.FirmID{key.Firm}, Index: position, Content: entry.Content}}
}

// appendRow charges an entry that takes the next position, starts its row, and returns its index.
func (x *blockRun) appendRow(batchIndex uint16, entry *Entry) int {
	if meter := x.obtainAllowanceMeter(registry.GetAllowanceKey(entry.Transaction)); meter != nil {
		meter.chargeEntry(entry)
	}
	rowIndex, position := x.reserveEntry()
	x.Rows[rowIndex] = newEntryRow(batchIndex, entry, entry.GetKey(), position)
	return int(rowIndex)
}

// getLastPosition returns that of the entry in progress.
func (x *blockRun) getLastPosition() uint32 { return uint32(len(x.leaves) - 1) }

// finishEntry records the result of an entry whose row is started.
func (x *blockRun) finishEntry(entry *Entry, rowIndex int, kind rowKind, result protocol.Result) {
	row := &x.Rows[rowIndex]
	row.Kind, row.Result = kind, result
	x.Outcomes[row.Index] = Outcome{
		Key: row.GetKey(), Position: protocol.Position{Height: x.Height, Index: row.Index}, Result: result, ContentHash: entry.ContentHash,
	}
	x.leaves[row.Index] = entry.acceptedLeaf
	if result.IsRejection() || result == protocol.ResultQueued {
		x.leaves[row.Index] = entry.hashLeaf(x.network, result)
	}
}

// claimKey gives key the next row of this block, unless it has one.
func (x *blockRun) claimKey(hash uint64, key protocol.TransferKey) bool {
	rowIndex, isNew := x.Keys.EnsureValue(hash, key)
	if isNew {
		*rowIndex = uint64(len(x.Rows))
	}
	return isNew
}

// ChunkEntries is the work of one goroutine, about a millisecond. It is a power of two, so a chunk of leaves
// is a subtree of the entry tree.
const ChunkEntries = 2048
