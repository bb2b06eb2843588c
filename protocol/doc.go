// Package protocol defines Dovetail's types, their canonical encodings and the digests that are signed.
//
// It needs no cgo. Package verify checks signatures and sortition proofs; docs/specification.md
// describes every byte.
package protocol

// FormatVersion is the version byte of transactions, batches, snapshots and genesis files. It is not the
// protocol Version, which headers carry.
const FormatVersion = 1

// ExtendedFormatVersion is the version byte of a transaction whose transfers are not plain.
const ExtendedFormatVersion = 2

// Limits that every validator enforces.
const (
	MaxReferenceBytes        = 4096
	MaxTransactionBytes      = 64 << 10
	MaxTransactionTransfers  = 1024
	MaxBatchBytes            = 256 << 10
	MaxBlockBytes            = 32 << 20 // BlockLimits.Bytes of protocol version 1
	MaxManifestBatches       = 1024     // BlockLimits.BatchCount of protocol version 1
	MaxFirms                 = 1024
	MaxValidators            = 8192 // validator IDs are below this value
	MaxBeaconShares          = 512
	MaxFirmKeys              = 64
	MaxActions               = 4096
	MaxNameBytes             = 64
	MaxAddressBytes          = 255
	MaxCommitteeStep         = 3
	MaxCommitteeVotes        = 1024
	MaxTotalStake            = 1_000_000_000_000_000 // exact in a JavaScript number
	MaxAccountNumber         = 1<<48 - 1
	maxGenesisAccountRanges  = 1 << 20
	maxOperationPayloadBytes = MaxTransactionBytes - 256
)
