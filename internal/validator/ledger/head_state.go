package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// headState is the ledger at one head, as an execution.State. It holds no lock, so a reader never delays a commit.
type headState struct {
	*index.View
	ledger *Ledger
	head   *execution.Head
}

func (l *Ledger) newState(view *index.View, head *execution.Head) *headState {
	return &headState{View: view, ledger: l, head: head}
}

func (l *Ledger) getState() *headState { return l.newState(l.getView()) }

func (s *headState) GetHead() *execution.Head { return s.head }

func (s *headState) HasKey(_ uint64, key protocol.TransferKey) (bool, error) {
	_, exists, err := s.FindRow(key)
	return exists, err
}

func (s *headState) GetBlockHash(height uint64) (protocol.Hash, error) {
	row, err := s.ledger.index.ReadBlockRow(height)
	if err != nil {
		return protocol.Hash{}, err
	}
	return row.Hash, nil
}

func (s *headState) GetHistory() (protocol.HistoryFrontier, error) {
	return s.ledger.accumulator.GetFrontier(s.Height)
}

func (s *headState) GetCheckpointHash(height uint64, parent *registry.Registry) (protocol.Hash, error) {
	hash, err := s.ledger.checkpoints.GetCheckpointHash(s.ledger.background, height, parent.Schedule)
	return hash, s.ledger.checkDerivedData(err)
}
