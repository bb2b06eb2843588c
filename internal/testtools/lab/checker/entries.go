package checker

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// entryReference says what clients were told is at one position.
type entryReference struct {
	// source is 0 for nothing, the index in Items plus 1, or the negated index in operations minus 1.
	source int32
	offset uint16
}

type balanceRead struct {
	account   protocol.AccountID
	balance   protocol.Amount
	height    uint32
	validator uint16
}

// payment is one entry of a block, as the replay needs it. It is zero for an operation.
type payment struct {
	debit, credit protocol.AccountID
	amount        protocol.Amount
	transfer      uint32
	recorded      *recordedEntry // replaces the other fields
}

// rebuiltBlock is a block's content according to its clients.
type rebuiltBlock struct {
	payments     []payment
	root         protocol.Hash
	unknownCount int
	// lacksLeaf is set if only a lost history had what a connector signed. The payments are still known.
	lacksLeaf bool
	err       error
}

// checkEntries rebuilds each block from the positions and results that clients got, and compares its
// Merkle root with the certified header. Equal roots prove that the block holds exactly those entries.
// It then replays them, to check each result and each balance that a client read.
func (c *Checker) checkEntries() {
	references := c.indexPositions()
	c.unanswered.sortRanges()
	identity := c.Plan.BuildIdentity(c.StartTime)
	slices.SortFunc(c.balances, func(a, b balanceRead) int { return cmp.Compare(a.height, b.height) })
	ledger := &replay{checker: c, changes: make(map[protocol.AccountID]protocol.Amount), reads: c.balances, settlementState: newSettlementState(), pendingState: newPendingState()}
	isReplayExact := true
	windowLength := 4 * runtime.GOMAXPROCS(0) // bounds the memory of a long run
	for first := 0; first < len(c.Chain); first += windowLength {
		window := make([]rebuiltBlock, min(windowLength, len(c.Chain)-first))
		parallel.Run(len(window), func(index int) {
			window[index] = c.rebuildBlock(c.Plan.Workload.NewBuilder(identity), references[first+index], c.Chain[first+index].Header.Timestamp)
		})
		for index, block := range window {
			height := uint32(first + index)
			switch {
			case block.err != nil:
				c.reportViolation(PromiseRunCompleted, "rebuild block %d: %v", height, block.err)
			case block.unknownCount > 0:
				c.reportUnknownEntries(height, block.unknownCount)
			case !block.lacksLeaf && block.root != c.Chain[height].Header.EntriesRoot:
				c.reportViolation(PromiseStablePosition, "the positions and results reported for block %d give root %s, but its header has %s", height, block.root, c.Chain[height].Header.EntriesRoot)
			}
			if isReplayExact = isReplayExact && block.err == nil && block.unknownCount == 0; isReplayExact {
				ledger.applyBlock(height, block.payments)
			}
		}
	}
}

// indexPositions returns the references of each verified block.
func (c *Checker) indexPositions() [][]entryReference {
	references := make([][]entryReference, len(c.Chain))
	for height := range references {
		references[height] = make([]entryReference, c.Chain[height].Header.EntryCount)
	}
	unverifiedHeight := uint32(0)
	assign := func(height, index uint32, reference entryReference) {
		switch {
		case int(height) >= len(references):
			unverifiedHeight = max(unverifiedHeight, height)
		case int(index) >= len(references[height]):
			c.reportViolation(PromiseStablePosition, "position (%d, %d) was reported, but that block has %d entries", height, index, len(references[height]))
		case references[height][index].source != 0:
			c.reportViolation(PromiseStablePosition, "position (%d, %d) was reported for two transfers", height, index)
		default:
			references[height][index] = reference
		}
	}
	for itemIndex, item := range c.Items {
		for offset, transfer := range c.Transfers[item.Index:][:item.TransferCount] {
			if transfer.Result != 0 {
				assign(transfer.Height, transfer.Index, entryReference{source: int32(itemIndex + 1), offset: uint16(offset)})
			}
		}
	}
	isAssigned := make(map[string]bool)
	for index, operation := range c.operations {
		if report := fmt.Sprint(sha256.Sum256(operation.Encoded), operation.EntryIndex, operation.Position, operation.Result); !isAssigned[report] {
			isAssigned[report] = true
			assign(uint32(operation.Position.Height), operation.Position.Index, entryReference{source: int32(-index - 1), offset: uint16(operation.EntryIndex)})
		}
	}
	if unverifiedHeight > 0 {
		c.reportViolation(PromiseVerifiableChain, "positions were reported up to height %d, but the chain verifies only to height %d", unverifiedHeight, len(c.Chain)-1)
	}
	return references
}

// rebuildBlock may run concurrently for different blocks.
func (c *Checker) rebuildBlock(builder *workload.Builder, references []entryReference, blockTime protocol.Time) (block rebuiltBlock) {
	network := c.Plan.Network
	leaves := make([]protocol.Hash, len(references))
	block.payments = make([]payment, len(references))
	var transaction *protocol.Transaction
	var source int32
	for index, reference := range references {
		var result protocol.Result
		switch {
		case reference.source == 0:
			block.unknownCount++
			continue
		case reference.source < 0:
			operation := c.operations[-reference.source-1]
			if ending := operation.LedgerEnding; ending != nil {
				// The replay reads each recorded entry from a transaction, and this one never expires.
				unsigned := &protocol.Transaction{Firm: ending.Debit.Firm(), Expiry: math.MaxInt64, Transfers: []protocol.Transfer{*ending}}
				block.payments[index].recorded = &recordedEntry{transaction: unsigned, result: operation.Result}
				salt := protocol.DeriveLedgerSalt(network, c.Plan.Genesis.State.Salt, operation.Position)
				leaves[index] = protocol.HashEntry(network, salt, protocol.HashTransfer(network, unsigned.Firm, ending), operation.Result)
				continue
			}
			if transaction, block.err = protocol.ParseTransaction(network, operation.Encoded); block.err != nil {
				return block
			}
			if result = operation.Result; transaction.Operation == nil {
				block.payments[index].recorded = &recordedEntry{transaction: transaction, index: operation.EntryIndex, result: result}
			}
		default:
			item := c.Items[reference.source-1]
			if signed := c.findSignedTransfer(item.Index+uint32(reference.offset), blockTime); signed != nil {
				transfer := builder.BuildTransfer(item, int(reference.offset))
				block.payments[index] = payment{debit: transfer.Debit, credit: transfer.Credit, amount: transfer.Amount, transfer: signed.Transfer}
				c.Transfers[signed.Transfer].Bytes = signed.Bytes
				leaves[index] = protocol.HashEntry(network, signed.Salt, signed.ContentHash, c.Transfers[signed.Transfer].Result)
				continue
			}
			if c.Plan.Scenario.Load.Client == scenario.ClientConnector && item.SuitsConnector() && !c.hasCompleteHistory(item) {
				block.lacksLeaf = true
			}
			if reference.source != source {
				if transaction, block.err = builder.BuildTransaction(item); block.err != nil {
					return block
				}
			}
			transferIndex, transfer := item.Index+uint32(reference.offset), &transaction.Transfers[reference.offset]
			block.payments[index] = payment{debit: transfer.Debit, credit: transfer.Credit, amount: transfer.Amount, transfer: transferIndex}
			c.Transfers[transferIndex].Bytes = uint16(min(len(transaction.Encoded)/len(transaction.Transfers), math.MaxUint16))
			result = c.Transfers[transferIndex].Result
		}
		source = reference.source
		leaves[index] = protocol.HashEntry(network, transaction.DeriveEntrySalt(network, int(reference.offset)), transaction.HashEntryContent(network, int(reference.offset)), result)
	}
	block.root = protocol.ComputeMerkleRoot(network, leaves)
	return block
}

// replay is a model ledger in which only the settlement agent creates and destroys money.
type replay struct {
	settlementState
	pendingState
	checker *Checker
	changes map[protocol.AccountID]protocol.Amount
	reads   []balanceRead // not yet compared, by height
}

func (r *replay) getBalance(account protocol.AccountID) protocol.Amount {
	return r.checker.Plan.Workload.GetInitialBalance(account) + r.changes[account]
}

func (r *replay) applyBlock(height uint32, payments []payment) {
	for index, payment := range payments {
		if payment.recorded != nil {
			r.applyRecorded(height, payments, index)
		}
		if payment.amount == 0 {
			continue
		}
		actual, expected, balance := r.checker.Transfers[payment.transfer].Result, protocol.ResultSettled, r.getBalance(payment.debit)
		if balance < payment.amount {
			expected = protocol.ResultInsufficientFunds
		}
		if actual != expected {
			r.checker.reportViolation(PromiseMoney, "transfer %d of %d from %s, which holds %d, is %s at height %d, expected %s", payment.transfer, payment.amount, payment.debit, balance, actual, height, expected)
		}
		if actual == protocol.ResultSettled {
			r.changes[payment.debit] -= payment.amount
			r.changes[payment.credit] += payment.amount
		}
	}
	r.checkPendingAfterBlock(height, payments)
	for ; len(r.reads) > 0 && r.reads[0].height == height; r.reads = r.reads[1:] {
		if read := r.reads[0]; read.balance != r.getBalance(read.account) {
			r.checker.reportViolation(PromiseMoney, "validator %d showed balance %d for %s at height %d, expected %d", read.validator, read.balance, read.account, height, r.getBalance(read.account))
		}
	}
}
