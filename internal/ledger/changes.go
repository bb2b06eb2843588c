package ledger

import (
	"fmt"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/changelog"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// changeState is the end of the change log. An index checkpoint stores it, so a restart writes the same chunks again.
type changeState struct {
	changelog.Writer
	// height is that of the last record. It trails the head only in an index that an earlier release built.
	height uint64
	// isRegistryWritten means that no block has changed the registry since a record had it.
	isRegistryWritten bool
	checkpoints       recentCheckpoints
}

// recentCheckpoints are the last two, oldest first. A header commits to one of them.
type recentCheckpoints [2]changelog.Checkpoint

func newChangeState(genesis *protocol.Genesis) changeState {
	start := changelog.Checkpoint{Prefix: changelog.Prefix{Link: genesis.State.Salt}}
	return changeState{Writer: changelog.Writer{Prefix: start.Prefix}, checkpoints: recentCheckpoints{start, start}}
}

func (s *changeState) Code(c *codec.Coder) {
	s.Writer.Code(c)
	codec.Uint64(c, &s.height)
	c.Bool(&s.isRegistryWritten)
	for index := range s.checkpoints {
		s.checkpoints[index].Code(c)
	}
}

// changeWriter appends a record for each applied block, while the next round runs.
type changeWriter struct {
	log *changelog.Log
	// turn is a semaphore that guards state. A commit takes it before it shows its block, and the goroutine that
	// appends the block's record releases it.
	turn  chan struct{}
	state changeState
	// checkpoints copies state.checkpoints, so that execution never waits for turn.
	checkpoints atomic.Pointer[recentCheckpoints]
	// isCurrent means that state has every block but perhaps the head.
	isCurrent atomic.Bool
}

func (w *changeWriter) acquireTurn() { w.turn <- struct{}{} }

func (w *changeWriter) releaseTurn() { <-w.turn }

// getState waits for the record that is being appended.
func (w *changeWriter) getState() changeState {
	w.acquireTurn()
	defer w.releaseTurn()
	return w.state
}

func (w *changeWriter) setState(state changeState) {
	w.state = state
	w.checkpoints.Store(new(state.checkpoints))
}

// finishCheckpoint records that the stream ends with the checkpoint at height. It needs the turn.
func (w *changeWriter) finishCheckpoint(height uint64, end changelog.Prefix) {
	checkpoints := recentCheckpoints{w.state.checkpoints[1], {Height: height, Prefix: end}}
	w.setState(changeState{Writer: changelog.Writer{Prefix: end}, height: height, isRegistryWritten: true, checkpoints: checkpoints})
}

// appendRecord ignores a record that does not follow the last one. It needs the turn.
func (w *changeWriter) appendRecord(record *changeRecord) error {
	if record.height != w.state.height+1 {
		return nil
	}
	if err := w.state.AppendRecord(w.log, record.height, record, record.header != nil); err != nil {
		return err
	}
	if w.state.height = record.height; record.header != nil {
		w.finishCheckpoint(record.height, w.state.Prefix)
	}
	return nil
}

// appendChanges appends the record of the block that has become head, and releases the turn. parent is the
// registry before that block.
func (l *Ledger) appendChanges(head *Head, parent *Registry, execution *Execution) {
	w := &l.changes
	defer w.releaseTurn()
	record := newChangeRecord(head, parent, execution)
	if execution.ChangesRegistry {
		w.state.isRegistryWritten = false
	}
	if execution.Version.Rules().CommitsCheckpoints && record.height%l.genesis.Parameters.GetCheckpointInterval() == 0 {
		if record.header = &head.Header; !w.state.isRegistryWritten {
			record.registry = head.Registry
		}
	}
	if err := w.appendRecord(record); err != nil {
		_ = l.fail(fmt.Errorf("write the changes of block %d: %w", record.height, err))
	}
}

// findCheckpoint returns the checkpoint that the header at height commits to. registry is that of its parent.
func (l *Ledger) findCheckpoint(height uint64, registry *Registry) (changelog.Checkpoint, error) {
	parameters := &l.genesis.Parameters
	checkpointHeight := parameters.GetCheckpointHeight(height)
	if checkpointHeight == 0 || !registry.Schedule.GetVersion(parameters.GetEpoch(checkpointHeight)).Rules().CommitsCheckpoints {
		return newChangeState(l.genesis).checkpoints[0], nil
	}
	for _, checkpoint := range l.changes.checkpoints.Load() {
		if checkpoint.Height == checkpointHeight {
			return checkpoint, nil
		}
	}
	return changelog.Checkpoint{}, fmt.Errorf("%w: block %d needs the checkpoint at height %d", ErrStaleExecution, height, checkpointHeight)
}

// findCertifiedCheckpoint returns the checkpoint that the header of head commits to. It has height 0 if there is none.
func (l *Ledger) findCertifiedCheckpoint(head *Head) changelog.Checkpoint {
	for _, checkpoint := range l.changes.checkpoints.Load() {
		if checkpoint.Hash(l.network) == head.Header.CheckpointHash {
			return checkpoint
		}
	}
	return changelog.Checkpoint{}
}

// IsCheckpointCommitted reports whether header commits to a checkpoint with any chunk. The first headers after the
// activation of checkpoints do not.
func (l *Ledger) IsCheckpointCommitted(header *protocol.Header) bool {
	return header.Version.Rules().CommitsCheckpoints && header.CheckpointHash != newChangeState(l.genesis).Hash(l.network)
}

// ChangeLog returns the store that a checkpoint is downloaded to. The next Open imports what its SaveCertified records.
func (l *Ledger) ChangeLog() *changelog.Log { return l.changes.log }

// GetChangePrefix returns the chunks that the applied blocks have completed.
func (l *Ledger) GetChangePrefix() changelog.Prefix { return l.changes.getState().Prefix }
