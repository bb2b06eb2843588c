package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// MaxValidators keeps the peer ports of a run, two for each validator, in one small range.
	MaxValidators = 3000
	maxSeconds    = 7 * 24 * 3600
	maxMillis     = 60_000
	maxBandwidth  = 1e6
	maxCores      = 1024
	// minUndisturbedSeconds leaves a second that ends 5 s before the first disturbance, for the usual latency.
	minUndisturbedSeconds = 6
	maxPacketBytes        = 65_535
	minArchiveLocalBlocks = 16
	// minQueueMillis exceeds the 1 ms by which the shaper may pass a packet early.
	minQueueMillis = 2
)

func checkRange[T ~int | ~float64](field string, value, low, high T) error {
	if value < low || value > high {
		return fmt.Errorf("%s is %v, expected %v to %v", field, value, low, high)
	}
	return nil
}

func checkChoice[T ~string](field string, value T, choices ...T) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %q, expected one of %q", field, value, choices)
	}
	return nil
}

func checkInterval[T ~int | ~float64](field string, bounds []T, low, high T) error {
	if len(bounds) != 2 {
		return fmt.Errorf("%s has %d elements, expected [min, max]", field, len(bounds))
	}
	return errors.Join(checkRange(field+"[0]", bounds[0], low, high), checkRange(field+"[1]", bounds[1], bounds[0], high))
}

// Validate checks every field's range, and reports all errors together.
func (s *Scenario) Validate() error {
	validators, network, load := &s.Validators, &s.Network, &s.Load
	errs := []error{
		checkRange("warmup_s", s.Warmup, 0, maxSeconds),
		checkRange("validators.count", validators.Count, 1, MaxValidators),
		checkRange("validators.firm_count", validators.FirmCount, 1, min(validators.Count, protocol.MaxFirms)),
		checkRange("validators.top_five_share", validators.TopFiveShare, 0, 1),
		checkChoice("validators.allocation", validators.Allocation, AllocationEqual, AllocationProportional),
		checkRange("validators.node_stake_sigma", validators.NodeStakeSigma, 0, 5),
		checkRange("validators.block_mib", validators.BlockMiB, 0, protocol.HighestBlockBytes>>20),
		checkRange("validators.epoch_rounds", validators.EpochRounds, 4, 1_000_000),
		checkRange("validators.round_interval_ms", validators.RoundInterval, 50, maxMillis),
		checkRange("validators.sites_per_firm", validators.SitesPerFirm, 0, MaxValidators),
		checkRange("validators.cpu_cores", validators.CPUCores, 0, maxCores),
		checkRange("validators.archive_local_blocks", cmp.Or(validators.ArchiveLocalBlocks, minArchiveLocalBlocks), minArchiveLocalBlocks, 1_000_000),
		checkRange("network.region_count", network.RegionCount, 1, 256),
		checkInterval("network.delay_ms", network.Delay, 0, maxMillis),
		checkRange("network.jitter_ms", network.Jitter, 0, maxMillis),
		checkRange("network.loss_percent", network.LossPercent, 0, 100),
		checkRange("network.bandwidth_mbit_s", network.BandwidthMbit, 0, maxBandwidth),
		checkRange("network.firm_bandwidth_mbit_s", network.FirmBandwidthMbit, 0, maxBandwidth),
		checkRange("network.site_bandwidth_mbit_s", network.SiteBandwidthMbit, 0, maxBandwidth),
		checkRange("length of load.phases", len(load.Phases), 1, 1000),
		checkInterval("load.transfer_bytes", load.TransferBytes, 1, protocol.MaxReferenceBytes+128),
		checkRange("load.transfers_per_signature", load.TransfersPerSignature, 1, protocol.MaxTransactionTransfers),
		checkRange("load.account_count", load.AccountCount, 2*max(validators.FirmCount, 1), 50_000_000),
		checkRange("load.account_zipf", load.AccountZipf, 0, 5),
		checkRange("load.firm_zipf", load.FirmZipf, 0, 5),
		checkChoice("load.ingress", load.Ingress, IngressGateway, IngressFirm, IngressAny, IngressSingle),
		s.validateUpgrade(),
		checkChoice("load.client", load.Client, ClientBasic, ClientLibrary, ClientConnector),
		checkRange("load.client_timeout_ms", load.ClientTimeout, 10, maxMillis),
		checkRange("load.expiry_s", load.Expiry, 0.001, maxSeconds),
		checkRange("load.reads_per_transfer", load.ReadsPerTransfer, 0, 100),
		checkRange("load.duplicate_percent", load.DuplicatePercent, 0, 100),
		checkRange("load.conflict_percent", load.ConflictPercent, 0, 100),
		checkRange("load.overdraft_percent", load.OverdraftPercent, 0, 100),
		checkRange("load.invalid_percent", load.InvalidPercent, 0, 100),
		checkRange("load.settlements_per_s", load.SettlementsPerSecond, 0, 1000),
	}
	if network.Queue != nil {
		errs = append(errs, checkRange("network.queue_ms", *network.Queue, minQueueMillis, maxMillis))
	}
	if network.SiteBandwidthMbit > 0 && validators.SitesPerFirm == 0 {
		errs = append(errs, errors.New("network.site_bandwidth_mbit_s needs validators.sites_per_firm"))
	}
	if len(load.TransferBytes) == 2 {
		errs = append(errs, checkRange("load.transfers_per_signature times load.transfer_bytes[1]",
			load.TransfersPerSignature*load.TransferBytes[1], 1, protocol.MaxTransactionBytes))
	}
	for index, phase := range load.Phases {
		errs = append(errs,
			checkRange(fmt.Sprintf("load.phases[%d].duration_s", index), phase.Duration, 0.001, maxSeconds),
			checkRange(fmt.Sprintf("load.phases[%d].transfers_per_s", index), phase.TransfersPerS, 0, 1e6),
			checkRange(fmt.Sprintf("load.phases[%d].burst.firm", index), phase.Burst.Firm, 0, max(validators.FirmCount-1, 0)),
			checkRange(fmt.Sprintf("load.phases[%d].burst.transfers_per_s", index), phase.Burst.TransfersPerS, 0, 1e6))
	}
	for index := range s.Faults {
		if err := s.validateFault(&s.Faults[index]); err != nil {
			errs = append(errs, fmt.Errorf("faults[%d]: %w", index, err))
		}
	}
	if s.RequiresRecovery && len(load.Phases) > 0 {
		errs = append(errs, checkRange("with requires_recovery, the start of the first fault or second phase", s.GetFirstDisturbance(), minUndisturbedSeconds, maxSeconds))
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateFault(fault *Fault) error {
	errs := []error{
		checkRange("at_s", fault.At, 0, maxSeconds),
		checkRange("duration_s", fault.Duration, 0, maxSeconds),
		checkChoice("action", fault.Action, append(slices.Clip(Actions), ActionUnmountArchive, ActionSetRoundInterval)...),
		checkRange("repeat", fault.Repeat, 0, 10_000),
		s.validateTarget(&fault.Target),
	}
	if fault.Repeat > 1 {
		errs = append(errs, checkRange("every_s", fault.Every, 0.001, maxSeconds))
	}
	for _, extra := range []struct {
		field             string
		action            Action
		isSet, isRequired bool
	}{
		{"one_way", ActionPartition, fault.OneWay, false},
		{"age_s", ActionRestoreOldDisk, fault.Age != 0, true},
		{"jitter_ms, loss_percent, bandwidth_mbit_s or max_packet_bytes", ActionDegradeNetwork, fault.LinkOverride != LinkOverride{}, true},
		{"cores", ActionLimitCPU, fault.Cores != 0, true},
		{"reaction_ms", ActionPauseRoles, fault.Reaction != 0, false},
		{"offset_ms", ActionClockSkew, fault.Offset != 0, true},
		{"behavior", ActionByzantine, fault.Behavior != "", true},
		{"factor", ActionChangeStake, fault.Factor != 0, true},
		{"round_interval_ms", ActionSetRoundInterval, fault.RoundInterval != 0, true},
		{"max_lateness_ms", ActionSetRoundInterval, fault.MaxLateness != 0, false},
	} {
		if extra.isSet && fault.Action != extra.action {
			errs = append(errs, fmt.Errorf("%s is only for action %s", extra.field, extra.action))
		}
		if !extra.isSet && extra.isRequired && fault.Action == extra.action {
			errs = append(errs, fmt.Errorf("action %s needs %s", extra.action, extra.field))
		}
	}
	errs = append(errs, checkRange("age_s", fault.Age, 0, maxSeconds), checkRange("offset_ms", fault.Offset, -1e12, 1e12))
	errs = append(errs, checkRange("cores", fault.Cores, 0, maxCores), checkRange("reaction_ms", fault.Reaction, 0, maxMillis))
	if fault.Action == ActionPauseRoles && fault.Target.StakeShare == 0 {
		errs = append(errs, fmt.Errorf("action %s needs target.stake_share, which bounds the frozen stake", ActionPauseRoles))
	}
	if fault.Action == ActionUnmountArchive && s.Validators.ArchiveLocalBlocks == 0 {
		errs = append(errs, fmt.Errorf("action %s needs validators.archive_local_blocks", ActionUnmountArchive))
	}
	if fault.MaxPacketBytes != nil {
		errs = append(errs, checkRange("max_packet_bytes", *fault.MaxPacketBytes, 1, maxPacketBytes))
	}
	if fault.Jitter != nil {
		errs = append(errs, checkRange("jitter_ms", *fault.Jitter, 0, maxMillis))
	}
	if fault.LossPercent != nil {
		errs = append(errs, checkRange("loss_percent", *fault.LossPercent, 0, 100))
	}
	if fault.BandwidthMbit != nil {
		errs = append(errs, checkRange("bandwidth_mbit_s", *fault.BandwidthMbit, 0, maxBandwidth))
	}
	if fault.Behavior != "" {
		errs = append(errs, checkChoice("behavior", fault.Behavior, Behaviors...))
	}
	if fault.Action == ActionChangeStake {
		errs = append(errs, checkRange("factor", fault.Factor, 0.001, 100))
	}
	if fault.Action == ActionSetRoundInterval {
		errs = append(errs, checkRange("round_interval_ms", fault.RoundInterval, protocol.LowestRoundIntervalMillis, protocol.HighestRoundIntervalMillis),
			checkRange("max_lateness_ms", fault.MaxLateness, 0, maxMillis))
		if !fault.Target.All {
			errs = append(errs, fmt.Errorf("action %s needs target.all", fault.Action))
		}
	}
	if fault.Action.IsProposal() {
		errs = append(errs, checkRange("duration_s", fault.Duration, 0, 0))
	}
	// These actions need their targets before the fault begins.
	if fault.Target.Role == RoleProposer && (fault.Action.IsDishonest() || fault.Action == ActionRestoreOldDisk || fault.Action == ActionChangeStake) {
		errs = append(errs, fmt.Errorf("action %s cannot target role %s", fault.Action, RoleProposer))
	}
	return errors.Join(errs...)
}

func (s *Scenario) validateTarget(target *Target) error {
	selectorCount := 0
	for _, isSet := range []bool{target.StakeShare != 0, target.SmallestFirmsShare != 0, len(target.Firms) > 0, target.Region != nil, target.Role != "", target.All} {
		if isSet {
			selectorCount++
		}
	}
	if selectorCount != 1 {
		return fmt.Errorf("target has %d selectors, expected one of stake_share, smallest_firms_share, firms, region, role and all", selectorCount)
	}
	errs := []error{
		checkRange("target.stake_share", target.StakeShare, 0, 1),
		checkRange("target.smallest_firms_share", target.SmallestFirmsShare, 0, 1),
	}
	for _, firm := range target.Firms {
		errs = append(errs, checkRange("element of target.firms", firm, 0, s.Validators.FirmCount-1))
	}
	if target.Region != nil {
		errs = append(errs, checkRange("target.region", *target.Region, 0, s.Network.RegionCount-1))
	}
	if target.Role != "" {
		errs = append(errs, checkChoice("target.role", target.Role, RoleProposer, RoleIngress))
	}
	if target.Role == RoleIngress {
		errs = append(errs, checkRange("target.count", target.Count, 0, s.Validators.Count))
	} else if target.Count != 0 {
		errs = append(errs, fmt.Errorf("target.count is only for role %s", RoleIngress))
	}
	return errors.Join(errs...)
}
