package protocol

import (
	"math/bits"
	"slices"
)

// HistoryFrontier is the state from which Header.HistoryRoot follows block by block. It has the roots of the perfect
// subtrees that cover BlockCount block hashes, largest first: one for each set bit of BlockCount. It is immutable.
type HistoryFrontier struct {
	BlockCount uint64 `json:"block_count"`
	Peaks      []Hash `json:"peaks"`
}

// IsValid reports whether Peaks has the length that BlockCount needs.
func (f HistoryFrontier) IsValid() bool { return len(f.Peaks) == bits.OnesCount64(f.BlockCount) }

// AddBlock returns the frontier after the block with hash.
func (f HistoryFrontier) AddBlock(network Network, hash Hash) HistoryFrontier {
	keptCount := len(f.Peaks) - bits.TrailingZeros64(^f.BlockCount)
	return HistoryFrontier{BlockCount: f.BlockCount + 1, Peaks: append(slices.Clip(f.Peaks[:keptCount]), foldPeaks(network, f.Peaks[keptCount:], hash))}
}

// ComputeRoot returns the HistoryRoot of the header at height BlockCount+1.
func (f HistoryFrontier) ComputeRoot(network Network) Hash {
	if len(f.Peaks) == 0 {
		return Hash{}
	}
	return foldPeaks(network, f.Peaks[:len(f.Peaks)-1], f.Peaks[len(f.Peaks)-1])
}

func foldPeaks(network Network, peaks []Hash, last Hash) Hash {
	for _, peak := range slices.Backward(peaks) {
		last = hashMerkleNode(network, peak, last)
	}
	return last
}

// HistoryProof proves a block's hash against the HistoryRoot of a later header.
type HistoryProof struct {
	// CheckpointHeight is the height of that later header, the verifier's trusted head.
	CheckpointHeight uint64 `json:"checkpoint_height"`
	Path             []Hash `json:"path"`
}

// Verify checks that the block at height, which is at least 1, has hash in the chain of the trusted header.
func (p *HistoryProof) Verify(network Network, trusted *Header, height uint64, hash Hash) error {
	return verifyMerklePath(network, trusted.HistoryRoot, hash, height-1, max(trusted.Height, 1)-1, p.Path)
}
