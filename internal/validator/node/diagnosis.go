package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A ledger counts as stalled after this many round intervals without a block, and no sooner than minStallTime.
	stallRoundCount = 4
	minStallTime    = 4 * time.Second
	monitorInterval = 2 * time.Second
	// stallCheckInterval is the longest time from the transport's verdict to isCutOff.
	stallCheckInterval = 250 * time.Millisecond
	// stalledProbeSpacing bounds the probes a second, whatever the number of peers.
	stalledProbeSpacing = 20 * time.Millisecond
	stallLogInterval    = 30 * time.Second
	// minOutageSilence tells an outage from a slow link. It covers two rounds of probes.
	minOutageSilence = 2 * monitorInterval
	// A stalled validator stays cut off for reconnectionDelay after its sessions return. A peer's fetch-only notice follows
	// the handshake, and is repeated each second.
	reconnectionDelay = 2 * time.Second
)

func (n *replica) getBlockAge() time.Duration {
	return min(time.Since(n.startTime), time.Since(n.ledger.GetHeadTime()))
}

func (n *replica) getStallTime() time.Duration {
	return max(minStallTime, stallRoundCount*n.getRoundInterval())
}

func (n *replica) isStalled() bool { return n.getBlockAge() > n.getStallTime() }

// probeSilentPeers makes the diagnosis of a stall exact. Otherwise the transport's own reachability samples suffice.
func (n *node) probeSilentPeers(isNewStall bool) {
	silence := monitorInterval
	if !isNewStall {
		silence = max(silence, time.Duration(len(n.membership.Load().registry.Snapshot.Validators))*stalledProbeSpacing)
	}
	n.transport.ProbeSilentPeers(silence)
}

// runMonitor keeps reachability current, and logs why the ledger is stalled, until ctx ends.
func (n *node) runMonitor(ctx context.Context) error {
	var lastLogTime, lastCutOffTime, lastStalledTime, lastClockLogTime time.Time
	var isCutOff bool
	var unreachableStake, reachableStake, totalStake uint64
	resourceLogTimes := make(map[[2]string]time.Time)
	lastProbeTime, wasStalled, hasQuorum := time.Now(), false, true
	var detector outboundIsolationDetector
	defer n.transport.AcceptUnlistedPeers(false)
	for sleep(ctx, stallCheckInterval) {
		isStalled := n.isStalled()
		if isStalled {
			lastStalledTime = time.Now()
		}
		n.updateUnlistedAdmission(isStalled, lastStalledTime)
		isProbeDue := isStalled != wasStalled || time.Since(lastProbeTime) >= monitorInterval
		if isProbeDue {
			if isStalled {
				n.probeSilentPeers(!wasStalled)
			}
			lastProbeTime, wasStalled = time.Now(), isStalled
			if status, isStarted := n.getConsensusStatus(); isStarted {
				n.clockOrigin.Store(int64(status.ClockOrigin))
			}
			n.logLowResources(resourceLogTimes)
			n.logUnsynchronizedClock(&lastClockLogTime)
		}
		if stake := n.transport.GetUnreachableStake(); isProbeDue || stake != unreachableStake {
			unreachableStake = stake
			// Unless the unreachable validators are a quorum, every new block has a signer that would report it.
			var reachability client.Diagnosis
			n.measureReachability(n.membership.Load(), &reachability)
			isCutOff = protocol.IsStakeQuorum(reachability.TotalStake-reachability.ReachableStake, reachability.TotalStake)
			hasQuorum = protocol.IsStakeQuorum(reachability.ReachableStake, reachability.TotalStake)
			reachableStake, totalStake = reachability.ReachableStake, reachability.TotalStake
			n.reportSilentPeers(reachability.UnreachableValidators)
		}
		if isCutOff {
			lastCutOffTime = time.Now()
		}
		n.isCutOff.Store(isCutOff || isStalled && time.Since(lastCutOffTime) < reconnectionDelay)
		if !hasQuorum {
			n.reportSilentQuorum(totalStake)
			n.timeline.RecordLostQuorum(float64(reachableStake) / float64(totalStake))
		}
		headAge := n.getConsortiumTime().Sub(time.UnixMilli(int64(n.ledger.Head().Header.Timestamp)))
		n.isOutboundIsolated.Store(detector.updateVerdict(time.Now(), headAge, hasQuorum, isStalled))
		if isStalled && time.Since(lastLogTime) > stallLogInterval {
			lastLogTime = time.Now()
			n.logger.Warn("ledger is not advancing", "block_age", n.getBlockAge().Round(time.Millisecond).String(), "causes", n.Diagnose().Causes)
		}
	}
	return nil
}

// reportSilentQuorum tells a running core about an outage, which it would otherwise take for a slow quorum.
func (n *node) reportSilentQuorum(totalStake uint64) {
	silentStake := min(n.transport.GetSilentStake(minOutageSilence), totalStake)
	if !n.isGateOpen.Load() || protocol.IsStakeQuorum(totalStake-silentStake, totalStake) {
		return
	}
	n.offerEvent(consensus.QuorumSilent{})
}

// reportSilentPeers tells a running core which of unreachable cannot vote. A peer behind a slow link fails probes too, but its
// packets keep arriving.
func (n *node) reportSilentPeers(unreachable []protocol.ValidatorID) {
	if n.isGateOpen.Load() && time.Since(n.startTime) >= minOutageSilence {
		n.offerEvent(consensus.PeersSilent{Peers: slices.DeleteFunc(unreachable, func(id protocol.ValidatorID) bool {
			return time.Since(n.transport.GetPeerStatus(id).LastHeard) < minOutageSilence
		})})
	}
}

// offerEvent delivers an event that the next check repeats, unless the core is busy.
func (n *node) offerEvent(event consensus.Event) {
	select {
	case n.events <- event:
	default:
	}
}

// Diagnose implements api.Backend.
func (n *node) Diagnose() client.Diagnosis {
	status, isStarted := n.getConsensusStatus()
	current := n.membership.Load()
	height := n.ledger.Head().Header.Height
	pool := n.pool.GetStatistics()
	diagnosis := client.Diagnosis{
		State:                  describeState(status, current),
		Round:                  status.Round,
		Period:                 status.Period,
		LagBlocks:              max(height, status.ProvenHeight, n.syncer.GetTarget(), n.ledger.GetStoredHeight()) - height,
		BlockAgeMillis:         n.getBlockAge().Milliseconds(),
		IsAdvancing:            n.ledger.GetHeadTime().After(n.startTime) && !n.isStalled() && !current.hasLeft,
		Beacon:                 client.BeaconStatus{ReceivedShares: status.Beacon.CollectedShares, HasNextSeed: status.Beacon.HasSeed},
		PendingTransfers:       pool.PendingTransferCount,
		OldestPendingAgeMillis: pool.OldestPendingAge.Milliseconds(),
		Resources:              n.listDiagnosedResources(),
	}
	if current.validator != nil {
		diagnosis.Validator = &current.validator.ID
	}
	n.measureReachability(current, &diagnosis)
	evidence, err := n.ListEvidence()
	if err != nil {
		diagnosis.Causes = append(diagnosis.Causes, "Stored evidence is unreadable: "+err.Error())
	}
	for _, proof := range evidence {
		diagnosis.Equivocators = append(diagnosis.Equivocators, proof.Validator)
	}
	if count := n.transport.GetStats().UnusablePathPeers; count > 0 {
		diagnosis.Causes = append(diagnosis.Causes, fmt.Sprintf("The path MTU to %d of the validators is below %d bytes: small packets reach them, and blocks and transfers do not.", count, transport.MinPathMTU))
	}
	if ids := n.transport.ListPeersWithUnknownKeys(); len(ids) > 0 {
		diagnosis.Causes = append(diagnosis.Causes, fmt.Sprintf("Handshakes from the addresses of %d unreachable validators, such as validator %d, have transport keys that are unknown here. "+
			"If they rotated their keys while this validator was down and it does not rejoin, add one of them to bootstrap_peers with its current key.", len(ids), ids[0]))
	} else if count := n.transport.CountUnknownKeySources(); count > 0 && !protocol.IsStakeQuorum(diagnosis.ReachableStake, diagnosis.TotalStake) {
		diagnosis.Causes = append(diagnosis.Causes, fmt.Sprintf("Handshakes from %d addresses have transport keys that are unknown here. "+
			"This validator asks their senders to prove a later validator set. If validators were added while it was down and it does not rejoin, add one of them to bootstrap_peers.", count))
	}
	if wait := n.syncs.getLongestWait(); wait >= minStallTime {
		diagnosis.Causes = append(diagnosis.Causes, fmt.Sprintf("A sync of this validator's data_directory has not returned for %v, and its votes wait for the disk.", wait.Round(time.Second)))
	}
	if status.ClockConflict != "" {
		diagnosis.Causes = append(diagnosis.Causes, status.ClockConflict)
	}
	if err := n.GetFreshness().Err; err != nil {
		diagnosis.Causes = append(diagnosis.Causes, "This validator is not current: "+err.Error()+".")
	}
	if n.hasInvalidKeyFile.Load() {
		diagnosis.Causes = append(diagnosis.Causes, "The key directory has an invalid file, which the log names. This validator cannot start again until that is repaired.")
	}
	if n.lacksShares() {
		diagnosis.Causes = append(diagnosis.Causes, "The key directory lacks this firm's shares of the current or next beacon key.")
	}
	if !diagnosis.IsAdvancing || !n.MayShowHead() {
		diagnosis.Causes = append(diagnosis.Causes, listStallCauses(&diagnosis)...)
		if n.isStalled() && !status.IsDiskEmpty && status.Phase.WaitsForStake() && protocol.IsStakeQuorum(diagnosis.ReachableStake, diagnosis.TotalStake) {
			diagnosis.Causes = append(diagnosis.Causes, "Enough stake is reachable, but too little of it votes. "+
				"A reachable validator may be slow, may still be catching up, or may have an empty data directory; only its own status says which.")
		}
		if height < n.initialStoredHeight || !isStarted && n.ledger.GetStatistics().DamagedCount > 0 {
			diagnosis.Causes = append(diagnosis.Causes, "A stored block that the restart needs is damaged, and no peer has supplied it yet.")
		}
		if isStarted {
			diagnosis.Causes = append(diagnosis.Causes, status.Reason)
		}
	}
	n.describeBeaconKey(&diagnosis, status)
	n.describeFork(&diagnosis)
	return diagnosis
}

func describeState(status consensus.Status, current *membership) string {
	switch {
	case status.Phase == consensus.PhaseCatchingUp:
		return "catching_up"
	case !status.MayShowHead:
		return "recovering"
	case current.validator == nil:
		return "observing"
	case !status.IsVoting:
		return "recovering"
	default:
		return "voting"
	}
}

func (n *node) measureReachability(current *membership, diagnosis *client.Diagnosis) {
	snapshot := current.registry.Snapshot
	firms := make([]client.UnreachableFirm, len(current.registry.Firms))
	for index := range snapshot.Validators {
		validator := &snapshot.Validators[index]
		firm := &firms[validator.Firm]
		firm.Firm, firm.Name = validator.Firm, current.registry.Firms[validator.Firm].Name
		firm.ValidatorCount++
		diagnosis.TotalStake += validator.Stake
		link := n.transport.GetPeerStatus(validator.ID)
		if (current.validator != nil && validator.ID == current.validator.ID) || link.IsReachable && !link.AllowsOnlyFetch {
			diagnosis.ReachableStake += validator.Stake
		} else {
			firm.UnreachableStake += validator.Stake
			firm.UnreachableValidators++
			diagnosis.UnreachableValidators = append(diagnosis.UnreachableValidators, validator.ID)
		}
	}
	diagnosis.Beacon.Threshold, diagnosis.Beacon.TotalShares = snapshot.Beacon.Threshold(), len(snapshot.Beacon.ShareFirms)
	for _, holder := range snapshot.Beacon.ShareFirms {
		if int(holder) < len(firms) && firms[holder].UnreachableValidators < firms[holder].ValidatorCount {
			diagnosis.Beacon.ReachableShares++
		}
	}
	firms = slices.DeleteFunc(firms, func(firm client.UnreachableFirm) bool { return firm.UnreachableValidators == 0 })
	slices.SortStableFunc(firms, func(a, b client.UnreachableFirm) int { return cmp.Compare(b.UnreachableStake, a.UnreachableStake) })
	diagnosis.UnreachableFirms = firms
}

func listStallCauses(diagnosis *client.Diagnosis) (causes []string) {
	if !protocol.IsStakeQuorum(diagnosis.ReachableStake, diagnosis.TotalStake) {
		causes = append(causes, fmt.Sprintf("Only %.1f%% of stake is reachable, and a block needs more than two thirds.",
			100*float64(diagnosis.ReachableStake)/float64(diagnosis.TotalStake)))
	}
	if beacon := diagnosis.Beacon; !beacon.HasNextSeed && beacon.ReachableShares < beacon.Threshold {
		causes = append(causes, fmt.Sprintf("Only %d beacon shares are reachable, and a seed needs %d.", beacon.ReachableShares, beacon.Threshold))
	}
	return causes
}
