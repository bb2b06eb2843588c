package mempool

import (
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
)

// allowanceError refuses a transaction of a firm that has used its allowance.
type allowanceError struct {
	key           ledger.AllowanceKey
	state         ledger.AllowanceState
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
func (p *Pool) projectAllowance(allowances *ledger.Allowances, key ledger.AllowanceKey) ledger.AllowanceState {
	return allowances.Get(key).WithUseOf(p.acceptedUse[key])
}

// checkAdmission returns the refusal of a new transaction with key. It needs p.mutex.
func (p *Pool) checkAdmission(allowances *ledger.Allowances, key ledger.AllowanceKey) error {
	if state := p.projectAllowance(allowances, key); state.IsExhausted(ledger.StageSubmission) {
		return &allowanceError{key: key, state: state, roundInterval: p.getRoundInterval()}
	}
	return p.core.CheckAdmission(p.readClock(), key.Firm, key.IsOperation)
}
