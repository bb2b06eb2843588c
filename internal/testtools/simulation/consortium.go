package simulation

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Consortium has what another simulator needs to run consensus.Core without a ledger: the genesis block, the model
// of the cryptography, and block headers. It is safe for concurrent use.
type Consortium struct{ simulator *simulator }

// NewConsortium uses the Seed, Parameters, Stakes, FirmCount and ActivationEpoch of scenario.
func NewConsortium(scenario Scenario) (Consortium, error) {
	s := &simulator{Scenario: scenario}
	return Consortium{s}, s.createGenesis()
}

// NewConfig returns the configuration of validator id at genesis, without a nonce. meter pays for its cryptography.
func (c Consortium) NewConfig(id protocol.ValidatorID, meter CPUMeter) consensus.Config {
	s := c.simulator
	return consensus.Config{
		Network: s.network, Parameters: s.Parameters, Head: s.genesis, GetVersion: s.getVersionOfEpoch,
		GetCryptography: func(epoch uint64) consensus.Cryptography {
			return timedCryptography{s.getSnapshotOfEpoch(epoch).cryptography[id], meter}
		},
	}
}

// BuildBlock answers request with a block that lists manifest, and returns its hash too.
func (c Consortium) BuildBlock(request consensus.BuildBlock, manifest protocol.Manifest) (*protocol.Block, protocol.Hash) {
	block := &protocol.Block{Header: c.simulator.buildHeader(request, manifest), Manifest: manifest}
	return block, block.Header.Hash(c.simulator.network)
}

// ReadClocks returns the clocks of a validator whose wall clock is correct, at the simulated time now.
func ReadClocks(now time.Duration) consensus.Instant {
	return consensus.Instant{Monotonic: now, Wall: startTime + protocol.Time(now.Milliseconds()), IsSynchronized: true}
}

func (s *simulator) createGenesis() error {
	for table := range s.Stakes {
		created, err := newSnapshot(&s.Scenario, s.network, table)
		if err != nil {
			return err
		}
		s.snapshots = append(s.snapshots, created)
	}
	s.genesis = new(protocol.CertifiedBlock)
	s.genesis.Header.Version = s.getVersion(0)
	s.genesis.Header.SnapshotHash, s.genesis.Header.NextSnapshotHash = s.snapshots[0].hash, s.snapshots[0].hash
	return nil
}

func (s *simulator) buildHeader(request consensus.BuildBlock, manifest protocol.Manifest) protocol.Header {
	parent := &request.Parent.Header
	header := protocol.Header{
		Version:          s.getVersion(parent.Height + 1),
		Height:           parent.Height + 1,
		Period:           request.Period,
		Parent:           request.ParentHash,
		Timestamp:        request.Timestamp,
		Proposer:         request.Proposer,
		ProposerProof:    request.ProposerProof,
		SeedSignature:    request.SeedSignature,
		SeedAccumulator:  s.Parameters.ComputeSeedAccumulator(s.network, parent, request.ProposerResult),
		SnapshotHash:     s.getSnapshot(parent.Height + 1).hash,
		NextSnapshotHash: s.getSnapshotOfEpoch(s.Parameters.GetEpoch(parent.Height+1) + 1).hash,
		ManifestHash:     manifest.Hash(s.network),
	}
	if intervals := s.EpochIntervalsMillis; len(intervals) > 0 && header.Version.Rules().CommitsRoundInterval {
		header.RoundIntervalMillis = intervals[s.Parameters.GetEpoch(header.Height)%uint64(len(intervals))]
	}
	header.NextRoundTime = s.Parameters.ComputeNextRoundTime(parent, &header)
	return header
}
