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
}

// rulesByVersion has the rules of version 1 first.
var rulesByVersion = []Rules{
	{
		LastActionType:         ActionResumeFirm,
		DefaultBlockLimits:     BlockLimits{Bytes: MaxBlockBytes, BatchCount: MaxManifestBatches},
		ConsensusMessageFormat: 1,
	},
	{
		LastActionType:         ActionType(len(actionTypeNames)),
		DefaultBlockLimits:     BlockLimits{Bytes: 160 << 20, BatchCount: 2048}, // 2 s of 150,000 transfers/s of 500 bytes
		ConsensusMessageFormat: 1,
	},
}
