package scenario

// Action is the kind of a fault.
type Action string

// Actions.
const (
	ActionKill           Action = "kill"
	ActionPowerLoss      Action = "power_loss"
	ActionPause          Action = "pause"
	ActionPartition      Action = "partition"
	ActionWipeDisk       Action = "wipe_disk"
	ActionRestoreOldDisk Action = "restore_old_disk"
	ActionCorruptDisk    Action = "corrupt_disk"
	ActionDiskFull       Action = "disk_full"
	ActionUnmountArchive Action = "unmount_archive"
	ActionDegradeNetwork Action = "degrade_network"
	ActionLimitCPU       Action = "limit_cpu"
	ActionPauseRoles     Action = "pause_roles"
	ActionClockSkew      Action = "clock_skew"
	ActionByzantine      Action = "byzantine"
	ActionTwins          Action = "twins"
	ActionChangeStake    Action = "change_stake"

	ActionSetRoundInterval Action = "set_round_interval"
)

// Actions lists every action but ActionUnmountArchive, which needs an archive, and ActionSetRoundInterval, which needs time.
var Actions = []Action{
	ActionKill, ActionPowerLoss, ActionPause, ActionPartition, ActionWipeDisk, ActionRestoreOldDisk, ActionCorruptDisk,
	ActionDiskFull, ActionDegradeNetwork, ActionLimitCPU, ActionPauseRoles, ActionClockSkew, ActionByzantine, ActionTwins, ActionChangeStake,
}

// IsDishonest reports whether the action makes its targets faulty validators.
func (a Action) IsDishonest() bool { return a == ActionByzantine || a == ActionTwins }

// IsProposal reports whether governance applies the action.
func (a Action) IsProposal() bool { return a == ActionChangeStake || a == ActionSetRoundInterval }

// Behavior is what the target of ActionByzantine does.
type Behavior string

// Behaviors, each with what the faulty validator does.
const (
	BehaviorEquivocate   Behavior = "equivocate"    // sends conflicting blocks and votes to two halves of its peers
	BehaviorWithholdBody Behavior = "withhold_body" // sends its priority and serves no body, except to a quarter of its peers in odd rounds
	BehaviorLatePriority Behavior = "late_priority" // delays its priority and body until the committee's vote
	BehaviorInvalidBlock Behavior = "invalid_block" // proposes and votes for a block with a wrong field, or a batch that does not exist
	BehaviorInvalidVotes Behavior = "invalid_votes" // sends votes, quorums and seed shares with invalid signatures
	BehaviorDropRelay    Behavior = "drop_relay"    // relays and serves no shard, batch, body or quorum
	BehaviorFlood        Behavior = "flood"         // sends 2,500 useless or damaged messages a second, and five batches of unauthorized transfers
	BehaviorCensor       Behavior = "censor"        // omits firm 0's transfers as proposer, batcher and relay
)

// Behaviors lists every behavior.
var Behaviors = []Behavior{
	BehaviorEquivocate, BehaviorWithholdBody, BehaviorLatePriority, BehaviorInvalidBlock,
	BehaviorInvalidVotes, BehaviorDropRelay, BehaviorFlood, BehaviorCensor,
}

// Values of Target.Role.
const (
	RoleProposer = "proposer"
	RoleIngress  = "ingress"
)

// Fault is one entry of the fault schedule.
type Fault struct {
	At       Seconds `json:"at_s"`
	Duration Seconds `json:"duration_s"`
	Action   Action  `json:"action"`
	Target   Target  `json:"target"`
	Repeat   int     `json:"repeat,omitzero"`
	Every    Seconds `json:"every_s,omitzero"`

	OneWay bool    `json:"one_way,omitzero"`
	Age    Seconds `json:"age_s,omitzero"`
	LinkOverride
	Offset   Millis   `json:"offset_ms,omitzero"`
	Behavior Behavior `json:"behavior,omitzero"`
	Factor   float64  `json:"factor,omitzero"`
	Cores    int      `json:"cores,omitzero"`
	Reaction Millis   `json:"reaction_ms,omitzero"`

	RoundInterval Millis `json:"round_interval_ms,omitzero"`
	// MaxLateness, unless 0, bounds the time by which a block exceeds the interval, from At to the end of the load.
	MaxLateness Millis `json:"max_lateness_ms,omitzero"`
}

// LinkOverride holds the link properties that ActionDegradeNetwork replaces. Nil keeps the scenario's.
type LinkOverride struct {
	Jitter         *Millis  `json:"jitter_ms,omitzero"`
	LossPercent    *float64 `json:"loss_percent,omitzero"`
	BandwidthMbit  *float64 `json:"bandwidth_mbit_s,omitzero"`
	MaxPacketBytes *int     `json:"max_packet_bytes,omitzero"`
}

// Target selects validators. Exactly one selector is set.
type Target struct {
	StakeShare         float64 `json:"stake_share,omitzero"`
	SmallestFirmsShare float64 `json:"smallest_firms_share,omitzero"`
	Firms              []int   `json:"firms,omitzero"`
	Region             *int    `json:"region,omitzero"`
	Role               string  `json:"role,omitzero"`
	Count              int     `json:"count,omitzero"`
	All                bool    `json:"all,omitzero"`
}
