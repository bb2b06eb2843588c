package statesync

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
)

// PrepareStates keeps the states that the change log can continue from its end. It returns store.ErrDamaged if the
// change log lacks that end.
func (s *Store) PrepareStates() error {
	if end := s.end.Prefix; end.ChunkCount > s.FirstChanges.ChunkCount {
		entry, err := s.changes.ReadEntry(end.ChunkCount - 1)
		if err != nil {
			return err
		}
		if entry.ComputeEnd(s.network) != end {
			return changelog.ErrDiverged
		}
	}
	err := s.updateCatalog(func(c *catalog) {
		c.States = slices.Insert(c.States, 0, newGenesisState(s.genesis))
		// A replay reaches the states above the end again, but not one that an unfinished import left after a gap.
		base := c.findBase(s.end.Height)
		count := base + 1
		for count < len(c.States) && c.States[count].PreviousHash == c.States[count-1].hash(s.network) {
			count++
		}
		if c.FirstChanges.Height > s.end.Height {
			c.FirstChanges = c.States[base].Changes
		}
		c.States = c.States[min(base, 1):count]
	})
	if err != nil {
		return err
	}
	for _, state := range s.States {
		if state.Changes.Height > 0 {
			if _, err := s.openTable(state.Changes.Height); err != nil {
				return err
			}
		}
	}
	s.knownHeight, s.compactorErr = s.getLastState().FromHeight, nil
	return s.removeTables(func(height uint64) bool { return !s.hasState(height) })
}

// findBase returns the index of the last state at or below height, or -1.
func (c *catalog) findBase(height uint64) int {
	for index := range slices.Backward(c.States) {
		if c.States[index].Changes.Height <= height {
			return index
		}
	}
	return -1
}

// RunCompactor writes each state once the change log has reached it. It returns when ctx ends, or with the first error.
//
// Each state starts after a random time up to getMaxDelay(), or as soon as it is awaited. Validators that share a disk would
// otherwise all sync their files at once, and delay their votes. See journal/decisions/one-host-efficiency.md.
func (s *Store) RunCompactor(ctx context.Context, getMaxDelay func() time.Duration) (err error) {
	defer func() { s.updateShared(func() { s.compactorErr = err }) }()
	current := s.getShared()
	last := *current.getLastState()
	for examined := last.Changes; ; current = s.getShared() {
		if examined.Height >= current.checkpoints[1].Height {
			select {
			case <-current.changed:
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		next, err := s.readNextCheckpoint(examined)
		if err != nil {
			return err
		}
		if last.isFollowedAt(next) {
			fromHeight, err := s.computeNextFromHeight(&last, next.Height)
			if err != nil {
				return fmt.Errorf("read the state at height %d: %w", last.Changes.Height, err)
			}
			state := State{Changes: next, PreviousChanges: examined, PreviousHash: last.hash(s.network), FromHeight: fromHeight}
			s.raiseKnownHeight(state.FromHeight - 1)
			select {
			case <-time.After(rand.N(getMaxDelay() + 1)):
			case <-s.isAwaited:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err := s.writeState(ctx, &last, &state); err != nil {
				return fmt.Errorf("write the state at height %d: %w", next.Height, err)
			}
			last = state
		}
		examined = next
		s.raiseKnownHeight(max(examined.Height, last.FromHeight))
	}
}

func (s *Store) raiseKnownHeight(height uint64) {
	s.updateShared(func() { s.knownHeight = max(s.knownHeight, height) })
}

func (s *Store) readNextCheckpoint(previous changelog.Checkpoint) (changelog.Checkpoint, error) {
	for end := previous.Prefix; ; {
		entry, err := s.changes.ReadEntry(end.ChunkCount)
		if err != nil {
			return previous, err
		}
		if entry.Start != end {
			return previous, changelog.ErrDiverged
		}
		if end = entry.ComputeEnd(s.network); entry.EndsCheckpoint {
			return changelog.Checkpoint{Height: entry.Height, Prefix: end}, nil
		}
	}
}
