package mempool

import (
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
)

// maxRetryBytes bounds one firm's pending transactions that were accepted without capacity, because they had no new ID.
const maxRetryBytes = 256 << 10

// pendingCharge is what an accepted transaction holds until it is certified, or can take no position.
type pendingCharge struct {
	fingerprint      uint64
	key              registry.AllowanceKey
	cost, retryBytes int32
}

// allowanceError refuses a transaction of a firm that has used its allowance.
type allowanceError struct {
	key           registry.AllowanceKey
	state         execution.AllowanceState
	roundInterval time.Duration
}

func (e *allowanceError) Error() string {
	unit := "transfers"
	if e.key.IsOperation {
		unit = "operations"
	}
	return fmt.Sprintf("firm %d has used its allowance of %d %s a second with a burst of %d", e.key.Firm, e.state.TransfersPerSecond, unit, e.state.Burst)
}

func (e *allowanceError) Unwrap() error { return dataplane.ErrFirmQuota }

// RetryDelay is at least the mean time to the next block, which refills the bucket.
func (e *allowanceError) RetryDelay() time.Duration {
	return max(e.state.ComputeDelay(), e.roundInterval/2)
}

// projectAllowance returns a bucket with the submissions that this validator has accepted and no block has
// charged yet. It needs p.mutex.
func (p *Pool) projectAllowance(allowances *execution.Allowances, key registry.AllowanceKey) execution.AllowanceState {
	return allowances.Get(key).WithUseOf(p.acceptedUse[key])
}

// checkAdmission returns the refusal of a new transaction with key. It needs p.mutex.
func (p *Pool) checkAdmission(allowances *execution.Allowances, key registry.AllowanceKey) error {
	if state := p.projectAllowance(allowances, key); state.IsExhausted(execution.StageSubmission) {
		return &allowanceError{key: key, state: state, roundInterval: p.getRoundInterval(&p.config.Ledger.Head().Header)}
	}
	return p.core.CheckAdmission(p.readClock(), key.Firm, key.IsOperation)
}

// admitTransaction charges a transaction that has newCount new IDs, or returns its refusal. It needs p.mutex.
func (p *Pool) admitTransaction(allowances *execution.Allowances, transaction *dataplane.Transaction, newCount int) error {
	key := registry.GetAllowanceKey(transaction.Body)
	charge := pendingCharge{fingerprint: transaction.Fingerprint, key: key}
	switch err := p.checkAdmission(allowances, key); {
	case err == nil && newCount == 0:
		return nil
	case err == nil:
		charge.cost = int32(transaction.Body.ComputeAllowanceCost(newCount))
		p.acceptedUse[key] = p.projectAllowance(allowances, key).WithCost(int(charge.cost))
	case newCount == 0 && p.retryBytes[key]+transaction.ByteCount <= maxRetryBytes:
		// The earlier bytes may expire first, so only queueing these makes the retry pending.
		charge.retryBytes = int32(transaction.ByteCount)
		p.retryBytes[key] += transaction.ByteCount
	default:
		return err
	}
	p.pendingCharges = append(p.pendingCharges, charge)
	return nil
}

// releaseCharges follows each block. What has left the pool was charged by the ledger, or costs nothing.
func (p *Pool) releaseCharges() {
	allowances, costs := p.config.Ledger.GetAllowances(), make(map[registry.AllowanceKey]int)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCharges = slices.DeleteFunc(p.pendingCharges, func(charge pendingCharge) bool {
		if p.core.FindSubmission(charge.fingerprint) != nil {
			costs[charge.key] += int(charge.cost)
			return false
		}
		if charge.retryBytes > 0 {
			p.retryBytes[charge.key] -= int(charge.retryBytes)
		}
		return true
	})
	for key := range p.acceptedUse {
		if bound := allowances.Get(key).WithCost(costs[key]); bound.CountRemaining() > p.projectAllowance(allowances, key).CountRemaining() {
			p.acceptedUse[key] = bound
		}
	}
}
