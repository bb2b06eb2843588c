package dataplane

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// penaltyDuration only has to bound the wasted work. It grows with each overrun within penaltyMemory, up to
	// maxOverrunPenalty, because the links suffer until each one is detected.
	penaltyDuration, maxOverrunPenalty = 3 * time.Second, 24 * time.Second
	penaltyMemory                      = time.Minute

	// Honest senders pause while the uncertified batches exceed heldBlockCount of the largest recent block, or
	// minHeldBytes if that is more. Receivers accept receiverTolerance times that.
	minHeldBytes, heldBlockCount, receiverTolerance = 160 << 20, 4, 2

	// Each second, a firm may send firmSmallBatches batches under half of minBatchBytes, and its weight's part
	// of sharedSmallBatches. Each validator may send receiverTolerance of them in a batch interval.
	firmSmallBatches, sharedSmallBatches = 8, 300
	smallBatchBurstSeconds               = 4

	// invalidShardRate bounds the signature checks that one faulty validator wastes each second.
	invalidShardRate = 16
)

// ErrOverrun is the cause of a ReportInvalidData about a sender that ignores its limits.
var ErrOverrun = errors.New("its batches exceed its rate or its window")

// senderLimits bounds what a faulty validator, which ignores its window, can make this one receive, relay and
// hold. No limit refuses a sender that is within its weight's share, and all validators see the same broadcasts,
// so they reach nearly the same verdicts.
type senderLimits struct {
	*environment
	senders      table[protocol.ValidatorID, senderState]
	smallBatches table[protocol.FirmID, *rate.Limiter]
	// heldCharge counts the uncertified batches, those that are still assembled included.
	heldCharge int
}

type senderState struct {
	// A penalty covers only the route of the offence. All validators see an invalid broadcast, but only one sees
	// a forward. If that one then refused broadcasts, honest validators would hold different batches.
	broadcastPenalty, forwardPenalty, shardPenalty               penalty
	overrunDuration                                              time.Duration
	heldCharges                                                  [classOtherFirms + 1]int
	smallBatches, reservedBatches, forwardedBytes, invalidShards *rate.Limiter
}

// penalty is the time until which a validator is ignored. The zero value ignores nothing.
type penalty time.Duration

func (p penalty) isActive(now time.Duration) bool { return p != 0 && now < time.Duration(p) }

// penalize reports cause, unless it is nil.
func (l *senderLimits) penalize(offender *peer, route *penalty, cause error) {
	if cause != nil && !route.isActive(l.now-penaltyMemory) {
		l.emit(ReportInvalidData{Validator: offender.id, Err: cause})
	}
	*route = penalty(l.now + penaltyDuration)
}

func (l *senderLimits) penalizeBroadcasts(sender *peer, cause error) {
	l.penalize(sender, &l.senders.obtain(sender.id).broadcastPenalty, cause)
}

func (l *senderLimits) penalizeOverrun(sender *peer) {
	state := l.senders.obtain(sender.id)
	if !state.broadcastPenalty.isActive(l.now - penaltyMemory) {
		l.emit(ReportInvalidData{Validator: sender.id, Err: ErrOverrun})
		state.overrunDuration = 0
	}
	state.overrunDuration = min(max(4*state.overrunDuration, penaltyDuration), maxOverrunPenalty)
	state.broadcastPenalty = penalty(l.now + state.overrunDuration)
}

func (l *senderLimits) penalizeForwards(forwarder *peer, cause error) {
	l.penalize(forwarder, &l.senders.obtain(forwarder.id).forwardPenalty, cause)
}

// wasPenalized covers a penalty of sender's broadcasts, and as long again, in which a flood trips it anew.
func (l *senderLimits) wasPenalized(sender *peer) bool {
	return l.senders.obtain(sender.id).broadcastPenalty.isActive(l.now - penaltyDuration)
}

// addHeldCharge takes a nil sender for a batch that was pulled.
func (l *senderLimits) addHeldCharge(sender *peer, class trafficClass, change int) {
	l.heldCharge += change
	if sender != nil {
		l.senders.obtain(sender.id).heldCharges[class] += change
	}
}

// sumHeldCharges covers the batches of sender in classes, or all of them if none is given.
func (l *senderLimits) sumHeldCharges(sender *peer, classes ...trafficClass) (sum int) {
	for class, charge := range l.senders.obtain(sender.id).heldCharges {
		if len(classes) == 0 || slices.Contains(classes, trafficClass(class)) {
			sum += charge
		}
	}
	return sum
}

// exceedsHeldShare reports whether both all uncertified batches and the sumHeldCharges of sender and of its firm are above factor times their limits.
func (l *senderLimits) exceedsHeldShare(sender *peer, factor float64, classes ...trafficClass) bool {
	// More than two blocks would only make other firms' transactions wait behind a backlog.
	limit := factor * float64(min(max(heldBlockCount*l.chain.blockByteCounts.Get(99), minHeldBytes), 2*l.chain.head.NextLimits.ByteCount))
	if float64(l.heldCharge) < limit {
		return false
	}
	// Faulty senders can exhaust the total, so a firm's only sender has its whole part, and each has an even one of that.
	firmLimit, firmCharge := sender.firm.weight*limit/2, 0
	if float64(l.sumHeldCharges(sender, classes...)) <= firmLimit/float64(max(len(sender.firm.validators), 1)) {
		return false
	}
	for _, sibling := range sender.firm.validators {
		firmCharge += l.sumHeldCharges(sibling, classes...)
	}
	return float64(firmCharge) > firmLimit
}

// mayOpenBroadcast precedes the signature check of a broadcast's first shard, which came from relay.
func (l *senderLimits) mayOpenBroadcast(sender, relay *peer) bool {
	if l.senders.obtain(relay.id).shardPenalty.isActive(l.now) {
		return false
	}
	return !l.senders.obtain(sender.id).broadcastPenalty.isActive(l.now) && !l.exceedsHeldShare(sender, receiverTolerance)
}

func (l *senderLimits) recordInvalidShard(relay *peer) {
	l.counters.InvalidShards++
	if state := l.senders.obtain(relay.id); !l.takeTokens(&state.invalidShards, invalidShardRate, invalidShardRate, 1) {
		l.penalize(relay, &state.shardPenalty, nil)
	}
}

// getBatchLimiters returns those of small batches: the sender's own, its part of its firm's, and the one that its firm shares.
func (l *senderLimits) getBatchLimiters(sender *peer) (own, reserved, shared *rate.Limiter) {
	state, honestRate := l.senders.obtain(sender.id), 1/l.computeBatchInterval().Seconds()
	firmRate, burst := firmSmallBatches+sharedSmallBatches*sender.firm.weight, smallBatchBurstSeconds*honestRate
	return l.configureLimiter(&state.smallBatches, receiverTolerance*honestRate, burst),
		l.configureLimiter(&state.reservedBatches, max(firmRate/float64(len(sender.firm.validators)), 1), burst),
		l.configureLimiter(l.smallBatches.obtain(sender.firm.id), firmRate, smallBatchBurstSeconds*firmRate)
}

// admitBatch charges a broadcast of byteCount, this validator's included. A sender can check only its own rate alone, so only
// that is an offence.
func (l *senderLimits) admitBatch(sender *peer, byteCount int) (isWithinOwnRate, isWithinFirmRate bool) {
	if byteCount >= minBatchBytes/2 {
		return true, true
	}
	own, reserved, shared := l.getBatchLimiters(sender)
	now := l.getLimiterTime()
	if !own.AllowN(now, 1) {
		return false, false
	}
	return true, reserved.AllowN(now, 1) || shared.AllowN(now, 1)
}

// maySendBatch reports that receivers would admit a batch of byteCount after buildCount earlier ones, even if the builds shrink
// them all. It leaves half of each burst for their delays, and a large batch half of that, so small ones cannot block it.
func (l *senderLimits) maySendBatch(byteCount, buildCount int) bool {
	own, reserved, shared := l.getBatchLimiters(l.self)
	hasTokens := func(limiter *rate.Limiter, spareShare float64) bool {
		return limiter.TokensAt(l.getLimiterTime()) >= spareShare*float64(limiter.Burst())+float64(buildCount+1)
	}
	if byteCount >= minBatchBytes/2 {
		return hasTokens(own, 0.25)
	}
	return hasTokens(own, 0.5) && (hasTokens(reserved, 0) || hasTokens(shared, 0.5))
}

// admitForward charges a forwarded transaction of byteCount. It refuses all once a block has been overdue for lossTimeout,
// because queued forwards do not age then, and honest validators have stopped forwarding.
func (l *senderLimits) admitForward(forwarder *peer, byteCount int) bool {
	if l.chain.isBlockOverdue(l.now - lossTimeout) {
		return false
	}
	state, bytesPerSecond := l.senders.obtain(forwarder.id), receiverTolerance*l.computeMaxForwardRate()
	return !state.forwardPenalty.isActive(l.now) && l.takeTokens(&state.forwardedBytes, bytesPerSecond, bytesPerSecond, byteCount)
}
