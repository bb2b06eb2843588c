package ledger

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// headState is the ledger at one head, as an execution.State. It holds no lock, so a reader never delays a commit.
type headState struct {
	*index.View
	ledger *Ledger
	head   *Head
}

func (l *Ledger) newState(view *index.View, head *Head) *headState {
	return &headState{View: view, ledger: l, head: head}
}

func (l *Ledger) getState() *headState { return l.newState(l.getView()) }

func (s *headState) GetHead() *Head { return s.head }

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

func (s *headState) GetCheckpointHash(height uint64, parent *Registry) (protocol.Hash, error) {
	hash, err := s.ledger.checkpoints.GetCheckpointHash(s.ledger.background, height, parent.Schedule)
	return hash, s.ledger.checkCheckpointError(err)
}
