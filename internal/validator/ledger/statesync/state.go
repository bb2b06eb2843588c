package statesync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// These consensus rules schedule the states.
const (
	// A state follows once the change log has grown by changeBytesPerBalance for each balance of the one before. So a
	// transfer pays for rewriting at most about 9 balances, however many there are.
	changeBytesPerBalance = 8
	// Headers commit to a state one block later for each balancesPerBlock balances of the one before. So validators have
	// time to write a table of any size. From version 5, shorter rounds than the default keep the duration of that delay.
	balancesPerBlock = 1 << 20
)

// State is the compacted form of the change log up to a checkpoint.
type State struct {
	// Changes is that checkpoint, and PreviousChanges the one before.
	Changes, PreviousChanges changelog.Checkpoint
	// FromHeight is the lowest checkpoint height at which headers commit to this state. Below it they commit to PreviousHash.
	FromHeight   uint64
	PreviousHash protocol.Hash
	// Summaries and Keys continue those of the previous state. Balances is a stream of this state alone.
	Summaries, Keys, Balances changelog.Prefix
	// BalanceCount is the size of that stream. Each changeBytesPerBalance bytes of its state rows count as one balance.
	BalanceCount uint64
}

func newGenesisState(genesis *protocol.Genesis) State {
	first := getFirstCheckpoint(genesis)
	return State{Changes: first, PreviousChanges: first, Summaries: first.Prefix, Keys: first.Prefix, Balances: first.Prefix}
}

// Code implements codec.Message.
func (t *State) Code(c *codec.Coder) {
	t.Changes.Code(c)
	t.PreviousChanges.Code(c)
	codec.Uint64(c, &t.FromHeight)
	t.PreviousHash.Code(c)
	t.Summaries.Code(c)
	t.Keys.Code(c)
	t.Balances.Code(c)
	codec.Uint64(c, &t.BalanceCount)
}

func (t *State) hash(network protocol.Network) protocol.Hash {
	return network.DigestMessage("checkpoint-state", t)
}

// isFollowedAt reports whether the next state is at checkpoint, unless it is at an earlier one.
func (t *State) isFollowedAt(checkpoint changelog.Checkpoint) bool {
	return checkpoint.Height > t.FromHeight && checkpoint.ByteCount-t.Changes.ByteCount >= t.BalanceCount*changeBytesPerBalance
}

// computeNextFromHeight returns the FromHeight of the state at height, which follows previous.
func (s *Store) computeNextFromHeight(previous *State, height uint64) (uint64, error) {
	if previous.Changes.Height == 0 {
		return height, nil
	}
	table, err := s.readTable(previous)
	if err != nil {
		return 0, err
	}
	delayFactor := uint64(1)
	if header := &table.head.header; header.Version.Rules().CommitsRoundInterval {
		delayFactor = s.parameters.CountRounds(header, protocol.DefaultRoundInterval)
	}
	interval := s.parameters.GetCheckpointInterval()
	return height + previous.BalanceCount*delayFactor/s.balancesPerBlock/interval*interval, nil
}

// Manifest is what the CheckpointHash of a header commits to. Without Rules.CommitsState, its State is zero.
type Manifest struct {
	Changes changelog.Checkpoint
	State   State
}

// Code implements codec.Message.
func (m *Manifest) Code(c *codec.Coder) {
	m.Changes.Code(c)
	m.State.Code(c)
}

// Hash returns the CheckpointHash of a header with Rules.CommitsState.
func (m *Manifest) Hash(network protocol.Network) protocol.Hash {
	return hashManifest(network, m.Changes, m.State.hash(network))
}

func hashManifest(network protocol.Network, changes changelog.Checkpoint, stateHash protocol.Hash) protocol.Hash {
	return network.Digest("checkpoint-manifest", codec.Encode(&changes), stateHash[:])
}

// IsCheckpointCommitted reports whether header commits to a checkpoint with any chunk. The first headers after the
// activation of checkpoints do not.
func IsCheckpointCommitted(network protocol.Network, genesis *protocol.Genesis, header *protocol.Header) bool {
	empty := Manifest{Changes: getFirstCheckpoint(genesis), State: newGenesisState(genesis)}
	return header.Version.Rules().CommitsCheckpoints && header.CheckpointHash != empty.Changes.Hash(network) && header.CheckpointHash != empty.Hash(network)
}

// findCheckpoint returns the checkpoint that the header at height commits to, if that is recent.
func (s *Store) findCheckpoint(height uint64, schedule protocol.VersionSchedule) (checkpoint changelog.Checkpoint, exists bool) {
	height = s.parameters.GetCheckpointHeight(height)
	if height == 0 || !schedule.GetVersion(s.parameters.GetEpoch(height)).Rules().CommitsCheckpoints {
		return getFirstCheckpoint(s.genesis), true
	}
	current := s.getShared()
	for _, checkpoint := range append(current.checkpoints[:], current.earlierCheckpoint) {
		if checkpoint.Height == height {
			return checkpoint, true
		}
	}
	return changelog.Checkpoint{}, false
}

// FindCertifiedCheckpoint returns a checkpoint that the header of head certifies. Its height is 0 if that is not recent.
func (s *Store) FindCertifiedCheckpoint(head *execution.Head) changelog.Checkpoint {
	checkpoint, _ := s.findCheckpoint(head.Header.Height, head.Registry.Schedule)
	return checkpoint
}

// GetCheckpointHash returns the CheckpointHash of the header at height. It waits for a state that is still being written.
func (s *Store) GetCheckpointHash(ctx context.Context, height uint64, schedule protocol.VersionSchedule) (protocol.Hash, error) {
	checkpoint, exists := s.findCheckpoint(height, schedule)
	if !exists {
		return protocol.Hash{}, fmt.Errorf("%w: block %d needs the checkpoint at height %d", execution.ErrStaleExecution, height, s.parameters.GetCheckpointHeight(height))
	}
	if !schedule.GetVersion(s.parameters.GetEpoch(height)).Rules().CommitsState {
		return checkpoint.Hash(s.network), nil
	}
	current, err := s.waitForState(ctx, checkpoint.Height)
	if err != nil {
		return protocol.Hash{}, err
	}
	stateHash := current.States[0].PreviousHash
	if index := current.findState(checkpoint.Height); index >= 0 {
		stateHash = current.States[index].hash(s.network)
	}
	return hashManifest(s.network, checkpoint, stateHash), nil
}

// GetStateHeight returns the height of the latest state.
func (s *Store) GetStateHeight() uint64 {
	current := s.getShared()
	return current.getLastState().Changes.Height
}

// WaitForStates returns once the next block would not wait in GetCheckpointHash.
func (s *Store) WaitForStates(ctx context.Context) error {
	_, err := s.waitForState(ctx, s.GetLogEnd().checkpoints[0].Height)
	return err
}

func (s *Store) waitForState(ctx context.Context, checkpointHeight uint64) (shared, error) {
	for {
		current := s.getShared()
		if current.knownHeight >= checkpointHeight {
			return current, nil
		}
		if current.compactorErr != nil {
			return current, current.compactorErr
		}
		select {
		case <-current.changed:
		case s.isAwaited <- struct{}{}:
		case <-ctx.Done():
			return current, errors.Join(fmt.Errorf("wait for the state at height %d", checkpointHeight), ctx.Err())
		}
	}
}

// findState returns the index of the state that headers commit to with the checkpoint at height, or -1.
func (c *catalog) findState(height uint64) int {
	for index := range slices.Backward(c.States) {
		if c.States[index].FromHeight <= height {
			return index
		}
	}
	return -1
}
