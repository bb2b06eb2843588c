package verify

import (
	"cmp"
	"fmt"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// MaxTimestamp is the last millisecond of the year 9999. It keeps schedule arithmetic from overflowing
// and every time exact in a JavaScript number.
const MaxTimestamp protocol.Time = 253_402_300_799_999

// FillHeader sets the fields of header that follow from parent: Height, Parent, NextRoundTime,
// SeedAccumulator and SnapshotHash, and inside an epoch also Version, RoundIntervalMillis, SeedSignature and
// NextSnapshotHash.
//
// The caller has set Timestamp, Proposer and ProposerProof. At the first height of an epoch it also sets
// Version, RoundIntervalMillis, SeedSignature and, except at height 1, NextSnapshotHash.
func FillHeader(network protocol.Network, parameters *protocol.Parameters, parent, header *protocol.Header) error {
	result, err := sortition.ExtractResult(network, header.Proposer, header.ProposerProof)
	if err != nil {
		return ErrInvalidProof.wrap("proof of proposer %d does not decode", header.Proposer)
	}
	if !isFirstHeight(parameters, parent.Height+1) {
		header.Version = parent.Version
	}
	inheritFields(network, parameters, parent, header)
	header.SeedAccumulator = parameters.ComputeSeedAccumulator(network, parent, result)
	return nil
}

func inheritFields(network protocol.Network, parameters *protocol.Parameters, parent, header *protocol.Header) {
	header.Height = parent.Height + 1
	header.Parent = parent.Hash(network)
	if !isFirstHeight(parameters, header.Height) {
		header.SeedSignature, header.RoundIntervalMillis = parent.SeedSignature, parent.RoundIntervalMillis
	}
	header.NextRoundTime = parameters.ComputeNextRoundTime(parent, header)
	if parameters.GetEpoch(header.Height) == parameters.GetEpoch(parent.Height) {
		header.SnapshotHash, header.NextSnapshotHash = parent.SnapshotHash, parent.NextSnapshotHash
	} else {
		header.SnapshotHash = parent.NextSnapshotHash
	}
}

func isFirstHeight(parameters *protocol.Parameters, height uint64) bool {
	return height == parameters.GetFirstHeight(parameters.GetEpoch(height))
}

// CheckHeader checks every rule of header that needs no execution. parent is trusted; at height 1 it is
// Genesis.BuildHeader. parentSet and set belong to the epochs of parent and header.
//
// Execution determines the rest: ManifestHash, EntryCount, EntriesRoot, StateHash, CheckpointHash, HistoryRoot, and
// Version, RoundIntervalMillis and NextSnapshotHash at the first height of an epoch.
func CheckHeader(parameters *protocol.Parameters, parentSet, set *ValidatorSet, parent, header *protocol.Header) error {
	if err := cmp.Or(checkHeight(header, parent.Height+1), checkVersion(parameters, parent, header)); err != nil {
		return err
	}
	network := set.network
	expected := *header
	inheritFields(network, parameters, parent, &expected)
	switch {
	case header.Parent != expected.Parent:
		return ErrWrongParent.wrap("parent is %s, expected %s", header.Parent, expected.Parent)
	case header.Timestamp <= parent.Timestamp || header.Timestamp > MaxTimestamp:
		return ErrInvalidTimestamp.wrap("timestamp_ms is %d, expected %d to %d", header.Timestamp, parent.Timestamp+1, MaxTimestamp)
	case header.RoundIntervalMillis != expected.RoundIntervalMillis:
		return ErrInvalidRoundInterval.wrap("round_interval_ms is %d, but the epoch has %d", header.RoundIntervalMillis, expected.RoundIntervalMillis)
	case header.RoundIntervalMillis != parent.RoundIntervalMillis && protocol.CheckRoundInterval(header.RoundIntervalMillis) != nil:
		return ErrInvalidRoundInterval.wrap("%w", protocol.CheckRoundInterval(header.RoundIntervalMillis))
	case header.NextRoundTime != expected.NextRoundTime:
		return ErrInvalidTimestamp.wrap("next_round_time_ms is %d, expected %d", header.NextRoundTime, expected.NextRoundTime)
	case header.SnapshotHash != expected.SnapshotHash:
		return ErrWrongSnapshot.wrap("snapshot_hash is %s, expected %s", header.SnapshotHash, expected.SnapshotHash)
	case header.NextSnapshotHash != expected.NextSnapshotHash:
		return ErrWrongSnapshot.wrap("next_snapshot_hash is %s, expected %s", header.NextSnapshotHash, expected.NextSnapshotHash)
	case header.SeedSignature != expected.SeedSignature:
		return ErrInvalidSeed.wrap("seed_signature differs from that of the parent in the same epoch")
	}
	if err := checkSnapshotHash(set, header); err != nil {
		return err
	}
	if isFirstHeight(parameters, header.Height) {
		if err := checkSnapshotHash(parentSet, parent); err != nil {
			return fmt.Errorf("parent: %w", err)
		}
		if err := verifyEpochSeed(parameters, parentSet, parent, header); err != nil {
			return err
		}
	}
	result, _, err := VerifyProposer(parameters, set, header)
	if err != nil {
		return err
	}
	if accumulator := parameters.ComputeSeedAccumulator(network, parent, result); header.SeedAccumulator != accumulator {
		return ErrWrongAccumulator.wrap("seed_accumulator is %s, expected %s", header.SeedAccumulator, accumulator)
	}
	return nil
}

func checkHeight(header *protocol.Header, expected uint64) error {
	if header.Height != expected {
		return ErrWrongHeight.wrap("header has height %d, expected %d", header.Height, expected)
	}
	return nil
}

func checkSnapshotHash(set *ValidatorSet, header *protocol.Header) error {
	if header.SnapshotHash != set.hash {
		return ErrWrongSnapshot.wrap("snapshot_hash is %s, but the epoch's snapshot has hash %s", header.SnapshotHash, set.hash)
	}
	return nil
}

// verifyEpochSeed checks that header has the beacon's seed or the fallback seed. previous and previousSet are the
// last header and the set of the epoch before; for epoch 0 they are those of genesis. The header's certificate
// shows that a stake quorum has given up the beacon key.
func verifyEpochSeed(parameters *protocol.Parameters, previousSet *ValidatorSet, previous, header *protocol.Header) error {
	epoch := parameters.GetEpoch(header.Height)
	if header.Version.Rules().AllowsFallbackSeed && header.SeedSignature == header.Version.DeriveFallbackSeed(previousSet.network, epoch, previous) {
		return nil
	}
	return VerifySeed(previousSet, epoch, previous.SeedAccumulator, header.SeedSignature)
}

// VerifySeed checks the beacon's seed signature of epoch. signingSet and accumulator are those of the previous
// epoch's last header; for epoch 0 they are the genesis set and the zero hash.
func VerifySeed(signingSet *ValidatorSet, epoch uint64, accumulator protocol.Hash, seedSignature protocol.BLSSignature) error {
	key, err := bls.ParsePublicKey(signingSet.snapshot.Beacon.Commitments[0])
	if err != nil {
		return ErrInvalidKey.wrap("beacon key: %w", err)
	}
	if !key.Verify(signingSet.network.DigestSeedMessage(epoch, accumulator), seedSignature) {
		return ErrInvalidSeed.wrap("seed_signature is not the beacon's signature for epoch %d and accumulator %s", epoch, accumulator)
	}
	return nil
}

// VerifyProposer checks the proposer's sortition proof over the seed in header.
func VerifyProposer(parameters *protocol.Parameters, set *ValidatorSet, header *protocol.Header) (result protocol.Hash, seats uint32, err error) {
	draw := sortition.Draw{
		RoundSeed: set.network.DeriveRoundSeed(header.SeedSignature, header.Height),
		Period:    header.Period,
		Role:      sortition.RoleProposer,
	}
	if result, seats, err = VerifySeats(parameters, set, header.Proposer, draw, header.ProposerProof); err != nil {
		err = fmt.Errorf("proposer: %w", err)
	}
	return result, seats, err
}
