package execution

import (
	"cmp"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// AllowanceStage is a point at which an allowance is enforced. Its value is the number of full blocks by which a
// firm's use must exceed the burst, so what one stage has accepted passes the next. See journal/decisions/allowances.md.
type AllowanceStage int64

// The stages, in the order of a transaction's path. StageExecution is a consensus rule.
const (
	StageSubmission AllowanceStage = iota
	StageBatching
	StageProposal
	StageExecution
)

// milliTransfers is the scale of a bucket, in which a rate a second times milliseconds is exact.
const milliTransfers = 1000

// AllowanceState is a bucket at one ledger time. The zero value refuses nothing.
type AllowanceState struct {
	protocol.Allowance
	used int64 // in milliTransfers
	time protocol.Time
	// blockEntryCount is the most entries that one block can have, or Rules.MinAllowanceMargin.
	blockEntryCount int64
}

// computeRefill returns how much of used has been refilled after elapsed.
func (s AllowanceState) computeRefill(used int64, elapsed protocol.Time) int64 {
	rate := int64(s.TransfersPerSecond)
	if rate == 0 || int64(elapsed) > used/rate {
		return used
	}
	return rate * int64(max(elapsed, 0))
}

// computeExcess returns the use beyond the threshold of stage.
func (s AllowanceState) computeExcess(stage AllowanceStage) int64 {
	return s.used - (int64(s.Burst)+int64(stage)*s.blockEntryCount)*milliTransfers
}

// IsExhausted reports whether stage refuses the bucket's transactions.
func (s AllowanceState) IsExhausted(stage AllowanceStage) bool {
	return s.TransfersPerSecond > 0 && s.computeExcess(stage) >= 0
}

// ComputeDelay returns the ledger time after which an exhausted bucket passes StageSubmission.
func (s AllowanceState) ComputeDelay() time.Duration {
	return time.Duration(s.computeExcess(StageSubmission)/int64(s.TransfersPerSecond)+1) * time.Millisecond
}

// CountRemaining returns the transfers that are left of the burst. It is negative for an overdrawn bucket.
func (s AllowanceState) CountRemaining() int64 {
	return -s.computeExcess(StageSubmission) / milliTransfers
}

// WithCost returns s after a charge of cost transfers.
func (s AllowanceState) WithCost(cost int) AllowanceState {
	s.used += int64(cost) * milliTransfers
	return s
}

// WithUseOf returns s with at least the use that remains of an earlier state of its bucket.
func (s AllowanceState) WithUseOf(earlier AllowanceState) AllowanceState {
	s.used = max(s.used, earlier.used-s.computeRefill(earlier.used, s.time-earlier.time))
	return s
}

// allowanceCounters are a bucket's stored state: its total charge, its total refill, and the time of both.
type allowanceCounters struct{ charged, refilled, time protocol.Amount }

// loadAllowance returns a bucket at timestamp, for the block at height that follows registry.
func (e *Executor) loadAllowance(key registry.AllowanceKey, registry *registry.Registry, height uint64, timestamp protocol.Time,
	readCounter func(Counter) protocol.Amount,
) (AllowanceState, allowanceCounters) {
	epoch := e.parameters.GetEpoch(height)
	marginEntries := max(registry.GetMaxEntries(epoch), registry.Schedule.GetVersion(epoch).Rules().MinAllowanceMargin)
	state := AllowanceState{
		Allowance: registry.GetAllowance(key), time: timestamp,
		blockEntryCount: int64(min(marginEntries, int(registry.GetBlockLimits(epoch).Bytes)/TransferFixedBytes)),
	}
	counters := allowanceCounters{charged: readCounter(getAllowanceCounter(key, counterCharged)), time: protocol.Amount(timestamp)}
	if counters.charged > 0 {
		counters.refilled = readCounter(getAllowanceCounter(key, counterRefilled))
		elapsed := timestamp - protocol.Time(readCounter(getAllowanceCounter(key, counterTime)))
		counters.refilled += protocol.Amount(state.computeRefill(int64(counters.charged-counters.refilled), elapsed))
	}
	state.used = int64(counters.charged - counters.refilled)
	return state, counters
}

// Allowances are the buckets of all firms at one head.
type Allowances struct {
	Head                  *Head
	transfers, operations []AllowanceState // by firm
}

// Get returns the zero value for an unknown firm, and under a protocol version without allowances.
func (a *Allowances) Get(key registry.AllowanceKey) AllowanceState {
	switch {
	case int(key.Firm) >= len(a.transfers):
		return AllowanceState{}
	case key.IsOperation:
		return a.operations[key.Firm]
	}
	return a.transfers[key.Firm]
}

// ReadAllowances returns the buckets at state's head.
func (e *Executor) ReadAllowances(state State) (loaded *Allowances, err error) {
	loaded = &Allowances{Head: state.GetHead()}
	current, header := loaded.Head.Registry, &loaded.Head.Header
	if !current.Version.IsSupported() || !current.Version.Rules().HasAllowances() {
		return loaded, nil
	}
	readCounter := func(counter Counter) protocol.Amount {
		total, readErr := counter.ReadTotal(state)
		err = cmp.Or(err, readErr)
		return total
	}
	for firm := range protocol.FirmID(len(current.Firms)) {
		transfers, _ := e.loadAllowance(registry.AllowanceKey{Firm: firm}, current, header.Height+1, header.Timestamp, readCounter)
		operations, _ := e.loadAllowance(registry.AllowanceKey{Firm: firm, IsOperation: true}, current, header.Height+1, header.Timestamp, readCounter)
		loaded.transfers, loaded.operations = append(loaded.transfers, transfers), append(loaded.operations, operations)
	}
	return loaded, err
}

// HasExhaustedFirm reports whether an honest batcher, which applies StageBatching, cannot have built batch.
func (a *Allowances) HasExhaustedFirm(batch *protocol.Batch) bool {
	for index := range batch.Transactions {
		if a.Get(registry.GetAllowanceKey(&batch.Transactions[index])).IsExhausted(StageProposal) {
			return true
		}
	}
	return false
}

// allowanceMeter is one bucket in one execution.
type allowanceMeter struct {
	key      registry.AllowanceKey
	counters allowanceCounters
	// isExhausted holds for the whole block.
	isExhausted bool
	cost        int
	// isChanged reports that the bucket's counters are stored because the block changes its allowance.
	isChanged bool
	// prepaidCost is what further entries of lastTransaction may use of its minimum cost.
	lastTransaction *protocol.Transaction
	prepaidCost     int
}

// obtainAllowanceMeter returns nil if key has no bucket.
func (x *blockRun) obtainAllowanceMeter(key registry.AllowanceKey) *allowanceMeter {
	index := 2 * int(key.Firm)
	if key.IsOperation {
		index++
	}
	if index < len(x.allowanceMeters) && x.allowanceMeters[index] != nil {
		return x.allowanceMeters[index]
	}
	if !x.rules.HasAllowances() || x.Registry.GetFirm(key.Firm) == nil {
		return nil
	}
	state, counters := x.loadAllowance(key, x.parentRegistry, x.Height, x.Timestamp, x.readCounter)
	x.allowanceMeters = append(x.allowanceMeters, make([]*allowanceMeter, 2*len(x.Registry.Firms)-len(x.allowanceMeters))...)
	x.allowanceMeters[index] = &allowanceMeter{key: key, counters: counters, isExhausted: state.IsExhausted(StageExecution)}
	return x.allowanceMeters[index]
}

// chargeEntry counts an entry that takes a position, so that its transaction costs ComputeAllowanceCost.
func (m *allowanceMeter) chargeEntry(entry *Entry) {
	if entry.Transaction != m.lastTransaction {
		m.lastTransaction, m.prepaidCost = entry.Transaction, int(entry.minAllowanceCost)
		m.cost += m.prepaidCost
	}
	m.cost += max(int(entry.allowanceCost)-m.prepaidCost, 0)
	m.prepaidCost = max(m.prepaidCost-int(entry.allowanceCost), 0)
}

// markChangedAllowances makes the block store what each changed allowance has refilled at its previous rate.
func (x *blockRun) markChangedAllowances() {
	for firm := range protocol.FirmID(len(x.parentRegistry.Firms)) {
		if key := (registry.AllowanceKey{Firm: firm}); x.Registry.GetAllowance(key) != x.parentRegistry.GetAllowance(key) {
			if meter := x.obtainAllowanceMeter(key); meter != nil {
				meter.isChanged = true
			}
		}
	}
}

// storeAllowances writes the counters of the charged and the changed buckets, in ascending order.
func (x *blockRun) storeAllowances() {
	if x.rules.StoresRefillAtChange && x.Registry != x.parentRegistry {
		x.markChangedAllowances()
	}
	for _, meter := range x.allowanceMeters {
		if meter != nil && (meter.cost > 0 || meter.isChanged) {
			x.setCounter(getAllowanceCounter(meter.key, counterCharged), meter.counters.charged+protocol.Amount(meter.cost)*milliTransfers)
			x.setCounter(getAllowanceCounter(meter.key, counterRefilled), meter.counters.refilled)
			x.setCounter(getAllowanceCounter(meter.key, counterTime), meter.counters.time)
		}
	}
}
