package consensus

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A validator uses exactly one seed for an epoch: the beacon's, or the fallback if its operator has abandoned
// the beacon key. No message and no timeout selects the fallback. So a block with the fallback seed is certified
// only if a stake quorum has abandoned the key, and from then on one with the beacon's seed cannot be.

// deriveFallbackSeed returns the fallback seed of epoch, or nil if its version has none. The head is in the
// epoch before.
func (c *Core) deriveFallbackSeed(epoch uint64) *protocol.BLSSignature {
	if !c.getVersion(epoch).Rules().AllowsFallbackSeed {
		return nil
	}
	return new(c.network.DeriveFallbackSeed(epoch, c.head.Header.SeedSignature))
}

// updateAbandonment is called only while the beacon's seed is unknown.
func (s *seedState) updateAbandonment() {
	s.usesFallback = s.fallback != nil && s.signers.IsBeaconKeyAbandoned()
}

// hasOtherSeed reports whether the body of block has another seed than this validator uses in r. Its
// committee quorums are then drawn from a seed that the block does not have.
func (r *round) hasOtherSeed(block *blockState) bool {
	if block.body == nil || r.seedSignature == nil {
		return false
	}
	return block.body.Header.SeedSignature != *r.seedSignature
}
