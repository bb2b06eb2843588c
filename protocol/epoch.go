package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Parameters are the consensus constants that genesis fixes. RoundIntervalMillis is only the initial interval; see
// GetRoundInterval.
type Parameters struct {
	NetworkName         string `json:"network_name"`
	RoundIntervalMillis uint32 `json:"round_interval_ms"`
	EpochRounds         uint32 `json:"epoch_rounds"`
	ProposerSeats       uint32 `json:"proposer_seats"`
	CommitteeSeats      uint32 `json:"committee_seats"`
	CommitteeThreshold  uint32 `json:"committee_threshold"`
}

// NewParameters returns the default parameters.
func NewParameters(networkName string) Parameters {
	return Parameters{
		NetworkName:         networkName,
		RoundIntervalMillis: uint32(DefaultRoundInterval.Milliseconds()),
		EpochRounds:         1800,
		ProposerSeats:       20,
		CommitteeSeats:      100,
		CommitteeThreshold:  55,
	}
}

// Code implements codec.Message.
func (p *Parameters) Code(c *codec.Coder) {
	c.String("network name", &p.NetworkName, MaxNameBytes)
	codec.Uint32(c, &p.RoundIntervalMillis)
	codec.Uint32(c, &p.EpochRounds)
	codec.Uint32(c, &p.ProposerSeats)
	codec.Uint32(c, &p.CommitteeSeats)
	codec.Uint32(c, &p.CommitteeThreshold)
}

// Validate checks each parameter's range.
func (p *Parameters) Validate() error {
	for _, bound := range []struct {
		key              string
		value, low, high uint32
	}{
		{"length of network_name", uint32(len(p.NetworkName)), 1, MaxNameBytes},
		{"round_interval_ms", p.RoundIntervalMillis, 50, 60_000},
		{"epoch_rounds", p.EpochRounds, 4, 1_000_000},
		{"proposer_seats", p.ProposerSeats, 1, 100},
		{"committee_seats", p.CommitteeSeats, 1, 500},
		{"committee_threshold", p.CommitteeThreshold, p.CommitteeSeats/2 + 1, p.CommitteeSeats},
	} {
		if bound.value < bound.low || bound.value > bound.high {
			return fmt.Errorf("%s is %d, expected %d to %d", bound.key, bound.value, bound.low, bound.high)
		}
	}
	return nil
}

// GetEpoch returns the epoch of height. Epoch 0 is heights 1 to EpochRounds, and genesis.
func (p *Parameters) GetEpoch(height uint64) uint64 {
	return (max(height, 1) - 1) / uint64(p.EpochRounds)
}

// GetFirstHeight returns the first height of epoch.
func (p *Parameters) GetFirstHeight(epoch uint64) uint64 { return epoch*uint64(p.EpochRounds) + 1 }

// GetLastHeight returns the last height of epoch.
func (p *Parameters) GetLastHeight(epoch uint64) uint64 { return (epoch + 1) * uint64(p.EpochRounds) }

// GetSeedHeight returns the last height of the first half of epoch. Once it is certified, the
// accumulator is final and validators release their shares of the next epoch's seed.
func (p *Parameters) GetSeedHeight(epoch uint64) uint64 {
	return epoch*uint64(p.EpochRounds) + uint64(p.EpochRounds/2)
}

// maxCheckpointInterval bounds the blocks that a validator executes after it has loaded a checkpoint.
const maxCheckpointInterval = 64

// GetCheckpointInterval returns the number whose multiples are the heights of checkpoints.
func (p *Parameters) GetCheckpointInterval() uint64 {
	return min(uint64(p.EpochRounds), maxCheckpointInterval)
}

// GetCheckpointHeight returns the height of the checkpoint that the header at height commits to: the highest that
// is more than an interval below it, or 0.
func (p *Parameters) GetCheckpointHeight(height uint64) uint64 {
	interval := p.GetCheckpointInterval()
	return (max(height, interval+1) - interval - 1) / interval * interval
}

// ComputeSeedAccumulator returns Header.SeedAccumulator for the child of parent, whose proposer has
// the sortition result proposerResult.
func (p *Parameters) ComputeSeedAccumulator(network Network, parent *Header, proposerResult Hash) Hash {
	height := parent.Height + 1
	epoch := p.GetEpoch(height)
	previous := parent.SeedAccumulator
	if height > p.GetSeedHeight(epoch) {
		return previous
	}
	if height == p.GetFirstHeight(epoch) {
		previous = Hash{}
	}
	return network.Digest("seed-accumulator", previous[:], proposerResult[:])
}

// DigestSeedMessage returns the message that the beacon key of the previous epoch signs for epoch.
// accumulator is that of the previous epoch's last header. Epoch 0 uses the genesis beacon key and
// the zero hash.
func (n Network) DigestSeedMessage(epoch uint64, accumulator Hash) Hash {
	return n.Digest("seed-message", binary.BigEndian.AppendUint64(nil, epoch), accumulator[:])
}

// DeriveFallbackSeed is Version2.DeriveFallbackSeed. previous is the seed signature of the epoch before.
func (n Network) DeriveFallbackSeed(epoch uint64, previous BLSSignature) BLSSignature {
	return Version2.DeriveFallbackSeed(n, epoch, &Header{SeedSignature: previous})
}

// DeriveFallbackSeed returns the value that replaces the seed signature of epoch, which has version v, if the beacon
// key is lost. previous is a header of the epoch before, from its seed height on, or that of genesis. The first byte
// is 0, so the value is never a BLS signature.
func (v Version) DeriveFallbackSeed(network Network, epoch uint64, previous *Header) (seed BLSSignature) {
	var accumulator []byte
	if v.Rules().FallbackSeedCoversAccumulator {
		accumulator = previous.SeedAccumulator[:]
	}
	digest := network.Digest("fallback-seed", binary.BigEndian.AppendUint64(nil, epoch), previous.SeedSignature[:], accumulator)
	copy(seed[len(seed)-len(digest):], digest[:])
	return seed
}

// DeriveRoundSeed returns the seed of round from the seed signature of its epoch.
func (n Network) DeriveRoundSeed(seedSignature BLSSignature, round uint64) Hash {
	epochSeed := n.Digest("epoch-seed", seedSignature[:])
	return n.Digest("round-seed", epochSeed[:], binary.BigEndian.AppendUint64(nil, round))
}
