// Package simulation runs the production consensus.Core, dataplane.Core, catchup.Core and transport.Scheduler of many
// validators in virtual time, from a seed, under CPU and link budgets. Cryptography, the ledger and the clients are models.
// journal/decisions/joint-simulator.md has the method and its limits.
package simulation

import (
	"io"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// These are the defaults of Scenario.
const (
	roundInterval = 2 * time.Second
	transferBytes = 500
)

// Scenario describes one run. Equal scenarios give equal results, whatever ThreadCount is.
type Scenario struct {
	Seed                      uint64
	ValidatorCount, FirmCount int
	// FirstFirmStakeFactor, unless it is 0, multiplies the stake of firm 0 and leaves it as many validators.
	FirstFirmStakeFactor float64
	// HasEqualFirms gives each firm as many validators. Otherwise their number follows its stake.
	HasEqualFirms bool
	// HasSites makes each firm a site, whose packets have no loss or jitter, and a delay of one Step.
	HasSites bool
	// RoundInterval and TransferBytes, a mean, have defaults for 0.
	RoundInterval time.Duration
	TransferBytes int
	// Step is the least delay of a packet, and a multiple of 5 ms. A longer one runs faster.
	Step time.Duration
	// Progress, unless it is nil, receives each row of the timeline as it ends, without the offered count and the p99.
	Progress io.Writer
	// ThreadCount threads run the hosts.
	ThreadCount int
	// OmitsUnusedEntries saves the memory of the entry index in validators that are neither gateways nor batchers.
	OmitsUnusedEntries bool

	Network Network
	// ValidatorsPerHost validators share CoresPerHost cores, on which each unit cost takes CostFactor times as long.
	ValidatorsPerHost        int
	CoresPerHost, CostFactor float64
	// StealShares has the share of time that each of the first hosts loses to other virtual machines.
	StealShares []float64
	// StealTime, unless it is 0, is the mean length of the pauses in which a host loses that share. Otherwise it runs slower.
	StealTime time.Duration
	// ReportsTimerDelay tells each Core how long a thread of its host waits for the CPU.
	ReportsTimerDelay bool

	// VoteDelay lengthens every round, as a quorum does that needs a slow validator.
	VoteDelay time.Duration

	Phases []Phase
	// FirmZipf is the exponent of the firms' parts of the load, or 0 for 1.
	FirmZipf float64
	// FloodTargets, unless it is nil, are the firms whose first validators get the transfers of Phase.FloodRate.
	FloodTargets []protocol.FirmID
	// FloodRetryShare of those transfers are retried at other validators.
	FloodRetryShare float64
	// OperationInterval, unless it is 0, separates operations, which the firms send in turn.
	OperationInterval time.Duration
	// BlockBytes, unless it is 0, replaces the byte limit of a block.
	BlockBytes int
	// EndsWithLoad saves the time after the load, and omits the checks of the final state.
	EndsWithLoad bool
	// ClientTimeout is the time without an outcome after which a client also submits to another validator.
	ClientTimeout time.Duration
	// RetriesOnHost makes it do so at any validator of its gateway's host, like the lab's basic client.
	RetriesOnHost bool
	// UsesAnyValidator sends each attempt, the first included, to a random validator.
	UsesAnyValidator bool
	Faults           []Fault
}

// Network applies to every packet. A capacity of 0 megabits a second is unlimited.
type Network struct {
	// MinDelay is the one-way delay inside a region, and MaxDelay the highest between two.
	MinDelay, MaxDelay, Jitter time.Duration
	// IsInOrder keeps jitter from reordering the packets between two validators.
	IsInOrder bool
	LossRate  float64
	// HostLossRates has the further loss of the packets that each of the first hosts receives.
	HostLossRates []float64
	// FirmMegabits limits a firm's traffic with other firms. It excludes HostMegabits.
	ValidatorMegabits, HostMegabits, FirmMegabits float64
	// QueueTime is the depth of each link's tail-drop queue, or 0 for 200 ms. SharedQueueTime, unless it is 0, replaces it
	// for the links of hosts and firms.
	QueueTime, SharedQueueTime time.Duration
	// From PathChangeTime on, every path loses AddedLossRate more, and has an MTU of 1,280 bytes if ReducesMTU.
	PathChangeTime time.Duration
	AddedLossRate  float64
	ReducesMTU     bool
}

// Phase is a period of Poisson arrivals. Firm 0 sends FloodRate on top of its part of Rate. Both are in transfers a second.
type Phase struct {
	Duration        time.Duration
	Rate, FloodRate float64
}

// FaultKind names what a Fault does to its targets.
type FaultKind string

// Faults of honest validators.
const (
	FaultPartition FaultKind = "partition"
	// FaultOutboundIsolation drops what the targets send to the others.
	FaultOutboundIsolation FaultKind = "outbound_isolation"
	FaultPause             FaultKind = "pause"
	// FaultStall pauses the targets, except for stallGap in each stallInterval.
	FaultStall FaultKind = "stall"
	// FaultKill restarts the targets with their applied blocks and no pending batch.
	FaultKill FaultKind = "kill"
	// FaultFreezeBatchers pauses each validator for freezeDuration once it is known as a batcher, up to StakeShare at once.
	FaultFreezeBatchers FaultKind = "freeze_batchers"
	// FaultFreezeKnown pauses the validators that have proposed a block before Start, the latest first.
	FaultFreezeKnown FaultKind = "freeze_known"
)

// Fault lasts from Start for Duration.
type Fault struct {
	Kind            FaultKind
	Start, Duration time.Duration
	// The targets are Validators and those of Firms, or else random ones up to StakeShare. All Byzantine faults of
	// a scenario draw in the same order, and spare the gateways.
	StakeShare float64
	Firms      []protocol.FirmID
	Validators []protocol.ValidatorID
}

func (f *Fault) getEnd() time.Duration { return f.Start + f.Duration }

func (s *Scenario) computeLoadEnd() (end time.Duration) {
	for _, phase := range s.Phases {
		end += phase.Duration
	}
	return end
}

// findPhase returns the zero Phase after the load.
func (s *Scenario) findPhase(now time.Duration) Phase {
	for _, phase := range s.Phases {
		if now -= phase.Duration; now < 0 {
			return phase
		}
	}
	return Phase{}
}
