package consensus

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A validator uses exactly one seed in a period: the beacon's, or the fallback if its operator has abandoned the
// beacon key. Only a lock overrides that, and no timeout selects the fallback. So a block with the fallback seed gets
// its first PrepareQuorum only if a stake quorum has abandoned the key.

// deriveFallbackSeed returns the fallback seed of epoch, or nil if its version has none. The head is in the
// epoch before, at or above its seed height.
func (c *Core) deriveFallbackSeed(epoch uint64) *protocol.BLSSignature {
	version := c.getVersion(epoch)
	if !version.Rules().AllowsFallbackSeed {
		return nil
	}
	return new(version.DeriveFallbackSeed(c.network, epoch, &c.head.Header))
}

// updateAbandonment is called only while the beacon's seed is unknown, and between periods.
func (s *seedState) updateAbandonment() {
	s.usesFallback = s.fallback != nil && s.signers.IsBeaconKeyAbandoned()
}

// reselectSeed starts a period above 0 of an epoch's first round. Faulty stake that holds the missing shares can
// show the beacon's seed to some validators, and reveal a lock with it after they have all abandoned the key.
func (c *Core) reselectSeed(r *round) {
	if r.number != c.parameters.GetFirstHeight(r.epoch.number) {
		return
	}
	c.seed.updateAbandonment()
	seedSignature := c.findSeed(r.epoch.number)
	if r.lock != nil {
		if body := r.findBlock(r.lock.Block).body; body != nil {
			seedSignature = &body.Header.SeedSignature
		}
	}
	if seedSignature != nil {
		r.seedSignature, r.seed = seedSignature, c.network.DeriveRoundSeed(*seedSignature, r.number)
		c.buffer.needsReplay = true
	}
}

// hasOtherSeed reports whether the body of block has another seed than this validator uses in r. Its
// committee quorums are then drawn from a seed that the block does not have.
func (r *round) hasOtherSeed(block *blockState) bool {
	if block.body == nil || r.seedSignature == nil {
		return false
	}
	return block.body.Header.SeedSignature != *r.seedSignature
}
