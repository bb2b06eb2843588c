package mempool

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Ingress validators learn each other's admissions only from batches. If each admitted everything until it
// saw a firm over its share, they would together overshoot by the whole excess. So a firm's admitted
// fraction falls exponentially while it is over a share, and otherwise rises, at these rates per second.
const (
	fractionDecrease, fractionIncrease = 1.2, 0.4
	// idleFractionIncrease replaces fractionIncrease while under idleRateShare of the admitted rate is used.
	idleFractionIncrease, idleRateShare = 1.2, 0.4
	minAdmittedFraction                 = 0.1
)

// maxBacklogBytes bounds the batches that wait for validation, which no quota counts yet.
const maxBacklogBytes = 2 << 20

func (q *quotas) isAboveAdmissionLimit(s *fairShare, firm protocol.FirmID) bool {
	return s.getUsage(firm) > q.computeAdmissionLimit(s, firm)
}

func (q *quotas) updateAdmittedFractions(elapsed time.Duration, admittedRate float64) {
	increase := fractionIncrease
	if q.rate.total < idleRateShare*min(admittedRate, firmByteRate) {
		increase = idleFractionIncrease
	}
	for index := range q.rate.usage {
		firm := protocol.FirmID(index)
		fraction, isLimited := q.admittedFractions[firm]
		if !isLimited {
			fraction = 1
		}
		if q.isAboveAdmissionLimit(&q.rate, firm) || q.isAboveAdmissionLimit(&q.pending, firm) {
			q.admittedFractions[firm] = max(fraction*math.Exp(-fractionDecrease*elapsed.Seconds()), minAdmittedFraction)
		} else if isLimited {
			if q.admittedFractions[firm] = fraction * math.Exp(increase*elapsed.Seconds()); q.admittedFractions[firm] >= 1 {
				delete(q.admittedFractions, firm)
			}
		}
	}
}

// CheckCapacity returns the refusal that Submit would return for transfers of firm. If firm was recently
// over its share, it also refuses a random part of its calls. It reserves nothing. Submit may still accept
// an operation.
func (p *Pool) CheckCapacity(firm protocol.FirmID) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.checkAdmission(firm)
	if fraction, isLimited := p.quotas.admittedFractions[firm]; err == nil && isLimited && rand.Float64() > fraction {
		err = fmt.Errorf("%w: firm %d was recently over its share, so %.0f%% of its transactions are admitted", ErrFirmQuota, firm, 100*fraction)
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
	case p.network.BacklogBytes > maxBacklogBytes && !isFarBelowShare:
		return fmt.Errorf("%w: %d bytes of batches wait for the CPU", ErrOverloaded, p.network.BacklogBytes)
	case q.isAboveAdmissionLimit(&q.rate, firm):
		return fmt.Errorf("%w: firm %d submits %.0f bytes/s, and its share is %.0f",
			ErrFirmQuota, firm, q.rate.getUsage(firm), q.computeAdmissionLimit(&q.rate, firm))
	case q.isAboveAdmissionLimit(&q.pending, firm):
		return fmt.Errorf("%w: firm %d has %.0f uncertified bytes, and its share is %.0f",
			ErrFirmQuota, firm, q.pending.getUsage(firm), q.computeAdmissionLimit(&q.pending, firm))
	case q.pending.total > overloadFactor*q.admittedPendingBytes && !isFarBelowShare || p.batches.chargedBytes > maxHeldBytes:
		return fmt.Errorf("%w: %.0f bytes in %d batches are not yet certified", ErrOverloaded, q.pending.total, len(p.batches.held))
	}
	return nil
}
