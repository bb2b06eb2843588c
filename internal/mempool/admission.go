package mempool

import (
	"fmt"
	"math"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Ingress validators learn each other's admissions only from batches. If each admitted everything until it
// saw a firm over its share, they would together overshoot by the whole excess. So a firm's admitted
// fraction falls exponentially while it is over a share, and otherwise rises, at these rates per second.
const (
	fractionDecrease, fractionIncrease = 1.2, 0.4
	// recoveryIncrease replaces fractionIncrease once the firm has been under its shares for recoveryDelay.
	recoveryIncrease, recoveryDelay = 2, 2500 * time.Millisecond
	minAdmittedFraction             = 0.1
)

func (q *quotas) isAboveAdmissionLimit(s *fairShare, firm protocol.FirmID) bool {
	return s.getUsage(firm) > q.computeAdmissionLimit(s, firm)
}

// throttle limits a firm that was recently over a share.
type throttle struct {
	admittedFraction float64
	lastExcessTime   time.Time
	// offeredCount and admittedCount count local transactions, and decay like a rate. When the firm's burst
	// ends, they leave room for its normal load at once, which a random choice would not.
	offeredCount, admittedCount float64
}

func (t *throttle) admitTransaction() bool {
	t.offeredCount++
	if t.admittedCount >= t.admittedFraction*t.offeredCount {
		return false
	}
	t.admittedCount++
	return true
}

func (q *quotas) updateThrottles(now time.Time, elapsed time.Duration, decay float64) {
	for index := range q.rate.usage {
		firm := protocol.FirmID(index)
		t, change := q.throttles[firm], fractionIncrease
		switch {
		case q.isAboveAdmissionLimit(&q.rate, firm) || q.isAboveAdmissionLimit(&q.pending, firm):
			if t == nil {
				t = &throttle{admittedFraction: 1}
				q.throttles[firm] = t
			}
			t.lastExcessTime, change = now, -fractionDecrease
		case t == nil:
			continue
		case now.Sub(t.lastExcessTime) > recoveryDelay:
			change = recoveryIncrease
		}
		t.offeredCount, t.admittedCount = t.offeredCount*decay, t.admittedCount*decay
		if t.admittedFraction = max(t.admittedFraction*math.Exp(change*elapsed.Seconds()), minAdmittedFraction); t.admittedFraction >= 1 {
			delete(q.throttles, firm)
		}
	}
}

// CheckCapacity returns the refusal that Submit would return for transfers of firm. If firm was recently
// over its share, it also refuses a part of its calls. It reserves nothing. Submit may still accept
// an operation.
func (p *Pool) CheckCapacity(firm protocol.FirmID) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.checkAdmission(firm)
	if t := p.quotas.throttles[firm]; err == nil && t != nil && !t.admitTransaction() {
		err = fmt.Errorf("%w: firm %d was recently over its share, so %.0f%% of its transactions are admitted", ErrFirmQuota, firm, 100*t.admittedFraction)
	}
	if err != nil {
		p.statistics.RefusedTransactions++
	}
	return err
}

// checkAdmission allows one request to cross a limit, so that no request is too large to ever pass.
func (p *Pool) checkAdmission(firm protocol.FirmID) error {
	q := &p.quotas
	isFarBelowShare := q.pending.getUsage(firm) < q.getWeight(firm)*q.admittedPendingBytes/4
	switch {
	case p.ctx.Err() != nil:
		return ErrClosed
	case !p.isMember:
		return fmt.Errorf("%w: it is not in the current epoch's snapshot, so it cannot spread transactions", ErrOverloaded)
	case p.network.IsEconomizing && p.ingress.hasBacklog && !isFarBelowShare:
		return fmt.Errorf("%w: the network carries %.0f bytes/s, and earlier transactions are still waiting", ErrOverloaded, p.network.Capacity)
	case q.isAboveAdmissionLimit(&q.rate, firm):
		return fmt.Errorf("%w: firm %d submits %.0f bytes/s, and its share is %.0f",
			ErrFirmQuota, firm, q.rate.getUsage(firm), q.computeAdmissionLimit(&q.rate, firm))
	case q.isAboveAdmissionLimit(&q.pending, firm):
		return fmt.Errorf("%w: firm %d has %.0f uncertified bytes, and its share is %.0f",
			ErrFirmQuota, firm, q.pending.getUsage(firm), q.computeAdmissionLimit(&q.pending, firm))
	case q.isOverloaded && !isFarBelowShare || p.batches.chargedBytes > maxHeldBytes:
		return fmt.Errorf("%w: %.0f bytes in %d batches are not yet certified", ErrOverloaded, q.pending.total, len(p.batches.held))
	}
	return nil
}
