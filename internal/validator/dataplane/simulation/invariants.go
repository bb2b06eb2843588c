package simulation

import (
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Check names a property of every run.
type Check string

// journal/decisions/data-plane-simulation.md describes each check.
const (
	CheckBoundedFlight Check = "bounded flight"
	CheckOneCopy       Check = "one copy"
	CheckBoundedQueues Check = "bounded queues"
	CheckCannotDeliver Check = "cannot deliver"
	CheckLagShrinks    Check = "lag shrinks"
	CheckNoSmallTarget Check = "no small target"
	CheckBatchLifetime Check = "batch lifetime"
	CheckFairShare     Check = "fair share"
	CheckCertified     Check = "all certified"
	CheckUsualLatency  Check = "usual latency"
	CheckBoundedWait   Check = "bounded wait"
	CheckOperations    Check = "operations first"
	CheckNoFalseBlame  Check = "no false blame"
)

const (
	maxBatchBytes = 128 << 10
	// All batchers, on both sides of a partition, have at most flightSeconds of the highest load in flight,
	// or of what the links carry, plus flightMarginBytes.
	flightSeconds, flightMarginBytes = 4, 8 << 20
	// For each payload byte, batchers send at most maxBatchedRatio, and a validator receives maxReceivedRatio.
	maxBatchedRatio, maxReceivedRatio = 1.25, 2.0
	// These bound each validator's queues.
	maxQueuedBytes, maxValidationBytes, maxHeldBytes = 128 << 20, 64 << 20, 320 << 20

	// A validator that is laggingBlockCount blocks behind says so within lagDetectionTime. At three times that lag it
	// soon gets no shards.
	laggingBlockCount, minLag            = 3, 3 * time.Second
	lagDetectionTime, unsubscriptionTime = time.Second, 3 * time.Second
	// A lag shrinks within each lagCheckInterval.
	lagCheckInterval = 20 * time.Second
	// isolationDetectionTime covers a forward's timeout, the probes, and the second in which the answer is due.
	isolationDetectionTime = 5 * time.Second

	// An accepted transaction is in a batch within maxUnbatchedTime, plus maxHaltFactor times the longest time without a block.
	maxUnbatchedTime, maxHaltFactor = 10 * time.Second, 4

	// The usual latency is measured from warmUpTime until settlingTime before the first disturbance, and the
	// final one in the load's last finalTime.
	warmUpTime, settlingTime, finalTime = 3 * time.Second, 5 * time.Second, 8 * time.Second
	maxAddedDelay                       = 2 * roundInterval
)

// lagObservation covers the time for which a running validator has been at least laggingBlockCount blocks behind.
type lagObservation struct {
	// farDuration is the latest part of lagDuration in which it has been three times as far behind.
	lagDuration, farDuration time.Duration
	// firstLag is the lag at the start of the current lagCheckInterval, and firstShardBytes is
	// receivedShardBytes after unsubscriptionTime.
	firstLag        uint64
	firstShardBytes int
}

func (s *simulator) computePeakByteRate() (rate float64) {
	for _, phase := range s.Phases {
		rate = max(rate, (phase.Rate+phase.FloodRate)*float64(s.TransferBytes))
	}
	return rate
}

func (s *simulator) checkFlights() {
	totalBytes, byBatcher := 0, make(map[*node]int)
	byzantineStake := s.sumStake(func(n *node) bool { return n.isByzantine })
	for _, f := range s.flights {
		// Byzantine validators may acknowledge what they have not stored.
		if s.isQuorum(f.validatedStake + byzantineStake) {
			continue
		}
		totalBytes += f.ByteCount
		if byBatcher[f.sender] += f.ByteCount; f.sender.isRunning() && byBatcher[f.sender] > f.sender.peakWindowBytes+2*maxBatchBytes {
			s.reportViolation(CheckBoundedFlight, "validator %d has %d bytes in flight, and its largest window was %d", f.sender.ID, byBatcher[f.sender], f.sender.peakWindowBytes)
		}
	}
	if limit := flightMarginBytes + int(flightSeconds*min(s.computePeakByteRate(), s.Network.ValidatorMegabits*1e6/8)); totalBytes > limit {
		s.reportViolation(CheckBoundedFlight, "%d bytes are in flight, expected at most %d", totalBytes, limit)
	}
}

func (s *simulator) checkNode(n *node) {
	statistics := &n.statistics
	n.peakWindowBytes = max(n.peakWindowBytes, statistics.WindowBytes)
	if statistics.QueuedBytes > maxQueuedBytes || statistics.ValidationBytes > maxValidationBytes || statistics.HeldBytes > maxHeldBytes {
		s.reportViolation(CheckBoundedQueues, "validator %d has %+v", n.ID, *statistics)
	}
	if n.isSpinning {
		s.reportViolation(CheckBoundedQueues, "the timer deadline of validator %d does not advance", n.ID)
	}
	if n.hasLostBatch {
		s.reportViolation(CheckBatchLifetime, "validator %d lacks a batch that was resolved", n.ID)
	}
	if index := slices.IndexFunc(n.accused, func(other *node) bool { return !other.isByzantine }); index >= 0 {
		s.reportViolation(CheckNoFalseBlame, "validator %d ignores honest validator %d", n.ID, n.accused[index].ID)
	}
	n.accused = nil
	s.checkLag(n)
	s.checkDelivery(n)
	if s.now%time.Second == 0 {
		s.checkWaits(n)
	}
}

func (s *simulator) checkWaits(n *node) {
	oldestTime := s.now
	for _, startTime := range n.unbatchedTimes {
		oldestTime = min(oldestTime, startTime)
	}
	if wait, limit := s.now-max(oldestTime, n.disturbedTime), maxUnbatchedTime+maxHaltFactor*s.longestGap; wait > limit {
		s.reportViolation(CheckBoundedWait, "a transaction has waited at validator %d for %v, expected a batch within %v", n.ID, wait, limit)
	}
}

// isUndisturbed reports whether no fault and no load above the first phase's lasts between start and end.
func (s *Scenario) isUndisturbed(start, end time.Duration) bool {
	return !slices.ContainsFunc(s.listDisturbances(), func(f Fault) bool { return f.Start < end && f.getEnd() > start })
}

// Phases with more load than the first count as disturbances of these kinds.
const (
	disturbanceOverload FaultKind = "overload"
	disturbanceFlood    FaultKind = "flood"
)

func (s *Scenario) listDisturbances() []Fault {
	disturbances, start := slices.Clone(s.Faults), time.Duration(0)
	for _, phase := range s.Phases {
		if phase.Rate > s.Phases[0].Rate {
			disturbances = append(disturbances, Fault{Kind: disturbanceOverload, Start: start, Duration: phase.Duration})
		} else if phase.FloodRate > 0 {
			disturbances = append(disturbances, Fault{Kind: disturbanceFlood, Start: start, Duration: phase.Duration})
		}
		start += phase.Duration
	}
	return disturbances
}

func (s *Scenario) hasStall() bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == FaultStall })
}

func (s *simulator) checkLag(n *node) {
	lag, lagLimit := n.getLag(), uint64(laggingBlockCount)
	if s.hasStall() {
		lagLimit = max(lagLimit, uint64(minLag/s.RoundInterval)) // Its rounds are so short that the data plane's limit is minLag.
	}
	if lag < lagLimit {
		n.lagObservation = lagObservation{}
		return
	}
	if n.lagDuration%lagCheckInterval == 0 {
		if n.lagDuration > 0 && lag >= n.firstLag && s.isUndisturbed(s.now-2*lagCheckInterval, s.now) {
			s.reportViolation(CheckLagShrinks, "validator %d is %d blocks behind, and was %d behind %v ago", n.ID, lag, n.firstLag, lagCheckInterval)
		}
		n.firstLag = lag
	}
	n.lagDuration += sampleInterval
	s.result.LastLagTime = s.now
	if n.lagDuration > lagDetectionTime && n.deliveryErr == nil {
		s.reportViolation(CheckCannotDeliver, "validator %d accepts transfers while it is %d blocks behind", n.ID, lag)
	}
	if n.farDuration += sampleInterval; lag < 3*lagLimit {
		n.farDuration = 0
	}
	// Byzantine validators can send it shards anyway, and nobody hears the request of an outbound-isolated one.
	if n.farDuration <= unsubscriptionTime || n.isOutboundIsolated || n.isPartitioned || slices.ContainsFunc(s.faults, (*activeFault).isAttacking) {
		n.firstShardBytes = n.receivedShardBytes
	}
	limit := maxBatchBytes + int(s.computePeakByteRate()*n.farDuration.Seconds()/4)
	if byteCount := n.receivedShardBytes - n.firstShardBytes; byteCount > limit {
		s.reportViolation(CheckLagShrinks, "validator %d received %d bytes of shards while it lagged for %v", n.ID, byteCount, n.farDuration)
	}
}

func (f *activeFault) isAttacking() bool { return f.isActive && f.Kind.isByzantine() }

func (s *simulator) computeBlockAge() time.Duration {
	if len(s.chain) == 0 {
		return s.now
	}
	return s.now - s.chain[len(s.chain)-1].certifiedTime
}

func (s *simulator) checkDelivery(n *node) {
	blockAge := s.computeBlockAge()
	if n.isOutboundIsolated && n.statistics.SubmissionCount > 0 && n.deliveryErr == nil && blockAge < 3*roundInterval/2 {
		n.isolatedTime += sampleInterval
	} else {
		n.isolatedTime = 0
	}
	if n.isolatedTime > isolationDetectionTime {
		s.reportViolation(CheckCannotDeliver, "validator %d has accepted transfers for %v while nobody hears it", n.ID, n.isolatedTime)
	}
	if blockAge > 4*roundInterval && n.getLag() == 0 && n.deliveryErr != nil {
		s.reportViolation(CheckCannotDeliver, "validator %d sends its clients away from a halted ledger: %v", n.ID, n.deliveryErr)
	}
}

// idleFields are the fields of a dataplane.Core that are zero or empty once nothing is pending. A slice or map
// in the middle of a path stands for each of its elements.
var idleFields = strings.Fields(`
	store.held store.byHash store.byPrefix limits.heldCharge limits.senders.elements.heldCharges
	submissions.byFingerprint submissions.keyCounts submissions.entryCount forwarder.forwarded forwarder.outgoing forwarder.window.flightBytes
	deferred.items deferred.queue.totalCost queue.items queue.forwardedBytes queue.lost queue.classes.totalCost window.flights window.byPrefix window.totalCharge
	reception.assemblies reception.byID reception.unfinished reception.senders.elements.collectingBytes validation.required validation.queue.totalCost shares.senders availability.queries
	pulls.byHash pulls.ordered subscriptions.unsubscribed subscriptions.isLagging subscriptions.isUnsubscribed`)

func isIdle(value reflect.Value, path string) bool {
	isCollection := value.Kind() == reflect.Slice || value.Kind() == reflect.Array || value.Kind() == reflect.Map
	switch {
	case value.Kind() == reflect.Pointer:
		return value.IsNil() || isIdle(value.Elem(), path)
	case path == "":
		return value.IsZero() || isCollection && value.Len() == 0
	case isCollection:
		for _, element := range value.Seq2() {
			if !isIdle(element, path) {
				return false
			}
		}
		return true
	}
	name, rest, _ := strings.Cut(path, ".")
	return isIdle(value.FieldByName(name), rest)
}

// findBusyState returns an honest validator that still holds something and the name of that, or nil.
func (s *simulator) findBusyState() (*node, string) {
	for _, n := range s.nodes {
		if n.isByzantine || n.process == nil {
			continue
		}
		if len(n.pending) > 0 || len(n.fetchIDs) > 0 {
			return n, "batches in the ledger, or fetches"
		}
		for _, path := range idleFields {
			if !isIdle(reflect.ValueOf(n.core), path) {
				return n, path
			}
		}
	}
	return nil, ""
}

func (s *simulator) isSettled() bool {
	n, _ := s.findBusyState()
	return s.openCount == 0 && n == nil
}

func (s *simulator) checkResult() {
	s.sumTotals()
	r := &s.result
	if s.openCount > 0 && !s.EndsWithLoad {
		s.reportViolation(CheckCertified, "%d of %d transfers have no outcome", s.openCount, len(s.transfers))
	}
	if n, name := s.findBusyState(); n != nil && !s.EndsWithLoad {
		s.reportViolation(CheckBatchLifetime, "validator %d still has %s", n.ID, name)
	}
	// A quorum that stalls again and again answers too late for the loss timeout.
	hasStall := s.hasStall()
	if !hasStall && float64(r.BatchedBytes) > maxBatchedRatio*float64(r.PayloadBytes) {
		s.reportViolation(CheckOneCopy, "batchers sent %d bytes for a payload of %d", r.BatchedBytes, r.PayloadBytes)
	}
	if !hasStall && !slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind.isByzantine() }) && float64(r.ReceivedBytes) > maxReceivedRatio*float64(r.PayloadBytes) {
		s.reportViolation(CheckOneCopy, "a validator received %d bytes for a payload of %d", r.ReceivedBytes, r.PayloadBytes)
	}
	s.checkLatencies()
}

func (s *simulator) checkLatencies() {
	r, disturbances, loadEnd := &s.result, s.listDisturbances(), s.computeLoadEnd()
	firstStart := loadEnd
	for _, f := range disturbances {
		firstStart = min(firstStart, f.Start)
	}
	r.UsualP99 = r.ComputeP99(warmUpTime, firstStart-settlingTime, nil)
	if p99 := r.ComputeP99(loadEnd-finalTime, loadEnd, nil); s.isUndisturbed(loadEnd-finalTime, loadEnd) && p99 > r.UsualP99*5/4 {
		s.reportViolation(CheckUsualLatency, "the final p99 is %v, and the usual one %v", p99, r.UsualP99)
	}
	for _, t := range s.transfers {
		if latency := t.getLatency(); t.IsOperation && len(s.Faults) == 0 && latency > r.UsualP99+maxAddedDelay {
			s.reportViolation(CheckOperations, "an operation of firm %d at %v took %v, and the usual p99 is %v", t.Firm, t.sendTime, latency, r.UsualP99)
		}
	}
	// A batch that is never listed passes checkWaits.
	for _, f := range s.Faults {
		if p99, limit := r.ComputeP99(f.Start, f.getEnd(), nil), 2*maxUnbatchedTime+maxHaltFactor*s.longestGap; f.Kind == FaultStall && p99 > limit {
			s.reportViolation(CheckBoundedWait, "the p99 during the stalls is %v, expected at most %v", p99, limit)
		}
	}
	if len(disturbances) != 1 {
		return
	}
	f := disturbances[0]
	check, firstFirm := CheckNoSmallTarget, protocol.FirmID(0)
	switch {
	case f.Kind == disturbanceFlood:
		check, firstFirm = CheckFairShare, 1
	case f.Kind == FaultTinyBatches || f.Kind == FaultLargeBatches || f.Kind == FaultFalseBacklog || f.Kind == FaultForwardFlood:
		check = CheckFairShare
	case !f.Kind.isByzantine() && f.Kind != FaultFreezeKnown:
		return
	}
	for firm := firstFirm; int(firm) < s.FirmCount; firm++ {
		if p99 := r.ComputeP99(f.Start, f.getEnd(), func(id protocol.FirmID) bool { return id == firm }); p99 > r.UsualP99+maxAddedDelay {
			s.reportViolation(check, "the p99 of firm %d during %s is %v, and the usual one %v", firm, f.Kind, p99, r.UsualP99)
		}
	}
}
