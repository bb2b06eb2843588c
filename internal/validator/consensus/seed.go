package consensus

import (
	"cmp"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/beacon"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// seedState obtains the seed of one epoch. Shares go to public collectors, which broadcast the seed.
type seedState struct {
	// collector is nil before the first seed that this process has to obtain.
	collector *beacon.Collector
	epoch     uint64
	// signers is the epoch whose beacon key signs the seed.
	signers    *epochState
	signatures []protocol.BLSSignature
	hasSent    bool
	sendAt     time.Duration
	// route has collectors of signers, and successorRoute those of the seed's own epoch.
	route, successorRoute collectorRoute
	// isSaved means that the collector's seed is on the disk, or on its way there.
	isSaved bool
	// fallback is nil if the epoch's version has no fallback seed.
	fallback     *protocol.BLSSignature
	usesFallback bool
}

// openSeedCollector starts on the next seed once the head has fixed its message. Releasing a share any
// earlier would let a proposer compute the seed while it can still affect the accumulator.
func (c *Core) openSeedCollector() {
	header := &c.head.Header
	epoch := c.parameters.GetEpoch(header.Height)
	if header.Height > 0 {
		if header.Height < c.parameters.GetSeedHeight(epoch) {
			return
		}
		epoch++
	}
	if c.seed.collector != nil && c.seed.epoch == epoch {
		return
	}
	signers := c.getEpoch(header.Height)
	c.seed = seedState{
		collector: beacon.NewCollector(signers, &signers.GetSnapshot().Beacon, c.network.DigestSeedMessage(epoch, header.SeedAccumulator)),
		epoch:     epoch,
		signers:   signers,
		// The delay lets the collectors apply the same block first.
		sendAt:   c.now + c.timing.getMessageDelay()/2,
		fallback: c.deriveFallbackSeed(epoch),
	}
	c.seed.updateAbandonment()
}

// findSeed returns the seed signature of epoch, or nil.
func (c *Core) findSeed(epoch uint64) *protocol.BLSSignature {
	if header := &c.head.Header; header.Height > 0 && c.parameters.GetEpoch(header.Height) == epoch {
		return &header.SeedSignature
	}
	if c.seed.collector == nil || c.seed.epoch != epoch {
		return nil
	}
	if c.seed.usesFallback {
		return c.seed.fallback
	}
	return c.seed.collector.GetSeed()
}

// loadSeed reports whether the seed of r is known.
func (c *Core) loadSeed(r *round) bool {
	if r.seedSignature != nil {
		return true
	}
	r.seedSignature = c.findSeed(r.epoch.number)
	if parent := &r.parent.Header; parent.Height >= c.parameters.GetFirstHeight(r.epoch.number) {
		r.seedSignature = &parent.SeedSignature
	}
	if r.seedSignature == nil {
		return false
	}
	r.seed = c.network.DeriveRoundSeed(*r.seedSignature, r.number)
	c.buffer.needsReplay = true
	return true
}

// restoreSeed adopts the signature of the last SaveSeed, unless it is of another epoch or damaged.
func (s *seedState) restoreSeed(signature *protocol.BLSSignature) {
	s.isSaved = signature != nil && s.collector != nil && s.collector.AddSeed(*signature)
}

// advanceSeed sends the local shares until the seed is known, and then has it saved.
func (c *Core) advanceSeed() {
	s := &c.seed
	if s.collector != nil && !s.isSaved && s.collector.GetSeed() != nil {
		s.isSaved = true
		c.emit(SaveSeed{*s.collector.GetSeed()})
	}
	if s.collector == nil || c.findSeed(s.epoch) != nil || c.lag.provenHeight > c.current.number || !c.pollTimer(s.sendAt) {
		return
	}
	c.setTimer(&s.sendAt, c.timing.getResendInterval())
	if s.updateAbandonment(); s.usesFallback {
		c.repeatAdvance()
		return
	}
	// The shares belong to firms. After the signers' last block, their successors use them too, because the signers may be gone.
	ownEpoch := s.signers
	if c.current.epoch.self != nil {
		ownEpoch = c.current.epoch
	}
	if len(s.signatures) == 0 && ownEpoch.self != nil {
		s.signatures = s.collector.SignShares()
	}
	shares := &SeedShares{Epoch: s.epoch, Signatures: s.signatures, IsResend: s.hasSent}
	targets := s.route.takeTargets(s.signers, GetSeedRoundPeriod(s.epoch))
	if s.hasSent {
		// A faulty collector may have shown the seed only to validators that are no collectors.
		targets = append(targets, c.samplePeers(s.signers, 1)...)
	}
	if header := &c.head.Header; c.current.epoch != s.signers && header.SnapshotHash != header.NextSnapshotHash {
		targets = append(targets, s.successorRoute.takeTargets(c.current.epoch, GetSeedRoundPeriod(s.epoch))...)
		targets = append(targets, c.samplePeers(c.current.epoch, 1)...)
	}
	s.hasSent = true
	c.send(ownEpoch, shares, targets...)
}

func (c *Core) handleSeedShares(from protocol.ValidatorID, m *SeedShares) {
	s := &c.seed
	if m.IsResend {
		if seed := c.findSeed(m.Epoch); seed != nil && c.chargeResponse(from, statusResponseCost) {
			c.send(c.current.epoch, &Seed{Epoch: m.Epoch, Signature: *seed}, from)
		}
		if c.head.Header.Height > 0 && m.Epoch <= c.parameters.GetEpoch(c.head.Header.Height) {
			c.helpPeer(from, RoundPeriod{}, 0)
		}
	}
	if s.collector == nil || m.Epoch != s.epoch || c.findSeed(m.Epoch) != nil {
		return
	}
	if sender := cmp.Or(s.signers.GetValidator(from), c.current.epoch.GetValidator(from)); sender != nil && s.collector.AddShares(sender, m.Signatures) {
		c.emit(Broadcast{&Seed{Epoch: s.epoch, Signature: *s.collector.GetSeed()}})
	}
}

func (c *Core) acceptSeed(from protocol.ValidatorID, m *Seed) {
	s := &c.seed
	if s.collector == nil || m.Epoch != s.epoch {
		return
	}
	// A peer that has abandoned the beacon key is not at fault, and is not followed.
	isFallback := s.fallback != nil && m.Signature == *s.fallback
	if !isFallback && !s.collector.AddSeed(m.Signature) {
		c.recordFailure(from)
	}
}
