package protocol

// Rules has every difference between protocol versions. Other code tests these fields, and never compares
// version numbers. A block is executed and verified under the rules of its own version forever, so a
// released row never changes. docs/specification.md describes each difference.
type Rules struct {
	// LastActionType is the highest action type. An operation with a higher one is malformed.
	LastActionType ActionType
	// ConsensusMessageFormat is the first byte of the consensus messages that a validator sends.
	ConsensusMessageFormat uint8
	// DefaultBlockLimits apply until governance sets others.
	DefaultBlockLimits BlockLimits
	// BaseEntryLimit bounds a block's entries if BlockLimits.Bytes is at most its default. Above that, the limit grows in proportion.
	BaseEntryLimit int
	// AllowsGenesisBlockLimits lets a network that starts with this version have GenesisState.BlockLimits.
	AllowsGenesisBlockLimits bool
	// RequiresKeyProofs rejects add_key and rotate_validator_keys, which can register a key of another firm.
	RequiresKeyProofs bool
	// In one block, a firm's operations may use FirmWork units, and its stake's share of SharedWork.
	FirmWork   int
	SharedWork uint64
	// ExemptsProposalsFromWorkLimit lets the approvals of a proposal exceed the limit, as its actions may. In
	// exchange, an approved proposal runs at most once in a block.
	ExemptsProposalsFromWorkLimit bool
	// BoundsCommitteePeriod requires a certificate's committee period to be at most its commit period.
	BoundsCommitteePeriod bool
	// AllowsFallbackSeed lets an epoch have the seed of Version.DeriveFallbackSeed.
	AllowsFallbackSeed bool
	// FallbackSeedCoversAccumulator keeps that seed unknown until the keys of its epoch are fixed.
	FallbackSeedCoversAccumulator bool
	// CommitsCheckpoints gives a header its CheckpointHash, and lets the block end a checkpoint.
	CommitsCheckpoints bool
	// CommitsState makes the CheckpointHash cover a compacted state too, which is what a sync downloads.
	CommitsState bool
	// AllowsReservations is AllowsExtendedTransfers for reservations, posts and voids, and lets the ledger write releases. It needs
	// CommitsStateTable.
	AllowsReservations bool
	// AllowsPredecessors is AllowsExtendedTransfers for transactions with a Predecessor.
	AllowsPredecessors bool
	// AllowsMessages is AllowsExtendedTransfers for messages.
	AllowsMessages bool
	// AllowsExtendedTransfers gives positions to returns, groups, funding and defunding. Without it they are
	// skipped, like a transaction with an unknown key, and their batch stays valid.
	AllowsExtendedTransfers bool
	// PrunesBatches removes the transactions that take no position from the stored block, and gives a header its
	// ProposedManifestHash.
	PrunesBatches bool
	// CommitsHistory gives a header its HistoryRoot.
	CommitsHistory bool
	// DefaultAllowance bounds a firm's transfers until governance sets another, and OperationAllowance its operations.
	DefaultAllowance, OperationAllowance Allowance
	// MinAllowanceMargin bounds from below the entries between two stages that enforce an allowance, which otherwise are those of
	// a full block. Several small blocks can be in flight at once.
	MinAllowanceMargin int
	// StoresRefillAtChange makes a firm's new allowance apply from its block, instead of from the firm's last charge.
	StoresRefillAtChange bool
	// CommitsStateTable makes the state hash and checkpoints cover the rows of the state table. Without it they cover only its
	// counters, as balances.
	CommitsStateTable bool
	// PreparesEarly makes a prepare vote name the block's parent. In short rounds it may then precede the parent's certificate.
	PreparesEarly bool
	// CommitsRoundInterval gives a header its RoundIntervalMillis.
	CommitsRoundInterval bool
	// HalvesFirstCommittee gives step 0 of period 0 half the seats of the other committees.
	HalvesFirstCommittee bool
	// BroadcastsSignatureHints lets a validator broadcast a batch with hints for its signatures, which earlier releases cannot parse.
	BroadcastsSignatureHints bool
	// EmptiesLateBlocks gives a block from FirstEmptyPeriod on no entry, so it neither releases nor settles a pending transfer.
	EmptiesLateBlocks bool
	// SharesAllReleases serves revoked keys and suspended payees before any payer exceeds its share of a block's releases.
	SharesAllReleases bool
	// ResumptionWakesQueues examines every queue again after resume_firm.
	ResumptionWakesQueues bool
}

// FirstEmptyPeriod is the first period of a round whose new blocks list no batch. Validators prepare those whatever their age.
const FirstEmptyPeriod = 8

// HasAllowances reports whether execution charges firms' allowances.
func (r *Rules) HasAllowances() bool { return r.DefaultAllowance != Allowance{} }

// rulesByVersion has the rules of version 1 first.
var rulesByVersion = []Rules{
	{
		LastActionType:         ActionResumeFirm,
		DefaultBlockLimits:     BlockLimits{Bytes: MaxBlockBytes, BatchCount: MaxManifestBatches},
		BaseEntryLimit:         1 << 20,
		ConsensusMessageFormat: 1,
		FirmWork:               1000,
	},
	{
		LastActionType:                ActionSetAllowance,
		DefaultBlockLimits:            BlockLimits{Bytes: 160 << 20, BatchCount: 2048}, // 2 s of 150,000 transfers/s of 500 bytes
		BaseEntryLimit:                1 << 20,
		ConsensusMessageFormat:        1,
		RequiresKeyProofs:             true,
		FirmWork:                      64,
		SharedWork:                    1000,
		ExemptsProposalsFromWorkLimit: true,
		BoundsCommitteePeriod:         true,
		AllowsFallbackSeed:            true,
		CommitsCheckpoints:            true,
		AllowsExtendedTransfers:       true,
		DefaultAllowance:              Allowance{TransfersPerSecond: 2000, Burst: 5_000_000},
		OperationAllowance:            Allowance{TransfersPerSecond: 100, Burst: 100_000},
	},
	{
		LastActionType:                ActionSetAllowance,
		DefaultBlockLimits:            BlockLimits{Bytes: 160 << 20, BatchCount: HighestBlockBatchCount},
		BaseEntryLimit:                1 << 20,
		ConsensusMessageFormat:        1,
		RequiresKeyProofs:             true,
		FirmWork:                      64,
		SharedWork:                    1000,
		ExemptsProposalsFromWorkLimit: true,
		BoundsCommitteePeriod:         true,
		AllowsFallbackSeed:            true,
		CommitsCheckpoints:            true,
		AllowsExtendedTransfers:       true,
		FallbackSeedCoversAccumulator: true,
		CommitsState:                  true,
		PrunesBatches:                 true,
		CommitsHistory:                true,
		DefaultAllowance:              Allowance{TransfersPerSecond: 8000, Burst: 10_000_000}, // the peak load, at a cost of 2 each
		OperationAllowance:            Allowance{TransfersPerSecond: 100, Burst: 100_000},
	},
	{
		LastActionType:                ActionSetAllowance,
		DefaultBlockLimits:            BlockLimits{Bytes: 160 << 20, BatchCount: HighestBlockBatchCount},
		BaseEntryLimit:                1 << 19, // 2 s of 250,000 transfers/s
		ConsensusMessageFormat:        1,
		RequiresKeyProofs:             true,
		FirmWork:                      64,
		SharedWork:                    1000,
		ExemptsProposalsFromWorkLimit: true,
		BoundsCommitteePeriod:         true,
		AllowsFallbackSeed:            true,
		CommitsCheckpoints:            true,
		AllowsExtendedTransfers:       true,
		FallbackSeedCoversAccumulator: true,
		CommitsState:                  true,
		PrunesBatches:                 true,
		CommitsHistory:                true,
		DefaultAllowance:              Allowance{TransfersPerSecond: 8000, Burst: 10_000_000},
		OperationAllowance:            Allowance{TransfersPerSecond: 100, Burst: 100_000},
		StoresRefillAtChange:          true,
	},
	{
		LastActionType:                ActionRemoveSupervisor,
		DefaultBlockLimits:            BlockLimits{Bytes: 40 << 20, BatchCount: HighestBlockBatchCount},
		BaseEntryLimit:                96 << 10, // 2 s of 40,000 transfers/s, and MaxLedgerEntries
		MinAllowanceMargin:            1<<19 - MaxLedgerEntries,
		ConsensusMessageFormat:        2,
		RequiresKeyProofs:             true,
		FirmWork:                      64,
		SharedWork:                    1000,
		ExemptsProposalsFromWorkLimit: true,
		BoundsCommitteePeriod:         true,
		AllowsFallbackSeed:            true,
		CommitsCheckpoints:            true,
		AllowsReservations:            true,
		AllowsMessages:                true,
		AllowsPredecessors:            true,
		AllowsExtendedTransfers:       true,
		FallbackSeedCoversAccumulator: true,
		CommitsState:                  true,
		PrunesBatches:                 true,
		CommitsHistory:                true,
		DefaultAllowance:              Allowance{TransfersPerSecond: 20_000, Burst: 10_000_000}, // half of 20,000 transfers/s, at a cost of 2 each
		OperationAllowance:            Allowance{TransfersPerSecond: 100, Burst: 100_000},
		StoresRefillAtChange:          true,
		PreparesEarly:                 true,
		AllowsGenesisBlockLimits:      true,
		CommitsRoundInterval:          true,
		HalvesFirstCommittee:          true,
		CommitsStateTable:             true,
		BroadcastsSignatureHints:      true,
	},
	{
		LastActionType:                ActionRemoveSupervisor,
		DefaultBlockLimits:            BlockLimits{Bytes: 40 << 20, BatchCount: HighestBlockBatchCount},
		BaseEntryLimit:                96 << 10,
		MinAllowanceMargin:            1<<19 - MaxLedgerEntries,
		ConsensusMessageFormat:        2,
		RequiresKeyProofs:             true,
		FirmWork:                      64,
		SharedWork:                    1000,
		ExemptsProposalsFromWorkLimit: true,
		BoundsCommitteePeriod:         true,
		AllowsFallbackSeed:            true,
		CommitsCheckpoints:            true,
		AllowsReservations:            true,
		AllowsMessages:                true,
		AllowsPredecessors:            true,
		AllowsExtendedTransfers:       true,
		FallbackSeedCoversAccumulator: true,
		CommitsState:                  true,
		PrunesBatches:                 true,
		CommitsHistory:                true,
		DefaultAllowance:              Allowance{TransfersPerSecond: 20_000, Burst: 10_000_000},
		OperationAllowance:            Allowance{TransfersPerSecond: 100, Burst: 100_000},
		StoresRefillAtChange:          true,
		PreparesEarly:                 true,
		AllowsGenesisBlockLimits:      true,
		CommitsRoundInterval:          true,
		HalvesFirstCommittee:          true,
		CommitsStateTable:             true,
		BroadcastsSignatureHints:      true,
		EmptiesLateBlocks:             true,
		SharesAllReleases:             true,
		ResumptionWakesQueues:         true,
	},
}
