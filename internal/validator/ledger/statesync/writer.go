package statesync

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// LogEnd is the end of the change log. The index stores it with its restart point, so a restart writes the same chunks again.
type LogEnd struct {
	changelog.Writer
	// Height is that of the last record.
	Height uint64
	// isRegistryWritten means that no block has changed the registry since a record had it.
	isRegistryWritten bool
	checkpoints       recentCheckpoints
}

// recentCheckpoints are the last two, oldest first. The header of the next block commits to one of them.
type recentCheckpoints [2]changelog.Checkpoint

func getFirstCheckpoint(genesis *protocol.Genesis) changelog.Checkpoint {
	return changelog.Checkpoint{Prefix: changelog.Prefix{Link: genesis.State.Salt}}
}

// NewLogEnd returns the end of an empty change log.
func NewLogEnd(genesis *protocol.Genesis) LogEnd {
	first := getFirstCheckpoint(genesis)
	return LogEnd{Writer: changelog.Writer{Prefix: first.Prefix}, checkpoints: recentCheckpoints{first, first}}
}

// Code implements codec.Message.
func (e *LogEnd) Code(c *codec.Coder) {
	e.Writer.Code(c)
	codec.Uint64(c, &e.Height)
	c.Bool(&e.isRegistryWritten)
	for index := range e.checkpoints {
		e.checkpoints[index].Code(c)
	}
}

// ReserveAppend waits for the record that is being appended. A commit calls it before it shows its block, and then
// AppendBlock, so the change log is never more than one block behind.
func (s *Store) ReserveAppend() { s.appendTurn <- struct{}{} }

func (s *Store) releaseAppend() { <-s.appendTurn }

// GetLogEnd waits for the record that is being appended.
func (s *Store) GetLogEnd() LogEnd {
	s.ReserveAppend()
	defer s.releaseAppend()
	return s.end
}

// AppendBlock appends the record of the block that has become head, and ends the reservation of ReserveAppend. parent
// is the registry before that block.
func (s *Store) AppendBlock(head *execution.Head, parent *registry.Registry, executed *execution.Execution) error {
	defer s.releaseAppend()
	record := newRecord(head, parent, executed)
	if executed.ChangesRegistry {
		s.end.isRegistryWritten = false
	}
	if executed.Version.Rules().CommitsCheckpoints && record.Height%s.parameters.GetCheckpointInterval() == 0 {
		if record.Header = &head.Header; !s.end.isRegistryWritten {
			record.Registry = head.Registry
		}
	}
	if err := s.end.AppendRecord(s.changes, record.Height, record, record.Header != nil); err != nil {
		return err
	}
	if s.end.Height = record.Height; record.Header != nil {
		s.endAtCheckpoint(s.end.checkpoints[1], changelog.Checkpoint{Height: record.Height, Prefix: s.end.Prefix})
	}
	return nil
}

// endAtCheckpoint records that the change log ends with last.
func (s *Store) endAtCheckpoint(previous, last changelog.Checkpoint) {
	s.end = LogEnd{Writer: changelog.Writer{Prefix: last.Prefix}, Height: last.Height, isRegistryWritten: true, checkpoints: recentCheckpoints{previous, last}}
	s.updateShared(func() { s.earlierCheckpoint, s.checkpoints = s.checkpoints[0], s.end.checkpoints })
}
