package dataplane

import (
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// An ingress validator accepts what its credit will soon carry, and refuses the rest at the entry. During a
// halt nothing is carried and refusals only cause retries, so the backlog waits here, up to maxWaitingBytes.
const (
	// waitingCredits is the backlog that is accepted, in credits. One credit lasts about two quorum delays.
	waitingCredits = 2
	// minRefusedWait gives the credit time to follow a step in the load.
	minRefusedWait  = 500 * time.Millisecond
	maxWaitingBytes = 64 << 20
	// After a halt, the allowed backlog starts at haltBacklogFactor times the actual one, and falls by
	// haltBacklogDecay of each byte that leaves. So the usual load is accepted while the backlog drains.
	haltBacklogFactor, haltBacklogDecay = 2, 0.25
	// haltSilence is the time without a validated batch after which a late round counts as a halt.
	haltSilence = time.Second
)

// Retryable refusals, for use with errors.Is.
var (
	// ErrFirmQuota reports that one firm's backlog is over its share, while other firms are served.
	ErrFirmQuota = errors.New("firm is over its quota")
	// ErrOverloaded reports that the validator holds as many unbatched transactions as it can soon deliver.
	ErrOverloaded = errors.New("validator is overloaded")
)

type admission struct {
	// haltBacklog is the bytes that may wait beyond waitingCredits.
	haltBacklog float64
	// waitingWeight is the total weight of the flows that wait.
	waitingWeight float64
}

func (a *admission) recordDeparture(byteCount int) {
	a.haltBacklog = max(a.haltBacklog-haltBacklogDecay*float64(byteCount), 0)
}

func (c *Core) isHalted() bool {
	return c.isRoundLate() && c.now-c.batches.lastInsertTime > haltSilence
}

func (c *Core) updateAdmission() {
	in := &c.ingress
	if c.isHalted() {
		in.haltBacklog = haltBacklogFactor*float64(in.waiting.totalCost) + c.getUsualRate()
	} else if in.waiting.isEmpty() {
		in.haltBacklog = 0
	}
	in.waitingWeight = 0
	for _, head := range in.waiting.listHeads() {
		in.waitingWeight += head.flow.weight
		for f := head.flow; len(f.items) > 0 && f.items[0].value.Expiry <= c.ledger.timestamp; {
			in.removeSubmission(f.items[0].value)
		}
	}
}

// CheckAdmission returns ErrFirmQuota or ErrOverloaded if a transaction of firm must be refused. A firm
// whose transactions do not wait is never refused because of another firm.
func (c *Core) CheckAdmission(now time.Duration, firm protocol.FirmID, isOperation bool) error {
	in := &c.ingress
	f := in.waiting.flows[getFlowKey(&Transaction{Firm: firm, IsOperation: isOperation})]
	if f == nil || len(f.items) == 0 {
		return nil
	}
	limit := float64(maxWaitingBytes)
	if now-f.items[0].enqueueTime > minRefusedWait {
		limit = min(limit, waitingCredits*float64(c.getCredit())+in.haltBacklog)
	}
	share := limit * f.weight / max(in.waitingWeight, f.weight)
	if float64(in.waiting.totalCost) < limit || float64(f.totalCost) < share {
		return nil
	}
	cause := ErrOverloaded
	if !c.isRoundLate() && !c.isCongested() {
		cause = ErrFirmQuota
	}
	return &refusalError{cause: cause, firm: firm, waitingBytes: f.totalCost, shareBytes: int(share)}
}

// refusalError formats its message only on demand, because an overloaded validator refuses often.
type refusalError struct {
	cause                    error
	firm                     protocol.FirmID
	waitingBytes, shareBytes int
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("%v: %d bytes of firm %d wait for a batch here, and its share is %d", e.cause, e.waitingBytes, e.firm, e.shareBytes)
}

func (e *refusalError) Unwrap() error { return e.cause }
