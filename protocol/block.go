package protocol

import (
	"cmp"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Header is the public part of a block. It reveals no payment data and no network address.
type Header struct {
	// Version selects the block's rules, and the other fields. The JSON form omits version 1.
	Version Version `json:"version,omitzero"`
	Height  uint64  `json:"height"`
	// Period is the period of the first proposal of this block, which ProposerProof is for.
	Period uint32 `json:"period"`
	// Parent is the hash of the previous header, or the genesis hash at height 1.
	Parent    Hash `json:"parent"`
	Timestamp Time `json:"timestamp_ms"`
	// NextRoundTime is the scheduled start of the next round; see Parameters.ComputeNextRoundTime.
	NextRoundTime Time        `json:"next_round_time_ms"`
	Proposer      ValidatorID `json:"proposer"`
	ProposerProof VRFProof    `json:"proposer_proof"`
	// SeedSignature is the threshold signature whose hash is the seed of this block's epoch.
	SeedSignature BLSSignature `json:"seed_signature"`
	// SeedAccumulator covers the proposers of the epoch's first half up to this block.
	SeedAccumulator  Hash   `json:"seed_accumulator"`
	SnapshotHash     Hash   `json:"snapshot_hash"`
	NextSnapshotHash Hash   `json:"next_snapshot_hash"`
	ManifestHash     Hash   `json:"manifest_hash"`
	EntryCount       uint32 `json:"entry_count"`
	EntriesRoot      Hash   `json:"entries_root"`
	// StateHash chains every change to balances, keys, the registry and network addresses.
	StateHash Hash `json:"state_hash"`
	// CheckpointHash commits to the whole state at Parameters.GetCheckpointHeight. Version 1 lacks it.
	CheckpointHash Hash `json:"checkpoint_hash,omitzero"`
	// ProposedManifestHash is that of the proposal's manifest, or zero if pruning has left that manifest unchanged.
	// ManifestHash is that of the stored block. From version 3.
	ProposedManifestHash Hash `json:"proposed_manifest_hash,omitzero"`
	// HistoryRoot is the Merkle root of the hashes of the blocks from height 1 to the parent. From version 3.
	HistoryRoot Hash `json:"history_root,omitzero"`
	// RoundIntervalMillis is the interval that governance has set for this epoch, or 0 if that of genesis still applies.
	// See Parameters.GetRoundInterval. From version 5.
	RoundIntervalMillis uint32 `json:"round_interval_ms,omitzero"`
}

// GetProposedManifestHash returns the hash of the manifest that consensus votes on.
func (h *Header) GetProposedManifestHash() Hash {
	return cmp.Or(h.ProposedManifestHash, h.ManifestHash)
}

// Code implements codec.Message.
func (h *Header) Code(c *codec.Coder) {
	h.Version.Code(c)
	c.Fail(h.Version.CheckSupported())
	codec.Uint64(c, &h.Height)
	codec.Uint32(c, &h.Period)
	c.Fixed(h.Parent[:])
	codec.Uint64(c, &h.Timestamp)
	codec.Uint64(c, &h.NextRoundTime)
	codec.Uint16(c, &h.Proposer)
	c.Fixed(h.ProposerProof[:])
	c.Fixed(h.SeedSignature[:])
	c.Fixed(h.SeedAccumulator[:])
	c.Fixed(h.SnapshotHash[:])
	c.Fixed(h.NextSnapshotHash[:])
	c.Fixed(h.ManifestHash[:])
	codec.Uint32(c, &h.EntryCount)
	c.Fixed(h.EntriesRoot[:])
	c.Fixed(h.StateHash[:])
	rules := h.Version.Rules()
	if rules.CommitsCheckpoints {
		c.Fixed(h.CheckpointHash[:])
	}
	if rules.PrunesBatches {
		c.Fixed(h.ProposedManifestHash[:])
	}
	if rules.CommitsHistory {
		c.Fixed(h.HistoryRoot[:])
	}
	if rules.CommitsRoundInterval {
		codec.Uint32(c, &h.RoundIntervalMillis)
	}
}

// Hash returns the block hash. The header at height 0 stands for genesis and has the genesis hash.
func (h *Header) Hash(network Network) Hash {
	if h.Height == 0 {
		return Hash(network)
	}
	return network.DigestMessage("header", h)
}

// Manifest lists the hashes of a block's batches in execution order. It is not public.
type Manifest []Hash

// Code implements codec.Message.
func (m *Manifest) Code(c *codec.Coder) {
	codec.List(c, "manifest", (*[]Hash)(m), HighestBlockBatchCount, (*Hash).Code)
}

// Hash returns the value of Header.ManifestHash.
func (m Manifest) Hash(network Network) Hash { return network.DigestMessage("manifest", &m) }

// Block is a header with its proposed manifest, in consensus, or with its stored one. The batches travel separately.
type Block struct {
	Header   Header
	Manifest Manifest
}

// Code implements codec.Message.
func (b *Block) Code(c *codec.Coder) {
	b.Header.Code(c)
	b.Manifest.Code(c)
}

// Certificate proves that a block is final. Its two parts may come from different periods.
type Certificate struct {
	Committee CommitteeQuorum `json:"committee"`
	// CommitPeriod is the period in which Commit was signed.
	CommitPeriod uint32      `json:"commit_period"`
	Commit       StakeQuorum `json:"commit"`
}

// Code implements codec.Message.
func (t *Certificate) Code(c *codec.Coder) {
	t.Committee.Code(c)
	codec.Uint32(c, &t.CommitPeriod)
	t.Commit.Code(c)
}

// CertifiedBlock is a block with its certificate.
type CertifiedBlock struct {
	Block
	Certificate Certificate
}

// Code implements codec.Message.
func (b *CertifiedBlock) Code(c *codec.Coder) {
	b.Block.Code(c)
	b.Certificate.Code(c)
}

// CertifiedHeader is the public part of a certified block.
type CertifiedHeader struct {
	Header      Header      `json:"header"`
	Certificate Certificate `json:"certificate"`
}

// Code implements codec.Message.
func (h *CertifiedHeader) Code(c *codec.Coder) {
	h.Header.Code(c)
	h.Certificate.Code(c)
}
